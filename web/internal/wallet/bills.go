package wallet

import (
	"context"

	"ferrowmere.coop/tallyline/member"
)

// listedBills is how many unpaid bills one answer has.
const listedBills = 50

// SendRequest follows one of the wallet's requests as a bill, until it is paid or cancelled.
func (w *Wallet) SendRequest(_ context.Context, r Request) (member.Issued, error) {
	return w.own.Send(r)
}

// A BillAt names a bill, and the address of the page, which its link is to open.
type BillAt struct{ ID, Page string }

// Bill says how a bill stands.
func (w *Wallet) Bill(_ context.Context, at BillAt) (member.Issued, error) {
	b, err := w.own.Issued(at.ID)
	if b.Request != "" {
		b.Link = member.Link(at.Page, b.Request)
	}
	return b, err
}

// CancelBill stops waiting for one.
func (w *Wallet) CancelBill(_ context.Context, l Lookup) (member.Issued, error) {
	return w.own.Cancel(l.ID)
}

// After is where a list of bills goes on.
type After struct{ Cursor string }

// UnpaidBills lists them, newest first.
func (w *Wallet) UnpaidBills(_ context.Context, a After) (member.Bills, error) {
	return w.own.Unpaid(a.Cursor, listedBills)
}
