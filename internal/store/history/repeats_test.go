package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func viewsOf(q *protocol.Query, tips map[protocol.DeviceID]uint64) []protocol.SpendView {
	views := make([]protocol.SpendView, len(q.Spends))
	for i, id := range q.Spends {
		views[i] = protocol.SpendView{SpendID: id, Confirmed: id.Seq <= tips[id.Device]}
	}
	return views
}

func TestASpendThatIsNamedAgainIsToldAsIfItWereNamedAlone(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	m := newModel(rng, 40)
	x := m.open(t, vfs.NewMem(), 40)
	defer x.Close()
	require.NoError(t, m.addTo(x, 40))
	var ids []protocol.SpendID
	var hashes []protocol.ShortHash
	for _, p := range slices.Concat(m.blocks...) {
		for seq, e := range p.Run.All() {
			ids, hashes = append(ids, protocol.SpendID{Device: p.Run.Device, Seq: seq}), append(hashes, e.ShortHash())
		}
	}
	for round := range 4 * accounts {
		q := protocol.Query{Height: 25 + 15*uint64(round%2), Account: apart * protocol.AccountID(round/4)}
		for range 3 * len(ids) {
			i := rng.IntN(len(ids))
			id := ids[i]
			id.Seq += uint64(rng.IntN(2)) // so that some have the wrong hash, or lie beyond the tip
			if q.Spends = append(q.Spends, id); round%4 >= 2 {
				q.ShortHashes = append(q.ShortHashes, hashes[i])
			}
		}
		views := viewsOf(&q, m.tips)
		require.NoError(t, x.Tell(t.Context(), &q, views))
		for i := range views {
			alone := q
			if alone.Spends = q.Spends[i:][:1]; q.ShortHashes != nil {
				alone.ShortHashes = q.ShortHashes[i:][:1]
			}
			want := viewsOf(&alone, m.tips)
			require.NoError(t, x.Tell(t.Context(), &alone, want))
			require.Equal(t, want[0], views[i])
		}
	}
}

// A busy machine only adds to a time, so the least of many tries is the work itself.
func TestAStrangerCannotTimeASpendByNamingItOverAndOver(t *testing.T) {
	x := openIndex(t, vfs.NewMem(), 40)
	defer x.Close()
	var postings []protocol.Posting
	for first := range uint64(2) {
		postings = append(postings, protocol.Posting{Height: 1, Account: 1, Accounts: 3, Run: protocol.NewSegment(1, first+1, protocol.Hash{}, []protocol.Entry{{To: 1, Amount: 1, Ref: "eggs"}})})
	}
	require.NoError(t, x.Add(&protocol.Block{Height: 1}, postings))
	took := func(seq uint64) time.Duration {
		q := &protocol.Query{Height: 1, Account: 2, Spends: slices.Repeat([]protocol.SpendID{{Device: 1, Seq: seq}}, 500)}
		views, began := viewsOf(q, map[protocol.DeviceID]uint64{1: 2}), time.Now()
		require.NoError(t, x.Tell(t.Context(), q, views))
		return time.Since(began)
	}
	took(1)
	took(2) // which is then the device's latest run, so that the other takes a search
	confirmed, beyond := time.Hour, time.Hour
	for range 500 {
		confirmed, beyond = min(confirmed, took(1)), min(beyond, took(3))
	}
	t.Log(confirmed, beyond)
	require.Less(t, confirmed, 3*beyond)
}
