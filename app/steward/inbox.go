package steward

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/ledger"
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
	Opened    []protocol.AccountID // for each opening in turn, or Reserve if it is not open although a later one is

	ids      []byte                 // of Orders, end to end
	done     int                    // of Orders
	passed   int                    // of Orders, since another import had brought their rows
	openings int                    // in Orders
	repeats  int                    // of those
	pending  Orders                 // those that have not been decided
	outOf    [][]protocol.PublicKey // who has withdrawn from each of those
}

// Repeated reports whether all that the proposal asks for had been done before, under the same name.
func (p *Proposal) Repeated() bool { return p.repeats > 0 && p.repeats == len(p.Orders) }

func (p *Proposal) count(success protocol.Code) {
	if p.done++; success == protocol.Repeated {
		p.repeats++
	}
}

// PartDone counts the orders that have been carried out, if only some have. The ledger takes each alone.
func (p *Proposal) PartDone() int {
	if p.State == Done {
		return 0
	}
	return p.done
}

// CanWithdraw reports whether key's signature counts on any of the orders that may yet be carried out.
// A declined one may, if the stewards lower the threshold.
func (p *Proposal) CanWithdraw(key protocol.PublicKey) bool {
	return (p.State.Open() || p.State == Declined) && slices.ContainsFunc(p.pending, func(o *protocol.Order) bool { return o.SignedBy(key) })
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
	in, roster := Inbox{Clerk: whole.Clerk, notes: whole.Notes}, c.Roster()
	superseded := supersededIn(roster.Ledger, whole.Notes, standings)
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
		p.add(order, standings[n.ID])
		if p.isWhole() && p.Orders.belongTogether() && in.Find(p.ID) == nil {
			p.judge(roster, whole, superseded)
			in.Proposals = append(in.Proposals, p)
		}
	}
	slices.Reverse(in.Proposals)
	return in, nil
}

// supersededIn finds the orders that wait, though another that decides the same thing has been carried out since they were proposed.
// The ledger notes that only when somebody next signs them.
func supersededIn(id protocol.Hash, notes []protocol.Note, standings map[protocol.Hash]standing) map[protocol.Hash]bool {
	orders, listed := map[protocol.Hash]*protocol.Order{}, map[protocol.Hash]uint64{}
	for _, n := range notes {
		if order, err := protocol.DecodeProposed(id, n.Order); err == nil && orders[n.ID] == nil {
			orders[n.ID], listed[n.ID] = order, n.Number
		}
	}
	superseded := map[protocol.Hash]bool{}
	for _, n := range notes {
		if done := orders[n.ID]; done != nil && n.Decided != 0 && n.Code == protocol.OK {
			decided := ledger.DecidedBy(&done.Action)
			for waits, order := range orders {
				// An order can be listed long after it was carried out, so the date of its note proves nothing by itself.
				later := listed[waits] < n.Number && (listed[n.ID] < listed[waits] || !order.Seen.After(done.Seen))
				if later && standings[waits].result == nil && decided.Supersedes(&order.Action) {
					superseded[waits] = true
				}
			}
		}
	}
	return superseded
}

// isWhole is protocol.BatchOf's test, without hashing each order again.
func (p *Proposal) isWhole() bool { return p.ID == protocol.HashOf(p.ids).ShortHash() }

func (p *Proposal) add(order *protocol.Order, s standing) {
	order.Signatures = s.signatures
	order = order.Without(s.withdrawn)
	p.Orders, p.Withdrawn = append(p.Orders, order), append(p.Withdrawn, s.withdrawn...)
	switch {
	case s.result == nil:
		p.pending, p.outOf = append(p.pending, order), append(p.outOf, s.withdrawn)
	case cameOtherwise(order, s.result.Code):
		p.passed++
	case s.result.Code.Err() != nil:
		p.Refusal = s.result.Code
	default:
		p.count(s.result.Code)
		if len(order.Action.Openings) > 0 {
			p.padOpened()
		}
		for i := range order.Action.Openings {
			p.Opened = append(p.Opened, s.result.Account+protocol.AccountID(i))
		}
	}
	p.openings += len(order.Action.Openings)
}

// padOpened gives Reserve for each opening so far that has no account.
func (p *Proposal) padOpened() {
	p.Opened = append(p.Opened, make([]protocol.AccountID, p.openings-len(p.Opened))...)
}

