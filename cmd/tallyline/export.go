package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/export"
)

type exported struct {
	File   string `json:"file"`
	Height uint64 `json:"height"`
}

func (e exported) Text(w io.Writer) {
	fmt.Fprintf(w, "Wrote the ledger as of block %d. Have hledger check it: hledger -f %s check --strict\n", e.Height, e.File)
}

func exportCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "export --charter FILE --key FILE JOURNAL",
		Short: "Write the whole ledger as an hledger journal",
		Long: `Write the whole ledger, as of one recent block, to a new file in hledger's format.

The journal ends by asserting each balance that the committee reports, so hledger
refuses it unless its own sums agree. It shows every member's payments: keep it private.`,
		Example: `  tallyline export --charter charter.json --key ada.key books.journal
  hledger -f books.journal balance`,
		Args: cobra.ExactArgs(1),
	}, byStewards, func(s *session, args []string) (cli.Result, error) {
		at, err := s.Recent(s.ctx)
		if err != nil {
			return nil, err
		}
		file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return nil, err
		}
		err = export.WriteJournal(s.ctx, file, s.reader(), s.Roster(), at, s.progressed)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, errors.Join(err, os.Remove(args[0])) // Part of a journal would pass for all of it.
		}
		return exported{args[0], at.Height}, nil
	})
}
