package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
// It takes the place of a lost device's order that waits for a review, if that pays the same, or has its ID and its payee.
// It fails with device.SeemsRepeated if the order seems to pay a period twice. If only a later sync shows that, the order waits with that code.
func (a Account) Order(s sales.Schedule, zone *time.Location) (order sales.Standing, repeated bool, err error) {
	a.Device.Together(func(d *device.Device) { order, repeated, err = Account{d}.order(s, zone, true) })
	return order, repeated, err
}

// OrderAnyway is Order for a member who means it despite the orders and payments that the device knows of.
func (a Account) OrderAnyway(s sales.Schedule, zone *time.Location) (order sales.Standing, repeated bool, err error) {
	return a.order(s, zone, false)
}

func (a Account) order(s sales.Schedule, zone *time.Location, careful bool) (order sales.Standing, repeated bool, err error) {
	if err := a.checkPayable(s); err != nil {
		return order, false, err
	}
	others, err := a.Standing()
	if err != nil {
		return order, false, err
	}
	skipsFirst := a.hasPaidFirstDay(s, zone)
	var replaced sales.Standing
	namesake := named(others, s.ID)
	for _, o := range others {
		if o.Legacy.Waits() && (o.ID == namesake.ID && o.To == s.To || careful && replaced.ID == "" && o.PaysAs(s)) {
			replaced = o
		}
	}
	order, err = a.Device.EditStanding(s.ID, func(t *sales.Table, order *sales.Standing) (err error) {
		if repeated = order.ID != "" && order.ID != replaced.ID; !repeated {
			if *order, err = draftOrder(t, s, zone, others); replaced.ID != "" {
				order.Legacy = sales.Legacy{Stage: sales.Accepted, Device: replaced.Legacy.Device, ID: replaced.Legacy.ID}
			}
			if t.Vouch(order); err != nil {
				return err
			} else if !skipsFirst {
				order.Wary = periodCovered(order, present(t))
			}
			if careful {
				err = checkNotTwice(t, order, others)
			} else if known := paidLike(t, order, order.Wary, t.Device); known != nil {
				order.Wary = known.Made.Add(protocol.PeriodOf(time.Second))
			}
		} else if s.ID, s.First = order.ID, cmp.Or(s.First, order.First); s != order.Schedule {
			err = protocol.Errorf(device.NameUsed, "this device has another standing order called %q; cancel that one first, or choose a new name", s.ID)
		}
		return err
	})
	if err == nil && !repeated && replaced.ID != "" && replaced.ID != namesake.ID {
		err = a.editStanding(replaced.ID, func(_ *sales.Table, s *sales.Standing) { *s = sales.Standing{} })
	}
	return order, repeated, err
}

// hasPaidFirstDay reports whether an earlier order of the same name has, so that a new one will not.
func (a Account) hasPaidFirstDay(s sales.Schedule, zone *time.Location) bool {
	today, err := a.Today(zone)
	first := Instalment{ID: s.ID, To: s.To, Day: cmp.Or(s.First, today)}
	_, found, refusal := a.Device.PaidAs(first.name())
	return found && cmp.Or(err, refusal) == nil
}

// CheckOrder says why Order would refuse a new standing order, if it would.
func (a Account) CheckOrder(s sales.Schedule, zone *time.Location) error {
	others, err := a.Standing()
	return cmp.Or(err, a.checkPayable(s), a.Device.Table(func(t *sales.Table) error {
		_, err := draftOrder(t, s, zone, others)
		return err
	}))
}

func (a Account) checkPayable(s sales.Schedule) error { return cmp.Or(a.checkTerms(s), a.MayPay()) }

func (a Account) checkTerms(s sales.Schedule) error {
	return cmp.Or(CheckID(s.ID), a.Device.Check(device.Bill{To: s.To, Amount: s.Amount, Ref: s.Ref}))
}

// present is the time that gives today's date. The table's estimate starts from a block's time, which is a little old, so a clock that is no further ahead is right.
func present(t *sales.Table) protocol.Time {
	if t.Wall <= t.Now.Add(client.TimeLag) {
		return max(t.Now, t.Wall)
	}
	return t.Now
}

// knowsDate is false if the device has long had no sync, since a clock that has jumped ahead looks the same.
func knowsDate(t *sales.Table) bool {
	return t.Heard == 0 || t.Now <= t.Heard.Add(max(t.Roster.Committee().GrantLifetime, protocol.PeriodOf(24*time.Hour)))
}

// Today returns the day on which an order with no first day would start, or "" if the device cannot be sure of the date.
func (a Account) Today(zone *time.Location) (string, error) {
	return device.FromTable(a.Device, func(t *sales.Table) string {
		if !knowsDate(t) {
			return ""
		}
		return present(t).Std().In(zone).Format(time.DateOnly)
	})
}

