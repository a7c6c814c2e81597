package admission

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// A guest is a caller that notes what it is told.
type guest struct {
	key          protocol.PublicKey
	noSeat, gone bool
	seated       bool
	told         atomic.Pointer[client.Advice]
}

func (g *guest) Sit() bool {
	g.seated = !g.noSeat
	return g.seated
}

func (g *guest) Tell(advice client.Advice) bool {
	if g.told.Swap(&advice) != nil {
		panic("a caller was told twice")
	}
	return !g.gone
}

// enter brings a guest with the nth key to a lobby, where it can wait the longer the higher n is.
func (g *guest) enter(l *Lobby, account, n int, calm bool) *guest {
	binary.BigEndian.PutUint64(g.key[:], uint64(n))
	if advice := l.Enter(protocol.AccountID(account), g.key, client.Wait{Calm: calm, For: time.Hour + time.Duration(n)}, g); !g.seated {
		g.Tell(advice)
	}
	return g
}

func toldTo(word client.Word, guests ...*guest) (count int) {
	for _, g := range guests {
		if told := g.told.Load(); told != nil && told.Word == word {
			count++
		}
	}
	return count
}

func TestTheLobbyWakesDevicesByDeadlineAndOnlyAsFastAsTheyAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, guests := NewLobby(), make([]*guest, 4*maxWoken)
		l.Note(false, true)
		for n := len(guests) - 1; n >= 0; n-- {
			guests[n] = (&guest{gone: n < 10}).enter(l, n, n, true)
		}
		l.Note(false, true)
		l.Note(true, false)
		require.Zero(t, toldTo(client.ReadNow, guests...), "neither in a rush, nor while refills wait")
		l.Note(false, false)
		require.Equal(t, maxWoken+10, toldTo(client.ReadNow, guests[:maxWoken+10]...), "those who have gone take no room")
		require.Equal(t, maxWoken+10, toldTo(client.ReadNow, guests...))

		uninvited := l.Reading(protocol.PublicKey{0xff})
		l.Reading(guests[10].key)()
		require.Equal(t, maxWoken+10, toldTo(client.ReadNow, guests...))
		uninvited()
		require.Equal(t, maxWoken+11, toldTo(client.ReadNow, guests...))

		l.Reading(guests[11].key)
		time.Sleep(wokenFor + time.Millisecond)
		l.Note(false, false)
		require.Equal(t, 2*maxWoken+10, toldTo(client.ReadNow, guests...), "those who never read hold up the rest only briefly, but a slow read counts until it ends")
		time.Sleep(maxWait)
		require.Equal(t, 2*maxWoken-10, toldTo(client.NotYet, guests...))
		require.Zero(t, l.Seated()+len(l.accounts))
	})
}

func TestAFirstReadWaitsOnlyWhileTheNodeHasRefillsToDo(t *testing.T) {
	l := NewLobby()
	l.Note(true, true)
	waits := new(guest).enter(l, 1, 1, false)
	require.Nil(t, waits.told.Load())
	l.Note(false, true)
	require.Equal(t, 2, toldTo(client.ReadNow, waits, new(guest).enter(l, 2, 2, false)))
}

func TestAMemberHasOneSeatForEachKeyAndNoMoreByChangingKeys(t *testing.T) {
	l := NewLobby()
	l.Note(false, true)
	for range 100 {
		new(guest).enter(l, 1, 1, true)
	}
	require.Equal(t, 1, l.Seated())
	for n := range 100 {
		new(guest).enter(l, 1, n, true)
	}
	require.Equal(t, accountSeats, l.Seated())
}

func TestTheMoreDevicesFindNoSeatTheLongerTheyStayAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, last := NewLobby(), new(guest)
		l.Note(false, true)
		time.Sleep(5 * time.Second)
		for n := range 10_000 {
			last = (&guest{noSeat: true}).enter(l, n, n, true)
		}
		require.Equal(t, client.Advice{Word: client.NoSeat, RushFor: 5 * time.Second, StayAway: 40 * time.Second}, *last.told.Load())
	})
}

func TestOnlyRefillsThatWaitMakeANodeCrowded(t *testing.T) {
	for name, c := range map[string]struct {
		commands, queued int
		crowded          bool
	}{
		"a steady trade":         {10, 2, false},
		"a slow committee":       {55, 0, false},
		"strangers at the door":  {5, 4000, false},
		"a crowd at the door":    {48, 4000, true},
		"a crowd that has burst": {1000, 0, true},
	} {
		gate := NewGate()
		gate.Watch(func() int { return c.queued })
		for range c.commands {
			gate.Load.Begin()
		}
		require.Equal(t, c.crowded, gate.Crowded(), name)
	}
}
