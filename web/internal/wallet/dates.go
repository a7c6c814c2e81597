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

func (w *Wallet) isNow(date int64) bool {
	return w.config.Now().Sub(time.UnixMilli(date)).Abs() <= device.ShowWithin.Std()
}

// keepDate notes that the till has taken a payment now. Its payer's date, in milliseconds, stands if it says the same.
// It is noted even then, or a payment that is confirmed late would pass for one with a wrong date.
func (w *Wallet) keepDate(id string, payersDate int64) error {
	now := w.config.Now()
	if w.isNow(payersDate) {
		now = time.UnixMilli(payersDate)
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
