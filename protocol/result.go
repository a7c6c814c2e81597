package protocol

import (
	"encoding/binary"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Result is the ledger's answer to one command.
type Result struct {
	Command ShortHash // the CommandID; in a handover, the start of the id of the order to recover that made it, or else zero
	Code    Code      // NewerVersion stands for any verdict that this build does not know

	// Standing answers a sync, whatever the code: the segment may have been
	// confirmed although the refill was refused.
	Standing *Standing
	// These come with a Standing, so that a device that needs nothing more can skip its query.
	Balance MaskedBalance
	Rush    bool // as in an Update

	// For an order that opened accounts or added a device: the first of each.
	Account AccountID
	Device  DeviceID
	Origin  Origin // of that account

	// Committee makes the result a handover: the nodes that sign from the next
	// height on.
	Committee *Committee
	// LossAccepted says that the stewards ordered this handover knowing that confirmed blocks may be missing.
	LossAccepted bool

	Extension Extension

	laterVerdict int // the number of a verdict that this build does not know, or 0
}

// A Standing is where a device stands with the ledger, and so its grant: from
// entry Tip+1 on, it may use up to Allowance. It states facts, not changes, so
// one that is dropped, late or repeated does no harm.
type Standing struct {
	Device  DeviceID
	Account AccountID
	Key     PublicKey
	Name    string // the account's, so that the proof of a grant also shows a payee who pays; see Result.Name

	Tip     uint64    // its log is confirmed up to this entry
	TipHead ShortHash // ShortHead of the head there; meaningless while Tip is 0
	// Meter is the sum of the entries up to Tip, in a form that only the ledger can read.
	Meter uint64

	Allowance Amount
	// Granted is the number of the request that last won or renewed the grant.
	// The device counts the lifetime from when it made that request.
	Granted uint64
	// Expires is for payees. The ledger itself keeps the grant a little longer
	// when the block's time was stale. From version 5, it is no earlier than that of any grant that this one has renewed.
	Expires Time
	// Lifetime is that of the epoch in which the grant was won, which may be an earlier one than the confirmation's.
	Lifetime Period

	Request uint64 // the highest request number that the ledger has seen

	// Keep is advice: the device should now give back what it has above this.
	Keep Amount
	Why  Reason // for that advice

	// Accounts is how many accounts there are, from which a device can tell what bounces. A spend after Tip cannot
	// bounce if its payee's id is below this. A spend up to Tip has bounced if its payee's id is not.
	Accounts AccountID

	Lost bool // it was reported lost, which a verdict on its entries would not say

	Origin Origin // of the account
}

// A MaskedBalance is an account's balance just after a sync, or zeros if the result does not tell it. Payees see
// results in receipts, so it is masked by the sync's whole hash, of which a result shows only half.
type MaskedBalance [8]byte

func balanceMask(sync Hash, height uint64) uint64 {
	mask := HashOf(purpose("balance").tagged(sync, func(c *codec.Codec) { codec.Number(c, &height) }))
	return binary.BigEndian.Uint64(mask[:])
}

// MaskBalance masks a balance, so that only those who know the sync's hash can read it.
func MaskBalance(balance Amount, sync Hash, height uint64) (masked MaskedBalance) {
	binary.BigEndian.PutUint64(masked[:], uint64(balance)^balanceMask(sync, height))
	return masked
}

// Balance returns the balance that the confirmation of a sync tells, or nil.
func (f *Confirmation) Balance(sync []byte) *Amount {
	if f.Result.Balance == (MaskedBalance{}) {
		return nil
	}
	return new(Amount(binary.BigEndian.Uint64(f.Result.Balance[:]) ^ balanceMask(CommandName(sync), f.Outcome.Height)))
}

// A Reason says why a device is advised to give credit back.
type Reason uint8

const (
	NoReason   Reason = iota
	ForCarry          // its member has set what it carries
	ForCap            // its cap allows no more
	ForOthers         // the account's other devices share the credit
	ForCredit         // it carries only a part of the account's credit
	ForClosing        // its account is closed
)

func (r Reason) String() string {
	return [...]string{"", "carry", "cap", "shared", "credit", string(Closed), string(NewerVersion)}[min(r, ForClosing+1)]
}

func (s *Standing) walk(c *codec.Codec) {
	codec.Number(c, &s.Device)
	codec.Number(c, &s.Account)
	c.Fixed(s.Key[:])
	walkText(c, &s.Name, MaxNameBytes)
	codec.Number(c, &s.Tip)
	c.Fixed(s.TipHead[:])
	codec.Number(c, &s.Meter)
	walkAmount(c, &s.Allowance)
	codec.Number(c, &s.Granted)
	codec.Number(c, &s.Expires)
	codec.Number(c, &s.Lifetime)
	codec.Number(c, &s.Request)
	walkAmount(c, &s.Keep)
	codec.Number(c, &s.Why)
	codec.Number(c, &s.Accounts)
	c.Flag(&s.Lost)
	c.Fixed(s.Origin[:])
}

func (r *Result) walk(c *codec.Codec) {
	c.Fixed(r.Command[:])
	r.walkVerdict(c)
	if codec.Optional(c, &r.Standing, (*Standing).walk); r.Standing != nil {
		c.Fixed(r.Balance[:])
		c.Flag(&r.Rush)
	} else {
		codec.Number(c, &r.Account)
		if codec.Number(c, &r.Device); r.Account != Reserve {
			c.Fixed(r.Origin[:])
		}
	}
	if codec.Optional(c, &r.Committee, (*Committee).walk); r.Committee != nil {
		c.Flag(&r.LossAccepted)
	}
	r.Extension.walk(c)
}

func (r *Result) walkVerdict(c *codec.Codec) {
	n := r.laterVerdict
	for n < len(verdicts) && verdicts[n].code != r.Code {
		n++
	}
	switch codec.Number(c, &n); {
	case !c.Reading():
	case n < len(verdicts):
		r.Code = verdicts[n].code
	default:
		r.Code, r.laterVerdict = NewerVersion, n
	}
}

// WonBy returns the ledger's date for the grant of a standing. If the grant has kept an earlier one's expiry, it can only give a later time.
func (f *Confirmation) WonBy() Time {
	s := f.Result.Standing
	return min(s.Expires.Add(-s.Lifetime), f.Outcome.Time)
}
