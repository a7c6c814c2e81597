package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/protocol"
)

// A carrier can read neither a parcel nor its reply, so it cannot tell by itself whether a node has lied. It has f+1 nodes take
// each step, so that an honest one has. One node makes the reply, and f others open it and check it as the device will.

const (
	// parallelParcels is how many are on their way at once.
	parallelParcels = 8
	// parcelPatience is how long one parcel may keep the others waiting. It is then tried again after them.
	parcelPatience = 20 * time.Second
)

// Delivered is what came of one parcel.
type Delivered struct {
	Cover protocol.Cover // zero if the parcel could not be read
	Reply []byte         // nil if there is an error
	// Err is protocol.Unavailable if another try may succeed. Any other is final, and its sender should be told.
	Err error
}

// Deliver takes parcels to the committee, and returns what came of each, in the same order. It needs no key, and a bad parcel holds
// up no other. It is safe to deliver a parcel any number of times. Give it a village's parcels together, so that each counts the others' payments.
//
// It gives up when ctx ends. Use Patiently, and not a deadline, since the time that it needs grows with the number of parcels.
func (c *Client) Deliver(ctx context.Context, parcels [][]byte) []Delivered {
	results := make([]Delivered, len(parcels))
	var load []*carried
	for i, raw := range parcels {
		e, err := protocol.DecodeEnvelope(c.Roster().Ledger, raw)
		if results[i].Err = err; err != nil {
			continue
		} else if results[i].Cover = e.Cover; e.Reply {
			results[i].Err = protocol.Errorf(protocol.Malformed, "this is a reply, and not a parcel; take it to its sender")
		} else {
			load = append(load, &carried{Delivered: &results[i], envelope: e})
		}
	}
	// The ledger passes over a request once it has a later payment of that device, and only a parcel that was packed later can hand one in.
	slices.SortStableFunc(load, func(a, b *carried) int { return cmp.Compare(a.Cover.Packed, b.Cover.Packed) })
	c.carry(ctx, load, parcelPatience)
	slow := slices.DeleteFunc(load, func(p *carried) bool { return !p.slow })
	for _, p := range slow {
		p.Err = nil
	}
	c.carry(ctx, slow, endlessPatience)
	return results
}

// carry takes each step with all the parcels before it begins the next. It sets aside any that keeps the others waiting.
func (c *Client) carry(ctx context.Context, load []*carried, patience time.Duration) {
	var moved atomic.Bool
	each := func(atOnce int, work func(context.Context, *carried) error) {
		var group errgroup.Group
		group.SetLimit(atOnce)
		for _, p := range load {
			if p.Err != nil {
				continue
			}
			group.Go(func() error {
				own, cancel := Patiently(ctx, patience)
				defer cancel()
				p.Err = work(own, p)
				moved.CompareAndSwap(false, p.Err == nil)
				// The caller must not give up on the rest for that wait, if the committee is still there.
				if p.slow = p.Err != nil && own.Err() != nil && ctx.Err() == nil; p.slow && moved.Load() {
					if _, err := c.RecentWithin(ctx, time.Second); err == nil {
						progressed(ctx)
					}
				}
				return nil
			})
		}
		_ = group.Wait() // none fails
	}
	each(parallelParcels, func(ctx context.Context, p *carried) error { return c.takeStep(ctx, p, protocol.StepLog) })
	each(1, func(ctx context.Context, p *carried) error { return c.takeStep(ctx, p, protocol.StepHandIn) })
	each(parallelParcels, c.fetchReply)
}

type carried struct {
	*Delivered
	envelope *protocol.Envelope
	slow     bool
}

// put has one node take a step.
func (c *Client) put(ctx context.Context, node protocol.Node, delivery []byte) ([]byte, error) {
	said, err := c.transport.Read(ctx, node, delivery)
	if code := protocol.CodeOf(err); isRefusal(err) && code != protocol.Busy { // The committee may have changed, and only a status would say so.
		status, _ := c.transport.Status(ctx, node, c.Roster().Epoch())
		err = cmp.Or(c.learnEncoded(status.Handovers), err)
	}
	return said, err
}

// wordOf returns a node's word on a step.
func (c *Client) wordOf(ctx context.Context, node protocol.Node, step protocol.Step, delivery []byte) (done bool, digest string, _ error) {
	said, err := c.put(ctx, node, delivery)
	word := string(said)
	if err == nil && word != protocol.StepDone && (word != protocol.StepNotDone || step != protocol.StepCheck) {
		err = errLie
	}
	return word == protocol.StepDone, word, err
}

// takeStep returns once f+1 nodes say that they have taken a step.
func (c *Client) takeStep(ctx context.Context, p *carried, step protocol.Step) error {
	delivery := p.envelope.Delivery(c.Roster().Ledger, step, nil)
	_, err := ask(ctx, c, question[bool]{size: len(delivery), work: readAllowance, call: func(ctx context.Context, node protocol.Node) (bool, string, error) {
		return c.wordOf(ctx, node, step, delivery)
	}})
	if err == nil {
		progressed(ctx)
	} else if code := protocol.CodeOf(err); code == protocol.Malformed || code == protocol.TooLarge { // The parcel itself has been read already.
		err = protocol.Errorf(protocol.Unavailable, "the committee's nodes do not take parcels yet; keep this one, and ask the stewards to have them updated")
	}
	return err
}

// fetchReply gets a reply that f+1 nodes vouch for.
func (c *Client) fetchReply(ctx context.Context, p *carried) (err error) {
	ledger := c.Roster().Ledger
	delivery := p.envelope.Delivery(ledger, protocol.StepReply, nil)
	p.Reply, err = ask(ctx, c, question[[]byte]{
		size: len(delivery), work: 3 * readAllowance, proven: true, bulky: true,
		call: func(ctx context.Context, maker protocol.Node) ([]byte, string, error) {
			reply, err := c.put(ctx, maker, delivery)
			if err != nil {
				return nil, "", err
			}
			cover, err := Describe(c.Roster(), reply)
			if err != nil || !cover.Reply || cover.ID != p.Cover.ID {
				return nil, "", errLie
			}
			return reply, "", c.haveChecked(ctx, p.envelope.Delivery(ledger, protocol.StepCheck, reply))
		},
	})
	if err == nil {
		progressed(ctx)
	}
	return err
}

// haveChecked returns nil if f+1 nodes find a reply good.
func (c *Client) haveChecked(ctx context.Context, delivery []byte) error {
	good, err := ask(ctx, c, question[bool]{size: len(delivery), work: readAllowance, call: func(ctx context.Context, node protocol.Node) (bool, string, error) {
		return c.wordOf(ctx, node, protocol.StepCheck, delivery)
	}})
	if err == nil && !good {
		return errLie
	}
	return err
}
