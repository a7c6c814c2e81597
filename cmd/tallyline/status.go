package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// status is where a device stands, as far as it knows.
type status struct {
	Account   protocol.AccountID `json:"account"`
	Device    protocol.DeviceID  `json:"device"`
	Saved     uint64             `json:"saved"`
	Confirmed uint64             `json:"confirmed"`
	Remaining protocol.Amount    `json:"remaining"`
	Expires   *time.Time         `json:"expires"` // null without a grant
	Expired   bool               `json:"expired"`
	Waiting   int                `json:"receipts_waiting"`
	Stopped   protocol.Code      `json:"stopped,omitzero"`
	Want      *protocol.Amount   `json:"want,omitzero"` // missing if it is automatic
	Online    bool               `json:"online,omitzero"`

	MayHaveExpired bool `json:"may_have_expired,omitzero"`
	SlowHours      int  `json:"clock_slow_hours,omitzero"`
	Outdated       bool `json:"outdated,omitzero"`
	notices

	stop error
}

func statusOf(s device.Status) status {
	view := status{
		Account: s.Account, Device: s.Device, Saved: s.Saved, Confirmed: s.Confirmed,
		Remaining: s.Remaining, Expired: s.Expired, Waiting: s.Waiting, Stopped: s.Stopped, Online: s.Online,
		MayHaveExpired: s.MayHaveExpired, SlowHours: int(s.Slow.Hours()), Outdated: s.Outdated, stop: s.Stop(),
	}
	if s.Want != device.Automatic {
		view.Want = &s.Want
	}
	if !s.Expires.IsZero() {
		view.Expires = new(s.Expires.UTC().Truncate(time.Second))
	}
	return view
}

func (s status) grant() string {
	switch {
	case s.Stopped != protocol.OK:
		return fmt.Sprintf("It pays no more: %v.", s.stop)
	case s.Expires == nil:
		return "This device has no grant; a sync asks for one."
	case s.Expired:
		return "This device's grant has expired; sync to renew it."
	}
	text := fmt.Sprintf("This device can pay %s, until %s.", s.Remaining, when(*s.Expires))
	if s.Outdated {
		text += " The ledger has newer rules than this Tallyline knows; update it when you can, and keep this device's folder."
	}
	if s.MayHaveExpired {
		text += " But its clock has been wrong, so the grant may have expired, and payees may keep its receipts as pending; sync."
	} else if s.SlowHours > 0 {
		text += fmt.Sprintf(" Its clock is %s behind the committee's; put it right, or it may not know when its grant expires.", counted(s.SlowHours, "hour"))
	}
	return text
}

func (s status) Text(w io.Writer) {
	if s.Device == 0 {
		fmt.Fprintln(w, "This device is on no account yet.")
		return
	}
	fmt.Fprintf(w, "Device %d of account %s.\n%s\n", s.Device, s.Account, s.grant())
	if s.Want != nil {
		fmt.Fprintf(w, "It is set to carry %s; `sync --want auto` sets that back to automatic.\n", *s.Want)
	} else if s.Online {
		fmt.Fprintln(w, "It nearly always has signal, so it carries little; `pay --fetch` gets the rest.")
	}
	if s.Saved > s.Confirmed {
		fmt.Fprintf(w, "Its log is saved up to entry %d, and confirmed up to entry %d.\n", s.Saved, s.Confirmed)
	}
	if s.Waiting > 0 {
		fmt.Fprintf(w, "Waiting to be confirmed: %s that it was given.\n", counted(s.Waiting, "receipt"))
	}
}

// fullStatus adds what the device last heard of its account.
type fullStatus struct {
	status
	LastSeen *protocol.AccountView `json:"last_seen,omitzero"`
}

func (s fullStatus) Text(w io.Writer) {
	if s.status.Text(w); s.LastSeen != nil {
		fmt.Fprintf(w, "\nAs of %s, %s was on no device, and:\n", ago(s.LastSeen.Time), s.LastSeen.Free)
		balanceOf(s.LastSeen, s.Device).printDevices(w)
	}
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --device DIR",
		Short: "Show what this device can pay and until when, and where the rest was last seen",
		Args:  cobra.NoArgs,
	}
	return offline(cmd, func(d *device.Device, _ []string) (cli.Result, error) {
		s, err := d.Status()
		heard, _ := d.LastHeard() // the device's own status does not need it
		full := fullStatus{statusOf(s), heard.Account}
		if s.Stopped == protocol.Lost || heard.Account != nil && heard.Account.SalesOnly {
			full.LastSeen = nil
		}
		full.notices = noticesOf(d)
		return full, err
	})
}

