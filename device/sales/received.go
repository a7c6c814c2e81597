package sales

import (
	"cmp"
	"slices"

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
	// Again is a note from Receive, and is not kept. The receipt was kept before, but nobody is known to have been told.
	Again bool `json:"repeated,omitzero"`
	// Name is the payer's, if the committee's signatures prove it. A retired committee's prove nothing against a payer.
	Name string `json:"name,omitzero"`

	unproven bool
	sale     protocol.ShortHash  // for Claim; of the entry as it was signed, and not as it is spelt out for people
	proof    *protocol.SaleProof // likewise
}

// causes finish the sentences of Doubt and Problem.
var causes = map[protocol.Code]string{
	protocol.UnknownCommittee: "this device has missed a change of committee, so it cannot tell it from a forgery",
	protocol.RolledBackGrant:  "the committee may have gone on without the payer's grant, after losing part of its records",
	protocol.NewerVersion:     "only a newer Tallyline can check it, so update this one, and keep its data",
	ReceiptExpired:            "the payer's grant seems to have run out, or one of your clocks is wrong",
	WrongTill:                 "you may have accepted it already, since it is for another of your devices, has been in your history for a while, or has been refunded; a standing request works only with the device that made it",
	RestoredCopy:              "this device was restored from a backup or has lost records, and may have taken this same receipt before; being confirmed will not show that it is new, so check its date",
	Stranded:                  "the committee has lost the records in which this device was added, and perhaps its account too",
	NewAccount:                "your account is newer than the payer's grant, so it may have been made before there was an account to pay",
	PayerLost:                 "the paying device was reported lost or retired, so this may be a thief or a copy",
	NeedsPayer:                "it lacks some of the payments that the paying device has made since it last synced",
	MuchUnconfirmed:           "this device has already taken as much from that account as it can trust before a sync",
	ConfirmedBeforeLoss:       "it was confirmed, but the committee has since lost part of its records, and this may be among them",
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
	return NotPaid(r.Why, r.Amount, r.Payer(), r.SpendID)
}

// NotPaid words the refusal of a receipt. payer is 0 if it is not known.
func NotPaid(why protocol.Code, amount protocol.Amount, payer protocol.AccountID, spend protocol.SpendID) error {
	if why == wasMadeGood {
		return protocol.Errorf(AlreadyReceived, "the stewards have made payment %s good, so its receipt is no new payment", spendName(spend))
	}
	from := "an account that its receipt does not prove"
	if payer != 0 {
		from = "account " + payer.String()
	}
	return protocol.Errorf(why, "%s from %s (device %d, entry %d) was not paid: %s; take it up with the stewards", amount, from, spend.Device, spend.Seq, causes[why])
}

// Payer returns From, or 0 if the payment is Anonymous.
func (r Received) Payer() protocol.AccountID {
	if r.Anonymous() {
		return 0
	}
	return r.From
}

// Anonymous reports whether From may be an account that had no part in a pending or refused payment, and so must not be named.
func (r Received) Anonymous() bool { return r.Unproven() || r.Progress == Refused && r.Name == "" }

// Unproven reports whether a pending receipt could be a forgery. That includes one with an
// expired grant, because the keys of a retired committee could have signed it.
func (r Received) Unproven() bool { return r.unproven }

// Is reports whether a line of the payee's statement is this very spend.
func (r Received) Is(line *protocol.Line) bool {
	return line != nil && line.Kind == protocol.MovedBySpend && r.SpendID == protocol.SpendID{Device: line.Device, Seq: line.Seq} && r.Entry == line.Entry()
}

const askTheStewards = "if that does not happen, take it up with the stewards"

var waits = map[protocol.Code]string{
	NeedsCloserLook: "the last parcel did not settle it, so the next parcel or sync asks about it in detail",
	NeedsPayer: "it is not paid, because the committee lacks earlier payments of the paying device; " +
		"it needs that device to sync or, if it was too long for QR codes, its whole text; " + askTheStewards,
	TooLong:   "it is too long to be kept at once, so keep its text: sync, and receive the text again, until it is paid",
	NeedsRest: "it is too long to be kept at once, and needs its text again: receive that and sync, until it is paid, or have its payer sync",
	protocol.NoCredit: "it is not paid, because the committee holds no credit for it; " +
		"it needs the paying account to have the credit, and if the device was reported lost, to honour it; " + askTheStewards,
	protocol.OverBudget: "it is not paid yet, because the committee takes only so much of one payer's receipts at a time; each sync hands in more, which may take days unless its payer syncs",
	protocol.Forked:     "it is not paid, because another payment has its number; each sync sends the proof until the paying device is barred; " + askTheStewards,
}

// wait says why a receipt Waits, and what to do.
func (r Received) wait() string {
	return cmp.Or(waits[r.Waits], "it is not paid, because the committee turned it away as "+string(r.Waits)+"; each sync tries again, and its payer can sync too; "+askTheStewards)
}

// Delay tells a payee why a payment Waits. It is nil for any other.
func (r Received) Delay() error {
	if r.Waits == protocol.OK {
		return nil
	}
	return protocol.Errorf(r.Waits, "%s", r.wait())
}

// received is what a member is told of a row's receipt.
func (t *Table) received(s *Sale) Received {
	v := t.judge(s)
	r := Received{SpendID: s.SpendID, From: s.From, Entry: s.Entry, Progress: v.Receipt.Progress, Why: v.Receipt.Why, Name: s.Receipt.Name, unproven: v.Unproven}
	r.sale = s.ShortHash().For(t.audienceOf(s))
	if v.Open && r.Why != Stranded {
		r.Waits, r.NeedsPayer = s.Answer.Waits, s.Has(Bare)
	}
	return r
}

// Receipts lists the payments received, oldest first. One that has settled is listed for a grant's lifetime more.
func (t *Table) Receipts() (list []Received) {
	var kept []*Sale
	for _, index := range []byte{byPayer, refusals, toLapse} {
		kept = slices.AppendSeq(kept, t.under(index))
	}
	slices.SortFunc(kept, byArrival)
	for _, s := range kept {
		list = append(list, t.proved(t.received(s), s))
	}
	return list
}

// Credited returns the payer and the entry of a receipt that has been confirmed, or zeros if the table has none with that number.
func (t *Table) Credited(id protocol.SpendID) (protocol.AccountID, protocol.Entry) {
	for s := range t.under(spendKey(byNumber, id)...) {
		if s.Has(Shown) && t.judge(s).Receipt.Progress == Confirmed {
			return s.From, s.Entry
		}
	}
	return 0, protocol.Entry{}
}

func byArrival(a, b *Sale) int { return cmp.Compare(a.Number, b.Number) }

// Refusals lists the refused receipts that nobody has noticed yet.
func (t *Table) Refusals() (list []Received) {
	for s := range t.under(keyOf(refusals, 0)...) {
		list = append(list, t.received(s))
	}
	return list
}

// Notice notes that a person has seen one of the Refusals.
func (t *Table) Notice(id protocol.SpendID, payer protocol.AccountID) {
	for s := range t.under(spendKey(byNumber, id)...) {
		if r := t.received(s); r.Progress == Refused && r.Payer() == payer {
			t.change(s, func() { s.Marks |= Noticed })
		}
	}
}
