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
	Guest
	key           protocol.PublicKey
	spends        []protocol.SpendID
	came, awaited uint32
	noSeat, gone  bool
	seated        bool
	told          atomic.Pointer[client.Advice]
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

// enter brings a guest with the nth key to a lobby.
func (g *guest) enter(l *Lobby, account, n int, until client.Until) *guest {
	binary.BigEndian.PutUint64(g.key[:], uint64(n))
	g.Guest = Guest{Query: &protocol.Query{Key: g.key, Spends: g.spends}, Wait: client.Wait{Until: until, For: time.Hour, Came: g.came, Awaited: g.awaited}, Caller: g}
	g.Reader.Account = protocol.AccountID(account)
	if advice := l.Enter(&g.Guest, false); !g.seated {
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

var calm, rush, crowd = Outlook{}, Outlook{Rush: true, Notices: []byte("signed")}, Outlook{Crowded: true}

func TestTheLobbyWakesDevicesInOrderAndOnlyAsFastAsTheyAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, guests := NewLobby(), make([]*guest, 4*maxWoken)
		l.Note(rush)
		for n := range guests {
			guests[n] = (&guest{gone: n < 10}).enter(l, n, n, client.UntilCalm)
		}
		l.Note(rush)
		require.False(t, l.Busy())
		l.Note(crowd)
		require.Zero(t, toldTo(client.ReadNow, guests...), "neither in a rush, nor while refills wait")
		l.Note(calm)
		require.Equal(t, firstWoken+10, toldTo(client.ReadNow, guests...))
		require.True(t, l.Busy())
		l.withheld = 0
		l.Note(calm)
		require.True(t, l.Busy())
		require.Equal(t, maxWoken+10, toldTo(client.ReadNow, guests[:maxWoken+10]...), "those who have gone take no room")
		require.Equal(t, maxWoken+10, toldTo(client.ReadNow, guests...))

		l.Reading(protocol.PublicKey{0xff})
		l.Reading(guests[10].key)()
		require.Equal(t, maxWoken+11, toldTo(client.ReadNow, guests...), "a reader that was not woken cannot keep the lobby shut")

		l.Reading(guests[11].key)
		time.Sleep(wokenFor + time.Millisecond)
		l.Note(calm)
		require.Equal(t, 2*maxWoken+10, toldTo(client.ReadNow, guests...), "those who never read hold up the rest only briefly, but a slow read counts until it ends")
		time.Sleep(client.LongestCall)
		require.Equal(t, 2*maxWoken-10, toldTo(client.NotYet, guests...))
		require.Zero(t, l.Seated()+len(l.accounts))
	})
}

func TestAfterARushEachAnswerWakesTwoUntilTheNodeIsBusy(t *testing.T) {
	l, guests := NewLobby(), make([]*guest, 4*maxWoken)
	l.Note(rush)
	for n := range guests {
		guests[n] = new(guest).enter(l, n, n, client.UntilCalm)
	}
	l.Note(calm)
	for answered := range 2 * maxWoken {
		require.Equal(t, min(firstWoken+answered, maxWoken), toldTo(client.ReadNow, guests...)-answered)
		l.Reading(guests[answered].key)()
	}
}

func TestNeitherLineShutsTheOtherOut(t *testing.T) {
	l, lines := NewLobby(), [2][]*guest{}
	l.Note(crowd)
	for n := range 4 * maxWoken {
		until := client.Until(n / (2 * maxWoken))
		lines[until] = append(lines[until], new(guest).enter(l, n, n, until))
	}
	l.Note(calm)
	require.Equal(t, []int{(maxWoken + crowdedWoken) / 2, (maxWoken - crowdedWoken) / 2}, []int{toldTo(client.ReadNow, lines[0]...), toldTo(client.ReadNow, lines[1]...)})
}

func TestFirstReadsGoOnAFewAtATimeWhileTheNodeHasRefillsToDo(t *testing.T) {
	l, guests := NewLobby(), make([]*guest, 2*crowdedWoken)
	l.Note(Outlook{Crowded: true, Rush: true})
	for n := range guests {
		guests[n] = new(guest).enter(l, n, n, client.UntilTurn)
	}
	l.Reading(guests[0].key)()
	require.Equal(t, crowdedWoken+1, toldTo(client.ReadNow, guests...))
	l.Note(rush)
	require.Equal(t, len(guests), toldTo(client.ReadNow, guests...))
}

