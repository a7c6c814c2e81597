package ledger_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// held signs an order now, for a node to deliver when it likes.
func (w *world) held(action p.Action, keys ...ed25519.PrivateKey) []byte {
	return coop.OrderAfter(w.Point(), action, w.now.Add(14*day), keys...)
}

// offline is the stewards' draft by one who has no network, and knows of no later block than a handover.
func offline(handover p.Point, action p.Action, expires p.Time) []byte {
	o := p.NewOrder(action, expires)
	o.Seen, o.Offline = handover, true
	for _, key := range coop.Stewards {
		o.Sign(coop.Ledger, key)
	}
	return p.Command{Order: o}.Encode(coop.Ledger)
}

func TestAnOrderIsVoidOnceTheSameThingHasBeenDecidedAndNotOtherwise(t *testing.T) {
	const ada, phone, tablet = 1, 1, 2
	clerk := p.Clerk{Name: "Kit", Key: fixture.Public("kit"), Accounts: 1}
	groups := [][]p.Action{ // Those of one group decide the same thing.
		{{Kind: p.SetLimit, Account: ada, Amount: 5}, {Kind: p.SetLimits, Limits: []p.NewLimit{{Account: ada, Limit: 6}}}},
		{{Kind: p.SetLimit, Account: p.Reserve, Amount: 5}},
		{{Kind: p.SetAdvanceCap, Account: ada}},
		{{Kind: p.Suspend, Account: ada}, {Kind: p.Reinstate, Account: ada}},
		{{Kind: p.Pause, Account: ada}, {Kind: p.Resume, Account: ada}},
		{{Kind: p.SetMain, Account: ada, Device: phone}, {Kind: p.SetMain, Account: ada, Device: tablet}},
		{{Kind: p.CapDevice, Account: ada, Device: phone}},
		{{Kind: p.CapDevice, Account: ada, Device: tablet}},
		{{Kind: p.Invite, Account: ada, Key: fixture.Public("a")}, {Kind: p.ReplaceRecovery, Account: ada, Key: fixture.Public("b")}},
		{{Kind: p.SetLevy, Levy: p.Levy{Monthly: 1}}, {Kind: p.SetLevy}},
		{{Kind: p.AppointClerk, Clerk: clerk}, {Kind: p.DismissClerk}},
	}
	w := newWorld(t)
	w.open(1000, 2)
	for i, group := range groups {
		for _, later := range group {
			for j, others := range groups {
				for _, earlier := range others {
					late := w.held(earlier)
					equal(t, w.order(later).Code, p.OK)
					if i == j {
						w.restart()
					}
					if got := w.apply(late).Code; got != map[bool]p.Code{true: p.Superseded}[i == j] {
						t.Errorf("%s, after a later %s: %q", earlier.Kind, later.Kind, got)
					}
				}
			}
		}
	}
	limit, reinstate := w.held(groups[0][0]), w.held(groups[3][1])
	w.order(p.Action{Kind: p.CloseAccount, Account: ada})
	equal(t, w.apply(reinstate).Code, p.Superseded)
	w.order(groups[3][1])
	equal(t, w.apply(limit).Code, p.Superseded)
}

func TestAHeldBackHonourDoesNotGetPastALaterStop(t *testing.T) {
	for _, kind := range []p.ActionKind{p.Pause, p.Suspend, p.CapDevice, p.ReportLost} {
		w := newWorld(t)
		ada := w.open(1000, 1)
		late := w.held(p.Action{Kind: p.Honour, Account: ada.id, Device: ada.phones[0].Device, Amount: 1, First: 1}, ada.recovery)
		equal(t, w.order(p.Action{Kind: kind, Account: ada.id, Device: ada.phones[0].Device}).Code, p.OK)
		equal(t, w.apply(late).Code, p.Superseded)
	}
}

func TestAnOrderCannotNameABlockToComeOrOneThatWasLost(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 0)
	raise := func(seen p.Point) []byte {
		return coop.OrderAfter(seen, p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 9000}, w.now.Add(day))
	}
	equal(t, w.apply(raise(p.Point{Height: w.Height() + 1})).Code, p.Superseded)
	equal(t, w.apply(raise(p.Point{Epoch: 1})).Code, p.Superseded)

	equal(t, w.apply(raise(p.Point{Time: w.now + 1})).Code, p.Superseded)

	// A drafter names a height to come, under a date that those who sign can believe.
	kept := raise(p.Point{Height: w.Height() + 3, Time: w.now})
	w.now++
	equal(t, w.order(p.Action{Kind: p.SetLimit, Account: ada.id}).Code, p.OK)
	w.wait(1)
	equal(t, w.apply(kept).Code, p.Superseded)

	lost := raise(p.Point{Height: w.Height() + 5, Time: w.now})
	w.apply(coop.Order(p.Action{Kind: p.Recover, Committee: fixture.Committee(1, 4), Archives: []int{0, 1, 2}}, 0))
	equal(t, w.order(p.Action{Kind: p.SetLimit, Account: ada.id}).Code, p.OK)
	for range 5 {
		w.apply()
	}
	equal(t, w.apply(lost).Code, p.Superseded)
}

