package main

import (
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/export"
	"ferrowmere.coop/tallyline/protocol"
)

func statementCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "statement --device DIR",
		Short: "List the account's confirmed history",
		Long: `List the account's confirmed history, oldest first.

It is believed only if more nodes sign it than could be lying. The recovery key
or a steward's can read it too. A till for staff reads only sales and their refunds.`,
		Example: `  tallyline statement --device phone --newest --limit 20
  tallyline statement --device phone --csv > history.csv`,
		Args: cobra.NoArgs,
	}
	asCSV := cmd.Flags().Bool("csv", false, "write it as CSV")
	newest := cmd.Flags().Bool("newest", false, "list the newest first")
	limit := cmd.Flags().Uint("limit", 0, "stop after `N` entries")
	// --node shows what one node says, to compare it with others. It is off since one node may lie. Use it
	// only to examine a suspect node. Its gain was not measured, and no journal entry discusses it.
	node := cmd.Flags().Int("node", 0, "take the word of node `I` alone, counting from 0")
	return online(cmd, byMember|byStewards|onAccount, func(s *session, _ []string) (cli.Result, error) {
		reader := s.reader()
		if cmd.Flags().Changed("node") {
			reader = reader.From(*node)
		}
		query := protocol.Query{Account: s.account, Newest: *newest, Limit: int(min(*limit, protocol.MaxPage))}
		history := s.firstLines(reader.Statement(s.ctx, query), *limit)
		switch {
		case cli.JSON(cmd):
			return nil, printStatementJSON(cmd.OutOrStdout(), s.account, history)
		case *asCSV:
			return nil, export.WriteCSV(cmd.OutOrStdout(), s.account, history)
		}
		return nil, printStatement(cmd.OutOrStdout(), s.account, history)
	})
}

// lines is a history whose pages arrive as they are needed.
type lines = iter.Seq2[protocol.Line, error]

// firstLines stops after limit lines, unless that is 0. It runs the timeout only
// while it waits for the committee, and not while it waits for a pager.
func (s *session) firstLines(history lines, limit uint) lines {
	return func(yield func(protocol.Line, error) bool) {
		var seen uint
		for line, err := range history {
			s.watchdog.Stop()
			if seen++; !yield(line.Spelt(), err) || seen == limit {
				return
			}
			s.progressed()
		}
	}
}

// printStatementJSON prints nothing until it has it all: a failure is one object too.
func printStatementJSON(w io.Writer, account protocol.AccountID, history lines) error {
	entries := []protocol.Line{}
	for line, err := range history {
		if err != nil {
			return err
		}
		entries = append(entries, line)
	}
	return cli.WriteJSON(w, map[string]any{"account": account, "entries": entries})
}

func printStatement(w io.Writer, account protocol.AccountID, history lines) error {
	const format = "%-16s  %-9s  %10s  %-11s  %-12s  %s"
	empty := true
	for line, err := range history {
		if err != nil {
			return err
		}
		if empty {
			fmt.Fprintf(w, format+"\n", "TIME", "KIND", "AMOUNT", "WITH", "PAYMENT", "REFERENCE")
			empty = false
		}
		other := line.From
		if other == account {
			other = line.To
		}
		text := fmt.Sprintf(format, when(time.Unix(line.Time, 0)), strings.TrimSuffix(string(line.Kind), "_balance"), export.Change(account, line), accountName(other),
			spendName(protocol.SpendID{Device: line.Device, Seq: line.Seq}), note(line.Ref, line.Refund))
		fmt.Fprintln(w, strings.TrimRight(text, " "))
	}
	if empty {
		fmt.Fprintln(w, "Nothing has been confirmed on this account yet.")
	}
	return nil
}
