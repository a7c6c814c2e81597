package steward

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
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
	Declined  State = "declined"  // by so many that too few are left to sign it
	Expired   State = "expired"
	Refused   State = "refused"
	Stopped   State = "stopped" // it cannot be carried out whole, but a part that still can has a signature that counts
	Done      State = "done"
)

// Open reports whether a proposal in this state may yet be carried out.
func (s State) Open() bool { return s == Waiting || s == Ready || s == Withdrawn }

// Signed reports whether a proposal in this state has signatures by which some of it may yet be carried out.
func (s State) Signed() bool { return s == Waiting || s == Ready || s == Stopped }

// A Proposal is orders in the inbox that are approved together.
type Proposal struct {
	ID        protocol.ShortHash
	By        protocol.PublicKey
	Orders    Orders // without the signatures that have been withdrawn
	Withdrawn []protocol.PublicKey
	State     State
	Refusal   protocol.Code
	Opened    []protocol.AccountID // for each opening in turn, or Reserve if it is not open although a later one is

	ids      []byte                 // of Orders, end to end
	done     []int                  // places in Orders
	passed   int                    // of Orders, since another import had brought their rows
	openings int                    // in Orders
	repeats  int                    // of those
	lapsed   bool                   // one of Orders has expired undecided
	pending  Orders                 // those that may yet be carried out
	outOf    [][]protocol.PublicKey // who has withdrawn from each of those
}

// Repeated reports whether all that the proposal asks for had been done before, under the same name.
func (p *Proposal) Repeated() bool { return p.repeats > 0 && p.repeats == len(p.Orders) }

// PartsDone returns the places of the orders that have been carried out, if only some have.
func (p *Proposal) PartsDone() []int {
	if p.State == Done {
		return nil
	}
	return p.done
}

// PartDone counts them.
func (p *Proposal) PartDone() int { return len(p.PartsDone()) }

// CanWithdraw reports whether key's signature counts on any of the orders that may yet be carried out.
// A declined one may, if the stewards lower the threshold.
func (p *Proposal) CanWithdraw(key protocol.PublicKey) bool {
	return slices.ContainsFunc(p.pending, func(o *protocol.Order) bool { return o.SignedBy(key) })
}

// DeclinedBy names the stewards who have declined all that is undecided of it, or withdrawn from that, which is the same to the ledger.
func (p *Proposal) DeclinedBy(roster *protocol.Roster) (names []string) {
	for _, s := range p.Orders.Bylaws(roster).Stewards {
		if slices.Contains(p.Withdrawn, s.Key) && !slices.ContainsFunc(p.outOf, func(keys []protocol.PublicKey) bool { return !slices.Contains(keys, s.Key) }) {
			names = append(names, s.Name)
		}
	}
	return names
}

// An Inbox is the proposals, newest first, and the clerk.
type Inbox struct {
	Proposals []*Proposal
	Clerk     protocol.Clerk

	notes []protocol.Note
}

// Find returns the proposal with an ID, or nil.
func (in Inbox) Find(id protocol.ShortHash) *Proposal {
	if i := slices.IndexFunc(in.Proposals, func(p *Proposal) bool { return p.ID == id }); i >= 0 {
		return in.Proposals[i]
	}
	return nil
}

// A standing is what the inbox's notes say about one order, whoever has proposed it.
type standing struct {
	signatures []protocol.Endorsement
	withdrawn  []protocol.PublicKey
	result     *protocol.Note
	void       protocol.Code // the refusal that it is sure to get, if it has no result
}

// ReadInbox asks the committee for the inbox. It leaves out a batch that has not all been proposed, so that nobody approves a part.
// Nothing can be added to one that is whole. It is the proposal of the first steward who made it so.
func ReadInbox(ctx context.Context, c *client.Client, key ed25519.PrivateKey) (Inbox, error) {
	whole, err := c.Reader(key).Inbox(ctx)
	if err != nil {
		return Inbox{}, err
	}
	standings := map[protocol.Hash]standing{}
	for _, n := range whole.Notes {
		s := standings[n.ID]
		if s.signatures = append(s.signatures, n.Signatures...); n.Withdrawn {
			s.withdrawn = append(s.withdrawn, n.By)
		} else if n.Decided != 0 {
			s.result = &n
		}
		standings[n.ID] = s
	}
	if err := askVoid(ctx, c.Reader(key), standings); err != nil {
		return Inbox{}, err
	}
	in, roster := Inbox{Clerk: whole.Clerk, notes: whole.Notes}, c.Roster()
	var batches []*Proposal
	for _, n := range whole.Notes {
		order, err := protocol.DecodeProposed(roster.Ledger, n.Order)
		if err != nil {
			continue // The note proposes nothing, or something of later rules.
		}
		i := slices.IndexFunc(batches, func(p *Proposal) bool { return p.ID == n.Batch && p.By == n.By })
		if i < 0 {
			i, batches = len(batches), append(batches, &Proposal{ID: n.Batch, By: n.By})
		}
		p := batches[i]
		if p.isWhole() {
			continue
		}
		p.ids = append(p.ids, n.ID[:]...)
		p.add(order, standings[n.ID], whole.Time)
		if p.isWhole() && p.Orders.belongTogether() && in.Find(p.ID) == nil {
			p.judge(roster)
			in.Proposals = append(in.Proposals, p)
		}
	}
	slices.Reverse(in.Proposals)
	return in, nil
}