// judge looks at every order, since a steward can sign or withdraw from only some.
func (p *Proposal) judge(roster *protocol.Roster, in *protocol.Inbox, superseded map[protocol.Hash]bool) {
	some := func(is func(*protocol.Order) bool) bool { return slices.ContainsFunc(p.pending, is) }
	switch {
	case p.passed == len(p.Orders):
		p.State, p.Refusal = Refused, protocol.AlreadyImported
	case p.done+p.passed == len(p.Orders):
		p.State = Done
		p.padOpened()
	case p.Refusal != protocol.OK:
		p.State = Refused
	case some(func(o *protocol.Order) bool { return o.Action.Committee != nil && o.Action.Committee.Epoch <= in.Epoch }):
		p.State, p.Refusal = Refused, protocol.BadCommittee // another handover came first
	case some(func(o *protocol.Order) bool {
		return isOutdated(roster, o.Seen, in.Epoch) && o.Action.Committee == nil || len(superseded) > 0 && superseded[o.ID(roster.Ledger)]
	}):
		p.State, p.Refusal = Refused, protocol.Superseded
	case some(func(o *protocol.Order) bool { return o.Expires < in.Time }):
		p.State = Expired
	case !some(func(o *protocol.Order) bool { return !roster.Committee().Authorize(o) }):
		p.State = Ready
	case !some(func(o *protocol.Order) bool { return roster.Committee().StewardsAmong(o.Signatures) > 0 }):
		p.State = Withdrawn
	case len(roster.Committee().Stewards)-len(p.DeclinedBy(roster)) < roster.Committee().Threshold:
		p.State = Declined
	default:
		p.State = Waiting
	}
}

// isOutdated reports whether a handover after a block, and no later than the one that began an epoch, changed the stewards or accepted a loss,
// or the block is of an epoch that was lost.
func isOutdated(roster *protocol.Roster, since protocol.Point, epoch uint32) bool {
	return roster.Disowns(since) || slices.ContainsFunc(roster.HandoversSince(0), func(h protocol.Confirmation) bool {
		return h.Outcome.Epoch < epoch && pointOf(roster, h).After(since) &&
			(h.Result.LossAccepted || !roster.CommitteeOf(h.Outcome.Epoch).SameStewards(&h.Result.Committee.Bylaws))
	})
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
func (orders Orders) Propose(ctx context.Context, c *client.Client, keys ...ed25519.PrivateKey) (*Proposal, error) {
	i := slices.IndexFunc(keys, func(key ed25519.PrivateKey) bool { return c.Roster().Committee().IsSteward(protocol.PublicKeyOf(key)) })
	if i < 0 {
		return nil, protocol.Errorf(protocol.NotAllowed, "only a steward can use the inbox")
	}
	key, ledger := keys[i], c.Roster().Ledger
	id, action := protocol.BatchOf(ledger, orders), protocol.Action{Kind: protocol.Propose, Key: protocol.PublicKeyOf(key)}
	if err := cmp.Or(orders.checkRefs(), orders.checkBooks()); err != nil {
		return nil, err
	}
	if err := orders.checkSeen(ctx, c); err != nil {
		return nil, err
	}
	if err := orders.checkClaims(ctx, c.Reader(key)); err != nil {
		return nil, err
	}
	in, err := ReadInbox(ctx, c, key)
	if err != nil {
		return nil, err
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
	if in, err = ReadInbox(ctx, c, key); err != nil {
		return nil, err
	}
	p := in.Find(id)
	if p == nil {
		return nil, protocol.Errorf(protocol.Malformed, "these orders do not make a proposal; is one of them there twice?")
	}
	if p.State == Ready {
		p.done, p.repeats = 0, 0
		p.Opened, err = p.Orders.Submit(ctx, c, func(_ int, result protocol.Result) { p.count(result.Code) }, key)
		p.State = Done
	}
	if err == nil {
		err = p.Refusal.Err()
	}
	if err != nil && p.done > 0 {
		return nil, fmt.Errorf("part of it has been carried out, %d of its %d orders: %w", p.done, len(p.Orders), err)
	} else if err != nil {
		return nil, err
	} else if p.State == Done {
		err = Mover{c, key}.AwaitEffect(ctx, orders[0].Action)
	}
	return p, err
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
