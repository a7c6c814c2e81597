package history

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

// A meter is a file system that counts what is read from it, as if the machine had no page cache.
type meter struct {
	vfs.FS
	reads, bytes atomic.Int64
}

type meteredFile struct {
	vfs.File
	meter *meter
}

func (m *meter) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return meteredFile{file, m}, nil
}

func (m *meter) Open(name string, o ...vfs.OpenOption) (vfs.File, error) {
	return m.wrap(m.FS.Open(name, o...))
}

func (m *meter) OpenReadWrite(name string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	return m.wrap(m.FS.OpenReadWrite(name, c, o...))
}

func (f meteredFile) ReadAt(b []byte, at int64) (int, error) {
	f.meter.reads.Add(1)
	f.meter.bytes.Add(int64(len(b)))
	return f.File.ReadAt(b, at)
}

// measure first has Pebble finish its own reading.
func (m *meter) measure(t *testing.T, x *Index, work func()) (reads, bytes int) {
	require.NoError(t, errors.Join(x.Flush(), x.db.Compact(t.Context(), []byte{0}, []byte{255}, false)))
	m.reads.Store(0)
	m.bytes.Store(0)
	work()
	return int(m.reads.Load()), int(m.bytes.Load())
}

// This is workloads/reconnect.json at a 400th of its size, with the index's memory shrunk alike. A payee holds as many receipts as at full size.
func TestAnUpdateReadsAFewSmallPiecesThoughTheBurstIsFarLargerThanMemory(t *testing.T) {
	const shrunk = 400
	const spends, generation = 100_000_000 / shrunk, DefaultGeneration / shrunk * 9 / 10
	disk := &meter{FS: vfs.NewMem()}
	x := newBurst(t, disk, "/store", spends, generation, func(protocol.AccountID) bool { return true })
	require.Less(t, x.written, int64(25*spends), "bytes of pages")
	require.Less(t, x.db.Metrics().Total().TablesSize, int64(spends), "bytes of rows")

	receipts := 0
	reads, bytes := disk.measure(t, x.Index, func() {
		for payee, ids := range x.receipts {
			views := confirmed(ids)
			require.NoError(t, x.Tell(t.Context(), &protocol.Query{Height: x.top, Account: payee, Spends: ids}, views))
			require.False(t, slices.ContainsFunc(views, func(v protocol.SpendView) bool { return v.Line == nil || v.Line.Seq != v.Seq }))
			receipts += len(ids)
		}
	})
	require.Less(t, reads, receipts/15)
	require.Less(t, bytes, 200*receipts)

	const lines = 200
	reads, bytes = disk.measure(t, x.Index, func() {
		for payee := range x.receipts {
			page, err := x.Statement(t.Context(), &protocol.Query{Height: x.top, Account: payee, Newest: true, Limit: lines})
			require.NoError(t, err)
			require.Len(t, page.Entries, lines)
		}
	})
	require.Less(t, reads, lines*len(x.receipts)/15)
	require.Less(t, bytes, 200*lines*len(x.receipts))

	require.NoError(t, x.Add(&protocol.Block{Height: x.top + 1}, nil))
	noNews := func() {
		page, err := x.Statement(t.Context(), &protocol.Query{Height: x.top + 1, Account: vendor, Newest: true, Since: x.top})
		require.NoError(t, err)
		require.Empty(t, page.Entries)
	}
	pages := new(meter)
	x.pages = meteredFile{x.pages, pages}
	noNews()
	require.NoError(t, x.Flush()) // so that only the tables can tell
	noNews()
	require.Zero(t, pages.reads.Load(), "pages read to learn that there is no news")
}

// A liar can ask about thousands of one account's spends, in any order, at no cost to itself.
func TestAQueryReadsAnAccountsOwnLongRunOnceHoweverManyRunsItsDeviceHas(t *testing.T) {
	const short = 2*protocol.MaxSegmentEntries + 700
	var postings []protocol.Posting
	for first, count := range append(slices.Repeat([]int{1}, short), protocol.MaxSegmentEntries) {
		entries := slices.Repeat([]protocol.Entry{{To: 2, Amount: 1}}, count)
		postings = append(postings, protocol.Posting{Height: 1, Account: 1, Accounts: 3, Command: first, Run: protocol.NewSegment(1, uint64(first+1), protocol.Hash{}, entries)})
	}
	disk := &meter{FS: vfs.NewMem()}
	a, blocks := archiveOf(t, disk, "/archive", [][]protocol.Posting{postings})
	x, err := Open(vfs.NewMem(), folder, &a.Reader, 100, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer x.Close()
	require.NoError(t, x.Add(blocks[0], postings))
	q := &protocol.Query{Height: 1, Account: 1}
	for seq := uint64(short + protocol.MaxSegmentEntries); seq > 0; seq-- {
		q.Spends = append(q.Spends, protocol.SpendID{Device: 1, Seq: seq})
	}
	views := confirmed(q.Spends)
	reads, _ := disk.measure(t, x, func() { require.NoError(t, x.Tell(t.Context(), q, views)) })
	require.False(t, slices.ContainsFunc(views, func(v protocol.SpendView) bool { return v.Line == nil || v.Line.Seq != v.Seq }))
	require.Equal(t, 2, reads, "the block's frame, and the run")
}
