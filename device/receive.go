package device

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// Received is a payment that this device was given a receipt for.
type Received struct {
	protocol.SpendID
	From protocol.AccountID `json:"from"`
	protocol.Entry
	Progress Progress `json:"progress"`
	// Why is the reason, if the payment is Pending or Refused. It is WrongTill for one that is Confirmed, but may be no new payment.
	Why protocol.Code `json:"why,omitzero"`
	// Waits is why handing it in is not enough: NeedsPayer, TooLong, NeedsRest, protocol.NoCredit, protocol.Forked, or the nodes' refusal. Delay words it.
	Waits protocol.Code `json:"waits,omitzero"`
	// NeedsPayer is a warning from Receive, and is not kept. The receipt was shown without
	// its stretches, so handing it in may not settle it.
	// A cheat can make such a receipt, never sync, and leave no proof of cheating.
	// It is also set, and then kept, once a receipt that was ConfirmedBeforeLoss is found to have lost its hand-in.
	NeedsPayer bool `json:"needs_payer,omitzero"`
	// OtherTill is a note from Receive, and is not kept. The receipt answers no single request, and is doubted
	// because another of the account's devices is, or may be, the one to call it good.
	OtherTill bool `json:"-"`
	// Again is a note from ReceiveUnder, and is not kept. The receipt was kept before, but nobody is known to have been told.
	Again bool `json:"repeated,omitzero"`
	// Name is the payer's, if the committee's signatures prove it. A retired committee's prove nothing against a payer.
	Name string `json:"name,omitzero"`

	signer  protocol.ShortHash // of the key that signed it
	follows bool               // only in an answer
}

// causes finish the sentences of Doubt and Problem.
var causes = map[protocol.Code]string{
	protocol.UnknownCommittee: "this device has missed a change of committee, so it cannot tell it from a forgery",
	protocol.RolledBackGrant:  "the committee may have gone on without the payer's grant, after losing part of its records",
	protocol.NewerVersion:     "only a newer Tallyline can check it, so update this one, and keep its data",
	ReceiptExpired:            "the payer's grant seems to have run out, or one of your clocks is wrong",
	WrongTill:                 "you may have accepted it already, since it is for another of your devices, has been in your history for a while, or has been refunded; a standing request works only with the device that made it",
	RestoredCopy:              "this device was restored from a backup, and may have taken this same receipt before; being confirmed will not show that it is new, so check its date",
	Stranded:                  "the committee has lost the records in which this device was added, and perhaps its account too",
	NewAccount:                "your account is newer than the payer's grant, so it may have been made before there was an account to pay",
	PayerLost:                 "the paying device was reported lost or retired, so this may be a thief or a copy",
	NeedsPayer:                "it lacks some of the payments that the paying device has made since it last synced",
	MuchUnconfirmed:           "this device has already taken as much from that account as it can trust before a sync",
	ConfirmedBeforeLoss:       "it was confirmed, but the committee has since lost part of its records, and this may be among them",
	NotAddedUp:                "this device's storage failed as it added up the request, so this may be only a part of it, or of one that is paid already",
	OutsideTerms:              "it is beyond what this device's terms take unconfirmed",

	protocol.Forked:        "the payer's device signed another entry with the same number, and that one was confirmed",
	protocol.OverGrant:     "the payer's device spent beyond its grant",
	protocol.BadTail:       "the payer's device sealed rubbish into a receipt",
	protocol.UnknownDevice: "the committee knows no such device, so the receipt was forged, or its device was lost with part of the committee's records",
	Forged:                 "the receipt was forged, and the account that it names may have had no part in it",
	Bounced:                "it reached the committee before your account was open, and went back to the payer",
}

// Doubt tells a payee why a payment is Pending. It is nil for any other.
func (r Received) Doubt() error {
	if r.Progress != Pending {
		return nil
	}
	next := "handing it in will settle it"
	if r.Why == ConfirmedBeforeLoss && r.NeedsPayer {
		next = "it needs its payer's device to sync, since this one no longer has it to hand in"
	} else if r.Why == Stranded {
		next = "this device cannot hand it in, so show it to the stewards"
	} else if r.Waits != protocol.OK {
		next = r.wait()
	} else if r.Why == ConfirmedBeforeLoss { // the payer's earlier entries may be lost too
		next = "a sync hands it in again; if it is pending even then, it needs its payer's device to sync"
	} else if r.NeedsPayer || r.Why == NeedsPayer {
		next = "it may never settle unless the payer syncs, or passes you the whole receipt as text"
	}
	return protocol.Errorf(r.Why, "the receipt for %s is kept as pending: %s; the payer must not pay again, and %s", r.Amount, causes[r.Why], next)
}

