package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// UnknownStanding is the refusal of a name that none of this device's standing orders has.
const UnknownStanding protocol.Code = "unknown_standing_order"

// BadSchedule is the refusal of a standing order's dates, or of how often it is to be paid.
const BadSchedule protocol.Code = "bad_schedule"

// MaxStanding is how many standing orders one device can own.
const MaxStanding = 100

// Order gives the device a standing order, whose dates are in a zone. With no first day, it starts today.
// The same again changes nothing, and another under its ID fails with device.NameUsed. It needs no network.
func (a Account) Order(s sales.Schedule, zone *time.Location) (order sales.Standing, repeated bool, err error) {
	if err := a.checkPayable(s); err != nil {
		return order, false, err
	}
	err = a.Device.Table(func(t *sales.Table) (err error) {
		if order, repeated = t.StandingOrder(s.ID); repeated {
			if s.First = cmp.Or(s.First, order.First); s != order.Schedule {
				err = protocol.Errorf(device.NameUsed, "this device has another standing order called %q; cancel that one first, or choose a new name", s.ID)
			}
		} else if order, err = draftOrder(t, s, zone); err == nil {
			t.Vouch(order)
			order, _ = t.StandingOrder(s.ID)
		}
		return err
	})
	return order, repeated, err
}

// CheckOrder says why Order would refuse a new standing order, if it would.
func (a Account) CheckOrder(s sales.Schedule, zone *time.Location) error {
	return cmp.Or(a.checkPayable(s), a.Device.Table(func(t *sales.Table) error {
		_, err := draftOrder(t, s, zone)
		return err
	}))
}

func (a Account) checkPayable(s sales.Schedule) error {
	return cmp.Or(CheckID(s.ID), a.Device.Check(device.Bill{To: s.To, Amount: s.Amount, Ref: s.Ref}))
}

func draftOrder(t *sales.Table, s sales.Schedule, zone *time.Location) (sales.Standing, error) {
	order := sales.Standing{Schedule: s}
	_, order.Zone = t.Now.Std().In(zone).Zone()
	today := order.DateAt(t.Now)
	order.First = cmp.Or(s.First, today)
	_, badFirst := time.Parse(time.DateOnly, order.First)
	_, badLast := time.Parse(time.DateOnly, cmp.Or(s.Last, today))
	self, _ := client.DeviceIn(t.LastHeard().Account, t.Device)
	switch _, known := sales.Intervals[s.Every]; {
	case !known:
		return order, protocol.Errorf(BadSchedule, "a standing order is paid every day, week, fortnight, month, quarter or year")
	case badFirst != nil || badLast != nil:
		return order, protocol.Errorf(BadSchedule, "a date must be a real one, written like %s", today)
	case order.First < today: // a mistyped year would be paid all at once
		return order, protocol.Errorf(BadSchedule, "the first day must not be before today, %s; pay what is owed already as a plain payment", today)
	case order.Day(0) == "":
		return order, protocol.Errorf(BadSchedule, "the last day must not be before the first")
	case self.ReceiveOnly:
		return order, protocol.ReceiveOnly.Err()
	case len(t.Standing()) >= MaxStanding:
		return order, protocol.Errorf(protocol.TooLarge, "a device has at most %d standing orders; cancel one, or pay a batch instead", MaxStanding)
	}
	return order, nil
}

// Standing lists the device's standing orders.
func (a Account) Standing() ([]sales.Standing, error) {
	return device.FromTable(a.Device, (*sales.Table).Standing)
}

// CancelStanding ends one. What is due on it is not paid.
func (a Account) CancelStanding(id string) error {
	return a.editStanding(id, (*sales.Table).DropStanding)
}

// ResumeStanding lets one go on after sales.NeedsReview.
func (a Account) ResumeStanding(id string) error { return a.editStanding(id, (*sales.Table).Vouch) }

func (a Account) editStanding(id string, edit func(*sales.Table, sales.Standing)) error {
	return a.Device.Table(func(t *sales.Table) error {
		order, found := t.StandingOrder(id)
		if !found {
			return protocol.Errorf(UnknownStanding, "this device has no standing order %.100q; each is known only to the device that pays it", id)
		}
		edit(t, order)
		return nil
	})
}

// An Instalment is one payment of a standing order.
type Instalment struct {
	ID     string             `json:"id"` // the order's
	Day    string             `json:"day"`
	Seq    uint64             `json:"seq"`
	To     protocol.AccountID `json:"to"`
	Amount protocol.Amount    `json:"amount"`

	triedBefore bool
}