func TestARefusalVoidsAnEarlierTry(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, p.MaxDevices)
	add, pay := p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("sixth")}, p.Action{Kind: p.PayOut, To: ada.id, Amount: 5, Ref: "rent"}
	firstAdd, firstPay := w.held(add, ada.recovery), w.held(pay)
	equal(t, w.order(add, ada.recovery).Code, p.TooManyDevices)
	equal(t, w.order(pay).Code, p.NoFunds)
	w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: ada.phones[0].Device})
	w.order(p.Action{Kind: p.ChargeDues, Amount: 10})
	w.apply()
	equal(t, w.apply(firstAdd).Code, p.Superseded)
	equal(t, w.apply(firstPay).Code, p.Superseded)
	equal(t, w.order(add, ada.recovery).Code, p.OK)
	equal(t, w.order(pay).Code, p.OK)
}

func TestAnOrderThatWasTooFarAheadForTheQuotaStaysRefused(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 0)
	for range 128 {
		equal(t, w.order(p.Action{Kind: p.Resume, Account: ada.id}, ada.recovery).Code, p.OK)
	}
	pause := p.Action{Kind: p.Pause, Account: ada.id}
	far, near := coop.OrderAfter(w.Point(), pause, w.now.Add(31*day), ada.recovery), w.held(pause, ada.recovery)
	equal(t, w.apply(far).Code, p.TooManyOrders)
	w.wait(2 * day)
	equal(t, w.apply(far).Code, p.Superseded)
	equal(t, w.apply(near).Code, p.OK)
}

func TestANodeThatIsBehindAnOrderDoesNotRefuseItsKey(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 0)
	behind, fresh := w.Clone(), fixture.Key("new sheet")
	early := w.held(p.Action{Kind: p.Resume, Account: ada.id}, fresh)
	w.order(p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: p.PublicKeyOf(fresh)})
	orders := verify(t, [][]byte{early, w.held(p.Action{Kind: p.Resume, Account: ada.id}, fresh)})
	equal(t, p.CodeOf(behind.Admit(orders[0])), p.NotAllowed)
	equal(t, w.apply(early).Code, p.Superseded)
	equal(t, p.CodeOf(behind.Admit(orders[1])), p.Unavailable)
}

func TestWhatHasANameIsDoneOnceForEver(t *testing.T) {
	w := newWorld(t)
	ada, gone := w.open(1000, 1), w.open(1000, 0)
	opening := func(name string) p.Action {
		return p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: name, Recovery: fixture.Public("paper")}}}
	}
	named := [][2]p.Action{
		{{Kind: p.ChargeDues, Amount: 100, Ref: "may"}, {Kind: p.ChargeDues, Amount: 101, Ref: "may"}},
		{{Kind: p.PayOut, To: ada.id, Amount: 5, Ref: "rent"}, {Kind: p.PayOut, To: ada.id, Amount: 6, Ref: "rent"}},
		{{Kind: p.WriteOff, Account: gone.id, Amount: 5, Ref: "debt"}, {Kind: p.WriteOff, Account: gone.id, Amount: 6, Ref: "debt"}},
		{opening("Bo"), opening("Cy")},
	}
	for _, pair := range named {
		old := w.held(pair[0])
		first := w.order(pair[0])
		equal(t, first.Code, p.OK)
		w.order(p.Action{Kind: p.CloseAccount, Account: gone.id})
		w.wait(40 * day)
		w.apply()
		w.restart()
		books := func() string {
			totals := fixture.Must(w.Overview(w.Height()))
			return fmt.Sprint(totals.Funds, totals.DuesOwed, totals.Accounts, w.view(ada.id).Balance, w.view(gone.id).Balance)
		}
		before := books()
		for _, again := range []p.Result{w.apply(old), w.order(pair[0]), w.order(pair[0], coop.Stewards[0])} {
			equal(t, again.Code, p.Repeated)
			equal(t, again.Account, first.Account)
		}
		equal(t, w.order(pair[0], ada.recovery).Code, p.NotAllowed)
		equal(t, w.order(pair[1], coop.Stewards[0]).Code, p.NotAllowed)
		equal(t, w.order(pair[1]).Code, p.NameUsed)
		equal(t, books(), before)
	}

	w.order(p.Action{Kind: p.SetLevy})
	equal(t, w.order(named[0][0], coop.Stewards[0]).Code, p.Repeated)
	equal(t, fixture.Must(w.Overview(w.Height())).Levy, p.Levy{}) // One steward cannot put the old dues back.
}

