package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

func setLevyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set --charter FILE --key FILE [--monthly AMOUNT] [--percent P]",
		Short: "Set every member's dues: a monthly amount, a share of sales, or both",
		Long: `Set every member's dues: a monthly amount, a share of sales, or both.

The part that you leave out becomes 0. Dues come out of free credit, never out of what a
device carries; the rest is owed. "tallyline overview" shows the dues in force.`,
		Args: cobra.NoArgs,
	}
	// Dues give the cooperative an income. A new ledger has none, since they are the members' to decide; set
	// them once they have. Their gain was not measured. journal/dues.md has their design and what they cost.
	monthly := cmd.Flags().String("monthly", "", "the `AMOUNT` that falls due on the first of each month")
	percent := cmd.Flags().String("percent", "", "the share of each sale, as a percentage `P` like 1.5")
	// --now brings the first month's dues in at once. It is off so that a mistyped amount can be corrected before it reaches
	// anybody. Turn it on once the amount is checked, if this month is owed. Its gain was not measured (journal/dues.md).
	now := cmd.Flags().Bool("now", false, "also charge one month at once")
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
		}
		result, err := s.named(protocol.Action{Kind: protocol.SetLevy, Levy: levy, AtOnce: *now, Ref: *ref})
		if protocol.CodeOf(err) == protocol.NameUsed { // The ledger's advice names no flags.
			err = cli.Errorf(protocol.NameUsed, "a month has been charged already, so nothing was changed; "+
				"leave out --now to change only the rates, or give a new --ref to charge a further month")
		}
		return result, err
	})
}

func payOutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pay --charter FILE --key FILE --ref NAME ACCOUNT AMOUNT",
		Short: "Pay someone from the cooperative's funds, or from what a closed account has left",
		Args:  cobra.ExactArgs(2),
	}
	from := cmd.Flags().String("from", protocol.Reserve.String(), "pay from the closed account with this `NUMBER`")
	ref := cmd.Flags().String("ref", "", "the payment's `NAME`, for both statements; a payee is paid only once under it")
	cli.Require(cmd, "ref")
	return online(draftable(cmd), byStewards, func(s *session, args []string) (_ cli.Result, err error) {
		action := protocol.Action{Kind: protocol.PayOut, Ref: *ref}
		if err := fill(&action, append(args, *from), payeeArgument, amountArgument, accountArgument); err != nil {
			return nil, err
		}
		return s.named(action)
	})
}

func makeGoodCommand() *cobra.Command {
	return online(draftable(&cobra.Command{
		Use:   "make-good --charter FILE --key FILE ACCOUNT AMOUNT DEVICE:SEQ",
		Short: "Pay a payee, once, for a payment from a barred device, or one that waits",
		Long: `Pay a payee, once, for a payment from a barred device, or one that waits.

Read the amount and DEVICE:SEQ off the payee's own till: the committee cannot check the amount.
If the device is barred, give the longer claim number that the till shows in place of DEVICE:SEQ.
If the payment is confirmed after all, the cooperative gets its money back.
A number pays a payee once: for a second sale under the same number, use "cooperative pay".`,
		Args: cobra.ExactArgs(3),
	}), byStewards, func(s *session, args []string) (cli.Result, error) {
		action := protocol.Action{Kind: protocol.MakeGood}
		if err := fill(&action, args, payeeArgument, amountArgument, spendArgument); err != nil {
			return nil, err
		}
		if len(s.keys) == 0 {
			return nil, cli.Usagef("give --key, to look the payment up")
		}
		if err := steward.CheckClaim(s.ctx, s.reader(), &action); err != nil {
			return nil, err
		}
		return s.order(action)
	})
}

func limitsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limits --charter FILE --key FILE [--preview] LIMITS.csv",
		Short: "Set many credit limits from a CSV file (stewards)",
		Long: `Set many credit limits from a CSV file whose first line names the columns account and limit.

Every line is checked before any limit is set. If it is cut off, run it again.`,
		Args: cobra.ExactArgs(1),
	}
	// --preview shows a mistake in the file before it is ordered. It is off since the command's job is to set limits. Use it
	// first with any new file. Its gain was not measured; for 1,993 limits it takes under a second (journal/reports.md).
	preview := cmd.Flags().Bool("preview", false, "list what would change, and change nothing")
	return online(draftable(cmd), byStewards, func(s *session, args []string) (cli.Result, error) {
		rows, err := s.readLimits(args[0])
		if err != nil {
			return nil, err
		}
		changes, err := rows.Preview(s.ctx, s.reader(), s.progressed)
		if err != nil || *preview || len(rows) == 0 {
			return limitChanges{Changes: changes}, err
		}
		if s.flags.draft != "" || s.flags.propose {
			orders, err := s.draft(rows.Actions()...)
			if err != nil {
				return nil, err
			}
			return s.passOn(orders)
		}
		for i, action := range rows.Actions() {
			if _, err := s.give(action); err != nil && i > 0 {
				return nil, fmt.Errorf("only the limits of the %d lowest accounts have been set: %w", i*protocol.MaxNewLimits, err)
			} else if err != nil {
				return nil, err
			}
		}
		return limitChanges{changes, true}, nil
	})
}

func (s *session) readLimits(path string) (steward.LimitChanges, error) {
	if len(s.keys) == 0 {
		return nil, cli.Usagef("give --key, to look the accounts up")
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the limits: %w", err)
	}
	rows, err := steward.ParseLimits(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rows, nil
}

type limitChanges struct {
	Changes steward.LimitChanges `json:"changes"`
	Done    bool                 `json:"done"`
}

func (l limitChanges) Text(w io.Writer) {
	if l.Done {
		fmt.Fprintf(w, "Changed %s.\n", counted(len(l.Changes), "limit"))
		return
	}
	if len(l.Changes) > 0 {
		table(w, func(row row) {
			row("ACCOUNT", "NAME", "       WAS", "   BECOMES")
			for _, change := range l.Changes {
				row(change.Account, change.Name, money(change.Was), money(change.Limit))
			}
		})
	}
	fmt.Fprintf(w, "This would change %s.\n", counted(len(l.Changes), "limit"))
}
