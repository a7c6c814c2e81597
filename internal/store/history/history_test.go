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
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	folder   = "/history"
	accounts = 8
	// apart spreads the model's accounts, so that some share a group and some do not.
	apart = 21
)

func openIndex(t testing.TB, fsys disk.FS, generation int) *Index {
	return new(model).open(t, fsys, generation)
}

func (m *model) open(t testing.TB, fsys disk.FS, generation int) *Index {
	t.Helper()
	x, err := Open(fsys, folder, m, generation, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return x
}

// blockOf returns a block whose commands hold some postings' entries, but for every third, which is sealed.
func blockOf(height uint64, postings []protocol.Posting, sealing bool) *protocol.Block {
	b := &protocol.Block{Height: height}
	for i, p := range postings {
		command := slices.Concat(make([]byte, 70), p.Run.Data, make([]byte, 90))
		if sealing && i%3 == 2 {
			slices.Reverse(command)
		}
		b.Commands = append(b.Commands, command)
	}
	return b
}

// ReadPart makes a model its own archive.
func (m *model) ReadPart(p archive.Part) ([]byte, error) {
	data := blockOf(p.Height, m.blocks[p.Height-1], true).Encode()[p.Offset:][:p.Size]
	if disk.Checksum(data) != p.Checksum {
		return nil, archive.ErrOtherPart
	}
	return data, nil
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
		for command := range rng.IntN(4) {
			p := protocol.Posting{Height: height, Time: protocol.Time(height * 1000), Account: apart * (1 + protocol.AccountID(rng.Uint32N(uint32(opened-1))))}
			if rng.IntN(6) == 0 {
				m.lend(&p, protocol.Amount(rng.IntN(2)*10-5))
			} else {
				p.Accounts, p.Command = apart*opened, command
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
	if rng.IntN(20) == 0 {
		entries = make([]protocol.Entry, 200)
	}
	first := m.tips[device] + 1
	for i := range entries {
		m.tips[device]++
		e := protocol.Entry{To: apart * protocol.AccountID(rng.IntN(accounts+1)), Amount: protocol.Amount(1 + rng.IntN(999)), Time: rng.Int64N(99), Ref: "eggs"[:rng.IntN(2)*4]}
		switch rng.IntN(12) {
		case 0:
			e.Refund = protocol.SpendID{Device: 1, Seq: 2}
		case 1:
			e.Extension = protocol.Extension("").With(1, []byte("later"))
		case 2:
			e.To, e.Amount, e.Time = 1<<32-1-protocol.AccountID(rng.IntN(2)*100), protocol.MaxAmount, 1<<40
		case 3, 4, 5, 6:
			e.GrantedAt = protocol.Time(1000 + rng.IntN(2))
		}
		line := protocol.Line{Refund: e.Refund, Extension: e.Extension, GrantedAt: e.GrantedAt, Kind: protocol.MovedBySpend, From: p.Account, To: e.To, Amount: e.Amount, Device: device, Seq: m.tips[device], Time: e.Time, Ref: e.Ref, Height: p.Height, Confirmed: p.Time}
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
		if err := x.Add(blockOf(uint64(i+1), postings, true), postings); err != nil {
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
	for _, generation := range []int{1, 40, 1500, DefaultGeneration} {
		x := m.open(t, vfs.NewMem(), generation)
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

func TestTheNewestLinesCanBeAskedForBetweenAnyTwoHeights(t *testing.T) {
	const heights = 200
	rng := rand.New(rand.NewPCG(13, 14))
	m := newModel(rng, heights)
	for _, generation := range []int{1, 40, 1500, DefaultGeneration} {
		x := m.open(t, vfs.NewMem(), generation)
		defer x.Close()
		require.NoError(t, m.addTo(x, heights))
		for range 200 {
			top := rng.Uint64N(heights + 50)
			q := protocol.Query{Height: heights - rng.Uint64N(20), Account: apart * protocol.AccountID(rng.IntN(accounts)), Limit: 20, Newest: true}
			q.Cursor, q.Since = protocol.CursorAt(top), rng.Uint64N(top+1)
			got, err := readStatement(q, x)
			require.NoError(t, err)
			want := slices.DeleteFunc(m.statement(q), func(l protocol.Line) bool { return l.Height <= q.Since || l.Height > top })
			require.True(t, slices.Equal(got, want), "above %d, up to %d", q.Since, top)

			q.Newest, q.Since = false, 0
			all := m.statement(q)
			split := slices.IndexFunc(all, func(l protocol.Line) bool { return l.Height >= top })
			if split < 0 {
				continue
			}
			require.True(t, slices.Equal(fixture.Must(readStatement(q, x)), all[split:]), "from height %d", top)
			when := all[split].Confirmed
			split, q.Cursor = slices.IndexFunc(all, func(l protocol.Line) bool { return l.Confirmed == when }), protocol.CursorAtTime(when)
			require.True(t, slices.Equal(fixture.Must(readStatement(q, x)), all[split:]), "from time %d", when)
			q.Newest = true
			slices.Reverse(all[:split])
			require.True(t, slices.Equal(fixture.Must(readStatement(q, x)), all[:split]), "before time %d", when)
		}
	}
}

func TestASpendIsShownOnlyToItsPayerAndPayeeAndOnlyFromItsHeight(t *testing.T) {
	m := newModel(rand.New(rand.NewPCG(5, 6)), 40)
	for _, generation := range []int{1, 40, 500, DefaultGeneration} {
		x := m.open(t, vfs.NewMem(), generation)
		defer x.Close()
		require.NoError(t, m.addTo(x, 40))
		m.checkSpends(t, x, 25)
		m.checkSpends(t, x, 40)
	}
}

func TestAGenerationIsReadWhileItIsWrittenOut(t *testing.T) {
	m := newModel(rand.New(rand.NewPCG(15, 16)), 45)
	x := m.open(t, vfs.NewMem(), DefaultGeneration)
	defer x.Close()
	require.NoError(t, errors.Join(m.addTo(x, 15), x.Flush(), m.addTo(x, 30), x.Await(t.Context(), 30)))
	write := x.endGeneration()
	for _, step := range []func() error{func() error { return m.addTo(x, 45) }, write} {
		require.NoError(t, step())
		m.checkSpends(t, x, 45)
		for i := range 2 * accounts {
			q := protocol.Query{Height: 45, Account: apart * protocol.AccountID(i/2), Limit: 7, Newest: i%2 == 0}
			got, err := readStatement(q, x)
			require.NoError(t, err)
			require.True(t, slices.Equal(got, m.statement(q)), "account %d", q.Account)
		}
	}
}

// A page that was merely passed over would make a confirmed spend look unconfirmed.
func TestADamagedPageEndsTheIndexAndTellsNoFate(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 1)
	defer x.Close()
	run := protocol.NewSegment(7, 1, protocol.Hash{}, []protocol.Entry{{To: 2, Amount: 5, Ref: "eggs"}})
	require.NoError(t, errors.Join(x.Add(&protocol.Block{Height: 1}, []protocol.Posting{{Height: 1, Account: 1, Accounts: 3, Run: run}}), x.Flush()))
	_, err := x.pages.WriteAt([]byte("x"), x.written-1)
	require.NoError(t, err)
	q := &protocol.Query{Height: 1, Account: 2, Spends: []protocol.SpendID{{Device: 7, Seq: 1}}}
	require.ErrorIs(t, x.Tell(t.Context(), q, confirmed(q.Spends)), ErrDamaged)
	require.ErrorIs(t, x.Err(), ErrDamaged)
}

func (m *model) checkSpends(t *testing.T, x *Index, height uint64) {
	for account := range protocol.AccountID(accounts) {
		q := protocol.Query{Height: height, Account: apart * account}
		for device, tip := range m.tips {
			for seq := range tip + 2 {
				q.Spends = append(q.Spends, protocol.SpendID{Device: device, Seq: seq})
			}
		}
		views := confirmed(q.Spends)
		require.NoError(t, x.Tell(t.Context(), &q, views))
		checkSpends(t, views, m.statement(q))
	}
}

func confirmed(ids []protocol.SpendID) []protocol.SpendView {
	views := make([]protocol.SpendView, len(ids))
	for i, id := range ids {
		views[i] = protocol.SpendView{SpendID: id, Confirmed: true}
	}
	return views
}

func TestDevicesWithFarApartNumbersAreToldApartInLittleMemory(t *testing.T) {
	x, q := openIndex(t, vfs.NewMem(), DefaultGeneration), &protocol.Query{Height: 1, Account: 2}
	defer x.Close()
	var postings []protocol.Posting
	for i := range 2 * maxEarlierRuns {
		device, entries := protocol.DeviceID(7+i*deviceBuckets), []protocol.Entry{{To: 2, Amount: protocol.Amount(1 + i)}}
		postings = append(postings, protocol.Posting{Height: 1, Account: 1, Accounts: 3, Run: protocol.NewSegment(device, 1, protocol.Hash{}, entries)})
		q.Spends = append(q.Spends, protocol.SpendID{Device: device, Seq: 1})
	}
	views := confirmed(q.Spends)
	require.NoError(t, errors.Join(x.Add(&protocol.Block{Height: 1}, postings), x.Tell(t.Context(), q, views)))
	for i, view := range views {
		require.EqualValues(t, 1+i, view.Line.Amount)
	}
	require.Len(t, x.heads.latest.pages, 1)
}

func TestOnlyThePartiesToASpendAreToldOfItAndOnlyWithItsOwnHash(t *testing.T) {
	sale, tooEarly := protocol.Entry{To: 2, Amount: 5, Ref: "eggs"}, protocol.Entry{To: 300, Amount: 6}
	run := protocol.Posting{Height: 1, Account: 1, Accounts: 3, Run: protocol.NewSegment(7, 3, protocol.Hash{}, []protocol.Entry{sale, tooEarly})}
	x, line := openIndex(t, vfs.NewMem(), 40), run.SpendLine(3, &sale)
	defer x.Close()
	require.NoError(t, x.Add(&protocol.Block{Height: 1}, []protocol.Posting{run}))
	for range 2 { // in memory, and then on disk
		for name, c := range map[string]struct {
			asker   protocol.AccountID
			seq     uint64
			hashes  []protocol.ShortHash
			line    *protocol.Line
			bounced bool
		}{
			"the payer":                 {1, 3, nil, &line, false},
			"the payee":                 {2, 3, []protocol.ShortHash{sale.ShortHash()}, &line, false},
			"another entry's hash":      {2, 3, []protocol.ShortHash{tooEarly.ShortHash()}, nil, false},
			"the payer, with that hash": {1, 3, []protocol.ShortHash{tooEarly.ShortHash()}, nil, false},
			"a stranger":                {300, 3, nil, nil, false},
			"a bounce":                  {300, 4, nil, nil, true},
			"a stranger to a bounce":    {2, 4, nil, nil, false},
		} {
			q := &protocol.Query{Height: 1, Account: c.asker, Spends: []protocol.SpendID{{Device: 7, Seq: c.seq}}, ShortHashes: c.hashes}
			views := confirmed(q.Spends)
			require.NoError(t, x.Tell(t.Context(), q, views))
			require.Equal(t, []any{c.line, c.bounced}, []any{views[0].Line, views[0].Bounced}, name)
		}
		require.NoError(t, x.Flush())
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
		require.NoError(t, x.Add(&protocol.Block{Height: height}, postings))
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
	m := newModel(rand.New(rand.NewPCG(7, 8)), 20)
	x := m.open(t, vfs.NewMem(), 10)
	defer x.Close()
	require.NoError(t, m.addTo(x, 20))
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

func TestInspectFindsAMissingTable(t *testing.T) {
	m, mem := newModel(rand.New(rand.NewPCG(9, 10)), 60), vfs.NewMem()
	x := m.open(t, mem, 40)
	require.NoError(t, errors.Join(m.addTo(x, 60), x.Flush(), x.Close()))
	for _, limit := range []uint64{30, 99} {
		if height, _, err := Inspect(mem, folder, m, limit, func(uint64) {}); height != min(limit, 60) || err != nil {
			t.Fatalf("a good index: height %d, %v", height, err)
		}
	}
	x = m.open(t, mem, 40)
	require.NoError(t, x.read(t.Context(), 60, func(r *reader) {
		first, _ := r.tableFrom(0, 0)
		r.check(x.db.Delete(tableKey(0, first.last), pebble.NoSync))
	}))
	require.NoError(t, errors.Join(x.Flush(), x.Close()))
	if _, _, err := Inspect(mem, folder, m, 99, func(uint64) {}); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v, want ErrDamaged", err)
	}
}

// Pebble flushes when it likes, so a crash can leave the rows of blocks that a recovery then replaces.
func TestNothingIsLeftOfBlocksAfterTheLastWholeGeneration(t *testing.T) {
	lost, m, mem := newModel(rand.New(rand.NewPCG(1, 2)), 60), newModel(rand.New(rand.NewPCG(3, 4)), 30), vfs.NewCrashableMem()
	x := lost.open(t, mem, DefaultGeneration)
	require.NoError(t, errors.Join(lost.addTo(x, 60), x.Await(t.Context(), 60), x.db.Flush(), x.Close()))
	x = m.open(t, mem, 1)
	require.NoError(t, m.addTo(x, 30))
	m.checkSpends(t, x, 30)
	require.NoError(t, errors.Join(x.Flush(), x.Close()))
	_, _, err := Inspect(mem, folder, m, 99, func(uint64) {})
	require.NoError(t, err)
}

func TestAnIndexWhoseManifestIsCutShortComesBackRight(t *testing.T) {
	m, mem := newModel(rand.New(rand.NewPCG(11, 12)), 20), vfs.NewCrashableMem()
	for _, heights := range []int{10, 15} {
		x := m.open(t, mem, 40)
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
		x := m.open(t, cut, 40)
		require.NoError(t, errors.Join(m.addTo(x, 20), x.Flush(), x.db.Compact(t.Context(), []byte{0}, []byte{255}, false), x.Close()))
		height, _, err := Inspect(cut, folder, m, 99, func(uint64) {})
		require.NoError(t, err, length)
		require.EqualValues(t, 20, height, length)
	}
}

func FuzzNoQueryDamagesTheIndex(f *testing.F) {
	m := newModel(rand.New(rand.NewPCG(7, 8)), 20)
	x := m.open(f, vfs.NewMem(), 10)
	f.Cleanup(func() { x.Close() })
	require.NoError(f, m.addTo(x, 20))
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