func TestDuesUnderAUsedNameChangeNoRate(t *testing.T) {
	underVersion1(t)
	w := newWorld(t)
	ada := w.open(1000, 0)
	dues, later := p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 5, Share: 100}, AtOnce: true, Ref: "may"}, p.Levy{Monthly: 8, Share: 200}
	equal(t, w.order(dues).Code, p.OK)
	equal(t, w.order(p.Action{Kind: p.SetLevy, Levy: later}).Code, p.OK)
	w.restart()
	for _, try := range []struct {
		share p.BasisPoints
		want  p.Code
	}{{100, p.Repeated}, {1000, p.NameUsed}} {
		dues.Levy.Share = try.share
		equal(t, w.order(dues).Code, try.want)
		equal(t, fixture.Must(w.Overview(w.Height())).Levy, later)
		equal(t, w.view(ada.id).Balance, -5)
	}
}

func TestASecondTryAfterTheMonthHasTurnedChargesNothing(t *testing.T) {
	w := newWorld(t)
	charge := func(ref string) p.Code {
		return w.order(p.Action{Kind: p.ChargeDues, Amount: 5, Ref: ref}).Code
	}
	equal(t, charge("2027-12"), p.OK)
	w.wait(14*day - 2)
	equal(t, charge("2028-01"), p.NameUsed)
	equal(t, charge("arrears"), p.OK)
	w.wait(1)
	equal(t, charge("2028-01"), p.OK)
}

// The thief changes the key whenever the stewards have drafted an order. That works once, and then the key stays put.
func TestAThiefWithTheRecoveryKeyCannotKeepTheStewardsFromReplacingIt(t *testing.T) {
	for _, kind := range []p.ActionKind{p.ReplaceRecovery, p.Invite} {
		w := newWorld(t)
		ada, thief, sheet := w.open(1000, 0), fixture.Key("thief"), fixture.Key("new sheet")
		replace, evade := p.Action{Kind: kind, Account: ada.id, Key: p.PublicKeyOf(sheet)}, p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: p.PublicKeyOf(thief)}
		theirs := w.held(replace)
		equal(t, w.order(evade, ada.recovery).Code, p.OK)
		// It must still gather its signatures, since only the stewards together can fix the key.
		steward := coop.Stewards[0]
		equal(t, w.order(p.Action{Kind: p.Propose, Key: p.PublicKeyOf(steward), Batch: p.ShortHash{1}, Proposed: theirs}, steward).Code, p.OK)
		for _, n := range fixture.Must(w.Inbox(&p.Query{Height: w.Height(), Key: p.PublicKeyOf(steward)})).Notes {
			equal(t, n.Decided, 0)
		}
		equal(t, w.order(evade, thief).Code, p.OK)
		equal(t, w.apply(theirs).Code, p.Superseded)

		w.wait(15 * day)
		theirs = w.held(replace)
		w.restart()
		for range 13 {
			equal(t, w.order(evade, thief).Code, p.KeyContested)
			w.wait(day)
		}
		equal(t, w.apply(theirs).Code, p.OK)
		equal(t, w.order(evade, thief).Code, p.NotAllowed)
		if kind == p.ReplaceRecovery {
			equal(t, w.order(p.Action{Kind: kind, Account: ada.id, Key: fixture.Public("her own")}, sheet).Code, p.OK)
		}
	}
}