func draftOrder(t *sales.Table, s sales.Schedule, zone *time.Location, others []sales.Standing) (sales.Standing, error) {
	order := sales.Standing{Schedule: s, Undated: s.First == ""}
	_, order.Zone = present(t).Std().In(zone).Zone()
	today := order.DateAt(present(t))
	order.First = cmp.Or(s.First, today)
	_, badFirst := time.Parse(time.DateOnly, order.First)
	_, badLast := time.Parse(time.DateOnly, cmp.Or(s.Last, today))
	switch _, known := sales.Intervals[s.Every]; {
	case device.CheckNote(s.Ref) != nil:
		return order, device.CheckNote(s.Ref)
	case !known:
		return order, protocol.Errorf(BadSchedule, "a standing order is paid every day, week, fortnight, month, quarter or year")
	case s.First == "" && !knowsDate(t):
		return order, protocol.Errorf(BadSchedule, "by its clock it is %s, and this device has long had no sync to confirm that; sync first, or give the order's first day", today)
	case badFirst != nil || badLast != nil:
		return order, protocol.Errorf(BadSchedule, "a date must be a real one, written like %s", today)
	case order.First < order.DateAt(t.Now): // a mistyped year would be paid all at once
		return order, protocol.Errorf(BadSchedule, "the first day must not be before today, %s; pay what is owed already as a plain payment", today)
	case order.Day(0) == "":
		return order, protocol.Errorf(BadSchedule, "the last day must not be before the first")
	}
	return order, checkRoom(order, others)
}

// checkRoom refuses one more order if the device's memo could not list them all.
func checkRoom(order sales.Standing, others []sales.Standing) error {
	const growth = 8 // bytes, as an order's payments are counted
	all := append(slices.DeleteFunc(slices.Clone(others), func(o sales.Standing) bool { return o.Legacy.Waits() }), order)
	for i := range all {
		all[i].Legacy = sales.Legacy{}
	}
	if len(all) > MaxStanding {
		return protocol.Errorf(protocol.TooLarge, "a device has at most %d standing orders; cancel one, or pay a batch instead", MaxStanding)
	} else if len(sales.ListOf(all, 0).Encode())+growth*len(all) > protocol.MaxMemoBytes {
		return protocol.Errorf(protocol.TooLarge, "the names and notes of this device's standing orders leave no room for another; cancel one, or pay a batch instead")
	}
	return nil
}

// dateOrders moves back to today any default first day that a clock which was ahead has given. It is for just after a sync, which has certified the date.
func (a Account) dateOrders() {
	orders, _ := a.Standing()
	for _, order := range orders {
		if !order.Undated {
			continue
		}
		_ = a.editStanding(order.ID, func(t *sales.Table, s *sales.Standing) { // or else the next sync does
			if today := s.DateAt(present(t)); s.Undated && today < s.First {
				usual := s.Wary == periodCovered(s, protocol.TimeOf(s.Start(s.First)))
				if s.First = today; usual {
					s.Wary = periodCovered(s, present(t))
				}
			}
			s.Undated = false
		})
	}
}

// Standing lists the device's standing orders, and those that the account's lost devices have left.
func (a Account) Standing() ([]sales.Standing, error) {
	orders, err := a.Device.StandingOrders()
	return slices.DeleteFunc(orders, func(s sales.Standing) bool { return s.Legacy.Stage == sales.Declined }), err
}

// CancelStanding ends one. What is due on it is not paid.
func (a Account) CancelStanding(id string) error {
	orders, err := a.Standing()
	if order := named(orders, id); order.Legacy.Stage != sales.Owned {
		err = a.decline(order)
	}
	if err != nil {
		return err
	}
	return a.editStanding(id, func(_ *sales.Table, s *sales.Standing) { *s = sales.Standing{} })
}

// named returns the order with an ID, whose case makes no difference, or else one with no ID.
func named(orders []sales.Standing, id string) sales.Standing {
	id = strings.ToLower(id)
	for _, s := range orders {
		if strings.ToLower(s.ID) == id {
			return s
		}
	}
	return sales.Standing{}
}

// ResumeStanding lets one go on after sales.NeedsReview, sales.Bounced or device.SeemsRepeated.
// The next sync takes over one that was a lost device's, unless another device has.
func (a Account) ResumeStanding(id string) error {
	orders, err := a.Standing()
	if order := named(orders, id); order.Legacy.Waits() {
		err = checkRoom(order, orders)
	}
	if err != nil {
		return err
	}
	return a.editStanding(id, (*sales.Table).Resume)
}

