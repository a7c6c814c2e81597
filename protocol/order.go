package protocol

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"time"
)

// An ActionKind says what an order does.
type ActionKind string

// The actions, each with the fields of Action that it uses.
const (
	OpenAccounts     ActionKind = "open_accounts"     // Openings
	AddDevice        ActionKind = "add_device"        // Account, Key, Name, ReceiveOnly, Replaces
	CapDevice        ActionKind = "cap_device"        // Account, Device, Amount (MaxAmount lifts the cap)
	ReportLost       ActionKind = "report_lost"       // Account, Device
	SetMain          ActionKind = "set_main"          // Account, Device
	Pause            ActionKind = "pause"             // Account
	Resume           ActionKind = "resume"            // Account
	ReplaceRecovery  ActionKind = "replace_recovery"  // Account, Key
	Suspend          ActionKind = "suspend"           // Account
	Reinstate        ActionKind = "reinstate"         // Account
	SetLimit         ActionKind = "set_limit"         // Account, Amount; on Reserve, this funds it
	SetAdvanceCap    ActionKind = "set_advance_cap"   // Account, Amount
	ChangeCommittee  ActionKind = "change_committee"  // Committee
	Invite           ActionKind = "invite"            // Account, Key
	AcceptInvitation ActionKind = "accept_invitation" // Account, the device's Key and Name, Recovery
	Recover          ActionKind = "recover"           // Committee, Archives, Handover, Lead
)

// An Action is what an order asks for.
type Action struct {
	Kind      ActionKind `json:"kind"`
	Account   AccountID  `json:"account"`
	Device    DeviceID   `json:"device,omitzero"`
	Amount    Amount     `json:"amount,omitzero"`
	Key       PublicKey  `json:"key,omitzero"`
	Name      string     `json:"name,omitzero"`
	Replaces  []DeviceID `json:"replaces,omitzero"`
	Openings  []Opening  `json:"openings,omitzero"`
	Committee *Committee `json:"committee,omitzero"`
	// ReceiveOnly adds a device that takes receipts, and never has a grant.
	ReceiveOnly bool `json:"receive_only,omitzero"`
	// Recovery is the member's own recovery key, which takes an invitation's place.
	Recovery PublicKey `json:"recovery,omitzero"`
	// Archives makes a recovery accept that confirmations may be lost. It names, by their places,
	// 2f+1 or more nodes whose archives are all kept, whether or not they are intact.
	Archives []int `json:"archives,omitzero"`
	// Handover is the encoded one that began the epoch which a recovery ends. It may be that only liars hold it.
	Handover []byte `json:"handover,omitzero"`
	// Lead is how fast the committee's clocks were. A recovery keeps blocks that are dated so much further ahead.
	Lead Period `json:"lead,omitzero"`
}

// maxReplaced is room for the devices in use, and for some that were reported lost before.
const maxReplaced = 4 * MaxDevices

// An Opening describes a new account. The accounts of one order get
// consecutive ids, and so do their devices.
type Opening struct {
	Name     string      `json:"name"`
	Limit    Amount      `json:"limit"`
	Recovery PublicKey   `json:"recovery"`
	Devices  []Enrolment `json:"devices,omitzero"`
	// Invited makes Recovery an invitation, which can only be accepted.
	Invited bool `json:"invited,omitzero"`
}

// An Enrolment describes a device of a new account.
type Enrolment struct {
	Key  PublicKey `json:"key"`
	Name string    `json:"name,omitzero"`
}

func (a *Action) walk(c *codec) {
	c.text((*string)(&a.Kind), MaxNameBytes)
	switch a.Kind {
	case OpenAccounts:
		list(c, &a.Openings, MaxOpenings, (*Opening).walk)
		c.require(len(a.Openings) > 0, Malformed, "the order opens no account")
	case AddDevice:
		a.walkEnrolment(c)
		list(c, &a.Replaces, maxReplaced, func(id *DeviceID, c *codec) { number(c, id) })
		c.flag(&a.ReceiveOnly)
	case AcceptInvitation:
		a.walkEnrolment(c)
		c.fixed(a.Recovery[:])
	case CapDevice:
		number(c, &a.Account)
		number(c, &a.Device)
		c.amount(&a.Amount)
	case ReportLost, SetMain:
		number(c, &a.Account)
		number(c, &a.Device)
	case Pause, Resume, Suspend, Reinstate:
		number(c, &a.Account)
	case ReplaceRecovery, Invite:
		number(c, &a.Account)
		c.fixed(a.Key[:])
	case SetLimit, SetAdvanceCap:
		number(c, &a.Account)
		c.amount(&a.Amount)
	case ChangeCommittee:
		optional(c, &a.Committee, (*Committee).walk)
		c.require(a.Committee != nil, Malformed, "the order names no committee")
	case Recover:
		optional(c, &a.Committee, (*Committee).walk)
		c.require(a.Committee != nil, Malformed, "the order names no committee")
		list(c, &a.Archives, MaxNodes, walkNode)
		c.bytes(&a.Handover, MaxCommandBytes)
		number(c, &a.Lead)
	default:
		c.require(false, Malformed, "unknown action")
	}
}

