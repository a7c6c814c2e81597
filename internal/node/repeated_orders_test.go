package node_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// present is the newest block, as an order names it. That takes the client's roster, which has the handovers.
func (c *committee) present() p.Point {
	recent := fixture.Must(c.client.Recent(c.ctx))
	return c.client.Roster().PointOf(recent)
}

// The answer to the stewards' order was lost, so they send it again. Meanwhile one steward sends expired proposals of her own.
func TestLong_OneStewardCannotKeepTheOthersFromLearningAnOrdersResult(t *testing.T) {
	c := startCommittee(t, 1, nil)
	c.enrol()
	ben, eve := c.twoOfThree()
	ledger, now := c.Roster.Ledger, fixture.Must(c.client.Recent(c.ctx)).Time
	order := p.NewOrder(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Mill"}}}, now.Add(client.OrderLife))
	order.Seen = c.present()
	order.Sign(ledger, c.Steward)
	order.Sign(ledger, ben)
	first := fixture.Must(c.client.SubmitOrder(c.ctx, order))

	large := p.Action{Kind: p.OpenAccounts, Openings: slices.Repeat([]p.Opening{{
		Name: strings.Repeat("m", 64), Devices: slices.Repeat([]p.Enrolment{{Name: strings.Repeat("d", 60)}}, 5),
	}}, p.MaxOpenings)}
	expired := p.NewOrder(p.Action{Kind: p.Propose, Key: p.PublicKeyOf(eve), Proposed: p.Command{Order: p.NewOrder(large, 1)}.Encode(ledger)}, 1)
	expired.Sign(ledger, eve)
	c.replay(0, p.Command{Order: expired}.Encode(ledger))

	ctx, cancel := context.WithTimeout(c.ctx, 60*time.Second)
	defer cancel()
	again, err := c.client.SubmitOrder(ctx, order)
	require.NoError(t, err)
	require.Equal(t, first.Result.Account, again.Result.Account)
}

// Now she replays an order that all the stewards gave, so that nothing but the caller tells her commands from theirs.
func TestLong_ReplayingOneOfTheStewardsOrdersDoesNotHideTheResultOfAnother(t *testing.T) {
	c := startCommittee(t, 1, nil)
	c.enrol()
	give := func(openings ...p.Opening) []byte {
		order := p.NewOrder(p.Action{Kind: p.OpenAccounts, Openings: openings}, fixture.Must(c.client.Recent(c.ctx)).Time.Add(client.OrderLife))
		order.Seen = c.present()
		order.Sign(c.Roster.Ledger, c.Steward)
		raw := p.Command{Order: order}.Encode(c.Roster.Ledger)
		fixture.Must(c.submit(0, raw))
		return raw
	}
	large := give(slices.Repeat([]p.Opening{{Name: strings.Repeat("m", 64), Devices: slices.Repeat([]p.Enrolment{{Name: strings.Repeat("d", 60)}}, 5)}}, p.MaxOpenings)...)
	lost := give(p.Opening{Name: "Mill"})

	ctx, stop := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	defer func() { stop(); group.Wait() }()
	var replayed atomic.Int64
	for range 2 {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				c.transport.Submit(ctx, c.Roster.Charter.Nodes[0], large, 0)
				replayed.Add(1)
			}
		})
	}
	c.await("the replays to use up the stewards' share", func() bool { return replayed.Load() >= 4 })
	for range 3 {
		_, err := c.submit(0, lost)
		require.NoError(t, err)
	}
}

// Copies of a long order soon use up what a node takes whole. The client then believes a recall's answer, which is the same.
func TestALostAnswerIsGivenByARecall(t *testing.T) {
	c := startCommittee(t, 1, nil)
	c.enrol()
	ledger, now := c.Roster.Ledger, fixture.Must(c.client.Recent(c.ctx)).Time
	var openings []p.Opening
	for i := range 250 {
		opening := p.Opening{Name: strings.Repeat("m", 64), Recovery: p.PublicKey{1, byte(i)}}
		for j := range 5 {
			opening.Devices = append(opening.Devices, p.Enrolment{Key: p.PublicKey{2, byte(i), byte(j)}, Name: strings.Repeat("d", 60)})
		}
		openings = append(openings, opening)
	}
	sign := func(expires p.Time) *p.Order {
		order := p.NewOrder(p.Action{Kind: p.OpenAccounts, Openings: openings}, expires)
		order.Seen = c.present()
		order.Sign(ledger, c.Steward)
		return order
	}
	order := sign(now.Add(client.OrderLife))
	first := fixture.Must(c.client.SubmitOrder(c.ctx, order))

	for code, order := range map[p.Code]*p.Order{first.Result.Code: order, p.Repeated: sign(1)} {
		c.await("a recall to stand for the order", func() bool {
			again := fixture.Must(c.client.SubmitOrder(c.ctx, order))
			require.Equal(t, []any{code, first.Result.Account}, []any{again.Result.Code, again.Result.Account})
			return again.Result.Command != p.CommandID(p.Command{Order: order}.Encode(ledger))
		})
	}
}
