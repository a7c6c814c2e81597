package main

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// refresh syncs the session's device, and keeps what it hears of the account in the device's folder.
func (s *session) refresh(why client.Reason, keeps *client.Appointment) (client.Exchanged, error) {
	plan := client.Plan{Why: why, Keeps: keeps, Lines: recentPayments, Till: true, Card: true, Behind: showBacklog()}
	show := showLines()
	plan.Filling = func(c sales.Catching) { show(c.Fetched, c.BackTo) }
	r, err := member.Account{Device: s.device}.Sync(s.ctx, s.Client, plan)
	if !r.Refilled {
		err = withBacklog(err, s.device)
	}
	if err != nil && (r.Refilled || r.Account != nil) {
		slog.Warn("the device synced, but its history and bills may not be up to date", "error", err)
	}
	return r, err
}

func (s *session) readAccount() (*protocol.AccountView, error) {
	if s.device == nil || s.account != s.device.Identity().Account {
		return s.reader().Account(s.ctx, s.account)
	}
	return s.KeepAccount(s.ctx, s.device)
}

// ago gives a time with its age.
func ago(t protocol.Time) string {
	age := max(0, time.Since(t.Std()))
	words := counted(int(age.Minutes()), "minute")
	if age >= 48*time.Hour {
		words = counted(int(age.Hours()/24), "day")
	} else if age >= 2*time.Hour {
		words = counted(int(age.Hours()), "hour")
	}
	return fmt.Sprintf("%s (%s ago)", when(t.Std()), words)
}

// explainGap adds to a refusal where the rest of the credit was last seen, and the ways to pay all the same.
func explainGap(refusal error, d *device.Device, amount protocol.Amount, fetched bool) error {
	status, err := d.Status()
	heard, _ := d.LastHeard() // the refusal stands without it
	view := heard.Account
	gap := client.GapOf(status, view, amount, time.Now())
	cause, _, _ := strings.Cut(refusal.Error(), ";")
	if state, cure := stoppage(view); state != "" && len(gap.Others) == 0 {
		return cli.Errorf(protocol.CodeOf(refusal), "%s; as of %s, the account was %s, and got no refills; %s", cause, ago(gap.AsOf), state, cure)
	} else if err != nil || gap.Free == 0 && len(gap.Others) == 0 && gap.TiedUp == 0 {
		return refusal
	}
	if status.Expired {
		cause = refusal.Error() // keep the advice to sync, which must come first
	}
	if self, found := client.DeviceIn(view, status.Device); found && self.Cap < amount {
		return cli.Errorf(protocol.CodeOf(refusal), "%s; its cap is %s a day, so pay from another device, or raise that with `tallyline device cap`", cause, self.Cap)
	}
	var places []string
	for _, other := range gap.Others {
		places = append(places, fmt.Sprintf("device %d (%s) had %s", other.Device, other.Name, other.Escrow))
	}
	if gap.Free > 0 {
		places = append(places, fmt.Sprintf("%s was on no device", gap.Free))
	}
	if gap.TiedUp > 0 {
		places = append(places, fmt.Sprintf("%s was tied up on lost or expired devices", gap.TiedUp))
	}
	ways := waysToPay(gap, fetched)
	if client.CouldBeMain(status, view) {
		ways += "; if you pay mostly from this device, `tallyline device main` and `sync --want auto` give it a larger share"
	}
	return cli.Errorf(protocol.CodeOf(refusal), "%s; as of %s, %s; %s", cause, ago(gap.AsOf), strings.Join(places, ", "), ways)
}

// stoppage says what keeps all of an account's devices from its credit, if anything does, and how to end that.
func stoppage(view *protocol.AccountView) (state, cure string) {
	switch {
	case view == nil:
	case view.Closed:
		return "closed", "ask the stewards"
	case view.Suspended:
		return "suspended", "ask the stewards, and then sync"
	case view.Paused:
		return "paused", "see `tallyline account resume`, and then sync"
	}
	return "", ""
}

// waysToPay advises only what would have been enough. fetched says that the committee has just answered a fetch.
func waysToPay(gap client.Gap, fetched bool) string {
	var elsewhere protocol.Amount
	for _, other := range gap.Others {
		elsewhere += other.Escrow
	}
	var ways []string
	// A part is not advised if one device could pay it all, as that one might then do so from the old request.
	if gap.Missing > 0 && elsewhere >= gap.Missing && gap.Fits > 0 && gap.Others[0].Escrow < gap.Fits+gap.Missing {
		ways = append(ways, fmt.Sprintf("pay %s here with --part and %s from another device", gap.Fits, gap.Missing))
	} else if elsewhere >= gap.Missing {
		ways = append(ways, "pay from another device")
	}
	switch {
	case gap.Free >= gap.Missing && fetched:
		ways = append(ways, "look in `tallyline balance` for a cap or an order that keeps the free credit from this device")
	case gap.Free >= gap.Missing:
		ways = append(ways, "use --fetch where there is signal")
	case len(ways) > 0:
	case elsewhere+gap.Free >= gap.Missing:
		return "where there is signal, `surrender` on the others and use --fetch"
	case elsewhere+gap.Free+gap.TiedUp >= gap.Missing:
		return "it needs credit that is tied up, and `tallyline balance` says how that comes back"
	default:
		return "even together that was too little"
	}
	return strings.Join(ways, ", or ")
}