// AfterSync pays the standing orders that a sync has shown to be due, and has those payments confirmed. It adds what it learns to the
// sync's result. It does not fail: an order stays due if it cannot be paid, and the next sync hands over a payment that this one could not.
func (a Account) AfterSync(ctx context.Context, c *client.Client, r *client.Exchanged) (paid []Instalment) {
	if r.Refilled {
		paid, _ = a.PayStanding(ctx, c)
	}
	if len(paid) == 0 {
		return nil
	}
	if then, _ := c.Exchange(ctx, a.Device, client.PlanSync(a.Device, client.Routine)); then.Refilled {
		then.Paid, then.Refused = append(r.Paid, then.Paid...), append(r.Refused, then.Refused...)
		then.Bills, then.HandedIn = append(r.Bills, then.Bills...), r.HandedIn+then.HandedIn
		*r = then
	} else if status, err := a.Device.Status(); err == nil {
		r.Synced.Status = status
	}
	return paid
}

// PayStanding pays each day of each standing order that has come, oldest first, and fetches any credit that it lacks.
// Only a certified time says that a day has come. An order keeps why it could not be paid.
func (a Account) PayStanding(ctx context.Context, c *client.Client) (paid []Instalment, _ error) {
	due, err := device.FromTable(a.Device, func(t *sales.Table) (due []Instalment) {
		for _, s := range t.Standing() {
			for n := range s.DueBy(t.Heard) {
				due = append(due, Instalment{ID: s.ID, Day: s.Day(s.Done + n), To: s.To, Amount: s.Amount, triedBefore: n == 0 && s.Why != protocol.OK})
			}
		}
		return due
	})
	slices.SortStableFunc(due, func(a, b Instalment) int { return cmp.Compare(a.Day, b.Day) })
	stuck := map[string]bool{}
	for _, one := range due {
		if stuck[one.ID] || ctx.Err() != nil {
			continue
		}
		refusal := a.payInstalment(&one, false)
		if client.DoesNotFit(refusal) {
			if !one.triedBefore || a.couldFetch(one.Amount) {
				_, _ = c.Fetch(ctx, a.Device, one.Amount) // the payment says whether that helped
			}
			refusal = a.payInstalment(&one, true)
		}
		if stuck[one.ID] = refusal != nil; one.Seq != 0 {
			paid = append(paid, one)
		}
	}
	return paid, err
}

// couldFetch keeps an order that the account cannot afford from costing a request at every sync.
func (a Account) couldFetch(amount protocol.Amount) bool {
	status, _ := a.Device.Status() // the fetch meets the same error
	heard, _ := a.Device.LastHeard()
	gap := client.GapOf(status, heard.Account, amount, time.Time{})
	return heard.Account == nil || heard.Balance != heard.Account.Balance || gap.Free >= gap.Missing
}

// payInstalment pays an order's next day, unless another program has paid or cancelled it meanwhile. The payment's name is
// saved with it, so it is made once even if the program dies before the order is brought up to date.
func (a Account) payInstalment(one *Instalment, lastTry bool) (refusal error) {
	a.Device.Together(func(d *device.Device) {
		ifNext := func(work func(*sales.Table, sales.Standing)) error {
			return Account{d}.editStanding(one.ID, func(t *sales.Table, s sales.Standing) {
				if s.Next == one.Day && s.To == one.To && s.Amount == one.Amount {
					work(t, s)
				}
			})
		}
		var bills []device.Bill
		var vouched bool
		refusal = ifNext(func(t *sales.Table, s sales.Standing) {
			bills, vouched = []device.Bill{{To: s.To, Amount: s.Amount, Ref: s.Ref}}, t.Vouched(s)
		})
		if refusal != nil || bills == nil {
			return
		} else if refusal = protocol.Errorf(sales.NeedsReview, "the order must be reviewed"); vouched {
			refusal = one.pay(d, bills)
		}
		if lastTry || !client.DoesNotFit(refusal) {
			refusal = errors.Join(refusal, ifNext(func(t *sales.Table, s sales.Standing) { t.Tried(s, protocol.CodeOf(refusal)) }))
		}
	})
	return refusal
}

func (one *Instalment) pay(d *device.Device, bills []device.Bill) error {
	saved, err := d.PayBatch(fmt.Sprintf("\x00standing %q %s %s", one.ID, one.To, one.Day), bills)
	if err == nil && saved.Repeated.IsZero() {
		one.Seq = saved.Payments[0].Seq
	} else if protocol.CodeOf(err) == device.NameUsed { // an earlier order of this name has paid that day
		return nil
	}
	return err
}
