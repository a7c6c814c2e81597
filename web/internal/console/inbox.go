package console

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// The states of a paper that is not in the inbox, besides steward.Done and steward.Expired.
const (
	draft steward.State = "draft"
	gone  steward.State = "gone" // it ended long ago, and this browser never saw how
	// proposed is gone for a key that may not see the inbox.
	proposed steward.State = "proposed"
	// doubted was done, but then the ledger lost some of its history, and the inbox does not show it now.
	doubted steward.State = "doubted"
)

// An entry is a proposal in the inbox, a paper in this browser, or both.
type entry struct {
	*steward.Proposal
	own    *paper
	unsent bool
}

func (s Steward) inbox(ctx context.Context) (steward.Inbox, error) {
	return steward.ReadInbox(ctx, s.client, s.key)
}

// entries goes by the inbox wherever that knows an order. With no answer it fails, rather than show an old state.
func (s Steward) entries(ctx context.Context) (entries []entry, err error) {
	d, err := s.drafts.Read()
	if err != nil {
		return nil, err
	}
	in, err := s.inbox(ctx)
	if protocol.CodeOf(err) == protocol.NotAllowed { // The key is out of office. What it saw done stays true, and may have invitations.
		d.Papers = slices.DeleteFunc(slices.Clone(d.Papers), func(p *paper) bool { return !p.Done })
		if len(d.Papers) > 0 {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	for _, p := range in.Proposals {
		entries = append(entries, entry{Proposal: p})
	}
	for _, own := range d.Papers {
		i := slices.IndexFunc(entries, func(e entry) bool { return e.ID == own.ID })
		if i < 0 {
			entries = append(entries, entry{Proposal: s.outsideInbox(own), own: own})
		} else if entries[i].join(s.ledger(), own); entries[i].State == steward.Done && !own.Done {
			if err := s.note(entries[i].Proposal); err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(b.Orders.Expires(), a.Orders.Expires()) })
	return entries, nil
}

// join adds what this browser has to a proposal.
func (e *entry) join(ledger protocol.Hash, own *paper) {
	e.own = own
	var copies steward.Orders
	for _, order := range own.Orders {
		copies = append(copies, order.Without(e.Withdrawn))
	}
	if before := len(e.Orders[0].Signatures); e.State.Open() && e.Orders.Merge(ledger, copies) {
		e.unsent = len(e.Orders[0].Signatures) > before
	}
}

func (s Steward) outsideInbox(own *paper) *steward.Proposal {
	p := &steward.Proposal{ID: own.ID, Orders: own.Orders, State: draft, Opened: own.Opened}
	switch roster := s.client.Roster(); {
	case own.Done && own.Orders.Lost(roster):
		p.State, p.Opened = doubted, nil
	case own.Done:
		p.State = steward.Done
	case own.Sent && !roster.Committee().IsSteward(protocol.PublicKeyOf(s.key)):
		p.State = proposed
	case own.Sent:
		p.State = gone
	case own.Orders.Expires() < s.client.Newest().Time:
		p.State = steward.Expired
	}
	return p
}

// note keeps what has become of a paper, for when the inbox has dropped it.
func (s Steward) note(p *steward.Proposal) error {
	return s.edit(Ref{p.ID}, func(own *paper) {
		own.Sent, own.Done, own.Opened, own.DoneBefore = true, p.State == steward.Done, p.Opened, p.Repeated()
	})
}

func (s Steward) entry(ctx context.Context, ref Ref) (entry, error) {
	entries, err := s.entries(ctx)
	if i := slices.IndexFunc(entries, func(e entry) bool { return e.ID == ref.ID }); i >= 0 {
		return entries[i], nil
	}
	return entry{}, cmp.Or(err, protocol.Errorf("no_order", "there is no such order"))
}

// notNoted says that an approval went through, and that the browser could not save that.
const notNoted protocol.Code = "not_noted"

// An Approval names orders, and the namesakes that their page warned of.
type Approval struct {
	Ref
	Namesakes []steward.Duplicate `json:"namesakes"`
}

// Approve signs orders and puts them in the inbox, and has them carried out if that makes enough signatures.
// The clerk's need no others. It can be repeated if it is cut off.
func (s Steward) Approve(ctx context.Context, approval Approval) (_ None, err error) {
	ref := approval.Ref
	if err := s.edit(ref, func(own *paper) { own.Unanswered = true }); err != nil {
		return None{}, err
	}
	defer s.edit(ref, func(own *paper) {
		own.Unanswered = protocol.CodeOf(err) == protocol.Unavailable || protocol.CodeOf(err) == notNoted
	})
	e, err := s.entry(ctx, ref)
	if err == nil && e.State != steward.Done {
		err = s.checkNames(ctx, e.Orders, approval.Namesakes)
	}
	if err != nil {
		return None{}, err
	}
	var orders steward.Orders
	for _, order := range e.Orders {
		orders = append(orders, order.Without(nil)) // a copy, which is not kept in the browser
	}
	orders.Sign(s.ledger(), s.key)
	p := &steward.Proposal{ID: e.ID, State: steward.Done}
	if s.client.Roster().Committee().IsSteward(protocol.PublicKeyOf(s.key)) {
		p, err = orders.Propose(ctx, s.client, s.key)
	} else {
		p.Opened, err = s.submitAsClerk(ctx, orders)
		if protocol.CodeOf(err) == protocol.AlreadyImported && len(p.Opened) > 0 { // The rest can never be opened, and these need their invitations.
			err = errors.Join(err, s.edit(ref, func(own *paper) { own.Opened = p.Opened }))
		}
	}
	if err != nil {
		return None{}, err
	}
	if err := s.note(p); err != nil {
		return None{}, protocol.Errorf(notNoted, "the committee has the order, but %v", err)
	}
	return None{}, nil
}

// checkNames refuses orders for a name that has an account, unless the steward was shown that. A page may have been open for long.
func (s Steward) checkNames(ctx context.Context, orders steward.Orders, shown []steward.Duplicate) error {
	if err := (steward.Mover{Client: s.client, Key: s.key}).CheckOrders(ctx, orders, func() {}); err != nil {
		return err
	}
	found, err := orders.NamesakesLeft(ctx, s.client, s.key, func() {})
	for _, namesake := range found {
		if !slices.Contains(shown, namesake) {
			return protocol.Errorf("duplicates", "%s has an account already (%s)", namesake.Name, namesake.Account)
		}
	}
	return cmp.Or(err, steward.RefuseCertain(found))
}

// edit changes a paper, if this browser has it.
func (s Steward) edit(ref Ref, change func(*paper)) error {
	return s.drafts.Set(func(d *drafts) {
		for _, own := range d.Papers {
			if own.ID == ref.ID {
				change(own)
			}
		}
	})
}

func (s Steward) submitAsClerk(ctx context.Context, orders steward.Orders) ([]protocol.AccountID, error) {
	clerk, err := s.Clerk(ctx, None{})
	if err == nil {
		err = orders.CheckClerk(ctx, s.client, clerk, s.key)
	}
	if err != nil {
		return nil, err
	}
	opened, err := orders.Submit(ctx, s.client, func(int, protocol.Result) {})
	if protocol.CodeOf(err) == protocol.Superseded { // The clerk has been appointed again. Each opening still counts once.
		orders = orders.Afresh(s.client)
		orders.Sign(s.ledger(), s.key)
		return orders.Submit(ctx, s.client, func(int, protocol.Result) {})
	}
	return opened, err
}

// Withdraw takes the steward's signature off a proposal.
func (s Steward) Withdraw(ctx context.Context, ref Ref) (None, error) {
	e, err := s.entry(ctx, ref)
	if err != nil {
		return None{}, err
	}
	return None{}, e.Withdraw(ctx, s.client, s.key)
}

// Clerk returns the clerk's terms.
func (s Steward) Clerk(ctx context.Context, _ None) (protocol.Clerk, error) {
	in, err := s.inbox(ctx)
	return in.Clerk, err
}

// checkClerk refuses the clerk's draft if the ledger would refuse any part of it that is left.
func (s Steward) checkClerk(ctx context.Context, orders steward.Orders) error {
	if s.client.Roster().Committee().IsSteward(protocol.PublicKeyOf(s.key)) {
		return nil
	}
	clerk, err := s.Clerk(ctx, None{})
	if err != nil {
		return err
	}
	return orders.CheckClerk(ctx, s.client, clerk, s.key)
}
