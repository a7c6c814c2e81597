package catchup

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func asSent(_ int, _ peer.Topic, message []byte) ([]byte, time.Duration) { return message, 0 }

// A chain is encoded blocks and their outcomes, by height.
type chain struct {
	blocks   [][]byte
	outcomes []protocol.Outcome
}

// archive gives members the same blocks, with a certificate for the last.
func archive(t *testing.T, members []*member, blocks int, commands ...[]byte) chain {
	c, previous := chain{[][]byte{nil}, []protocol.Outcome{{}}}, coop.Ledger
	for height := range uint64(blocks) {
		block := &protocol.Block{Height: height + 1, Commands: commands}
		outcome := block.Outcome(coop.Ledger, previous)
		c.blocks, c.outcomes, previous = append(c.blocks, block.Encode()), append(c.outcomes, outcome), outcome.Hash(coop.Ledger)
		for _, m := range members {
			require.NoError(t, m.store.Append(block, nil))
		}
	}
	for _, m := range members {
		require.NoError(t, m.store.Certify(c.certificate(uint64(blocks)), true))
	}
	return c
}

func (c chain) certificate(height uint64) *protocol.Certificate {
	return new(coop.Certify(c.outcomes[height], 5))
}

// drip has a member answer at once and truthfully, but with only a few blocks.
func (c chain) drip(m *member, count uint64) {
	new(Server).serve(m.mesh, TopicSpan, 1, func(_ context.Context, args []uint64) ([][]byte, error) {
		if last := args[0] + count - 1; last < uint64(len(c.blocks)) {
			return append([][]byte{c.certificate(last).Encode()}, c.blocks[args[0]:last+1]...), nil
		}
		return nil, nil
	})
	new(Server).serve(m.mesh, TopicRun, 1, func(_ context.Context, args []uint64) ([][]byte, error) {
		previous := coop.Ledger
		if args[0] > 1 {
			previous = c.outcomes[args[0]-1].Hash(coop.Ledger)
		}
		return [][]byte{previous[:], c.blocks[args[0]]}, nil
	})
}

func TestLong_LiarsWhoAnswerFirstWithOneBlockDoNotSetThePace(t *testing.T) {
	members, ctx := link(t, coop.Roster, func(from int, _ peer.Topic, message []byte) ([]byte, time.Duration) {
		if from >= 1 && from <= 4 {
			return message, 7 * hedgeAfter
		}
		return message, 0
	})
	c := archive(t, members[1:5], 100)
	c.drip(members[5], 1)
	c.drip(members[6], 1)
	whole := func(span *Span) { require.Len(t, span.Blocks, 100) }
	last, peers := c.certificate(100), NewPeers(members[0].mesh, func(peer.ID) {})
	span, err := peers.fetchSpan(ctx, News{Roster: coop.Roster, Certificate: last}, Point{0, coop.Ledger})
	require.NoError(t, err)
	whole(span)
	require.NoError(t, NewPeers(members[0].mesh, func(peer.ID) {}).fetchBackwards(ctx, coop.Roster, Point{0, coop.Ledger}, last, whole))
}

// A node works backwards also where certificates are dense, if its peers have turned its first request away.
func TestSilentLiarsAreNotWaitedForAtEachCertificateOnTheWayBack(t *testing.T) {
	members, ctx := link(t, coop.Roster, func(from int, _ peer.Topic, message []byte) ([]byte, time.Duration) {
		if from >= 5 {
			return nil, 0
		}
		return message, 0
	})
	c := archive(t, nil, 20)
	for _, m := range members[1:5] {
		for height := uint64(1); height <= 20; height++ {
			block, err := protocol.DecodeBlock(c.blocks[height])
			require.NoError(t, err)
			require.NoError(t, m.store.Append(block, nil))
			require.NoError(t, m.store.Certify(c.certificate(height), true))
		}
	}
	peers, fetched := NewPeers(members[0].mesh, func(peer.ID) {}), 0
	require.NoError(t, peers.fetchBackwards(ctx, coop.Roster, Point{0, coop.Ledger}, c.certificate(20), func(span *Span) { fetched += len(span.Blocks) }))
	require.Equal(t, 20, fetched)
	require.Zero(t, peers.givenUp.Load())
}

