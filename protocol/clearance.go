package protocol

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Clearance is a present node's signed statement that it has reached the nodes of a proposed committee, and that
// they have caught up. Nodes add these to an order to change the committee; stewards never see them. The steward
// who submits the order signs one too, which expires, so that nobody else can submit the order again later.
type Clearance struct {
	Until Time // the committee's time after which it no longer counts
	Endorsement
}

func (k *Clearance) walk(c *codec.Codec) {
	codec.Number(c, &k.Until)
	k.Endorsement.walk(c)
}

// Encode returns the clearance's bytes.
func (k *Clearance) Encode() []byte { return encode(k.walk) }

// DecodeClearance reads a clearance without verifying it.
func DecodeClearance(b []byte) (*Clearance, error) { return decodeAs(b, (*Clearance).walk) }

func (o *Order) clearanceMessage(ledger Hash, until Time) []byte {
	id := o.ID(ledger)
	return purpose("clearance").tagged(ledger, func(c *codec.Codec) {
		c.Fixed(id[:])
		codec.Number(c, &until)
	})
}

// Clear returns a node's clearance of the order.
func (o *Order) Clear(ledger Hash, key ed25519.PrivateKey, until Time) *Clearance {
	return &Clearance{until, Endorsement{PublicKeyOf(key), sign(key, o.clearanceMessage(ledger, until))}}
}

// SubmittedBy returns a copy of a change of committee with a steward's clearance, which asks the nodes to act on
// it until the given time.
func (o *Order) SubmittedBy(ledger Hash, steward ed25519.PrivateKey, until Time) *Order {
	submitted := *o
	submitted.Submitted = []Clearance{*o.Clear(ledger, steward, until)}
	return &submitted
}

// Wanted reports whether a verified order carries a steward's clearance that has not expired.
func (o *Order) Wanted(present *Committee, now Time) bool {
	return len(o.Submitted) > 0 && now <= o.Submitted[0].Until && present.IsSteward(o.Submitted[0].Key)
}

// Clears reports whether k is a good signature for the order.
func (k *Clearance) Clears(ledger Hash, o *Order) bool {
	return k.Key.signed(o.clearanceMessage(ledger, k.Until), k.Signature)
}

// Ends reports whether the order would end a committee's epoch, other than by a recovery to the very same nodes and bylaws.
func (o *Order) Ends(present *Committee) bool {
	if o == nil || o.Action.Committee == nil || o.Action.Committee.Epoch != present.Epoch+1 {
		return false
	}
	return o.Action.Kind != Recover || !bytes.Equal(encode(present.Next().walk), encode(o.Action.Committee.walk))
}

// Passes reports whether a verified order may go to the ledger in a block with the given time. For any other
// command the order is nil, and passes. An order to recover is for frozen nodes, who make its block themselves.
func (o *Order) Passes(present *Committee, now Time) bool {
	if o != nil && o.Action.Kind == Recover && present.Rules >= 2 {
		return false
	}
	return !o.Ends(present) || o.Cleared(present, now)
}

// Cleared reports whether 2f+1 nodes of a committee have cleared a verified order, as of a time.
func (o *Order) Cleared(present *Committee, now Time) bool {
	cleared := 0
	for _, node := range present.Nodes {
		if slices.ContainsFunc(o.Clearances, func(k Clearance) bool { return k.Key == node.Key && now <= k.Until }) {
			cleared++
		}
	}
	return cleared >= present.Quorum()
}
