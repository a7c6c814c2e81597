package history

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A pair is a whole index of a model, and a recent one that began at base.
type pair struct {
	*model
	t             *testing.T
	whole, recent *Index
}

const pairHeights, base = 120, 90

func newPair(t *testing.T, seed uint64, fsys vfs.FS, generation int) *pair {
	return pairOf(t, newModel(rand.New(rand.NewPCG(seed, 68)), pairHeights), fsys, generation)
}

func pairOf(t *testing.T, m *model, fsys vfs.FS, generation int) *pair {
	p := &pair{model: m, t: t}
	p.whole, p.recent = p.open(t, vfs.NewMem(), 500), p.open(t, fsys, generation)
	t.Cleanup(func() { require.NoError(t, errors.Join(p.whole.Close(), p.recent.Close())) })
	require.NoError(t, errors.Join(p.addTo(p.whole, pairHeights), p.recent.BeginAfter(base), p.addTo(p.recent, pairHeights)))
	require.NoError(t, errors.Join(p.whole.Await(t.Context(), pairHeights), p.recent.Await(t.Context(), pairHeights)))
	return p
}

// goBack gives the recent index an excerpt, which most often ends inside a block.
func (p *pair) goBack() error {
	height, upTo := p.recent.Wanted()
	return p.recent.Prepend(fixture.Must(p.whole.Excerpt(p.t.Context(), height, upTo, 700)))
}

// compare holds each answer of the recent index to the whole one's. It returns how many reads were answered, and how many refused.
func (p *pair) compare(rng *rand.Rand, reads int) (answered, refused int) {
	t, ctx := p.t, p.t.Context()
	for range reads {
		p.recent.mu.RLock()
		has := p.recent.reach
		p.recent.mu.RUnlock()
		same := func(mustAnswer bool, read func(*Index) (any, error)) {
			got, err := read(p.recent)
			if err == ErrLacking && !mustAnswer && !has.isWhole() {
				refused++
				return
			}
			require.NoError(t, err)
			require.Equal(t, fixture.Must(read(p.whole)), got)
			answered++
		}
		near := func() uint64 { // Mistakes are likeliest at the floor.
			return []uint64{0, rng.Uint64N(pairHeights), max(has.Floor.Height+rng.Uint64N(5), 2) - 2}[rng.IntN(3)]
		}
		q := protocol.Query{Height: pairHeights - rng.Uint64N(60), Account: apart * protocol.AccountID(rng.IntN(accounts+1)), Limit: rng.IntN(2) * rng.IntN(60), Newest: rng.IntN(3) > 0, Since: near()}
		from := near()
		q.Cursor = [][]byte{nil, protocol.CursorAt(from), protocol.CursorAtTime(protocol.Time(from * 1000)), cursor{1 + rng.Uint64N(200), rng.Uint32N(3)}.encode()}[rng.IntN(4)]
		_, byHeight := protocol.HeightOfCursor(q.Cursor)
		within := q.Newest && q.Since >= has.Floor.Height || !q.Newest && byHeight && from > has.Floor.Height
		same(within && has.knowsNumbers(), func(x *Index) (any, error) { return x.Statement(ctx, &q) })

		run := protocol.Posting{}
		for run.Run.Device == 0 {
			if block := p.blocks[min(near(), pairHeights-1)]; len(block) > 0 {
				run = block[rng.IntN(len(block))]
			}
		}
		id := protocol.SpendID{Device: run.Run.Device, Seq: run.Run.First + rng.Uint64N(uint64(run.Run.Count))}
		q.Spends = []protocol.SpendID{id, {Device: id.Device}}
		same(run.Height > has.Floor.Height, func(x *Index) (any, error) {
			views := confirmed(q.Spends)
			return views, x.Tell(ctx, &q, views)
		})
		same(run.Height > has.Floor.Height && run.Height <= q.Height, func(x *Index) (any, error) { return x.Run(ctx, q.Height, id) })
		upTo := []uint64{math.MaxUint64, rng.Uint64N(200)}[rng.IntN(2)]
		same(false, func(x *Index) (any, error) { return x.Excerpt(ctx, from, upTo, 300) })
	}
	return answered, refused
}

func TestARecentIndexAnswersAsAWholeOneDoesOrNotAtAll(t *testing.T) {
	for seed, generation := range []int{1, 40, DefaultGeneration} {
		p, rng := newPair(t, uint64(seed), vfs.NewMem(), generation), rand.New(rand.NewPCG(1, 2))
		answered, refused := p.compare(rng, 200)
		require.NotZero(t, min(answered, refused))
		for p.recent.After() > 0 {
			require.NoError(t, p.goBack())
			p.compare(rng, 60)
		}
		_, refused = p.compare(rng, 200)
		require.Zero(t, refused)

		// It has no sheets of balances, however far back it goes.
		_, err := p.recent.PastBalances(t.Context(), &protocol.Query{Height: pairHeights, Since: 50_000})
		require.Equal(t, ErrLacking, err)
		_, err = p.recent.Journal(t.Context(), &protocol.Query{Height: pairHeights})
		require.Equal(t, ErrLacking, err)
	}
}

