package main

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// draftable lets a command write its order to a file for stewards to sign in turn, or propose it.
func draftable(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String("draft", "", "write the order to this new `FILE` for stewards to sign, and do not submit it")
	return proposable(cmd)
}

// order has an action carried out, or with --draft writes its order to a file, or with --propose proposes it.
func (s *session) order(action protocol.Action) (cli.Result, error) {
	if s.flags.draft == "" && len(s.flags.stewards) == 0 { // A member's order does no harm if it is given twice.
		result, err := s.Order(s.ctx, action, s.keys...)
		return s.doneWith(action, result), err
	}
	if s.flags.draft == "" && !s.flags.propose && action.OnlySets() {
		return s.set(action)
	}
	return s.orderFor(action, func() (protocol.Action, error) { return action, nil })
}

// orderFor is order for an action that follows from a wish, and need not come out the same each time.
func (s *session) orderFor(wish any, makeAction func() (protocol.Action, error)) (cli.Result, error) {
	if s.flags.draft == "" {
		if result, err := s.finish(wish); result != nil || err != nil {
			return result, err
		}
	}
	action, err := makeAction()
	if err != nil {
		return nil, err
	}
	if s.flags.draft != "" {
		file, err := s.draft(s.flags.draft, action)
		if err != nil {
			return nil, err
		}
		return file.summary(), file.create()
	}
	orders, err := s.prepare(wish, action, steward.DraftLife, s.keys...)
	if err != nil {
		return nil, err
	}
	return s.send(orders)
}

// set always gives a new order, since what an unanswered one set may have been changed since.
func (s *session) set(action protocol.Action) (cli.Result, error) {
	orders, err := s.prepare(action, action, client.OrderLife.Std(), s.keys...)
	if err != nil {
		return nil, err
	}
	return s.send(orders)
}

// prepare makes a new order, signed by keys, and keeps it until it is answered.
func (s *session) prepare(wish any, action protocol.Action, life time.Duration, keys ...ed25519.PrivateKey) (steward.Orders, error) {
	if err := s.checkSigners(action); err != nil {
		return nil, err
	}
	if err := s.settleBefore(action); err != nil {
		return nil, err
	}
	now, _ := steward.Now(s.ctx, s.Client, time.Now())
	orders := steward.Orders{protocol.NewOrder(action, protocol.TimeOf(now.Add(life)))}
	return orders, s.keep(wish, orders, keys...)
}

// send submits an order that has been kept, or with --propose proposes it.
func (s *session) send(orders steward.Orders) (cli.Result, error) {
	if s.flags.propose {
		return s.propose(orders)
	}
	orders.Sign(s.Roster().Ledger, s.keys...)
	confirmation, err := s.SubmitOrder(s.ctx, orders[0], s.keys...)
	if protocol.CodeOf(err) == protocol.NotAllowed && s.resumed { // It may wait in the inbox, so the next try must find it too.
		s.unanswered, err = nil, cmp.Or(s.checkSigners(orders[0].Action), err)
	}
	if err != nil {
		return nil, err
	}
	return s.doneWith(orders[0].Action, confirmation.Result), nil
}

// draft makes an order, with the signatures of the session's keys, that is yet
// to be written to path.
func (s *session) draft(path string, action protocol.Action) (*orderFile, error) {
	now, isLedgers := steward.Now(s.ctx, s.Client, time.Now())
	if !isLedgers {
		fmt.Fprintln(os.Stderr, "The committee did not answer, so the order is dated by this machine's clock.")
	}
	orders := steward.Draft(action, now)
	orders.Sign(s.Roster().Ledger, s.keys...)
	return &orderFile{path, s.Roster(), orders}, orders.Check(s.Roster().Ledger)
}

// checkSigners tells stewards who are too few for an action how to get the other signatures.
func (s *session) checkSigners(action protocol.Action) error {
	if len(s.flags.stewards) == 0 || s.flags.propose || s.clerk != nil {
		return nil
	}
	trial := steward.Draft(action, time.Now())
	trial.Sign(s.Roster().Ledger, s.keys...)
	if trial.Signatures(s.Roster()).Missing > 0 {
		steward.Now(s.ctx, s.Client, time.Now()) // The threshold may have been lowered.
	}
	const advice = "add --propose for the others to approve it, or --draft FILE for them to sign it offline"
	switch signatures := trial.Signatures(s.Roster()); {
	case len(signatures.Awaited) > 0:
		return cli.Errorf(protocol.NotAllowed, "new stewards must countersign, and %s has not; give that key too, or %s", signatures.Awaited[0], advice)
	case signatures.Missing > 0:
		return cli.Errorf(protocol.NotAllowed, "this takes %d stewards; %s", s.Roster().Committee().Threshold, advice)
	}
	return nil
}

