package main

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func standingCommands() *cobra.Command {
	return cli.Group("standing", "Add, list and cancel this device's standing orders, such as rent", addStandingCommand(),
		editStandingCommand("list --device DIR", "List this device's standing orders, and those that lost devices have left", nil),
		editStandingCommand("cancel --device DIR NAME", "End a standing order; what is due on it is not paid", member.Account.CancelStanding),
		editStandingCommand("resume --device DIR NAME", "Let a standing order go on, or take over a lost device's, once you have reviewed it", member.Account.ResumeStanding))
}

func addStandingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --device DIR --id NAME --every PERIOD ACCOUNT AMOUNT",
		Short: "Have this device pay the same amount again and again",
		Long: `Have this device pay the same amount again and again.

Each payment is made by this device's first sync on or after its day, and only once.
No other device pays it, so run "tallyline sync" daily, or "tallyline serve". If this
device is lost after a sync, the account's other devices can take the order over.`,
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
		if edit == nil {
			warnOfUnlistedOrders(d)
		}
		return standingOrders{list}, err
	})
}

// warnOfUnlistedOrders tells of those that the account's other devices have, or may have had.
func warnOfUnlistedOrders(d *device.Device) {
	heard, _ := d.LastHeard() // the list meets the same error
	devices := cmp.Or(heard.Account, new(protocol.AccountView)).Devices
	if slices.ContainsFunc(devices, leavesNoList(d)) {
		warnOfLostOrders(d.Roster())
	}
	for _, other := range devices {
		if !other.Lost && other.Device != d.Identity().Device && other.Memo.Hash != (protocol.ShortHash{}) {
			slog.Warn(fmt.Sprintf("device %d has standing orders of its own; if you no longer have it, report it with `tallyline device lost %[1]d` and sync, and they are listed here", other.Device))
		}
	}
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
			next := cmp.Or(o.Next, "finished")
			if o.Why == protocol.Lost {
				next = "stopped"
			} else if o.Legacy.Waits() {
				next = "needs review"
			}
			row(o.ID, named(o.Name, o.To), money(o.Amount), o.Every, next, o.Last, o.Ref)
		}
	})
	if s.Orders[0].Why == protocol.Lost {
		fmt.Fprintln(w, "This device was reported lost or has retired, so it pays none of them.")
	}
}

var whyUnpaid = map[protocol.Code]string{
	protocol.OK:          "`tallyline sync` pays it",
	protocol.OverGrant:   "this device could not get the credit, and `tallyline balance` shows why; each sync tries again",
	sales.Bounced:        "no member had the payee's number, so the payment came back; `tallyline standing cancel` the order, or `resume` it if the number is right",
	device.SeemsRepeated: "another payment seems to cover that period; `tallyline standing cancel` it and add it with a later --first, or `resume` it if both are owed",
	sales.NeedsReview:    "the committee has lost records since it was added; check the order and its payee, and then `tallyline standing resume` or `cancel` it",
}

var whyNotTakenOver = map[protocol.Code]string{
	protocol.OK:          "`tallyline sync` takes it over",
	sales.NeedsReview:    "nobody pays it now; check it, and then `tallyline standing resume` or `cancel` it",
	device.SeemsRepeated: "another device has taken it over or cancelled it, or another order pays the same; `tallyline standing cancel` it here, or `resume` it if this device is to pay it even so",
}

func printOverdue(w io.Writer, orders []sales.Standing) {
	for _, o := range orders {
		if o.From != 0 {
			fmt.Fprintf(w, "Device %d, which is lost or retired, had the standing order %q: %s to %s every %s, next on %s, with %s due: %s.\n",
				o.From, o.ID, o.Amount, named(o.Name, o.To), o.Every, o.Next, counted(o.Due, "payment"), whyNotTakenOver[o.Why])
			continue
		}
		why := cmp.Or(whyUnpaid[o.Why], fmt.Sprintf("the last try failed with %s; each sync tries again", o.Why))
		fmt.Fprintf(w, "Not paid yet: the standing order %q has %s of %s due, since %s: %s.\n", o.ID, counted(o.Due, "payment"), o.Amount, o.Next, why)
	}
}

// runningOrders lists the device's orders that have days left to pay.
func runningOrders(d *device.Device) []sales.Standing {
	orders, _ := member.Account{Device: d}.Standing() // the device has retired, with or without this
	for i := range orders {
		orders[i].Next = orders[i].Unpaid()
	}
	return slices.DeleteFunc(orders, func(o sales.Standing) bool { return o.Next == "" || o.Legacy.Waits() })
}

func printEnded(w io.Writer, orders []sales.Standing) {
	for _, o := range orders {
		fmt.Fprintf(w, "Its standing order %q has ended: %s to %s every %s. To go on, resume it on another device if that lists it after a sync, or else add it there, from %s.\n", o.ID, o.Amount, named(o.Name, o.To), o.Every, o.Next)
	}
}

// leavesNoList tells the lost devices that may have had standing orders which the ledger could not keep.
func leavesNoList(own *device.Device) func(protocol.DeviceView) bool {
	return func(d protocol.DeviceView) bool {
		return d.Lost && !d.ReceiveOnly && own.Roster().Committee().Rules < 4
	}
}

// warnOfLostOrders cannot name any, since the account's devices do that once they have synced.
func warnOfLostOrders(roster *protocol.Roster) {
	if roster.Committee().Rules < 4 {
		slog.Warn("any standing orders on a lost device end with it; look in the statement for what it paid, and add them again")
	} else {
		slog.Warn("a lost device pays no more standing orders; sync another device, and review them there with `tallyline standing list`")
	}
}

// warnOfReplacedOrders is for a device that has joined by an invitation, which may have put the account's other devices out of use.
func warnOfReplacedOrders(s *session, d *device.Device) {
	if s.Roster().Committee().Rules >= 4 { // its first sync names them
		return
	}
	if account, err := s.ReadAccount(s.ctx, d, 0); err == nil && slices.ContainsFunc(account.Devices, leavesNoList(d)) {
		warnOfLostOrders(s.Roster())
	}
}
