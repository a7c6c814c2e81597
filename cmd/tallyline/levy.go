package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

func setLevyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set --charter FILE --key FILE [--monthly AMOUNT] [--percent P]",
		Short: "Set every member's dues: a monthly amount, a share of sales, or both",
		Long: `Set every member's dues: a monthly amount, a share of sales, or both.

The part that you leave out becomes 0. Dues come out of free credit, never out of what a
device carries; the rest is owed. "tallyline overview" shows the dues in force.
The monthly amount first falls due on the next first of a month; "levy charge" charges now.`,
		Args: cobra.NoArgs,
	}
	// Dues give the cooperative an income. A new ledger has none, since they are the members' to decide; set
	// them once they have. journal/dues.md has their design and what they cost.
	monthly := cmd.Flags().String("monthly", "", "the `AMOUNT` that falls due on the first of each month")
	percent := cmd.Flags().String("percent", "", "the share of each sale, as a percentage `P` like 1.5")
	// --now brings the first month's dues in at once. It is off so that a mistyped amount can be corrected before it reaches
	// anybody. Turn it on once the amount is checked, if this month is owed (journal/dues.md).
	now := cmd.Flags().Bool("now", false, "also charge one month at once, as levy charge does")
	ref := cmd.Flags().String("ref", "", "with --now: the `NAME` under which that month is charged once (default: the present month, like 2027-01)")
	return online(draftable(cmd), byStewards, func(s *session, _ []string) (cli.Result, error) {
		if *monthly == "" && *percent == "" {
			return nil, cli.Usagef("give --monthly, --percent or both; --monthly 0 ends the dues")
		}
		if *ref != "" && !*now {
			return nil, cli.Usagef("--ref goes with --now")
		}
		levy, err := protocol.ParseLevy(*monthly, *percent)
		if err != nil {
			return nil, err
		} else if *now {
			return s.setAndCharge(levy, *ref)
		}
		return s.order(protocol.Action{Kind: protocol.SetLevy, Levy: levy})
	})
}

func chargeDuesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "charge --charter FILE --key FILE [--ref NAME] AMOUNT",
		Short: "Charge every member dues now, once, besides those of the first of the month",
		Long: `Charge every member dues now, once, besides those of the first of the month.

It changes no rate, and it cannot be undone.`,
		Args: cobra.ExactArgs(1),
	}
	ref := cmd.Flags().String("ref", "", "the `NAME` under which it is charged once (default: the present month, like 2027-01)")
	return online(draftable(cmd), byStewards, func(s *session, args []string) (cli.Result, error) {
		action := protocol.Action{Kind: protocol.ChargeDues, Ref: *ref}
		if err := fill(&action, args, amountArgument); err != nil {
			return nil, err
		}
		result, err := s.named(action)
		return result, explainCharge(err)
	})
}

// explainCharge words a refusal, since the ledger's advice names no flags.
func explainCharge(err error) error {
	if protocol.CodeOf(err) != protocol.NameUsed {
		return err
	}
	return cli.Errorf(protocol.NameUsed, "dues have been charged already, so this charged nothing; "+
		"`levy set` without --now changes only the rates, and a new --ref charges once more")
}

// setAndCharge gives the two orders of `levy set --now`. The rates go first, and only while the charge has yet to be
// made. So the command can be run again after a kill at any point, and a repeat voids no order that waits.
func (s *session) setAndCharge(levy protocol.Levy, ref string) (cli.Result, error) {
	rates, charge := protocol.Action{Kind: protocol.SetLevy, Levy: levy}, protocol.Action{Kind: protocol.ChargeDues, Amount: levy.Monthly, Ref: ref}
	if s.flags.draft != "" || s.flags.propose {
		return nil, cli.Usagef("--now makes two orders; draft or propose `levy set` without it, and then `levy charge %s`", levy.Monthly)
	} else if levy.Monthly == 0 {
		return nil, cli.Errorf(protocol.NotOwed, "with no monthly amount there is no month to charge now; give one, or leave out --now")
	}
	now, err := s.now(max(s.orderPatience(), steward.TimePatience))
	if err != nil {
		return nil, err
	} else if s.Roster().Committee().Rules < 2 {
		return nil, cli.Errorf(protocol.NewerVersion, "--now needs version 2 of the rules, so nothing was changed; first order `tallyline rules change --to 2`")
	}
	if err := steward.Name(&charge, now); err != nil {
		return nil, err
	}
	verdict, err := s.reader().Verdict(s.ctx, charge)
	if s.progressed(); err != nil {
		return nil, fmt.Errorf("nothing was changed; `levy set` and `levy charge` do the same in two steps: %w", err)
	} else if verdict.Code == protocol.NameUsed {
		return nil, explainCharge(verdict.Code.Err())
	} else if verdict.Code == protocol.Repeated {
		return s.repeatOf(levy)
	}
	if _, err = s.give(rates); err != nil {
		return nil, err
	}
	s.progressed()
	result, err := s.give(charge)
	if err != nil {
		return nil, fmt.Errorf("the rates are set, but as for the charge under --ref %q: %w", charge.Ref, explainCharge(err))
	}
	d := done{Action: protocol.SetLevy, text: fmt.Sprintf("Done: %s, and %s.", rates.Describe(), charge.Describe())}
	if result.Code == protocol.Repeated {
		d.Repeated, d.text = true, fmt.Sprintf("Done: %s. Another order had just made the charge.", rates.Describe())
	}
	return d, nil
}

// repeatOf answers `levy set --now` once its charge has been made. It is a repeat only if its rates are in force too.
func (s *session) repeatOf(levy protocol.Levy) (cli.Result, error) {
	totals, err := s.reader().Overview(s.ctx)
	if err != nil {
		return nil, err
	} else if totals.Levy != levy {
		return nil, cli.Errorf(protocol.NameUsed, "that charge has been made already, and other rates are in force, so this charged nothing and changed no rate; "+
			"`levy set` without --now changes only the rates, and a new --ref charges once more")
	}
	return done{Action: protocol.SetLevy, Repeated: true, text: "This charged nothing and changed no rate: those dues are in force already."}, nil
}
