package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/protocol"
)

// An argument fills in one field of an action from the command line.
type argument func(a *protocol.Action, text string) error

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

// actionCommand makes a command that orders one kind of action.
func actionCommand(kind protocol.ActionKind, who access, use, short, more string, arguments ...argument) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: short + ".\n\n" + more, Args: cobra.ExactArgs(len(arguments))}
	return online(draftable(cmd), who, func(s *session, args []string) (cli.Result, error) {
		action := protocol.Action{Kind: kind, Account: s.account}
		for i, fill := range arguments {
			if err := fill(&action, args[i]); err != nil {
				return nil, err
			}
		}
		return s.order(action)
	})
}

func pauseCommand() *cobra.Command {
	return actionCommand(protocol.Pause, byMember|byStewards|onAccount, "pause --device DIR",
		"Stop all of an account's refills and advances, say after a theft",
		"Any of its devices may do this. Each can still pay what it already carries.")
}

func resumeCommand() *cobra.Command {
	return actionCommand(protocol.Resume, byRecovery|byStewards|onAccount, "resume --charter FILE --recovery FILE",
		"Lift a pause", "A device may not do this, since it may be in a thief's hands.")
}

func capCommand() *cobra.Command {
	return actionCommand(protocol.CapDevice, byRecovery|byStewards|onAccount, "cap --charter FILE --recovery FILE DEVICE (AMOUNT | none)",
		"Cap what one device may pay in any 24 hours",
		"A payment counts against the cap for a day from when it is confirmed. What the\n"+
			"device carries above the cap is given back at its next sync.", deviceArgument, capArgument)
}

func mainCommand() *cobra.Command {
	return online(draftable(&cobra.Command{
		Use:   "main --device DIR [DEVICE]",
		Short: "Make this device, or another, the main one",
		Long: `Make this device, or another, the main one.

The main device claims a larger share of the account's credit, so choose the one that
pays most with no signal. The credit moves as the old one and then the new one sync.`,
		Args: cobra.MaximumNArgs(1),
	}), byMember|byStewards|onAccount, func(s *session, args []string) (_ cli.Result, err error) {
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
		result, err := s.order(action)
		if err == nil && s.device != nil {
			_, _ = s.readAccount() // only so that `status` knows; the order is carried out
		}
		return result, err
	})
}

func lostCommand() *cobra.Command {
	return actionCommand(protocol.ReportLost, byRecovery|byStewards|onAccount, "lost --charter FILE --recovery FILE DEVICE",
		"Report a device lost, which stops its refills and frees its place",
		"Its grant is not taken back, because it may have been spent: it is held once it\n"+
			"expires. If the device syncs again, it stops paying and gives the rest back.", deviceArgument)
}

func limitCommand() *cobra.Command {
	return actionCommand(protocol.SetLimit, byStewards|onAccount, "limit --charter FILE --key FILE --account NUMBER AMOUNT",
		"Set an account's credit limit (stewards)", "A lower limit takes hold as the account's grants and debt drain.", amountArgument)
}

func advanceCapCommand() *cobra.Command {
	return actionCommand(protocol.SetAdvanceCap, byStewards|onAccount, "advance-cap --charter FILE --key FILE --account NUMBER AMOUNT",
		"Set the most that the reserve may advance to an account (stewards)",
		"Until this is set, it is the share of the credit limit that the charter names.", amountArgument)
}

func suspendCommand() *cobra.Command {
	return actionCommand(protocol.Suspend, byStewards|onAccount, "suspend --charter FILE --key FILE --account NUMBER",
		"Stop an account's refills until it is reinstated (stewards)",
		"Its devices can still pay what they carry, and those payments are confirmed.")
}

func reinstateCommand() *cobra.Command {
	return actionCommand(protocol.Reinstate, byStewards|onAccount, "reinstate --charter FILE --key FILE --account NUMBER",
		"End an account's suspension (stewards)", "Its devices are refilled at their next sync.")
}

func fundCommand() *cobra.Command {
	return actionCommand(protocol.SetLimit, byStewards, "fund --charter FILE --key FILE AMOUNT",
		"Set the reserve's limit: the most that all advances together may come to",
		"The cooperative may never get an advance back: the member may be lying, or the device\n"+
			"may never turn up. At 0 it lends nothing, and held credit stays held.", amountArgument)
}

// describe says all that an action does, for a steward to read before signing.
func describe(a protocol.Action) string {
	account := "account " + a.Account.String()
	device := fmt.Sprintf("device %d of %s", a.Device, account)
	switch a.Kind {
	case protocol.OpenAccounts:
		return describeOpenings(a.Openings)
	case protocol.AddDevice:
		return describeAddition(a)
	case protocol.SetMain:
		return "make " + device + " the main one"
	case protocol.CapDevice:
		if a.Amount == protocol.MaxAmount {
			return "lift the cap on " + device
		}
		return fmt.Sprintf("cap %s at %s a day", device, a.Amount)
	case protocol.ReportLost:
		return "take " + device + " out of use"
	case protocol.Pause:
		return "pause the refills of " + account
	case protocol.Resume:
		return "lift the pause on " + account
	case protocol.ReplaceRecovery:
		return fmt.Sprintf("replace the recovery key of %s with the one whose public key is %s", account, a.Key)
	case protocol.Invite:
		return fmt.Sprintf("replace the recovery key of %s with the invitation %s; accepting it takes all present devices out of use", account, a.Key)
	case protocol.AcceptInvitation:
		return fmt.Sprintf("give %s the recovery key %s, and %s as its only device", account, a.Recovery, a.Key)
	case protocol.SetLimit:
		if a.Account == protocol.Reserve {
			account = "the reserve"
		}
		return fmt.Sprintf("set the limit of %s to %s", account, a.Amount)
	case protocol.SetAdvanceCap:
		return fmt.Sprintf("cap the advances to %s at %s", account, a.Amount)
	case protocol.Recover:
		return describeRecovery(a)
	case protocol.ChangeCommittee:
		return fmt.Sprintf("hand over to a committee of %d nodes, as epoch %d", len(a.Committee.Nodes), a.Committee.Epoch)
	}
	return fmt.Sprintf("%s %s", a.Kind, account)
}

func describeAddition(a protocol.Action) string {
	text := fmt.Sprintf("add the device with key %s to account %s", a.Key, a.Account)
	if a.ReceiveOnly {
		text += ", to receive only"
	}
	for _, old := range a.Replaces {
		text += fmt.Sprintf(", and take device %d out of use", old)
	}
	return text
}

func describeOpenings(openings []protocol.Opening) string {
	if len(openings) == 1 {
		o := openings[0]
		return fmt.Sprintf("open an account for %q, with a limit of %s and %s", o.Name, o.Limit, counted(len(o.Devices), "device"))
	}
	var sum, highest protocol.Amount
	for _, o := range openings {
		sum, highest = sum+o.Limit, max(highest, o.Limit)
	}
	return fmt.Sprintf("open %d accounts, from %q to %q, with limits of up to %s and %s in all",
		len(openings), openings[0].Name, openings[len(openings)-1].Name, highest, sum)
}
