package steward

import (
	"context"
	"crypto/ed25519"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// A State is where a proposal stands.
type State string

// The states of a proposal.
const (
	Waiting   State = "waiting"
	Ready     State = "ready"     // it has its signatures, and nobody has got it through yet
	Withdrawn State = "withdrawn" // no signature on it counts any more
	Expired   State = "expired"
	Refused   State = "refused"
	Done      State = "done"
)

// Open reports whether a proposal in this state may yet be carried out.
func (s State) Open() bool { return s == Waiting || s == Ready || s == Withdrawn }

// A Proposal is orders in the inbox that are approved together.
type Proposal struct {
	ID        protocol.ShortHash
	By        protocol.PublicKey
	Orders    Orders // without the signatures that have been withdrawn
	Withdrawn []protocol.PublicKey
	State     State
	Refusal   protocol.Code
	Opened    []protocol.AccountID

	decided int // of Orders
}

// An Inbox is the proposals, newest first, and the clerk.
type Inbox struct {
	Proposals []*Proposal
	Clerk     protocol.Clerk
}

// Find returns the proposal with an ID, or nil.
func (in Inbox) Find(id protocol.ShortHash) *Proposal {
	if i := slices.IndexFunc(in.Proposals, func(p *Proposal) bool { return p.ID == id }); i >= 0 {
		return in.Proposals[i]
	}
	return nil
}

// ReadInbox asks the committee for the inbox. It leaves out a batch that has not all been proposed, so that nobody approves a part.
func ReadInbox(ctx context.Context, c *client.Client, key ed25519.PrivateKey) (Inbox, error) {
	whole, err := c.Reader(key).Inbox(ctx)
	if err != nil {
		return Inbox{}, err
	}
	in, roster := Inbox{Clerk: whole.Clerk}, c.Roster()
	var batches []*Proposal
	for _, part := range whole.Proposals {
		order, err := protocol.DecodeProposed(roster.Ledger, part.Order)
		if err != nil {
			continue // It is of later rules.
		}
		i := slices.IndexFunc(batches, func(p *Proposal) bool { return p.ID == part.Batch && p.By == part.By })
		if i < 0 {
			i, batches = len(batches), append(batches, &Proposal{ID: part.Batch, By: part.By})
		}
		batches[i].add(part, order)
	}
	for _, p := range slices.Backward(batches) {
		if p.ID == protocol.BatchOf(roster.Ledger, p.Orders) && in.Find(p.ID) == nil {
			p.judge(roster, whole)
			in.Proposals = append(in.Proposals, p)
		}
	}
	return in, nil
}

func (p *Proposal) add(part protocol.Proposal, order *protocol.Order) {
	p.Orders, p.Withdrawn = append(p.Orders, order.Without(part.Withdrawn)), append(p.Withdrawn, part.Withdrawn...)
	switch {
	case part.Decided == 0:
	case part.Code != protocol.OK:
		p.Refusal = part.Code
	default:
		p.decided++
		for i := range order.Action.Openings {
			p.Opened = append(p.Opened, part.Account+protocol.AccountID(i))
		}
	}
}

func (p *Proposal) judge(roster *protocol.Roster, in *protocol.Inbox) {
	signatures, next := p.Orders.Signatures(roster), p.Orders[0].Action.Committee
	switch {
	case p.decided == len(p.Orders):
		p.State = Done
	case p.Refusal != protocol.OK:
		p.State = Refused
	case next != nil && next.Epoch <= in.Epoch: // another handover came first
		p.State, p.Refusal = Refused, protocol.BadCommittee
	case p.Orders.Expires() < in.Time:
		p.State = Expired
	case signatures.Missing == 0:
		p.State = Ready
	case len(signatures.SignedBy) == 0:
		p.State = Withdrawn
	default:
		p.State = Waiting
	}
}

// Propose puts orders in the inbox with the signatures that they have, in the name of the first of the keys that is a steward's.
// If the inbox then has enough signatures, it submits them. It returns the proposal as it stands, and can be repeated if it is cut off.
func (orders Orders) Propose(ctx context.Context, c *client.Client, keys ...ed25519.PrivateKey) (*Proposal, error) {
	i := slices.IndexFunc(keys, func(key ed25519.PrivateKey) bool { return c.Roster().Committee().IsSteward(protocol.PublicKeyOf(key)) })
	if i < 0 {
		return nil, protocol.Errorf(protocol.NotAllowed, "only a steward can use the inbox")
	}
	key, ledger := keys[i], c.Roster().Ledger
	id, action := protocol.BatchOf(ledger, orders), protocol.Action{Kind: protocol.Propose, Key: protocol.PublicKeyOf(key)}
	in, err := ReadInbox(ctx, c, key)
	if err != nil {
		return nil, err
	} else if in.Find(id) == nil {
		action.Batch = id
	}
	for _, order := range orders {
		action.Proposed = protocol.Command{Order: order}.Encode(ledger)
		if _, err := c.Order(ctx, action, key); err != nil {
			return nil, err
		}
	}
	if in, err = ReadInbox(ctx, c, key); err != nil {
		return nil, err
	}
	p := in.Find(id)
	if p == nil { // They were decided before they were proposed, and submitting them tells how.
		p = &Proposal{ID: id, By: action.Key, Orders: orders, State: Ready}
	}
	if p.State == Ready {
		p.Opened, err = p.Orders.Submit(ctx, c, func(int) {}, key)
		p.State = Done
	}
	if err == nil {
		err = p.Refusal.Err()
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

// Withdraw voids a steward's signature on a proposal, for good.
func Withdraw(ctx context.Context, c *client.Client, key ed25519.PrivateKey, id protocol.ShortHash) error {
	_, err := c.Order(ctx, protocol.Action{Kind: protocol.Withdraw, Key: protocol.PublicKeyOf(key), Batch: id}, key)
	return err
}

// NameOf returns the name that a steward last had.
func NameOf(roster *protocol.Roster, key protocol.PublicKey) (name string) {
	for epoch := range roster.Epoch() + 1 {
		for _, s := range roster.CommitteeOf(epoch).Stewards {
			if s.Key == key {
				name = s.Name
			}
		}
	}
	return name
}