func TestALiarCannotKeepAFetchGoingPastTheNews(t *testing.T) {
	members, ctx := link(t, coop.Roster, asSent)
	c, replies := archive(t, nil, 1000), 0
	c.drip(members[1], 10)
	_ = NewPeers(members[0].mesh, func(peer.ID) {}).Fetch(ctx, News{Roster: coop.Roster, Certificate: c.certificate(10)}, Point{0, coop.Ledger}, func(*Span) { replies++ })
	require.Less(t, replies, 10)
}

func TestShortRepliesServeWhenThereAreNoOthers(t *testing.T) {
	members, ctx := link(t, coop.Roster, asSent)
	c := archive(t, nil, 100)
	c.drip(members[1], 10)
	c.drip(members[2], 30)
	span, err := NewPeers(members[0].mesh, func(peer.ID) {}).fetchSpan(ctx, News{Roster: coop.Roster, Certificate: c.certificate(100)}, Point{0, coop.Ledger})
	require.NoError(t, err)
	require.Len(t, span.Blocks, 30)
}

func TestASpanThatEndsAtAHandoverIsTakenWithoutWaitingForSilentPeers(t *testing.T) {
	order := coop.Order(protocol.Action{Kind: protocol.Recover, Committee: coop.Committee().Next()}, 0)
	applied := ledger.New(coop.Charter).Apply(1, 1, coop.Verifier.VerifyAll([][]byte{order}))
	handover := applied.Handover(coop.Certify(applied.Outcome, 5))
	news := News{Roster: fixture.Must(coop.Follow(*handover)), Certificate: &protocol.Certificate{Outcome: protocol.Outcome{Epoch: 1, Height: 9}}}
	members, ctx := link(t, news.Roster, func(from int, _ peer.Topic, message []byte) ([]byte, time.Duration) {
		if from >= 5 {
			return nil, 0
		}
		return message, 0
	})
	for _, m := range members[1:5] {
		require.NoError(t, m.store.Append(&applied.Block, nil))
		require.NoError(t, m.store.Certify(&handover.Certificate, true))
	}
	peers := NewPeers(members[0].mesh, func(peer.ID) {})
	span, err := peers.fetchSpan(ctx, news, Point{0, coop.Ledger})
	require.NoError(t, err)
	require.Len(t, span.Blocks, 1)
	require.Zero(t, peers.givenUp.Load())
}

func TestASilentNodeThatHasLeftIsNotWaitedFor(t *testing.T) {
	members, ctx := link(t, coop.Roster, func(from int, _ peer.Topic, message []byte) ([]byte, time.Duration) {
		if from >= 5 {
			return nil, 0
		}
		return message, 0
	})
	present := &protocol.Committee{Nodes: slices.Concat(coop.Roster.Committee().Nodes[:3], coop.Roster.Committee().Nodes[6:])}
	peers := NewPeers(members[0].mesh, func(peer.ID) {})
	_, err := hedged(ctx, peers, present, request[int]{topic: TopicSpan, args: []uint64{1}, check: func([][]byte) (int, int, error) { return 0, 0, ErrNoneHas }})
	require.ErrorIs(t, err, ErrNoneHas)
	require.NoError(t, ctx.Err(), "it waited for as long as it could")
}

// A downlink is 50 Mbit/s, for all of a node's calls together.
type downlink struct {
	pace *rate.Limiter
}

type pacedConn struct {
	net.Conn
	*downlink
}

func (d *downlink) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (d *downlink) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return pacedConn{conn, d}, err
}

func (c pacedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.pace.Burst())])
	time.Sleep(c.pace.ReserveN(time.Now(), n).Delay())
	return n, err
}

func TestAFullBlockIsMendedOverAThinLine(t *testing.T) {
	members, ctx := link(t, coop.Roster, asSent)
	c := archive(t, members[1:6], 1, slices.Repeat([][]byte{make([]byte, protocol.MaxCommandBytes)}, 32)...)
	archive(t, members[6:], 1, []byte("false"))
	line, addresses := &downlink{pace: rate.NewLimiter(50e6/8, 64<<10)}, map[peer.ID]string{}
	mesh, err := peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0", Network: line})
	require.NoError(t, err)
	defer mesh.Close()
	for _, m := range members {
		addresses[m.mesh.Self()] = m.mesh.Address()
	}
	mesh.SetPeers(addresses)
	blocks, err := NewPeers(mesh, func(peer.ID) {}).Blocks(ctx, coop.Roster.Committee(), 1)
	require.NoError(t, err)
	require.True(t, slices.Equal(c.blocks[1], blocks[0]))
}

func TestAReplyIsNotHedgedWhileItFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for perSecond, want := range map[int64]bool{50e6 / 8: true, 1e6 / 8: false} {
			attempts, arrived, ended := make(chan attempt[int], 1), new(atomic.Int64), make(chan struct{})
			go func() {
				for sent := int64(0); sent < spanBytes; sent += perSecond / 100 {
					time.Sleep(10 * time.Millisecond)
					arrived.Add(perSecond / 100)
				}
				attempts <- attempt[int]{}
				close(ended)
			}()
			_, waited := await(attempts, hedgeAfter, arrived, leastRate)
			require.Equal(t, want, waited, "at %d bytes a second", perSecond)
			<-ended
		}
	})
}

// Such a stretch takes two replies. If the first shortened the wait, the second would be given up, and the first with it.
func TestLong_AStretchThatOnlySlowPeersHoldIsCrossed(t *testing.T) {
	members, ctx := link(t, coop.Roster, func(from int, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if from == 1 && topic == TopicRun {
			return message, 3 * patience
		}
		return message, 0
	})
	const blocks = spanBytes>>20 + 2
	c := archive(t, members[1:2], blocks, slices.Repeat([][]byte{make([]byte, protocol.MaxCommandBytes)}, 1<<20/protocol.MaxCommandBytes)...)
	peers, fetched := NewPeers(members[0].mesh, func(peer.ID) {}), 0
	for fetched < blocks {
		require.NoError(t, ctx.Err(), "%d blocks were fetched", fetched)
		_ = peers.Fetch(ctx, News{Roster: coop.Roster, Certificate: c.certificate(blocks)}, Point{0, coop.Ledger}, func(s *Span) { fetched += len(s.Blocks) })
	}
}

// The race detector is the judge of this one.
func TestLong_RepliesThatComeTogetherDoNotRaceWithABackwardFetch(t *testing.T) {
	const beat = 4 * hedgeAfter
	members, ctx := link(t, coop.Roster, func(from int, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if from == 0 || topic != TopicRun {
			return message, 0
		}
		return message, time.Until(time.Now().Truncate(beat).Add(2 * beat))
	})
	c := archive(t, members[1:], 100, make([]byte, 1000))
	peers := NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") })
	for range 3 {
		blocks := 0
		require.NoError(t, peers.fetchBackwards(ctx, coop.Roster, Point{0, coop.Ledger}, c.certificate(100), func(span *Span) { blocks += len(span.Blocks) }))
		require.Equal(t, 100, blocks)
	}
}

func TestOneSpanThatFallsShortOfAnAcceptedLossIsEnoughToTurnBack(t *testing.T) {
	handover := protocol.Confirmation{Result: protocol.Result{Committee: coop.Committee().Next(), LossAccepted: true}}
	handover.Certificate = coop.Certify(protocol.Outcome{Height: 101, Results: handover.Path.Root(handover.Result.Leaf())}, 5)
	news := News{Roster: fixture.Must(coop.Follow(handover)), Certificate: &handover.Certificate}
	c := archive(t, nil, 100)
	synctest.Test(t, func(t *testing.T) {
		members, asked := behindAThinLine(t, 50e6), new(atomic.Int32)
		for _, m := range members[1:] {
			new(Server).serve(m.mesh, TopicSpan, 1, func(context.Context, []uint64) ([][]byte, error) {
				asked.Add(1)
				return append([][]byte{c.certificate(10).Encode()}, c.blocks[1:11]...), nil
			})
		}
		span := fixture.Must(NewPeers(members[0].mesh, func(peer.ID) { t.Error("nobody lied") }).fetchSpan(t.Context(), news, Point{0, coop.Ledger}))
		require.Equal(t, &Span{Certificate: &handover.Certificate}, span)
		require.EqualValues(t, 1, asked.Load())
	})
}
