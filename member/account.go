// Package member is all that a member does with one device: asking for payments, paying, taking receipts, refunding,
// looking through sales and syncing. The command line and the wallet only show its results.
//
// It remembers nothing between calls, so any number of programs may share a device. After a write by any of them, ask again.
package member

import (
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// An Account is a member's account, as one device has it. It is safe for concurrent use.
type Account struct{ Device *device.Device }

// A Summary is what the first screen says of the account's money. Making it reads no payment but the device's own latest.
type Summary struct {
	Heard sales.Heard
	// Balance is the last that is known, less what this device has paid since.
	Balance protocol.Amount
	// Arriving is on good receipts. It is counted apart, because it cannot be spent yet.
	Arriving protocol.Amount
	// Lacks says that older payments are still to be fetched, and Behind that the newest may be missing until a sync reads them.
	Lacks, Behind bool
	// Since is 0 if the device keeps the whole history. Otherwise only the nodes have all that was confirmed up to then.
	Since protocol.Time
	// Standing has the device's standing orders.
	Standing []sales.Standing
	// Catching says how far it has got, if it Lacks.
	Catching *sales.Catching
}

// Summary needs no network.
func (a Account) Summary() (Summary, error) {
	orders, err := a.Standing()
	if err != nil {
		return Summary{}, err
	}
	return device.FromTable(a.Device, func(t *sales.Table) Summary {
		heard := t.LastHeard()
		return Summary{heard, t.Balance(heard), t.Arriving, t.Lacks(), t.Behind != 0, t.Floor.At, orders, t.Catching()}
	})
}

// A Lag says what a device lacks of the account's history. It is zero if the device has all that its last sync told of.
type Lag struct {
	Behind  bool            `json:"behind,omitzero"`
	History *sales.Catching `json:"history,omitzero"` // nil if only the newest lines may be missing
}

// Lag needs no network.
func (a Account) Lag() (Lag, error) {
	return device.Peek(a.Device, func(t *sales.Table) Lag { return Lag{t.Behind != 0 || t.Lacks(), t.Catching()} })
}

// NameOf returns an account's attested name, or "" if the device has not heard it.
func (a Account) NameOf(account protocol.AccountID) string {
	name, _ := device.FromTable(a.Device, func(t *sales.Table) string { return t.NameOf(account) })
	return name
}

func (a Account) edit(work func(*sales.Table)) error { return a.Device.Edit(work) }

// oldLines bounds how much one Sync fetches of the history from before the device's first.
const oldLines = 10_000

// Sync is all that needs signal: it carries out a plan, such as client.PlanSync makes, and then fetches lines until the device has all that has happened since its last sync.
func (a Account) Sync(ctx context.Context, c *client.Client, plan client.Plan) (client.Exchanged, error) {
	r, err := a.Exchange(ctx, c, plan)
	for recent := -1; err == nil && r.Lines > 0 && r.Account != nil && r.Quiet; {
		var catching *sales.Catching
		var news bool
		unread := a.Device.Table(func(t *sales.Table) error {
			catching, news = t.Catching(), t.LacksNews()
			return nil
		})
		if unread != nil || catching == nil {
			return r, unread
		} else if !news && recent < 0 {
			recent = catching.Fetched // the rest are old
		} else if !news && catching.Fetched-recent >= oldLines {
			break
		}
		if plan.Filling != nil {
			plan.Filling(*catching)
		}
		var paid []sales.PaidBill
		paid, err = c.Fill(ctx, a.Device)
		r.Bills = append(r.Bills, paid...)
	}
	return r, err
}
