package history

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	folder   = "/history"
	accounts = 8
	// apart spreads the model's accounts, so that some share a group and some do not.
	apart = 21
)

func openIndex(t testing.TB, fsys disk.FS, generation int) *Index {
	t.Helper()
	x, err := Open(fsys, folder, generation, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return x
}

// A model is a made-up history, with every statement written out the plain way.
type model struct {
	blocks     [][]protocol.Posting // from height 1
	statements map[protocol.AccountID][]protocol.Line
	tips       map[protocol.DeviceID]uint64
}

func newModel(rng *rand.Rand, heights uint64) *model {
	m := &model{statements: map[protocol.AccountID][]protocol.Line{}, tips: map[protocol.DeviceID]uint64{}}
	for height := uint64(1); height <= heights; height++ {
		// Accounts are opened as time goes by, so some spends bounce off ids that later exist.
		opened := protocol.AccountID(3 + (accounts-3)*height/heights)
		var postings []protocol.Posting
		for range rng.IntN(4) {
			p := protocol.Posting{Height: height, Time: protocol.Time(height * 1000), Account: apart * (1 + protocol.AccountID(rng.Uint32N(uint32(opened-1))))}
			if rng.IntN(6) == 0 {
				m.lend(&p, protocol.Amount(rng.IntN(2)*10-5))
			} else {
				p.Accounts = apart * opened
				m.spend(&p, rng)
			}
			postings = append(postings, p)
		}
		m.blocks = append(m.blocks, postings)
	}
	return m
}

func (m *model) show(line protocol.Line, to ...protocol.AccountID) {
	for _, account := range slices.Compact(to) {
		m.statements[account] = append(m.statements[account], line)
	}
}

func (m *model) lend(p *protocol.Posting, amount protocol.Amount) {
	line := protocol.Line{Kind: protocol.MovedByAdvance, To: p.Account, Amount: amount, Time: int64(p.Height), Height: p.Height, Confirmed: p.Time}
	if amount < 0 {
		line.Kind, line.From, line.To, line.Amount = protocol.MovedByRepayment, p.Account, protocol.Reserve, -amount
	}
	m.show(line, p.Account, protocol.Reserve)
	p.Kind, p.Account, p.To, p.Amount = line.Kind, line.From, line.To, line.Amount
}

func (m *model) spend(p *protocol.Posting, rng *rand.Rand) {
	device := protocol.DeviceID(2*uint32(p.Account) + rng.Uint32N(2))
	entries := make([]protocol.Entry, 1+rng.IntN(8))
	first := m.tips[device] + 1
	for i := range entries {
		m.tips[device]++
		e := protocol.Entry{To: apart * protocol.AccountID(rng.IntN(accounts+1)), Amount: protocol.Amount(1 + rng.IntN(999)), Time: rng.Int64N(99), Ref: "eggs"[:rng.IntN(2)*4]}
		line := protocol.Line{Kind: protocol.MovedBySpend, From: p.Account, To: e.To, Amount: e.Amount, Device: device, Seq: m.tips[device], Time: e.Time, Ref: e.Ref, Height: p.Height, Confirmed: p.Time}
		if entries[i] = e; e.To < p.Accounts {
			m.show(line, p.Account, e.To)
			continue
		}
		m.show(line, p.Account)
		line.Kind, line.From, line.To = protocol.MovedByBounce, e.To, p.Account
		m.show(line, p.Account)
	}
	p.Run = protocol.NewSegment(device, first, protocol.Hash{}, entries)
}

func (m *model) addTo(x *Index, heights int) error {
	for i, postings := range m.blocks[:heights] {
		if err := x.Add(uint64(i+1), postings); err != nil {
			return err
		}
	}
	return nil
}

func (m *model) statement(q protocol.Query) []protocol.Line {
	lines := slices.DeleteFunc(slices.Clone(m.statements[q.Account]), func(l protocol.Line) bool { return l.Height > q.Height })
	if q.Newest {
		slices.Reverse(lines)
	}
	return lines
}

// readStatement asks each index in turn for the next page, as a client that changes nodes would.
func readStatement(q protocol.Query, indexes ...*Index) (lines []protocol.Line, err error) {
	for i := 0; ; i++ {
		page, err := indexes[i%len(indexes)].Statement(context.Background(), &q)
		if err != nil {
			return nil, err
		}
		if lines = append(lines, page.Entries...); page.Next == nil {
			return lines, nil
		}
		if len(page.Entries) != q.PageSize() {
			return nil, errors.New("a page before the last is not full")
		}
		q.Cursor = page.Next
	}
}

func TestStatementsAreRightAtAnyHeightAndCursorsWorkOnEveryNode(t *testing.T) {
	const heights = 200
	rng := rand.New(rand.NewPCG(3, 4))
	m := newModel(rng, heights)
	var indexes []*Index
	for _, generation := range []int{1, 40, DefaultGeneration} {
		x := openIndex(t, vfs.NewMem(), generation)
		defer x.Close()
		go func() { _ = m.addTo(x, heights) }() // Reads must wait for their height, and ignore later ones.
		indexes = append(indexes, x)
	}
	for i := range uint64(1000) {
		q := protocol.Query{Height: min(i, rng.Uint64N(heights+1)), Account: apart * protocol.AccountID(rng.IntN(accounts+1)), Limit: rng.IntN(30), Newest: i%2 == 0}
		got, err := readStatement(q, indexes...)
		require.NoError(t, err)
		if want := m.statement(q); !slices.Equal(got, want) {
			t.Fatalf("%+v:\ngot  %v\nwant %v", q, got, want)
		}
	}
}

func TestASpendIsShownOnlyToItsPayerAndPayeeAndOnlyFromItsHeight(t *testing.T) {
	m := newModel(rand.New(rand.NewPCG(5, 6)), 40)
	x := openIndex(t, vfs.NewMem(), 40)
	defer x.Close()
	require.NoError(t, m.addTo(x, 40))
	for device, tip := range m.tips {
		for account := range protocol.AccountID(accounts) {
			for _, height := range []uint64{25, 40} {
				q := protocol.Query{Height: height, Account: apart * account}
				for seq := range tip + 2 {
					q.Spends = append(q.Spends, protocol.SpendID{Device: device, Seq: seq})
				}
				views := slices.Repeat([]protocol.SpendView{{Confirmed: true}}, len(q.Spends))
				for i := range views {
					views[i].SpendID = q.Spends[i]
				}
				require.NoError(t, x.Tell(t.Context(), &q, views))
				checkSpends(t, views, m.statement(q))
			}
		}
	}
}

func checkSpends(t *testing.T, views []protocol.SpendView, statement []protocol.Line) {
	t.Helper()
	for _, view := range views {
		var want *protocol.Line
		if i := slices.IndexFunc(statement, func(l protocol.Line) bool { return l.Device == view.Device && l.Seq == view.Seq }); i >= 0 {
			want = &statement[i]
		}
		if slices.ContainsFunc(statement, func(l protocol.Line) bool {
			return l.Kind == protocol.MovedByBounce && l.Device == view.Device && l.Seq == view.Seq
		}) {
			require.True(t, view.Bounced, "spend %v", view.SpendID)
			want = nil
		}
		if !reflect.DeepEqual(view.Line, want) || want != nil && view.Bounced {
			t.Fatalf("spend %v: got %v, want %v", view.SpendID, view.Line, want)
		}
	}
}

func TestTheJournalHasEveryPostingOnceOverSeveralPages(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), DefaultGeneration)
	defer x.Close()
	traffic := newTraffic(1, 1000, 500)
	var want []protocol.Posting
	for height := uint64(1); height <= 21; height++ {
		postings := traffic.block(height, 100)
		require.NoError(t, x.Add(height, postings))
		if height <= 20 {
			want = append(want, postings...)
		}
	}
	var got []protocol.Posting
	pages := 0
	for q := (protocol.Query{Height: 20}); pages == 0 || q.Cursor != nil; pages++ {
		page, err := x.Journal(t.Context(), &q)
		require.NoError(t, err)
		for p, err := range page.All() {
			require.NoError(t, err)
			got = append(got, p)
		}
		q.Cursor = page.Next
	}
	if pages < 2 || !reflect.DeepEqual(got, want) {
		t.Fatalf("%d postings on %d pages, want %d", len(got), pages, len(want))
	}
}

