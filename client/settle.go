package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// payersTurn is how long a payee leaves a payment to its payer, whose own
	// sync is far cheaper for the committee than a hand-in for each spend.
	payersTurn = 10 * time.Minute
	// parallelHandIns is how many payers' receipts are on their way at once.
	parallelHandIns = 16
)

// Settled is what became of the receipts that a device was keeping.
type Settled struct {
	Paid     []device.Received
	Refused  []device.Received // each one's Problem says why
	Waiting  int               // not settled yet
	HandedIn int
}

// Settle asks the committee what became of the receipts that a device keeps. It
// hands in those that are still missing after a while, or at once if now is set.
// With no receipts waiting, it does not use the network.
func (c *Client) Settle(ctx context.Context, d *device.Device, now bool) (settled Settled, err error) {
	claims, err := d.Claims()
	if err != nil {
		return settled, err
	}
	c.learn(d.Roster().HandoversSince(0)...)
	s := settling{client: c, device: d, settled: &settled}
	if !now {
		s.patience = min(payersTurn, c.Roster().Charter.GrantLifetime.Std()/20)
	}
	// A payer's receipts go in order, because each can fill the gap before the next.
	slices.SortFunc(claims, func(a, b device.Claim) int {
		return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Seq, b.Seq))
	})
	for page := range slices.Chunk(claims, protocol.MaxPage) {
		if err = s.settle(ctx, page); err != nil {
			break
		}
	}
	settled.Waiting = len(claims) - len(settled.Paid) - len(settled.Refused)
	return settled, err
}

type settling struct {
	client   *Client
	device   *device.Device
	patience time.Duration
	settled  *Settled
}

// A claim is a receipt with what is known of it so far.
type claim struct {
	device.Claim
	view     protocol.SpendView
	handedIn bool
	verdict  protocol.Code // of the hand-in
}

func (s *settling) settle(ctx context.Context, page []device.Claim) error {
	open := make([]*claim, len(page))
	for i := range page {
		open[i] = &claim{Claim: page[i]}
	}
	open, err := s.review(ctx, open)
	if err != nil {
		return err
	}
	// One whose number went to another entry is handed in too: it proves the fork.
	due := slices.DeleteFunc(open, func(m *claim) bool { return m.Waited < s.patience && !m.view.Confirmed })
	if len(due) == 0 {
		return nil
	}
	if err := s.handIn(ctx, due); err != nil {
		return err
	}
	s.settled.HandedIn += len(due)
	_, err = s.review(ctx, due)
	return err
}

// review asks about claims, records those that are decided, and returns the rest.
func (s *settling) review(ctx context.Context, claims []*claim) (open []*claim, err error) {
	id := s.device.Identity()
	q := protocol.Query{Kind: protocol.QuerySpends, Account: id.Account}
	for _, m := range claims {
		q.Spends = append(q.Spends, m.SpendID)
	}
	view, err := s.client.Reader(id.Key).Read(ctx, q)
	if protocol.CodeOf(err) == protocol.NotAllowed {
		// A device that was reported lost may not read. Its receipts are still
		// the account's money, and the verdicts on them will have to do.
		view = new(protocol.View)
	} else if err != nil {
		return nil, err
	}
	views := map[protocol.SpendID]protocol.SpendView{}
	for _, v := range view.Spends {
		views[v.SpendID] = v
	}
	var paid, refused []device.Received
	for _, m := range claims {
		m.view = views[m.SpendID]
		switch m.Progress, m.Why = m.fate(); m.Progress {
		case device.Confirmed:
			paid = append(paid, m.Received)
		case device.Refused:
			refused = append(refused, m.Received)
		default:
			open = append(open, m)
		}
	}
	if err := s.device.Settle(s.client.witness(protocol.Outcome{}).Time, slices.Concat(paid, refused)); err != nil {
		return nil, err
	}
	s.settled.Paid, s.settled.Refused = append(s.settled.Paid, paid...), append(s.settled.Refused, refused...)
	return open, nil
}

// fate judges a claim. A payee is paid only if that very spend is in its
// statement, or the ledger has just accepted it. It gives up only after the
// committee has seen the receipt.
func (m *claim) fate() (device.Progress, protocol.Code) {
	switch {
	case m.Is(m.view.Line), m.handedIn && m.verdict == protocol.OK:
		return device.Confirmed, protocol.OK
	case !m.handedIn:
		return device.Saved, protocol.OK
	case m.view.Confirmed:
		return device.Refused, protocol.Forked
	case m.verdict == protocol.Forked || m.verdict == protocol.OverGrant || m.verdict == protocol.BadTail:
		return device.Refused, m.verdict
	}
	return device.Saved, protocol.OK
}

// handIn submits claims that are sorted by payer: payers side by side, and each
// one's receipts in turn.
func (s *settling) handIn(ctx context.Context, claims []*claim) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelHandIns)
	for len(claims) > 0 {
		n := 1
		for n < len(claims) && claims[n].Device == claims[0].Device {
			n++
		}
		payers := claims[:n]
		claims = claims[n:]
		group.Go(func() error {
			for _, m := range payers {
				if err := s.handInOne(ctx, m); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *settling) handInOne(ctx context.Context, m *claim) error {
	f, err := s.client.Submit(ctx, m.HandIn)
	switch code := protocol.CodeOf(err); code {
	case protocol.OK:
		m.handedIn, m.verdict = true, f.Result.Code
	case protocol.Unavailable:
		return err
	default: // the committee's refusal of one receipt must not hold up the rest
		m.handedIn, m.verdict = true, code
	}
	return nil
}
