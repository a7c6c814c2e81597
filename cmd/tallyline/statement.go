package main

import (
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/cli"
	"ferrowmere.coop/tallyline/protocol"
)

func statementCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "statement --device DIR",
		Short: "List the account's confirmed history",
		Long: `List the account's confirmed history, oldest first.

It is believed only if more nodes sign it than could be lying. The recovery key
or a steward's can read it too.`,
		Example: `  tallyline statement --device phone --newest --limit 20
  tallyline statement --device phone --csv > history.csv`,
		Args: cobra.NoArgs,
	}
	asCSV := cmd.Flags().Bool("csv", false, "write it as CSV")
	newest := cmd.Flags().Bool("newest", false, "list the newest first")
	limit := cmd.Flags().Uint("limit", 0, "stop after `N` entries")
	node := cmd.Flags().Int("node", 0, "take the word of node `I` alone, counting from 0")
	return online(cmd, byMember|byStewards|onAccount, func(s *session, _ []string) (cli.Result, error) {
		reader := s.reader()
		if cmd.Flags().Changed("node") {
			reader = reader.From(*node)
		}
		query := protocol.Query{Account: s.account, Newest: *newest, Limit: int(min(*limit, protocol.MaxPage))}
		each := func(visit func(protocol.Line) error) error { return s.eachLine(reader, query, *limit, visit) }
		switch {
		case cli.JSON(cmd):
			return collectStatement(s.account, each)
		case *asCSV:
			return nil, writeStatementCSV(cmd.OutOrStdout(), each)
		}
		return nil, printStatement(cmd.OutOrStdout(), s.account, each)
	})
}

// lines visits a history as its pages arrive, so that a long one is never held whole.
type lines func(visit func(protocol.Line) error) error

func (s *session) eachLine(reader client.Reader, query protocol.Query, limit uint, visit func(protocol.Line) error) error {
	var seen uint
	for line, err := range reader.Statement(s.ctx, query) {
		if err == nil {
			err = s.offTheClock(func() error { return visit(line) }) // a pager may keep us waiting
		}
		if seen++; err != nil || seen == limit {
			return err
		}
	}
	return nil
}

type statement struct {
	Account protocol.AccountID `json:"account"`
	Entries []protocol.Line    `json:"entries"`
}

// Text is never called: people get printStatement, page by page.
func (statement) Text(io.Writer) {}

func collectStatement(account protocol.AccountID, each lines) (cli.Result, error) {
	whole := statement{account, []protocol.Line{}}
	err := each(func(line protocol.Line) error {
		whole.Entries = append(whole.Entries, line)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return whole, nil
}

func printStatement(w io.Writer, account protocol.AccountID, each lines) error {
	const format = "%-16s  %-9s  %10s  %-11s  %-12s  %s"
	empty := true
	err := each(func(line protocol.Line) error {
		if empty {
			fmt.Fprintf(w, format+"\n", "TIME", "KIND", "AMOUNT", "WITH", "PAYMENT", "REFERENCE")
			empty = false
		}
		change, other := line.Amount, line.From
		if line.From == line.To {
			change = 0
		} else if line.From == account {
			change, other = -line.Amount, line.To
		}
		text := fmt.Sprintf(format, when(time.Unix(line.Time, 0)), line.Kind, change, accountName(other),
			spendName(protocol.SpendID{Device: line.Device, Seq: line.Seq}), note(line.Ref, line.Refund))
		_, err := fmt.Fprintln(w, strings.TrimRight(text, " "))
		return err
	})
	if err == nil && empty {
		fmt.Fprintln(w, "Nothing has been confirmed on this account yet.")
	}
	return err
}

func writeStatementCSV(w io.Writer, each lines) error {
	out := csv.NewWriter(w)
	if err := out.Write([]string{"time", "kind", "from", "to", "amount", "device", "seq", "ref", "refund", "height"}); err != nil {
		return err
	}
	err := each(func(line protocol.Line) error {
		return out.Write([]string{
			time.Unix(line.Time, 0).UTC().Format(time.RFC3339), string(line.Kind), line.From.String(), line.To.String(),
			line.Amount.String(), fmt.Sprint(line.Device), fmt.Sprint(line.Seq), inertCell(line.Ref), spendName(line.Refund),
			fmt.Sprint(line.Height),
		})
	})
	if err != nil {
		return err
	}
	out.Flush()
	return out.Error()
}

// inertCell keeps a spreadsheet from running a stranger's text as a formula.
func inertCell(text string) string {
	if strings.IndexAny(strings.TrimSpace(text), "=+-@") == 0 {
		return "'" + text
	}
	return text
}
