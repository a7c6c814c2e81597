package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// OrderLife is how long an order stays valid, and so how long a node that withholds it could still submit it.
const OrderLife = protocol.Period(24 * time.Hour / time.Millisecond)

// changeLife is how long nodes go on trying a change of committee after its steward has last asked.
const changeLife = protocol.Period(5 * time.Minute / time.Millisecond)

// orderPatience is the default of Options.OrderPatience.
const orderPatience = 15 * time.Second

// SubmitOrder submits an order that has its signatures. If the ledger refuses
// it, the verdict is the error. Submitting it again restates the first result.
//
// A change of committee needs the key of a steward who submits it. It waits for the
// new nodes to catch up, and succeeds only once they have confirmed a block.
func (c *Client) SubmitOrder(ctx context.Context, order *protocol.Order, steward ...ed25519.PrivateKey) (*protocol.Confirmation, error) {
	return c.give(ctx, order, false, steward)
}

// give is SubmitOrder. fresh says that the order has only just been drafted, so that nobody can have an old answer to it.
func (c *Client) give(ctx context.Context, order *protocol.Order, fresh bool, steward []ed25519.PrivateKey) (*protocol.Confirmation, error) {
	ledger := c.Roster().Ledger
	if err := cmp.Or(c.CheckNames(order), order.Check(ledger)); err != nil {
		return nil, err
	}
	dating := ctx
	submit := func() (*protocol.Confirmation, error) {
		if order.Action.Kind == protocol.ChangeCommittee {
			now, err := c.RecentWithin(dating, max(cmp.Or(c.options.OrderPatience, orderPatience), quorumPatience))
			if err != nil {
				return nil, err
			}
			progressed(dating)
			dating = WithProgress(ctx, func() {}) // Only the first time is progress, or a change that is never cleared could be tried for ever.
			for _, key := range steward {
				if c.Roster().Committee().IsSteward(protocol.PublicKeyOf(key)) { // and not a newcomer
					order = order.SubmittedBy(ledger, key, now.Time.Add(changeLife))
				}
			}
		}
		return c.submitOrder(ctx, order, fresh)
	}
	f, err := submit()
	for protocol.CodeOf(err) == protocol.NodeCatchingUp {
		reason := err
		if f, err = submit(); err != nil && ctx.Err() != nil {
			return nil, reason
		}
	}
	if late, ok := errors.AsType[undecidedError](err); ok && late.uncleared != nil && order.Action.Kind == protocol.ChangeCommittee {
		return nil, undecidedError{refusal: late.uncleared, cause: late.cause}
	} else if err != nil {
		return nil, err
	}
	if order.Action.Kind == protocol.ChangeCommittee && f.Result.Code == protocol.OK {
		return f, c.awaitEpoch(ctx, order.Action.Committee.Epoch)
	}
	return f, f.Result.Code.Err()
}

// CheckNames refuses orders with a name that the rules in force have no room for. A client that has not heard from the committee cannot tell.
func (c *Client) CheckNames(orders ...*protocol.Order) (err error) {
	for _, order := range orders {
		if err == nil && c.Newest().Height > 0 {
			err = order.Action.CheckNames(c.Roster().Committee().Rules)
		}
	}
	return err
}

// submitOrder is Submit for an order. A single key's success may be older than a handover that made
// these signatures the stewards', and a liar would hide that handover. So other nodes are asked for it.
func (c *Client) submitOrder(ctx context.Context, order *protocol.Order, fresh bool) (*protocol.Confirmation, error) {
	command := protocol.Command{Order: order}.Encode(c.Roster().Ledger)
	for {
		f, err := c.Submit(ctx, command)
		if err != nil || fresh || f.Result.Code.Err() != nil || c.Roster().CommitteeOf(f.Outcome.Epoch).Authorize(order) {
			return f, err
		}
		patience := quorumPatience
		if order.Action.Kind.JudgedAfresh() {
			patience = endlessPatience // The stewards' copy of these is judged afresh, and f+1 nodes may all be liars or behind.
		} else if f.Result.Command == protocol.CommandID(command) {
			return f, nil
		}
		if _, err := c.askHeights(ctx, patience, nil); err != nil {
			return nil, err
		} else if c.Roster().Answers(f, command) {
			return f, nil
		}
	}
}

// awaitEpoch waits until a new committee has confirmed a block.
func (c *Client) awaitEpoch(ctx context.Context, epoch uint32) error {
	for {
		if seen, _ := c.Recent(ctx); seen.Epoch >= epoch {
			return nil
		}
		select {
		case <-time.After(firstBackoff):
		case <-ctx.Done():
			return protocol.Errorf(protocol.Unavailable, "the committee has handed over, but the new one has confirmed nothing yet; "+
				"watch `tallyline-node status`, and keep the old nodes running")
		}
	}
}

// resumePatience is longer than an idle committee's heartbeat may take.
const resumePatience = time.Minute