// By that field the payer's other devices know that the bill is paid. The journal's form of a posting leaves it out.
func TestAnExcerptKeepsTheReferenceOfASaleThatWasMadeGood(t *testing.T) {
	proof := protocol.SaleProof{Entry: protocol.Entry{Ref: "till-2-eKsAQuDbfGXE/12.00"}}
	m := newModel(rand.New(rand.NewPCG(7, 68)), pairHeights)
	for i := range m.blocks {
		m.blocks[i] = append(m.blocks[i], protocol.Posting{
			Height: uint64(i + 1), Time: protocol.Time((i + 1) * 1000), Kind: protocol.MovedByMakingGood, Account: apart, To: 2 * apart, Amount: 12_00, Ref: "4:17", More: proof.ForPayer(),
		})
	}
	p := pairOf(t, m, vfs.NewMem(), 40)
	for p.recent.After() > 0 {
		require.NoError(t, p.goBack())
	}
	q := protocol.Query{Height: pairHeights, Account: apart}
	got := fixture.Must(readStatement(q, p.recent))
	oldest := got[slices.IndexFunc(got, func(l protocol.Line) bool { return l.Kind == protocol.MovedByMakingGood })]
	ref, _ := oldest.Extension.SaleRef()
	require.Equal(t, proof.Entry.Ref, ref)
	require.Equal(t, fixture.Must(readStatement(q, p.whole)), got)
}

func TestNewsSinceTheCheckpointNeedsNoPeer(t *testing.T) {
	p := newPair(t, 3, vfs.NewMem(), 40)
	q := protocol.Query{Height: pairHeights, Account: apart, Newest: true, Since: base}
	want := slices.DeleteFunc(p.statement(q), func(l protocol.Line) bool { return l.Height <= base })
	require.NotEmpty(t, want)
	require.Equal(t, want, fixture.Must(readStatement(q, p.recent)))
}

func TestARecentIndexIsReadWhileItGrowsBothWays(t *testing.T) {
	p := newPair(t, 4, vfs.NewMem(), 40)
	var growing sync.WaitGroup
	defer growing.Wait()
	growing.Go(func() {
		for p.recent.After() > 0 && p.goBack() == nil { // A failure ends the index, and so the reads.
		}
	})
	growing.Go(func() {
		for height := uint64(pairHeights + 1); p.recent.After() > 0 && p.recent.Err() == nil; height++ {
			later := protocol.Posting{Height: height, Time: protocol.Time(height * 1000), Kind: protocol.MovedByAdvance, To: 1000, Account: 1001, Amount: 1}
			_ = errors.Join(p.recent.Add(&protocol.Block{Height: height}, []protocol.Posting{later}), p.recent.Flush())
		}
	})
	for rng := rand.New(rand.NewPCG(3, 4)); p.recent.After() > 0; {
		p.compare(rng, 5)
	}
	p.compare(rand.New(rand.NewPCG(5, 6)), 100)
}

func TestARecentIndexGoesOnFromWhatWasFlushed(t *testing.T) {
	mem, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(7, 8))
	p := newPair(t, 5, mem, 40)
	for p.recent.After() > 0 {
		require.NoError(t, errors.Join(p.goBack(), p.recent.Flush()))
		flushed := p.recent.After()
		if flushed > 0 {
			require.NoError(t, p.goBack())
		}
		mem = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng})
		require.NoError(t, p.recent.Close())
		p.recent = p.open(t, mem, 40)
		require.EqualValues(t, pairHeights, p.recent.Height())
		require.LessOrEqual(t, p.recent.After(), flushed)
		p.compare(rng, 20)
	}
}

func TestNewsIsNotMissedWhenAWholeIndexReplacesARecentOne(t *testing.T) {
	p := newPair(t, 6, vfs.NewMem(), DefaultGeneration)
	require.False(t, p.whole.Touched(p.recent.Mark(), p.whole.Mark(), func(protocol.AccountID) {}), "the lobby must look at every guest")
}

// Each posting has a generation of its own, so the second generation starts just where a walk backward has its lowest.
func TestAStatementReachesAnIndexsFirstPostingThoughAGenerationEndsThere(t *testing.T) {
	const heights = 6
	m := &model{statements: map[protocol.AccountID][]protocol.Line{}}
	for height := uint64(1); height <= heights; height++ {
		p := protocol.Posting{Height: height, Time: protocol.Time(height * 1000), Account: apart}
		m.lend(&p, 5)
		m.blocks = append(m.blocks, []protocol.Posting{p})
	}
	for _, after := range []uint64{0, 2} {
		x := m.open(t, vfs.NewMem(), DefaultGeneration)
		defer x.Close()
		if after > 0 {
			require.NoError(t, x.BeginAfter(after))
		}
		for height := after + 1; height <= heights; height++ {
			postings := m.blocks[height-1]
			require.NoError(t, errors.Join(x.Add(blockOf(height, postings, true), postings), x.Flush()))
		}
		require.Len(t, x.shelves, int(heights-after))
		q := protocol.Query{Height: heights, Account: apart, Newest: true, Since: after}
		require.Equal(t, m.statement(q)[:heights-after], fixture.Must(readStatement(q, x)))
	}
}
