package check

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

func (s *story) check(t *testing.T) *Report {
	t.Helper()
	report, err := Run(t.Context(), s.record(), []Node{s.nodes[0], s.nodes[1]})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestAnHonestRunBreaksNoPromise(t *testing.T) {
	report := honestStory().check(t)
	if len(report.Broken) > 0 || report.Spends != 3 || !slices.Equal(report.Tips, []uint64{0, 2, 1, 0}) {
		t.Fatalf("got %+v", report)
	}
}

// jumped is the honest story on a machine whose date jumped forward as it began. Only the record's times do not show that.
func jumped(by time.Duration) *story {
	s := honestStory()
	for _, events := range []*[]record.Event{&s.phone, &s.tablet, &s.till} {
		*events = slices.Insert(*events, 0, record.Event{Kind: record.Stepped, Ahead: by})
	}
	s.began = -by
	return s
}

func TestAJumpOfTheMachinesDateBreaksNoPromiseAndHidesNone(t *testing.T) {
	if broken := jumped(sec(91)).check(t).Broken; len(broken) > 0 {
		t.Errorf("an honest run: %v", broken)
	}
	s := jumped(sec(91))
	nth(s.till, record.Sampled, 1).At = sec(3)
	if broken := s.check(t).Broken; len(broken) != 1 {
		t.Errorf("a receipt that was called confirmed too soon: %v", broken)
	}
}

func TestAGrantEndsAsMuchSoonerAsTheMachinesDateHasJumped(t *testing.T) {
	for by, wrong := range map[time.Duration]bool{sec(91): false, sec(80): true, -sec(91): true} {
		s := honestStory()
		s.phone = append(s.phone, record.Event{Kind: record.Stepped, At: sec(260), Ahead: by}, record.Event{Kind: record.Refused, At: sec(260), Amount: 1})
		if broken := s.check(t).Broken; len(broken) > 0 != wrong {
			t.Errorf("a refusal with 90 s left, after a jump of %v: %v", by, broken)
		}
	}
}

var unsynced = record.Event{Kind: record.Saved, At: sec(251), Seq: 3, Count: 1, Amount: 7, Digest: record.Digest(3, shop, 7)}

func TestOnlyHonestDevicesThatAreNotLostMustBeConfirmed(t *testing.T) {
	for _, excuse := range []record.Kind{record.Lost, record.Restored} {
		s := honestStory()
		s.phone = append(s.phone, unsynced, record.Event{Kind: excuse})
		if broken := s.check(t).Broken; len(broken) > 0 {
			t.Errorf("after event %d: %v", excuse, broken)
		}
	}
}

func TestADeviceMayRefuseWhatItWasToldToGiveBack(t *testing.T) {
	s := honestStory()
	nth(s.phone, record.Answered, 2).Advice = 50
	s.phone = append(s.phone, record.Event{Kind: record.Refused, At: sec(251), Amount: 21})
	if broken := s.check(t).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

func TestALastGiveBackCountsThoughItsReplyWasLost(t *testing.T) {
	for gone, honest := range map[int64]bool{11: true, 12: false} {
		s := honestStory()
		s.phone = append(s.phone, record.Event{Kind: record.Released, At: sec(270), Request: 3, Seq: 2, Amount: 59, Height: 6})
		for _, n := range s.nodes {
			n.accounts[payer].Escrow -= protocol.Amount(gone)
			n.accounts[payer].Free += protocol.Amount(gone)
			n.accounts[payer].Devices[0].Escrow -= protocol.Amount(gone)
		}
		if broken := s.check(t).Broken; (len(broken) == 0) != honest {
			t.Errorf("11 was given back, and %d is gone: %v", gone, broken)
		}
	}
}

func TestAGrantWhoseReplyWasLostMayBeAdvanced(t *testing.T) {
	s := honestStory()
	nth(s.tablet, record.Answered, 0).Amount = 9
	nth(s.tablet, record.Asked, 1).Request, nth(s.tablet, record.Answered, 1).Request = 3, 3
	if broken := s.check(t).Broken; len(broken) != 1 || broken[0].Promise != NoEarlyReclaim {
		t.Fatalf("an advance of 40 against a hold of 9, and one of 30 that is surrendered in the same block: %v", broken)
	}
	s.tablet = slices.Insert(s.tablet, 5, record.Event{Kind: record.Syncing, At: sec(4)}, record.Event{Kind: record.Asked, At: sec(4), Request: 2})
	if broken := s.check(t).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

func TestNoMoreDuesAreTakenThanFellDue(t *testing.T) {
	const nextMonth = 31 * 24 * 3600e3
	for name, c := range map[string]struct {
		monthly, share int64
		kind           PostingKind
		at             protocol.Time
		most           int64
		freeUpTo       uint64
	}{
		"none by the month": {0, 2000, MonthlyDues, 261e3, 0, 0},
		"none on sales":     {3, 0, SalesDues, 261e3, 0, 0},
		"one month":         {3, 2000, MonthlyDues, nextMonth - 1, 3, 0},
		"two months":        {3, 2000, MonthlyDues, nextMonth, 6, 0},
		"a fifth of 35":     {3, 2000, SalesDues, 261e3, 7, 0},
		"sold before dues":  {3, 2000, SalesDues, 261e3, 0, 5},
	} {
		for _, taken := range []int64{c.most, c.most + 1} {
			s := honestStory()
			n, rec := s.nodes[0], s.record()
			rec.Terms.MonthlyDues, rec.Terms.SalesDues, rec.Terms.FreeUpTo = c.monthly, c.share, c.freeUpTo
			for range taken {
				n.history = append(n.history, Posting{Kind: c.kind, Height: 6, Time: c.at, From: shop, Amount: 1})
				n.accounts[shop].Balance, n.accounts[shop].Free = n.accounts[shop].Balance-1, n.accounts[shop].Free-1
				n.accounts[0].Balance, n.accounts[0].Free = n.accounts[0].Balance+1, n.accounts[0].Free+1
			}
			n.statements = n.history
			report, err := Run(t.Context(), rec, []Node{n})
			if err != nil || (len(report.Broken) == 0) != (taken == c.most) {
				t.Errorf("%s, and %d taken: %+v, %v", name, taken, report, err)
			}
		}
	}
}

func TestOpeningBalancesComeOnceAndDebtsFirst(t *testing.T) {
	const debtor, creditor = 90, 91
	debt, credit := Posting{Kind: OpeningBalance, Height: 6, From: debtor, Amount: 5}, Posting{Kind: OpeningBalance, Height: 6, To: creditor, Amount: 5}
	for want, postings := range map[string][]Posting{
		"":                     {debt, credit},
		"before all the debts": {credit, debt},
		"not due":              {debt, debt, credit},
		"never gets":           {debt},
	} {
		s := honestStory()
		n, rec := s.nodes[0], s.record()
		rec.Accounts = append(rec.Accounts, record.Account{ID: debtor, Limit: 10, Balance: -5}, record.Account{ID: creditor, Balance: 5})
		n.history = append(n.history, postings...)
		report, err := Run(t.Context(), rec, []Node{n})
		if said := fmt.Sprint(report.Broken); err != nil || !strings.Contains(said, want) || strings.Contains(said, "opening balance") != (want != "") {
			t.Errorf("want %q: %s, %v", want, said, err)
		}
	}
}

func misread(e record.Event) func(*story, *reported) {
	return func(s *story, _ *reported) { *nth(s.till, record.Read, 0) = e }
}

var doctorings = []struct {
	name   string
	breaks Promise
	doctor func(s *story, node *reported)
}{
	{"grants overlap for a moment, though nobody spends them", WithinLimit, func(s *story, _ *reported) {
		nth(s.tablet, record.Answered, 0).Amount = 41
	}},
	{"an expired grant is freed, not advanced", WithinLimit, func(_ *story, n *reported) {
		n.history = slices.Delete(n.history, 2, 3)
	}},
	{"an advance is repaid out of escrow", WithinLimit, func(_ *story, n *reported) { n.history[4].Amount = 36 }},
	{"the reserve lends beyond its limit", WithinLimit, func(s *story, n *reported) { n.history[2].Amount = 51 }},
	{"a device spends past its grant", WithinGrant, func(s *story, _ *reported) {
		big := unsynced
		big.Amount = 71
		s.phone = append(s.phone, big, record.Event{Kind: record.Lost})
	}},
	{"a device spends a grant that it surrendered", WithinGrant, func(s *story, _ *reported) {
		s.phone = append(s.phone, record.Event{Kind: record.Released, Request: 3, Seq: 2, Height: 4}, unsynced, record.Event{Kind: record.Lost})
	}},
	{"a sibling is granted what has not been given back yet", WithinLimit, func(s *story, _ *reported) {
		s.phone = append(s.phone, record.Event{Kind: record.Released, At: sec(270), Request: 3, Seq: 2, Height: 6})
		s.tablet = append(s.tablet, synced(265, record.Event{Request: 3, Height: 6, Seq: 1, Amount: 1})...)
	}},
	{"a cheat is confirmed past its grant", WithinGrant, func(s *story, n *reported) {
		s.tablet = append(s.tablet[:4], record.Event{Kind: record.Restored})
		n.history[3].Amount = 41
	}},
	{"a sync is told a balance that never was", TrueNews, func(s *story, _ *reported) { nth(s.till, record.ToldBalance, 0).Amount = 20 }},
	{"a sync is told the balance of an earlier block", TrueNews, func(s *story, _ *reported) { nth(s.till, record.ToldBalance, 0).Height = 4 }},
	{"a sync reads a wrong balance", TrueNews, misread(read(31, 4, 0, 2, secondLine, firstLine))},
	{"a sync reads from before its refill", TrueNews, misread(read(30, 3, 0, 2, secondLine, firstLine))},
	{"the news lacks its newest line", TrueNews, misread(read(30, 4, 0, 1, firstLine))},
	{"the news lacks its oldest line", TrueNews, misread(read(30, 4, 0, 2, secondLine))},
	{"the news is empty", TrueNews, misread(read(30, 4, 0, 2))},
	{"the news is out of order", TrueNews, misread(read(30, 4, 0, 2, firstLine, secondLine))},
	{"the news repeats what the device had", TrueNews, misread(read(30, 4, 3, 1, secondLine))},
	{"the news has a line altered", TrueNews, misread(read(30, 4, 0, 2, protocol.Line{Height: 3, From: payer, To: shop, Device: 1, Seq: 2, Amount: 21}, firstLine))},
	{"a crash takes back a saved spend", SavedIsDurable, func(s *story, _ *reported) {
		s.phone = append(s.phone, unsynced, record.Event{Kind: record.Crashed}, unsynced)
	}},
	{"a spend is confirmed twice", ExactlyOnce, func(_ *story, n *reported) {
		n.history = slices.Insert(n.history, 1, n.history[0])
	}},
	{"a spend goes to another payee", ExactlyOnce, func(_ *story, n *reported) { n.history[0].To = 0 }},
	{"two spends swap amounts", ExactlyOnce, func(_ *story, n *reported) { n.history[0].Amount, n.history[1].Amount = 20, 10 }},
	{"a spend is invented", ExactlyOnce, func(_ *story, n *reported) {
		n.history = append(n.history, Posting{Height: 6, From: payer, To: shop, Device: 1, Seq: 3, Amount: 1})
	}},
	{"another account's device is charged", ExactlyOnce, func(_ *story, n *reported) { n.history[3].From = shop }},
	{"a saved spend is never confirmed", EventuallyConfirmed, func(s *story, _ *reported) { s.phone = append(s.phone, unsynced) }},
	{"a spend is skipped", NoGaps, func(_ *story, n *reported) { n.history = n.history[1:] }},
	{"a statement is out of order", NoGaps, func(_ *story, n *reported) {
		n.statements[0], n.statements[1] = n.statements[1], n.statements[0]
	}},
	{"a device believes more than was certified", Certified, func(s *story, _ *reported) { nth(s.phone, record.Done, 1).Seq = 3 }},
	{"two outcomes are certified at one height", NeverReversed, func(s *story, _ *reported) {
		s.sightings = append(s.sightings, record.Sighting{Height: 2, Outcome: 23})
	}},
	{"a confirmed block is forgotten", NeverReversed, func(_ *story, n *reported) { n.history = n.history[:3] }},
	{"a confirmed spend moves to a later block", NeverReversed, func(_ *story, n *reported) { n.history[1].Height = 4 }},
	{"nodes order an account's history differently", SameHistory, func(_ *story, n *reported) {
		n.history[3], n.history[4] = n.history[4], n.history[3]
	}},
	{"a statement lacks a line", SameHistory, func(_ *story, n *reported) { n.statements = n.statements[1:] }},
	{"a node does not answer", SameHistory, func(_ *story, n *reported) { n.err = errors.New("unreachable") }},
	{"a payee is not credited", RightBalances, func(_ *story, n *reported) { n.accounts[shop].Balance, n.accounts[shop].Free = 30, 30 }},
	{"an account is missing", RightBalances, func(_ *story, n *reported) { n.accounts = n.accounts[:2] }},
	{"a surrender frees nothing", RightBalances, func(_ *story, n *reported) {
		n.accounts[payer].Devices[1].Escrow = 35
	}},
	{"a device refuses what its grant covers", NeverBlocked, func(s *story, _ *reported) { nth(s.phone, record.Refused, 0).Amount = 30 }},
	{"a device expires its grant early", NeverBlocked, func(s *story, _ *reported) { nth(s.phone, record.Refused, 1).At = sec(100) }},
	{"a live grant shrinks", NoEarlyReclaim, func(s *story, _ *reported) { nth(s.phone, record.Answered, 1).Amount = 29 }},
	{"a live grant is advanced", NoEarlyReclaim, func(_ *story, n *reported) { n.history[2].Time = 90e3 }},
	{"a live grant is held", NoEarlyReclaim, func(_ *story, n *reported) { n.accounts[payer].Devices[0].Held = true }},
	{"a device is told that its live grant is held", NoEarlyReclaim, func(s *story, _ *reported) {
		s.phone = append(s.phone, record.Event{Kind: record.Held, At: sec(300), Request: 3})
	}},
	{"a surrender is forged", NoEarlyReclaim, func(s *story, _ *reported) { nth(s.tablet, record.Released, 0).Seq = 9 }},
	{"escrow evaporates", NoEarlyReclaim, func(_ *story, n *reported) { n.accounts[payer].Escrow = 0 }},
	{"the committee's time runs ahead", NoEarlyReclaim, func(s *story, _ *reported) { nth(s.phone, record.Answered, 0).Ahead = sec(5) }},
	{"a device spends an expired grant", RefusesExpired, func(s *story, _ *reported) { nth(s.tablet, record.Saved, 0).At = sec(104) }},
	{"a clock that is put right revives a grant", RefusesExpired, func(s *story, _ *reported) { s.payLateAfter(sec(1e9), 0) }},
	{"an honest device is barred", NeverFramed, func(_ *story, n *reported) { n.accounts[payer].Devices[0].Barred = protocol.Forked }},
	{"a sync that reaches nobody shrinks the grant", CreditKept, func(s *story, _ *reported) {
		s.phone = append(s.phone, record.Event{Kind: record.Syncing, At: sec(251)}, record.Event{Kind: record.HungUp, At: sec(252), Amount: 69})
	}},
	{"a device acts on old advice with no signal", CreditKept, func(s *story, _ *reported) {
		nth(s.phone, record.Answered, 2).Advice = 50
		s.phone = append(s.phone, record.Event{Kind: record.HungUp, At: sec(250), Amount: 70}, record.Event{Kind: record.Looked, At: sec(252), Amount: 20})
	}},
	{"a flat battery ends a grant", CreditKept, func(s *story, _ *reported) { s.phone = append(s.phone, emptyAfter(-sec(1e9))...) }},
	{"a clock that was ahead is put right in vain", CreditKept, func(s *story, _ *reported) { s.phone = append(s.phone, emptyAfter(sec(1e9), 0)...) }},
	{"a clock that was behind is put right, and that counts as time", CreditKept, func(s *story, _ *reported) {
		s.phone = append(s.phone, emptyAfter(-sec(1e9), 0)...)
	}},
	{"a payer shows a bounced payment as confirmed", ConfirmedIsPaid, func(s *story, n *reported) {
		n.history[3].To, s.tablet = 9, append(s.tablet, record.Event{Kind: record.ShownPaid, Seq: 1})
	}},
	{"a till calls confirmed what was never paid", ConfirmedIsPaid, func(s *story, _ *reported) {
		s.till = append(s.till, record.Event{Kind: record.Credited, Count: 1, Digest: record.ReceiptDigest(1, 4, shop, 7)})
	}},
	{"a till calls confirmed another payment than was made", ConfirmedIsPaid, func(s *story, _ *reported) { nth(s.till, record.Credited, 0).Digest++ }},
	{"a till calls a cheat's other payment confirmed", ConfirmedIsPaid, func(s *story, _ *reported) {
		s.till = append(s.till, record.Event{Kind: record.Listed, Payer: 2, Seq: 1, Amount: 6, Fate: record.Confirmed})
	}},
	{"a till calls a receipt confirmed before it is", ConfirmedIsPaid, func(s *story, _ *reported) { nth(s.till, record.Sampled, 1).At = sec(3) }},
	{"a till forgets a receipt", ReceiptsSettle, func(s *story, _ *reported) { s.secondReceipt() }},
	{"a receipt never settles", ReceiptsSettle, func(s *story, _ *reported) { s.secondReceipt(record.Waiting) }},
	{"too many receipts never settle", ReceiptsSettle, func(s *story, _ *reported) {
		s.till = append(s.till, record.Event{Kind: record.Unlisted, Count: 1e6})
	}},
	{"an informed till waits for what was confirmed", ReceiptsSettle, func(s *story, _ *reported) { nth(s.till, record.Sampled, 1).Fate = record.Waiting }},
	{"a till turns an honest receipt away", NeverPaysTwice, func(s *story, _ *reported) { s.secondReceipt(record.TurnedAway) }},
	{"a till is told that it was not paid", NeverPaysTwice, func(s *story, _ *reported) { s.secondReceipt(record.Rejected) }},
}

// emptyAfter sets a clock that was right, and then has its device say that it can pay nothing.
func emptyAfter(settings ...time.Duration) []record.Event {
	events := []record.Event{{Kind: record.ClockSet}}
	for _, ahead := range settings {
		events = append(events, record.Event{Kind: record.ClockSet, At: sec(251), Ahead: ahead})
	}
	return append(events, record.Event{Kind: record.Looked, At: sec(252)})
}

func TestAGrantMaySeemOverWhileTheClockIsAhead(t *testing.T) {
	s := honestStory()
	s.phone = append(s.phone, emptyAfter(sec(100))...)
	if broken := s.check(t).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

// payLateAfter sets the tablet's clock, and then has it pay from a grant that has expired.
func (s *story) payLateAfter(settings ...time.Duration) {
	nth(s.tablet, record.Saved, 0).At = sec(110)
	set := []record.Event{{Kind: record.ClockSet}}
	for _, ahead := range settings {
		set = append(set, record.Event{Kind: record.ClockSet, At: sec(50), Ahead: ahead})
	}
	s.tablet = slices.Insert(s.tablet, slices.IndexFunc(s.tablet, func(e record.Event) bool { return e.Kind == record.Saved }), set...)
}

func TestAGrantMaySeemLiveWhileTheClockIsBehind(t *testing.T) {
	s := honestStory()
	s.payLateAfter(-sec(20))
	if broken := s.check(t).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

// secondReceipt takes the phone's second payment out of the till's sum, and lists its fate if one is given.
func (s *story) secondReceipt(fate ...record.Fate) {
	*nth(s.till, record.Credited, 0) = record.Event{Kind: record.Credited, Count: 1, Digest: record.ReceiptDigest(1, 1, shop, 10)}
	for _, f := range fate {
		s.till = append(s.till, record.Event{Kind: record.Listed, Payer: 1, Seq: 2, Amount: 20, Fate: f})
	}
}

func TestALostTillsReceiptNeedNotSettle(t *testing.T) {
	s := honestStory()
	s.secondReceipt(record.Waiting)
	s.till = append(s.till, record.Event{Kind: record.Lost})
	if broken := s.check(t).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

func TestWithThePayersRecordMissingTheTillAndTheHistoryAreStillJudged(t *testing.T) {
	withoutPayer := func() *story {
		s := honestStory()
		s.phone, s.tablet = []record.Event{{Kind: record.Missing, Seq: 2}}, []record.Event{{Kind: record.Missing}}
		return s
	}
	if broken := withoutPayer().check(t).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
	for promise, doctor := range map[Promise]func(*story, *reported){
		ReceiptsSettle:  func(s *story, _ *reported) { s.secondReceipt(record.Waiting) },
		ConfirmedIsPaid: func(s *story, _ *reported) { nth(s.till, record.Credited, 0).Digest++ },
		ExactlyOnce:     func(_ *story, n *reported) { n.history = slices.Insert(n.history, 1, n.history[0]) },
		NoGaps:          func(_ *story, n *reported) { n.history = n.history[1:] },
		WithinLimit:     func(_ *story, n *reported) { n.history[3].Amount = 111 },
		RightBalances:   func(_ *story, n *reported) { n.accounts[payer].Balance++ },
	} {
		s := withoutPayer()
		doctor(s, s.nodes[1])
		if broken := s.check(t).Broken; !slices.ContainsFunc(broken, func(b Breach) bool { return b.Promise == promise }) {
			t.Errorf("want %s broken, got %v", promise, broken)
		}
	}
}

func TestAPayerWhoseRecordIsMissingIsHonestUnlessTheWorkloadRestoresIt(t *testing.T) {
	for name, doctor := range map[string]func(*story){
		"turned away": func(s *story) { s.secondReceipt(record.TurnedAway) },
		"rejected":    func(s *story) { s.secondReceipt(record.Rejected) },
		"barred":      func(s *story) { s.nodes[1].accounts[payer].Devices[0].Barred = protocol.Forked },
	} {
		for _, restored := range []bool{false, true} {
			s := honestStory()
			s.phone, s.tablet = []record.Event{{Kind: record.Missing, Seq: 2}}, []record.Event{{Kind: record.Missing}}
			if restored {
				s.phone = append(s.phone, record.Event{Kind: record.Restored})
			}
			doctor(s)
			if broken := s.check(t).Broken; (len(broken) == 0) != restored {
				t.Errorf("%s, restored %v: broken %v", name, restored, broken)
			}
		}
	}
}

// Only the second node is doctored, so these also show that no node is taken on trust.
func TestEachDoctoredRecordIsCaught(t *testing.T) {
	for _, d := range doctorings {
		t.Run(d.name, func(t *testing.T) {
			s := honestStory()
			d.doctor(s, s.nodes[1])
			broken := s.check(t).Broken
			if !slices.ContainsFunc(broken, func(b Breach) bool { return b.Promise == d.breaks }) {
				t.Fatalf("want %s broken, got %v", d.breaks, broken)
			}
		})
	}
}

func TestTheCheckerDoesItsOwnArithmetic(t *testing.T) {
	deps, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for dep := range strings.FieldsSeq(string(deps)) {
		// The codec comes with package protocol, whose public formats it reads. It has no rule of money.
		if _, pkg, ours := strings.Cut(dep, "tallyline/internal/"); ours && pkg != "platform/codec" {
			t.Errorf("the checker depends on %s", dep)
		}
	}
}

// The tablet asks at 2 s and hears at 32 s. Grants live for 100 s.
func TestASlowClockThatIsPutRightMayPayUntilTheLedgersExpiryAndNoLonger(t *testing.T) {
	slow := -sec(1e9)
	for name, c := range map[string]struct {
		clock         []time.Duration // at the request, and then as it is set after the answer
		expires, pays int
		late          bool
	}{
		"before the ledger's expiry":            {[]time.Duration{slow, 0}, 122, 121, false},
		"set further back on the way":           {[]time.Duration{slow, 2 * slow, 0}, 122, 121, false},
		"after the ledger's expiry":             {[]time.Duration{slow, 0}, 122, 124, true},
		"only the answer was slow":              {[]time.Duration{slow, 0}, 102, 104, true},
		"an expiry over a lifetime away":        {[]time.Duration{slow, 0}, 200, 134, true},
		"a clock that was never set":            {[]time.Duration{slow}, 122, 104, true},
		"a clock that was right at the request": {[]time.Duration{0, slow, 0}, 122, 104, true},
	} {
		s := honestStory()
		answer, saved := nth(s.tablet, record.Answered, 0), nth(s.tablet, record.Saved, 0)
		answer.At, answer.Left, nth(s.tablet, record.Done, 0).At, saved.At = sec(32), sec(c.expires-32), sec(32), sec(c.pays)
		for _, ahead := range c.clock[1:] {
			at := slices.IndexFunc(s.tablet, func(e record.Event) bool { return e.Kind == record.Saved })
			s.tablet = slices.Insert(s.tablet, at, record.Event{Kind: record.ClockSet, At: sec(50), Ahead: ahead})
		}
		s.tablet = slices.Insert(s.tablet, 0, record.Event{Kind: record.ClockSet, Ahead: c.clock[0]})
		broken := s.check(t).Broken
		if c.late && (len(broken) != 1 || broken[0].Promise != RefusesExpired) || !c.late && len(broken) > 0 {
			t.Errorf("%s: %v", name, broken)
		}
	}
}

// A committee whose clock is ahead gives an expiry that is over a lifetime away.
func TestASlowClockMayPayUntilTheExpiryOfACommitteeThatIsAheadByTheSkew(t *testing.T) {
	for _, c := range []struct{ left, pays, broken int }{{110, 141, 0}, {110, 144, 1}, {200, 144, 1}} {
		s := honestStory()
		s.skew = sec(10)
		answer := nth(s.tablet, record.Answered, 0)
		answer.At, answer.Left, nth(s.tablet, record.Done, 0).At, nth(s.tablet, record.Saved, 0).At = sec(32), sec(c.left), sec(32), sec(c.pays)
		at := slices.IndexFunc(s.tablet, func(e record.Event) bool { return e.Kind == record.Saved })
		s.tablet = slices.Insert(s.tablet, at, record.Event{Kind: record.ClockSet, At: sec(50)})
		s.tablet = slices.Insert(s.tablet, 0, record.Event{Kind: record.ClockSet, Ahead: -sec(1e9)})
		if broken := s.check(t).Broken; len(broken) != c.broken || c.broken > 0 && broken[0].Promise != RefusesExpired {
			t.Errorf("%+v: got %v", c, broken)
		}
	}
}

// The ledger's expiry is recorded by this machine's clock, so it has any skew in it already.
func TestSkewDoesNotLetASlowClockPayPastTheLedgersExpiry(t *testing.T) {
	s := honestStory()
	s.skew = sec(10)
	answer := nth(s.tablet, record.Answered, 0)
	answer.At, answer.Left, nth(s.tablet, record.Done, 0).At, nth(s.tablet, record.Saved, 0).At = sec(32), sec(90), sec(32), sec(124)
	at := slices.IndexFunc(s.tablet, func(e record.Event) bool { return e.Kind == record.Saved })
	s.tablet = slices.Insert(s.tablet, at, record.Event{Kind: record.ClockSet, At: sec(50)})
	s.tablet = slices.Insert(s.tablet, 0, record.Event{Kind: record.ClockSet, Ahead: -sec(1e9)})
	if broken := s.check(t).Broken; len(broken) != 1 || broken[0].Promise != RefusesExpired {
		t.Errorf("got %v", broken)
	}
}

func TestAReadIsHeldOnlyToRefillsThatTheDeviceTook(t *testing.T) {
	for name, c := range map[string]struct {
		ending record.Event
		height uint64
		wrong  bool
	}{
		"the answer was taken":            {record.Event{Kind: record.Done}, 4, true},
		"signal ended first":              {record.Event{Kind: record.Unheard}, 4, false},
		"it is older than the last taken": {record.Event{Kind: record.Unheard}, 3, true},
	} {
		s := honestStory()
		s.till = append(s.till, synced(7, record.Event{Request: 3, Height: 5})[:3]...)
		s.till = append(s.till, c.ending, read(30, c.height, 3, 2))
		if broken := s.check(t).Broken; len(broken) > 0 != c.wrong || c.wrong && broken[0].Promise != TrueNews {
			t.Errorf("%s: %v", name, broken)
		}
	}
}
