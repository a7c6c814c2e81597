package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/export"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

type exported struct {
	File string `json:"file"`
	export.Books
}

func (e exported) Text(w io.Writer) {
	fmt.Fprintf(w, "Wrote %s as of block %d. Anyone with the charter can check it: tallyline verify --charter FILE %s\n", extent(e.Books), e.Height, e.File)
}

func extent(books export.Books) string { return strings.TrimSpace("the ledger " + books.Days.String()) }

func exportCommand() *cobra.Command {
	var days protocol.Days
	cmd := online(&cobra.Command{
		Use:   "export --charter FILE --key FILE [--from DATE] [--to DATE] JOURNAL",
		Short: "Write the ledger, or a period of it, as an hledger journal",
		Long: `Write the whole ledger, as of one recent block, to a new file in hledger's format.
With --from or --to it has only those days, and begins with their opening balances.

The journal ends by asserting each balance that the committee reports, so hledger
refuses it unless its own sums agree. It carries the committee's signatures, which
"tallyline verify" checks. It shows every member's payments: keep it private.`,
		Example: `  tallyline export --charter charter.json --key ada.key books.journal
  tallyline export --charter charter.json --key ada.key --from 2026-01-01 --to 2026-12-31 2026.journal
  hledger -f books.journal balance`,
		Args: cobra.ExactArgs(1),
	}, byStewards, func(s *session, args []string) (cli.Result, error) {
		if err := s.AwaitClose(s.ctx, days.Until); err != nil {
			return nil, err
		}
		var books export.Books
		progress := cli.NewProgress()
		defer progress.End()
		if err := keyfile.Stream(args[0], func(file io.Writer) (err error) {
			books, err = export.WriteJournal(s.ctx, file, s.Client, s.keys[0], days, progress.Show)
			return err
		}); err != nil {
			return nil, err
		}
		return exported{args[0], books}, nil
	})
	cli.DaysFlags(cmd, &days)
	return cmd
}

type verified struct{ export.Books }

func (v verified) Text(w io.Writer) {
	fmt.Fprintf(w, "ok: this is %s as the committee signed it, with %s, as of block %d at %s.\nOutcome: %s\n",
		extent(v.Books), counted(v.Accounts, "account"), v.Height, when(v.Time.Std()), v.Outcome)
}

// A watchedFile shows how much of it has been read.
type watchedFile struct {
	file       io.Reader
	progress   *cli.Progress
	read, size int64
}

func (w *watchedFile) Read(b []byte) (int, error) {
	w.progress.Show("Verifying", w.read, w.size)
	n, err := w.file.Read(b)
	w.read += int64(n)
	return n, err
}

func verifyCommand() *cobra.Command {
	var charter, proof string
	cmd := &cobra.Command{
		Use:   "verify --charter FILE {--proof FILE | JOURNAL}",
		Short: "Check that a proof of payment, or an exported journal, is what the committee signed",
		Long: `Check that a proof of payment, or an exported journal, is what the committee signed.

It needs no key and no network. Use a charter that did not come with the file, and read
the date: an old file passes too. It knows of an accepted loss only from the handovers that
are kept beside the charter. With signal, "tallyline committee show" brings those up to date.`,
		Example: `  tallyline verify --charter charter.json --proof rent.proof
  tallyline verify --charter charter.json books.journal`,
		Args: cobra.MaximumNArgs(1),
		RunE: runE(func(_ *cobra.Command, args []string) (cli.Result, error) {
			if (proof == "") == (len(args) == 0) {
				return nil, cli.Usagef("give either --proof FILE or a journal")
			}
			roster, err := cli.ReadCharter(charter)
			if err != nil {
				return nil, err
			} else if proof != "" {
				return verifyProof(roster, proof)
			}
			file, err := os.Open(args[0])
			if err != nil {
				return nil, err
			}
			defer file.Close()
			info, err := file.Stat()
			if err != nil {
				return nil, err
			}
			start := make([]byte, len(protocol.ProofPrefix))
			if _, err := file.ReadAt(start, 0); err == nil && string(start) == protocol.ProofPrefix {
				return nil, cli.Usagef("%s is a proof of payment, and not a journal; put --proof before it", args[0])
			}
			progress := cli.NewProgress()
			defer progress.End()
			books, err := export.VerifyJournal(&watchedFile{file: file, progress: progress, size: info.Size()}, roster)
			return verified{books}, err
		}),
	}
	cmd.Flags().StringVar(&charter, "charter", "", charterHelp)
	cmd.Flags().StringVar(&proof, "proof", "", "the `FILE` with a proof of payment")
	cli.Require(cmd, "charter")
	return cmd
}