func TestOnlyGuestsThatWatchATouchedAccountAreLookedAtAgain(t *testing.T) {
	l := NewLobby()
	l.Note(rush)
	shop, few := new(guest).enter(l, 1, 1, client.UntilNews), (&guest{spends: make([]protocol.SpendID, 2)}).enter(l, 1, 1, client.UntilCalm)
	many, other := new(guest).enter(l, 1, 2, client.UntilCalm), new(guest).enter(l, 2, 3, client.UntilNews)
	l.Touch(1, 1, 7)
	require.ElementsMatch(t, []*Guest{&shop.Guest, &few.Guest}, l.Stirred())
	require.Empty(t, l.Stirred())

	l.Note(Outlook{Crowded: true, Rush: true})
	for n := range crowdedWoken {
		new(guest).enter(l, 10+n, 10+n, client.UntilTurn)
	}
	l.Ripen(&shop.Guest)
	l.Ripen(&few.Guest)
	require.Equal(t, []int{1, 0}, []int{toldTo(client.ReadNow, shop), toldTo(client.ReadNow, few)}, "receipts wait for refills")
	l.Note(rush)
	require.Equal(t, 2, toldTo(client.ReadNow, shop, few, many, other))
	l.Note(calm)
	require.Nil(t, other.told.Load(), "the end of a rush is no news")
	require.Equal(t, []protocol.AccountID{2}, l.Accounts())
}

func TestAMemberHasOneSeatForEachKeyAndNoMoreByChangingKeys(t *testing.T) {
	l := NewLobby()
	l.Note(rush)
	for range 100 {
		new(guest).enter(l, 1, 1, client.UntilCalm)
	}
	require.Equal(t, 1, l.Seated())
	for n := range 100 {
		new(guest).enter(l, 1, n, client.UntilCalm)
		new(guest).enter(l, 1, n, client.UntilNews)
	}
	require.Equal(t, accountSeats, l.Seated())
}

func TestTheMoreDevicesFindNoSeatTheLongerTheyStayAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, last := NewLobby(), new(guest)
		l.Note(rush)
		time.Sleep(5 * time.Second)
		for n := range 20_000 {
			last = (&guest{noSeat: true}).enter(l, n, n, client.UntilCalm)
		}
		require.Equal(t, client.Advice{Word: client.NoSeat, RushFor: 5 * time.Second, StayAway: 30 * time.Second, Notices: rush.Notices}, *last.told.Load())
		require.True(t, l.Full())
		time.Sleep(rushBreak)
		require.False(t, l.Full())
	})
}

func TestDevicesWithNoSeatAreAskedBackJustAfterMostAccountsExpectTheRushToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLobby()
		l.Note(rush)
		time.Sleep(100 * time.Second)
		for n := range 4 * forecasters { // One member lies, however often.
			(&guest{came: 1, awaited: 1000}).enter(l, 0, 0, client.UntilCalm)
			(&guest{came: 1, awaited: 1000}).enter(l, 0, 0, client.UntilCalm)
			(&guest{came: 200, awaited: 100}).enter(l, n+1, n+1, client.UntilCalm)
		}
		away := (&guest{noSeat: true}).enter(l, 9999, 9999, client.UntilCalm).told.Load().StayAway - 50*time.Second
		require.True(t, soonestReturn <= away && away < latestReturn, away)
	})
}

func TestAfterARushSomeWithNoSeatReadAtOnceAndTheLineStillMoves(t *testing.T) {
	l, seated, seatless := NewLobby(), make([]*guest, 2*maxWoken), make([]*guest, 2*seatlessWoken)
	l.Note(calm)
	for n := range seated {
		seated[n] = new(guest).enter(l, n, n, client.UntilCalm)
	}
	for n := range seatless {
		seatless[n] = (&guest{noSeat: true}).enter(l, 10_000+n, 10_000+n, client.UntilCalm)
	}
	l.Reading(seated[0].key)()
	require.Equal(t, []int{maxWoken + 1, seatlessWoken}, []int{toldTo(client.ReadNow, seated...), toldTo(client.ReadNow, seatless...)})
	for _, g := range seatless {
		l.Reading(g.key)
	}
	for _, g := range seated[1:maxWoken] {
		l.Reading(g.key)()
	}
	require.Equal(t, maxWoken+firstWoken, toldTo(client.ReadNow, seated...), "it makes way only for reads that are really under way")
}

func TestMembersWhoFillTheLobbyAndNeverReadHoldUpOthersForOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLobby()
		l.Note(rush)
		for n := range 32_768 {
			new(guest).enter(l, n, n, client.UntilCalm)
		}
		seated := new(guest).enter(l, 40_000, 40_000, client.UntilCalm)
		for range client.LongestCall/time.Second + 1 {
			l.Note(Outlook{Idle: NewGate().Idle()})
			for n := range seatlessWoken {
				(&guest{noSeat: true}).enter(l, 50_000+n, 50_000+n, client.UntilCalm)
			}
			time.Sleep(time.Second)
		}
		require.Equal(t, 2, toldTo(client.ReadNow, seated, (&guest{noSeat: true}).enter(l, 40_001, 40_001, client.UntilCalm)))
	})
}

