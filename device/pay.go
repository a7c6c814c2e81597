package device

import (
	"cmp"
	"context"

	"ferrowmere.coop/tallyline/protocol"
)

// A Bill says what to pay.
type Bill struct {
	To     protocol.AccountID
	Amount protocol.Amount
	Ref    string           // optional; the payee sees it in its statement
	Refund protocol.SpendID // the spend that this pays back, if any
	// Extension asks for a later kind of entry, which the rules of the grant's epoch must have.
	Extension protocol.Extension
	// Committees is how many committees the payee knows of, or 0 if it has not
	// said. It decides which handovers the receipt carries.
	Committees uint32
	// Single says that Ref names a request which is to be paid only once, whole or in parts.
	Single bool
	Made   protocol.Time // when that request or the refunded payment was, or 0 if that is not known
	Terms  Terms         // the payee's
	// Wanted, if it is set, ends when the member calls the payment off. It is asked last of all, in the device's turn at its storage.
	Wanted context.Context `json:"-"`
	// Ticket, if set, has the device keep the Answer.
	Ticket Ticket
}

// Paid tells of a spend that is saved.
type Paid struct {
	Seq       uint64
	Remaining protocol.Amount
	Receipt   string          // empty from Spend
	Owed      protocol.Amount // what is left of a bill that is paid in parts
}

// Pay saves a spend, and returns its receipt. It refuses with
// protocol.OverGrant, GrantExpired, AlreadyPaid, OverRefund, NotItsRefund, HistoryLacks, OutsideTerms or the reason that it has stopped, and never
// waits for the network.
func (d *Device) Pay(bill Bill) (Paid, error) { return d.pay(bill, true) }

// Spend is Pay with no receipt, and so with no signature and no GrantedAt. It is for simulations.
func (d *Device) Spend(bill Bill) (Paid, error) { return d.pay(bill, false) }

func (d *Device) pay(bill Bill, withReceipt bool) (Paid, error) {
	for {
		history := d.historyOf(bill)
		paid, err := d.payBy(history, bill, withReceipt)
		// Since the search, a sync may have moved entries from the log to the history.
		if err != errHistoryLacks || d.historyOf(bill).Recorded <= history.Recorded {
			return paid, err
		}
	}
}

func (d *Device) payBy(history Found, bill Bill, withReceipt bool) (Paid, error) {
	var role Role
	if bill.Refund != (protocol.SpendID{}) {
		role = d.role()
	}
	return get(d, func() (paid Paid, _ error) {
		history := d.standing(history, d.roster)
		e, err := d.approve(bill, history, role)
		if err == nil && withReceipt { // first, so that no spend is saved without one; get withholds it until the spend is durable
			e.GrantedAt = d.grantedAt(&e)
			paid.Receipt, err = d.receipt(d.log.end.Seq, e, bill.Committees)
		}
		if err == nil && bill.Wanted != nil {
			err = bill.Wanted.Err()
		}
		if err != nil {
			return paid, err
		}
		if d.write(e); bill.Single {
			d.notePaid(bill)
			paid.Owed = d.unpaid(bill, history.Lines).Most
		}
		paid.Seq, paid.Remaining = d.log.end.Seq, d.remaining()
		d.noteAnswer(&Answer{answerHeader{bill.Ticket, paid.Seq, e.To, e.Amount, paid.Owed, e.Time}, paid.Receipt})
		return paid, nil
	})
}

// approve returns the entry that would pay a bill, or says why there is none. A refusal changes nothing.
func (d *Device) approve(bill Bill, history Found, role Role) (protocol.Entry, error) {
	e := protocol.Entry{To: bill.To, Amount: bill.Amount, Time: d.Clock.entryTime(), Ref: bill.Ref, Refund: bill.Refund, Extension: bill.Extension}
	if err := d.usable(); err != nil {
		return e, err
	}
	if a := d.answers[bill.Ticket]; a != nil {
		return e, protocol.Errorf(AlreadyPaid, "this was paid already, as entry %d", a.Seq)
	}
	if u := d.unpaid(bill, history.Lines); e.Amount > u.Most && u.Earlier > 0 {
		return e, protocol.Errorf(AlreadyPaid, "%s of this bill is paid already, and at most %s is left; show the earlier receipts again", u.Earlier, u.Most)
	}
	if bill.Single && d.forgets(history) && d.mayHavePaid(bill) {
		return e, errHistoryLacks
	}
	switch err := cmp.Or(d.checkEntry(&e), d.checkRefund(bill, history, role)); {
	case err != nil:
		return e, err
	case e.Amount <= d.remaining():
		_, due := splitDue(e.Ref) // a bill that is paid in parts is one payment to its payee
		return e, bill.Terms.check(max(e.Amount, due), d.lifetime()-d.timeLeft())
	case d.expired():
		return e, errExpired
	case d.Grant.Request == 0:
		return e, errNoGrant
	}
	return e, protocol.Errorf(protocol.OverGrant,
		"this device has %s left of its grant, which does not cover %s; sync for a refill", d.remaining(), e.Amount)
}

// grantedAt returns the GrantedAt of a new entry. One that names its till needs none.
func (d *Device) grantedAt(e *protocol.Entry) protocol.Time {
	if grant, err := protocol.DecodeConfirmation(d.proof); err == nil && namedIn(e) == 0 {
		return grant.Outcome.Time
	}
	return 0
}

// checkEntry refuses an entry that would wedge the log, or that a payee would take for a cheat's.
func (d *Device) checkEntry(e *protocol.Entry) error {
	rules := 1
	if e.Extension != "" {
		if grant, err := protocol.DecodeConfirmation(d.proof); err == nil && grant.Outcome.Epoch <= d.roster.Epoch() {
			rules = d.roster.CommitteeOf(grant.Outcome.Epoch).Rules
		}
	}
	return e.CheckUnder(rules)
}

// A Progress says how far a payment has got.
type Progress uint8

const (
	Saved     Progress = iota // it is on this device, and not known to be confirmed
	Confirmed                 // it is in the payee's statement
	Refused                   // the payee will not get it
	Pending                   // its receipt is kept, but the payee cannot tell yet whether it is good
)

func (p Progress) String() string { return [...]string{"saved", "confirmed", "refused", "pending"}[p] }

func (p Progress) settled() bool { return p == Confirmed || p == Refused }

// MarshalText gives a Progress its name in JSON.
func (p Progress) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// A Payment is a spend that this device made.
type Payment struct {
	Seq uint64 `json:"seq"`
	protocol.Entry
	Progress Progress `json:"progress"`
	// Why is Bounced or RestoredCopy, if the payment is Refused.
	Why protocol.Code `json:"why,omitzero"`
}

// Problem tells a payer why a payment was refused. It is nil for any other.
func (p Payment) Problem() error {
	switch p.Why {
	case Bounced:
		return protocol.Errorf(Bounced, "there was no account %s, so the %s of entry %d came back to yours", p.To, p.Amount, p.Seq)
	case RestoredCopy:
		return protocol.Errorf(RestoredCopy, "another copy of this device had used the number of entry %d, so its %s never reached %s", p.Seq, p.Amount, p.To)
	}
	return nil
}

// Payments lists the spends that are not confirmed yet, and those among the
// last Config.Recent entries that are, oldest first.
func (d *Device) Payments() ([]Payment, error) {
	return get(d, func() (list []Payment, _ error) {
		for seq, e := range d.log.all() {
			p := Payment{Seq: seq, Entry: e, Progress: d.progress(seq)}
			if p.Progress == Refused {
				p.Why = d.whyRefused(seq)
			}
			list = append(list, p)
		}
		return list, nil
	})
}