func TestAHeldBackReplacementDoesNotUndoTheMembersOwn(t *testing.T) {
	for _, kind := range []p.ActionKind{p.ReplaceRecovery, p.Invite} {
		w := newWorld(t)
		ada, own := w.open(1000, 0), fixture.Key("her own")
		late := w.held(p.Action{Kind: kind, Account: ada.id, Key: fixture.Public("the stewards' sheet")})
		equal(t, w.order(p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: p.PublicKeyOf(own)}, ada.recovery).Code, p.OK)
		if w.apply(late); w.view(ada.id).Recovery != p.PublicKeyOf(own) {
			t.Fatal("the member's later key is void")
		}
		equal(t, w.order(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("phone")}, own).Code, p.OK)
		w.wait(29 * day)
		next := p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: fixture.Public("her next")}
		first := w.held(next, own)
		equal(t, w.order(next, own).Code, p.KeyContested)
		w.wait(day)
		equal(t, w.apply(first).Code, p.Superseded)
		equal(t, w.order(next, own).Code, p.OK)
	}
}

func TestAThiefWhoSignsTheStewardsOrderFirstDoesNotUseItUp(t *testing.T) {
	for _, void := range []bool{false, true} {
		w := newWorld(t)
		ada := w.open(1000, 1)
		thief, fresh := fixture.Key("thief"), fixture.Key("new sheet")
		proposal := p.NewOrder(p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: p.PublicKeyOf(fresh)}, w.now.Add(7*day))
		equal(t, w.order(p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: p.PublicKeyOf(thief)}, ada.recovery).Code, p.OK)
		added := w.order(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("thief's phone")}, thief)
		for range 253 {
			equal(t, w.apply(coop.OrderAfter(w.Point(), p.Action{Kind: p.Resume, Account: ada.id}, w.now.Add(30*day), thief)).Code, p.OK)
		}
		proposal.Seen = w.Point()
		last := p.Action{Kind: p.Resume, Account: ada.id}
		if void { // A refusal supersedes the thief's copy.
			last.Kind = p.SetMain
		}
		equal(t, w.apply(coop.OrderAfter(w.Point(), last, w.now.Add(30*day), thief)).Code, map[bool]p.Code{true: p.UnknownDevice}[void])
		early := proposal.Unsigned()
		early.Sign(coop.Ledger, thief)
		equal(t, w.apply(p.Command{Order: early}.Encode(coop.Ledger)).Code, map[bool]p.Code{true: p.Superseded}[void])
		proposal.Sign(coop.Ledger, coop.Stewards[0])
		proposal.Sign(coop.Ledger, coop.Stewards[1])
		raw := p.Command{Order: proposal}.Encode(coop.Ledger)
		equal(t, w.apply(raw).Code, p.OK)
		w.restart()
		w.refuses(raw, p.OK)
		equal(t, w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: added.Device}, fresh).Code, p.OK)
	}
}

func TestAFloodOfAMembersOrdersLeavesNoMoreBehindThanAFew(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, p.MaxDevices)
	flood := func(from, to int) int {
		for i := from; i < to; i++ {
			for _, kind := range []p.ActionKind{p.AddDevice, p.CapDevice, p.SetMain, p.ReportLost, p.Pause} {
				w.order(p.Action{Kind: kind, Account: ada.id, Device: p.DeviceID(100 + i), Key: fixture.Public(fmt.Sprint(i))}, ada.recovery)
			}
			w.wait(day / 12)
		}
		var checkpoint bytes.Buffer
		fixture.Must(w.Snapshot().WriteTo(&checkpoint))
		return checkpoint.Len()
	}
	if few, many := flood(0, 2), flood(2, 100); many > few+16 { // Heights take more bytes.
		t.Fatalf("the state grew from %d to %d bytes", few, many)
	}
}

// The accounts that lost blocks opened are numbered afresh, so an order about one would fall on somebody else.
func TestAnOrderFromBeforeAnAcceptedLossDoesNotTakeAnotherMembersAccount(t *testing.T) {
	w := newWorld(t)
	w.open(1000, 0)
	const number = 2 // which was Ada's, in the block that is lost
	lost := p.Point{Height: w.Height() + 1, Time: w.now}
	adas := coop.OrderAfter(lost, p.Action{Kind: p.ReplaceRecovery, Account: number, Key: fixture.Public("ada's sheet")}, w.now.Add(day))
	w.apply(coop.Order(p.Action{Kind: p.Recover, Committee: fixture.Committee(1, 4), Archives: []int{0, 1, 2}}, 0))
	next := w.held(p.Action{Kind: p.SetLimit, Account: 1})
	bo := w.open(1000, 0)
	equal(t, bo.id, number)
	w.restart()
	equal(t, w.apply(adas).Code, p.Superseded)
	equal(t, w.view(bo.id).Recovery, p.PublicKeyOf(bo.recovery))
	equal(t, w.apply(next).Code, p.OK)
}

