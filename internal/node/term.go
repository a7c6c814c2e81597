package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// How many blocks may wait before each stage.
const (
	applyQueue = 2
	saveQueue  = 64
)

// maxAhead is how many blocks a node applies beyond the highest certificate that it has stored. Peers that have
// restarted tell of theirs only in their news, so it must be well over the gap between two of those.
const maxAhead = 2 * catchup.NewsEvery

// errTermOver means that the node must catch up again before it goes on.
var errTermOver = errors.New("the term is over")

// A term is one stretch of taking part in one committee: from having caught up
// until a handover, or until the node has fallen behind again.
type term struct {
	*Node
	roster *protocol.Roster // its newest committee is this term's
	engine *consensus.Engine
	voter  *confirm.Voter
	desk   *desk
	// floor is the highest height that a client may already have had confirmed.
	// Until the node holds a certificate that high, it does not answer clients.
	floor    uint64
	news     atomic.Pointer[catchup.News] // the peers' latest
	clearing singleflight.Group
	evidence *protocol.Certificate // the last that it has had ordered
}

// runTerm takes part in the committee until the term is over or something fails.
func (n *Node) runTerm(ctx context.Context, floor uint64) error {
	roster := n.Roster()
	t := &term{Node: n, roster: roster, floor: floor, desk: newDesk(n.metrics, &n.gate.load)}
	t.engine = consensus.New(n.engineConfig(roster))
	t.release()
	height := n.books.tip().height
	blocks := make(chan verifiedBlock, applyQueue)
	unsaved := make(chan protocol.Outcome, saveQueue)
	toSign := make(chan protocol.Outcome, saveQueue)
	unconfirmed := n.books.uncertified()
	t.news.Store(new(catchup.News))
	t.voter = confirm.NewVoter(confirm.Config{
		Roster: roster, Key: n.home.Key, Mesh: n.mesh, Height: height,
		Lies: n.onLie("vote"),
	})

	n.log.Info("taking part", "epoch", roster.Epoch(), "height", height)
	n.term.Store(t)
	defer t.desk.close()
	defer n.term.Store(nil)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return t.engine.Run(ctx, height, func(block consensus.Block) error {
			send(ctx, blocks, t.verify(block))
			return ctx.Err()
		})
	})
	group.Go(func() error {
		for _, outcome := range unconfirmed {
			send(ctx, unsaved, outcome)
		}
		return t.apply(ctx, blocks, unsaved)
	})
	group.Go(func() error { return t.save(ctx, unsaved, toSign) })
	group.Go(func() error { return t.voter.Run(ctx, toSign, t.confirmed) })
	group.Go(func() error { return t.listen(ctx) })
	group.Go(func() error { return t.watch(ctx) })
	group.Go(func() error { return t.markIntact(ctx) })
	if err := group.Wait(); errors.Is(err, consensus.ErrBehind) {
		n.waiting.Do(func() { n.log.Warn("going back to the archives", "reason", err) })
	} else if !errors.Is(err, errTermOver) {
		return err
	}
	return nil
}

func (n *Node) engineConfig(roster *protocol.Roster) consensus.Config {
	return consensus.Config{
		Dir: n.home.EngineDir(), Key: n.home.Key, Chain: ChainOf(roster), Mesh: n.mesh, Log: n.log, Parts: n.parts.Engine,
		Heartbeat:     heartbeat(roster.Charter),
		BeforePruning: n.store.SaveTip,
		Misled:        n.onLie("gossip"),
		Equivocated:   n.onLie("equivocation"),
		Caught:        n.lies.lately,
	}
}

// ChainOf describes a roster's newest committee to the engine.
func ChainOf(roster *protocol.Roster) consensus.Chain {
	chain := consensus.Chain{ID: roster.EpochID(roster.Epoch()), Epoch: uint64(roster.Epoch()), First: 1, Start: roster.Charter.Founded.Std()}
	if handovers := roster.HandoversSince(0); len(handovers) > 0 {
		last := handovers[len(handovers)-1].Outcome
		chain.First, chain.Start = last.Height+1, last.Time.Std()
	}
	for _, node := range roster.Committee().Nodes {
		chain.Nodes = append(chain.Nodes, peer.ID(node.Key))
	}
	return chain
}

// quorumInReach refuses at once what could only wait in vain.
func (t *term) quorumInReach() error {
	committee := t.roster.Committee()
	if reached := t.engine.Status().Peers + 1; reached < committee.Quorum() {
		return unavailable("only %d of the committee's %d nodes are in reach of each other, and it takes %d; try again later",
			reached, len(committee.Nodes), committee.Quorum())
	}
	return nil
}

// watchEvery is how often a node looks at its own progress. It sends nothing.
const watchEvery = 500 * time.Millisecond

// listen notes how far the peers have got, and ends the term at a handover.
func (t *term) listen(ctx context.Context) error {
	news, err := t.hear(ctx, t.roster, func(news catchup.News) bool {
		t.news.Store(&news)
		return false
	})
	if err != nil {
		return err
	}
	t.desk.answer(&news.Roster.HandoversSince(t.roster.Epoch())[0].Certificate)
	return errTermOver
}

// watch ends the term if the committee has moved on without this node, as it does while
// a node is paused or cut off. Archives are a quicker way than the engine to cover that.
func (t *term) watch(ctx context.Context) error {
	var seen uint64
	for range every(ctx, watchEvery) {
		if t.recovery.RolledBack() != nil {
			return errTermOver
		}
		t.orderEvidence()
		t.desk.expire(time.Now().Add(-submitTimeout), errNotConfirmed)
		if !t.hasVoted() {
			t.engine.Hurry() // or an idle committee would keep it waiting for a heartbeat
		}
		if height := t.books.tip().height; height+catchup.NewsEvery < seen {
			t.log.Warn("fallen behind", "height", height, "committee", seen)
			return errTermOver
		}
		seen = t.news.Load().Height()
	}
	return ctx.Err()
}
