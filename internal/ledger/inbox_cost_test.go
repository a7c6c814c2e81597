package ledger_test

import (
	"reflect"
	"runtime"
	"slices"
	"testing"

	p "ferrowmere.coop/tallyline/protocol"
)

func liveMiB() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc >> 20)
}

func (w *world) lonePropose(raw []byte, batch p.ShortHash) []byte {
	e := coop.Stewards[2]
	return coop.OrderAfter(w.Point(), p.Action{Kind: p.Propose, Key: p.PublicKeyOf(e), Batch: batch, Proposed: raw}, w.now+1000, e)
}

// One steward enters one small order 512 times, and then repeats it about once a second.
func TestLong_OneStewardCannotFillThePastWithCopiesOfTheInbox(t *testing.T) {
	w := newWorld(t)
	raw := signed(p.NewOrder(p.Action{Kind: p.DismissClerk}, w.now.Add(20*oneDay)), coop.Stewards[2])
	step := func(b p.ShortHash) p.Code {
		w.now += 1000
		return w.Apply(w.Height()+1, w.now, verify(t, [][]byte{w.lonePropose(raw, b)})).Results[0].Code
	}
	for i := range 512 {
		equal(t, step(p.ShortHash{1, byte(i), byte(i >> 8)}), p.OK)
	}
	before := liveMiB()
	for range 16384 {
		equal(t, step(p.ShortHash{}), p.OK)
	}
	grown := liveMiB() - before
	runtime.KeepAlive(w)
	if grown > 64 {
		t.Fatalf("one steward, with %d bytes a second, holds %d MiB of live heap on every node", len(w.lonePropose(raw, p.ShortHash{})), grown)
	}
}

// One steward lists an import that was carried out over a day ago under ever new batch names. If such a batch had
// had its time at once, the room would be free again each hour, not each day, and the past would keep every copy.
func TestLong_OneStewardCannotFreeHerRoomInTheInboxHourly(t *testing.T) {
	w, ada, ben, eve := newWorld(t), coop.Stewards[0], coop.Stewards[1], coop.Stewards[2]
	o := p.NewOrder(openings(p.MaxOpenings, 1), w.now.Add(14*oneDay))
	equal(t, w.propose(o, batchOf(o), ada), p.OK)
	equal(t, w.apply(signed(o, ada, ben)).Code, p.OK)
	w.wait(oneDay + 1000)
	raw, before, sent, fitted := signed(o, eve), liveMiB(), 0, 0
	const hours = 48
	for hour := range hours {
		var block [][]byte
		for i := range p.MaxProposalBytes/len(raw) - 1 {
			block = append(block, w.lonePropose(raw, p.ShortHash{1, byte(hour), byte(i), byte(i >> 8)}))
			sent += len(block[i])
		}
		r := w.Apply(w.Height()+1, w.now, verify(t, block))
		if first := slices.IndexFunc(r.Results, func(r p.Result) bool { return r.Code != p.OK }); first < 0 {
			fitted++
		} else { // That refusal supersedes the rest of the block.
			equal(t, r.Results[first].Code, p.InboxFull)
		}
		for range 121 { // heartbeats
			w.now += 30_000
			w.Apply(w.Height()+1, w.now, nil)
		}
	}
	grown := liveMiB() - before
	runtime.KeepAlive(w)
	if grown > 64 {
		t.Fatalf("after %d hours at %d bytes a second, one steward holds %d MiB of live heap on every node (room: 8 MiB)", hours, sent/hours/3600, grown)
	}
	equal(t, fitted, 2) // once a day
}

// Commands are verified side by side, and applied one by one. Unlike time, what that allocates does not depend on the machine.
func TestAProposedOrderIsNotDecodedAgainWhenItIsApplied(t *testing.T) {
	w, rows := newWorld(t), slices.Repeat([]p.NewLimit{{Account: 1}}, p.MaxNewLimits)
	raw := signed(p.NewOrder(p.Action{Kind: p.SetLimits, Limits: rows}, w.now.Add(oneDay)), coop.Stewards[2])
	equal(t, w.apply(w.lonePropose(raw, p.ShortHash{1})).Code, p.OK)
	repeat := verify(t, [][]byte{w.lonePropose(raw, p.ShortHash{})})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	equal(t, w.Apply(2, w.now, repeat).Results[0].Code, p.OK)
	runtime.ReadMemStats(&after)
	if used, decoded := after.TotalAlloc-before.TotalAlloc, uint64(len(rows))*uint64(reflect.TypeFor[p.NewLimit]().Size()); used >= decoded {
		t.Errorf("applying it allocated %d bytes, and its rows take %d", used, decoded)
	}
}
