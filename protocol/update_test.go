package protocol_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// sampleUpdate returns a query and its update, signed by some nodes.
func sampleUpdate(nodes ...int) (*Query, *Update, *Answer) {
	q := &Query{Kind: QueryUpdate, Height: 9, Account: 2, Limit: 5, Newest: true, Key: fixture.Public("phone"), Node: coop.Charter.Nodes[0].Key, Time: fixture.Founded,
		Spends: []SpendID{{7, 3}, {7, 4}, {7, 5}, {900_000, 1}, {3, 1}}}
	paid, made := Line{Kind: MovedBySpend, From: 1, To: 2, Amount: 5, Device: 7, Seq: 3, Time: 1000, Ref: "eggs", Height: 8, Confirmed: 1_002_000}, Line{From: 2, To: 1}
	view := View{
		Account:   &AccountView{Account: 2, Height: 9, Balance: -5},
		Statement: &Statement{Entries: []Line{paid, {Kind: MovedByAdvance, To: 2, Amount: 9, Time: 1010, Height: 7}}},
		Spends:    []SpendView{{Confirmed: true, Line: &paid}, {Confirmed: true, Bounced: true}, {}, {Confirmed: true, Line: &made}, {Confirmed: true}},
		Rush:      true,
		Names:     Names{1: "Mill", 0: "Reserve"},
		Stopped:   Stopped{Barred: []DeviceID{7}, Lost: []DeviceID{3, 900_000}},
	}
	u := view.Update()
	signed := &Answer{Body: u.Encode()}
	for _, i := range nodes {
		signed.Votes = append(signed.Votes, Vote{Node: i, Signature: q.AnswerMessage(coop.Ledger, signed.Body).Sign(fixture.NodeKey(0, i))})
	}
	return q, u, signed
}

func TestAnUpdateCreditsOnlyWhatPaidTheAccount(t *testing.T) {
	q, u, signed := sampleUpdate(0, 3, 6)
	require.Equal(t, []Fate{Credited, Elsewhere, Unconfirmed, Elsewhere, Elsewhere}, u.Fates)
	require.Equal(t, u, fixture.Must(coop.Roster.VerifyUpdate(q, signed.Encode())))
}

func TestAnUpdateCountsOnlyIfMoreThanFNodesSignedItForThisQuery(t *testing.T) {
	for name, spoil := range map[string]func(*Query, *Answer){
		"two nodes":                      func(_ *Query, s *Answer) { s.Votes = s.Votes[:2] },
		"one node twice":                 func(_ *Query, s *Answer) { s.Votes[1] = s.Votes[0] },
		"no such node":                   func(_ *Query, s *Answer) { s.Votes[2].Node = 7 },
		"another body":                   func(_ *Query, s *Answer) { s.Body = bytes.Replace(s.Body, []byte("Mill"), []byte("Hill"), 1) },
		"another node's query":           func(q *Query, _ *Answer) { q.Node[0]++ },
		"the node that was asked, alone": func(q *Query, s *Answer) { s.Votes = s.Votes[:1] },
		"other spends":                   func(q *Query, _ *Answer) { q.Spends[0].Seq++ },
	} {
		q, _, signed := sampleUpdate(0, 3, 6)
		spoil(q, signed)
		_, err := coop.Roster.VerifyUpdate(q, signed.Encode())
		require.Error(t, err, name)
	}
}

func TestOneNodesWordIsTakenOnlyFromTheNodeThatWasAskedForIt(t *testing.T) {
	q := &Query{Node: coop.Charter.Nodes[2].Key, Alone: true}
	for node, want := range map[int]Code{2: OK, 3: BadProof} {
		a := &Answer{Votes: []Vote{{Node: node, Signature: q.AnswerMessage(coop.Ledger, nil).Sign(fixture.NodeKey(0, node))}}}
		fixture.WantCode(t, errOf(coop.Roster.VerifyAnswer(q, a.Encode())), want)
	}
}

// Honest nodes sign an update at whichever height a peer asks them to.
func TestAnUpdateFromBeforeTheHeightAskedForIsRefused(t *testing.T) {
	q, _, signed := sampleUpdate()
	q.Height++
	for i := range 3 {
		signed.Votes = append(signed.Votes, Vote{Node: i, Signature: q.AnswerMessage(coop.Ledger, signed.Body).Sign(fixture.NodeKey(0, i))})
	}
	_, err := coop.Roster.VerifyUpdate(q, signed.Encode())
	fixture.WantCode(t, err, Malformed)
}

func FuzzAnswer(f *testing.F) {
	_, _, signed := sampleUpdate(0, 1, 2)
	f.Add(signed.Encode())
	f.Add(goldenVectors(f)["answer"])
	f.Fuzz(func(t *testing.T, b []byte) {
		if signed, err := DecodeAnswer(b); err == nil {
			require.Equal(t, b, signed.Encode())
			_, _ = signed.Update()
			_, _ = signed.View()
		}
	})
}

func TestThePaidDigestCoversEveryPartOfEverySpend(t *testing.T) {
	digest := func(first Line) Hash {
		spends := []SpendView{{Line: &first}, {Line: &Line{To: 2, Amount: 1}}}
		return (&View{Account: &AccountView{Account: 2}, Spends: spends}).Update().Paid
	}
	seen := map[Hash]bool{}
	for _, line := range []Line{{}, {From: 1}, {Amount: 1}, {Time: 1}, {Ref: "x"}, {Refund: SpendID{1, 1}}, {GrantedAt: 1}, {Extension: required}} {
		line.To = 2
		seen[digest(line)] = true
	}
	require.Len(t, seen, 8)
}

func TestAnUpdateThatIsOutOfBoundsIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Update){
		"too few fates":   func(u *Update) { u.Fates = u.Fates[1:] },
		"too many fates":  func(u *Update) { u.Fates = make([]Fate, MaxUpdateSpends+1) },
		"a nameless line": func(u *Update) { u.News[0].Kind = "" },
	} {
		q, u, signed := sampleUpdate(0, 1, 2)
		spoil(u)
		signed.Body = u.Encode()
		for i := range signed.Votes {
			signed.Votes[i].Signature = q.AnswerMessage(coop.Ledger, signed.Body).Sign(fixture.NodeKey(0, i))
		}
		_, err := coop.Roster.VerifyUpdate(q, signed.Encode())
		require.Error(t, err, name)
	}
}

// BenchmarkAnUpdatesBody is what each of three nodes does for a device after a burst: 500 receipts, and 200 named lines.
func BenchmarkAnUpdatesBody(b *testing.B) {
	view := &View{Account: &AccountView{Account: 2, Devices: make([]DeviceView, 4)}, Statement: new(Statement), Names: Names{}}
	for i := range 500 {
		e := Entry{To: 2, Amount: Amount(1 + i), Time: 1_800_000_000, Ref: "till-12345-eKq3x9TbwB7K"}
		if i%2 == 0 {
			e.Ref, e.GrantedAt = "", fixture.Founded
		}
		line := e.Line(AccountID(i*599%50_000), SpendID{DeviceID(i * 400), uint64(i)})
		if view.Spends = append(view.Spends, SpendView{Confirmed: true, Line: &line}); i < 200 {
			view.Statement.Entries, view.Names[line.From] = append(view.Statement.Entries, line), "Ada Lindqvist"
		}
	}
	for _, kind := range []QueryKind{QueryUpdate, QueryStatement} {
		b.Run(string(kind), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				(&Query{Kind: kind}).Body(view)
			}
		})
		view.Account, view.Spends = nil, nil
	}
}
