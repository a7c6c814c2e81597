package protocol

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// MaxOrderLife is how far ahead an order may expire. The ledger remembers an
// order for that long, which is how each takes effect once.
const MaxOrderLife = Period(30 * 24 * time.Hour / time.Millisecond)

// DraftLife is how long a draft lasts. So the expiry of one that was made with no network tells when that was.
const DraftLife = Period(14 * 24 * time.Hour / time.Millisecond)

// InvitationLife is how long an invitation can be accepted.
const InvitationLife = Period(30 * 24 * time.Hour / time.Millisecond)

// maxSignatures is room for the present stewards, and as many newcomers.
const maxSignatures = 2 * MaxStewards

// An Order is an action with the signatures that allow it: of k stewards, of
// an account's recovery key, or of one of its devices. As JSON it is the file
// that stewards pass around to sign.
type Order struct {
	Nonce ShortHash `json:"nonce"`
	// Seen is the newest block that the drafter knew of. The order is void once a later block has decided the same thing.
	Seen Point `json:"seen"`
	// Offline says that it was drafted with no network, DraftLife before it expires. Under version 1 of the rules, it may then name accounts and devices that are newer than Seen.
	Offline    bool          `json:"offline,omitzero"`
	Expires    Time          `json:"expires"`
	Action     Action        `json:"action"`
	Signatures []Endorsement `json:"signatures"`
	// Submitted has the clearance of the steward who submits a change of committee.
	Submitted  []Clearance `json:"-"`
	Clearances []Clearance `json:"-"` // only of a change of committee
}

// A Point is a block's place in the ledger's history. It has the epoch, since heights come again after an accepted loss,
// and the time, since someone who signs offline can tell whether that has come.
type Point struct {
	Epoch  uint32 `json:"epoch"`
	Height uint64 `json:"height"`
	Time   Time   `json:"time"`
	// EpochID is the start of the epoch's id, since an epoch's number comes again if its handover is lost. It is zero in epoch 0.
	EpochID ShortHash `json:"epoch_id,omitzero"`
	// Roll is that of the block's outcome, since the numbers of accounts and devices come again if blocks are lost. It is zero if no block is known.
	Roll Roll `json:"roll,omitzero"`
}

// After reports whether p is the later, by its place or by its time.
func (p Point) After(q Point) bool {
	return p.Epoch > q.Epoch || p.Epoch == q.Epoch && p.Height > q.Height || p.Time > q.Time
}

// PointOf returns the place of a block whose epoch the roster knows.
func (r *Roster) PointOf(o Outcome) Point {
	p := Point{Epoch: o.Epoch, Height: o.Height, Time: o.Time, Roll: o.Roll}
	if o.Epoch > 0 {
		p.EpochID = r.EpochID(o.Epoch).ShortHash()
	}
	return p
}

// Disowns reports whether a point is in another history: the roster knows its epoch, by another id.
func (r *Roster) Disowns(p Point) bool {
	return p.Epoch > 0 && p.Epoch <= r.Epoch() && p.EpochID != r.EpochID(p.Epoch).ShortHash()
}

// An Endorsement is a signature with the key that made it.
type Endorsement struct {
	Key       PublicKey `json:"key"`
	Signature Signature `json:"signature"`
}

func (e *Endorsement) walk(c *codec.Codec) {
	c.Fixed(e.Key[:])
	c.Fixed(e.Signature[:])
}

// endorse adds key's signature of message to list, in place of any earlier one.
func endorse(list []Endorsement, key ed25519.PrivateKey, message []byte) []Endorsement {
	public := PublicKeyOf(key)
	list = slices.DeleteFunc(slices.Clone(list), func(e Endorsement) bool { return e.Key == public })
	return append(list, Endorsement{public, sign(key, message)})
}

// verifyEndorsements checks that each is good, and by a different key.
func verifyEndorsements(list []Endorsement, message []byte) error {
	for i, e := range list {
		if slices.ContainsFunc(list[:i], func(f Endorsement) bool { return f.Key == e.Key }) {
			return Errorf(BadSignature, "key %s has signed twice", e.Key)
		}
		if !e.Key.signed(message, e.Signature) {
			return Errorf(BadSignature, "the signature of key %s is not valid; was the text changed after signing?", e.Key)
		}
	}
	return nil
}

// NewOrder drafts an order, with a random nonce and no signature. Until Seen is set, whatever has ever decided the same thing supersedes it.
func NewOrder(action Action, expires Time) *Order {
	o := &Order{Expires: expires, Action: action}
	rand.Read(o.Nonce[:])
	return o
}

// ID identifies the order, whoever has signed it.
func (o *Order) ID(ledger Hash) Hash { return HashOf(o.message(ledger)) }

// Sign adds key's signature.
func (o *Order) Sign(ledger Hash, key ed25519.PrivateKey) {
	o.Signatures = endorse(o.Signatures, key, o.message(ledger))
}

// SignedBy reports whether the order has a signature by key.
func (o *Order) SignedBy(key PublicKey) bool {
	return slices.ContainsFunc(o.Signatures, func(e Endorsement) bool { return e.Key == key })
}

// Check refuses an order that no node would read, or that has a bad signature.
// It does not ask for any signature, nor judge who has signed.
func (o *Order) Check(ledger Hash) error {
	if err := o.Action.CheckNames(NewestRules); err != nil {
		return err
	}
	if _, err := DecodeCommand(ledger, Command{Order: o}.Encode(ledger)); err != nil {
		return err
	}
	return o.verify(ledger, o.message(ledger))
}

func (o *Order) verify(ledger Hash, message []byte) error {
	if a := &o.Action; a.Kind == ChangeCommittee || a.Kind == Recover {
		if err := a.Committee.Check(); err != nil {
			return err
		}
		if err := a.checkRecovery(); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(slices.Concat(o.Submitted, o.Clearances), func(k Clearance) bool { return !k.Clears(ledger, o) }) {
		return Errorf(BadSignature, "a clearance is not valid")
	}
	return verifyEndorsements(o.Signatures, message)
}

func (o *Order) message(ledger Hash) []byte { return purpose("order").tagged(ledger, o.walkSigned) }

func (o *Order) walkSigned(c *codec.Codec) {
	c.Fixed(o.Nonce[:])
	codec.Number(c, &o.Seen.Epoch)
	codec.Number(c, &o.Seen.Height)
	codec.Number(c, &o.Seen.Time)
	if o.Seen.Epoch > 0 {
		c.Fixed(o.Seen.EpochID[:])
	}
	c.Fixed(o.Seen.Roll[:])
	c.Flag(&o.Offline)
	codec.Number(c, &o.Expires)
	o.Action.walk(c)
}

func (o *Order) walk(c *codec.Codec) {
	o.walkSigned(c)
	codec.List(c, &o.Signatures, maxSignatures, (*Endorsement).walk)
	if o.Action.Kind == ChangeCommittee {
		codec.List(c, &o.Submitted, 1, (*Clearance).walk)
		codec.List(c, &o.Clearances, MaxNodes, (*Clearance).walk)
	}
}