type payments struct {
	Made     []device.Payment  `json:"made"`
	Received []device.Received `json:"received"`
	Owed     []sales.OpenBill  `json:"owed,omitempty"`
	Overpaid []sales.OpenBill  `json:"overpaid,omitempty"`
	Paid     []sales.PaidBill  `json:"bills_paid,omitempty"`
	Behind   bool              `json:"behind,omitzero"` // as in member.Summary
	History  *sales.Catching   `json:"history,omitzero"`
	notices
	device protocol.DeviceID
	lost   bool
}

func paymentsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "payments --device DIR",
		Short: "List this device's recent payments and receipts: saved, pending, confirmed or refused",
		Args:  cobra.NoArgs,
	}
	return offline(cmd, func(d *device.Device, _ []string) (cli.Result, error) {
		made, madeErr := d.Payments()
		p := payments{Made: orEmpty(made), notices: noticesOf(d), device: d.Identity().Device}
		open, err := device.FromTable(d, func(t *sales.Table) []sales.OpenBill {
			p.Received, p.Paid = orEmpty(spelt(t.Receipts())), t.PaidBills()
			p.Behind, p.History = t.Behind != 0 || t.LacksNews(), t.Catching()
			return t.OpenBills()
		})
		status, _ := d.Status() // only for the wording
		p.lost = status.Stopped == protocol.Lost
		for i := range p.Made {
			p.Made[i].Entry = p.Made[i].Spelt()
		}
		for _, bill := range open {
			if bill.Excess > 0 {
				p.Overpaid = append(p.Overpaid, bill)
			} else {
				p.Owed = append(p.Owed, bill)
			}
		}
		return p, cmp.Or(madeErr, err)
	})
}

// orEmpty makes a list [] in JSON, rather than null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

func (p payments) Text(w io.Writer) {
	if p.lost {
		fmt.Fprintln(w, "This device is lost or retired, so it is no longer told of the account's payments.")
	} else if p.History != nil {
		printCatching(w, p.History)
	} else if p.Behind {
		fmt.Fprintln(w, "History incomplete: the newest payments may be missing, so a paid bill may seem owed, and one paid twice may not show. `tallyline sync --hand-in` fetches them.")
	}
	if len(p.Made)+len(p.Received)+len(p.Owed)+len(p.Overpaid)+len(p.Paid) == 0 {
		fmt.Fprintln(w, "This device has made and received no payments lately.")
		return
	}
	table(w, func(row row) {
		row("PAYMENT", "TIME", "    AMOUNT", "WITH", "STATE", "REFERENCE")
		for _, m := range p.Made {
			id := protocol.SpendID{Device: p.device, Seq: m.Seq}
			row(spendName(id), when(time.Unix(m.Time, 0)), money(-m.Amount), accountName(m.To), m.Progress, note(m.Ref, m.Refund))
		}
		for _, r := range p.Received {
			row(spendName(r.SpendID), when(time.Unix(r.Time, 0)), money(r.Amount), r.From, r.Progress, note(r.Ref, r.Refund))
		}
	})
	for _, m := range p.Made {
		if problem := m.Problem(); problem != nil {
			fmt.Fprintf(w, "Not paid: %v.\n", problem)
		}
	}
	for _, r := range p.Received {
		if problem := r.Problem(); problem != nil {
			fmt.Fprintf(w, "Refused: %v.\n", problem)
		}
		if r.Why == device.ConfirmedBeforeLoss && r.NeedsPayer {
			fmt.Fprintf(w, "Payment %s: %v.\n", spendName(r.SpendID), r.Doubt())
		} else if delay := r.Delay(); delay != nil {
			fmt.Fprintf(w, "Payment %s: %v.\n", spendName(r.SpendID), delay)
		}
		if r.Progress != device.Confirmed {
			fmt.Fprintf(w, "If the stewards ask, the receipt number of %s for %s is %s.\n", spendName(r.SpendID), r.Amount, r.Claim())
		}
	}
	printPaidBills(w, p.Paid)
	for _, bill := range p.Owed {
		fmt.Fprintf(w, "Still owed on %s: %s.\n", bill.Ref, bill.Due)
	}
	for _, bill := range p.Overpaid {
		fmt.Fprintf(w, "Paid more than once, and %s too much: %s. Check what you asked for; `tallyline statement` lists its payments, and `tallyline refund` pays one back.\n", bill.Excess, bill.Ref)
	}
}

func printPaidBills(w io.Writer, bills []sales.PaidBill) {
	for _, bill := range bills {
		what := "Request " + bill.Ref
		if bill.ID != "" {
			what = "Bill " + bill.ID
		}
		fmt.Fprintf(w, "%s is paid: %s, by payment %s.\n", what, bill.Paid, strings.Join(bill.Payments, " and "))
		if bill.Repeated {
			fmt.Fprintln(w, "An earlier sync may have said so, so count it once.")
		}
	}
}