func TestAChargeThatWasRefusedAsLastMonthsIsNotMadeByAnEarlierTry(t *testing.T) {
	w := newWorld(t)
	charge := func(ref string) p.Action {
		return p.Action{Kind: p.ChargeDues, Amount: 5, Ref: ref}
	}
	equal(t, w.order(charge("2027-12")).Code, p.OK)
	w.wait(13 * day)
	first := w.held(charge("2028-01"))
	equal(t, w.order(charge("2028-01")).Code, p.NameUsed)
	w.wait(2 * day)
	equal(t, w.apply(first).Code, p.Superseded)
	equal(t, w.order(charge("2028-01")).Code, p.OK)
}

// The stewards were talked into adding an impostor's phone, got no answer, and then invited the member to shut out every other device.
func TestAHeldBackDeviceDoesNotGetPastALaterInvitation(t *testing.T) {
	w := newWorld(t)
	ada, letter := w.open(1000, 0), fixture.Key("letter")
	late := w.held(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("impostor")})
	equal(t, w.order(p.Action{Kind: p.Invite, Account: ada.id, Key: p.PublicKeyOf(letter)}).Code, p.OK)
	equal(t, w.order(p.Action{Kind: p.AcceptInvitation, Account: ada.id, Key: fixture.Public("phone"), Recovery: fixture.Public("sheet")}, letter).Code, p.OK)
	equal(t, w.apply(late).Code, p.Superseded)
}

// A verdict with no number of its own would hash differently in any build that has one more, so no such build could replay the block.
func TestTheVerdictOnAPostdatedProposalCrossesTheWire(t *testing.T) {
	w := newWorld(t)
	eve := coop.Stewards[2]
	postdated := coop.OrderAfter(p.Point{Epoch: 1}, p.Action{Kind: p.DismissClerk}, w.now.Add(day), eve)
	equal(t, w.order(p.Action{Kind: p.Propose, Key: p.PublicKeyOf(eve), Proposed: postdated}, eve).Code, p.Malformed)
	f := fixture.Must(p.DecodeConfirmation(w.last.Confirmation(0, coop.Certify(w.last.Outcome, 3)).Encode()))
	equal(t, f.Result.Code, p.Malformed)
}

func acceptLoss() []byte {
	return coop.Order(p.Action{Kind: p.Recover, Committee: nextCommittee(), Archives: []int{0, 1, 2}}, 0)
}

// The lost blocks had a handover, so the order names the very epoch that the accepted loss begins. A recovery's block has
// the time of the last block that was kept.
func TestAnOrderFromALostEpochDoesNotTakeAnotherMembersAccount(t *testing.T) {
	again := acceptLoss()
	orderFromALostEpoch(t, 0, acceptLoss(), again)
	orderFromALostEpoch(t, 0, again, again) // Then even the epoch's id is the same.
}

func TestAnOrderFromALostEpochIsVoidIfTheTimeCreepsBeforeItLeaps(t *testing.T) {
	again := acceptLoss()
	orderFromALostEpoch(t, 86, acceptLoss(), again)
	orderFromALostEpoch(t, 86, again, again)
}

// It names an older account, so the roll has nothing against it.
func TestADraftFromALostRecoveryIsVoidIfTheTimeCreepsBeforeItLeaps(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 0)
	w.apply(acceptLoss())
	lost := offline(w.Point(), p.Action{Kind: p.Suspend, Account: ada.id}, w.now.Add(day/2+p.DraftLife))
	for _, step := range []p.Period{86, day} {
		w.now = w.now.Add(step)
		w.apply()
	}
	equal(t, w.apply(lost).Code, p.Superseded)
}

// Liars can bring the time up to date in several long steps.
func TestAnOrderFromALostEpochIsVoidEvenIfTheTimeIsHeldBack(t *testing.T) {
	change := coop.Order(p.Action{Kind: p.ChangeCommittee, Committee: fixture.Committee(1, 4)}, fixture.Founded.Add(day))
	orderFromALostEpoch(t, day/24, change, acceptLoss())
	orderFromALostEpoch(t, day/24, acceptLoss(), acceptLoss())
}

