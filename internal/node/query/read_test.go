package query

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/pipeline"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The peers are silent, so twelve answers of 8 MiB wait for them. The node has room for four.
func TestOnlySoManyAnswersAreKeptWhileTheyWaitForSignatures(t *testing.T) {
	const answers, room = 12, 4
	mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0"}))
	defer mesh.Close()
	s := &Service{Home: &home.Home{Key: fixture.NodeKey(0, 0)}, Mesh: mesh, Cosigners: NewCosigners(), Gate: admission.NewGate()}
	ctx, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer func() { stop(); group.Wait() }()
	var bodies []weak.Pointer[byte]
	for range answers {
		found := &finding{body: make([]byte, protocol.MaxAnswerBytes)}
		bodies = append(bodies, weak.Make(&found.body[0]))
		group.Go(func() {
			s.awaitVotes(ctx, fixture.Committee(0, 4), ledger.Holder{}, new(protocol.Query), found)
			runtime.KeepAlive(found)
		})
	}
	require.Eventually(t, func() bool {
		s.Cosigners.mu.Lock()
		defer s.Cosigners.mu.Unlock()
		return len(s.Cosigners.waiting) == answers
	}, time.Minute, time.Millisecond)
	runtime.GC()
	kept := 0
	for _, body := range bodies {
		if body.Value() != nil {
			kept++
		}
	}
	require.Equal(t, room, kept)
}

func TestAQueryIsChargedForWhatDecodingItAllocates(t *testing.T) {
	for _, q := range []protocol.Query{
		{Kind: protocol.QueryUpdate, Spends: make([]protocol.SpendID, protocol.MaxUpdateSpends), HandIns: make([][]byte, protocol.MaxHandIns)},
		{
			Kind: protocol.QueryReport, Spends: make([]protocol.SpendID, protocol.MaxPage), ShortHashes: make([]protocol.ShortHash, protocol.MaxPage),
			Names: slices.Repeat([]string{"a name"}, protocol.MaxPage), Accounts: make([]protocol.AccountID, protocol.MaxPage),
		},
	} {
		const copies, slack = 200, 16 << 10 // allocations are rounded up
		raw, kept := protocol.SignQuery(protocol.Hash{}, fixture.Key("stranger"), q), []*protocol.Query(nil)
		before := liveBytes()
		for range copies {
			kept = append(kept, fixture.Must(protocol.VerifyQuery(protocol.Hash{}, raw)))
		}
		require.Less(t, (liveBytes()-before)/copies, decodedSize(kept[0])+slack, q.Kind)
		runtime.KeepAlive(kept)
	}
}

// A crowded Service leaves a query only so much of the door's budget, and reports whether its caller kept its place.
type crowded struct {
	api.Service
	reads *Service
	room  int
	kept  chan bool
}

func (c crowded) Read(ctx context.Context, raw []byte) ([]byte, error) {
	defer api.Hold(ctx, 512<<20-c.room)()
	defer func() { c.kept <- ctx.Err() == nil }()
	return c.reads.Read(ctx, raw)
}

// The query is of 4 KB, and takes 32 once decoded. It waits for a height that is yet to come.
func TestAQueryThatWaitsIsChargedToTheDoorsBudget(t *testing.T) {
	s := &Service{
		Home: &home.Home{Key: fixture.NodeKey(0, 0)}, Gate: admission.NewGate(), Metrics: metrics.New(),
		Replica: replica.New(fixture.New("a ledger", 1).Charter, nil, 0, slog.Default()), Serving: func() (*pipeline.Session, error) { return nil, nil },
	}
	request := wire.Request{Method: wire.Read, Body: protocol.SignQuery(s.Ledger, fixture.Key("stranger"), protocol.Query{
		Kind: protocol.QuerySpends, Height: 1 << 40, Node: s.Home.PublicKey(), Spends: make([]protocol.SpendID, protocol.MaxPage),
	})}.Encode()
	for room, fits := range map[int]bool{64 << 10: true, 24 << 10: false} {
		service, listener := crowded{reads: s, room: room, kept: make(chan bool)}, fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
		server := api.NewServer(service, func() time.Duration { return 0 }, slog.Default())
		defer server.Close()
		go server.Serve(listener, nil)
		conn := fixture.Must(net.Dial("tcp", listener.Addr().String()))
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", wire.Path, len(request), request)
		require.Equal(t, fits, <-service.kept, "with room for %d bytes", room)
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
