package wallet

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/device/sales"
)

// An Ordering is a drafted payment that is to be made again and again. Its Attempt names the order.
type Ordering struct {
	Draft              Draft
	Every, First, Last string
}

func (o Ordering) schedule() sales.Schedule {
	return sales.Schedule{ID: o.Draft.Attempt, To: o.Draft.Account, Amount: o.Draft.Amount, Ref: o.Draft.Note, Every: o.Every, First: o.First, Last: o.Last}
}

// CheckStanding refuses what AddStanding would, so that the member confirms only what can be saved.
func (w *Wallet) CheckStanding(_ context.Context, o Ordering) (None, error) {
	return None{}, w.own.CheckOrder(o.schedule(), time.Local)
}

// AddStanding gives the device a standing order, which its syncs pay.
func (w *Wallet) AddStanding(_ context.Context, o Ordering) (None, error) {
	_, _, err := w.own.Order(o.schedule(), time.Local)
	return None{}, err
}

// CancelStanding ends one.
func (w *Wallet) CancelStanding(_ context.Context, l Lookup) (None, error) {
	return None{}, w.own.CancelStanding(l.ID)
}

// ResumeStanding lets one go on that the member has reviewed.
func (w *Wallet) ResumeStanding(_ context.Context, l Lookup) (None, error) {
	return None{}, w.own.ResumeStanding(l.ID)
}
