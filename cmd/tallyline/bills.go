package main

import (
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

type request struct {
	Request  string `json:"request"`
	Link     string `json:"link"`
	ID       string `json:"id,omitzero"`
	Picture  string `json:"picture,omitzero"`
	Repeated bool   `json:"repeated,omitzero"`
	shown
}

func (r request) Text(w io.Writer) {
	if r.shown.Text(w); r.Picture != "" {
		fmt.Fprintln(w, "Its picture is", r.Picture)
	}
}

// walletFlag returns what has a device keep the flag's address, if it was given.
func walletFlag(cmd *cobra.Command) (keep func(*device.Device) error) {
	address := cmd.Flags().String("wallet", "", "the `URL` of the cooperative's wallet, which links open; the device remembers it")
	return func(d *device.Device) error {
		if !cmd.Flags().Changed("wallet") {
			return nil
		}
		return member.Account{Device: d}.SetWallet(*address)
	}
}

func requestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request --device DIR [AMOUNT]",
		Short: "Ask for a payment, with a payto:// line, its QR code or a link",
		Long: `Ask for a payment, with a payto:// line, its QR code or a link.

A request is for one payment: a device that has paid it refuses to pay it again.
It names this device, so the account's other devices will not call the receipt
good, and one payment cannot buy goods at two of your tills.

To bill somebody who is elsewhere, send the --link or its --picture. Either opens
their wallet at the bill, on any later day. "tallyline bills" lists what is unpaid.

A --standing request is for printing. Anyone can pay it any number of times. Your
other devices keep its receipts as pending, with a warning. So if you replace this
device, print it again from the new one.`,
		Example: `  tallyline request --device till 12.50 --qr
  tallyline request --device till 240 --id invoice-17 --note "March's hay" --link --picture invoice-17.png`,
		Args: cobra.MaximumNArgs(1),
	}
	// --standing makes one code serve every customer. It is off since nothing then stops a payer from paying it twice. Turn it
	// on for a printed code or a fare. journal/market-day.md says which till takes its receipts.
	standing := cmd.Flags().Bool("standing", false, "make a request that can be paid again and again, such as a fare")
	id := cmd.Flags().String("id", "", "your own `NAME` for the bill; the same name gives the same bill again")
	note := cmd.Flags().String("note", "", "a `TEXT` that tells the payer what it is for")
	link := cmd.Flags().Bool("link", false, "show the link in place of the payto:// line")
	picture := cmd.Flags().String("picture", "", "save the link as one QR code in this PNG `FILE`")
	keepWallet, show := walletFlag(cmd), qrFlags(cmd)
	return offline(cmd, func(d *device.Device, args []string) (_ cli.Result, err error) {
		ask := member.Asking{Note: *note, Standing: *standing}
		if len(args) == 1 {
			if ask.Amount, err = protocol.ParseAmount(args[0]); err != nil {
				return nil, err
			}
		}
		if cmd.Flags().Changed("id") && (*standing || *id == "") {
			return nil, cli.Usagef("--id must not be empty, and is not for a --standing request")
		} else if err := keepWallet(d); err != nil {
			return nil, err
		}
		account := member.Account{Device: d}
		if wallet, err := account.Wallet(); err == nil && wallet == "" && (*link || *picture != "") {
			return nil, cli.Usagef("this device does not know where the wallet is published; say so once, with --wallet URL")
		}
		r, err := makeRequest(account, *id, ask, *id != "" || *link || *picture != "")
		if err != nil {
			return nil, err
		}
		if r.Picture = *picture; *picture != "" {
			if _, err := saveCodes(*picture, r.Link); err != nil {
				return nil, err
			}
		}
		text := r.Request
		if *link {
			text = r.Link
		}
		r.shown, err = show.draw(text)
		return r, err
	})
}

func makeRequest(account member.Account, id string, ask member.Asking, mustList bool) (request, error) {
	if !ask.Standing {
		b, err := account.Issue(id, ask.Amount, ask.Note)
		if b.Request != "" {
			return request{Request: b.Request, Link: b.Link, ID: b.ID, Repeated: b.Repeated}, nil
		} else if err != nil && mustList { // Any other need not be listed, so a full disk does not stop a sale.
			return request{}, err
		} else if b.Stopped != protocol.OK {
			return request{}, b.Stopped.Err()
		}
	}
	asked, err := account.Request(ask)
	wallet, _ := account.Wallet() // without it, the link is one to paste
	return request{Request: asked.Text, Link: member.Link(wallet, asked.Text)}, err
}

func billsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bills --device DIR [ID]",
		Short: "List this device's requests that are unpaid, or show one",
		Long: `List this device's requests that are unpaid, or show one, with its link and its payments.

It uses no network, so sync first to hear of payments from afar.`,
		Args: cobra.MaximumNArgs(1),
	}
	cancel := cmd.Flags().Bool("cancel", false, "stop waiting for that bill; whoever has its link can still pay it")
	return offline(cmd, func(d *device.Device, args []string) (cli.Result, error) {
		account := member.Account{Device: d}
		switch {
		case len(args) == 0 && *cancel:
			return nil, cli.Usagef("say which bill to cancel")
		case len(args) == 0:
			list, err := account.Unpaid("", math.MaxInt)
			return unpaidBills{list}, err
		case *cancel:
			b, err := account.Cancel(args[0])
			return oneBill{b}, err
		}
		b, err := account.Issued(args[0])
		return oneBill{b}, err
	})
}

type unpaidBills struct{ member.Bills }

func (u unpaidBills) Text(w io.Writer) {
	if u.Behind {
		fmt.Fprintln(w, "History incomplete: some of these may be paid. `tallyline sync --hand-in` finds out.")
	}
	if len(u.Bills.Bills) == 0 {
		fmt.Fprintln(w, "None of this device's bills is unpaid.")
		return
	}
	var due protocol.Amount
	table(w, func(row row) {
		row("BILL", "MADE", "     ASKED", "       DUE", "STATE", "NOTE")
		for _, b := range u.Bills.Bills {
			row(b.ID, when(b.Made.Std()), money(b.Asked), money(b.Due), b.State, b.Note)
			due = min(due+b.Due, protocol.MaxAmount)
		}
	})
	fmt.Fprintf(w, "%s is due on %s, as of the last sync.\n", due, counted(len(u.Bills.Bills), "bill"))
}

type oneBill struct{ member.Issued }

func (b oneBill) Text(w io.Writer) {
	fmt.Fprintf(w, "Bill %s, for %s, made %s, is %s.\n", b.ID, b.Asked, when(b.Made.Std()), b.State)
	for _, p := range b.Payments {
		if fmt.Fprintf(w, "Payment %s, of %s, is %s.", p.ID, p.Amount, p.State); p.Refunded > 0 {
			fmt.Fprintf(w, " %s of it has been refunded.", p.Refunded)
		}
		fmt.Fprintln(w)
	}
	if b.Excess > 0 {
		fmt.Fprintf(w, "Warning: that is %s too much; `tallyline refund` pays it back.\n", b.Excess)
	} else if b.Due > 0 {
		fmt.Fprintf(w, "%s is due. This asks for it:\n%s\n", b.Due, b.Link)
	}
}
