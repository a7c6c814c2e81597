package sales

import (
	"cmp"
	"math"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A Stage says how far a payment, or an issued bill, has got. It is the word that a shop is given.
type Stage string

const (
	IsPending   Stage = "pending"
	IsAccepted  Stage = "accepted" // on a good receipt, which the committee has yet to confirm
	IsConfirmed Stage = "confirmed"
	IsRefused   Stage = "refused"

	// Only a bill has these.
	IsOpen      Stage = "open"
	IsPartial   Stage = "partial"
	IsRefunded  Stage = "refunded"
	IsCancelled Stage = "cancelled"
)

func (p Progress) stage() Stage { return [...]Stage{IsAccepted, IsConfirmed, IsRefused, IsPending}[p] }

// Unpaid reports whether a seller is still waiting for a bill's money.
func (s Stage) Unpaid() bool {
	return s == IsOpen || s == IsPartial || s == IsPending || s == IsRefused
}

// An Issued bill is a request that its seller follows until it is paid, however long that takes. One with a name of the seller's own is kept for good.
type Issued struct {
	ID    string          `json:"id"` // that name, or else Ref
	State Stage           `json:"state"`
	Asked protocol.Amount `json:"asked"` // 0 leaves it to the payer
	// Paid is accepted or confirmed. Refunds are not taken off it.
	Paid      protocol.Amount `json:"paid"`
	Confirmed protocol.Amount `json:"confirmed"`
	Pending   protocol.Amount `json:"pending"`
	Refunded  protocol.Amount `json:"refunded"`
	Due       protocol.Amount `json:"due"`
	Excess    protocol.Amount `json:"excess,omitzero"` // paid beyond what was asked, and not refunded; it is not stored
	Note      string          `json:"note,omitzero"`
	Made      protocol.Time   `json:"made"`
	Ref       string          `json:"ref"`
	Payments  []Transfer      `json:"payments"`

	cancelled bool
}

// A Transfer is a payment, as a shop is told of it.
type Transfer struct {
	ID       string              `json:"id"`
	Kind     protocol.Movement   `json:"kind"`
	State    Stage               `json:"state"`
	Why      protocol.Code       `json:"why,omitzero"`
	From     *protocol.AccountID `json:"from,omitzero"` // nil if its receipt may be forged
	To       protocol.AccountID  `json:"to"`
	Amount   protocol.Amount     `json:"amount"`
	Refunded protocol.Amount     `json:"refunded,omitzero"` // in a bill
	Ref      string              `json:"ref,omitzero"`      // outside one
	RefundOf string              `json:"refund_of,omitzero"`

	line     Line            // where it was confirmed, if it was
	discount protocol.Amount // what its refunds say is one
	agreed   protocol.Amount // what an earlier release took for a discount, though the refund did not say so
	rest     protocol.Amount // see paid; it is not stored, since the row of an open receipt stays
}

func (b *Issued) walk(c *codec.Codec) {
	codec.Blob(c, &b.Ref)
	walkUnless(c, &b.ID, b.Ref)
	walkUnless(c, &b.State, IsConfirmed)
	codec.Blob(c, &b.Note)
	codec.Signed(c, &b.Asked, &b.Paid, &b.Confirmed, &b.Pending, &b.Refunded, &b.Due)
	codec.Signed(c, &b.Made)
	c.Flags(&b.cancelled)
	if codec.List(c, &b.Payments, math.MaxInt32, (*Transfer).walk); b.Payments == nil {
		b.Payments = []Transfer{}
	}
}

func (p *Transfer) walk(c *codec.Codec) {
	for _, text := range []*string{&p.ID, &p.Ref, &p.RefundOf} {
		codec.Blob(c, text)
	}
	walkUnless(c, &p.Kind, protocol.MovedBySpend)
	walkUnless(c, &p.State, IsConfirmed)
	codec.Blob(c, &p.Why)
	codec.Optional(c, &p.From, func(from *protocol.AccountID, c *codec.Codec) { codec.Number(c, from) })
	codec.Number(c, &p.To)
	// The third release stored what was returned in place of what was agreed. It gave no part the flag, and its last amount is no discount.
	returned, discounted := p.Refunded-p.agreed, p.discount > 0
	codec.Signed(c, &p.Amount, &p.Refunded, &returned, &p.discount)
	if c.Flag(&discounted); !discounted {
		p.discount = 0
	}
	p.agreed = max(0, p.Refunded-returned)
	p.line.Stamp.Walk(c)
	codec.Signed(c, &p.line.At)
}

func (t *Table) transfer(s *Sale, v Verdict) Transfer {
	p := Transfer{ID: s.ID(), Kind: s.Kind, State: v.Progress.stage(), To: s.To, Amount: s.Amount}
	switch {
	case v.Progress != Confirmed:
		p.Why = OfPayer(v.Why)
	case v.Listed:
		p.line = s.Line
	default:
		p.line = Line{s.Answer.Stamp, s.Answer.At}
	}
	if v.Listed || !s.Has(Shown) || !t.received(s).Anonymous() {
		p.From = new(s.From)
	}
	return p
}

func issuedKey(ref string) []byte  { return append([]byte{theIssued}, ref...) }
func billNameKey(id string) []byte { return append([]byte{byBillName}, id...) }

func (b *Issued) unpaidKey() []byte { return append(keyOf(unpaidBills, uint64(b.Made)), b.Ref...) }

func (b *Issued) earliestPaid() protocol.Time { return max(1, protocol.Time(BilledSince(b.Ref)*1000)) }

// lastSaid returns a bill as it was when its payments last changed, or nil.
func (t *Table) lastSaid(ref string) *Issued {
	if b := new(Issued); t.billsSince != 0 && t.read(issuedKey(ref), b.walk) {
		return b
	}
	return nil
}

// Issue makes a bill of one of the device's requests, under a name unless that is empty. It does nothing if a bill has that name or that request.
func (t *Table) Issue(id, ref string, asked protocol.Amount) *Issued {
	if t.Issued(cmp.Or(id, ref)) == nil && t.lastSaid(ref) == nil {
		t.Ask(t.Account, ref, asked, "")
		b := &Issued{ID: cmp.Or(id, ref), State: IsOpen, Asked: asked, Due: asked, Note: t.bill(t.Account, ref).note, Made: max(0, t.Now), Ref: ref}
		t.fileIssued(b)
		t.news.bills = append(t.news.bills, ref) // it may be paid already
		t.Version++
	}
	return t.Issued(cmp.Or(id, ref))
}

func (t *Table) fileIssued(b *Issued) {
	t.billsSince = min(cmp.Or(t.billsSince, notYet), b.earliestPaid())
	if t.write(issuedKey(b.Ref), b.walk); b.ID != b.Ref {
		t.store.Put(billNameKey(b.ID), []byte(b.Ref))
		t.indexRefunded(b)
	}
	if b.State.Unpaid() {
		t.store.Put(b.unpaidKey(), nil)
	} else {
		t.store.Delete(b.unpaidKey())
	}
}

// indexRefunded lets a refund's line find its bill, after the rows of both payments have left the window.
func (t *Table) indexRefunded(b *Issued) {
	for _, p := range b.Payments {
		if p.Refunded == 0 || p.From == nil || b.ID == b.Ref {
			continue
		} else if id, err := protocol.ParseSpend(withoutAlias(p.ID)); err == nil {
			t.store.Put(refundedKey(id, *p.From), []byte(b.Ref))
		}
	}
}

func refundedKey(id protocol.SpendID, from protocol.AccountID) []byte {
	return keyOf(byRefunded, uint64(id.Device), id.Seq, uint64(from))
}

// Issued finds a bill by its ID or its Ref, and adds it up. It returns nil if there is none.
func (t *Table) Issued(id string) *Issued {
	if len(id) >= ordered.MaxKey {
		return nil
	} else if b := t.lastSaid(cmp.Or(string(t.store.Get(billNameKey(id))), id)); b != nil {
		return t.reckon(*b)
	}
	return nil
}

// Cancel stops waiting for a bill that is unpaid. Its request can still be paid.
func (t *Table) Cancel(id string) *Issued {
	if b := t.Issued(id); b != nil && b.State.Unpaid() {
		b = t.lastSaid(b.Ref)
		t.Version, b.cancelled = t.Version+1, true
		t.fileIssued(b)
		t.news.bills = append(t.news.bills, b.Ref)
		place := forgetBillKey(t.bill(t.Account, b.Ref), t.Account, b.Ref) // it may have been passed over
		t.movePlace(place, nil)
		t.store.Put(place, nil)
	}
	return t.Issued(id)
}

// UnpaidBills lists up to limit of them, newest first. If there are more, it also returns where to go on.
func (t *Table) UnpaidBills(after []byte, limit int) (list []*Issued, next []byte) {
	from, to := ordered.Prefix([]byte{unpaidBills})
	if len(after) > 0 {
		to = append([]byte{unpaidBills}, after...)
	}
	for key := range t.store.Descend(from, to) {
		if len(list) == limit {
			return list, list[limit-1].unpaidKey()[1:]
		}
		_, ref := firstNumber(key)
		if b := t.lastSaid(string(ref)); b != nil {
			if b = t.reckon(*b); b.State.Unpaid() { // The second release filed one that was made good as unpaid.
				list = append(list, b)
			}
		}
	}
	return list, nil
}

// forgetIssued drops a bill that has no name, when its request is forgotten.
func (t *Table) forgetIssued(ref string) {
	if b := t.lastSaid(ref); b != nil && b.ID == ref && !b.State.Unpaid() {
		t.store.Delete(issuedKey(ref))
	}
}

func (t *Table) awaits(ref string) bool {
	b := t.lastSaid(ref)
	return b != nil && b.State.Unpaid()
}
