package member

import (
	"cmp"
	"time"

	"ferrowmere.coop/tallyline/device/sales"
)

// An Event is a sales.Event in the form that Standard Webhooks advises.
type Event struct {
	ID   string    `json:"id"` // the same only for the same news from the same device
	Type string    `json:"type"`
	Time time.Time `json:"timestamp"`
	Data any       `json:"data"`

	Place   sales.Place `json:"-"`
	Subject string      `json:"-"` // events with the same one must arrive in order
}

// Listen has the device keep events from now on. With post, each also waits in the Outbox until it is Delivered.
func (a Account) Listen(post bool) error { return a.edit(func(t *sales.Table) { t.Listen(post) }) }

// Events lists up to limit of those after a place, oldest first.
func (a Account) Events(after sales.Place, limit int) ([]Event, error) {
	return a.events(func(t *sales.Table) ([]sales.Event, error) { return t.Events(after, limit) })
}

// Outbox is Events for those that have yet to be Delivered.
func (a Account) Outbox(after sales.Place, limit int) ([]Event, error) {
	return a.events(func(t *sales.Table) ([]sales.Event, error) { return t.Outbox(after, limit), nil })
}

// Delivered takes an event out of the Outbox.
func (a Account) Delivered(e Event) error {
	return a.edit(func(t *sales.Table) { t.Delivered(e.Place) })
}

func (a Account) events(read func(*sales.Table) ([]sales.Event, error)) (list []Event, err error) {
	err = a.Device.Table(func(t *sales.Table) error {
		found, err := read(t)
		list = []Event{}
		for _, e := range found {
			told := Event{ID: e.ID(), Type: e.Type, Time: e.At.Std().UTC(), Place: e.Place}
			switch {
			case e.Bill != nil:
				told.Data, told.Subject = e.Bill, e.Bill.Ref
			case e.Payment != nil:
				told.Data, told.Subject = e.Payment, cmp.Or(e.Payment.RefundOf, e.Payment.ID)
			case e.Standing != nil:
				told.Data, told.Subject = e.Standing, e.Standing.ID
			case e.Loss != nil:
				told.Data = e.Loss
			}
			list = append(list, told)
		}
		return err
	})
	return list, err
}
