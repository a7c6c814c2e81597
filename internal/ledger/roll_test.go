package ledger_test

import (
	"crypto/ed25519"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// eachRollback runs a test for each way in which two histories can part with nothing to tell the ledger so. It calls
// test with a ledger that has one member, and with begin, which goes back to where they part.
func eachRollback(t *testing.T, test func(t *testing.T, w *world, old *household, begin func())) {
	for name, handover := range map[string][]byte{
		"no handover":       nil,
		"the same change":   coop.Order(p.Action{Kind: p.ChangeCommittee, Committee: nextCommittee()}, fixture.Founded.Add(day)),
		"the same recovery": coop.Order(p.Action{Kind: p.Recover, Committee: nextCommittee()}, 0),
		"the same loss":     acceptLoss(),
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			old := w.open(1000, 1)
			rollBack, kept := w.snapshot(), w.now
			test(t, w, old, func() {
				rollBack()
				if w.now = kept; handover != nil {
					equal(t, w.apply(handover).Code, p.OK)
				}
				w.wait(day)
			})
		})
	}
}

// join opens account 2 with device 2, and adds device 3 to the old member's account.
func (w *world) join(name string, old *household) {
	opening := p.Opening{Name: name, Recovery: fixture.Public(name), Devices: []p.Enrolment{{Key: fixture.Public(name + "'s phone")}}}
	equal(w, w.order(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{opening}}).Account, 2)
	equal(w, w.order(p.Action{Kind: p.AddDevice, Account: old.id, Key: fixture.Public(name + "'s gift")}, old.recovery).Device, 3)
}

// forNewcomers has an action for each field that can hold one of the numbers that join gives out. The last three are the old member's to order.
var forNewcomers = []p.Action{
	{Kind: p.ReplaceRecovery, Account: 2, Key: fixture.Public("ada's sheet")},
	{Kind: p.SetLimits, Limits: []p.NewLimit{{Account: 1, Limit: 5}, {Account: 2, Limit: 5}}},
	{Kind: p.PayOut, To: 2, Amount: 5, Ref: "rent"},
	{Kind: p.MakeGood, To: 1, Amount: 5, Spend: p.SpendID{Device: 2, Seq: 1}},
	{Kind: p.CapDevice, Account: 1, Device: 3},
	{Kind: p.ReportLost, Account: 1, Device: 3},
	{Kind: p.AddDevice, Account: 1, Key: fixture.Public("next"), Replaces: []p.DeviceID{3}},
}

// Both histories have the same heights and times, so only the roll tells them apart.
func TestAnOrderFromLostBlocksDoesNotFallOnWhoeverHasItsNumbersNow(t *testing.T) {
	eachRollback(t, func(t *testing.T, w *world, old *household, begin func()) {
		for i, action := range forNewcomers {
			var keys []ed25519.PrivateKey
			if i >= len(forNewcomers)-3 {
				keys = append(keys, old.recovery)
			}
			begin()
			w.join("Ada", old)
			lost := w.held(action, keys...)

			begin()
			w.join("Bo", old)
			w.restart()
			if code := w.apply(lost).Code; code != p.Superseded {
				t.Errorf("the lost %s gets %q", action.Kind, code)
			}
			if w.order(action, keys...).Code == p.Superseded {
				t.Errorf("%s cannot be given afresh", action.Kind)
			}
		}
	})
}

// A drafter who was shown an old block names one that both histories have.
func TestAnOrderIsVoidForANumberThatWasGivenOutAfterItsBlock(t *testing.T) {
	w := newWorld(t)
	old := w.open(1000, 1)
	var early [][]byte
	for _, action := range forNewcomers {
		early = append(early, w.held(action))
	}
	others := w.held(p.Action{Kind: p.CapDevice, Account: old.id, Device: old.phones[0].Device})
	w.join("Bo", old)
	for i, order := range early {
		if code := w.apply(order).Code; code != p.Superseded {
			t.Errorf("%s gets %q", forNewcomers[i].Kind, code)
		}
	}
	equal(t, w.apply(others).Code, p.OK)
}

func TestAnOrderIsVoidForANumberThatWasGivenOutEarlierInTheSameBlock(t *testing.T) {
	w := newWorld(t)
	w.apply(w.held(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Bo"}}}), w.held(p.Action{Kind: p.Suspend, Account: 1}))
	equal(t, w.last.Results[1].Code, p.Superseded)
}

// No number is given out in either history, and the second resumes at an earlier time than the order names.
func TestAnOrderFromALostRecoveryIsVoidThoughItNamesOnlyOlderAccounts(t *testing.T) {
	w, again := newWorld(t), acceptLoss()
	ada := w.open(1000, 0)
	rollBack, kept := w.snapshot(), w.now
	w.apply(again)
	w.now = kept.Add(day)
	w.apply()
	lost := w.held(p.Action{Kind: p.Suspend, Account: ada.id})
	rollBack()

	w.now = kept
	w.apply(again)
	w.now = kept.Add(day / 24)
	w.apply()
	w.wait(day)
	equal(t, w.apply(lost).Code, p.Superseded)
}

func TestADraftWithNoNetworkIsVoidForANumberThatWasGivenOutAfterItsDate(t *testing.T) {
	underVersion1(t)
	eachRollback(t, func(t *testing.T, w *world, old *household, begin func()) {
		lost, fresh := draftsWithNoNetwork(w, old, begin, 0)
		equal(t, w.apply(lost).Code, p.Superseded)
		equal(t, w.apply(fresh).Code, p.OK)
	})
}

// The lost draft is dated as the fresh one is, so no rule can tell them apart, and both are void.
func TestADraftWithNoNetworkIsVoidForANumberThatWasGivenAgainThoughItsClockWasAhead(t *testing.T) {
	eachRollback(t, func(t *testing.T, w *world, old *household, begin func()) {
		lost, fresh := draftsWithNoNetwork(w, old, begin, day/24)
		equal(t, w.apply(lost).Code, p.Superseded)
		equal(t, w.apply(fresh).Code, p.Superseded)
		equal(t, w.view(2).Recovery, fixture.Public("Bo"))
		equal(t, w.order(forNewcomers[0]).Code, p.OK)
	})
}

// draftsWithNoNetwork returns one for Ada, by a clock that is ahead by some lead, and one for Bo, who got her number an hour later.
func draftsWithNoNetwork(w *world, old *household, begin func(), lead p.Period) (lost, fresh []byte) {
	draft := func(name string, delay, lead p.Period) []byte {
		begin()
		var handover p.Point
		if w.Epoch() > 0 {
			handover = w.Point() // or a later block that gave out no number, which is all the same
		}
		w.now = w.now.Add(delay)
		w.join(name, old)
		return offline(handover, forNewcomers[0], w.now.Add(lead+p.DraftLife))
	}
	return draft("Ada", 0, lead), draft("Bo", day/24, 0)
}
