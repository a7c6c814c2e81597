package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// barWidth is the length of the busiest month's bar.
const barWidth = 20

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "report --charter FILE --key FILE REPORT",
		Short:   "List accounts that are near their limit, dormant, in arrears and so on, or trade by month",
		Long:    "Show one of these reports:\n\n  trade       " + steward.AboutTrade,
		Example: "  tallyline report --charter charter.json --key ada.key dormant --sort -balance --csv > dormant.csv",
		Args:    cobra.ExactArgs(1),
	}
	for _, spec := range protocol.ReportSpecs {
		cmd.Long += fmt.Sprintf("\n  %-11s %s", spec.Kind, spec.About)
	}
	sort := cmd.Flags().String("sort", "", "by `COLUMN`: account, name, balance, limit, amount or used; with a minus before it, the largest first")
	limit := cmd.Flags().Uint("limit", 100, "stop after `N` accounts; 0 lists all, as --csv does unless this is given")
	asCSV := cmd.Flags().Bool("csv", false, "write CSV")
	return online(cmd, byStewards, func(s *session, args []string) (cli.Result, error) {
		wish := steward.ReportWish{Kind: protocol.ReportKind(args[0]), Sort: protocol.Sort(*sort), Limit: int(*limit)}
		if *asCSV && !cmd.Flags().Changed("limit") {
			wish.Limit = 0
		}
		found, err := steward.ReadReport(s.ctx, s.reader(), wish, s.progressed)
		if err == nil && *asCSV {
			var text strings.Builder
			err = found.WriteCSV(&text)
			return report{found, text.String()}, err
		}
		return report{Report: found}, err
	})
}

type report struct {
	steward.Report
	csv string
}

func (r report) Text(w io.Writer) {
	switch {
	case r.csv != "":
		fmt.Fprint(w, r.csv)
	case r.Spec.Kind == protocol.TradeReport:
		r.chart(w)
	default:
		r.list(w)
	}
}

func (r report) list(w io.Writer) {
	fmt.Fprintf(w, "%s: %s. %s: %s in all.\n", r.Spec.Title, counted(r.Count, "account"), r.Spec.Amount, r.Total)
	if r.Count == 0 {
		return
	}
	table(w, func(row row) {
		row("ACCOUNT", "NAME", "   BALANCE", "     LIMIT", "    AMOUNT", "LAST USED")
		for _, a := range r.Rows {
			row(a.Account, a.Name, money(a.Balance), money(a.Limit), money(a.Amount), dayOf(a.Used))
		}
	})
	if len(r.Rows) < r.Count {
		fmt.Fprintln(w, "There are more: add --limit 0, or --csv.")
	}
}

func (r report) chart(w io.Writer) {
	fmt.Fprintln(w, r.Spec.About)
	charted := r.Trade[0].Amounts
	most := max(1, slices.Max(charted))
	table(w, func(row row) {
		cells := []any{"MONTH", "PAYMENTS"}
		for _, column := range r.Trade {
			cells = append(cells, fmt.Sprintf("%12s", strings.ToUpper(column.Title)))
		}
		row(cells...)
		for i, m := range r.Months {
			cells = []any{m.Month, fmt.Sprintf("%8d", m.Spends)}
			for _, column := range r.Trade {
				cells = append(cells, fmt.Sprintf("%12s", column.Amounts[i]))
			}
			row(append(cells, strings.Repeat("#", int(barWidth*max(0, charted[i])/most)))...)
		}
	})
}