// Resumed returns the newest outcome that the client has seen, once that is later than every accepted loss. A new chain's
// first blocks can have the time of the loss, and the ledger voids a draft that names one. If the client has seen no block, it does not wait.
func (c *Client) Resumed(ctx context.Context) (protocol.Outcome, error) {
	waiting, cancel := context.WithTimeout(ctx, resumePatience)
	defer cancel()
	for {
		newest := c.Newest()
		if newest.Height == 0 || !slices.ContainsFunc(c.Roster().HandoversSince(0), func(h protocol.Confirmation) bool {
			return h.Result.LossAccepted && (newest.Epoch <= h.Outcome.Epoch || newest.Time <= h.Outcome.Time)
		}) {
			return newest, nil
		}
		select {
		case <-time.After(firstBackoff):
			if _, err := c.Recent(waiting); err == nil {
				progressed(ctx)
			}
		case <-waiting.Done():
			return newest, protocol.Errorf(protocol.Unavailable, "the ledger has not been seen to go on since a loss was accepted, so a draft would be void; "+
				"watch `tallyline-node status`, and try again")
		}
	}
}

// MaxDrafts bounds how often one call gives an order afresh, since each try counts against the key's quota.
const MaxDrafts = 8

// Order drafts an order, signs it with keys and submits it. It is dated by the
// committee's time, so this machine's clock does not matter.
//
// An order that is superseded is drafted again: its giver is still here, and so has the last word. See MayDraftAgain.
// So is a repeat of the dues that expired on its way, for it has voided no earlier order.
func (c *Client) Order(ctx context.Context, action protocol.Action, keys ...ed25519.PrivateKey) (protocol.Result, error) {
	return c.orderUnlessLoss(ctx, math.MaxUint32, nil, action, keys...)
}

// OrderFrom is Order for one that is given on a device, which may be nil. If the order reports that device lost, the device first resigns its turns.
func (c *Client) OrderFrom(ctx context.Context, d *device.Device, action protocol.Action, keys ...ed25519.PrivateKey) (protocol.Result, error) {
	return c.orderUnlessLoss(ctx, math.MaxUint32, d, action, keys...)
}

// ResignFor has a device, which may be nil, resign its turns if an order reports it lost.
func ResignFor(d *device.Device, order *protocol.Order) error {
	if d == nil || order.Action.Kind != protocol.ReportLost && order.Action.Kind != protocol.RetireCopy || order.Action.Device != d.Identity().Device {
		return nil
	}
	return d.Resign(order.Expires)
}

// orderUnlessLoss is Order for an action that rests on what was confirmed in an epoch. It is not given after a loss since.
func (c *Client) orderUnlessLoss(ctx context.Context, since uint32, d *device.Device, action protocol.Action, keys ...ed25519.PrivateKey) (protocol.Result, error) {
	now, err := c.RecentWithin(ctx, cmp.Or(c.options.OrderPatience, orderPatience))
	if err != nil {
		return protocol.Result{}, err
	}
	progressed(ctx)
	basis := c.Basis()
	for drafts := 1; ; drafts, now = drafts+1, c.Newest() {
		if c.Roster().LossAcceptedSince(since) {
			return protocol.Result{}, device.ErrOvertaken
		}
		order := protocol.NewOrder(action, now.Time.Add(OrderLife))
		order.Seen = c.Roster().PointOf(now)
		if err := ResignFor(d, order); err != nil {
			return protocol.Result{}, err
		}
		for _, key := range keys {
			order.Sign(c.Roster().Ledger, key)
		}
		f, err := c.give(ctx, order, true, keys)
		if f == nil {
			return protocol.Result{}, err
		}
		lapsed := action.Kind == protocol.SetLevy && f.Result.Code == protocol.Repeated && f.Outcome.Time > order.Expires
		if f.Result.Code != protocol.Superseded && !lapsed || drafts == MaxDrafts || !c.MayDraftAgain(ctx, basis, action) {
			return f.Result, err
		}
	}
}

// A Basis is what a client knew when an order was first drafted.
type Basis struct {
	held  protocol.Certificate
	epoch uint32
}

// Basis returns what the client knows now.
func (c *Client) Basis() Basis { return Basis{c.Certificate(), c.Roster().Epoch()} }

// MayDraftAgain reports whether a superseded action can be given afresh without asking its giver. It cannot if
// blocks have been lost since the basis, for its numbers may then be another member's.
func (c *Client) MayDraftAgain(ctx context.Context, basis Basis, action protocol.Action) bool {
	if !action.HasNumber() || basis.held.Outcome.Height == 0 || basis.held.Outcome.Roll == c.Newest().Roll {
		return true
	}
	return !c.Roster().LossAcceptedSince(basis.epoch) && c.showEvidence(ctx, &basis.held) == nil && ctx.Err() == nil
}
