package main

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

type stewardKey struct {
	protocol.Steward
	KeyFile  string `json:"key_file"`
	CardFile string `json:"card_file,omitzero"`
}

func (k stewardKey) Text(w io.Writer) {
	fmt.Fprintf(w, "Made the key %s for %s. Keep %s secret, and keep a copy of it safe.\n", k.Key, k.Name, k.KeyFile)
	cli.PrintCard(w, k.Steward)
}

func keygenCommand() *cobra.Command {
	var made stewardKey
	cmd := &cobra.Command{
		Use:   "keygen --name NAME --key FILE [--card FILE]",
		Short: "Make a steward's key, on the steward's own machine",
		Args:  cobra.NoArgs,
		RunE: runE(func(*cobra.Command, []string) (cli.Result, error) {
			if err := protocol.CheckShortName(made.Name); err != nil {
				return nil, err
			}
			_, key, err := ed25519.GenerateKey(nil)
			if err == nil {
				err = keyfile.Write(made.KeyFile, keyfile.Steward, key)
			}
			if err != nil {
				return nil, err
			}
			made.Key = protocol.PublicKeyOf(key)
			if made.CardFile != "" {
				err = putJSON(keyfile.Create, made.CardFile, made.Steward)
			}
			return made, err
		}),
	}
	cmd.Flags().StringVar(&made.Name, "name", "", "the steward's name")
	cmd.Flags().StringVar(&made.KeyFile, "key", "", "the `FILE` to write the secret key to")
	cmd.Flags().StringVar(&made.CardFile, "card", "", "also write the card to this `FILE`, for an order that adds a steward")
	cli.Require(cmd, "name", "key")
	return cmd
}

func draftCharterCommand() *cobra.Command {
	charter := &protocol.Charter{Version: protocol.Version, Bylaws: protocol.Bylaws{Rules: protocol.NewestRules}}
	lifetime, window := cli.Duration(protocol.DefaultGrantLifetime), cli.Duration(0)
	cmd := &cobra.Command{
		Use:   "draft --name NAME --threshold K CHARTER",
		Short: "Assemble a charter from the stewards' and the nodes' cards",
		Long: `Assemble a charter from the stewards' and the nodes' cards, for the stewards to sign.
Paste the cards one after another, in any order, and then press Ctrl-D.

Whoever drafts it sees nobody's signing key. The draft does make the secret that
opens receipts: it is sealed to each node and then forgotten.`,
		Args: cobra.ExactArgs(1),
		RunE: runE(func(cmd *cobra.Command, args []string) (cli.Result, error) {
			if !cli.JSON(cmd) {
				cmd.PrintErrln("Paste the stewards' and the nodes' cards, and then press Ctrl-D.")
			}
			charter.Founded = protocol.TimeOf(time.Now())
			charter.GrantLifetime = protocol.PeriodOf(time.Duration(lifetime))
			charter.ClaimWindow = protocol.PeriodOf(time.Duration(cmp.Or(window, lifetime)))
			if err := assemble(charter, cmd.InOrStdin()); err != nil {
				return nil, err
			}
			return saveCharter(keyfile.Create, args[0], charter)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&charter.Name, "name", "", "the cooperative's name")
	flags.IntVar(&charter.Threshold, "threshold", 0, "how many stewards must sign the charter, and each order")
	flags.Var(&lifetime, "grant-lifetime", "how long a device may pay without syncing")
	flags.Var(&window, "claim-window", "how long after expiry the cooperative may advance a hold; one lifetime unless given")
	flags.IntVar(&charter.AdvancePercent, "advance-percent", protocol.DefaultAdvancePercent, "the cap on an account's advances, as a share of its limit")
	cli.Require(cmd, "name", "threshold")
	return cmd
}

// prose matches the lines that are printed, or written by hand, around a card. No line of a card starts with a letter.
var prose = regexp.MustCompile(`(?m)^\pL[^{}\n]*$`)

// assemble puts the cards in the charter. A card with only a name and a key is a steward's.
func assemble(charter *protocol.Charter, pasted io.Reader) error {
	text, err := io.ReadAll(pasted) // all of it, or the rest of a bad paste would go to the shell
	if err != nil {
		return err
	}
	cards := json.NewDecoder(bytes.NewReader(prose.ReplaceAll(text, nil)))
	cards.DisallowUnknownFields()
	for n := 1; ; n++ {
		var card protocol.Node
		if err := cards.Decode(&card); err == io.EOF {
			break
		} else if err != nil {
			return cli.Errorf(protocol.BadCharter, "card %d is damaged (%v); paste each from its { to its }", n, err)
		}
		named, boxed := card.Name != "" && card.Key != protocol.PublicKey{}, card.BoxKey != protocol.PublicKey{}
		switch {
		case named && boxed && card.API != "" && card.Peer != "":
			charter.Nodes = append(charter.Nodes, card)
		case named && !boxed && card.API+card.Peer+card.Web == "":
			charter.Stewards = append(charter.Stewards, protocol.Steward{Name: card.Name, Key: card.Key})
		default:
			return cli.Errorf(protocol.BadCharter, "card %d is incomplete; ask its owner for it again", n)
		}
	}
	if charter.SealKey, err = steward.DrawSecret(charter.Nodes); err != nil {
		return err
	}
	return checkDraft(charter)
}

func checkDraft(charter *protocol.Charter) error {
	return cmp.Or(charter.CheckDraft(), (&protocol.Committee{Nodes: charter.Nodes}).CheckAddresses())
}

func showCharterCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show CHARTER",
		Short: "Read a charter, and see who has signed it",
		Args:  cobra.ExactArgs(1),
		RunE: runE(func(_ *cobra.Command, args []string) (cli.Result, error) {
			charter, err := readDraft(args[0])
			if err != nil {
				return nil, err
			}
			return summarise(charter), nil
		}),
	}
}

