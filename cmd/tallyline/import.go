package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

// What an import keeps in its folder.
const (
	planName     = "plan.json"
	ordersName   = "orders.json"
	accountsName = "accounts.csv"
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

It names any other columns, and leaves them out, but it refuses balances and a row of totals.
Semicolons or tabs may stand for commas. Every line is checked before any account is opened.
It stops to warn of names that are there twice, have an account, or wait in the inbox.
The account numbers and new recovery keys are written to DIR/accounts.csv.

If this is cut off, run it again: no account is opened twice.
If more stewards must sign, add --propose, or have DIR/orders.json signed with
"tallyline order sign". Run it again once they have, to get accounts.csv.`,
		Args: cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("out", "", "the folder for the plan and the result, `DIR` (default: MEMBERS.import)")
	// --namesakes lets different members have one name. It is off since a repeated name may give one member a second account.
	// Turn it on after checking each name that is listed. Its gain was not measured, and no journal entry discusses it.
	namesakes := cmd.Flags().Bool("namesakes", false, "go on although names are repeated or have an account: they are different members")
	return online(proposable(cmd), byStewards|byClerk, func(s *session, args []string) (cli.Result, error) {
		job := &importJob{session: s, dir: *dir}
		if err := job.read(args[0]); err != nil {
			return nil, err
		}
		now, err := s.Recent(s.ctx)
		if err == nil {
			now, err = s.Resumed(s.ctx)
		}
		if err != nil {
			return nil, err
		}
		if job.list, err = job.list.Under(s.Roster().Committee().Rules); err != nil {
			return nil, fmt.Errorf("%s: %w; nothing was imported", args[0], err)
		}
		if job.dir == "" {
			job.dir = strings.TrimSuffix(args[0], filepath.Ext(args[0])) + ".import"
		}
		in, err := s.inbox()
		if err != nil {
			return nil, err
		}
		if err := job.setAsideIfVoid(in); err != nil {
			return nil, err
		}
		resumed := job.has(planName)
		if !resumed && !*namesakes {
			if err := job.warnOfDuplicates(in, args[0]); err != nil {
				return nil, err
			}
		}
		for drafts := 1; ; drafts++ {
			s.watchdog.Stop() // making the keys takes a while, and is not the committee's doing
			if err := job.prepare(args[0], now.Time); err != nil {
				return nil, err
			}
			s.progressed()
			proposal := in.Find(protocol.BatchOf(s.Roster().Ledger, job.file.orders))
			if resumed && drafts == 1 && !*namesakes {
				if err := job.warnOfNewAccounts(proposal, args[0]); err != nil {
					return nil, err
				}
			}
			result, err := job.carryOut(proposal)
			if code := protocol.CodeOf(err); code != protocol.Superseded && code != protocol.OrderExpired || drafts == client.MaxDrafts {
				return result, err
			} else if err := job.draftAgain(now.Time); err != nil {
				return nil, err
			}
		}
	})
}

// draftAgain is for an import that has expired, or that a change of the stewards or the clerk has voided. It keeps the
// recovery keys, so the accounts that are open already stay as they are.
func (j *importJob) draftAgain(now protocol.Time) error {
	fmt.Fprintln(os.Stderr, "The stewards or the clerk have changed, a loss has been accepted, or four weeks have passed since this import was drafted, so what is left of it must be signed again.")
	if err := os.Remove(j.file.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	j.plan.Seen, j.plan.Expires, j.plan.Redrafted = j.Point(), now.Add(protocol.PeriodOf(steward.ImportLife)), true
	text, err := json.Marshal(j.plan)
	if err != nil {
		return err
	}
	return keyfile.Replace(filepath.Join(j.dir, planName), text)
}

// carryOut takes the import as far as its signatures allow. p is its proposal, if it has one.
func (j *importJob) carryOut(p *steward.Proposal) (_ cli.Result, err error) {
	isDone := func() bool { return p != nil && p.State == steward.Done }
	if j.flags.propose && !isDone() {
		if p, err = j.file.orders.Propose(j.ctx, j.Client, j.keys...); err != nil {
			return nil, err
		} else if !isDone() {
			return j.summarize(p), nil
		}
	}
	if isDone() {
		return j.writeAccounts(p.Opened)
	}
	if j.clerk != nil && j.file.summary().Missing > 0 {
		if err := j.file.orders.CheckClerk(j.ctx, j.Client, *j.clerk, j.keys[0]); err != nil {
			return nil, fmt.Errorf("%w; a steward can run this with --propose", err)
		}
	}
	result, err := j.submit() // Even with too few signatures, orders that have been carried out get their answers.
	if summary := j.file.summary(); protocol.CodeOf(err) == protocol.NotAllowed && summary.Missing > 0 && j.clerk == nil {
		if j.file.orders.Outdated(j.Roster()) {
			return nil, protocol.Superseded.Err()
		} else if j.file.orders.Expires() < j.Newest().Time {
			return nil, protocol.OrderExpired.Err()
		}
		err = cmp.Or(j.file.save(), cli.Errorf(protocol.NotAllowed, "the import lacks %s; run this again with --propose, or once %s is signed with `tallyline order sign`",
			counted(summary.Missing, "signature"), summary.File))
	}
	return result, err
}

// setAsideIfVoid makes room for a new import, if the folder's was proposed and came to nothing.
// Its plan is kept, since other stewards could yet sign a withdrawn proposal.
func (j *importJob) setAsideIfVoid(in steward.Inbox) error {
	var plan importPlan
	if getJSON(filepath.Join(j.dir, planName), &plan) != nil || plan.Redrafted {
		return nil // loadPlan deals with the first. After the second, no one proposal says what was opened.
	}
	for _, p := range in.Proposals {
		if p.State == steward.Waiting || p.State == steward.Ready || len(p.Opened) > 0 || !steward.Secret(plan.Secret).Made(p.Orders) {
			continue
		}
		fmt.Fprintf(os.Stderr, "Proposal %s was %s, and opened no account, so this is a new import.\n", p.ID, p.State)
		for _, name := range []string{ordersName, planName} {
			err := os.Rename(filepath.Join(j.dir, name), filepath.Join(j.dir, p.ID.String()+"."+name))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// An importPlan is all that it takes to make an import's orders again.
type importPlan struct {
	Ledger    protocol.Hash  `json:"ledger"`
	Source    protocol.Hash  `json:"source"` // of the CSV file
	Secret    protocol.Hash  `json:"secret"`
	Expires   protocol.Time  `json:"expires"`
	Seen      protocol.Point `json:"seen"`
	Redrafted bool           `json:"redrafted,omitzero"`
}

type importJob struct {
	*session
	steward.Import
	dir    string
	list   steward.MemberList
	source protocol.Hash // of the file
	plan   importPlan
	file   *orderFile
}

func (j *importJob) has(name string) bool {
	_, err := os.Stat(filepath.Join(j.dir, name))
	return err == nil
}

// warnOfNewAccounts is warnOfDuplicates for an import that has a plan. Weeks may have passed since that was made.
func (j *importJob) warnOfNewAccounts(p *steward.Proposal, source string) error {
	if p != nil && p.State == steward.Done {
		return nil
	}
	found, err := j.file.orders.NamesakesLeft(j.ctx, j.Client, j.keys[0], j.progressed)
	if err != nil || len(found) == 0 {
		return err
	}
	printDuplicates(found)
	return cli.Errorf("duplicates", "%s of %s may give a member a second account, so nothing more was sent; "+
		"add --namesakes if they are different members, or else import those who have no account from a file of their own", counted(len(found), "line"), source)
}

// warnOfDuplicates stops a new import that may give members a second account.
func (j *importJob) warnOfDuplicates(in steward.Inbox, source string) error {
	found, err := in.Duplicates(j.ctx, j.reader(), j.list, j.progressed)
	if err != nil {
		return fmt.Errorf("%s: %w; nothing was imported", source, err)
	} else if len(found) == 0 {
		return nil
	}
	printDuplicates(found)
	return cli.Errorf("duplicates", "%s of %s may give a member a second account, so nothing was imported; "+
		"remove any duplicates, and add --namesakes if the rest are different members", counted(len(found), "line"), source)
}

func printDuplicates(found []steward.Duplicate) {
	for _, d := range found {
		if d.Line > 0 {
			fmt.Fprintf(os.Stderr, "line %d: ", d.Line)
		}
		switch {
		case d.Earlier > 0:
			fmt.Fprintf(os.Stderr, "%s is on line %d too\n", d.Name, d.Earlier)
		case d.Account != 0:
			fmt.Fprintf(os.Stderr, "%s is the name of account %s\n", d.Name, d.Account)
		default:
			fmt.Fprintf(os.Stderr, "%s waits in proposal %s\n", d.Name, d.Proposal)
		}
	}
}

// read checks every line of the file, and says which of its columns are left out.
func (j *importJob) read(source string) error {
	file, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if j.list, err = steward.ParseMembers(file); err != nil {
		return fmt.Errorf("%s: %w; nothing was imported", source, err)
	}
	j.source = protocol.HashOf(file)
	for _, heading := range j.list.Unused {
		fmt.Fprintf(os.Stderr, "The column %q is left out.\n", heading)
	}
	j.progressed()
	return nil
}

// prepare makes and signs the members' orders.
func (j *importJob) prepare(source string, now protocol.Time) error {
	members := j.list.Members
	if !j.has(planName) && j.clerk != nil { // so that a refused file leaves no plan
		if err := j.clerk.Allow(members); err != nil {
			return fmt.Errorf("%s: %w; nothing was imported", source, err)
		}
	}
	plan, err := j.loadPlan(j.source, now)
	if err != nil {
		return err
	}
	j.plan, j.Import = plan, steward.Import{Members: members, Seen: plan.Seen, Secret: steward.Secret(plan.Secret), Expires: plan.Expires}
	j.file = &orderFile{filepath.Join(j.dir, ordersName), j.Roster(), j.Orders()}
	j.file.orders.Sign(plan.Ledger, j.keys...)

	others, err := readOrderFile(j.file.path, j.Roster())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && !j.file.orders.Merge(plan.Ledger, others.orders):
		return cli.Errorf("import_changed", "%s does not hold this import's orders; remove it, and run this again", others.path)
	}
	return err
}

// loadPlan reads the plan of an earlier run, or saves a new one.
func (j *importJob) loadPlan(source protocol.Hash, now protocol.Time) (plan importPlan, err error) {
	path, ledger := filepath.Join(j.dir, planName), j.Roster().Ledger
	text, err := keyfile.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		plan = importPlan{Ledger: ledger, Source: source, Seen: j.Point(), Expires: now.Add(protocol.PeriodOf(steward.ImportLife))}
		rand.Read(plan.Secret[:])
		if text, err = json.Marshal(plan); err != nil {
			return plan, err
		}
		return plan, keyfile.Create(path, text)
	}
	if err == nil && (json.Unmarshal(text, &plan) != nil || plan.Ledger != ledger || plan.Source != source) {
		err = cli.Errorf("import_changed", "%s belongs to the import of a different file, whose accounts may be open; "+
			"finish that with the file as it was, and put further members in a file of their own; to mend a proposal, withdraw it first; "+
			"if it was never sent, start afresh with another --out", j.dir)
	}
	return plan, err
}

func (j *importJob) submit() (cli.Result, error) {
	bar := progressbar.NewOptions(len(j.Members),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionSetDescription("Opening accounts"), progressbar.OptionShowCount(), progressbar.OptionClearOnFinish())
	defer bar.Exit()
	opened, err := j.file.orders.Submit(j.ctx, j.Client, func(opened int, _ protocol.Result) {
		_ = bar.Set(opened) // a bar that cannot be drawn is no reason to stop
	})
	if err != nil {
		return nil, fmt.Errorf("stopped after %d of %d accounts; run the same command again to go on: %w", len(opened), len(j.Members), err)
	}
	return j.writeAccounts(opened)
}

func (j *importJob) writeAccounts(opened []protocol.AccountID) (cli.Result, error) {
	result := imported{Accounts: len(opened), File: filepath.Join(j.dir, accountsName), Unused: j.list.Unused}
	for _, member := range j.Members {
		result.Devices += len(member.Devices)
	}
	var text bytes.Buffer
	if err := j.WriteCSV(&text, opened, "recovery_key", ""); err != nil {
		return nil, err
	}
	return result, keyfile.Replace(result.File, text.Bytes())
}

type imported struct {
	Accounts int      `json:"accounts"`
	Devices  int      `json:"devices"`
	File     string   `json:"file"`
	Unused   []string `json:"unused_columns,omitempty"`
}

func (i imported) Text(w io.Writer) {
	fmt.Fprintf(w, "Imported %s and %s. The numbers and recovery keys are in %s.\n", counted(i.Accounts, "account"), counted(i.Devices, "device"), i.File)
	fmt.Fprintln(w, "Once the members have their keys, delete that folder, and do not import this file again.")
}
