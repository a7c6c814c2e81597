package node_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// This file has the steps of the runbook's recovery, and the damage that calls for one.

const keepingAll, acceptingLoss = false, true

func (c *committee) archives() steward.Archives {
	return steward.SurveyArchives(c.ctx, c.transport, c.Roster)
}

// newestRoster is the longest that any node has saved.
func (c *committee) newestRoster() *protocol.Roster {
	newest := c.Roster
	for _, n := range c.Nodes {
		if roster := fixture.Must(membership.LoadRoster(n.Home)); roster.Epoch() > newest.Epoch() {
			newest = roster
		}
	}
	return newest
}

// handoverHeight is where the first epoch ended.
func (c *committee) handoverHeight() uint64 {
	return c.newestRoster().HandoversSince(0)[0].Outcome.Height
}

// freeze has some operators freeze their nodes in the newest epoch.
func (c *committee) freeze(nodes ...int) {
	epoch := c.newestRoster().Epoch()
	for _, i := range nodes {
		require.NoError(c.t, recovery.Freeze(c.Nodes[i].Home, epoch))
	}
}

// awaitLevel waits until frozen nodes have fetched all that they can.
func (c *committee) awaitLevel(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.await("a frozen node to name a block", func() bool { f := c.health(i).Frozen; return f != nil && len(f.Bases) > 0 })
	}
}

func (c *committee) plan(ctx context.Context, loss bool, without []int) (protocol.Action, error) {
	terms := steward.Terms{AcceptLoss: loss}
	for _, i := range without {
		terms.Without = append(terms.Without, c.Roster.Charter.Nodes[i].Name)
	}
	action, _, err := steward.PlanRecovery(ctx, c.transport, c.Roster, terms)
	return action, err
}

// draft has the steward draft and sign an order to recover, for all the nodes but some.
func (c *committee) draft(loss bool, without ...int) *protocol.Order {
	c.t.Helper()
	action, err := c.plan(c.ctx, loss, without)
	require.NoError(c.t, err)
	return c.signedOrder(action)
}

func (c *committee) signedOrder(action protocol.Action) *protocol.Order {
	order := protocol.NewOrder(action, 0) // long expired, which must not matter
	order.Sign(c.Roster.Ledger, c.Steward)
	return order
}

// rival signs another order like the first, as a drafter who does not follow the tool might.
func (c *committee) rival(first *protocol.Order, change func(*protocol.Action)) *protocol.Order {
	action := first.Action
	action.Plan = new(*action.Plan)
	change(&action)
	return c.signedOrder(action)
}

// cannotDraft waits for the drafter to be refused for a reason, and fails if it ever gets a draft.
func (c *committee) cannotDraft(reason string, loss bool, without ...int) {
	c.t.Helper()
	c.await("the drafter to be told: "+reason, func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		_, err := c.plan(ctx, loss, without)
		require.Error(c.t, err)
		return strings.Contains(err.Error(), reason)
	})
}

// give hands an order to one node, once, and returns what it says.
func (c *committee) give(i int, order *protocol.Order) error {
	_, err := c.submit(i, protocol.Command{Order: order}.Encode(c.Roster.Ledger))
	return err
}

// tells gives an order to a node until it says something.
func (c *committee) tells(i int, order *protocol.Order, answer string) {
	c.t.Helper()
	c.await(fmt.Sprintf("node %d to say %q", i, answer), func() bool { return strings.Contains(fmt.Sprint(c.give(i, order)), answer) })
}

const endorsed, unnamed = "it has endorsed the order", "it has been restarted since the draft"

// carryOut submits an order, which must begin the next epoch.
func (c *committee) carryOut(order *protocol.Order) {
	c.t.Helper()
	_, err := steward.SubmitRecovery(c.ctx, c.transport, c.Roster, order)
	require.NoError(c.t, err)
}

// recover follows the whole runbook, with all the nodes but some.
func (c *committee) recover(loss bool, without ...int) *protocol.Order {
	c.t.Helper()
	for i := range c.Nodes {
		if !slices.Contains(without, i) {
			c.freeze(i)
		}
	}
	order := c.draft(loss, without...)
	c.carryOut(order)
	return order
}