// Problem tells a payee why a payment was refused. It is nil for any other.
func (r Received) Problem() error {
	if r.Progress != Refused {
		return nil
	}
	return r.refusal().Problem()
}

// refusal is the notice of a payment that was refused.
func (r Received) refusal() Notice {
	n := Notice{Kind: ReceiptRefused, Why: r.Why, Amount: r.Amount, Spend: r.SpendID}
	if !r.Anonymous() {
		n.Other = r.From
	}
	return n
}

// Problem words a notice of the kind ReceiptRefused.
func (n Notice) Problem() error {
	from := "an account that its receipt does not prove"
	if n.Other != 0 {
		from = "account " + n.Other.String()
	}
	return protocol.Errorf(n.Why, "%s from %s (device %d, entry %d) was not paid: %s; take it up with the stewards",
		n.Amount, from, n.Spend.Device, n.Spend.Seq, causes[n.Why])
}

// Anonymous reports whether From may be an account that had no part in a pending or refused payment, and so must not be named.
func (r Received) Anonymous() bool { return r.Unproven() || r.Progress == Refused && r.Name == "" }

// Unproven reports whether a pending receipt could be a forgery. That includes one with an
// expired grant, because the keys of a retired committee could have signed it.
func (r Received) Unproven() bool {
	return cannotCheck(r.Why) || r.Why == ReceiptExpired
}

// cannotCheck reports whether a refusal of Roster.VerifyReceipt is one that an honest payer's receipt can meet.
func cannotCheck(why protocol.Code) bool {
	return why == protocol.UnknownCommittee || why == protocol.RolledBackGrant || why == protocol.NewerVersion
}

// Refunding returns the bill that pays r back in full.
func (r Received) Refunding() Bill { return Bill{To: r.From, Amount: r.Amount, Refund: r.SpendID} }

// Is reports whether a line of the payee's statement is this very spend.
func (r Received) Is(line *protocol.Line) bool {
	return line != nil && line.Kind == protocol.MovedBySpend && r.SpendID == protocol.SpendID{Device: line.Device, Seq: line.Seq} && r.Entry == line.Entry()
}

// Receive checks a receipt's text with no network, and keeps it until the
// payment settles: as Saved if it is good, or as Pending if there is no telling.
//
// The payer has been charged by now. So Receive refuses only what no honest
// payer shows as a new payment, and nothing that depends on a clock or on what
// this device has missed.
func (d *Device) Receive(text string) (Received, error) {
	receipt, err := d.ReadReceipt(strings.NewReader(text))
	if err != nil {
		return Received{}, err
	}
	return d.ReceiveUnder(Ticket{}, receipt)
}

