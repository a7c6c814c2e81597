package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// amendment returns a handover that changes the first bylaws.
func (w *world) amendment(change func(*p.Committee)) p.Action {
	next := fixture.Committee(w.Epoch()+1, 4)
	change(next)
	return p.Action{Kind: p.ChangeCommittee, Committee: next}
}

// amend carries one out, and goes on from a checkpoint.
func (w *world) amend(change func(*p.Committee), keys ...ed25519.PrivateKey) {
	w.Helper()
	equal(w, w.order(w.amendment(change), keys...).Code, p.OK)
	w.restart()
}

func TestANewStewardCountersignsAndARemovedOneCanNeitherOrderNorRead(t *testing.T) {
	w, dara := newWorld(t), fixture.Key("dara")
	ada := w.open(1000, 0)
	change := p.NewOrder(w.amendment(func(m *p.Committee) { m.Stewards[0], m.Threshold = fixture.Steward("dara"), 1 }), w.now+1000)
	signedBy := func(keys ...ed25519.PrivateKey) p.Code {
		change.Signatures = nil
		for _, key := range keys {
			change.Sign(coop.Ledger, key)
		}
		return w.apply(p.Command{Order: change}.Encode(coop.Ledger)).Code
	}
	// Anyone can strip a signature from an order, so that must not use it up.
	equal(t, signedBy(coop.Stewards...), p.NotAllowed)
	equal(t, signedBy(coop.Stewards[0], dara), p.NotAllowed)
	equal(t, signedBy(coop.Stewards[0], coop.Stewards[1], dara), p.OK)
	w.restart()

	for key, want := range map[*ed25519.PrivateKey]p.Code{&coop.Stewards[0]: p.NotAllowed, &coop.Stewards[2]: p.OK, &dara: p.OK} {
		equal(t, w.order(p.Action{Kind: p.Suspend, Account: ada.id}, *key).Code, want)
		_, err := w.MayRead(&p.Query{Kind: p.QueryOverview, Height: 1, Time: w.now, Key: p.PublicKeyOf(*key)})
		equal(t, p.CodeOf(err), want)
	}
}

func TestAGrantKeepsThePeriodsThatItWasWonUnder(t *testing.T) {
	for _, period := range []p.Period{fixture.Lifetime / 10, fixture.Lifetime * 3} {
		w := newWorld(t)
		ada, bo := w.open(1000, 1), w.open(1000, 1)
		equal(t, ada.phones[0].sync(0), p.OK)
		w.amend(func(m *p.Committee) { m.GrantLifetime, m.ClaimWindow = period, 2*period })
		equal(t, bo.phones[0].sync(0), p.OK)
		w.wait(0) // which dates both grants
		for h, periods := range map[*household][2]p.Period{ada: {fixture.Lifetime, fixture.Lifetime}, bo: {period, 2 * period}} {
			d := w.view(h.id).Devices[0]
			equal(t, [2]p.Time{d.Expires, d.Claimable}, [2]p.Time{w.now.Add(periods[0]), w.now.Add(periods[0] + periods[1])})
			equal(t, h.phones[0].grant.Lifetime, periods[0])
		}
	}
}

func TestARenewalThatItsDeviceMayHaveMissedBringsNoDeadlineNearer(t *testing.T) {
	for _, rules := range []int{4, p.NewestRules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { renewUnderAShorterLifetime(t, rules) })
	}
}

func renewUnderAShorterLifetime(t *testing.T, rules int) {
	underVersion(t, rules)
	w := newWorld(t)
	ada := w.open(1000, 1)
	equal(t, ada.phones[0].sync(0), p.OK)
	w.wait(0)
	before := w.view(ada.id).Devices[0]
	w.amend(func(m *p.Committee) { m.Rules, m.GrantLifetime, m.ClaimWindow = rules, 1000, 1000 })
	for range 2 {
		equal(t, ada.phones[0].sync(0), p.OK)
		told := w.now + 1000
		if rules >= 5 { // Its receipts are good for as long as it may pay.
			told = before.Expires
		}
		equal(t, ada.phones[0].grant.Expires, told)
		w.wait(5000)
		w.restart()
		after := w.view(ada.id).Devices[0]
		equal(t, [2]p.Time{after.Expires, after.Claimable}, [2]p.Time{before.Expires, before.Claimable})
		equal(t, after.Held, false)
	}
	w.wait(2 * fixture.Lifetime)
	equal(t, ada.phones[0].sync(0), p.OK)
	w.wait(1000)
	equal(t, w.view(ada.id).Devices[0].Held, true)
}

func TestTillsStillHearOfALostDeviceWhoseGrantOutlastsAShorterLifetime(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 1)
	equal(t, ada.phones[0].sync(0), p.OK)
	equal(t, w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: ada.phones[0].Device}).Code, p.OK)
	w.amend(func(m *p.Committee) { m.GrantLifetime = 1000 })
	w.wait(5000)
	view := new(p.View)
	equal(t, w.Update(&p.Query{Account: ada.id, Height: w.Height(), StoppedSince: 1}, view), nil)
	equal(t, len(view.Stopped.Lost), 1)
}

func TestAPastHeightIsReadUnderItsOwnBylaws(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 0)
	equal(t, w.order(w.amendment(func(m *p.Committee) { m.AdvancePercent = 10 })).Code, p.OK)
	equal(t, fixture.Must(w.Account(1, ada.id)).AdvanceCap, 500)
	equal(t, w.view(ada.id).AdvanceCap, 100)
}

func TestTheRulesNeverGoBack(t *testing.T) {
	w := newWorld(t)
	// A build that lacks a version still carries out the order for it, as all the others do.
	equal(t, w.order(w.amendment(func(m *p.Committee) { m.Rules = p.NewestRules + 1 })).Code, p.OK)
	equal(t, w.Rules(), p.NewestRules+1)
	equal(t, w.order(w.amendment(func(*p.Committee) {})).Code, p.BadCommittee)
}