// done is an order that the committee has carried out.
type done struct {
	Action  protocol.ActionKind `json:"done"`
	Account protocol.AccountID  `json:"account,omitzero"`
	Device  protocol.DeviceID   `json:"device,omitzero"`
	// Repeated says that this is the answer to an earlier run of the command, and not a second order.
	Repeated bool `json:"repeated,omitzero"`
	text     string
}

func (s *session) doneWith(action protocol.Action, result protocol.Result) done {
	d := done{action.Kind, action.Account, action.Device, s.resumed, "Done: " + s.Roster().Describe(action).String() + "."}
	switch action.Kind {
	case protocol.OpenAccounts:
		d.Account = result.Account
		if len(action.Openings) == 1 {
			o := action.Openings[0]
			d.text = fmt.Sprintf("Opened account %s for %s, with a credit limit of %s.", d.Account, o.Name, o.Limit)
		}
	case protocol.AddDevice:
		d.Device = result.Device
		d.text = fmt.Sprintf("Added device %d. On it, run `tallyline device join --account %s`.", d.Device, d.Account)
	}
	return d
}

func (d done) Text(w io.Writer) {
	fmt.Fprintln(w, d.text)
	if d.Repeated {
		fmt.Fprintln(w, "That finishes an earlier run of this command, which got no answer. It was done once in all.")
	}
}

func showOrderCommand() *cobra.Command {
	return orderFileCommand(&cobra.Command{
		Use:   "show --charter FILE ORDER",
		Short: "Say what a drafted order would do, and who has signed it",
	}, func(*orderFile) error { return nil })
}

func signOrderCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign --charter FILE --key FILE ORDER",
		Short: "Add a steward's signature to a drafted order",
		Long: `Add a steward's signature to a drafted order. It never uses the network.

Read the order first, with "tallyline order show". Then pass the file on to the
next steward; once enough have signed, it can be submitted. A new steward
countersigns the order that adds them in the same way.`,
	}
	keyFiles := cmd.Flags().StringArray("key", nil, "the steward's key `FILE`")
	cli.Require(cmd, "key")
	return orderFileCommand(cmd, func(file *orderFile) error {
		keys, err := readStewardKeys(file.orders.Bylaws(file.roster), *keyFiles, file.orders.Newcomers(file.roster)...)
		if err != nil {
			return err
		}
		file.orders.Sign(file.roster.Ledger, keys...)
		return file.save()
	})
}

// orderFileCommand makes a command that works on an order's file, with no network.
func orderFileCommand(cmd *cobra.Command, work func(*orderFile) error) *cobra.Command {
	charter := cmd.Flags().String("charter", "", charterHelp)
	cli.Require(cmd, "charter")
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = runE(func(_ *cobra.Command, args []string) (cli.Result, error) {
		roster, err := cli.ReadCharter(*charter)
		if err != nil {
			return nil, err
		}
		file, err := readOrderFile(args[0], roster)
		if err != nil {
			return nil, err
		}
		if err := work(file); err != nil {
			return nil, err
		}
		return file.summary(), nil
	})
	return cmd
}

func submitOrderCommand() *cobra.Command {
	var keyFiles []string
	cmd := online(&cobra.Command{
		Use:   "submit --charter FILE [--key FILE] ORDER",
		Short: "Have the committee carry out an order that enough stewards have signed",
		Long: `Have the committee carry out an order that enough stewards have signed.

An order takes effect once: submitting it again only repeats the answer.
A change of committee or of the bylaws must be submitted by a steward, with --key.`,
		Args: cobra.ExactArgs(1),
	}, 0, func(s *session, args []string) (cli.Result, error) {
		file, err := readOrderFile(args[0], s.Roster())
		if err != nil {
			return nil, err
		}
		steward.Now(s.ctx, s.Client, time.Now()) // The stewards may have changed.
		file.roster = s.Roster()
		if len(file.orders) > 1 && file.orders[0].Action.Kind != protocol.SetLimits {
			return nil, cli.Usagef("%s holds the orders of an import; run that `tallyline account import` again to submit them", args[0])
		}
		if missing := file.summary().Missing; missing > 0 {
			return nil, cli.Errorf(protocol.NotAllowed, "the order lacks %s; pass it on for `tallyline order sign`", counted(missing, "signature"))
		}
		keys, err := readStewardKeys(file.orders.Bylaws(file.roster), keyFiles, file.orders.Newcomers(file.roster)...)
		if err != nil {
			return nil, err
		}
		all, result := file.orders[0].Action, protocol.Result{}
		all.Limits = nil // they may take several orders
		for _, order := range file.orders {
			confirmation, err := s.SubmitOrder(s.ctx, order, keys...)
			if err != nil {
				return nil, err
			}
			all.Limits, result = append(all.Limits, order.Action.Limits...), confirmation.Result
		}
		return s.doneWith(all, result), nil
	})
	cmd.Flags().StringArrayVar(&keyFiles, "key", nil, "a steward's key `FILE`, for a change of committee or of the bylaws")
	return cmd
}