func TestAForgedCursorIsRefusedOrHarmless(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 10)
	defer x.Close()
	require.NoError(t, newModel(rand.New(rand.NewPCG(7, 8)), 20).addTo(x, 20))
	for _, forged := range [][]byte{{1}, cursor{}.encode(), cursor{1<<64 - 1, 0}.encode(), cursor{1 << 62, 1}.encode(), cursor{1, 1<<32 - 1}.encode()} {
		for _, newest := range []bool{false, true} {
			q := &protocol.Query{Height: 20, Account: 1<<32 - 1, Cursor: forged, Newest: newest}
			_, statementErr := x.Statement(t.Context(), q)
			_, journalErr := x.Journal(t.Context(), q)
			if code := protocol.CodeOf(errors.Join(statementErr, journalErr)); code != protocol.OK && code != protocol.Malformed || x.Err() != nil {
				t.Errorf("cursor %x: %v, %v", forged, statementErr, journalErr)
			}
		}
	}
}

func TestInspectFindsAMissingListRow(t *testing.T) {
	mem := vfs.NewMem()
	x := openIndex(t, mem, 40)
	require.NoError(t, newModel(rand.New(rand.NewPCG(9, 10)), 60).addTo(x, 60))
	require.NoError(t, errors.Join(x.Flush(), x.Close()))
	if height, _, err := Inspect(mem, folder, 99); height != 60 || err != nil {
		t.Fatalf("a good index: height %d, %v", height, err)
	}
	x = openIndex(t, mem, 40)
	require.NoError(t, errors.Join(x.db.Delete(listKey(0, 0), pebble.NoSync), x.Flush(), x.Close()))
	if _, _, err := Inspect(mem, folder, 99); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v, want ErrDamaged", err)
	}
}

