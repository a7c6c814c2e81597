package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
)

// warnOfDuplicates stops a new import that may give members a second account.
func (j *importJob) warnOfDuplicates(in steward.Inbox) error {
	if j.namesakes && !j.list.HasNumbers() {
		return nil
	}
	found, err := in.Duplicates(j.ctx, j.reader(), j.list, j.progressed)
	if err != nil {
		return fmt.Errorf("%s: %w; nothing was imported", j.path, err)
	} else if err := steward.RefuseCertain(found); err != nil || j.namesakes || len(found) == 0 {
		return err
	}
	if printDuplicates(found); len(found) > steward.Examples {
		var text bytes.Buffer
		path := filepath.Join(j.dir, namesakesName)
		if err := cmp.Or(steward.WriteDuplicates(&text, found), keyfile.Replace(path, text.Bytes())); err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "%s lists them all.\n", path)
	}
	return cli.Errorf("duplicates", "%s of %s may give a member a second account, so nothing was imported; "+
		"remove any duplicates, and add --namesakes if the rest are different members", counted(len(found), "line"), j.path)
}

// warnOfNewAccounts is warnOfDuplicates for an import that has begun. Weeks may have passed since.
func (j *importJob) warnOfNewAccounts(p *steward.Proposal) error {
	if j.namesakes && !j.list.HasNumbers() || p != nil && p.State == steward.Done {
		return nil
	}
	found, err := j.file.orders.NamesakesLeft(j.ctx, j.Client, j.keys[0], j.progressed)
	if err = cmp.Or(err, steward.RefuseCertain(found)); err != nil || j.namesakes || len(found) == 0 {
		return err
	}
	printDuplicates(found)
	return cli.Errorf("duplicates", "%s of %s may give a member a second account, so nothing more was sent; "+
		"add --namesakes if they are different members, or else import those who have no account from a file of their own", counted(len(found), "line"), j.path)
}

// printDuplicates shows the first few, and counts the rest.
func printDuplicates(found []steward.Duplicate) {
	for _, d := range found[:min(len(found), steward.Examples)] {
		fmt.Fprintln(os.Stderr, d)
	}
	if more := len(found) - steward.Examples; more > 0 {
		fmt.Fprintf(os.Stderr, "and %d more like these.\n", more)
	}
}
