package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// amending makes a command that orders a change to the bylaws.
func amending(cmd *cobra.Command, amendment func() (steward.Amendment, error)) *cobra.Command {
	cmd.Args = cobra.NoArgs
	return online(draftable(cmd), byStewards|byNewcomers, func(s *session, _ []string) (cli.Result, error) {
		a, err := amendment()
		if err != nil {
			return nil, err
		}
		return s.handOver(func(present *protocol.Committee) (action protocol.Action, err error) {
			if action, err = a.Action(present); err != nil {
				return action, err
			}
			return action, checkStewardKeys(&present.Bylaws, s.flags.stewards, s.keys, present.Newcomers(&action)...)
		})
	})
}

func changeStewardsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "change --charter FILE --key FILE [--add CARD]... [--remove NAME]... [--threshold N]",
		Short: "Add or remove stewards, replace a key, or change how many must sign",
		Long: `Add or remove stewards, replace a steward's key, or change how many must sign.

A new steward makes a key and a CARD with "tallyline charter keygen --card". A card with
a present steward's name replaces that steward's key. Enough of the present
stewards must sign the order, and every new key must countersign it: here with
--key, or on its own machine with "tallyline order sign".

A removed key can give no order and read nothing from then on, and every order that
is still in the inbox or being passed around is void: draft those again.`,
		Example: `  tallyline steward change --charter charter.json --key ada.key --remove Bram --add dara.json --draft change.json`,
	}
	var a steward.Amendment
	cards := cmd.Flags().StringArray("add", nil, "the `CARD` of a steward who joins, or has a new key")
	cmd.Flags().StringArrayVar(&a.Remove, "remove", nil, "the `NAME` of a steward who leaves")
	cmd.Flags().IntVar(&a.Threshold, "threshold", 0, "how many stewards must sign each order from then on")
	cmd.MarkFlagsOneRequired("add", "remove", "threshold")
	return amending(cmd, func() (_ steward.Amendment, err error) {
		if cmd.Flags().Changed("threshold") && a.Threshold < 1 {
			return a, cli.Errorf(protocol.BadCharter, "at least one steward must sign each order")
		}
		a.Add, err = readStewardCards(*cards)
		return a, err
	})
}

func changePeriodsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "change --charter FILE --key FILE [--grant-lifetime DURATION] [--claim-window DURATION] [--advance-percent N]",
		Short: "Change how long grants last, and when and how much the cooperative advances",
		Long: `Change how long grants last, and when and how much the cooperative advances.

A grant that is already out keeps its own lifetime and claim window. Each device
gets the new ones with its next refill.`,
		Example: `  tallyline periods change --charter charter.json --key ada.key --grant-lifetime 21d --draft change.json`,
	}
	var lifetime, window cli.Duration
	cmd.Flags().Var(&lifetime, "grant-lifetime", "how long a device may pay without syncing")
	cmd.Flags().Var(&window, "claim-window", "how long after expiry the cooperative may advance a hold")
	percent := cmd.Flags().Int("advance-percent", 0, "the cap on an account's advances, as a share of its limit")
	cmd.MarkFlagsOneRequired("grant-lifetime", "claim-window", "advance-percent")
	return amending(cmd, func() (steward.Amendment, error) {
		a := steward.Amendment{GrantLifetime: protocol.PeriodOf(time.Duration(lifetime)), ClaimWindow: protocol.PeriodOf(time.Duration(window))}
		if cmd.Flags().Changed("advance-percent") {
			a.AdvancePercent = percent
		}
		return a, nil
	})
}

func changeSecretCommand() *cobra.Command {
	cmd := amending(&cobra.Command{
		Use:   "change --charter FILE --key FILE",
		Short: "Replace the secret that opens receipts",
		Long: `Replace the secret that opens receipts, as you should once an operator has left.

This machine draws the new secret, seals it to each present node, and forgets it.
Each device seals to it from its next sync. Receipts under any older secret still settle.`,
	}, func() (steward.Amendment, error) { return steward.Amendment{NewSecret: true}, nil })
	// --again allows a second new secret within a day. It is off so that running the command again makes no second handover. Turn
	// it on if the new secret may have leaked too (journal/bugs/302-a-correction-sends-the-mistake.md).
	cmd.Flags().Bool("again", false, "draw another although the last handover, less than a day ago, drew one")
	return cmd
}

func changeRulesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "change --charter FILE --key FILE --to VERSION",
		Short: "Move the ledger to a newer version of the rules",
		Long: `Move the ledger to a newer version of the rules. There is no way back.

Have every node upgraded first: "tallyline-node status" shows the rules that each
supports. The order is refused unless every node answers that it supports the version.`,
	}
	var a steward.Amendment
	cmd.Flags().IntVar(&a.Rules, "to", 0, "the `VERSION` of the rules")
	cli.Require(cmd, "to")
	return amending(cmd, func() (steward.Amendment, error) { return a, nil })
}

func readStewardCards(paths []string) (stewards []protocol.Steward, err error) {
	for _, path := range paths {
		var card protocol.Steward
		if err := getJSON(path, &card); err != nil {
			return nil, err
		}
		if card.Name == "" || card.Key == (protocol.PublicKey{}) {
			return nil, cli.Errorf(protocol.BadCharter, "%s is not a steward's card; `tallyline charter keygen --card` makes one", path)
		}
		stewards = append(stewards, card)
	}
	return stewards, nil
}

func printPeriods(w io.Writer, b *protocol.Bylaws) {
	fmt.Fprintf(w, "Version %d of the rules. Grants last %s. Holds may be advanced %s after expiry, up to %d%% of a credit limit.\n",
		b.Rules, b.GrantLifetime, b.ClaimWindow, b.AdvancePercent)
}
