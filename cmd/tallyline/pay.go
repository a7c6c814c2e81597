package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func payCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pay --device DIR (ACCOUNT AMOUNT | REQUEST [AMOUNT] | --batch FILE --id NAME)",
		Short: "Pay from this device's grant, and show the receipt",
		Long: `Pay from this device's grant, and show the receipt. It uses the network only with
--name, with --fetch if the payment does not fit, or for a request that is to be paid
once: if there is signal, it makes sure that no other device pays that too, and has
the payment confirmed at once. If nodes are in reach but the committee does not
answer, nothing is paid unless you add --anyway. With no signal, it pays within a
second, unless the request is a link, or you give --timeout without --fetch or --name.

The payment is saved on the disk before the receipt is shown. The committee
confirms it when this device syncs, or when the payee hands the receipt in.

If the command is killed or cannot print, run it again: until its answer has been
printed, the same command shows the same receipt, and pays nothing more.

REQUEST is the payto:// line from the payee's "tallyline request", or an image
of its QR code. With --part, several devices can each pay some of it: show the payee
each receipt, and pay the next part from the new request that the payee then gives.

--batch pays each row of a table with the columns account, amount and, if you like,
ref. It pays them all or none, and only once under its --id. With --total, it pays
only if the rows add up to that; a file that could be read in two ways needs it.`,
		Example: `  tallyline pay --device phone 10000287 12.50 --ref "two dozen eggs"
  tallyline pay --device phone request.png --qr --fetch
  tallyline pay --device phone request.png 60 --part
  tallyline pay --device office --batch wages.csv --id wages-2027-w03 --fetch`,
		Args: payArguments,
	}
	ref := cmd.Flags().String("ref", "", "a short `TEXT` for both statements; one that does not fit is refused")
	// --part lets several devices share a bill that none can pay alone. It is off so that no bill is underpaid by mistake. Turn it
	// on when the grant is too small and there is no signal (journal/fewer-cases.md, "Parts").
	part := cmd.Flags().Bool("part", false, "pay less than the request asks for")
	// --anyway is for a request that is held by a device which cannot sync, or for a committee that cannot answer. It is off because another device may have paid (journal/paying-once.md).
	anyway := cmd.Flags().Bool("anyway", false, "pay a request without making sure that no other device has")
	cmd.Flags().String("name", "", "pay only if the committee says that the account has this `NAME`; it needs signal")
	payer := payFlags(cmd)
	file := cmd.Flags().String("batch", "", "pay each row of this CSV `FILE`")
	preview := cmd.Flags().Bool("preview", false, "list the rows of a --batch, and pay nothing")
	totalFlag(cmd, "the amounts of a --batch")
	cmd.PreRun = func(*cobra.Command, []string) { debug.SetGCPercent(400) } // a long receipt makes some megabytes of garbage, just before the program ends
	return offline(cmd, func(d *device.Device, args []string) (cli.Result, error) {
		if len(args) == 0 {
			return payer.payBatch(d, *file, *preview)
		}
		request, err := readPayee(d, args[0])
		if err != nil {
			return nil, err
		}
		defer payer.answers(d, request)()
		if request.NoteCut && *ref == "" {
			payer.noteCutTo = request.Note
		}
		asked := request
		if !asked.Single { // The command must be known again even if a change of rules has since given its note more room.
			asked.Note = device.Fitting(asked.Note, asked.Till, 1)
			asked.Ref = member.WithTill(asked.Note, asked.Till)
		}
		what := []any{asked.To, asked.Amount, asked.Ref, asked.Note, asked.Till, *ref}
		return payer.pay(d, what, args[1:], func() (bill member.Draft, err error) {
			if err := payer.checkPayee(d, request.To); err != nil {
				return bill, err
			}
			payer.request.Anyway = *anyway
			payer.ask(d)
			bill = payer.request
			if bill.Amount, err = amountToPay(bill, args, *part); err != nil {
				return bill, err
			}
			if !bill.Single {
				bill.Ref = member.WithTill(cmp.Or(*ref, request.Note), request.Till)
				if field, err := (member.Account{Device: d}).PaymentNote(request.Till); err != nil {
					return bill, err
				} else if kept := field(*ref); request.Till != 0 && kept != *ref {
					return bill, cli.Usagef("only %q of --ref fits beside the number of the request's till; shorten it", kept)
				}
			} else if *ref != "" {
				return bill, cli.Usagef("the request has a reference of its own; leave out --ref")
			}
			return bill, nil
		})
	})
}

func payArguments(cmd *cobra.Command, args []string) error {
	switch given := cmd.Flags().Changed; {
	case !given("batch") && (given("preview") || given("total")):
		return errors.New("--preview and --total are only for a --batch")
	case !given("batch"):
		return cobra.RangeArgs(1, 2)(cmd, args)
	case len(args) > 0 || slices.ContainsFunc([]string{"ref", "part", "name", "qr", "qr-file"}, given):
		return errors.New("a --batch says whom to pay, and makes no receipts; leave out any payee, amount, --ref, --part, --name, --qr and --qr-file")
	case !given("id") && cmd.Flag("preview").Value.String() != "true":
		return errors.New("give the batch a name with --id, such as wages-2027-w03, so that running it again pays nobody twice")
	}
	return nil
}

