package device

import (
	"cmp"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Receive checks a receipt's text with no network, and keeps it until the
// payment settles: as Saved if it is good, or as Pending if there is no telling. It adds up no bill.
func (d *Device) Receive(text string) (Received, error) {
	receipt, err := d.ReadReceipt(strings.NewReader(text))
	if err != nil {
		return Received{}, err
	}
	taken, err := d.Take(receipt, nil)
	return taken.Received, err
}

// Take is Receive for what ReadReceipt returns, at a counter. One transaction keeps the receipt and adds up its bill.
func (d *Device) Take(receipt *protocol.Receipt, at *sales.Counter) (sales.Taken, error) {
	return get(d, func() (taken sales.Taken, _ error) {
		checked, err := d.check(receipt)
		if err != nil {
			return taken, err
		} else if d.old != nil { // its seller may have just made room
			d.old.failure = nil
		}
		var refusal error
		err = d.edit(func(t *sales.Table) {
			checked.Found.Add(sales.OtherTill, !d.takes(t, receipt))
			taken, refusal = t.Take(checked, at)
		})
		if err = cmp.Or(err, refusal); err == nil && taken.Bill != nil {
			d.askForRest(taken.Bill)
		}
		return taken, err
	})
}

// check verifies a receipt, and finds all that speaks against it but for what is in the table.
func (d *Device) check(receipt *protocol.Receipt) (c sales.Checked, _ error) {
	if err := d.enrolled(); err != nil {
		return c, err
	}
	_ = d.follow(receipt.Handovers) // VerifyReceipt says what is wrong with them, if anything
	_, expires, err := d.roster.VerifyReceipt(receipt)
	if c = (sales.Checked{Receipt: receipt, Found: unverifiable[protocol.CodeOf(err)]}); err != nil && c.Found == 0 {
		return c, err
	} else if o := receipt.Grant.Outcome; err == nil && o.Epoch == d.roster.Epoch() { // A retired committee's keys could date anything.
		d.hear(o.Time)
	}
	grant, stall := receipt.Grant.Result.Standing, d.ownStall()
	age := protocol.Period(d.ledgerTime() - receipt.Grant.WonBy())
	c.Found.Add(sales.GrantOver, err == nil && d.ledgerTime() >= expires)
	c.Found.Add(sales.TillCopied, d.Life&copied != 0)
	c.Found.Add(sales.TillDropped, d.Life&dropped != 0)
	c.Found.Add(sales.PayeeNewer, grant.Accounts <= d.Account && !d.asked(receipt.Payment.Entry.Ref))
	c.Found.Add(sales.BeyondTerms, stall.Terms.Nothing || stall.Terms.Age > 0 && age > stall.Terms.Age+ShowWithin)
	for _, stopped := range stall.stopped {
		barred := slices.Contains(stopped.Barred, grant.Device)
		c.Barred = c.Barred || barred && d.knowsStopped()
		c.Found.Add(sales.BarOffPath, barred && !d.knowsStopped())
		c.Found.Add(sales.PayerGone, slices.Contains(stopped.Lost, grant.Device))
	}
	c.Most = stall.Terms.Most
	return c, nil
}

// unverifiable has the refusals of Roster.VerifyReceipt that an honest payer's receipt can meet.
var unverifiable = map[protocol.Code]sales.Findings{
	protocol.UnknownCommittee: sales.LaterCommittee, protocol.NewerVersion: sales.LaterVersion, protocol.RolledBackGrant: sales.GrantOffPath,
}

// takes reports whether a receipt is for this device to call good. A receipt can be shown at each of them.
func (d *Device) takes(t *sales.Table, receipt *protocol.Receipt) bool {
	payment := &receipt.Payment.Entry
	if d.config.Light {
		return !sales.NamesTill(payment.Ref) || sales.TillOf(payment.Ref) == d.Device
	} else if till := sales.NamedIn(payment); till != 0 {
		return till == d.Device
	}
	// The entry says whose turn it is in, since it can be shown with any later grant. The grant proves that this time has come,
	// so no device has called good what is in the turn of one that came after it.
	return d.Life&lost == 0 && d.hasTurn(d.ownTurns().Takes, payment.GrantedAt, t.LastHeard().Account) && payment.GrantedAt <= receipt.Grant.Outcome.Time
}

// Collect adds up one of the account's own bills, as sales.Table.Collect does, and makes the request for the rest.
func (d *Device) Collect(ref string, asked protocol.Amount) (sales.Collected, error) {
	return get(d, func() (c sales.Collected, _ error) {
		err := d.edit(func(t *sales.Table) { c = t.Collect(ref, asked) })
		d.askForRest(&c)
		return c, err
	})
}

// askForRest leaves Rest empty if the device may ask for no payment.
func (d *Device) askForRest(c *sales.Collected) {
	if c.Due == 0 {
		return
	}
	// If it did not fit, its payer would take it for the request that it has paid. If it named another till, both would call it good.
	if _, fits := sales.WithDue(c.Ref, c.Due, c.Round); !fits || sales.TillOf(c.Ref) != d.Device {
		c.Ref, c.Round = d.newRef(), 0
	}
	if rest, err := d.singleInvoice(c.Ref, c.Due, c.Round, d.ledgerTime()); err == nil {
		c.Rest = rest
	}
}