func (a Account) editStanding(id string, edit func(*sales.Table, *sales.Standing)) error {
	_, err := a.Device.EditStanding(id, func(t *sales.Table, order *sales.Standing) error {
		if order.ID == "" {
			return protocol.Errorf(UnknownStanding, "this device has no standing order %.100q; each is listed by the device that pays it", id)
		}
		edit(t, order)
		return nil
	})
	return err
}

// An Instalment is one payment of a standing order.
type Instalment struct {
	ID     string             `json:"id"` // the order's
	Day    string             `json:"day"`
	Seq    uint64             `json:"seq"`
	To     protocol.AccountID `json:"to"`
	Amount protocol.Amount    `json:"amount"`

	try         sales.Try
	triedBefore bool
	wary        protocol.Time // the order's, unless it has looked already
	found       *sales.Found  // what it then found
}

// AfterSync pays the standing orders that a sync has shown to be due, and has those payments confirmed. It adds what it learns to the
// sync's result. It returns the payments that did not come back.
// It does not fail: an order stays due if it cannot be paid, and the next sync hands over a payment that this one could not.
func (a Account) AfterSync(ctx context.Context, c *client.Client, r *client.Exchanged) (paid []Instalment) {
	if !r.Refilled {
		return nil
	}
	_ = a.inherit(ctx, c)
	defer func() { _ = a.ShareStanding(ctx, c) }() // once the payments are confirmed, so that one memo says it all
	if paid, _ = a.PayStanding(ctx, c); len(paid) == 0 {
		return nil
	}
	a.syncAgain(ctx, c, r)
	a.tellUnpaid()
	return slices.DeleteFunc(paid, func(one Instalment) bool { return a.Fates(device.Payment{Seq: one.Seq})[0].Problem() != nil })
}

// syncAgain adds a second sync to the result of one. If it fails, the first stands.
func (a Account) syncAgain(ctx context.Context, c *client.Client, r *client.Exchanged) {
	if then, _ := c.Exchange(ctx, a.Device, client.PlanSync(a.Device, client.Routine)); then.Refilled {
		then.Paid, then.Refused = append(r.Paid, then.Paid...), append(r.Refused, then.Refused...)
		then.Bills, then.HandedIn = append(r.Bills, then.Bills...), r.HandedIn+then.HandedIn
		*r = then
	} else if status, err := a.Device.Status(); err == nil {
		r.Synced.Status = status
	}
}

// Exchange is client.Client.Exchange, and also learns whether a standing order's day had come. The block of a sync
// just after midnight may be dated the day before, but any later block is dated after that sync.
func (a Account) Exchange(ctx context.Context, c *client.Client, plan client.Plan) (client.Exchanged, error) {
	r, err := c.Exchange(ctx, a.Device, plan)
	if r.Refilled {
		if a.dateOrders(); a.dayMayHaveCome() {
			a.syncAgain(ctx, c, &r)
		}
	}
	if err == nil && r.Account != nil && !r.Synced.Rush && !r.Crowded {
		a.fetchCorrected(ctx, c)
	}
	return r, err
}

// dayMayHaveCome has no error, since an order that cannot be read cannot be paid either.
func (a Account) dayMayHaveCome() bool {
	orders, _ := a.Standing()
	if len(orders) == 0 {
		return false
	}
	heard, _ := device.Peek(a.Device, func(t *sales.Table) protocol.Time { return t.Heard })
	return slices.ContainsFunc(orders, func(s sales.Standing) bool { return len(s.DueBy(heard.Add(client.TimeLag))) > len(s.DueBy(heard)) })
}

// tellUnpaid makes the events of the orders that could not be paid. If it fails, the next sync tries again.
func (a Account) tellUnpaid() {
	if orders, err := a.Standing(); err == nil {
		_ = a.edit(func(t *sales.Table) { t.TellUnpaid(orders) })
	}
}

// PayStanding pays each day of each standing order that has come, oldest first, and fetches any credit that it lacks.
// Only a certified time says that a day has come. An order keeps why it could not be paid.
func (a Account) PayStanding(ctx context.Context, c *client.Client) (paid []Instalment, _ error) {
	orders, err := a.Standing()
	if len(orders) == 0 {
		return nil, err
	}
	defer a.tellUnpaid()
	due, err := a.dueOf(orders)
	stuck := map[string]bool{}
	for _, one := range due {
		if stuck[one.ID] || ctx.Err() != nil {
			continue
		}
		if one.wary != 0 && a.fetchLike(ctx, c, &one) != nil {
			stuck[one.ID] = true // It cannot tell yet whether another device has paid.
			continue
		}
		pay := func() error { return a.payInstalment(&one, false) }
		refusal := pay()
		if client.DoesNotFit(refusal) && (!one.triedBefore || a.couldFetch(one.Amount)) {
			_, refusal = c.WithCredit(ctx, ctx, a.Device, one.Amount, pay)
		}
		if client.DoesNotFit(refusal) {
			refusal = a.payInstalment(&one, true)
		}
		if stuck[one.ID] = refusal != nil; one.Seq != 0 {
			paid = append(paid, one)
		}
	}
	return paid, err
}

