package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// A provenPayment always has its reference, even an empty one, since scripts rely on that key.
type provenPayment struct {
	protocol.Proven
	Ref     string `json:"ref"`
	Payment string `json:"payment"`
	File    string `json:"file,omitzero"` // if the proof has just been written
}

func describeProven(p protocol.Proven, file string) provenPayment {
	return provenPayment{p, p.Ref, spendName(protocol.SpendID{Device: p.Device, Seq: p.Seq}), file}
}

func (p provenPayment) Text(w io.Writer) {
	if p.File != "" {
		fmt.Fprintf(w, "Wrote the proof. Anyone with the charter can check it: tallyline verify --charter FILE --proof %s\n", p.File)
	} else {
		fmt.Fprintln(w, "ok: the committee has signed that this payment is confirmed.")
	}
	table(w, func(row row) {
		row("Payment", p.Payment)
		row("From", accountName(p.From))
		row("To", accountName(p.To))
		row("Amount", p.Amount)
		if text := note(p.Ref, p.Refund); text != "" {
			row("Reference", text)
		}
		row("Paid", when(time.Unix(p.Time, 0))+", by the payer's clock")
		row("Confirmed", when(p.Confirmed.Std()))
		row("Proof made", when(p.Made.Std()))
	})
	if p.SignersLeft {
		fmt.Fprintln(w, "Nodes that signed it have since left the committee, so it is only as good as their old keys are secret. If much depends on it, ask for a new proof.")
	}
}

func proveCommand() *cobra.Command {
	var out string
	cmd := online(&cobra.Command{
		Use:   "prove --device DIR PAYMENT --out FILE",
		Short: "Write the committee's signed word on one confirmed payment",
		Long: `Write the committee's signed word on one confirmed payment to or from the account, however old.
PAYMENT is its number, as a statement shows it.

The proof shows that payment and no other, and nothing of the balance. Anyone who has the
charter can check it with "tallyline verify", and so can the wallet and the console.
The recovery key can make one too.`,
		Example: `  tallyline prove --device phone 4:17 --out rent.proof
  tallyline verify --charter charter.json --proof rent.proof`,
		Args: cobra.ExactArgs(1),
	}, byMember|onAccount, func(s *session, args []string) (cli.Result, error) {
		id, err := parseSpend(args[0])
		if err != nil {
			return nil, err
		} else if out == "" {
			return nil, cli.Usagef("give --out the name of a new file")
		}
		proof, err := s.reader().Prove(s.ctx, s.account, id)
		if err != nil {
			return nil, err
		}
		proven, err := s.Roster().CheckProof(proof)
		if err != nil {
			return nil, err
		}
		return describeProven(proven, out), keyfile.Stream(out, func(file io.Writer) error {
			_, err := fmt.Fprintln(file, proof)
			return err
		})
	})
	cmd.Flags().StringVar(&out, "out", "", "the new `FILE` to write")
	cli.Require(cmd, "out")
	return cmd
}

// verifyProof fails for a proof from before an accepted loss, so that no script takes it for a payment that still stands.
func verifyProof(roster *protocol.Roster, path string) (cli.Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, protocol.MaxProofBytes+1))
	if err != nil {
		return nil, err
	}
	proven, err := roster.CheckProof(string(text))
	if err != nil {
		return nil, err
	}
	p := describeProven(proven, "")
	if p.LossSince {
		return nil, cli.Errorf(protocol.ProofBeforeLoss, "on %s the committee signed that payment %s, of %s from %s to %s, was confirmed, but the stewards have since accepted a loss, "+
			"so the ledger may no longer have it; ask for a new proof", when(p.Made.Std()), p.Payment, p.Amount, accountName(p.From), accountName(p.To))
	}
	return p, nil
}