// ReceiveUnder is Receive for what ReadReceipt returns. Until Told is called with the ticket, the same receipt gets its verdict again, and is not taken for a replay.
func (d *Device) ReceiveUnder(ticket Ticket, receipt *protocol.Receipt) (Received, error) {
	since := receipt.Payment.Entry.Time - int64(ShowWithin/1000) // its refund may be dated before it
	found, role := d.find(since, about(receipt.Payment.ID())), d.role()
	return get(d, func() (_ Received, err error) {
		if err := d.enrolled(); err != nil {
			return Received{}, err
		}
		_ = d.follow(receipt.Handovers) // before anything is judged; VerifyReceipt says what is wrong with them, if anything
		p, history := &receipt.Payment, d.standing(found, d.roster).Lines
		r := Received{SpendID: p.ID(), From: receipt.Grant.Result.Standing.Account, Entry: p.Entry, signer: protocol.HashOf(p.Key[:]).ShortHash()}
		paidBefore, own := d.paidBefore(r, history) || d.inbox.hasCounted(r), d.takes(receipt, role)
		if r.Why, err = d.doubt(receipt, paidBefore || !own); err != nil {
			return Received{}, err
		}
		if len(receipt.Stretches) > 0 {
			if receipt = receipt.Within(d.inbox.roomFor(r)); !receipt.Whole() {
				r.Waits = TooLong
			}
		}
		risk := d.risk(receipt)
		if r.Why = cmp.Or(r.Why, risk, d.inbox.exposure(receipt, r, history)); r.Why != protocol.OK {
			r.Progress = Pending
		}
		if !r.Unproven() {
			r.Name = receipt.Grant.Result.Standing.Name
		}
		short := *receipt
		short.Stretches = nil
		k := &kept{Received: r, grant: grantOf(receipt), at: d.Clock.Age, repeat: paidBefore || !own || d.Life&copied != 0, handIn: packHandIns(d.Ledger, &short)}
		seen := d.inbox.byID[r.key()]
		if r.Why == protocol.UnknownCommittee || r.Why == protocol.NewerVersion {
			k.unchecked = short.Encode()
		}
		if len(receipt.Stretches) > 0 { // even a regular's, whose earlier receipts may be of another log
			k.handIn = packHandIns(d.Ledger, receipt)
		}
		if seen != nil && len(receipt.Stretches) > 0 {
			seen = d.complete(seen, k)
		}
		r.NeedsPayer = !receipt.Whole() && (seen == nil || !hasStretches(seen.handIn))
		needsPayer := r.NeedsPayer
		again := d.answers[ticket] != nil && seen != nil && seen.Entry == r.Entry && seen.Progress != Refused
		if again {
			r = d.shown(seen)
			if r.Again = true; r.Why != protocol.OK {
				r.Progress = Pending
			}
		} else if err := d.acceptable(r, history); err != nil {
			if protocol.CodeOf(err) == protocol.Forked || err == errOldNumber {
				k.handIn = lastHandIn(k.handIn) // which is all that proves the fork
				d.noteRival(k)
			}
			return Received{}, err
		}
		if risk == PayerBarred {
			return Received{}, protocol.Errorf(PayerBarred, "the committee has barred the paying device, whose receipts may never be paid; do not accept it")
		}
		if !again {
			d.keep(k)
			d.noteAnswer(&Answer{answerHeader: answerHeader{Ticket: ticket, Seq: r.Seq, Amount: r.Amount, Time: r.Time}})
		}
		r.follows = d.inbox.hasOtherPart(r)
		r.OtherTill = !own && !paidBefore && !NamesTill(r.Ref)
		if r.NeedsPayer = needsPayer; paidBefore && (!again || seen.repeat) {
			r.Why = WrongTill // the other doubts end when it is confirmed, but this one does not
		}
		return r, nil
	})
}

// FollowsAPart reports whether the device already kept another receipt for the same bill when it gave this answer.
func (r Received) FollowsAPart() bool { return r.follows }

func (in *inbox) hasOtherPart(r Received) bool {
	if !NamesTill(r.Ref) {
		return false
	}
	ref := FirstRef(r.Ref)
	for key, k := range in.byID {
		if key != r.key() && FirstRef(k.Ref) == ref {
			return true
		}
	}
	return false
}

// complete gives a receipt that was kept without its stretches those of the same receipt, shown again whole, or the next of them.
func (d *Device) complete(seen, whole *kept) *kept {
	short := seen.Progress == Pending && seen.page == 0 && !hasStretches(seen.handIn)
	if !short && !seen.behindGap() || seen.Entry != whole.Entry || seen.From != whole.From {
		return seen
	}
	k := *seen
	if k.Name != whole.Name { // the hand-in that replaces its own may have another grant, which does not prove that name
		k.Name = ""
	}
	k.handIn, k.page, k.Waits, k.NeedsPayer = whole.handIn, 0, whole.Waits, false
	if k.Why == NeedsPayer && whole.Why != PayerBarred {
		k.Progress, k.Why, k.grant, k.unchecked = whole.Progress, whole.Why, whole.grant, whole.unchecked
	}
	d.keep(&k)
	return &k
}

// takes reports whether a receipt is for this device to call good. A receipt can be shown at each of them.
func (d *Device) takes(receipt *protocol.Receipt, role Role) bool {
	payment := &receipt.Payment.Entry
	if d.config.History == nil {
		return !NamesTill(payment.Ref) || tillOf(payment.Ref) == d.Device
	} else if till := namedIn(payment); till != 0 {
		return till == d.Device
	}
	// The entry says whose turn it is in, since it can be shown with any later grant. The grant proves that this time has come,
	// so no device has called good what is in the turn of one that came after it.
	return d.Life&lost == 0 && role.Takes.covers(payment.GrantedAt) && payment.GrantedAt <= receipt.Grant.Outcome.Time
}