// fetchLike reads the payments that an order's first may repeat.
func (a Account) fetchLike(ctx context.Context, c *client.Client, one *Instalment) error {
	asking, cancel := context.WithTimeout(ctx, stepPatience)
	defer cancel()
	now, err := c.Current(asking)
	if err != nil {
		return err
	}
	one.found, err = a.fetchSpends(ctx, c, now.Height, stepPatience, one.wary, func(e protocol.Entry) bool { return e.To == one.To })
	return err
}

// dueOf lists the payments that some orders are to make, oldest first.
func (a Account) dueOf(orders []sales.Standing) ([]Instalment, error) {
	due, err := device.Peek(a.Device, func(t *sales.Table) (due []Instalment) {
		for _, s := range orders {
			if s.Legacy.Stage != sales.Owned || s.Next == "" {
				continue
			}
			for n, try := range s.DueBy(t.Heard) {
				due = append(due, Instalment{ID: s.ID, Day: s.Day(try.Day), To: s.To, Amount: s.Amount, try: try, triedBefore: n == 0 && s.Why != protocol.OK})
				if n == 0 && s.Why == protocol.OK {
					due[len(due)-1].wary = s.Wary
				}
			}
		}
		return due
	})
	slices.SortStableFunc(due, func(a, b Instalment) int { return cmp.Compare(a.Day, b.Day) })
	return due, err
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
		ifNext := func(work func(*sales.Table, *sales.Standing)) error {
			return Account{d}.editStanding(one.ID, func(t *sales.Table, s *sales.Standing) {
				if s.Legacy.Stage == sales.Owned && s.Next == one.Day && s.To == one.To && s.Amount == one.Amount {
					work(t, s)
				}
			})
		}
		var bills []device.Bill
		var waitsFor protocol.Code
		var outdated bool
		refusal = ifNext(func(t *sales.Table, s *sales.Standing) {
			but := t.Device
			if outdated = !t.Heed(one.found); outdated || t.SkipPaid(s) {
				return
			} else if s.Legacy.Device != 0 { // The member may have paid by hand meanwhile.
				but = 0
			}
			if bills = []device.Bill{{To: s.To, Amount: s.Amount, Ref: s.Ref}}; !t.Vouched(s) {
				waitsFor = sales.NeedsReview
			} else if s.Why == device.SeemsRepeated || paidLike(t, s, s.Wary, but) != nil {
				waitsFor = device.SeemsRepeated
			}
		})
		if outdated {
			refusal = errUnchecked // the next sync looks again
		}
		if refusal != nil || bills == nil {
			return
		} else if refusal = protocol.Errorf(waitsFor, "the order must be reviewed"); waitsFor == protocol.OK {
			refusal = one.pay(d, bills)
		}
		if refusal == nil {
			refusal = ifNext(func(_ *sales.Table, s *sales.Standing) { s.Paid(one.try) })
		} else if lastTry || !client.DoesNotFit(refusal) {
			refusal = errors.Join(refusal, ifNext(func(_ *sales.Table, s *sales.Standing) { s.Failed(protocol.CodeOf(refusal)) }))
		}
	})
	if _, saved, _ := a.Device.PaidAs(one.name()); !saved { // the turn that made it may have failed
		one.Seq = 0
	}
	return refusal
}

// name is made of the payment's order, payee and day, and of how many before it came back.
func (one *Instalment) name() device.Name {
	name := sales.PaymentName(one.ID, one.To, one.Day)
	if one.try.Earlier > 0 {
		name += fmt.Sprint(" ", one.try.Earlier)
	}
	return device.Name{Text: name, Uncased: true}
}

func (one *Instalment) pay(d *device.Device, bills []device.Bill) error {
	earlier, found, err := d.PaidAs(one.name())
	switch code := protocol.CodeOf(err); {
	case code == device.Bounced: // an earlier order of this name made it
		one.try.Earlier++
		return one.pay(d, bills)
	case found && err == nil, code == device.NameUsed: // that day is paid, by an earlier order of this name or by a program that then died
		one.try.Seq = earlier.Seq
		return nil
	case err != nil:
		return err
	}
	saved, err := d.PayBatch(one.name().Text, bills)
	if err == nil {
		one.Seq, one.try.Seq = saved.Payments[0].Seq, saved.Payments[0].Seq
	}
	return err
}
