package consensus

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
)

// Nodes that fetched a bundle in order to vote for it do not claim it, so claims may all be false.
func TestAMissingBundleIsAskedOfPeersThatDoNotClaimIt(t *testing.T) {
	c := newCommittee(t, 4)
	asker, holder, liar := c.nodes[0], c.nodes[1], c.nodes[3]
	wanted := bundleIn(3, 1, 100)
	liar.claim(wanted)
	liar.config.Mesh.Serve(fetchTopic, func(context.Context, peer.ID, []byte) ([]byte, error) { return nil, nil })
	start(c.nodes[:3]...)
	order(c.nodes[:3]...)
	must(t, holder.engine.voter.Load().window.store(wanted))

	x := asker.engine.voter.Load().exchange
	c.await("only the liar seems to hold it", func() bool { return !x.pool.mayHold(1, wanted.digest) })
	require.True(t, x.gather(t.Context(), []digest{wanted.digest}, liar.id(), patience))
}

func TestCommandsGetThroughANetworkThatIsSlowerThanTheFirstTimeouts(t *testing.T) {
	c := newCommittee(t, 4)
	for _, n := range c.nodes {
		n.config.Heartbeat = time.Second // after two of which a block's time is stale
	}
	start(c.nodes...)
	order(c.nodes...)
	for _, n := range c.nodes {
		n.setIntercept(func(_ peer.ID, _ peer.Topic, message []byte) ([]byte, time.Duration) {
			return message, 700 * time.Millisecond
		})
	}
	orderMany(2, c.nodes...)
}

func TestAnEngineRefusesTheFolderOfAnotherChainWithItsNumber(t *testing.T) {
	c := newCommittee(t, 4)
	start(c.nodes...)
	orderMany(3, c.nodes...)
	stop(c.nodes...)
	c.chain.ID[0]++
	c.nodes[0].setArchive(0)
	start(c.nodes[0])
	require.ErrorContains(t, c.nodes[0].stopped(), "another history")
}

// holdAfter starts a node that takes no block above a height until release is called, as when it waits for certificates.
func (n *node) holdAfter(height uint64) (release func()) {
	released := make(chan struct{})
	n.taking = func(ctx context.Context, block Block) {
		if block.Height > height {
			closed(ctx, released)
		}
	}
	start(n)
	return func() { close(released) }
}

func TestAnEngineThatWaitsForItsNodeGoesNoFurtherUntilTheNodeDoes(t *testing.T) {
	c := newCommittee(t, 4)
	held, others := c.nodes[0], c.nodes[1:]
	release := held.holdAfter(2)
	start(others...)
	const furthest = 2 + maxUndelivered + 1
	orderMany(3*furthest, others...)
	c.await("the engine waits", func() bool { return held.engine.Status().Height >= furthest })
	time.Sleep(checkEvery) // Its followers have then been offered the rest, too.
	require.EqualValues(t, furthest, held.engine.Status().Height)
	require.False(t, held.votedAt(furthest+1))
	release()
	stop(others[0])
	order(held, others[1], others[2])
}

// CometBFT keeps goroutines for each session. One takes CometBFT's lock if the peer says that it is far behind.
func TestClosedSessionsAreFreedWhileTheEngineWaitsForItsNode(t *testing.T) {
	c := newCommittee(t, 7)
	held, others, liar := c.nodes[0], c.nodes[1:6], c.nodes[6]
	held.holdAfter(2)
	start(others...)
	orderMany(3+maxUndelivered, others...)
	c.await("the engine waits", func() bool { return held.engine.Status().Height > 2+maxUndelivered })

	var sessions []weak.Pointer[session]
	for range 5 {
		link := liar.config.Mesh.Dial(held.id(), peer.Topic("order/"+c.chain.name()))
		link.Send([]byte{})
		link.Send(encodeList(encodeEnvelope(consensus.StateChannel, &cmtcons.NewRoundStep{Height: 2, Step: 1})))
		board := held.engine.voter.Load().switchboard
		c.await("a session begins", func() bool { s := board.session(liar.id()); return s != nil && s.height.Load() == 2 })
		sessions = append(sessions, weak.Make(board.session(liar.id())))
		time.Sleep(100 * time.Millisecond) // for CometBFT's next poll
		link.Close()
		c.await("the session ends", func() bool { return board.session(liar.id()) == nil })
	}
	c.await("the sessions are freed", func() bool {
		time.Sleep(200 * time.Millisecond)
		runtime.GC()
		return !slices.ContainsFunc(sessions, func(s weak.Pointer[session]) bool { return s.Value() != nil })
	})
}

func TestAnEngineThatIsStoppedWithAFullQueueIsFreed(t *testing.T) {
	c := newCommittee(t, 4)
	held, others := c.nodes[0], c.nodes[1:]
	held.holdAfter(2)
	start(others...)
	orderMany(3+maxUndelivered, others...)
	c.await("the engine waits", func() bool { return held.engine.Status().Height > 2+maxUndelivered })
	state := weak.Make(held.engine.voter.Load().consensus)
	vote := encodeEnvelope(consensus.VoteChannel, &cmtcons.Vote{Vote: held.engine.voter.Load().witness.latestVote(others[0].id())})
	others[0].stop()
	link := others[0].openSession(held, func() {})
	c.await("the queue is full", func() bool {
		link.Send(encodeList(slices.Repeat([][]byte{vote}, 4)...))
		queue := unexported(state.Value(), "peerMsgQueue")
		return queue.Len() == queue.Cap()
	})
	for range 40 { // CometBFT takes a few more messages as it stops, so more sessions than that must be waiting for room.
		others[0].openSession(held, func() {}).Send(encodeList(vote))
		time.Sleep(20 * time.Millisecond)
	}
	held.stop()
	c.await("the engine is freed", func() bool {
		time.Sleep(200 * time.Millisecond)
		runtime.GC()
		return state.Value() == nil
	})
}

func TestANodeOutsideTheCommitteeIsRefusedBeforeAnyWorkIsDoneForIt(t *testing.T) {
	x := &exchange{contacts: map[peer.ID]*contact{}}
	_, err := x.metered(func(peer.ID, []byte) ([]byte, error) { panic("it was served") })(t.Context(), peer.ID{1}, nil)
	require.ErrorContains(t, err, "not in this chain's committee")
}
