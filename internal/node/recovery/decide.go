package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// An attempt is what a node brings to choosing a history.
type attempt struct {
	Home   *home.Home
	Roster *protocol.Roster // whose newest epoch the order ends
	Order  *Order
	// Intact reports whether the archive has every block whose outcome this node has signed.
	Intact func() bool
	// Running says why other nodes than the present ones could not take over now, or returns nil.
	Running func(context.Context, *protocol.Committee) error
	// Ledger is a copy of the state at the end of the archive, which is durable and does not grow
	// meanwhile. Last is what that block gave, unless it is certified.
	Ledger   *ledger.Ledger
	Last     *ledger.Applied
	Verifier protocol.Verifier
	Peers    *catchup.Peers
	// Engine is that of the epoch's own chain.
	Engine consensus.Config
	Log    *slog.Logger
}

type run struct {
	attempt
	mesh    *peer.Mesh
	began   time.Time
	forking sync.Mutex
	// otherOrders has, by peer, the outcome of its last offer that ended in another order than this node's.
	otherOrders sync.Map
	*nominations
}

// maxFilled is how many files the recovery's chain may fill between two restarts. It is never pruned, and
// until 2f+1 honest nodes take part, liars can fill it with invalid commands.
const maxFilled = 4

var errDone = errors.New("the handover is certified")

// choose takes part until its handover is certified, and returns that. It may be
// stopped and run again at any point.
func choose(ctx context.Context, config attempt) (handover *protocol.Confirmation, err error) {
	r := &run{attempt: config, began: time.Now(), mesh: config.Engine.Mesh.Apart("recovery"), nominations: newNominations(config.Roster)}
	defer r.mesh.Accept(topicOffer, nil)
	defer r.mesh.Accept(topicNomination, nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.offer(ctx) })
	for _, id := range r.Engine.Chain.Nodes {
		if id != r.mesh.Self() && !r.leavesOut(id) {
			group.Go(func() error { return r.review(ctx, id) })
		}
	}
	group.Go(func() error { return r.gossip(ctx, r.mesh) })
	decided := make(chan *protocol.Confirmation, 1)
	group.Go(func() error { return r.decide(ctx, decided) })
	group.Go(func() error {
		select {
		case handover = <-decided:
			return r.certify(ctx, handover)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	if err := group.Wait(); err != errDone {
		return nil, err
	}
	return handover, nil
}

// leavesOut reports whether the order gives up a node's archive. Its offer may end in an earlier order, which
// accepts no loss, and which the nodes that have lost their data may not have been given.
func (r *run) leavesOut(id peer.ID) bool {
	named := r.Order.Action.Archives
	return len(named) > 0 && !slices.Contains(named, r.Roster.Committee().Index(protocol.PublicKey(id)))
}

// decide picks one complete nomination. There may be several, and two orders to recover give two handovers. So the
// nominations go through a consensus chain that exists for that alone, and the first one in it wins. The chain keeps
// all its blocks, so it starts only once there is something to pick. After the decision, it only serves its blocks to
// the nodes that lag.
func (r *run) decide(ctx context.Context, decided chan<- *protocol.Confirmation) error {
	select {
	case <-r.completed:
	case <-ctx.Done():
		return ctx.Err()
	}
	config := r.Engine
	config.Dir, config.Mesh = filepath.Join(r.Home.RecoveryDir(), "engine"), r.mesh
	config.Chain.ID, config.Chain.First = protocol.HashOf(fmt.Append(nil, "recovery of ", config.Chain.ID)), 1
	engine := consensus.New(config)
	if err := cmp.Or(consensus.Begin(config.Dir, r.mesh.Self(), config.Chain.Epoch), engine.Submit(r.complete)); err != nil {
		return err
	}
	over := false
	err := engine.Run(ctx, 0, func(block consensus.Block) error {
		flooded := engine.Status().Filled >= maxFilled
		if flooded && !over {
			r.Log.Error(`liars are filling the disk, so this node has paused its recovery; see "If it does not finish" in the runbook`)
		}
		if over || flooded { // That stops the chain.
			<-ctx.Done()
			return ctx.Err()
		}
		for i := 0; i < len(block.Commands) && !over; i++ {
			if m, err := r.Roster.VerifyNomination(block.Commands[i]); err == nil && m.Complete(r.Roster.Committee()) {
				over = true
				decided <- &m.Handover
			}
		}
		return nil
	})
	if errors.Is(err, consensus.ErrBehind) {
		return nil // The peers have finished, and will tell of the handover.
	}
	return err
}

// certify signs the handover that was decided, and gathers 2f+1 signatures into it. The node need
// not hold that history: f+1 honest nodes do.
func (r *run) certify(ctx context.Context, handover *protocol.Confirmation) error {
	r.Log.Info("signing the handover that the recovery has decided", "height", handover.Outcome.Height)
	outcomes := make(chan protocol.Outcome, 1)
	outcomes <- handover.Outcome
	voter := confirm.NewVoter(confirm.Config{
		Roster: r.Roster, Key: r.Home.Key, Mesh: r.mesh, Height: handover.Outcome.Height - 1, Lies: func(peer.ID) {},
	})
	return voter.Run(ctx, outcomes, func(certificate *protocol.Certificate) error {
		handover.Certificate = *certificate
		return errDone
	})
}