func (a *Action) walkEnrolment(c *codec) {
	number(c, &a.Account)
	c.fixed(a.Key[:])
	c.text(&a.Name, MaxNameBytes)
}

func (o *Opening) walk(c *codec) {
	c.text(&o.Name, MaxNameBytes)
	c.amount(&o.Limit)
	c.fixed(o.Recovery[:])
	c.flag(&o.Invited)
	list(c, &o.Devices, MaxDevices, func(e *Enrolment, c *codec) {
		c.fixed(e.Key[:])
		c.text(&e.Name, MaxNameBytes)
	})
}

// MaxOrderLife is how far ahead an order may expire. The ledger remembers an
// order for that long, which is how each takes effect once.
const MaxOrderLife = Period(30 * 24 * time.Hour / time.Millisecond)

// InvitationLife is how long an invitation can be accepted.
const InvitationLife = Period(30 * 24 * time.Hour / time.Millisecond)

// An Order is an action with the signatures that allow it: of k stewards, of
// an account's recovery key, or of one of its devices. As JSON it is the file
// that stewards pass around to sign.
type Order struct {
	Nonce      Mark          `json:"nonce"`
	Expires    Time          `json:"expires"`
	Action     Action        `json:"action"`
	Signatures []Endorsement `json:"signatures"`
	// Submitted has one steward's word, on a change of committee, that it is wanted now.
	Submitted  []Clearance `json:"-"`
	Clearances []Clearance `json:"-"` // only of a change of committee
}

// An Endorsement is a signature with the key that made it.
type Endorsement struct {
	Key       PublicKey `json:"key"`
	Signature Signature `json:"signature"`
}

func (e *Endorsement) walk(c *codec) {
	c.fixed(e.Key[:])
	c.fixed(e.Signature[:])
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

// NewOrder drafts an order, with a random nonce and no signature.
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

// Check refuses an order that no node would read, or that has a bad signature.
// It does not ask for any signature, nor judge who has signed.
func (o *Order) Check(ledger Hash) error {
	if _, err := DecodeCommand(ledger, Command{Order: o}.Encode(ledger)); err != nil {
		return err
	}
	return o.verify(ledger)
}

func (o *Order) verify(ledger Hash) error {
	if a := &o.Action; a.Kind == ChangeCommittee || a.Kind == Recover {
		if err := a.Committee.Check(); err != nil {
			return err
		}
		if len(a.Archives) > 0 && !a.Committee.isQuorum(a.Archives) {
			return Errorf(BadCommittee, "a recovery keeps the archives of at least %d different nodes", a.Committee.Quorum())
		}
	}
	if slices.ContainsFunc(slices.Concat(o.Submitted, o.Clearances), func(k Clearance) bool { return !k.Clears(ledger, o) }) {
		return Errorf(BadSignature, "a clearance is not valid")
	}
	return verifyEndorsements(o.Signatures, o.message(ledger))
}

func (o *Order) message(ledger Hash) []byte { return purpose("order").tagged(ledger, o.walkSigned) }

func (o *Order) walkSigned(c *codec) {
	c.fixed(o.Nonce[:])
	number(c, &o.Expires)
	o.Action.walk(c)
}

func (o *Order) walk(c *codec) {
	o.walkSigned(c)
	list(c, &o.Signatures, MaxStewards, (*Endorsement).walk)
	if o.Action.Kind == ChangeCommittee {
		list(c, &o.Submitted, 1, (*Clearance).walk)
		list(c, &o.Clearances, MaxNodes, (*Clearance).walk)
	}
}
