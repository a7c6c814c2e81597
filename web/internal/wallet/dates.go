package wallet

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A payment carries only its payer's date, which may be wrong. So that a day's takings are that day's, a payment
// to this account is dated by the till that took it, and on other devices by the ledger if the payer's date cannot be true.

func dateKey(id string, payersDate int64) string { return fmt.Sprint(id, "@", payersDate) }

// keepDate notes that the till has taken a payment now, unless its payer's date, in milliseconds, says the same.
func (w *Wallet) keepDate(id string, payersDate int64) error {
	now := w.config.Now()
	if now.Sub(time.UnixMilli(payersDate)).Abs() <= device.ShowWithin.Std() {
		return nil
	}
	return w.unlessDamage(w.dates.Set(dateKey(id, payersDate), fmt.Sprint(now.UnixMilli())))
}

// dateOf returns the date of an incoming payment, in milliseconds.
func (m *merger) dateOf(p *Payment) int64 {
	if len(m.dates) > 0 {
		if taken, err := strconv.ParseInt(m.dates[dateKey(p.ID, p.PayersDate)], 10, 64); err == nil {
			return taken
		}
	}
	// An honest payment is seldom confirmed later than two lifetimes of a grant, and never before it is made.
	if late := protocol.Period(int64(p.confirmed) - p.PayersDate); p.confirmed != 0 && (late < -device.ShowWithin || late > 2*m.lifetime) {
		m.redated[p.line] = int64(p.confirmed)
	}
	return cmp.Or(m.redated[p.line], p.PayersDate) // a receipt, which comes after its line, must fall on the same day
}
