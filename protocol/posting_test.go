package protocol_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/protocol"
)

// Account 1 pays account 2, and pays account 3, which is not open yet.
var (
	refund    = Entry{To: 2, Amount: 150, Time: 77, Ref: "eggs", Refund: SpendID{9, 4}}
	tooEarly  = Entry{To: 3, Amount: 1, Time: 78}
	run       = Posting{Height: 4, Time: 5000, Account: 1, Command: 6, Accounts: 3, Run: NewSegment(7, 3, Hash{}, []Entry{refund, tooEarly})}
	advance   = Posting{Height: 5, Time: 6000, Kind: MovedByAdvance, To: 1, Amount: 20}
	repayment = Posting{Height: 6, Time: 7000, Kind: MovedByRepayment, Account: 1, Amount: 15}

	lines = []Line{
		{Kind: MovedBySpend, From: 1, To: 2, Amount: 150, Device: 7, Seq: 3, Time: 77, Ref: "eggs", Refund: SpendID{9, 4}, Height: 4, Confirmed: 5000},
		{Kind: MovedBySpend, From: 1, To: 3, Amount: 1, Device: 7, Seq: 4, Time: 78, Height: 4, Confirmed: 5000},
		{Kind: MovedByBounce, From: 3, To: 1, Amount: 1, Device: 7, Seq: 4, Time: 78, Height: 4, Confirmed: 5000},
		{Kind: MovedByAdvance, From: Reserve, To: 1, Amount: 20, Time: 6, Height: 5, Confirmed: 6000},
		{Kind: MovedByRepayment, From: 1, To: Reserve, Amount: 15, Time: 7, Height: 6, Confirmed: 7000},
	}
)

func TestAJournalGivesEveryMovementOfMoneyAndStopsAtDamage(t *testing.T) {
	journal := Journal{Postings: repayment.Append(advance.Append(run.Append(nil)))}
	var postings []Posting
	var got []Line
	for p, err := range journal.All() {
		require.NoError(t, err)
		postings, got = append(postings, p), slices.AppendSeq(got, p.Lines())
	}
	require.Equal(t, []Posting{run, advance, repayment}, postings)
	require.Equal(t, lines, got)

	journal.Postings = journal.Postings[:len(journal.Postings)-1]
	var codes []Code
	for _, err := range journal.All() {
		codes = append(codes, CodeOf(err))
	}
	require.Equal(t, []Code{OK, OK, Malformed}, codes)
}

func TestAReaderMayStopAtAnyLine(t *testing.T) {
	for _, last := range lines[:3] {
		for p := range (&Journal{Postings: advance.Append(run.Append(nil))}).All() {
			for line := range p.Lines() {
				if line == last {
					break
				}
			}
			break
		}
	}
}

func TestALineIsInTheStatementsOfItsPayerAndOfAPayeeThatWasOpen(t *testing.T) {
	for i, want := range [][]AccountID{{1, 2}, {1}, {1}, {Reserve, 1}, {Reserve, 1}} {
		p := []Posting{run, run, run, advance, repayment}[i]
		shown := slices.DeleteFunc([]AccountID{Reserve, 1, 2, 3}, func(a AccountID) bool { return !p.Shows(&lines[i], a) })
		require.Equal(t, want, shown, "line %d", i)
	}
}

func FuzzPosting(f *testing.F) {
	for _, p := range []Posting{run, repayment} {
		f.Add(p.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		p, rest, err := ReadPosting(b)
		if err != nil {
			return
		}
		_ = slices.Collect(p.Lines())
		if again := append(p.Append(nil), rest...); !bytes.Equal(again, b) {
			t.Fatalf("%x was accepted, but its encoding is %x", b, again)
		}
	})
}
