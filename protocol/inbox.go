package protocol

import (
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// This file has the stewards' inbox, and the clerk.

// maxProposedBytes leaves room in a command for all the signatures that a proposal may gather.
const maxProposedBytes = MaxCommandBytes - 8<<10

// Each steward has this much room in the inbox, so that one cannot fill the nodes' memory, or crowd out the others.
const (
	MaxProposals     = 1024
	MaxProposalBytes = 8 << 20
)

// InboxUse is how much of a steward's room is taken.
type InboxUse struct{ Orders, Bytes int }

// With adds the Order of a Note.
func (u InboxUse) With(order []byte) InboxUse { return InboxUse{u.Orders + 1, u.Bytes + len(order)} }

// Fits reports whether there is that much room.
func (u InboxUse) Fits() bool { return u.Orders <= MaxProposals && u.Bytes <= MaxProposalBytes }

// A Note says one thing about an order in the inbox. The inbox only gathers signatures: the order is carried out when it is submitted, like any other.
type Note struct {
	Number uint64 `json:"number"` // they rise
	ID     Hash   `json:"id"`     // the order's

	// By proposed Order, an encoded command with no signatures, as a part of Batch: see BatchOf.
	By    PublicKey `json:"by,omitzero"`
	Batch ShortHash `json:"batch,omitzero"`
	Order []byte    `json:"order,omitempty"`
	// Or the order got more signatures.
	Signatures []Endorsement `json:"signatures,omitempty"`
	// Or By withdrew, whose signature on it will never count.
	Withdrawn bool `json:"withdrawn,omitzero"`
	// Or the ledger carried it out or refused it, at this time. Code and Account are those of its Result.
	Decided Time      `json:"decided,omitzero"`
	Code    Code      `json:"code,omitzero"`
	Account AccountID `json:"account,omitzero"`
}

// Proposes reports whether the note is of the first kind.
func (n *Note) Proposes() bool { return len(n.Order) > 0 }

// An Inbox is one page of notes, oldest first, and the clerk's terms.
type Inbox struct {
	Time  Time   `json:"time"`
	Epoch uint32 `json:"epoch"`
	Notes []Note `json:"notes,omitempty"`
	More  bool   `json:"more,omitzero"` // ask again, with the last Number as Since
	Clerk Clerk  `json:"clerk,omitzero"`
}

// BatchOf names a list of orders.
func BatchOf(ledger Hash, orders []*Order) ShortHash {
	var ids []byte
	for _, order := range orders {
		id := order.ID(ledger)
		ids = append(ids, id[:]...)
	}
	return HashOf(ids).ShortHash()
}

// Unsigned returns a copy of the order with no signatures or clearances.
func (o *Order) Unsigned() *Order {
	return &Order{Nonce: o.Nonce, Seen: o.Seen, Offline: o.Offline, Expires: o.Expires, Action: o.Action}
}

// Without returns a copy of the order that lacks the signatures of some keys.
func (o *Order) Without(keys []PublicKey) *Order {
	rest := *o
	rest.Signatures = slices.DeleteFunc(slices.Clone(o.Signatures), func(e Endorsement) bool { return slices.Contains(keys, e.Key) })
	return &rest
}

// DecodeProposed reads the order that is proposed, without verifying it.
func DecodeProposed(ledger Hash, raw []byte) (*Order, error) {
	m, err := DecodeCommand(ledger, raw)
	if err == nil && (m.Order == nil || slices.Contains([]ActionKind{Propose, Withdraw, Recover}, m.Order.Action.Kind)) {
		return nil, Errorf(Malformed, "that cannot be proposed in the inbox; pass it around as a file")
	}
	return m.Order, err
}

// A Clerk may open accounts with no steward's signature. The zero Clerk is nobody.
type Clerk struct {
	Name     string    `json:"name"`
	Key      PublicKey `json:"key"`
	Limit    Amount    `json:"limit"`    // the highest credit limit that it may give
	Accounts uint32    `json:"accounts"` // how many more it may open
}

// Is reports whether key is the clerk's. Anyone can sign with the zero key.
func (k Clerk) Is(key PublicKey) bool { return key == k.Key && key != PublicKey{} }

// Allow says why the clerk may not open all of these accounts, or returns nil.
func (k Clerk) Allow(openings []Opening) error {
	for _, o := range openings {
		if o.Balance != 0 {
			return Errorf(BeyondClerk, "only the stewards may bring in balances, and %q would get %s", o.Name, o.Balance)
		} else if o.Limit > k.Limit {
			return Errorf(BeyondClerk, "the clerk may give credit limits of up to %s, and %q would get %s", k.Limit, o.Name, o.Limit)
		}
	}
	if len(openings) > int(k.Accounts) {
		return Errorf(BeyondClerk, "the clerk may open only %d more, until the stewards appoint the clerk again", k.Accounts)
	}
	return nil
}

func batchField(a *Action, c *codec.Codec)    { c.Fixed(a.Batch[:]) }
func proposedField(a *Action, c *codec.Codec) { c.Bytes(&a.Proposed, maxProposedBytes) }

func ordersField(a *Action, c *codec.Codec) {
	codec.List(c, &a.Orders, MaxProposals, func(id *Hash, c *codec.Codec) { c.Fixed(id[:]) })
}

func clerkField(a *Action, c *codec.Codec) {
	walkText(c, &a.Clerk.Name, MaxNameBytes)
	c.Fixed(a.Clerk.Key[:])
	walkAmount(c, &a.Clerk.Limit)
	codec.Number(c, &a.Clerk.Accounts)
}

func sayClerk(a *Action) Sentence {
	return Sentence{"let the clerk ", quoted(a.Clerk.Name), " alone open up to ", a.Clerk.Accounts, " accounts, with credit limits of up to ",
		a.Clerk.Limit, " each, in place of any earlier clerk, whose open invitations end if the key changes. The clerk's key is ", a.Clerk.Key}
}
