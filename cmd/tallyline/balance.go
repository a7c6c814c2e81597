package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

func balanceCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "balance --device DIR",
		Short: "Show the account, and how much of its credit each device has",
		Long: `Show the account as the committee has it, and for each device the
credit that is set aside for it, with the reason and the dates.

Payments that no device has synced yet are not in it. The recovery key, a
bookkeeper's or a steward's can read it too.`,
		Args: cobra.NoArgs,
	}, byMember|byBookkeeper|byStewards|onAccount, func(s *session, _ []string) (cli.Result, error) {
		view, err := s.readAccount()
		if err != nil {
			return nil, err
		}
		if view.SalesOnly {
			return nil, cli.Errorf(protocol.NotAllowed, "a till for staff sees only sales and their refunds; ask on another device, or with the recovery key")
		}
		if s.device == nil {
			return balanceOf(view, 0), nil
		}
		return balanceOf(view, s.device.Identity().Device), nil
	})
}

type balance struct {
	*protocol.AccountView
	TiedUp client.TiedUp `json:"tied_up,omitzero"`
	own    protocol.DeviceID
}

func balanceOf(view *protocol.AccountView, own protocol.DeviceID) balance {
	return balance{view, client.TiedUpIn(view), own}
}

func (b balance) Text(w io.Writer) {
	fmt.Fprintf(w, "%s, account %s\n\n", b.Name, b.Account)
	table(w, func(row row) {
		row("  Balance", money(b.Balance))
		if row("+ Credit limit", money(b.SetLimit)); b.BeyondLimit() > 0 {
			row("+ Still out above it", money(b.BeyondLimit()))
		}
		row("- On devices", money(b.Escrow))
		row("= Free", money(b.Free))
	})
	if len(b.Devices) > 0 {
		fmt.Fprintln(w)
		b.printDevices(w)
	}
	if b.Bookkeeper {
		fmt.Fprintln(w, "\nA bookkeeper's key can read this account.")
	}
	for _, remark := range b.remarks() {
		fmt.Fprintf(w, "\n%s\n", remark)
	}
}

func (b balance) printDevices(w io.Writer) {
	table(w, func(row row) {
		row("DEVICE", "NAME", "       HAS", "WHY, AND UNTIL WHEN")
		for _, d := range b.Devices {
			number := fmt.Sprint(d.Device)
			if d.Device == b.own {
				number += " (this)"
			}
			row(number, d.Name, money(d.Escrow), b.explain(d))
		}
	})
}

// explain says why a device has what it has.
func (b balance) explain(d protocol.DeviceView) string {
	var why []string
	if d.Lost {
		why = append(why, "lost or retired")
	}
	if d.Barred != protocol.OK {
		why = append(why, fmt.Sprintf("barred (%s)", d.Barred))
	}
	if d.Owed > 0 {
		why = append(why, fmt.Sprintf("its payees are waiting for %s, starting with payment %d:%d", d.Owed, d.Device, d.Tip+1))
	}
	if d.GivenBack > 0 {
		why = append(why, fmt.Sprintf("its key can still draw %s that it gave back", d.GivenBack))
	}
	switch expires := when(d.Expires.Std()); {
	case d.Escrow == 0:
		why = append(why, "no grant")
	case !d.Held:
		why = append(why, "can pay it until "+expires)
	case d.Claimable > b.Time:
		why = append(why, fmt.Sprintf("held since %s; its claim window ends %s", expires, when(d.Claimable.Std())))
	default:
		why = append(why, fmt.Sprintf("held since %s; its claim window is over", expires))
	}
	if d.Main {
		why = append(why, "the main device")
	}
	if d.Want > 0 && !d.Lost {
		why = append(why, "asks to carry "+d.Want.String())
	}
	if d.CapPending() {
		why = append(why, fmt.Sprintf("its cap of %s a day is pending until it syncs, so it can still pay up to %s", d.Cap, d.Escrow))
	} else if d.Cap != protocol.MaxAmount {
		why = append(why, "capped at "+d.Cap.String()+" a day")
	}
	return strings.Join(why, "; ")
}

func (b balance) remarks() (remarks []string) {
	add := func(applies bool, format string, args ...any) {
		if applies {
			remarks = append(remarks, fmt.Sprintf(format, args...))
		}
	}
	add(b.TiedUp.Amount > 0, "%s is tied up on devices that are lost or expired, and may have made payments that nobody\n"+
		"has heard of yet. What such a device has not spent comes back if it ever syncs.\n%s", b.TiedUp.Amount, b.prospects())
	add(b.Advanced > 0, "%s of the balance is an advance from the cooperative. It is paid back out of free credit\n"+
		"once it is no longer held.", b.Advanced)
	add(b.BeyondLimit() > 0, "%s more than the limit is still out, from before the stewards lowered it. That falls as the\n"+
		"devices sync and give credit back, and as the account is paid.", b.BeyondLimit())
	add(b.Paused, "Refills are paused. Lift the pause with `tallyline account resume` and the recovery key.")
	add(b.DuesOwed > 0, "%s of dues is owed. It is taken from free credit, ahead of any refill.", b.DuesOwed)
	add(b.Vacant, "An accepted loss has left this number vacant, and payments to it are held. `account open --number` gives it back to its member.")
	add(b.Closed && !b.Vacant, "The stewards have closed the account: its devices get no refills. Payments to it still arrive.")
	add(b.Suspended && !b.Closed, "The stewards have suspended the account: its devices get no refills.")
	return remarks
}

// prospects says what the reserve will do about credit that is tied up.
func (b balance) prospects() string {
	var text []string
	if t := b.TiedUp; t.Advance > 0 {
		text = append(text, fmt.Sprintf("From %s the cooperative advances up to %s against it, when another device runs short:\n"+
			"use `sync --want` or `pay --fetch`.", when(t.From.Std()), t.Advance))
	}
	switch {
	case b.TiedUp.Bound == client.ByCap:
		text = append(text, fmt.Sprintf("This account's advances are capped at %s; only the stewards can allow more.", b.AdvanceCap))
	case b.TiedUp.Bound == client.ByReserve && b.TiedUp.Advance > 0:
		text = append(text, "That is all that the cooperative can still lend.")
	case b.TiedUp.Bound == client.ByReserve:
		text = append(text, "The cooperative has nothing to lend, so there is no other way back unless the stewards raise its lending limit.")
	}
	return strings.Join(text, "\n")
}