// ShowWithin is how long a payer may take to show a receipt. If the payer has signal, the payment may be confirmed first.
const ShowWithin = protocol.Period(10 * time.Minute / time.Millisecond)

// paidBefore reports whether the account's history shows that a payment is not being made just now:
// it is old, by its payer's date or by the committee's, or some of it has been refunded.
func (d *Device) paidBefore(r Received, history []protocol.Line) bool {
	refunds := func(e protocol.Entry) bool { return e.Refund == r.SpendID && e.To == r.From }
	for _, own := range d.log.all() {
		if refunds(own) {
			return true
		}
	}
	now := d.ledgerTime()
	age := protocol.Period(now) - protocol.Period(r.Time*1000)
	return slices.ContainsFunc(history, func(line protocol.Line) bool {
		return refunds(line.Entry()) || r.Is(&line) && max(age, -age, protocol.Period(now-line.Confirmed)) > ShowWithin
	})
}

// doubt verifies a receipt, and says why it cannot be called good, if it cannot.
func (d *Device) doubt(receipt *protocol.Receipt, repeat bool) (protocol.Code, error) {
	_, expires, err := d.roster.VerifyReceipt(receipt)
	if o := receipt.Grant.Outcome; err == nil && o.Epoch == d.roster.Epoch() { // A retired committee's keys could date anything.
		d.hear(o.Time)
	}
	ref := receipt.Payment.Entry.Ref
	switch {
	case cannotCheck(protocol.CodeOf(err)):
		return protocol.CodeOf(err), nil
	case err != nil:
		return protocol.OK, err
	case d.ledgerTime() >= expires:
		return ReceiptExpired, nil
	case d.Life&copied != 0:
		return RestoredCopy, nil
	case d.Life&dropped != 0:
		return Stranded, nil
	case repeat:
		return WrongTill, nil
	case receipt.Grant.Result.Standing.Accounts <= d.Account && !d.asked(ref):
		return NewAccount, nil
	}
	return protocol.OK, nil
}

// acceptable refuses a receipt that is no new payment to this account.
func (d *Device) acceptable(r Received, history []protocol.Line) error {
	taken := func(line protocol.Line) bool {
		return line.Kind == protocol.MovedBySpend && line.Device == r.Device && line.Seq == r.Seq && !r.Is(&line)
	}
	switch seen := d.inbox.byID[r.key()]; {
	case r.To != d.Account:
		return protocol.Errorf(WrongPayee, "this receipt pays account %s, not yours; do not accept it", r.To)
	case seen != nil && seen.Entry != r.Entry, seen == nil && slices.ContainsFunc(history, taken):
		return protocol.Errorf(protocol.Forked, "the payer's device has given this number to another payment; do not accept it")
	case seen != nil && seen.Progress == Refused:
		return seen.Problem()
	case seen != nil && seen.Progress == Pending:
		before := d.shown(seen)
		if before.Why != ConfirmedBeforeLoss {
			before.NeedsPayer = r.NeedsPayer
		}
		return protocol.Errorf(AlreadyReceived, "this is not a new payment: it was shown before, and %v", before.Doubt())
	case seen != nil && seen.Waits != protocol.OK:
		return protocol.Errorf(AlreadyReceived, "this is not a new payment: it was shown before, and %v", seen.Delay())
	case seen != nil:
		return protocol.Errorf(AlreadyReceived, "this receipt was received before; it is not a new payment, and need not be paid again")
	case r.Seq <= d.inbox.forgotten[r.Device]:
		return errOldNumber
	}
	return nil
}

func (d *Device) keep(k *kept) {
	d.inbox.put(k)
	d.unsaved = k.appendWhole(d.unsaved)
}

// shown is what a member is told of a kept receipt. A dropped device vouches for none, whatever it once made of them,
// but for those that are paid to its own account.
func (d *Device) shown(k *kept) Received {
	r := k.Received
	if d.Life&dropped != 0 && r.Progress != Refused && !r.Unproven() && !(d.AtHome && r.Progress == Confirmed) {
		r.Progress, r.Why, r.Waits = Pending, Stranded, protocol.OK
	}
	return r
}