// readPayee reads whom to pay: a request, an account's number, or an image of either.
func readPayee(d *device.Device, payee string) (r member.Draft, err error) {
	if payee, err = textOrImage(payee); err != nil {
		return r, err
	} else if strings.Contains(payee, ":") {
		return member.Account{Device: d}.Read(payee)
	}
	r.To, err = protocol.ParseAccount(payee)
	return r, err
}

// readRequest reads a request, its link, or an image of either.
func readRequest(d *device.Device, request string) (member.Draft, error) {
	text, err := textOrImage(request)
	if err != nil {
		return member.Draft{}, err
	}
	return member.Account{Device: d}.Read(text)
}

func textOrImage(arg string) (string, error) {
	if isImageName(arg) && !strings.Contains(arg, "://") { // a request's note may end like a file's name
		return scan(arg)
	}
	return arg, nil
}

// amountToPay offers the amount that was typed after the request, if any, and words a refusal for the command line.
func amountToPay(r member.Draft, args []string, part bool) (amount protocol.Amount, err error) {
	if amount, err = typedAmount(args); err != nil {
		return 0, err
	}
	amount, err = r.Payable(member.Offer{Amount: amount, Part: part})
	switch code := protocol.CodeOf(err); {
	case code == protocol.BadAmount:
		err = cli.Errorf(code, "%v; ask the payee for a new one, or pay less with --part", err)
	case code == member.AmountNeeded && r.Amount != 0 && r.Charged == 0:
		err = cli.Usagef("this request for %s was made %s, and %v", r.Amount, ago(r.Made), err)
	case code == member.AmountNeeded:
		err = cli.Usagef("%v", err)
	}
	return amount, err
}

// typedAmount returns a command's second argument, or 0 if it has none.
func typedAmount(args []string) (protocol.Amount, error) {
	if len(args) < 2 {
		return 0, nil
	}
	amount, err := protocol.ParseAmount(args[1])
	return amount, cmp.Or(err, (&protocol.Entry{Amount: amount}).Check())
}

type paid struct {
	device.Paid
	Name      string `json:"name,omitzero"`
	NoteCutTo string `json:"note_cut_to,omitzero"`
	notices
	shown
}

// A payer makes a payment as its command's flags say.
type payer struct {
	cmd       *cobra.Command
	show      *qrOptions
	payee     string // the name that the request proves, if any
	noteCutTo string // what the payment has of the request's note, if that is not all
	id        string
	fetch     bool
	request   member.Draft
	committee *client.Client // for asking about that
	answered  bool           // the committee has just answered about it
	timeout   cli.Duration
}

func payFlags(cmd *cobra.Command) *payer {
	p := &payer{cmd: cmd, show: qrFlags(cmd), timeout: cli.Duration(client.FetchTimeout)}
	// --fetch pays beyond the grant: for devices that have signal and fetch, refusals in long-outage fell from 3.0-3.2% to 0
	// (journal/grant-sizing.md). It is off so that paying never waits for the network. Turn it on where there is signal.
	cmd.Flags().BoolVar(&p.fetch, "fetch", false, "if it does not fit, get the rest from the committee")
	cmd.Flags().Func("id", "pay only once under this `NAME`, however often the command is run", func(name string) error {
		p.id = name
		return member.CheckID(name)
	})
	cmd.Flags().Var(&p.timeout, "timeout", "how long to wait for each answer of the committee")
	return p
}

// pay pays the bill that draft makes, unless the same command has paid and not said so. amount is empty, or what was typed.
func (p *payer) pay(d *device.Device, what []any, amount []string, draft func() (member.Draft, error)) (cli.Result, error) {
	for _, typed := range amount {
		parsed, err := protocol.ParseAmount(typed)
		if err != nil {
			return nil, err
		}
		what = append(what, parsed)
	}
	answer := func(saved device.Paid, err error) (cli.Result, error) {
		if err != nil {
			return nil, err
		} else if saved.Receipt == "" { // it is confirmed, and was made long ago
			return paid{Paid: saved, Name: p.payee, NoteCutTo: p.noteCutTo, notices: noticesOf(d)}, nil
		}
		return paid{saved, p.payee, p.noteCutTo, noticesOf(d), p.show.tryDraw(saved.Receipt)}, nil
	}
	if p.id != "" {
		return answer(p.save(d, device.Name{Text: p.id}, draft))
	}
	return once(p.cmd, what, func(name device.Name) (cli.Result, error) {
		saved, found, err := d.PaidAs(name)
		if found && err == nil { // the command may have been killed before it did this
			err = p.tell(d, &saved)
		}
		if found && err != nil {
			err = verdict{err}
		} else if !found && err == nil {
			saved, err = p.save(d, name, draft)
		}
		return answer(saved, err)
	}, d.Release)
}