func TestThoseWhoFindNoSeatForNewsDoNotKeepAPayeeAway(t *testing.T) {
	l := NewLobby()
	l.Note(calm)
	for n := range maxWoken + seatlessWoken {
		(&guest{noSeat: true}).enter(l, n, n, client.UntilCalm)
	}
	for n := range 12_000 {
		(&guest{noSeat: true}).enter(l, 10_000+n, 10_000+n, client.UntilIdle)
	}
	payee := (&guest{noSeat: true}).enter(l, 30_000, 30_000, client.UntilCalm)
	require.Equal(t, client.Advice{Word: client.NoSeat, StayAway: lateGap}, *payee.told.Load())
}

func TestWhileRefillsWaitAFewFirstReadsGoOnWithNoSeatAndNoPayeeIsLetIn(t *testing.T) {
	l, tills := NewLobby(), make([]*guest, 20_000)
	l.Note(Outlook{Crowded: true, Rush: true})
	for n := range tills {
		tills[n] = (&guest{noSeat: true}).enter(l, n, n, client.UntilTurn)
	}
	require.Equal(t, 2*crowdedWoken, toldTo(client.ReadNow, tills...))
	payee := (&guest{noSeat: true}).enter(l, 30_000, 30_000, client.UntilCalm)
	require.Equal(t, client.NoSeat, payee.told.Load().Word)
	require.Less(t, payee.told.Load().StayAway, latestReturn, "those do not make it stay away for longer")
}

func TestPayeesWhoCrowdTheDoorAfterARushReadOrAreSoonAskedBack(t *testing.T) {
	l, payees := NewLobby(), make([]*guest, 20_000)
	l.Note(crowd)
	for n := range payees {
		payees[n] = (&guest{noSeat: true}).enter(l, n, n, client.UntilCalm)
	}
	require.Equal(t, seatlessWoken, toldTo(client.ReadNow, payees...))
	require.LessOrEqual(t, payees[len(payees)-1].told.Load().StayAway, longestLate)
}

// The numbers are one node's share of the whole burst, on a machine that it shares with the devices.
func TestAtTheEndOfABurstFewWithNoSeatComeInVain(t *testing.T) {
	const seated, seatless = 16_900, 11_700
	const tick, readCost, handshakeCost = 50 * time.Millisecond, time.Millisecond, 370 * time.Microsecond
	synctest.Test(t, func(t *testing.T) {
		l, began, due := NewLobby(), time.Now(), map[int][]int{}
		var line []*guest
		var reading []func()
		now, inVain, spare := 0, 0, time.Duration(0)
		call := func(n int) {
			g := (&guest{noSeat: true}).enter(l, n, n, client.UntilCalm)
			if advice := g.told.Load(); advice.Word == client.ReadNow {
				reading = append(reading, l.Reading(g.key))
			} else {
				back := now + int(max(advice.StayAway, min(time.Since(began), 5*time.Second))/tick)
				due[back], inVain = append(due[back], n), inVain+1
			}
		}
		l.Note(rush)
		for n := range seated {
			line = append(line, new(guest).enter(l, n, n, client.UntilCalm))
		}
		for n := range seatless {
			l.nextReturn = time.Time{} // They were sent away over a minute.
			call(seated + n)
		}
		for inVain = 0; len(line)+len(reading)+len(due) > 0; now++ {
			time.Sleep(tick)
			l.Note(calm)
			for _, n := range due[now] {
				call(n)
			}
			spare = min(spare, 0) + tick - time.Duration(len(due[now]))*handshakeCost
			for delete(due, now); len(line) > 0 && line[0].told.Load() != nil; line = line[1:] {
				reading = append(reading, l.Reading(line[0].key))
			}
			for ; spare > 0 && len(reading) > 0; spare, reading = spare-readCost, reading[1:] {
				reading[0]()
			}
		}
		t.Logf("%d came in vain, and the last read after %v", inVain, time.Since(began))
		require.Less(t, inVain, seatless/50)
	})
}

func TestNewsWaitsUntilNobodyIsInLineForFatesAndGivesNoLiarNotices(t *testing.T) {
	l, news, fates := NewLobby(), make([]*guest, 2*maxWoken), make([]*guest, 2*maxWoken)
	l.Note(rush)
	for n := range news {
		news[n], fates[n] = new(guest).enter(l, n, 2*n, client.UntilIdle), new(guest).enter(l, n, 2*n+1, client.UntilCalm)
	}
	l.Note(calm)
	for _, g := range fates {
		require.True(t, toldTo(client.ReadNow, fates...) == len(fates) || toldTo(client.ReadNow, news...) == 0)
		l.Reading(g.key)()
	}
	require.Equal(t, idleWoken, toldTo(client.ReadNow, news...))
	require.False(t, l.Busy(), "with notices, a liar could go on keeping its devices from their fates")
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
