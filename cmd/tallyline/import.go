package main

import (
	"bytes"
	"crypto/rand"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"ferrowmere.coop/tallyline/internal/cli"
	"ferrowmere.coop/tallyline/internal/keyfile"
	"ferrowmere.coop/tallyline/internal/statement"
	"ferrowmere.coop/tallyline/protocol"
)

// An import keeps no record of its progress, which a crash could leave behind
// the ledger's. It saves a plan, from which the same orders follow every time.
// The ledger carries out an order once and repeats its answer afterwards, so a
// second run submits them all again and opens only what is missing.
const (
	planName     = "plan.json"
	ordersName   = "orders.json"
	accountsName = "accounts.csv"

	// importLife is how long an import can be resumed. After that the ledger
	// refuses its orders, and so still opens nothing twice.
	importLife = 28 * 24 * time.Hour
)

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import --charter FILE --key FILE MEMBERS.csv",
		Short: "Open many accounts from a CSV file (stewards)",
		Long: `Open many accounts from a CSV file, whose first line names its columns:

  name      the member's name
  limit     the credit limit, like 500.00
  recovery  optional: the public key of a recovery key that the member has made
  devices   optional: up to five public keys from "tallyline device new"

Other columns are ignored. Every line is checked before any account is opened.
The account numbers and new recovery keys are written to DIR/accounts.csv.

If this is cut off, run it again within four weeks: no account is opened twice.
If more stewards must sign, it writes DIR/orders.json for "tallyline order sign",
and goes on when it is run again.`,
		Args: cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("out", "", "the folder for the plan and the result, `DIR` (default: MEMBERS.import)")
	return online(cmd, byStewards, func(s *session, args []string) (cli.Result, error) {
		now, err := s.Recent(s.ctx)
		if err != nil {
			return nil, err
		}
		job := &importJob{session: s, dir: *dir}
		if job.dir == "" {
			job.dir = strings.TrimSuffix(args[0], filepath.Ext(args[0])) + ".import"
		}
		s.watchdog.Stop() // making the keys takes a while, and is not the committee's doing
		if err := job.prepare(args[0], now.Time); err != nil {
			return nil, err
		}
		if summary := job.file.summary(); summary.Missing > 0 {
			if err := job.file.save(); err != nil {
				return nil, err
			}
			return nil, cli.Errorf(protocol.NotAllowed, "the import lacks %s; have %s signed with `tallyline order sign`, then run this again",
				counted(summary.Missing, "signature"), summary.File)
		}
		s.progressed()
		return job.submit()
	})
}

type importPlan struct {
	Ledger  protocol.Hash `json:"ledger"`
	Source  protocol.Hash `json:"source"` // of the CSV file
	Secret  protocol.Hash `json:"secret"` // from which the nonces and recovery keys derive
	Expires protocol.Time `json:"expires"`
}

func (p *importPlan) derive(purpose string, row int) protocol.Hash {
	return protocol.HashOf(fmt.Appendf(nil, "tallyline/1/import/%s/%s/%d", p.Secret, purpose, row))
}

func (p *importPlan) recoveryKey(row int) protocol.RecoveryKey {
	return protocol.RecoveryKey{Seed: p.derive("recovery", row)}
}

type importJob struct {
	*session
	dir     string
	plan    importPlan
	members []protocol.Opening // as the CSV has them
	file    *orderFile
}

// prepare reads the members, and makes and signs their orders.
func (j *importJob) prepare(source string, now protocol.Time) error {
	text, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if j.members, err = parseMembers(text); err != nil {
		return fmt.Errorf("%s: %w; nothing was imported", source, err)
	}
	if err := j.loadPlan(protocol.HashOf(text), now); err != nil {
		return err
	}
	j.file = &orderFile{filepath.Join(j.dir, ordersName), j.Roster(), j.orders()}
	if err := j.adoptSignatures(); err != nil {
		return err
	}
	j.file.sign(j.keys)
	return nil
}

