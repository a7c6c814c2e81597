package query

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func lingeringService(t testing.TB, linger time.Duration) *Service {
	mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0"}))
	t.Cleanup(mesh.Close)
	mesh.SetLinger(linger)
	return &Service{Home: &home.Home{Key: fixture.NodeKey(0, 0)}, Mesh: mesh, Cosigners: NewCosigners(), Gate: admission.NewGate()}
}

func updateFor(s *Service, node protocol.PublicKey, member int) []byte {
	return protocol.SignQuery(s.Ledger, fixture.Key(fmt.Sprint("member ", member)), protocol.Query{Kind: protocol.QueryUpdate, Node: node, Spends: make([]protocol.SpendID, 40)})
}

// The first query goes at once, and the others fill three checks, so that none waits for the linger.
func TestQueriesThatAreCheckedTogetherEachGetTheirOwnVerdict(t *testing.T) {
	for _, linger := range []time.Duration{0, time.Hour} {
		s, got, want := lingeringService(t, linger), make([]protocol.Code, 1+3*outboxSize), make([]protocol.Code, 1+3*outboxSize)
		var all sync.WaitGroup
		for i := range got {
			raw := updateFor(s, s.Home.PublicKey(), i)
			switch i % 7 {
			case 2:
				raw[len(raw)-10]++
				want[i] = protocol.BadSignature
			case 5:
				raw, want[i] = updateFor(s, protocol.PublicKey{1}, i), protocol.Malformed
			}
			all.Go(func() {
				_, release, err := s.takeQuery(t.Context(), raw)
				release()
				got[i] = protocol.CodeOf(err)
			})
		}
		all.Wait()
		require.Equal(t, want, got)
	}
}

func TestACallerWhoHangsUpLeavesTheCheckToTheOthers(t *testing.T) {
	s := lingeringService(t, time.Hour)
	q := fixture.Must(protocol.DecodeQuery(s.Ledger, updateFor(s, s.Home.PublicKey(), 0)))
	require.NoError(t, s.checkTogether(t.Context(), q))
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	errs := make(chan error)
	for range outboxSize - 1 {
		go func() { errs <- s.checkTogether(gone, q) }()
	}
	require.NoError(t, s.checkTogether(t.Context(), q))
	for range outboxSize - 1 {
		require.ErrorIs(t, <-errs, context.Canceled)
	}
}

// BenchmarkTakeQuery checks 2,000 queries a second.
func BenchmarkTakeQuery(b *testing.B) {
	for _, linger := range []time.Duration{0, busyLinger} {
		s := lingeringService(b, linger)
		raw := updateFor(s, s.Home.PublicKey(), 0)
		b.Run(fmt.Sprint("linger=", linger), func(b *testing.B) {
			atTrueRate(b, func(int) {
				if _, _, err := s.takeQuery(b.Context(), raw); err != nil {
					b.Error(err)
				}
			})
		})
	}
}