func orderFromALostEpoch(t *testing.T, firstStep p.Period, lostHandover, recovery []byte) {
	w := newWorld(t)
	w.open(1000, 0)
	rollBack, kept := w.snapshot(), w.now
	equal(t, w.apply(lostHandover).Code, p.OK)
	w.now = w.now.Add(firstStep) + 1000
	w.apply()
	ada := w.open(1000, 0)
	adas := w.held(p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: fixture.Public("ada's sheet")})
	equal(t, w.apply(adas).Code, p.OK)
	rollBack()

	w.now = kept
	equal(t, w.apply(recovery).Code, p.OK)
	handover := w.Point()
	w.now = w.now.Add(firstStep)
	w.apply()
	w.now = w.now.Add(day)
	w.apply()
	draft := offline(handover, p.Action{Kind: p.SetLimit, Account: 1}, w.now.Add(p.DraftLife))
	bo := w.open(1000, 0)
	equal(t, bo.id, ada.id)
	w.restart()
	if w.apply(adas); w.view(bo.id).Recovery != p.PublicKeyOf(bo.recovery) {
		t.Fatal("the lost order took another member's account")
	}
	equal(t, w.apply(draft).Code, p.OK)
}

// The lost handover was itself a recovery, so it had the height and the time of the one that takes its place.
func TestAnOrderFromALostRecoveryDoesNotTakeAnotherMembersAccount(t *testing.T) {
	underVersion1(t) // which lets a draft with no network name a newcomer
	recovered := func(archives []int, outage p.Period) (w *world, handover p.Point, newcomer *household) {
		w = newWorld(t)
		w.open(1000, 0)
		equal(t, w.apply(coop.Order(p.Action{Kind: p.Recover, Committee: nextCommittee(), Archives: archives}, 0)).Code, p.OK)
		handover = w.Point()
		w.now = w.now.Add(outage)
		w.apply()
		return w, handover, w.open(1000, 0)
	}
	lost, handover, ada := recovered([]int{0, 1, 2}, day)
	handover.Roll = p.Roll{} // The two worlds' first members have different keys, and only the epoch's id is to tell.
	sheet := fixture.Public("ada's sheet")
	adas := offline(handover, p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: sheet}, lost.now.Add(p.MaxOrderLife)) // with no network, and a life that hides its date
	equal(t, lost.apply(adas).Code, p.OK)

	w, _, bo := recovered([]int{1, 2, 3}, 2*day)
	equal(t, bo.id, ada.id)
	if w.apply(adas); w.view(bo.id).Recovery == sheet {
		t.Fatal("the lost order took another member's account")
	}
}

func TestTwoRecoveriesFromOneBlockDifferThoughTheyAskTheSame(t *testing.T) {
	underVersion1(t)                                                      // which lets a draft with no network name a newcomer
	draftFromALostRecovery(t, acceptLoss(), acceptLoss(), p.MaxOrderLife) // which hides its date, so that only the epoch's id tells
}

func TestADraftFromALostRecoveryIsVoidIfThatVeryRecoveryIsMadeAgain(t *testing.T) {
	underVersion1(t) // which lets a draft with no network name a newcomer
	again := acceptLoss()
	draftFromALostRecovery(t, again, again, p.DraftLife)
}

func TestAnOrderIsVoidIfItsRecoveryIsMadeAgainAndTheTimeIsHeldBack(t *testing.T) {
	again := acceptLoss()
	orderFromALostEpoch(t, day/24, again, again)
}

// Nobody holds the time back in the history that goes on, and no clock is wrong.
func TestADirectOrderThatNamesALostBlockWithTheHandoversTimeIsVoid(t *testing.T) {
	const ada = 2
	for _, action := range []p.Action{
		{Kind: p.ReplaceRecovery, Account: ada, Key: fixture.Public("ada's sheet")},
		{Kind: p.SetLimits, Limits: []p.NewLimit{{Account: 1, Limit: 5}, {Account: ada, Limit: 5}}},
	} {
		w, again := newWorld(t), acceptLoss()
		w.open(1000, 0)
		rollBack, kept := w.snapshot(), w.now
		equal(t, w.apply(again).Code, p.OK)
		equal(t, w.open(1000, 0).id, ada)
		adas := coop.OrderAfter(w.Point(), action, w.now.Add(day))
		equal(t, w.apply(adas).Code, p.OK)
		rollBack()

		w.now = kept
		equal(t, w.apply(again).Code, p.OK)
		w.now = w.now.Add(day / 2)
		w.apply()
		equal(t, w.open(1000, 0).id, ada) // but it is Bo's
		w.restart()
		equal(t, w.apply(adas).Code, p.Superseded)
		equal(t, w.order(action).Code, p.OK)
	}
}