// Receipts lists the payments received, oldest first. One that has settled is
// listed for a grant's lifetime more.
func (d *Device) Receipts() ([]Received, error) {
	return get(d, func() (list []Received, _ error) {
		for _, k := range d.inbox.sorted() {
			list = append(list, d.shown(k))
		}
		return list, nil
	})
}

// Unsettled is a kept receipt whose payment is not yet known to be confirmed or refused.
type Unsettled struct {
	Received
	handIn, unchecked []byte
}

// Forged reports whether a receipt that could not be checked is a forgery. The
// roster must have reached the committee that sequenced its hand-in, since a real grant cannot be from a later one.
func (c Unsettled) Forged(roster *protocol.Roster) bool {
	receipt, err := protocol.DecodeReceipt(c.unchecked)
	if err != nil {
		return false
	}
	_, _, err = roster.VerifyReceipt(receipt)
	return err != nil && protocol.CodeOf(err) != protocol.RolledBackGrant && err != protocol.ErrNewer
}

// Unsettled lists the receipts that have not settled, oldest first.
func (d *Device) Unsettled() ([]Unsettled, error) {
	return get(d, func() (list []Unsettled, _ error) {
		for _, k := range d.inbox.sorted() {
			if !k.Progress.settled() {
				list = append(list, Unsettled{Received: k.Received, handIn: k.handIn, unchecked: k.unchecked})
			}
		}
		return list, nil
	})
}

// Defer notes whether the device is leaving receipts to their payers, and returns for how long it has been.
func (d *Device) Defer(deferring bool) (time.Duration, error) {
	return get(d, func() (time.Duration, error) {
		if deferring != d.Deferring {
			d.Deferring, d.DeferredAt = deferring, d.Clock.Age
			d.noteCore()
		}
		if !deferring {
			return 0, nil
		}
		return (d.Clock.Age - d.DeferredAt).Std(), nil
	})
}

// provesPayer reports whether the grant of a receipt that is refused still shows whose it is. The ledger's verdict is on a device,
// and only the grant ties that to an account. A retired committee's keys could have signed any grant, even before this device heard of the handover.
// A hand-in on the shelf proves nothing either: that payment was paid, so it is refused only after a loss, which ends an epoch.
func (d *Device) provesPayer(k *kept, why protocol.Code) bool {
	_, own, _ := unpackHandIns(k.handIn)
	command, err := protocol.DecodeCommand(d.Ledger, own)
	return err == nil && command.HandIn != nil && command.HandIn.Epoch == d.roster.Epoch() && why != Forged && why != protocol.UnknownDevice
}

// Settle records the From, Progress and Why of payments whose fate the committee had decided by the certified
// time asOf. It returns those that were not settled until now, so that two syncs at once do not both report one.
// Here and wherever else the device takes in a read, askedIn is the newest epoch that the caller knew when it asked.
func (d *Device) Settle(askedIn uint32, asOf protocol.Time, payments []Received) ([]Received, error) {
	return heed(d, askedIn, func() (news []Received, _ error) {
		for _, r := range payments {
			k := d.inbox.byID[r.key()]
			if k == nil || k.Progress.settled() || !r.Progress.settled() {
				continue
			}
			// A receipt needs a grant from before its spend was confirmed. When
			// all such grants have expired, it can no longer pass for good. Until then the hand-in is kept, in case the ledger loses it.
			settled := kept{Received: k.Received, at: k.at, asked: k.asked, repeat: k.repeat, handIn: k.handIn, page: k.page, until: d.roster.LastExpiry(asOf)}
			settled.From, settled.Progress, settled.Why, settled.Waits, settled.NeedsPayer = r.From, r.Progress, r.Why, protocol.OK, false
			if r.From != k.From || r.Progress == Refused && !d.provesPayer(k, r.Why) {
				settled.Name = ""
			}
			if r.Progress == Refused { // It is kept for good, and never sent again.
				settled.handIn = lastHandIn(k.handIn)
			}
			if r.Progress == Refused {
				d.notify(settled.refusal())
			} else if k.repeat || r.Why == WrongTill { // being paid does not make it new
				settled.Why, settled.repeat = WrongTill, true
			}
			d.keep(&settled)
			if k.Why != ConfirmedBeforeLoss || r.Progress == Refused { // or else it has been reported as paid
				news = append(news, settled.Received)
			}
		}
		d.shelveHandIns()
		return news, nil
	})
}
