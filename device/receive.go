package device

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// Received is a payment that this device was given a receipt for.
type Received struct {
	protocol.SpendID
	From protocol.AccountID `json:"from"`
	protocol.Entry
	Progress Progress `json:"progress"`
	// Why is the committee's reason, if the payment is Refused.
	Why protocol.Code `json:"why,omitzero"`
	// NeedsPayer is a warning from Receive, and is not kept. The receipt has no room
	// for all of the payer's unconfirmed entries, so handing it in may not settle it.
	// A cheat can make such a receipt, never sync, and leave no proof of cheating.
	NeedsPayer bool `json:"needs_payer,omitzero"`
}

// Problem tells a payee why a payment was refused. It is nil for any other.
func (r Received) Problem() error {
	if r.Progress != Refused {
		return nil
	}
	cause := "signed another entry with the same number, and that one was confirmed"
	switch r.Why {
	case protocol.OverGrant:
		cause = "spent beyond its grant"
	case protocol.BadTail:
		cause = "sealed rubbish into a receipt"
	}
	return protocol.Errorf(r.Why, "%s from account %s (device %d, entry %d) was not paid: the payer's device %s; take it up with the stewards",
		r.Amount, r.From, r.Device, r.Seq, cause)
}

// Refunding returns the bill that pays r back in full.
func (r Received) Refunding() Bill { return Bill{To: r.From, Amount: r.Amount, Refund: r.SpendID} }

// Is reports whether a line of the payee's statement is this very spend.
func (r Received) Is(line *protocol.Line) bool {
	return line != nil && line.Kind == protocol.MovedBySpend &&
		r.SpendID == protocol.SpendID{Device: line.Device, Seq: line.Seq} && r.From == line.From &&
		r.Entry == protocol.Entry{To: line.To, Amount: line.Amount, Time: line.Time, Ref: line.Ref, Refund: line.Refund}
}

// Receive checks a receipt's text with no network, and keeps it until the
// payment settles.
func (d *Device) Receive(text string) (Received, error) {
	receipt, err := ParseReceipt(text)
	if err != nil {
		return Received{}, err
	}
	return get(d, func() (Received, error) {
		if d.Device == 0 {
			return Received{}, errNotEnrolled
		}
		if err := d.follow(receipt.Handovers); err != nil {
			return Received{}, err
		}
		from, expires, err := d.roster.VerifyReceipt(receipt)
		if err != nil {
			return Received{}, err
		}
		r := Received{SpendID: receipt.Payment.ID(), From: from, Entry: receipt.Payment.Entry}
		if err := d.acceptable(r, expires); err != nil {
			return Received{}, err
		}
		d.keep(&kept{Received: r, at: d.Clock.Age, handIn: protocol.Command{HandIn: &receipt.Payment}.Encode(d.Ledger)})
		r.NeedsPayer = r.Seq-1-receipt.Payment.Since > protocol.MaxTailEntries
		return r, nil
	})
}

// acceptable makes the checks of a receipt that only its payee can make.
func (d *Device) acceptable(r Received, expires protocol.Time) error {
	seen, till := d.inbox.byID[r.SpendID], tillOf(r.Ref)
	switch {
	case r.To != d.Account:
		return protocol.Errorf(WrongPayee, "this receipt pays account %s, not yours; do not accept it", r.To)
	case till != 0 && till != d.Device:
		return protocol.Errorf(WrongTill, "this receipt answers a request from your device %d, and only that one can accept it", till)
	case seen != nil && seen.Entry == r.Entry:
		return protocol.Errorf(AlreadyReceived, "this receipt was received before; it is not a new payment")
	case seen != nil:
		return protocol.Errorf(protocol.Forked, "the payer's device has given this number to another payment; do not accept it")
	case d.ledgerTime() >= expires:
		return protocol.Errorf(ReceiptExpired, "the payer's grant has expired; the payer must sync, and so must you if this device's clock has jumped")
	}
	return nil
}

func (d *Device) keep(k *kept) {
	d.inbox.put(k)
	d.unsaved = k.appendPart(d.unsaved)
}

// Receipts lists the payments received, oldest first. One that has settled is
// listed for a grant's lifetime more.
func (d *Device) Receipts() ([]Received, error) {
	return get(d, func() (list []Received, _ error) {
		for _, k := range d.inbox.sorted() {
			list = append(list, k.Received)
		}
		return list, nil
	})
}

// A Claim is a receipt that has not settled.
type Claim struct {
	Received
	HandIn []byte        // the command that hands it in
	Waited time.Duration // since it was received
}

// Claims lists the receipts that have not settled, oldest first.
func (d *Device) Claims() ([]Claim, error) {
	return get(d, func() (list []Claim, _ error) {
		for _, k := range d.inbox.sorted() {
			if k.Progress == Saved {
				list = append(list, Claim{Received: k.Received, HandIn: k.handIn, Waited: (d.Clock.Age - k.at).Std()})
			}
		}
		return list, nil
	})
}

// Settle records the Progress and Why of payments whose fate the committee had
// decided by the certified time asOf.
func (d *Device) Settle(asOf protocol.Time, payments []Received) error {
	return d.do(func() error {
		for _, r := range payments {
			k := d.inbox.byID[r.SpendID]
			if k == nil || k.Progress != Saved || r.Progress == Saved {
				continue
			}
			// A receipt needs a grant from before its spend was confirmed. When
			// all such grants have expired, it can no longer be shown again.
			settled := kept{Received: k.Received, at: k.at, until: asOf.Add(d.roster.Charter.GrantLifetime)}
			settled.Progress, settled.Why = r.Progress, r.Why
			if r.Progress == Refused {
				settled.handIn = k.handIn // the payee's evidence
			}
			d.keep(&settled)
		}
		return nil
	})
}
