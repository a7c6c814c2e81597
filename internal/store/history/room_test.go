package history

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Each reader makes one account's update after another in the same room, while the index, just restarted, takes more blocks.
func TestARoomThatIsUsedAgainShowsNothingOfAnEarlierAnswer(t *testing.T) {
	const heights = 200
	m := newModel(rand.New(rand.NewPCG(21, 22)), heights)
	for _, generation := range []int{1, 40, 1500, DefaultGeneration} {
		fsys := vfs.NewMem()
		x := m.open(t, fsys, generation)
		require.NoError(t, m.addTo(x, heights/2))
		require.NoError(t, x.Flush())
		require.NoError(t, x.Close())
		x = m.open(t, fsys, generation)
		var all sync.WaitGroup
		all.Go(func() { assert.NoError(t, m.addTo(x, heights)) })
		for reader := range uint64(3) {
			all.Go(func() {
				rng, room := rand.New(rand.NewPCG(reader, 23)), new(Room)
				for height := uint64(heights / 3); height <= heights; height++ {
					m.checkUpdate(t, x, room, m.someUpdate(rng, height))
				}
			})
		}
		all.Wait()
		require.NoError(t, x.Close())
	}
}

func (m *model) someUpdate(rng *rand.Rand, height uint64) *protocol.Query {
	q := &protocol.Query{Height: height, Account: apart * protocol.AccountID(rng.IntN(accounts)), Newest: true, Limit: 1 + rng.IntN(300)}
	devices := slices.Sorted(maps.Keys(m.tips))
	for range rng.IntN(400) {
		device := devices[rng.IntN(len(devices))]
		q.Spends = append(q.Spends, protocol.SpendID{Device: device, Seq: 1 + rng.Uint64N(m.tips[device]+2)})
	}
	return q
}

// checkUpdate takes a node's steps, and looks at what they found only after the last.
func (m *model) checkUpdate(t *testing.T, x *Index, room *Room, q *protocol.Query) {
	tips := map[protocol.DeviceID]uint64{}
	for _, p := range slices.Concat(m.blocks[:q.Height]...) {
		tips[p.Run.Device] = p.Run.Last()
	}
	room.Clear()
	views := q.BlankSpends(nil)
	x.MarkRecent(q.Height, views)
	for i, v := range views {
		views[i].Confirmed = v.Seq <= tips[v.Device]
		assert.True(t, views[i].Confirmed || !v.Confirmed, "%v was not confirmed at %d", v.SpendID, q.Height)
	}
	assert.NoError(t, x.TellIn(t.Context(), q, views, room))
	page, want := fixture.Must(x.StatementIn(t.Context(), q, room)), m.statement(*q)
	assert.True(t, slices.Equal(page.Entries, want[:min(len(want), q.Limit)]), "account %d at %d", q.Account, q.Height)
	checkSpends(t, views, want)
}
