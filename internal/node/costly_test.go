package node_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// costlyOrder passes Verify, so no node counts it as a lie. No key in it is anybody's. It has 193 signatures.
func costlyOrder(ledger p.Hash, size int) []byte {
	key := func(i int) ed25519.PrivateKey { return fixture.Key(fmt.Sprint("nobody", i)) }
	build := func(pad int) []byte {
		m := fixture.Committee(99, 4)
		m.Nodes[0].SealSecret = make([]byte, pad)
		inner := &p.Order{Expires: 1, Action: p.Action{Kind: p.ChangeCommittee, Committee: m}}
		k := *inner.Clear(ledger, key(0), 1)
		inner.Submitted = []p.Clearance{k}
		for i := range 64 {
			inner.Sign(ledger, key(i))
			inner.Clearances = append(inner.Clearances, k)
		}
		outer := &p.Order{Expires: 1, Action: p.Action{Kind: p.Propose, Proposed: p.Command{Order: inner}.Encode(ledger)}}
		for i := range 64 {
			outer.Sign(ledger, key(i))
		}
		return p.Command{Order: outer}.Encode(ledger)
	}
	return build(size - len(build(0)) - 8)
}

// proposeCostlyBlocks makes a liar. On any cue it fills its blocks with costly orders, and then cheap ones so that a
// batch is as long as can be. On the cue "mute" it also signs no outcome, and refuses devices.
func proposeCostlyBlocks(config *node.Config) {
	ledger := fixture.Must(config.Home.Roster()).Ledger
	size := 240 << 10 // The longest weigh no more than those of 24 KiB, and cost most, since each signature hashes all of it.
	if underRaceDetector() {
		size = 32 << 10
	}
	costly := costlyOrder(ledger, size)
	fixture.Must(p.Verifier{Ledger: ledger, Rules: 1}.Verify(costly))
	filler := p.Command{Order: &p.Order{Expires: 1, Action: p.Action{Kind: p.DismissClerk}}}.Encode(ledger)
	dir := config.Home.Dir
	mute := func() bool { return cue(dir) == "mute" }
	config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if (topic == confirm.TopicVote || topic == confirm.TopicReminder || (topic == catchup.TopicNews || topic == catchup.TopicSpan) && len(message) > 100) && mute() {
			return nil, 0
		}
		return message, 0
	}
	config.Parts.Service = func(n *node.Node) api.Service { return deaf{n, mute} }
	config.Parts.Credulous = true
	n := 0
	config.Parts.Engine.Flood = func() [][]byte {
		if cue(dir) == "" {
			return nil
		} else if n++; n%4 == 0 {
			return slices.Repeat([][]byte{filler}, 256)
		}
		return slices.Repeat([][]byte{costly}, 8)
	}
	config.Parts.Engine.Pick = func(waiting []*bundle.Bundle) ([]*bundle.Bundle, bool) {
		var dear, fill []*bundle.Bundle
		for _, b := range waiting {
			if b.Load.Bytes >= len(costly) {
				dear = append(dear, b)
			} else if b.Load.Commands == 256 {
				fill = append(fill, b)
			}
		}
		// No more is valid, and a block that is refused costs nothing.
		return append(dear[:min(7, len(dear))], fill[:min(2, len(fill))]...), cue(dir) != ""
	}
}

type deaf struct {
	*node.Node
	lying func() bool
}

func (d deaf) Submit(ctx context.Context, raw []byte) ([]byte, error) {
	if d.lying() {
		return nil, admission.ErrCatchingUp
	}
	return d.Node.Submit(ctx, raw)
}

// startCostly starts five honest nodes and two liars. All have eight cores, except that node 0 has the given quirk.
func startCostly(t *testing.T, first string) *committee {
	const honest, liar = "8 cores", "proposes costly blocks"
	return startCommittee(t, 7, map[int]string{0: first, 1: honest, 2: honest, 3: honest, 4: honest, 5: liar, 6: liar})
}

func (c *committee) cueLiars(text string) {
	c.cue(5, text)
	c.cue(6, text)
}

// restartUnderCostlyBlocks keeps node 0 down for a while, during which nothing can be certified.
func (c *committee) restartUnderCostlyBlocks(down time.Duration) {
	c.cueLiars("mute")
	time.Sleep(5 * time.Second)
	c.Nodes[0].Kill()
	time.Sleep(down)
	require.NoError(c.t, c.Nodes[0].Start())
}

