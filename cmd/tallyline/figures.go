package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	sheet "ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

func totalFlag(cmd *cobra.Command, of string) *string {
	return cmd.Flags().String("total", "", "refuse the file unless "+of+" add up to this `AMOUNT`")
}

// withFigures reads a table with the figures that the flags gave. At a terminal, it asks for one that is missing.
func withFigures[T any](stated steward.Figures, read func(steward.Figures) (T, error)) (T, error) {
	if term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd())) {
		return askForFigures(os.Stdin, os.Stderr, stated, read)
	}
	return askForFigures(strings.NewReader(""), io.Discard, stated, read)
}

func askForFigures[T any](in io.Reader, out io.Writer, stated steward.Figures, read func(steward.Figures) (T, error)) (T, error) {
	for answers := bufio.NewReader(in); ; {
		result, err := read(stated)
		figure, question, refusal := &stated.Total, "What should they add up to?", cli.Errorf(sheet.BadCSV, "%v; give that with --total AMOUNT", err)
		if protocol.CodeOf(err) == steward.MembersNeeded {
			figure, question, refusal = &stated.Members, "How many members are there?", cli.Usagef("%v; give that with --members N", err)
		} else if protocol.CodeOf(err) == steward.CreditNeeded {
			figure, refusal = &stated.Credit, cli.Errorf(sheet.BadCSV, "%v; give that with --credit AMOUNT", err)
		} else if protocol.CodeOf(err) != sheet.TotalNeeded {
			return result, err
		}
		fmt.Fprintf(out, "A figure is needed: %v.\n%s ", err, question)
		answer, _ := answers.ReadString('\n') // no answer is a refusal
		if *figure = strings.TrimSpace(answer); *figure == "" {
			return result, refusal
		}
	}
}