// Bo's account is opened as early as Ada's was, or between the two steps in which honest nodes may resume.
func TestALostDirectOrderIsVoidForAnAccountThatWasOpenedJustBeforeTheLedgerResumed(t *testing.T) {
	for _, creep := range []p.Period{0, 90} {
		w, again := newWorld(t), acceptLoss()
		w.open(1000, 0)
		rollBack, kept := w.snapshot(), w.now
		equal(t, w.apply(again).Code, p.OK)
		action := p.Action{Kind: p.ReplaceRecovery, Account: w.open(1000, 0).id, Key: fixture.Public("ada's sheet")}
		adas := coop.OrderAfter(w.Point(), action, w.now.Add(day))
		equal(t, w.apply(adas).Code, p.OK)
		rollBack()

		w.now = kept
		equal(t, w.apply(again).Code, p.OK)
		w.now = w.now.Add(creep)
		w.apply()
		equal(t, w.open(1000, 0).id, action.Account) // but it is Bo's
		w.now = w.now.Add(day / 2)
		w.apply()
		w.restart()
		if code := w.apply(adas).Code; code != p.Superseded {
			t.Errorf("after a first step of %d ms, Ada's order on Bo's account gets %q", creep, code)
		}
		equal(t, w.order(action).Code, p.OK)
	}
}

func TestOrdersOfEveryLifeCanBeGivenAfterALossAtOnceAndWeeksLater(t *testing.T) {
	underEachVersion(t, ordersOfEveryLifeAfterALoss)
}

func ordersOfEveryLifeAfterALoss(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 0)
	equal(t, w.apply(acceptLoss()).Code, p.OK)
	handover := w.Point()
	for _, wait := range []p.Period{day, 1, day, 13 * day, 15 * day, 60 * day} {
		w.now = w.now.Add(wait)
		w.apply()
		w.restart()
		for _, life := range []p.Period{1000, day, p.DraftLife, 28 * day} {
			equal(t, w.apply(coop.OrderAfter(w.Point(), p.Action{Kind: p.SetLimit, Account: ada.id}, w.now.Add(life))).Code, p.OK)
			equal(t, w.apply(coop.OrderAfter(w.Point(), p.Action{Kind: p.Pause, Account: ada.id}, w.now.Add(life), ada.recovery)).Code, p.OK)
		}
		draft := offline(handover, p.Action{Kind: p.SetLimit, Account: w.open(1000, 0).id}, w.now.Add(p.DraftLife))
		want := p.Superseded
		if w.Rules() == 1 { // which lets a draft with no network name a newcomer
			want = p.OK
		}
		equal(t, w.apply(draft).Code, want)
	}
}

// The first block after a recovery can still have the handover's time.
func TestOnlyADraftIsVoidForNamingABlockFromBeforeTheLedgerResumed(t *testing.T) {
	w := newWorld(t)
	w.open(1000, 0)
	w.apply(acceptLoss())
	w.apply()
	direct := coop.OrderAfter(w.Point(), p.Action{Kind: p.SetLimit, Account: 1}, w.now.Add(day))
	draft := w.held(p.Action{Kind: p.Suspend, Account: 1})
	w.now = w.now.Add(day / 2)
	equal(t, w.apply(direct).Code, p.OK)
	equal(t, w.apply(draft).Code, p.Superseded)
}

func draftFromALostRecovery(t *testing.T, first, second []byte, life p.Period) {
	w := newWorld(t)
	w.open(1000, 0)
	rollBack, kept := w.snapshot(), w.now
	recoverAndOpen := func(order []byte, outage p.Period) (handover p.Point, newcomer *household) {
		w.now = kept
		equal(t, w.apply(order).Code, p.OK)
		handover = w.Point()
		w.now = w.now.Add(outage)
		w.apply()
		return handover, w.open(1000, 0)
	}
	handover, ada := recoverAndOpen(first, day)
	replace := p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: fixture.Public("ada's sheet")}
	adas := offline(handover, replace, w.now.Add(life)) // with no network
	equal(t, w.apply(adas).Code, p.OK)
	rollBack()

	handover, bo := recoverAndOpen(second, 2*day)
	equal(t, bo.id, ada.id)
	if w.apply(adas); w.view(bo.id).Recovery == replace.Key {
		t.Fatal("the lost order took another member's account")
	}
	equal(t, w.apply(adas).Code, p.Superseded)
	replace.Account = w.open(1000, 0).id // Ada joins again, and the stewards give their order again.
	equal(t, w.apply(offline(handover, replace, w.now.Add(p.DraftLife))).Code, p.OK)
}

