package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/export"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
)

type exported struct {
	File string `json:"file"`
	export.Books
}

func (e exported) Text(w io.Writer) {
	fmt.Fprintf(w, "Wrote the ledger as of block %d. Anyone with the charter can check it: tallyline verify --charter FILE %s\n", e.Height, e.File)
}

func exportCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "export --charter FILE --key FILE JOURNAL",
		Short: "Write the whole ledger as an hledger journal",
		Long: `Write the whole ledger, as of one recent block, to a new file in hledger's format.

The journal ends by asserting each balance that the committee reports, so hledger
refuses it unless its own sums agree. It carries the committee's signatures, which
"tallyline verify" checks. It shows every member's payments: keep it private.`,
		Example: `  tallyline export --charter charter.json --key ada.key books.journal
  hledger -f books.journal balance`,
		Args: cobra.ExactArgs(1),
	}, byStewards, func(s *session, args []string) (cli.Result, error) {
		var books export.Books
		if err := keyfile.Stream(args[0], func(file io.Writer) (err error) {
			books, err = export.WriteJournal(s.ctx, file, s.Client, s.keys[0], s.progressed)
			return err
		}); err != nil {
			return nil, err
		}
		return exported{args[0], books}, nil
	})
}

type verified struct{ export.Books }

func (v verified) Text(w io.Writer) {
	fmt.Fprintf(w, "ok: this is the ledger as the committee signed it, with %s, as of block %d at %s.\nOutcome: %s\n",
		counted(v.Accounts, "account"), v.Height, when(v.Time.Std()), v.Outcome)
}

func verifyCommand() *cobra.Command {
	var charter string
	cmd := &cobra.Command{
		Use:   "verify --charter FILE JOURNAL",
		Short: "Check that an exported journal is what the committee signed",
		Long: `Check that an exported journal is, byte for byte, what the committee signed.

It needs no key and no network. Use a charter that did not come with the journal,
and read the date: an old export passes too.`,
		Args: cobra.ExactArgs(1),
		RunE: runE(func(_ *cobra.Command, args []string) (cli.Result, error) {
			roster, err := cli.ReadCharter(charter)
			if err != nil {
				return nil, err
			}
			file, err := os.Open(args[0])
			if err != nil {
				return nil, err
			}
			defer file.Close()
			books, err := export.VerifyJournal(file, roster)
			return verified{books}, err
		}),
	}
	cmd.Flags().StringVar(&charter, "charter", "", charterHelp)
	cli.Require(cmd, "charter")
	return cmd
}