// askVoid has the ledger say which of the undecided orders can never be carried out. Nodes of an earlier release cannot,
// and refuse each when it is approved.
func askVoid(ctx context.Context, reader client.Reader, standings map[protocol.Hash]standing) error {
	if !slices.ContainsFunc(slices.Collect(maps.Values(standings)), func(s standing) bool { return s.result == nil }) {
		return nil
	}
	void, err := reader.VoidOrders(ctx)
	for id, code := range void {
		s := standings[id]
		s.void = code
		standings[id] = s
	}
	if errors.Is(err, client.ErrNoVerdicts) {
		return nil
	}
	return err
}

func readProposal(ctx context.Context, c *client.Client, key ed25519.PrivateKey, id protocol.ShortHash) (*Proposal, error) {
	in, err := ReadInbox(ctx, c, key)
	if err == nil && in.Find(id) == nil {
		err = protocol.Errorf(protocol.Malformed, "these orders do not make a proposal; is one of them there twice?")
	}
	return in.Find(id), err
}

// isWhole is protocol.BatchOf's test, without hashing each order again.
func (p *Proposal) isWhole() bool { return p.ID == protocol.HashOf(p.ids).ShortHash() }

func (p *Proposal) add(order *protocol.Order, s standing, now protocol.Time) {
	order.Signatures = s.signatures
	order = order.Without(s.withdrawn)
	p.Orders, p.Withdrawn = append(p.Orders, order), append(p.Withdrawn, s.withdrawn...)
	switch {
	case s.result == nil && s.void != protocol.OK:
		p.Refusal = cmp.Or(p.Refusal, s.void)
	case s.result == nil && order.Expires < now:
		p.lapsed = true
	case s.result == nil:
		p.pending, p.outOf = append(p.pending, order), append(p.outOf, s.withdrawn)
	case cameOtherwise(order, s.result.Code):
		p.passed++
	case s.result.Code.Err() != nil:
		p.Refusal = s.result.Code
	default:
		p.count(len(p.Orders)-1, s.result.Code)
		if len(order.Action.Openings) > 0 {
			p.padOpened()
		}
		for i := range order.Action.Openings {
			p.Opened = append(p.Opened, s.result.Account+protocol.AccountID(i))
		}
	}
	p.openings += len(order.Action.Openings)
}

func (p *Proposal) count(place int, success protocol.Code) {
	if p.done = append(p.done, place); success == protocol.Repeated {
		p.repeats++
	}
}

// padOpened gives Reserve for each opening so far that has no account.
func (p *Proposal) padOpened() {
	p.Opened = append(p.Opened, make([]protocol.AccountID, p.openings-len(p.Opened))...)
}

// judge looks at every order, since a steward can sign or withdraw from only some.
func (p *Proposal) judge(roster *protocol.Roster) {
	some := func(is func(*protocol.Order) bool) bool { return slices.ContainsFunc(p.pending, is) }
	signed := some(func(o *protocol.Order) bool { return roster.Committee().StewardsAmong(o.Signatures) > 0 })
	switch {
	case p.passed == len(p.Orders):
		p.State, p.Refusal = Refused, protocol.AlreadyImported
	case len(p.done)+p.passed == len(p.Orders):
		p.State = Done
		p.padOpened()
	case (p.Refusal != protocol.OK || p.lapsed) && signed:
		p.State, p.Refusal = Stopped, cmp.Or(p.Refusal, protocol.OrderExpired)
	case p.Refusal != protocol.OK:
		p.State = Refused
	case p.lapsed:
		p.State = Expired
	case !some(func(o *protocol.Order) bool { return !roster.Committee().Authorize(o) }):
		p.State = Ready
	case !signed:
		p.State = Withdrawn
	case len(roster.Committee().Stewards)-len(p.DeclinedBy(roster)) < roster.Committee().Threshold:
		p.State = Declined
	default:
		p.State = Waiting
	}
}

// Own returns a proposal by key that asks the same as orders, and still has its signature, or nil.
func (in Inbox) Own(key protocol.PublicKey, orders Orders) *Proposal {
	for _, p := range in.Proposals {
		if p.By == key && p.State.Open() && p.CanWithdraw(key) && p.Orders.AsksSame(orders) {
			return p
		}
	}
	return nil
}

// hasRoom reports whether a steward can have all of a batch in the inbox.
func (in Inbox) hasRoom(ledger protocol.Hash, key protocol.PublicKey, batch protocol.ShortHash, orders Orders) bool {
	var used protocol.InboxUse
	for _, n := range in.notes {
		if n.Proposes() && n.By == key && n.Batch != batch {
			used = used.With(n.Order)
		}
	}
	for _, order := range orders {
		used = used.With(protocol.Command{Order: order.Unsigned()}.Encode(ledger))
	}
	return used.Fits()
}