func TestAnIndexWhoseManifestIsCutShortComesBackRight(t *testing.T) {
	m, mem := newModel(rand.New(rand.NewPCG(11, 12)), 20), vfs.NewCrashableMem()
	for _, heights := range []int{10, 15} {
		x := openIndex(t, mem, 40)
		require.NoError(t, errors.Join(m.addTo(x, heights), x.Flush(), x.Close()))
	}
	described, err := pebble.Peek(folder, mem)
	require.NoError(t, err)
	manifest, err := disk.Read(mem, described.ManifestFilename)
	require.NoError(t, err)
	for length := 0; length < len(manifest); length += 8 {
		cut := mem.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, disk.Replace(cut, described.ManifestFilename, func(w io.Writer) error {
			_, err := w.Write(manifest[:length])
			return err
		}))
		x := openIndex(t, cut, 40)
		require.NoError(t, errors.Join(m.addTo(x, 20), x.Flush(), x.db.Compact(t.Context(), []byte{0}, []byte{255}, false), x.Close()))
		height, _, err := Inspect(cut, folder, 99)
		require.NoError(t, err, length)
		require.EqualValues(t, 20, height, length)
	}
}

func FuzzNoQueryDamagesTheIndex(f *testing.F) {
	x := openIndex(f, vfs.NewMem(), 10)
	f.Cleanup(func() { x.Close() })
	require.NoError(f, newModel(rand.New(rand.NewPCG(7, 8)), 20).addTo(x, 20))
	f.Add(cursor{3, 1}.encode(), uint32(apart), uint64(2), uint8(20), true)
	f.Fuzz(func(t *testing.T, from []byte, id uint32, seq uint64, height uint8, newest bool) {
		q := &protocol.Query{
			Height: uint64(height % 21), Account: protocol.AccountID(id), Cursor: from, Newest: newest, Limit: 5,
			Spends: []protocol.SpendID{{Device: protocol.DeviceID(id), Seq: seq}},
		}
		_, statementErr := x.Statement(t.Context(), q)
		_, journalErr := x.Journal(t.Context(), q)
		spendsErr := x.Tell(t.Context(), q, make([]protocol.SpendView, len(q.Spends)))
		if err := errors.Join(spendsErr, statementErr, journalErr); err != nil && protocol.CodeOf(err) != protocol.Malformed || x.Err() != nil {
			t.Error(err, x.Err())
		}
	})
}
