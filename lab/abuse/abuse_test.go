package abuse

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// A starved node takes 100 commands at once, as a real one does, and confirms none until it has had to refuse one.
type starved struct {
	api.Service
	taken   atomic.Int64
	refused chan struct{}
}

func (*starved) Handovers(uint32) [][]byte { return nil }

func (s *starved) Submit(ctx context.Context, _ []byte) ([]byte, error) {
	taken := s.taken.Add(1)
	if taken == 101 {
		close(s.refused)
	}
	if taken > 100 {
		return nil, protocol.Errorf(protocol.Busy, "too many")
	}
	select {
	case <-s.refused:
		return []byte("confirmed"), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAFloodGoesOnUntilItHasHadItsEffect(t *testing.T) {
	listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := api.NewServer(&starved{refused: make(chan struct{})}, func() time.Duration { return 0 }, slog.Default())
	defer server.Close()
	go server.Serve(listener, fixture.Must(pin.Server(fixture.Key("node"))))
	ctx, stop := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer stop()
	counts := Run(ctx, Job{Do: []workload.Action{workload.LoopingDevice}, Node: protocol.Node{Key: fixture.Public("node"), API: listener.Addr().String()}})
	require.NotZero(t, counts["abuse_busy"])
	require.NotZero(t, counts["abuse_confirmed"])
}

func (*starved) Crowded() bool { return false }