// Propose puts orders in the inbox with the signatures that they have, in the name of the first of the keys that is a steward's.
// If the inbox then has enough signatures, it submits them. It returns the proposal as it stands, and can be repeated if it is cut off.
// If the ledger refuses a part, it returns the proposal with the error, and the keys' signatures no longer count on the rest.
func (orders Orders) Propose(ctx context.Context, c *client.Client, keys ...ed25519.PrivateKey) (*Proposal, error) {
	i := slices.IndexFunc(keys, func(key ed25519.PrivateKey) bool { return c.Roster().Committee().IsSteward(protocol.PublicKeyOf(key)) })
	if i < 0 {
		return nil, protocol.Errorf(protocol.NotAllowed, "only a steward can use the inbox")
	}
	key, ledger := keys[i], c.Roster().Ledger
	id, action := protocol.BatchOf(ledger, orders), protocol.Action{Kind: protocol.Propose, Key: protocol.PublicKeyOf(key)}
	if err := cmp.Or(orders.checkRefs(), orders.checkBooks(), orders.checkAmounts()); err != nil {
		return nil, err
	}
	if err := orders.checkSeen(ctx, c); err != nil {
		return nil, err
	}
	for _, order := range orders {
		if err := cmp.Or(checkDisplaced(ctx, c.Reader(key), order.Action), CheckSettled(ctx, c.Reader(key), order.Action)); err != nil {
			return nil, err
		}
	}
	in, err := ReadInbox(ctx, c, key)
	if err != nil {
		return nil, err
	} else if p := in.Find(id); p != nil && p.Refusal != protocol.OK {
		return p.abandon(ctx, c, keys)
	} else if in.hasRoom(ledger, action.Key, id, orders) {
		action.Batch = id // even to approve, or the proposer alone would decide how long the record stays
	} else if in.Find(id) == nil {
		return nil, protocol.InboxFull.Err()
	}
	for _, order := range orders {
		action.Proposed = protocol.Command{Order: order}.Encode(ledger)
		if _, err := c.Order(ctx, action, key); err != nil {
			return nil, err
		}
	}
	p, err := readProposal(ctx, c, key, id)
	if err == nil && p.State == Ready {
		p, err = p.carryOut(ctx, c, key)
	}
	switch {
	case err != nil:
		return nil, err
	case p.Refusal != protocol.OK:
		return p.abandon(ctx, c, keys)
	case p.State == Done:
		err = Mover{c, key}.AwaitEffect(ctx, orders[0].Action)
	}
	return p, err
}

// carryOut submits a proposal that is ready. If the ledger refuses one of several parts, it returns the proposal as it then stands.
func (p *Proposal) carryOut(ctx context.Context, c *client.Client, key ed25519.PrivateKey) (_ *Proposal, err error) {
	before := p.done
	p.done, p.repeats = nil, 0
	if p.Opened, err = p.Orders.Submit(ctx, c, func(place int, result protocol.Result) { p.count(place, result.Code) }, key); err == nil {
		p.State, p.pending = Done, nil
		return p, nil
	} else if len(p.Orders) == 1 {
		return nil, err
	} else if now, unread := readProposal(ctx, c, key, p.ID); unread == nil && now.Refusal != protocol.OK {
		return now, nil
	}
	done := slices.Concat(before, p.done)
	slices.Sort(done)
	return nil, fmt.Errorf("the other parts may yet be carried out: %w", p.Orders.stoppedAt(slices.Compact(done), err))
}

// CheckClerk refuses orders that the clerk could not finish. An earlier try may have carried out the first of them.
func (orders Orders) CheckClerk(ctx context.Context, c *client.Client, clerk protocol.Clerk, key ed25519.PrivateKey) error {
	for {
		var left []protocol.Opening
		for _, order := range orders {
			left = append(left, order.Action.Openings...)
		}
		beyond := clerk.Allow(left)
		if beyond == nil {
			return nil
		}
		// An order that has expired does nothing, but is told if its accounts are open, whichever order opened them.
		question := Orders{protocol.NewOrder(orders[0].Action, 0)}.After(c)
		question.Sign(c.Roster().Ledger, key)
		if _, err := c.SubmitOrder(ctx, question[0]); protocol.CodeOf(err) == protocol.NotAllowed || protocol.CodeOf(err) == protocol.OrderExpired {
			return beyond
		} else if err != nil {
			return err
		}
		orders = orders[1:]
	}
}

// Withdraw voids a steward's signature on the proposal, for good. One who has not signed declines it in this way.
func (p *Proposal) Withdraw(ctx context.Context, c *client.Client, key ed25519.PrivateKey) error {
	action := protocol.Action{Kind: protocol.Withdraw, Key: protocol.PublicKeyOf(key)}
	for _, order := range p.Orders {
		action.Orders = append(action.Orders, order.ID(c.Roster().Ledger))
	}
	_, err := c.Order(ctx, action, key)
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
