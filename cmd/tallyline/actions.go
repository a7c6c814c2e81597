package main

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/protocol"
)

// An actionCommand is a command that gives one kind of order, and does nothing else.
// Which keys it takes, and how it words the order, come from protocol.ActionSpecs.
type actionCommand struct {
	kind        protocol.ActionKind
	group, use  string // `tallyline GROUP USE`
	arguments   []argument
	short, more string // its help
}

var actionCommands = []actionCommand{
	{protocol.Pause, "account", "pause --device DIR", nil,
		"Stop all of an account's refills and advances, say after a theft",
		"Any of its devices may do this. Each can still pay what it already carries."},
	{protocol.Resume, "account", "resume --charter FILE --recovery FILE", nil,
		"Lift a pause", "A device may not do this, since it may be in a thief's hands."},
	{protocol.SetLimit, "account", "limit --charter FILE --key FILE --account NUMBER AMOUNT", []argument{amountArgument},
		"Set an account's credit limit (stewards)", "Its devices can still pay what they carry until they sync. A debt above the new limit stays owed."},
	{protocol.RenameAccount, "account", "rename --charter FILE --key FILE ACCOUNT NAME", []argument{accountArgument, nameArgument},
		"Correct an account's name (stewards)", "Its devices take the new name at their next sync. A code that was printed before keeps the old one."},
	{protocol.SetAdvanceCap, "account", "advance-cap --charter FILE --key FILE --account NUMBER AMOUNT", []argument{amountArgument},
		"Set the most that the cooperative may advance to an account (stewards)",
		"Until this is set, it is the share of the credit limit that the charter names."},
	{protocol.Suspend, "account", "suspend --charter FILE --key FILE --account NUMBER", nil,
		"Stop an account's refills until it is reinstated (stewards)",
		"Its devices can still pay what they carry, and those payments are confirmed."},
	{protocol.Reinstate, "account", "reinstate --charter FILE --key FILE --account NUMBER", nil,
		"End an account's suspension, or reopen a closed one (stewards)",
		"Its devices are refilled at their next sync. A closed account's limit stays 0 until you set it."},
	{protocol.CloseAccount, "account", "close --charter FILE --key FILE ACCOUNT", []argument{accountArgument},
		"Close an account: end its credit limit, its refills and its monthly dues (stewards)",
		"Each of its devices gives back what it carries at its next sync, and can pay from that\n" +
			"until then, or until it expires. Payments to the account still arrive. Settle a debt\n" +
			"with \"account write-off\", and what is left over with \"cooperative pay --from\"."},
	{protocol.WriteOff, "account", "write-off --charter FILE --key FILE --ref NAME ACCOUNT AMOUNT", []argument{accountArgument, amountArgument},
		"Have the cooperative pay a closed account's advance, and then its debt (stewards)",
		"The amount is at most what it owes in all: its advance less its balance. Unpaid dues are\n" +
			"cancelled too, even if the amount is 0.\n\n" +
			"An advance that is still in the balance, but tied up on a lost device, is no loss. To collect it,\n" +
			"reinstate the account, suspend it, raise its limit until its free credit covers the advance,\n" +
			"and close it again."},
	// A cap bounds a thief to that much in 24 hours, and not the account's free credit (journal/caps.md). There is
	// none by default since it holds the member back too. Set one on a device that is lent, or likely to be stolen.
	{protocol.CapDevice, "device", "cap --charter FILE --recovery FILE DEVICE (AMOUNT | none)", []argument{deviceArgument, capArgument},
		"Cap what one device may pay in any 24 hours",
		"A payment counts against the cap for a day from when it is confirmed. What the\n" +
			"device carries above the cap is given back at its next sync. Until then it can\n" +
			"still pay all of it."},
	{protocol.ReportLost, "device", "lost --charter FILE --recovery FILE DEVICE", []argument{deviceArgument},
		"Report a device lost, which stops its refills and frees its place",
		"Its grant is not taken back, because it may have been spent: it is held once it\n" +
			"expires. If the device syncs again, it stops paying and gives the rest back."},
	{protocol.Honour, "device", "honour --charter FILE --recovery FILE DEVICE:NUMBER AMOUNT", []argument{firstArgument, amountArgument},
		"Let the account pay what a lost, paused or capped device's payees are waiting for",
		"A backup may have given back a grant that its original had spent. A thief with the key could\n" +
			"sign the same payments, so ask the payees first. \"balance\" shows the amount, and the first\n" +
			"payment that waits, as DEVICE:NUMBER. The amount is counted from that payment, so the same\n" +
			"command counts once. Each payee is paid from the account's free credit at its next sync."},
	{protocol.DismissBookkeeper, "bookkeeper", "dismiss --device DIR", nil,
		"Withdraw the bookkeeper's key", "It stops reading at once. Any device that can pay may do this, and so may the recovery key."},
	{protocol.DismissClerk, "clerk", "dismiss --charter FILE --key FILE", nil,
		"Take back the clerk's right to open accounts", "The accounts that the clerk has opened stay open."},
	// A reserve frees credit that lost devices tie up: refusals were 8.06% with one and 8.33%
	// without (journal/grant-sizing.md, seed 11). It starts at 0 since an advance may never be
	// repaid (journal/lost-devices.md). Fund it once the board has agreed what it can lose.
	{protocol.SetLimit, "reserve", "fund --charter FILE --key FILE AMOUNT", []argument{amountArgument},
		"Set the cooperative's lending limit: the most that all advances together may come to",
		"The cooperative may never get an advance back: the member may be lying, or the device\n" +
			"may never turn up. At 0 it lends nothing, and held credit stays held."},
}

