package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func receiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "receive --device DIR RECEIPT",
		Short: "Check a receipt, and keep it until the payment is confirmed",
		Long: `Check a receipt, and keep it until the payment is confirmed. It never uses the network.

RECEIPT is the text that "tallyline pay" printed, a file with that text, "-" for
standard input, or the images of its QR codes.

If the payer never syncs, this device's own sync hands the receipt in.

A receipt that cannot be judged offline is kept as pending. The payer has been
charged, and must not pay again; "tallyline sync --hand-in" settles it.`,
		Args: cobra.MinimumNArgs(1),
	}
	request := cmd.Flags().String("request", "", "the single `REQUEST` that it should answer, whose parts are then added up")
	return offline(cmd, func(d *device.Device, args []string) (cli.Result, error) {
		receipt, err := readReceipt(d, args)
		var asked member.Draft
		if err == nil && *request != "" {
			if asked, err = readRequest(d, *request); err == nil && !asked.Single {
				err = cli.Usagef("a standing request has no parts to add up; leave out --request")
			}
		}
		if err != nil {
			return nil, err
		}
		account := member.Account{Device: d}
		var v member.Verdict
		return once(cmd, []any{receipt.Payment.ID(), receipt.Payment.Key}, func(device.Name) (_ cli.Result, err error) {
			if v, err = account.Receive(receipt, sales.Counter{Ref: asked.Ref, Amount: asked.Amount, AlwaysSum: true}); err != nil {
				return nil, err
			}
			return judged(d, v)
		}, func(device.Name) error { return account.Told(v.Ticket) })
	})
}

// judged words what a device has made of a receipt that it keeps.
func judged(d *device.Device, v member.Verdict) (cli.Result, error) {
	answer, err := v.Answer()
	if err != nil {
		return nil, verdict{err}
	}
	return accepted{answer, noticesOf(d)}, nil
}

// maxPreamble is far more than `pay` prints before a receipt, and stops an endless input.
const maxPreamble = 1 << 20

var errSeveral = cli.Usagef("a command takes one receipt, so none was kept; run it once for each file")

func readReceipt(d *device.Device, args []string) (*protocol.Receipt, error) {
	source := os.Stdin
	if args[0] == "-" && len(args) > 1 {
		return nil, errSeveral
	} else if args[0] != "-" {
		if isImageName(args[0]) {
			text, err := scan(args...)
			if err != nil {
				return nil, err
			}
			return d.ReadReceipt(strings.NewReader(text))
		}
		file, err := os.Open(args[0])
		if err != nil {
			return d.ReadReceipt(strings.NewReader(strings.Join(args, ""))) // not a file, so the text itself
		}
		defer file.Close()
		if len(args) > 1 {
			return nil, errSeveral
		}
		source = file
	}
	text, err := io.ReadAll(io.LimitReader(source, maxPreamble))
	if err != nil {
		return nil, err
	}
	// What `pay` printed may be passed on whole.
	start := bytes.NewReader(text[receiptStart(text):])
	if len(text) < maxPreamble { // a terminal would wait for a second end
		return d.ReadReceipt(start)
	}
	return d.ReadReceipt(io.MultiReader(start, source))
}

// receiptStart finds the prefix in any capitals. It is 0 if there is none.
func receiptStart(text []byte) int {
	for at := range len(text) - len(device.ReceiptPrefix) {
		if bytes.EqualFold(text[at:at+len(device.ReceiptPrefix)], []byte(device.ReceiptPrefix)) {
			return at
		}
	}
	return 0
}

type accepted struct {
	member.Answer
	notices
}

// heading names a receipt that is not in doubt. The warning is for one that is not the sale which the payee may take it for.
func (a accepted) heading() (heading, warning string) {
	switch {
	case a.Refund != protocol.SpendID{}:
		return "A refund, not a sale", "the payer has marked this as paying back something that you paid; it does not pay for anything new"
	case a.Own:
		return "Your own money, not a sale", "this receipt is from your own account, and brings in nothing"
	case a.Price != 0:
		return "Not what you asked for", fmt.Sprintf("this receipt pays %s of the %s that your standing request asks for", a.Amount, a.Price)
	case a.Unasked:
		return "Not what you asked for", "this receipt does not answer that request, and pays nothing towards it"
	}
	return "Good receipt", ""
}

func (a accepted) Text(w io.Writer) {
	payer := named(a.Name, a.From)
	heading, warning := a.heading()
	if doubt := a.Doubt(); doubt != nil {
		fmt.Fprintf(w, "Pending: %s from %s, payment %s.\nWarning: %v.\n", a.Amount, payer, spendName(a.SpendID), doubt)
	} else {
		fmt.Fprintf(w, "%s: %s from %s, payment %s.\n", heading, a.Amount, payer, spendName(a.SpendID))
	}
	if warning != "" {
		fmt.Fprintf(w, "Warning: %s.\n", warning)
	}
	if a.Again {
		fmt.Fprintln(w, "An earlier command kept this receipt, but may not have said so. Count it once.")
	}
	if text := note(a.Ref, a.Refund); text != "" {
		fmt.Fprintln(w, "Reference:", text)
	}
	if a.Waits != protocol.OK && a.Progress != device.Pending {
		fmt.Fprintf(w, "Warning: %v.\n", a.Delay())
	} else if a.NeedsPayer && a.Progress != device.Pending {
		fmt.Fprintln(w, "Warning: this may not settle until the payer syncs. Take it only from someone you trust.")
	}
	if a.Surplus {
		fmt.Fprintf(w, "Warning: its bill was paid without this receipt, which adds only %s.\n", a.Amount)
	}
	if c := a.Request; c != nil {
		fmt.Fprintf(w, "Paid so far: %s of %s, in %s.\n", c.Paid, c.Asked, counted(c.Parts, "part"))
		if c.Pending > 0 {
			fmt.Fprintf(w, "Warning: %s more is pending.\n", c.Pending)
		}
		if c.Paid > c.Asked && c.Asked > 0 {
			fmt.Fprintf(w, "Warning: that is %s too much; `tallyline refund` pays it back.\n", c.Paid-c.Asked)
		} else if c.Due > 0 {
			fmt.Fprintf(w, "Still to pay: %s. Ask for it with this new request, not the old one:\n%s\n", c.Due, c.Rest)
		}
	}
}
