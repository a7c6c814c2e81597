package main

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func standingCommands() *cobra.Command {
	return cli.Group("standing", "Add, list and cancel this device's standing orders, such as rent", addStandingCommand(),
		editStandingCommand("list --device DIR", "List this device's standing orders", nil),
		editStandingCommand("cancel --device DIR NAME", "End a standing order; what is due on it is not paid", member.Account.CancelStanding),
		editStandingCommand("resume --device DIR NAME", "Let a standing order go on, once you have reviewed it", member.Account.ResumeStanding))
}

func addStandingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --device DIR --id NAME --every PERIOD ACCOUNT AMOUNT",
		Short: "Have this device pay the same amount again and again",
		Long: `Have this device pay the same amount again and again.

Each payment is made by this device's first sync on or after its day, and only once.
No other device knows of the order, so run "tallyline sync" daily, or "tallyline serve".`,
		Example: `  tallyline standing add --device office --id rent --every month --first 2027-02-01 --ref "rent of the barn" 10000287 450`,
		Args:    cobra.ExactArgs(2),
	}
	var s sales.Schedule
	cmd.Flags().StringVar(&s.ID, "id", "", "your own `NAME` for it")
	cmd.Flags().StringVar(&s.Every, "every", "", "the `PERIOD`: day, week, fortnight, month, quarter or year")
	cmd.Flags().StringVar(&s.First, "first", "", "the `DATE` of the first payment, like 2027-02-01 (default today)")
	cmd.Flags().StringVar(&s.Last, "last", "", "pay for no `DATE` after this one")
	cmd.Flags().StringVar(&s.Ref, "ref", "", "a short `TEXT` for both statements")
	// --anyway is off so that an order that is set up again does not pay a period twice. Turn it on for a second, equal debt.
	anyway := cmd.Flags().Bool("anyway", false, "add it even if an equal order, or a recent payment, seems to cover its first period")
	cli.Require(cmd, "id", "every")
	return offline(cmd, func(d *device.Device, args []string) (_ cli.Result, err error) {
		if s.To, err = protocol.ParseAccount(args[0]); err != nil {
			return nil, err
		} else if s.Amount, err = protocol.ParseAmount(args[1]); err != nil {
			return nil, err
		}
		own := member.Account{Device: d}
		var added standingAdded
		add := own.Order
		if *anyway {
			add = own.OrderAnyway
		}
		if added.Standing, added.Repeated, err = add(s, time.Local); protocol.CodeOf(err) == device.SeemsRepeated {
			return nil, fmt.Errorf("%w; start this order later with --first, or give --anyway if both are owed", err)
		} else if err == nil && !added.Repeated {
			if earlier := own.OrderRepeats(added.Schedule, time.Local); earlier != nil {
				added.PaidLately = earlier.ID
			}
		}
		return added, err
	})
}

type standingAdded struct {
	sales.Standing
	Repeated   bool   `json:"repeated,omitzero"`
	PaidLately string `json:"paid_lately,omitzero"` // the payment that its first seems to repeat
}

func (s standingAdded) Text(w io.Writer) {
	if s.Repeated {
		fmt.Fprintln(w, "This device has that standing order already. Nothing was added.")
	}
	if s.PaidLately != "" {
		fmt.Fprintf(w, "Warning: payment %s paid them less than a %s before this order's first day. If that covers the same period, cancel the order before the next sync, and add it with a later --first.\n", s.PaidLately, s.Every)
	}
	if s.Next != "" {
		fmt.Fprintf(w, "This device pays %s to %s every %s. It makes the next payment when it first syncs on or after %s.\n", s.Amount, named(s.Name, s.To), s.Every, s.Next)
	}
}

// editStandingCommand makes a command that changes one order, unless edit is nil, and then lists them all.
func editStandingCommand(use, short string, edit func(member.Account, string) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	if edit != nil {
		cmd.Args = cobra.ExactArgs(1)
	}
	return offline(cmd, func(d *device.Device, args []string) (cli.Result, error) {
		account := member.Account{Device: d}
		for _, id := range args {
			if err := edit(account, id); err != nil {
				return nil, err
			}
		}
		list, err := account.Standing()
		return standingOrders{list}, err
	})
}

type standingOrders struct {
	Orders []sales.Standing `json:"standing"`
}

func (s standingOrders) Text(w io.Writer) {
	if len(s.Orders) == 0 {
		fmt.Fprintln(w, "This device has no standing orders.")
		return
	}
	table(w, func(row row) {
		row("NAME", "TO", "    AMOUNT", "EVERY", "NEXT", "LAST", "REFERENCE")
		for _, o := range s.Orders {
			row(o.ID, named(o.Name, o.To), money(o.Amount), o.Every, cmp.Or(o.Next, "finished"), o.Last, o.Ref)
		}
	})
}

var whyUnpaid = map[protocol.Code]string{
	protocol.OK:          "`tallyline sync` pays it",
	protocol.OverGrant:   "this device could not get the credit, and `tallyline balance` shows why; each sync tries again",
	sales.Bounced:        "no member had the payee's number, so the payment came back; `tallyline standing cancel` the order, or `resume` it if the number is right",
	device.SeemsRepeated: "another device seems to have paid its first period; `tallyline standing cancel` it and add it with a later --first, or `resume` it if both are owed",
	sales.NeedsReview:    "the committee has lost records since it was added; check the order and its payee, and then `tallyline standing resume` or `cancel` it",
}

func printOverdue(w io.Writer, orders []sales.Standing) {
	for _, o := range orders {
		why := cmp.Or(whyUnpaid[o.Why], fmt.Sprintf("the last try failed with %s; each sync tries again", o.Why))
		fmt.Fprintf(w, "Not paid yet: the standing order %q has %s of %s due, since %s: %s.\n", o.ID, counted(o.Due, "payment"), o.Amount, o.Next, why)
	}
}

// runningOrders lists the device's orders that have days left to pay.
func runningOrders(d *device.Device) []sales.Standing {
	orders, _ := member.Account{Device: d}.Standing() // the device has retired, with or without this
	return slices.DeleteFunc(orders, func(o sales.Standing) bool { return o.Next == "" })
}

func printEnded(w io.Writer, orders []sales.Standing) {
	for _, o := range orders {
		fmt.Fprintf(w, "Its standing order %q has ended: %s to %s every %s. To go on, add it on another device, from %s.\n", o.ID, o.Amount, named(o.Name, o.To), o.Every, o.Next)
	}
}

// warnOfLostOrders cannot name any, since only a device itself knows its orders.
func warnOfLostOrders() {
	slog.Warn("any standing orders on a lost device end with it; look in the statement for what it paid, and add them again")
}
