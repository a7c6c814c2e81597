package sales

import (
	"math/bits"

	"ferrowmere.coop/tallyline/protocol"
)

// A Progress says how far a payment has got.
type Progress uint8

const (
	Saved     Progress = iota // it is on this device, and not known to be confirmed
	Confirmed                 // it is in the payee's statement
	Refused                   // the payee will not get it
	Pending                   // its receipt is kept, but the payee cannot tell yet whether it is good
)

func (p Progress) String() string { return [...]string{"saved", "confirmed", "refused", "pending"}[p] }

// MarshalText gives a Progress its name in JSON.
func (p Progress) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// Settled reports whether the ledger has decided.
func (p Progress) Settled() bool { return p == Confirmed || p == Refused }

func (p Progress) good() bool { return p == Saved || p == Confirmed }

// Findings are what spoke against a receipt when it was shown. The lowest is the worst, and gives the reason.
type Findings uint32

const (
	OldPayment     Findings = 1 << iota // it had been counted or refunded, or in the statement for a while
	LaterCommittee                      // the till did not know who signed its grant
	LaterVersion                        // only a newer build could check it
	GrantOffPath                        // its grant is from before an accepted loss
	GrantOver                           // its grant had expired
	TillCopied                          // the till is a copy, or had lost its table
	TillDropped                         // the ledger had lost the till
	OtherTill                           // it is for another of the account's devices to call good
	PayeeNewer                          // the account was opened after its grant
	BarOffPath                          // its device's number was barred before an accepted loss
	PayerGone                           // its device had been reported lost
	BeyondTerms                         // it was outside the till's terms
	Short                               // it lacks some of its stretches
	Exposed                             // the till had trusted its payer with enough
	Recouped                            // later, it was made good, and that money went back though it was not known to be paid

	unproven = LaterCommittee | LaterVersion | GrantOffPath | GrantOver | BarOffPath // anybody could have made it
	repeat   = OldPayment | TillCopied | OtherTill                                   // being paid does not show that it is new
	unpaid   = PayeeNewer | PayerGone | BeyondTerms | Short | Exposed | Recouped     // being paid ends these
)

// Add adds a finding, if it holds.
func (f *Findings) Add(finding Findings, holds bool) {
	if holds {
		*f |= finding
	}
}

var reasons = [...]protocol.Code{
	WrongTill, protocol.UnknownCommittee, protocol.NewerVersion, protocol.RolledBackGrant, ReceiptExpired, RestoredCopy, Stranded,
	WrongTill, NewAccount, protocol.RolledBackGrant, PayerLost, OutsideTerms, NeedsPayer, MuchUnconfirmed, protocol.Forked,
}

// A Standpoint is all that a sale's state depends on, besides its own facts.
type Standpoint struct {
	Roster *protocol.Roster
	// Dropped says that the ledger has lost the device, and AtHome that its key has since been seen on its own account.
	Dropped, AtHome bool
}

// A State is a Progress with its reason. A payment that is Confirmed has one only if it may have been counted before.
type State struct {
	Progress Progress
	Why      protocol.Code
}

// A Verdict is what follows from a sale's facts.
type Verdict struct {
	State         // of the money
	Receipt State // of the receipt as a claim to goods, which a line of the statement does not decide
	Listed  bool  // the statement that counts has it
	Open    bool  // the next sync must ask about it
	Hidden  bool  // it is in no list and no sum
	// Unproven says that the receipt could be a forgery.
	Unproven bool
}

// Judge derives the state of a sale. Nothing else does.
func Judge(s *Sale, from Standpoint) (v Verdict) {
	v.Listed = s.Has(Listed) && from.Roster.OnPath(s.Line.Stamp)
	fate, current, found := s.Answer.Fate, from.Roster.OnPath(s.Answer.Stamp), s.Receipt.Found
	if v.Listed {
		if found &^= unpaid; fate != Paid && s.Line.Stamp.After(s.Answer.Stamp) { // it has been paid since it was refused
			fate = protocol.OK
		}
	}
	switch {
	case fate == Paid && current && found&repeat != 0:
		v.Receipt = State{Confirmed, WrongTill}
	case fate == Paid && current:
		v.Receipt = State{Confirmed, protocol.OK}
	case fate == Paid:
		v.Receipt = State{Pending, ConfirmedBeforeLoss}
	case fate != protocol.OK && current:
		v.Receipt = State{Refused, fate}
	case fate != protocol.OK: // the loss may have taken whatever stood in its way
		v.Receipt, v.Unproven = State{Pending, protocol.RolledBackGrant}, true
	case found != 0:
		v.Receipt, v.Unproven = State{Pending, reasons[bits.TrailingZeros32(uint32(found))]}, found&unproven != 0
	}
	v.Open = s.Has(Shown) && !s.Has(Lapsed) && !v.Receipt.Progress.Settled()

	// A dropped device vouches only for what is paid to its own account, whose number may now be another member's.
	if p := v.Receipt.Progress; from.Dropped && s.Has(Shown) && p != Refused && !v.Unproven && !(from.AtHome && p == Confirmed) {
		v.Receipt = State{Pending, Stranded}
	}
	switch {
	case v.Listed && s.Has(Returned):
		v.State = State{Refused, Bounced}
	case v.Listed:
		v.State = State{Confirmed, protocol.OK}
	case s.Has(MadeGood) && !s.Has(Contested) && from.Roster.OnPath(s.Line.Stamp) && v.Receipt.Progress != Confirmed: // that line counts in its place
		v.State = State{Refused, protocol.Code(protocol.MovedByMakingGood)}
	default:
		v.State, v.Hidden = v.Receipt, s.Has(Twin) || !s.Has(Shown|Own)
	}
	return v
}

// A Doubt is what a pending receipt means for the seller.
type Doubt string

const (
	Unchecked   Doubt = "unchecked"    // it cannot be checked
	MaybeOld    Doubt = "maybe_old"    // it may not be new
	MaybeUnpaid Doubt = "maybe_unpaid" // it is true and new, but may not be paid
)

// DoubtOf returns the doubt that a pending receipt's reason gives.
func DoubtOf(why protocol.Code) Doubt {
	switch why {
	case protocol.OK:
		return ""
	case WrongTill, RestoredCopy:
		return MaybeOld
	case PayerLost, NeedsPayer, MuchUnconfirmed, OutsideTerms, NewAccount, protocol.Forked:
		return MaybeUnpaid
	}
	return Unchecked
}
