package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// witness gives an order that shows a view. The verifier's part is tested in package protocol.
func (w *world) witness(view *p.AccountView, key ed25519.PrivateKey) p.Code {
	defer func(strict p.Verifier) { coop.Verifier = strict }(coop.Verifier)
	coop.Verifier = coop.Verifier.ForArchive()
	answer := p.Answer{Body: (&p.Update{Account: *view}).Encode()}
	return w.order(p.Action{Kind: p.RestoreSafeguards, Account: view.Account, Witness: p.NewWitness(&p.Query{Kind: p.QueryUpdate}, answer.Encode())}, key).Code
}

func TestAWitnessRestoresOnlyWhatALossHasUndone(t *testing.T) {
	underVersion(t, p.NewestRules)
	w := newWorld(t)
	ana := w.open(100, 3)
	thief, tablet, retired := ana.phones[0], ana.phones[1], ana.phones[2]
	give := func(w *world, a p.Action) *p.AccountView {
		w.wait(1000)
		a.Account = ana.id
		equal(t, w.order(a).Code, p.OK)
		return w.view(ana.id)
	}
	stands := func() string {
		v := w.view(ana.id)
		return fmt.Sprint(v.Devices[0].Lost, v.Paused, v.Recovery)
	}
	outdated := give(w, p.Action{Kind: p.Pause})
	give(w, p.Action{Kind: p.Resume})
	give(w, p.Action{Kind: p.ReplaceRecovery, Key: fixture.Public("stolen")})

	lost := &world{TB: t, Ledger: w.Clone(), replica: w.replica.Clone(), now: w.now}
	early := give(lost, p.Action{Kind: p.ReplaceRecovery, Key: fixture.Public("stolen too")})
	give(lost, p.Action{Kind: p.Pause})
	give(lost, p.Action{Kind: p.ReportLost, Device: thief.Device})
	seen := give(lost, p.Action{Kind: p.ReplaceRecovery, Key: fixture.Public("new")})
	invited := give(lost, p.Action{Kind: p.Invite, Key: fixture.Public("letter")})
	equal(t, w.order(lossOf(nextCommittee())).Code, p.OK)
	w.now = lost.now
	revived := give(w, p.Action{Kind: p.ReportLost, Device: retired.Device})

	namesake := *seen
	namesake.Origin[0]++
	equal(t, w.witness(&namesake, tablet.Key), p.NotAllowed)
	equal(t, w.witness(outdated, tablet.Key), p.NotAllowed)
	for _, key := range []ed25519.PrivateKey{thief.Key, retired.Key, fixture.Key("stranger")} {
		equal(t, w.witness(seen, key), p.NotAllowed)
	}

	after := *w
	for _, then := range []func(){func() {
		equal(t, w.witness(seen, tablet.Key), p.OK)
		equal(t, w.witness(revived, tablet.Key), p.NotAllowed)
		give(w, p.Action{Kind: p.Resume})
		w.restart()
		equal(t, w.witness(seen, tablet.Key), p.NotAllowed)
		equal(t, stands(), fmt.Sprint(true, false, fixture.Public("new")))
	}, func() {
		give(w, p.Action{Kind: p.ReplaceRecovery, Key: fixture.Public("newer")})
		equal(t, w.witness(seen, tablet.Key), p.OK)
		equal(t, stands(), fmt.Sprint(true, true, fixture.Public("newer")))
	}, func() { // The latest witness wins, whatever the key of an earlier one has done meanwhile.
		equal(t, w.witness(early, thief.Key), p.OK)
		between := w.view(ana.id)
		equal(t, w.order(p.Action{Kind: p.ReplaceRecovery, Account: ana.id, Key: fixture.Public("thief's")}, fixture.Key("stolen too")).Code, p.OK)
		w.wait(1000)
		w.restart()
		equal(t, w.witness(seen, tablet.Key), p.OK)
		for _, view := range []*p.AccountView{early, between, revived} {
			equal(t, w.witness(view, tablet.Key), p.NotAllowed)
		}
		equal(t, stands(), fmt.Sprint(true, true, fixture.Public("new")))
		give(w, p.Action{Kind: p.ReplaceRecovery, Key: fixture.Public("the stewards'")})
		equal(t, w.witness(invited, tablet.Key), p.NotAllowed)
	}, func() {
		equal(t, w.witness(invited, tablet.Key), p.OK)
		equal(t, w.accept(ana.id, "finder", fixture.Key("letter")), p.NotAllowed)
		for _, key := range []string{"stolen", "letter"} {
			equal(t, w.order(p.Action{Kind: p.Resume, Account: ana.id}, fixture.Key(key)).Code, p.NotAllowed)
		}
	}} {
		w.Ledger, w.replica = after.Clone(), after.replica.Clone()
		then()
	}
}