// loadPlan reads the plan of an earlier run, or saves a new one.
func (j *importJob) loadPlan(source protocol.Hash, now protocol.Time) error {
	path := filepath.Join(j.dir, planName)
	text, err := keyfile.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		j.plan = importPlan{Ledger: j.Roster().Ledger, Source: source, Expires: now.Add(protocol.PeriodOf(importLife))}
		rand.Read(j.plan.Secret[:])
		if text, err = json.Marshal(j.plan); err != nil {
			return err
		}
		return keyfile.Create(path, text)
	} else if err != nil {
		return err
	}
	if json.Unmarshal(text, &j.plan) != nil || j.plan.Ledger != j.Roster().Ledger || j.plan.Source != source {
		return cli.Errorf("import_changed", "%s belongs to the import of a different file, whose accounts may be open; "+
			"finish that with the file as it was, and put further members in a file of their own", j.dir)
	}
	return nil
}

func (j *importJob) orders() (orders []*protocol.Order) {
	for first := 0; first < len(j.members); first += protocol.MaxOpenings {
		openings := slices.Clone(j.members[first:min(first+protocol.MaxOpenings, len(j.members))])
		for i := range openings {
			if openings[i].Recovery == (protocol.PublicKey{}) {
				openings[i].Recovery = j.plan.recoveryKey(first + i).Public()
			}
		}
		orders = append(orders, &protocol.Order{
			Nonce:   j.plan.derive("nonce", first).Mark(),
			Expires: j.plan.Expires,
			Action:  protocol.Action{Kind: protocol.OpenAccounts, Openings: openings},
		})
	}
	return orders
}

// adoptSignatures takes over what other stewards have signed.
func (j *importJob) adoptSignatures() error {
	signed, err := readOrderFile(j.file.path, j.Roster())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	same := func(a, b *protocol.Order) bool { return a.ID(j.plan.Ledger) == b.ID(j.plan.Ledger) }
	if !slices.EqualFunc(signed.orders, j.file.orders, same) {
		return cli.Errorf("import_changed", "%s does not hold this import's orders; remove it, and run this again", signed.path)
	}
	j.file = signed
	return nil
}

// submit goes one order at a time, so that accounts are numbered as the file lists them.
func (j *importJob) submit() (cli.Result, error) {
	bar := progressbar.NewOptions(len(j.members),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionSetDescription("Opening accounts"), progressbar.OptionShowCount(), progressbar.OptionClearOnFinish())
	defer bar.Close()
	result := imported{File: filepath.Join(j.dir, accountsName)}
	rows := [][]string{{"name", "account", "limit", "recovery_key"}}
	for _, order := range j.file.orders {
		confirmation, err := j.SubmitOrder(j.ctx, order)
		if err != nil {
			return nil, fmt.Errorf("stopped after %d of %d accounts; run the same command again to go on: %w", result.Accounts, len(j.members), err)
		}
		for i, opening := range order.Action.Openings {
			rows = append(rows, j.row(result.Accounts, confirmation.Result.Account+protocol.AccountID(i)))
			result.Accounts++
			result.Devices += len(opening.Devices)
		}
		_ = bar.Set(result.Accounts) // a bar that cannot be drawn is no reason to stop
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(rows); err != nil {
		return nil, err
	}
	if err := keyfile.Replace(result.File, text.Bytes()); err != nil {
		return nil, err
	}
	return result, nil
}

// row is a member's line of the result.
func (j *importJob) row(i int, account protocol.AccountID) []string {
	member, secret := j.members[i], ""
	if member.Recovery == (protocol.PublicKey{}) {
		key := j.plan.recoveryKey(i)
		key.Account = account
		secret = key.Text()
	}
	return []string{statement.Inert(member.Name), account.String(), member.Limit.String(), secret}
}

type imported struct {
	Accounts int    `json:"accounts"`
	Devices  int    `json:"devices"`
	File     string `json:"file"`
}

func (i imported) Text(w io.Writer) {
	fmt.Fprintf(w, "Imported %s and %s. The numbers and recovery keys are in %s.\n", counted(i.Accounts, "account"), counted(i.Devices, "device"), i.File)
	fmt.Fprintln(w, "Once the members have their keys, delete that folder, and do not import this file again.")
}
