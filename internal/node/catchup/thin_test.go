package catchup

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/slownet"
	"ferrowmere.coop/tallyline/protocol"
)

// behindAThinLine links seven members with no stores, in virtual time. The first has the thin line.
func behindAThinLine(t *testing.T, bitsPerSecond float64) [7]*member {
	return behindALongLine(t, bitsPerSecond, 20*time.Millisecond)
}

func behindALongLine(t *testing.T, bitsPerSecond float64, oneWay time.Duration) (members [7]*member) {
	network := &slownet.Network{OneWay: func(_, _ string) time.Duration { return oneWay }}
	addresses := map[peer.ID]string{}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still on its way
	for i := range members {
		address := fmt.Sprint("node", i, ":1")
		host := network.Host(address)
		if i == 0 {
			host.Thin(bitsPerSecond)
		}
		members[i] = &member{mesh: fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: address, Network: host}))}
		t.Cleanup(func() { members[i].mesh.Close() })
		addresses[members[i].mesh.Self()] = address
	}
	for _, m := range members {
		m.mesh.SetPeers(addresses)
	}
	return members
}

func keepSilent(ctx context.Context, _ []uint64) ([][]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func haveNothing(context.Context, []uint64) ([][]byte, error) { return nil, nil }

func TestLong_TheLargestSpanComesOverAThinLine(t *testing.T) {
	const blocks = spanBytes>>20 - 1
	c := archive(t, nil, blocks, slices.Repeat([][]byte{make([]byte, protocol.MaxCommandBytes)}, 1<<20/protocol.MaxCommandBytes)...)
	for name, line := range map[string]struct {
		bitsPerSecond float64
		archives      int
	}{"four archives share it": {2.4e6, 4}, "one archive is left": {200e3, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				members := behindAThinLine(t, line.bitsPerSecond)
				for i, m := range members[1:] {
					new(Server).serve(m.mesh, TopicRun, 1, haveNothing)
					if i < line.archives {
						c.drip(m, blocks)
					} else if i < 4 {
						new(Server).serve(m.mesh, TopicSpan, 1, haveNothing)
					} else {
						new(Server).serve(m.mesh, TopicSpan, 1, keepSilent)
					}
				}
				peers, fetched := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") }), 0
				for began := time.Now(); fetched == 0; {
					require.Less(t, time.Since(began), 20*time.Minute, "no block was fetched")
					if span, err := peers.fetchSpan(t.Context(), News{Roster: coop.Roster, Certificate: c.certificate(blocks)}, Point{0, coop.Ledger}); err == nil {
						fetched = len(span.Blocks)
					}
				}
				require.Equal(t, blocks, fetched)
			})
		})
	}
}

func TestPeersThatAreEightSecondsAwayAreHeardAboutADamagedBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members, digest := behindALongLine(t, 1e6, 8*time.Second), protocol.Hash{1}
		for _, m := range members[1:] {
			new(Server).serve(m.mesh, TopicDigest, 1, func(context.Context, []uint64) ([][]byte, error) { return [][]byte{digest[:]}, nil })
		}
		peers := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") })
		for began := time.Now(); !slices.Contains(peers.digests(t.Context(), coop.Committee(), 1), digest); {
			require.Less(t, time.Since(began), 10*time.Minute, "no peer was heard")
		}
	})
}

func TestSilentPeersDoNotLengthenAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := behindAThinLine(t, 1e6)
		for _, m := range members[1:] {
			new(Server).serve(m.mesh, TopicSpan, 1, keepSilent)
		}
		peers := NewPeers(members[0].mesh, func(peer.ID) {})
		for range 3 {
			began := time.Now()
			_, err := peers.fetchSpan(t.Context(), News{Roster: coop.Roster}, Point{0, coop.Ledger})
			require.ErrorIs(t, err, ErrNoneHas)
			require.Less(t, time.Since(began), fetchTimeout+10*time.Second)
		}
	})
}

// A second reply would only share the line, and the first from each peer comes slowly.
func TestAFarNodeFetchesFromOnePeerUntilItIsLevel(t *testing.T) {
	const perSpan, spans = spanBytes>>21 + 1, 6
	c := archive(t, nil, perSpan*spans, slices.Repeat([][]byte{make([]byte, protocol.MaxCommandBytes)}, 1<<20/protocol.MaxCommandBytes)...)
	synctest.Test(t, func(t *testing.T) {
		members := behindALongLine(t, 50e6, 150*time.Millisecond)
		var asked atomic.Int32
		for _, m := range members[1:] {
			new(Server).serve(m.mesh, TopicLatest, 1, haveNothing)
			fixture.Must(call(t.Context(), members[0].mesh, m.mesh.Self(), TopicLatest, []uint64{0}))
			new(Server).serve(m.mesh, TopicSpan, 1, func(_ context.Context, args []uint64) ([][]byte, error) {
				if args[0] > perSpan*spans {
					return nil, nil
				}
				asked.Add(1)
				return append([][]byte{c.certificate(args[0] + perSpan - 1).Encode()}, c.blocks[args[0]:][:perSpan]...), nil
			})
		}
		fetched, stale := 0, News{Roster: coop.Roster, Certificate: c.certificate(1)}
		err := NewPeers(members[0].mesh, func(peer.ID) {}).Fetch(t.Context(), stale, Point{0, coop.Ledger}, func(*Span) { fetched++ })
		require.ErrorIs(t, err, ErrNoneHas)
		require.Equal(t, spans, fetched)
		require.EqualValues(t, spans, asked.Load())
	})
}

func TestAFarNodesLineIsNotIdleBetweenSpans(t *testing.T) {
	const perSpan, spans, line = spanBytes>>21 + 1, 8, 20e6
	c := archive(t, nil, perSpan*spans, slices.Repeat([][]byte{make([]byte, protocol.MaxCommandBytes)}, 1<<20/protocol.MaxCommandBytes)...)
	synctest.Test(t, func(t *testing.T) {
		members := behindALongLine(t, line, 150*time.Millisecond)
		for _, m := range members[1:] {
			new(Server).serve(m.mesh, TopicLatest, 1, haveNothing)
			fixture.Must(call(t.Context(), members[0].mesh, m.mesh.Self(), TopicLatest, []uint64{0}))
			c.drip(m, perSpan)
		}
		var arrivals []time.Time
		news := News{Roster: coop.Roster, Certificate: c.certificate(perSpan * spans)}
		_ = NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") }).Fetch(t.Context(), news, Point{0, coop.Ledger}, func(s *Span) {
			require.EqualValues(t, 1+len(arrivals)*perSpan, s.Blocks[0].Height)
			arrivals = append(arrivals, time.Now())
		})
		require.Len(t, arrivals, spans)
		require.Less(t, arrivals[spans-1].Sub(arrivals[0]).Seconds(), 1.04*(spans-1)*(perSpan<<20)*8/line)
	})
}