// sitsOut checks that nodes do not vote, nor call themselves intact.
func (c *committee) sitsOut(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.await("a node to sit out, or to vote", func() bool { return c.logged(i, "will not vote on blocks in flight") || c.health(i).Voting })
		health := c.health(i)
		require.False(c.t, health.Voting, "node %d votes where it may have voted before", i)
		require.False(c.t, health.Intact, "node %d calls itself intact", i)
	}
}

// rebuild leaves nodes stopped, with their keys and nothing else.
func (c *committee) rebuild(nodes ...int) {
	for _, i := range nodes {
		require.NoError(c.t, errors.Join(c.Nodes[i].Wipe(), os.RemoveAll(c.Nodes[i].LogFile())))
	}
}

func (c *committee) start(nodes ...int) {
	for _, i := range nodes {
		require.NoError(c.t, c.Nodes[i].Start())
	}
}

func (c *committee) awaitEpoch(epoch uint32, nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.await("a node to vote in a new epoch", func() bool { h := c.health(i); return h.Epoch == epoch && h.Voting })
	}
}

// forget leaves a stopped node with no engine, no certificate, and no block above a height.
func (c *committee) forget(i int, height uint64) {
	c.t.Helper()
	certificates, _ := filepath.Glob(filepath.Join(c.Nodes[i].StoreDir(), "archive", "*.certificates"))
	for _, path := range append(certificates, c.Nodes[i].EngineDir(), filepath.Join(c.Nodes[i].StoreDir(), "checkpoints")) {
		require.NoError(c.t, os.RemoveAll(path))
	}
	require.NoError(c.t, store.CutAfter(nil, c.Nodes[i].StoreDir(), height))
}

func (c *committee) logged(i int, text string) bool { return strings.Contains(c.log(i), text) }

// awaitLog waits for any node to say something.
func (c *committee) awaitLog(text string) {
	c.t.Helper()
	c.await(text, func() bool {
		return slices.ContainsFunc([]int{0, 1, 2, 3}, func(i int) bool { return c.logged(i, text) })
	})
}

// withChange gives an empty archive a block that hands over to nodes, whom all the present ones cleared long ago.
func (c *committee) withChange(i int, nodes []protocol.Node) {
	order, founded := c.change(nodes), c.Roster.Charter.Founded
	for _, n := range c.Nodes[:4] {
		order.Clearances = append(order.Clearances, *order.Clear(c.Roster.Ledger, n.Key, founded))
	}
	command := fixture.Must(protocol.Verifier{Ledger: c.Roster.Ledger}.Verify(protocol.Command{Order: order}.Encode(c.Roster.Ledger)))
	applied := ledger.New(c.Roster.Charter).Apply(1, founded, []*protocol.Verified{command})
	require.NotNil(c.t, applied.Committee)
	archive := fixture.Must(store.Open(c.Nodes[i].StoreDir(), store.Options{}))
	require.NoError(c.t, archive.Append(&applied.Block, nil))
	fixture.Must(archive.Sync())
	require.NoError(c.t, archive.Close())
}

// lieWith stops the nodes, and ends the longest archive with a block that holds an order, and that no committee decided.
// It returns the other nodes.
func (c *committee) lieWith(order *protocol.Order) (honest []int) {
	c.Stop()
	var archives []*store.Store
	for _, n := range c.Nodes {
		archive := fixture.Must(store.Open(n.StoreDir(), store.Options{Log: slog.New(slog.DiscardHandler)}))
		defer func() { require.NoError(c.t, archive.Close()) }()
		archives = append(archives, archive)
	}
	longest := slices.MaxFunc(archives, func(a, b *store.Store) int { return cmp.Compare(a.Height(), b.Height()) })
	l, verifier := ledger.New(c.Roster.Charter), protocol.Verifier{Ledger: c.Roster.Ledger}
	for block, err := range longest.Blocks(1) {
		require.NoError(c.t, err)
		fixture.Must(l.Replay(block, verifier.VerifyAll(block.Commands)))
	}
	command := fixture.Must(verifier.Verify(protocol.Command{Order: order}.Encode(c.Roster.Ledger)))
	require.NoError(c.t, longest.Append(&l.Apply(l.Height()+1, l.Time(), []*protocol.Verified{command}).Block, nil))
	fixture.Must(longest.Sync())
	return slices.DeleteFunc([]int{0, 1, 2, 3}, func(i int) bool { return archives[i] == longest })
}
