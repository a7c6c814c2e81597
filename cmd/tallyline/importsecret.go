package main

import (
	"fmt"
	"os"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// An import's folder has the secret of all its keys. This file keeps that from outliving anybody who could have seen it.

// noteClerk records that the clerk has the plan's secret, unless an earlier clerk's record is there.
func (j *importJob) noteClerk() error {
	if j.clerk == nil || j.plan.Clerk != (protocol.PublicKey{}) {
		return nil
	}
	j.plan.Clerk = j.clerk.Key
	return j.savePlan()
}

// custodyIsBroken asks for the present clerk, and so also learns of every handover.
func (j *importJob) custodyIsBroken() (bool, error) {
	in, err := j.Reader(j.keys[0]).Read(j.ctx, protocol.Query{Kind: protocol.QueryInbox, Since: 1 << 40}) // past every note
	j.progressed()
	return err == nil && steward.Custody{Since: j.plan.Seen, Clerk: j.plan.Clerk}.Broken(j.Roster(), in.Inbox.Clerk), err
}

// checkCustody stops the import from opening more accounts with a secret that is known out of office, or that would stay
// good after the clerk who knows it had left. p is its proposal, if it has one.
func (j *importJob) checkCustody(p *steward.Proposal) error {
	broken, err := j.custodyIsBroken()
	takesOver := j.Invite && j.clerk == nil && j.plan.Clerk != protocol.PublicKey{}
	if err != nil || !broken && !takesOver || p != nil && p.State == steward.Done {
		return err
	}
	switch done, err := j.file.orders.IsAllIn(j.ctx, j.Client, j.keys[0], j.progressed); {
	case done || err != nil:
		return err
	case !broken:
		return cli.Errorf("import_changed", "the clerk has run the import in %s, and so could use its invitations, which on the stewards' order would outlast the clerk's office; "+
			"have the clerk finish it, appointed for more if need be, or dismiss the clerk and run this again; if it was never sent, start afresh with another --out", j.dir)
	case p != nil && p.State.Signed():
		return cli.Errorf("import_changed", "a clerk who has left knows the keys in proposal %s; have its signers withdraw, and run this again", p.ID)
	}
	return protocol.Superseded.Err()
}

// renewSecret gives the plan a new secret for the accounts that are not open yet, if its custody is broken.
func (j *importJob) renewSecret() error {
	if broken, err := j.custodyIsBroken(); !broken {
		return err
	}
	renewed, err := j.Renewed(j.ctx, j.Client, j.keys[0], j.progressed)
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Somebody who could have seen its keys has left office, or a loss was accepted, so the accounts that are not open yet get new keys.")
	j.plan.Secret, j.plan.Earlier, j.plan.Clerk = protocol.Hash(renewed.Secret), renewed.Earlier, protocol.PublicKey{}
	return nil
}
