package client

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// newsPause is how often a device reads if nodes will not let it wait, or wake it in vain.
	newsPause = time.Second
	// waitGrace is how long after LongestCall a device keeps a call open, at most.
	waitGrace = 10 * time.Second
)

// AwaitNews returns once the statement has a line above a height, as f+1 nodes have signed. It waits
// at f+1 nodes, so one of them is honest and tells it at once. It also returns once the device has heard of a loss. It holds no lock on the device.
func (c *Client) AwaitNews(ctx context.Context, d *device.Device, since uint64) error {
	_, err := c.withSignal(ctx, d, func(x *exchange) error {
		if err := c.awaitNews(ctx, x, since); err != device.ErrOvertaken {
			return err
		}
		return nil
	})
	return err
}

func (c *Client) awaitNews(ctx context.Context, x *exchange, since uint64) error {
	id, epoch := x.device.Identity(), x.device.Roster().Epoch()
	q := protocol.Query{Kind: protocol.QueryUpdate, Account: id.Account, Newest: true, Since: since, Limit: 1}
	if c.Newest().Height == 0 { // A query must bear the ledger's time.
		if _, err := x.ask(Request{Kind: CatchUp}); err != nil {
			return err
		}
	}
	for !x.device.Roster().LossAcceptedSince(epoch) { // Heights mean something else after a loss.
		next := time.Now().Add(newsPause)
		var node protocol.Node
		word := NoSeat
		if !c.cutOff.Load() { // Nodes that have lost blocks would let it wait for them.
			if node, word = c.firstWord(ctx, id, q); word != NoSeat {
				c.keepTo(node) // Others may be a block behind it.
			}
		}
		read, cutOff := q, c.cutOff.Load()
		read.Height = since
		a, err := x.ask(Request{Kind: Query, Query: read})
		if err == nil && cutOff { // No blocks are lost unless the nodes go away, and an update would not say so.
			_, err = x.ask(Request{Kind: CatchUp})
			c.cutOff.Store(err != nil)
		}
		if err != nil || len(a.Update.News) > 0 {
			return err
		}
		if time.Now().Before(next) || word != NotYet {
			c.shun(node)
		}
		if err := sleepUntil(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// firstWord waits for news at f+1 nodes, until one of them replies. A node that fails has said NoSeat.
func (c *Client) firstWord(ctx context.Context, id device.Identity, q protocol.Query) (protocol.Node, Word) {
	ctx, hangUp := context.WithTimeout(ctx, LongestCall+waitGrace)
	defer hangUp()
	type said struct {
		node protocol.Node
		word Word
	}
	roster := c.Roster()
	committee := roster.Committee()
	heard := make(chan said, committee.F()+1)
	for _, i := range c.rank(committee)[:cap(heard)] {
		node := committee.Nodes[i]
		q.Node, q.Time = node.Key, c.ledgerTime()
		wait := Wait{Query: protocol.SignQuery(roster.Ledger, id.Key, q), For: LongestCall}
		go func() {
			advice, err := c.transport.Wait(ctx, node, wait)
			if err != nil && ctx.Err() == nil {
				c.shun(node)
				c.cutOff.Store(true)
			}
			heard <- said{node, advice.Word}
		}()
	}
	first := <-heard
	if first.word == NotYet { // The rest are about to say so too, and hanging up would cost their connections.
		defer time.AfterFunc(newsPause, hangUp).Stop()
		for range committee.F() {
			if other := <-heard; other.word == ReadNow {
				return other.node, other.word
			}
		}
	}
	return first.node, first.word
}
