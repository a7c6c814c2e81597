package ledger

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestForksOfATableNeverSeeEachOthersChanges(t *testing.T) {
	type pair struct {
		table[uint32, int]
		want map[uint32]int
	}
	rng, all := rand.New(rand.NewPCG(1, 2)), []*pair{{want: map[uint32]int{}}}
	for step := 1; step < 5000; step++ {
		switch p, n := all[rng.IntN(len(all))], rng.IntN(100); {
		case n == 0:
			all = append(all, &pair{p.fork(), maps.Clone(p.want)})
		case n < 4:
			p.skipTo(p.len + rng.Uint32N(3*shelfSize))
		case n < 40 || p.len == 0:
			p.want[p.add(step)] = step
		default:
			i := rng.Uint32N(p.len) >> rng.IntN(12)
			*p.edit(i), p.want[i] = step, step
		}
	}
	for _, p := range all {
		got := map[uint32]int{}
		for i, row := range p.stored {
			if *row != 0 {
				got[i] = *row
			}
		}
		require.Equal(t, p.want, got)
	}
}

func TestVacantNumbersTakeNoMemory(t *testing.T) {
	l := smallState()
	kept := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before := kept()
	l.skipLostNumbers()
	l.editDevice(l.addDevice(device{account: l.addAccount(account{}, "")}, ""))
	require.Less(t, kept()-before, 400<<10, "for twenty million")
	runtime.KeepAlive(l)
}

func TestNoBlockCopiesOrChangesEveryRow(t *testing.T) {
	const accounts = 100_000
	l := smallState()
	l.run(1, nil)
	for range accounts {
		l.invite(l.addAccount(account{}, ""), false)
	}
	require.Less(t, allocatedBy(func() { l.Snapshot() }), accounts/10, "a checkpoint begins")
	require.Less(t, allocatedBy(func() { l.voidInvitations(false) }), accounts/10, "a steward leaves")
}

// Version 1 was released with a fixed ring of slots for each device, and its blocks must replay alike.
func TestAListOfSlotsLeavesWhatARingOfThemDid(t *testing.T) {
	type ring struct {
		undated protocol.Amount
		slots   [capPeriod/capSlot + 1]spendSlot
	}
	const limit = 1e9
	l, rng := smallState(), rand.New(rand.NewPCG(3, 4))
	devices, rings := [...]device{{cap: limit}, {cap: limit}, {cap: limit}}, [3]ring{}
	for range 50_000 {
		if i, paid := rng.IntN(len(devices)), protocol.Amount(rng.IntN(1000)); rng.IntN(2) == 0 {
			l.countAgainstCap(&devices[i], paid)
			rings[i].undated += paid
		} else {
			l.now = l.now.Add(capSlot / 4 * protocol.Period(1+rng.IntN(32)>>rng.IntN(8)))
			l.dateSpends()
			for i := range rings {
				if slot := &rings[i].slots[int(l.now/protocol.Time(capSlot))%len(rings[i].slots)]; rings[i].undated > 0 {
					slot.amount = backing{slot.amount, slot.until}.at(l.now) + rings[i].undated
					slot.until, rings[i].undated = l.now.Add(capPeriod), 0
				}
			}
		}
		for i, r := range rings {
			left := limit - r.undated
			for _, slot := range r.slots {
				left -= backing{slot.amount, slot.until}.at(l.now)
			}
			require.Equal(t, left, l.capLeft(&devices[i]))
		}
	}
	require.LessOrEqual(t, int(l.recent.len), 1+len(rings)*(1+len(rings[0].slots)), "rows are used again")
}
