package admission

import (
	"encoding/binary"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/protocol"
)

// A caller notes what it is told.
type caller struct {
	Watcher
	noSeat, seated bool

	mu    sync.Mutex
	words []transport.Word
}

func (c *caller) Sit() bool { return !c.noSeat }

func (c *caller) Tell(advice transport.Advice) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.words = append(c.words, advice.Word)
	return true
}

func (c *caller) told() []transport.Word {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.words
}

// watch asks for a seat for an hour, with an account's nth key.
func (c *caller) watch(ws *Watchers, account protocol.AccountID, n int) *caller {
	c.Watcher = Watcher{Query: new(protocol.Query), Caller: c}
	c.Reader.Account = account
	binary.BigEndian.PutUint64(c.Query.Key[:], uint64(n))
	c.seated = ws.Seat(&c.Watcher, time.Hour)
	return c
}

func TestOnlyThoseWhoWatchATouchedAccountAreLookedAtAgain(t *testing.T) {
	ws := NewWatchers()
	defer ws.SendAway()
	till, phone, other := new(caller).watch(ws, 1, 1), new(caller).watch(ws, 1, 2), new(caller).watch(ws, 2, 3)
	ws.Touch(1, 1, 7)
	require.ElementsMatch(t, []*Watcher{&till.Watcher, &phone.Watcher}, ws.Stirred())
	require.Empty(t, ws.Stirred())
	require.Empty(t, till.told(), "a line that its key may not see must not wake it")

	ws.Touch(1)
	ws.Tell(&till.Watcher, transport.ReadNow)
	require.Equal(t, []*Watcher{&phone.Watcher}, ws.Stirred())
	ws.Tell(&phone.Watcher, transport.ReadNow)
	require.Empty(t, other.told())
	require.Equal(t, []protocol.AccountID{2}, ws.Accounts())
}

func TestAMemberHasOneSeatForEachKeyAndNoMoreByChangingKeys(t *testing.T) {
	ws := NewWatchers()
	defer ws.SendAway()
	first := new(caller).watch(ws, 1, 1)
	for range 100 {
		require.True(t, new(caller).watch(ws, 1, 1).seated)
	}
	require.Equal(t, []any{1, []transport.Word{transport.NoSeat}}, []any{ws.Seated(), first.told()})
	for n := range 100 {
		new(caller).watch(ws, 1, n)
	}
	require.Equal(t, protocol.MaxDevices+1, ws.Seated())
	require.True(t, new(caller).watch(ws, 2, 1000).seated, "another member still finds a seat")
}

func TestACallerForWhomTheDoorHasNoSeatIsNotKept(t *testing.T) {
	ws := NewWatchers()
	require.False(t, (&caller{noSeat: true}).watch(ws, 1, 1).seated)
	require.Zero(t, ws.Seated()+len(ws.Accounts()))
}

func TestEveryWaitEndsOnceAndWithinOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ws := NewWatchers()
		paid, patient := new(caller).watch(ws, 1, 1), new(caller).watch(ws, 2, 2)
		ws.Tell(&paid.Watcher, transport.ReadNow)
		ws.Tell(&paid.Watcher, transport.ReadNow)
		time.Sleep(transport.LongestCall + time.Millisecond)
		till, phone := new(caller).watch(ws, 1, 1), new(caller).watch(ws, 1, 3)
		ws.SendAway()
		time.Sleep(2 * time.Hour)
		require.Equal(t, [][]transport.Word{{transport.ReadNow}, {transport.NotYet}, {transport.NoSeat}, {transport.NoSeat}}, [][]transport.Word{paid.told(), patient.told(), till.told(), phone.told()})
		require.Zero(t, ws.Seated()+len(ws.Accounts()))
	})
}
