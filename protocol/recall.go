package protocol

import (
	"iter"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Recall asks the ledger for the answer that an order has had, or for the one that it gets now that it has expired.
// A node puts it into a block in place of the order's copies. It is small, has no signature to check, and is the same for
// them all, so a crowd of copies takes one place.
//
// It changes nothing, so anyone might make one. Nor need the ledger check that it describes its order truly: a sender
// believes only the result of a recall that it has derived from its own order.
type Recall struct {
	Order Hash
	Kind  ActionKind
	// Stewards is set if their threshold has signed the copy. Not all answers to a single key hold for them.
	Stewards bool
	Lapsed   *Lapsed // needed only once the ledger has forgotten the order, or never saw it
}

// Lapsed is all that decides the answer to an order that has expired.
type Lapsed struct {
	Expires     Time
	Name, Terms ShortHash // the action's Identity, or zeros if it has no name
	Levy        Levy
}

func (r *Recall) walk(c *codec.Codec) {
	c.Fixed(r.Order[:])
	walkText(c, (*string)(&r.Kind), MaxNameBytes)
	c.Flag(&r.Stewards)
	lapsed := r.Lapsed != nil
	if c.Flag(&lapsed); lapsed {
		l := ensure(&r.Lapsed)
		codec.Number(c, &l.Expires)
		c.Fixed(l.Name[:])
		c.Fixed(l.Terms[:])
		codec.Number(c, &l.Levy.Monthly)
		codec.Number(c, &l.Levy.Share)
	}
}

// Recalls yields those that may stand for a decoded order under some bylaws, the shorter first.
func (o *Order) Recalls(id Hash, present *Bylaws) iter.Seq[*Recall] {
	return func(yield func(*Recall) bool) {
		short := Recall{Order: id, Kind: o.Action.Kind, Stewards: present.Authorize(o)}
		if !yield(&short) || o.Action.Kind == Recover { // which never expires
			return
		}
		long := short
		long.Lapsed = &Lapsed{Expires: o.Expires, Levy: o.Action.Levy}
		if name, terms, once := o.Action.Identity(); once {
			long.Lapsed.Name, long.Lapsed.Terms = name, terms
		}
		yield(&long)
	}
}

// JudgedAfresh reports whether a single key's success is no answer to the stewards, for whom the action does more.
func (k ActionKind) JudgedAfresh() bool {
	return k == ReplaceRecovery || k == AcceptInvitation || k == SetLevy
}

// Answers reports whether a confirmation's result is that of a command, or of a recall that stands for it. It verifies nothing else.
func (r *Roster) Answers(f *Confirmation, command []byte) bool {
	own := f.Result.Command == CommandID(command)
	m, err := DecodeCommand(r.Ledger, command)
	if err != nil || m.Order == nil {
		return own
	}
	committee := r.CommitteeOf(f.Outcome.Epoch)
	byStewards := committee != nil && committee.Authorize(m.Order)
	// Only the stewards' answer binds everybody. Any other stays true because whatever could change it supersedes
	// the order, and nothing can do that until the block that the order names has passed.
	if (!byStewards || f.Result.Code == NotAllowed) && !r.PointOf(f.Outcome).After(m.Order.Seen) {
		return false
	} else if committee == nil {
		return own
	}
	// What a single key was told is no answer to those who have since become the stewards.
	seatedSince := !byStewards &&
		slices.ContainsFunc(r.HandoversSince(f.Outcome.Epoch), func(h Confirmation) bool { return h.Result.Committee.Authorize(m.Order) })
	if own {
		return !seatedSince || f.Result.Code.Err() == nil && !m.Order.Action.Kind.JudgedAfresh()
	}
	for recall := range m.Order.Recalls(m.Order.ID(r.Ledger), &committee.Bylaws) {
		if f.Result.Command == CommandID(Command{Recall: recall}.Encode(r.Ledger)) {
			return !seatedSince
		}
	}
	return false
}