// addActionCommands adds each of actionCommands to its group.
func addActionCommands(root *cobra.Command) {
	for _, c := range actionCommands {
		group, _, err := root.Find([]string{c.group})
		if err != nil {
			panic(err)
		}
		group.AddCommand(c.command())
	}
}

func (c actionCommand) command() *cobra.Command {
	who := accessFor(c.kind)
	if (c.group == "account" || c.group == "device" || c.group == "bookkeeper") && !strings.Contains(c.use, " ACCOUNT") {
		who |= onAccount
	}
	cmd := &cobra.Command{Use: c.use, Short: c.short, Long: c.short + ".\n\n" + c.more, Args: cobra.ExactArgs(len(c.arguments))}
	var ref string
	if c.kind == protocol.WriteOff {
		cmd.Flags().StringVar(&ref, "ref", "", "the `NAME` under which it is written off once; any amount but 0 needs one")
	}
	return online(draftable(cmd), who, func(s *session, args []string) (cli.Result, error) {
		action := protocol.Action{Kind: c.kind, Account: s.account, Ref: ref}
		if err := fill(&action, args, c.arguments...); err != nil {
			return nil, err
		} else if c.kind == protocol.WriteOff {
			return s.named(action)
		}
		result, err := s.order(action)
		if err == nil && c.kind == protocol.ReportLost {
			warnOfLostOrders(s.Roster())
		}
		return result, err
	})
}

// accessFor returns the keys that may give a kind of order.
func accessFor(kind protocol.ActionKind) access {
	spec, _ := kind.Spec()
	who := byStewards
	if spec.By&protocol.ByRecoveryKey != 0 {
		who |= byRecovery
	}
	if spec.By&protocol.ByPayingDevice != 0 {
		who |= byDevice
	}
	return who
}

// An argument fills in one field of an action from the command line.
type argument func(a *protocol.Action, text string) error

func fill(a *protocol.Action, texts []string, arguments ...argument) error {
	for i, read := range arguments {
		if err := read(a, texts[i]); err != nil {
			return err
		}
	}
	return nil
}

func accountArgument(a *protocol.Action, text string) (err error) {
	a.Account, err = protocol.ParseAccount(text)
	return err
}

func nameArgument(a *protocol.Action, text string) error {
	if a.Name = strings.TrimSpace(text); a.Name == "" {
		return cli.Usagef("the account needs a name")
	}
	return nil
}

func payeeArgument(a *protocol.Action, text string) (err error) {
	a.To, err = protocol.ParseAccount(text)
	return err
}

func spendArgument(a *protocol.Action, text string) (err error) {
	if err = a.ReadClaim(text); err != nil {
		return cli.Usagef("%v", err)
	}
	return nil
}

func amountArgument(a *protocol.Action, text string) (err error) {
	a.Amount, err = protocol.ParseAmount(text)
	return err
}

func capArgument(a *protocol.Action, text string) error {
	if text == "none" {
		a.Amount = protocol.MaxAmount
		return nil
	}
	return amountArgument(a, text)
}

func deviceArgument(a *protocol.Action, text string) (err error) {
	a.Device, err = parseDevice(text)
	return err
}

func firstArgument(a *protocol.Action, text string) (err error) {
	device, number, _ := strings.Cut(text, ":")
	if a.First, err = strconv.ParseUint(number, 10, 63); err != nil || a.First == 0 {
		return cli.Usagef("name the first payment that waits, like 7:12; `tallyline balance` shows it")
	}
	return deviceArgument(a, device)
}

func mainCommand() *cobra.Command {
	return online(draftable(&cobra.Command{
		Use:   "main --device DIR [DEVICE]",
		Short: "Make this device, or another, the main one",
		Long: `Make this device, or another, the main one.

The main device gets a larger share of the account's credit, so choose the one that
pays most with no signal. The credit moves as the old one and then the new one sync.`,
		Args: cobra.MaximumNArgs(1),
	}), accessFor(protocol.SetMain)|onAccount, func(s *session, args []string) (_ cli.Result, err error) {
		action := protocol.Action{Kind: protocol.SetMain, Account: s.account}
		switch {
		case len(args) == 1:
			err = deviceArgument(&action, args[0])
		case s.device != nil:
			action.Device = s.device.Identity().Device
		default:
			err = cli.Usagef("say which device; `tallyline balance` lists them")
		}
		if err != nil {
			return nil, err
		}
		return s.order(action)
	})
}