// A liar holds back one order for the dues. It strips the stewards' next of all signatures but one, which is enough to be told that it is a repeat.
func TestTheStewardsRepeatOfTheDuesVoidsAnEarlierOrderThoughOneStewardsCopyCameFirst(t *testing.T) {
	underVersion1(t)
	w := newWorld(t)
	dues := p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 3}, AtOnce: true, Ref: "dues"}
	equal(t, w.order(dues).Code, p.OK)
	mistake := w.held(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 300}})
	again := p.NewOrder(dues, w.now+1000)
	again.Seen = w.Point()
	equal(t, w.apply(copyOf(again, coop.Stewards[0])).Code, p.Repeated)
	equal(t, w.apply(copyOf(again, coop.Stewards...)).Code, p.Repeated)
	w.restart()
	equal(t, w.apply(mistake).Code, p.Superseded)
	equal(t, w.apply(copyOf(again, coop.Stewards...)).Code, p.Repeated)
}

func TestARepeatOfTheDuesLeavesACorrectionThatWaits(t *testing.T) {
	w := newWorld(t)
	ada, charge := w.open(1000, 0), p.Action{Kind: p.ChargeDues, Amount: 5, Ref: "dues"}
	correction := w.held(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 3}})
	equal(t, w.order(charge).Code, p.OK)
	equal(t, w.order(charge).Code, p.Repeated)
	equal(t, w.apply(correction).Code, p.OK)
	equal(t, w.order(charge).Code, p.Repeated)
	equal(t, fixture.Must(w.Overview(w.Height())).Levy, p.Levy{Monthly: 3})
	equal(t, w.view(ada.id).Balance, -5)
}

func TestSettingTheSameRatesAgainVoidsAMistakeButNoChargeThatWaits(t *testing.T) {
	w, rates := newWorld(t), p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 3}}
	equal(t, w.order(rates).Code, p.OK)
	mistake, charge := w.held(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 300}}), w.held(p.Action{Kind: p.ChargeDues, Amount: 3, Ref: "may"})
	equal(t, w.order(rates).Code, p.OK)
	equal(t, w.apply(mistake).Code, p.Superseded)
	equal(t, w.apply(charge).Code, p.OK)

	rates.AtOnce = true
	_, err := coop.Verifier.Verify(w.held(rates))
	fixture.WantCode(t, err, p.NotAllowed)
}

func TestAMonthThatWasChargedUnderVersion1IsNotChargedAgain(t *testing.T) {
	later := coop.Verifier
	underVersion1(t)
	w := newWorld(t)
	equal(t, w.order(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 5}, AtOnce: true, Ref: "2027-12"}).Code, p.OK)
	equal(t, w.order(p.Action{Kind: p.ChangeCommittee, Committee: fixture.Committee(1, 4)}).Code, p.OK)
	coop.Verifier.Rules = later.Rules
	for ref, want := range map[string]p.Code{"2027-12": p.NameUsed, "2028-01": p.NameUsed, "arrears": p.OK} {
		equal(t, w.order(p.Action{Kind: p.ChargeDues, Amount: 5, Ref: ref}).Code, want)
	}
}

// A liar puts one steward's copy of a repeat before, between and after the stewards' own.
func TestAStrippedRepeatOfTheDuesChargesNothingAndUndoesNothing(t *testing.T) {
	underVersion1(t)
	for _, overtaken := range []bool{false, true} {
		w := newWorld(t)
		ada := w.open(1000, 0)
		dues := p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 3}, AtOnce: true, Ref: "dues"}
		equal(t, w.order(dues).Code, p.OK)
		again := p.NewOrder(dues, w.now.Add(day))
		again.Seen = w.Point()
		stripped, whole, want := copyOf(again, coop.Stewards[0]), copyOf(again, coop.Stewards...), p.Superseded
		equal(t, w.apply(stripped).Code, p.Repeated)
		if !overtaken {
			want = p.Repeated
			equal(t, w.apply(whole).Code, want)
		}
		newer := p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 5}, AtOnce: true, Ref: "more dues"}
		equal(t, w.order(newer).Code, p.OK)
		for _, want := range []p.Code{want, want, p.OrderExpired} {
			if want == p.OrderExpired {
				w.wait(2 * day)
			}
			equal(t, w.apply(whole).Code, want)
			w.apply(stripped)
			w.restart()
		}
		equal(t, w.view(ada.id).Balance, -8)
		equal(t, w.order(newer, coop.Stewards[0]).Code, p.Repeated) // so the dues are still 5
	}
}