// syncWithin tries one sync, with all the real client's retries.
func (c *committee) syncWithin(ctx context.Context, limit time.Duration, m *member) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	began := time.Now()
	_, err := m.client.Sync(ctx, m.device, 0)
	c.t.Logf("a sync that waits %v: %v after %v; node 0 has applied %d, and node 1 %d",
		limit, err, time.Since(began).Round(time.Second/10), c.health(0).Applied, c.health(1).Applied)
	return err
}

func TestLong_TwoLiarsCostlyBlocksCannotKeepEverySyncUnconfirmed(t *testing.T) {
	c := startCostly(t, "8 cores")
	m := c.enrol()
	require.NoError(t, m.sync(c.ctx))
	c.cueLiars("flood")
	time.Sleep(35 * time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	confirmed := false
	for ctx.Err() == nil { // to the end, since no node may crash either
		confirmed = c.syncWithin(ctx, 90*time.Second, m) == nil || confirmed
	}
	require.True(t, confirmed, "no sync was confirmed in 90 s, with five honest nodes up and linked")
}

func TestLong_SyncsResumeAfterARestartDespiteCostlyBlocks(t *testing.T) {
	c := startCostly(t, "8 cores")
	m := c.enrol()
	require.NoError(t, m.sync(c.ctx))
	c.restartUnderCostlyBlocks(40 * time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Second)
	defer cancel()
	for c.syncWithin(ctx, 300*time.Second, m) != nil {
		require.NoError(t, ctx.Err(), "no sync was confirmed in five minutes, with five honest nodes up and linked")
	}
}

// The command line waits 30 s for a sync, and the wallet two minutes.
func TestLong_TheLagOfARestartEndsDespiteCostlyBlocks(t *testing.T) {
	c := startCostly(t, "8 cores")
	cli, wallet := c.enrol(), c.enrol()
	require.NoError(t, cli.sync(c.ctx))
	c.restartUnderCostlyBlocks(60 * time.Second)
	for start := time.Now(); c.health(0).State != "ready" && time.Since(start) < 100*time.Second; {
		time.Sleep(time.Second)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 240*time.Second)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for ctx.Err() == nil {
			if c.syncWithin(ctx, 2*time.Minute, wallet) == nil {
				time.Sleep(time.Second)
			}
		}
	})
	for c.syncWithin(ctx, 30*time.Second, cli) != nil {
		require.NoError(t, ctx.Err(), "no sync was confirmed within 30 s, for four minutes, with five honest nodes up, ready and linked")
	}
	<-ctx.Done() // The liars and the wallet go on, and no node may crash.
}

// A full block of syncs has 4,096 signatures. One that liars fill with orders must have no more, since every
// node must check them before it can confirm a later sync.
func TestABlockHoldsNoMoreThanTwiceTheSignaturesOfAFullBlockOfSyncs(t *testing.T) {
	const signatures = 193
	var ledger p.Hash
	order := costlyOrder(ledger, 20<<10)
	_, err := p.Verifier{Ledger: ledger, Rules: 1}.Verify(order)
	require.NoError(t, err)
	var load bundle.Load
	checked := 0
	for _, b := range bundle.Pack(0, slices.Repeat([][]byte{order}, p.MaxBlockCommands)) {
		if load = load.Plus(b.Load); load.Within(bundle.MaxBlock) {
			commands, _ := bundle.Commands(b.Data)
			checked += signatures * len(commands)
		}
	}
	require.LessOrEqual(t, checked, 2*p.MaxBlockCommands)
}

// Every certificate needs node 0, which has a quarter of the others' cores.
func TestLong_ASlowerNodeIsNotLeftBehindByCostlyBlocks(t *testing.T) {
	c := startCostly(t, "2 cores")
	m := c.enrol()
	require.NoError(t, m.sync(c.ctx))
	c.cueLiars("mute")
	for start := time.Now(); time.Since(start) < time.Minute; {
		require.NoError(t, c.syncWithin(t.Context(), 30*time.Second, m))
		require.Less(t, c.health(1).Applied, c.health(0).Applied+4*7, "the others are four laps of proposers ahead")
	}
}
