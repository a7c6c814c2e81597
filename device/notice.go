package device

import (
	"slices"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A Notice is bad news. The device saves it together with its cause, and keeps it until a person has seen it.
type Notice struct {
	Kind   NoticeKind         `json:"kind"`
	Why    protocol.Code      `json:"why,omitzero"` // a refusal's code, or the name of a protocol.Reason
	Amount protocol.Amount    `json:"amount,omitzero"`
	Other  protocol.AccountID `json:"other,omitzero"` // the payee of a payment, or the payer of a receipt unless that is Anonymous
	Spend  protocol.SpendID   `json:"spend,omitzero"`
}

// A NoticeKind says what happened.
type NoticeKind string

const (
	GaveBack       NoticeKind = "gave_back" // the grant has fallen by Amount in all, other than by paying
	PaymentRefused NoticeKind = "not_paid"  // one of the device's own payments will not reach its payee
	ReceiptRefused NoticeKind = "refused"   // a receipt that it kept will not be paid
	DeviceStopped  NoticeKind = "stopped"   // it pays no more
	// Overpaid says that the account's devices have together paid Amount more than a bill asked. Spend is one of those payments.
	Overpaid NoticeKind = "overpaid"
	// OrderUndone says that an accepted loss has undone an order that shut somebody out of the account. Why is its kind.
	OrderUndone NoticeKind = "undone"
	// ListUnreadable says that the table of sales has lost rows from both of its copies, so that receipts, bills, events and
	// notes may be missing. Each program says so once, until it has been Seen and the device has synced.
	ListUnreadable NoticeKind = "unreadable"
)

// How far a program has got in telling of a table that it cannot read.
const (
	unnoticed = iota
	noticed
	dismissed
)

// Notices lists the bad news that nobody has seen yet.
func (d *Device) Notices() ([]Notice, error) {
	return get(d, func() ([]Notice, error) {
		var refused []Received
		var overpaid []sales.Overpayment
		err := d.consult(func(t *sales.Table) {
			if refused, overpaid = t.Refusals(), t.Overpayments(); t.UnseenLoss() {
				d.damage = max(d.damage, noticed)
			}
		})
		var list []Notice
		own := slices.DeleteFunc(slices.Clone(d.notices), func(n Notice) bool { // a loss has put that refusal in doubt
			return n.Kind == PaymentRefused && d.isInDoubt(n.Spend.Seq)
		})
		for _, r := range refused {
			list = append(list, Notice{ReceiptRefused, r.Why, r.Amount, r.Payer(), r.SpendID})
		}
		for _, o := range overpaid {
			list = append(list, Notice{Kind: Overpaid, Amount: o.Amount, Other: o.To, Spend: o.Spend})
		}
		if list = append(list, own...); d.damage == noticed {
			list = append(list, Notice{Kind: ListUnreadable})
		}
		return list, err
	})
}

// Problem words a notice of the kind ReceiptRefused.
func (n Notice) Problem() error { return sales.NotPaid(n.Why, n.Amount, n.Other, n.Spend) }

// Seen forgets notices that a person has been shown. Any that have come or grown since are kept.
func (d *Device) Seen(notices []Notice) error {
	return d.do(func() error {
		for _, n := range notices {
			if n.Kind == ListUnreadable {
				d.damage = dismissed
				if err := d.consult((*sales.Table).SeeLoss); err != nil {
					return err
				}
			} else if i := slices.IndexFunc(d.notices, n.sameNews); i >= 0 {
				n.Why, n.Amount = d.notices[i].Why, -n.Amount
				d.notify(n)
			}
		}
		if !slices.ContainsFunc(notices, func(n Notice) bool { return n.Kind == ReceiptRefused || n.Kind == Overpaid }) {
			return nil
		}
		return d.edit(func(t *sales.Table) {
			var overpaid []sales.Overpayment
			for _, n := range notices {
				if n.Kind == ReceiptRefused {
					t.Notice(n.Spend, n.Other)
				} else if n.Kind == Overpaid {
					overpaid = append(overpaid, sales.Overpayment{To: n.Other, Amount: n.Amount, Spend: n.Spend})
				}
			}
			t.Overpayments(overpaid...)
		})
	})
}

func (n Notice) sameNews(m Notice) bool {
	return n.Kind == m.Kind && n.Spend == m.Spend && n.Other == m.Other && (n.Kind != OrderUndone || n.Why == m.Why)
}

// notify puts a notice in the place of any with the same news, or drops that one if it has no amount. What is given back adds up.
func (s *state) notify(n Notice) {
	s.putNotice(n)
	s.unsaved = n.appendPart(s.unsaved)
}

// takeBack drops the notice with n's news, if nobody has seen it yet. n has no amount.
func (s *state) takeBack(n Notice) {
	if slices.ContainsFunc(s.notices, n.sameNews) {
		s.notify(n)
	}
}

func (s *state) putNotice(n Notice) {
	i := slices.IndexFunc(s.notices, n.sameNews)
	if i < 0 {
		s.notices = append(s.notices, n)
		return
	}
	if n.Kind == GaveBack {
		n.Amount += s.notices[i].Amount
	}
	if s.notices[i] = n; n.Amount <= 0 {
		s.notices = slices.Delete(s.notices, i, i+1)
	}
}

// noticeHeader is the part of a stored notice that has a fixed size.
type noticeHeader struct {
	Amount protocol.Amount
	Other  protocol.AccountID
	Spend  protocol.SpendID
}

func (n Notice) appendPart(b []byte) []byte {
	return appendPart(b, partNotice, &noticeHeader{n.Amount, n.Other, n.Spend}, []byte(n.Kind), []byte(n.Why))
}

func (s *state) readNotice(c *codec.Codec) {
	var h noticeHeader
	c.Struct(&h)
	s.putNotice(Notice{NoticeKind(readBlob(c)), protocol.Code(readBlob(c)), h.Amount, h.Other, h.Spend})
}