func (p *payer) save(d *device.Device, name device.Name, draft func() (member.Draft, error)) (device.Paid, error) {
	bill, err := draft()
	if err != nil {
		return device.Paid{}, err
	}
	var saved member.Paid
	bill.Wanted = p.cmd.Context() // the session's own context is cancelled by its timeout too
	own := member.Account{Device: d}
	err = p.withCredit(d, bill.Amount, func(s *session) (fetched bool, err error) {
		if saved, err = own.Pay(s.ctx, s.Client, name, bill); err == nil && saved.Fetched && !(bill.Afar && p.answered) {
			err = own.HandOver(s.ctx, s.Client, &saved) // which also puts the grant back to its usual size
		}
		return saved.Fetched, err
	})
	if code := protocol.CodeOf(err); code == protocol.Pledged || code == protocol.Unavailable && saved.ID == "" && bill.Single && !bill.Anyway {
		err = cli.Errorf(code, "%v; if you are sure that no other device has paid, add --anyway", err)
	}
	if err != nil && saved.ID != "" {
		err = verdict{err}
	}
	return saved.Paid, err
}

// withCredit calls pay with a session, which has a client only with --fetch. If the payment does not fit, it says where the credit is.
func (p *payer) withCredit(d *device.Device, amount protocol.Amount, pay func(*session) (fetched bool, _ error)) (err error) {
	id, fetched := d.Identity(), false
	s := &session{ctx: p.cmd.Context(), flags: &accessFlags{device: folderOf(p.cmd), timeout: p.timeout}, device: d, keys: []ed25519.PrivateKey{id.Key}, account: id.Account}
	if !p.fetch {
		_, err = pay(s)
	} else {
		_, err = s.talk(s.ctx, d.Roster(), func() (_ cli.Result, err error) {
			if fetched, err = pay(s); fetched && client.DoesNotFit(err) {
				_, _ = s.readAccount() // the refusal stands without it
			}
			return nil, err
		})
	}
	if client.DoesNotFit(err) {
		return explainGap(err, d, amount, fetched)
	}
	return err
}

func (p paid) Text(w io.Writer) {
	fmt.Fprintf(w, "Paid %s to %s, as entry %d. This device can pay %s more.\n", p.Amount, named(p.Name, p.To), p.Seq, p.Remaining)
	if !p.Repeated.IsZero() {
		fmt.Fprintf(w, "The same command made this payment at %s, but may not have said so. Nothing more was paid now.\n", when(p.Repeated))
	}
	if p.NoteCutTo != "" {
		fmt.Fprintf(w, "The payment had room for only the start of the request's note: %q.\n", p.NoteCutTo)
	}
	fmt.Fprintln(w, "Do not pay again, even if the payee cannot check the receipt yet.")
	if p.Owed > 0 {
		fmt.Fprintf(w, "Still owed: %s. Show this receipt, and pay that from the payee's new request.\n", p.Owed)
	}
	p.shown.Text(w)
}

func refundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refund --device DIR [--discount] DEVICE:SEQ [AMOUNT]",
		Short: "Pay back a payment to this account",
		Long: `Pay back a payment to this account, in full or in part.

A refund is a payment of its own that names the original. The device must have
its receipt, or have synced since it was confirmed.

A bill asks again for a part that is paid back, unless the refund is a discount.
It is one if you give --discount, or if this device knows that the bill is paid.

Only one device may refund a payment: the one whose request it answers. If it
answers none, or that device cannot pay, it is the account's oldest that can.`,
		Args: cobra.RangeArgs(1, 2),
	}
	payer := payFlags(cmd)
	discount := cmd.Flags().Bool("discount", false, "say that the amount need not be paid again, even if its bill is not paid yet")
	return offline(cmd, func(d *device.Device, args []string) (cli.Result, error) {
		original, err := parseSpend(args[0])
		if err != nil {
			return nil, err
		}
		what := []any{original}
		if *discount {
			what = append(what, "discount")
		}
		return payer.pay(d, what, args[1:], func() (member.Draft, error) {
			amount, err := typedAmount(args)
			if err != nil {
				return member.Draft{}, err
			}
			draft, err := member.Account{Device: d}.DraftRefundAs(device.Name{Text: payer.id}, original, amount)
			draft.Discount = *discount
			return draft, err
		})
	})
}

type receipt struct {
	Receipt string `json:"receipt"`
	shown
}

func receiptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "receipt --device DIR SEQ",
		Short: "Show the receipt of an unconfirmed payment, or of the last request paid",
		Args:  cobra.ExactArgs(1),
	}
	show := qrFlags(cmd)
	return offline(cmd, func(d *device.Device, args []string) (cli.Result, error) {
		seq, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return nil, cli.Usagef("%q is not an entry's number; `tallyline payments` lists them", args[0])
		}
		text, err := d.Receipt(seq)
		if kept := d.LastReceipt(seq); kept != "" && protocol.CodeOf(err) == protocol.AlreadyConfirmed {
			text = kept
		} else if err != nil {
			return nil, err
		}
		drawn, err := show.draw(text)
		return receipt{text, drawn}, err
	})
}
