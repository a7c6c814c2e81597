package wallet

import (
	"cmp"
	"context"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// An Ordering is a drafted payment that is to be made again and again. Its Attempt names the order.
type Ordering struct {
	Draft              Draft
	Every, First, Last string
	Despite            Overlap // what the member has been shown
}

// An Overlap is what a new standing order may pay a second time.
type Overlap struct {
	Repeats Repeat `json:"repeats,omitzero"` // a payment that seems to cover its first period
	Orders  int    `json:"orders"`           // how many the device has to the same payee
}

func (o Ordering) schedule() sales.Schedule {
	return sales.Schedule{ID: o.Draft.Attempt, To: o.Draft.Account, Amount: o.Draft.Amount, Ref: o.Draft.Note, Every: o.Every, First: o.First, Last: o.Last}
}

// Today is the first day to offer for an order, or "" if the member must say. The page's own clock may be wrong.
func (w *Wallet) Today(context.Context, None) (string, error) { return w.own.Today(time.Local) }

// CheckStanding refuses what AddStanding would, so that the member confirms only what can be saved.
func (w *Wallet) CheckStanding(_ context.Context, o Ordering) (Overlap, error) {
	overlap, _, err := overlapOf(w.own, o.schedule())
	return overlap, cmp.Or(err, w.own.CheckOrder(o.schedule(), time.Local))
}

func overlapOf(own member.Account, s sales.Schedule) (overlap Overlap, added bool, _ error) {
	if p := own.OrderRepeats(s, time.Local); p != nil {
		overlap.Repeats = *repeatOf(p)
	}
	orders, err := own.Standing()
	for _, other := range orders {
		if added = added || other.ID == s.ID; other.To == s.To && other.Next != "" && !other.Legacy.Waits() {
			overlap.Orders++
		}
	}
	return overlap, added, err
}

// AddStanding gives the device a standing order, which its syncs pay.
func (w *Wallet) AddStanding(_ context.Context, o Ordering) (_ None, err error) {
	w.device.Together(func(d *device.Device) { err = o.addTo(member.Account{Device: d}) }) // so that no other tab comes between the check and the order
	return None{}, err
}

func (o Ordering) addTo(own member.Account) error {
	if now, added, err := overlapOf(own, o.schedule()); err != nil || !added && now != o.Despite {
		return cmp.Or(err, protocol.Errorf(AskAgain, "nothing was added: the order may pay what is paid already"))
	}
	add := own.Order
	if o.Despite != (Overlap{}) {
		add = own.OrderAnyway
	}
	if today, _ := own.Today(time.Local); o.First == today { // so that the next sync can correct the date
		o.First = ""
	}
	_, _, err := add(o.schedule(), time.Local)
	return err
}

// CancelStanding ends one.
func (w *Wallet) CancelStanding(_ context.Context, l Lookup) (None, error) {
	return None{}, w.own.CancelStanding(l.ID)
}

// ResumeStanding lets one go on that the member has reviewed.
func (w *Wallet) ResumeStanding(_ context.Context, l Lookup) (None, error) {
	return None{}, w.own.ResumeStanding(l.ID)
}
