package main

import (
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// notices is a device's bad news that nobody has seen yet.
type notices struct {
	Notices []device.Notice  `json:"notices,omitempty"`
	Overdue []sales.Standing `json:"-"` // tellInJSON adds them to every answer

	isDropped bool // which DeviceStopped does not say
}

// noticesOf has no error, for the command has done its work by now, and the device keeps what is not shown.
func noticesOf(d *device.Device) notices {
	list, _ := d.Notices()
	status, _ := d.Status()
	return notices{list, overdueOn(d), status.Dropped}
}

// overdueOn lists the standing orders that are told of until they are paid, taken over or cancelled.
func overdueOn(d *device.Device) []sales.Standing {
	orders, _ := member.Account{Device: d}.Standing()
	return slices.DeleteFunc(orders, func(s sales.Standing) bool { return s.Due == 0 && s.From == 0 })
}

// tellInJSON adds those to whatever object a command prints.
func tellInJSON(cmd *cobra.Command, d *device.Device) {
	type addition struct {
		Overdue []sales.Standing `json:"standing_unpaid,omitempty"`
	}
	if d != nil {
		cli.AddToJSON(cmd, func() any { return addition{overdueOn(d)} })
	}
}

var whyGivenBack = map[protocol.Code]string{
	"carry":               "it had more than it is set to carry",
	"cap":                 "its cap allows no more",
	"shared":              "the account's other devices share the credit; `sync --want` sets what this one carries",
	"credit":              "it carries only a part of the account's credit; `sync --want` sets how much, as far as that credit goes",
	protocol.NewerVersion: "a newer Tallyline can say why",
	protocol.Held:         "its grant had expired, and an advance or a lowered limit or cap came first",
	protocol.Closed:       "the stewards have closed the account",
	protocol.Barred:       "its grant had expired, and it is barred",
}

var whatIsUndone = map[protocol.ActionKind]string{
	protocol.ReportLost:      "a device that was retired or reported lost can read and pay again. Report it lost again",
	protocol.ReplaceRecovery: "an earlier recovery key may work again. Unless you have replaced it since, do that again",
	protocol.CapDevice:       "a device can pay more than its earlier cap. Unless you have raised that since, cap it again",
	protocol.Pause:           "the account is no longer paused. Pause it again if it should be",
}

func (n notices) print(w io.Writer) {
	printOverdue(w, n.Overdue)
	dropped := n.isDropped
	for _, n := range n.Notices {
		switch n.Kind {
		case device.GaveBack:
			fmt.Fprintf(w, "This device gave %s back to the account: %s.\n", n.Amount, whyGivenBack[n.Why])
		case device.PaymentRefused:
			fmt.Fprintf(w, "Not paid: %v.\n", device.Payment{Seq: n.Spend.Seq, Entry: protocol.Entry{To: n.Other, Amount: n.Amount}, Why: n.Why}.Problem())
		case device.ReceiptRefused:
			fmt.Fprintf(w, "Refused: %v.\n", n.Problem())
		case device.DeviceStopped:
			fmt.Fprintf(w, "Stopped: %v.\n", device.Status{Stopped: n.Why, Dropped: dropped && n.Why == device.Stranded}.Stop())
		case device.OrderUndone:
			fmt.Fprintf(w, "Warning: the committee has lost records, and %s.\n", whatIsUndone[protocol.ActionKind(n.Why)])
		case device.Overpaid:
			fmt.Fprintf(w, "Paid too much: the account has paid %s more than a bill of %s asked, with payment %d:%d. Ask them to refund that.\n", n.Amount, n.Other, n.Spend.Device, n.Spend.Seq)
		case device.ListUnreadable:
			fmt.Fprintln(w, "Warning: this device's files `sales.db` and `sales.twin` were both missing, out of date or damaged. It may have lost receipts that had not settled, bills, their notes, "+
				"events and webhooks that were not delivered. Its balance, its own payments and its standing orders are not affected. Check the disk. A sync fetches the statement again.")
		}
	}
}

// tell prints a device's notices at the end of each command. It marks them as seen only if a terminal showed them.
func tell(cmd *cobra.Command, d *device.Device) {
	if d == nil || cli.JSON(cmd) {
		return
	}
	n := noticesOf(d)
	if n.print(cmd.ErrOrStderr()); term.IsTerminal(int(os.Stderr.Fd())) {
		_ = d.Seen(n.Notices) // at worst they are shown again
	}
}

type noticeList struct{ notices }

func (n noticeList) Text(w io.Writer) {
	if n.print(w); len(n.Notices)+len(n.Overdue) == 0 {
		fmt.Fprintln(w, "There is no bad news.")
	}
}

func noticesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "notices --device DIR",
		Short: "Show this device's bad news, and forget it",
		Long: `Show this device's bad news, and forget it: payments that came back, receipts that
were refused, bills that were paid twice, credit that it gave back, and why it has
stopped. It first checks both copies of the device's table of sales for damage.

Every command on the device repeats them until they have been shown here or at a terminal.`,
		Args: cobra.NoArgs,
	}
	return offline(cmd, func(d *device.Device, _ []string) (cli.Result, error) {
		_ = d.CheckTable() // A loss becomes a notice, and a disk that is too full for mending must hide none.
		n := noticesOf(d)
		if err := cli.Print(cmd, noticeList{n}); err != nil {
			return nil, err
		}
		if err := d.Seen(n.Notices); err != nil {
			return nil, cli.AfterResult(err)
		}
		return nil, nil
	})
}
