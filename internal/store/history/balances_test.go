package history

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

func (m *model) pastBalances(q *protocol.Query) *protocol.PastBalances {
	want := &protocol.PastBalances{Rows: []protocol.PastBalance{}}
	for i := range protocol.AccountID(accounts + 1) {
		row := protocol.PastBalance{Account: i * apart}
		for _, line := range m.statement(protocol.Query{Height: q.Height, Account: row.Account}) {
			if line.Confirmed >= protocol.Time(q.Since) {
				break
			}
			if want.Height = max(want.Height, line.Height); line.To == row.Account {
				row.Balance += line.Amount
			}
			if line.From == row.Account {
				row.Balance -= line.Amount
			}
		}
		if row.Balance != 0 {
			want.Rows = append(want.Rows, row)
		}
	}
	return want
}

func TestPastBalancesAreTheSumsOfStatementsWhereverANodeHasItsSheets(t *testing.T) {
	const heights = 400
	rng := rand.New(rand.NewPCG(21, 22))
	m := newModel(rng, heights)
	for _, generation := range []int{1, 40, 1500, DefaultGeneration} {
		disk := vfs.NewMem()
		x := m.open(t, disk, generation)
		require.NoError(t, errors.Join(m.addTo(x, heights/2), x.Flush(), x.Close()))
		x = m.open(t, disk, generation)
		defer x.Close()
		require.NoError(t, m.addTo(x, heights))
		for i := range uint64(200) {
			q := &protocol.Query{Height: heights - rng.Uint64N(50), Since: 500 * min(i*i, rng.Uint64N(2*heights+9))}
			got, err := x.PastBalances(t.Context(), q)
			require.NoError(t, err)
			require.Equal(t, m.pastBalances(q), got)
		}
	}
}

// A countedArchive counts the runs that are read, and fails while it is damaged.
type countedArchive struct {
	*model
	reads   int
	damaged bool
}

func (c *countedArchive) ReadPart(p archive.Part) ([]byte, error) {
	if c.reads++; c.damaged {
		return nil, errors.New("a bad sector")
	}
	return c.model.ReadPart(p)
}

// longRuns has one posting in each block, whose entries stay in the archive.
func longRuns(blocks uint64) *countedArchive {
	m, entries := new(model), slices.Repeat([]protocol.Entry{{To: 2, Amount: 1}}, 1000)
	for i := range blocks {
		run := protocol.NewSegment(1, 1+1000*i, protocol.Hash{}, entries)
		m.blocks = append(m.blocks, []protocol.Posting{{Height: i + 1, Time: protocol.Time(i + 1), Account: 1, Accounts: 3, Run: run}})
	}
	return &countedArchive{model: m}
}

func TestAPeriodCostsNoMoreForTheHistoryAroundIt(t *testing.T) {
	const blocks, perGeneration = 300, 10
	a := longRuns(blocks)
	x, err := Open(vfs.NewMem(), folder, a, perGeneration*1000, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer x.Close()
	a.damaged = true // which only puts the sheets off
	require.NoError(t, errors.Join(a.addTo(x, 30), x.Flush()))
	a.damaged = false
	require.NoError(t, errors.Join(a.addTo(x, blocks), x.Flush()))
	for _, first := range []uint64{55, 150, 296} {
		a.reads = 0
		past, err := x.PastBalances(t.Context(), &protocol.Query{Height: blocks, Since: first})
		require.NoError(t, err)
		require.EqualValues(t, 1000*(first-1), past.Rows[1].Balance)
		require.Less(t, a.reads, perGeneration)

		a.reads = 0
		page, err := x.Journal(t.Context(), &protocol.Query{Height: first + 2, Cursor: protocol.CursorAt(past.Height + 1)})
		require.NoError(t, err)
		var heights []uint64
		for p := range page.All() {
			heights = append(heights, p.Height)
		}
		require.Equal(t, []uint64{first, first + 1, first + 2}, heights)
		require.LessOrEqual(t, a.reads, 4)
	}
}

func TestPastBalancesComeInPages(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 1)
	defer x.Close()
	var postings []protocol.Posting
	for id := range protocol.AccountID(balancesPerAnswer + 5) {
		postings = append(postings, protocol.Posting{Height: 1, Kind: protocol.MovedByDues, Account: 2 * (id + 1), Amount: 1})
	}
	require.NoError(t, errors.Join(x.Add(&protocol.Block{Height: 1}, postings), x.Flush()))
	first, err := x.PastBalances(t.Context(), &protocol.Query{Height: 1, Since: 1})
	require.NoError(t, err)
	last, err := x.PastBalances(t.Context(), &protocol.Query{Height: 1, Since: 1, Account: first.Next})
	require.NoError(t, err)
	require.Equal(t, []int{balancesPerAnswer, 6, 0}, []int{len(first.Rows), len(last.Rows), int(last.Next)})
}

func TestInspectFindsAWrongSheet(t *testing.T) {
	a, disk := longRuns(3), vfs.NewMem()
	x := a.open(t, disk, 1)
	require.NoError(t, errors.Join(a.addTo(x, 3), x.Flush(), x.db.Set(sheetKey(2, 0), make([]byte, sparsePage), pebble.NoSync), x.Flush(), x.Close()))
	_, _, err := Inspect(disk, folder, a, 3, func(uint64) {})
	require.ErrorContains(t, err, "balances after posting 2")
}

func TestVacantNumbersTakeNoRoomInAGeneration(t *testing.T) {
	const account, device = 4_000_000, 16_000_000
	p := prepared{row: row{Posting: protocol.Posting{Account: account, Accounts: account + 1, Run: protocol.NewSegment(device, 1, protocol.Hash{}, []protocol.Entry{{To: 1, Amount: 1}})}}}
	p.accounts, p.bodies = p.appendItems(nil, nil)
	g, h := new(generation), newHeads(1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	g.add(&p)
	h.add(1, &p.row)
	var order []uint64
	g.sorted(func(_ protocol.AccountID, at position, _ body) { order = append(order, at.slot()) })
	runtime.ReadMemStats(&after)
	require.Equal(t, []uint64{1, 0}, order)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(400<<10))
}