func signCharterCommand() *cobra.Command {
	var keyFile string
	cmd := &cobra.Command{
		Use:   "sign --key FILE CHARTER",
		Short: "Add one steward's signature to a charter",
		Long: `Add one steward's signature to a charter, and pass the file on to the next.

Read it first with "tallyline charter show", and check each key with its owner by
some other way than the one the file came by. A charter can never be changed.`,
		Args: cobra.ExactArgs(1),
		RunE: runE(func(_ *cobra.Command, args []string) (cli.Result, error) {
			charter, err := readDraft(args[0])
			if err != nil {
				return nil, err
			}
			keys, err := readStewardKeys(&charter.Bylaws, []string{keyFile})
			if err != nil {
				return nil, err
			}
			charter.Sign(keys[0])
			return saveCharter(keyfile.Replace, args[0], charter)
		}),
	}
	cmd.Flags().StringVar(&keyFile, "key", "", "the steward's key `FILE`")
	cli.Require(cmd, "key")
	return cmd
}

func readDraft(path string) (*protocol.Charter, error) {
	charter := new(protocol.Charter)
	if err := getJSON(path, charter); err != nil {
		return nil, err
	}
	return charter, checkDraft(charter)
}

func saveCharter(put func(string, []byte) error, path string, charter *protocol.Charter) (cli.Result, error) {
	if err := putJSON(put, path, charter); err != nil {
		return nil, err
	}
	return summarise(charter), os.Chmod(path, 0o644) // It is public, unlike most of what keyfile writes.
}

func getJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return cli.Errorf(protocol.Malformed, "cannot read %s: %v", path, err)
	}
	return nil
}

func putJSON(put func(path string, text []byte) error, path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return put(path, append(text, '\n'))
}

type charterSummary struct {
	Ledger protocol.Hash `json:"ledger"`
	// Missing is how many more stewards must sign.
	Missing int               `json:"missing"`
	Charter *protocol.Charter `json:"charter"`
}

func summarise(charter *protocol.Charter) charterSummary {
	return charterSummary{charter.ID(), max(0, charter.Threshold-charter.StewardsAmong(charter.Signatures)), charter}
}

func (s charterSummary) Text(w io.Writer) {
	c := s.Charter
	fmt.Fprintf(w, "%s, founded %s\nLedger id: %s\n", c.Name, when(c.Founded.Std()), s.Ledger)
	printPeriods(w, &c.Bylaws)
	fmt.Fprintf(w, "\n%s\nOnce the nodes are up, answer with `tallyline reserve fund AMOUNT`.\n", cli.ReserveQuestion)
	fmt.Fprintf(w, "\nStewards, of whom %d must agree:\n", c.Threshold)
	table(w, func(row row) {
		for _, steward := range c.Stewards {
			state := "has not signed"
			if slices.ContainsFunc(c.Signatures, func(e protocol.Endorsement) bool { return e.Key == steward.Key }) {
				state = "signed"
			}
			row("    ", steward.Name, steward.Key, state)
		}
	})
	fmt.Fprintln(w, "\nNodes:")
	printNodes(w, c.Nodes)
	if s.Missing > 0 {
		fmt.Fprintf(w, "\nIt needs %s more.\n", counted(s.Missing, "signature"))
	} else {
		fmt.Fprintln(w, "\nIt is in force. Send it to each operator, and give them its id by some other way.")
	}
}
