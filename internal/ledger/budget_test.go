package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func TestADeviceThatCanMoveNoMoneyAddsNothingToTheArchive(t *testing.T) {
	w := newWorld(t)
	ada := w.open(15_00, 1)
	phone := ada.phones[0]
	phone.sync(15_00)
	for i := range p.MaxSegmentEntries {
		phone.Add(p.Entry{To: ada.id, Amount: 1, Ref: fmt.Sprintf("%032d", i)})
	}
	phone.send(phone.Sync(1, phone.Last(), p.Request{}))
	equal(t, w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: phone.Device}).Code, p.OK)
	equal(t, w.order(p.Action{Kind: p.CloseAccount, Account: ada.id}).Code, p.OK)
	for name, request := range map[string]func(uint64) p.Request{
		"requests": func(n uint64) p.Request { return p.Request{Number: n} },
		"releases": func(n uint64) p.Request { return p.Request{Release: p.Release{Through: n}} },
	} {
		var junk [][]byte
		for range 100 {
			phone.requests++
			junk = append(junk, phone.Log.Sync(1, phone.Last(), request(phone.requests)))
		}
		w.apply(junk...)
		if kept := len(w.last.Block.Commands); kept > 1 {
			t.Errorf("%s: one block keeps %d of them, %d KiB, for good", name, kept, len(w.last.Block.Encode())>>10)
		}
	}
}

func (d *phone) pad(to *household, count int) {
	for range count {
		d.Add(p.Entry{To: to.id, Amount: 1, Ref: strings.Repeat("x", p.MaxRefBytes)})
	}
}

// flood sends a device's first entries again and again, as a lying node would, and returns what is archived.
func (d *phone) flood() (bytes int) {
	for _, last := range []uint64{1, d.Last() + 1} { // large syncs, and then the smallest
		for changed := true; changed; {
			d.requests++
			d.w.apply(d.Log.Sync(last, d.Last(), p.Request{Number: d.requests, Demand: p.Demand{Want: 10_00}}))
			if changed = len(d.w.last.Block.Commands) > 0; changed {
				bytes += len(d.w.last.Block.Encode())
			}
		}
	}
	return bytes
}

func TestOneAccountStaysWithinWhatTheRunbookPlansAndIsNamed(t *testing.T) {
	const planned = 50e9 / 365 / 24 / 3600 // bytes a second
	w := newWorld(t)
	ada, shop := w.open(1000_00, 2), w.open(0, 0)
	for _, d := range ada.phones {
		d.sync(20_00)
		d.pad(ada, p.MaxSegmentEntries)
		d.flood()
	}
	w.restart()
	w.wait(hour)
	var archived int
	for _, d := range ada.phones {
		archived += d.flood()
	}
	require.Less(t, float64(archived)/3600/2*(p.MaxDevices+1), planned/2) // the rest is for hand-ins and orders

	listed := func() int {
		return len(fixture.Must(w.Accounts(&p.Query{Height: w.Height(), Only: p.OnlyBarred})).Accounts)
	}
	equal(t, w.view(ada.id).Devices[0].Heavy, true)
	equal(t, listed(), 1)

	// It keeps out neither its own receipts nor the proof of a fork.
	d, other := ada.phones[0], ada.phones[1]
	d.pay(shop, 1)
	equal(t, w.apply(d.Log.Sync(d.Last()-9, d.Last(), p.Request{})).Code, p.OverBudget)
	equal(t, w.apply(d.HandIn(d.Last()-1, d.Last())).Code, p.OK)
	other.Log = &fixture.Log{Coop: coop, Key: other.Key, Device: other.Device}
	other.pad(shop, p.MaxSegmentEntries)
	equal(t, w.apply(other.Log.Sync(1, other.Last(), p.Request{})).Code, p.Forked)

	w.wait(day)
	equal(t, w.view(ada.id).Devices[0].Heavy, false)
}

func TestLong_AnAccountsLostDevicesShareOneRate(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000_00, 4)
	// Each sync confirms one spend more.
	flood := func(d *phone) (syncs int) {
		for ; ; syncs++ {
			next := d.backup()
			next.pad(ada, 1)
			if w.apply(next.Log.Sync(next.Last()-999, next.Last(), p.Request{})).Code == p.OverBudget {
				return syncs
			}
			d.Log = next.Log
		}
	}
	for _, d := range ada.phones {
		d.sync(100_00)
		d.pad(ada, 1000)
		w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: d.Device})
		d.send(d.Log.Sync(1, 1000, p.Request{}))
		flood(d)
	}
	w.wait(hour)
	var syncs int
	for _, d := range ada.phones {
		syncs += flood(d)
	}
	require.InDelta(t, 128*3600/37_000, syncs, 4)
}

func TestALogThatIsOverTheBudgetIsOnlyDelayed(t *testing.T) {
	for rules, spends := range map[int]p.Amount{2: 300_000, 3: 357_000} {
		t.Run(fmt.Sprint("version ", rules), func(t *testing.T) {
			underVersion(t, rules)
			handOverWithDelays(t, spends)
		})
	}
}

func handOverWithDelays(t *testing.T, spends p.Amount) {
	w := newWorld(t)
	ada, shop := w.open(4000_00, 2), w.open(0, 0)
	d := ada.phones[0]
	d.sync(3600_00)
	var delays int
	for head := d.Segment(1, 0).Prev; w.view(shop.id).Balance < spends; {
		first := uint64(w.view(shop.id).Balance) + 1
		entries := make([]p.Entry, p.MaxSegmentEntries)
		for i := range entries {
			entries[i] = p.Entry{To: shop.id, Amount: 1, Ref: fmt.Sprintf("%032d", i)}
		}
		segment := p.NewSegment(d.Device, first, head, entries)
		head = segment.HeadAt(segment.Last())
		sync := p.SignSync(coop.Ledger, d.Key, segment, head, p.Request{})
		if w.apply(sync).Code == p.OverBudget {
			require.Greater(t, first, uint64(40_000))
			equal(t, ada.phones[1].sync(1), p.OK)
			delays++
			w.wait(hour / 6)
			equal(t, w.apply(sync).Code, p.OK)
		}
	}
	require.Positive(t, delays)
}

// workloads/corners/long-logs.json has logs of up to 300,000 spends, and allows three minutes for them.
// handOverEndlessLog syncs copies of an entry until the budget is used up.
func (w *world) handOverEndlessLog(d *phone, entry p.Entry) (confirmed uint64, bytes int) {
	entries := slices.Repeat([]p.Entry{entry}, p.MaxSegmentEntries)
	d.sync(4000_00)
	for head := d.Segment(1, 0).Prev; ; confirmed += p.MaxSegmentEntries {
		sign := func(entries []p.Entry) (sync []byte, end p.Hash) {
			segment := p.NewSegment(d.Device, confirmed+1, head, entries)
			end = segment.HeadAt(segment.Last())
			return p.SignSync(coop.Ledger, d.Key, segment, end, p.Request{}), end
		}
		sync, end := sign(entries)
		if code := w.apply(sync).Code; code != p.OK {
			equal(w, code, p.OverBudget)
			return confirmed, bytes
		}
		head, bytes = end, bytes+len(sync)
	}
}

func TestAVeryLongLogIsConfirmedAtOnceThoughItsNotesAreLong(t *testing.T) {
	w := newWorld(t)
	ada, shop := w.open(20_000_00, 2), w.open(0, 0)
	wage := p.Entry{To: shop.id, Amount: 1, GrantedAt: w.now, Extension: p.LongNote("wages for the third week, with the ferry fares")}
	confirmed, _ := w.handOverEndlessLog(ada.phones[0], wage)
	require.InDelta(t, 325_000, confirmed, 25_000)
	w.restart()
	_, bytes := w.handOverEndlessLog(ada.phones[1], wage)
	require.InDelta(t, 2<<20, bytes, 128<<10, "another device brings only its own budget")
}

func TestAnAccountHasOneBudgetForVeryLongLogs(t *testing.T) {
	underVersion(t, 2)
	w := newWorld(t)
	ada, shop := w.open(20_000_00, 2), w.open(0, 0)
	sale := p.Entry{To: shop.id, Amount: 1, Ref: "till-12345-eKq3x9TbwB7K/0.01"}
	confirmed, bytes := w.handOverEndlessLog(ada.phones[0], sale)
	require.Greater(t, confirmed, uint64(250_000))
	require.Less(t, bytes, 10<<20)
	equal(t, w.view(ada.id).Devices[0].Heavy, true)
	w.restart()
	_, bytes = w.handOverEndlessLog(ada.phones[1], sale)
	require.InDelta(t, 2<<20, bytes, 128<<10, "another device brings only its own budget")
}

// A member's orders are bounded by their number, so they must not be large.
func TestAMembersOrderCannotBePaddedWithSignatures(t *testing.T) {
	w := newWorld(t)
	ada := w.open(0, 0)
	keys := []ed25519.PrivateKey{ada.recovery}
	for i := range 4 {
		equal(t, w.order(p.Action{Kind: p.Pause, Account: ada.id}, keys...).Code, p.OK)
		keys = append(keys, fixture.Key(fmt.Sprint("padding ", i)))
	}
	equal(t, w.order(p.Action{Kind: p.Pause, Account: ada.id}, keys...).Code, p.NotAllowed)
	require.Empty(t, w.last.Block.Commands)
}

// A refused order is archived too, and one that soon expires would soon leave room for the next.
func TestLong_OneStewardsLargeOrdersCannotFillEveryArchive(t *testing.T) {
	const hours = 4
	w, eve := newWorld(t), coop.Stewards[2]
	raw := signed(p.NewOrder(openings(p.MaxOpenings, 1), w.now), eve)
	var archived int
	for range hours {
		for full := false; !full; {
			var block [][]byte
			for range 128 {
				block = append(block, w.lonePropose(raw, p.ShortHash{}))
			}
			a := w.Apply(w.Height()+1, w.now, verify(t, block))
			archived, full = archived+len(a.Block.Commands), len(a.Block.Commands) == 0
		}
		w.now = w.now.Add(hour + 1000)
		w.Apply(w.Height()+1, w.now, nil)
		w.restart()
	}
	require.Equal(t, 4096, archived, "orders of %d bytes", len(raw))
	w.now = w.now.Add(day)
	w.Apply(w.Height()+1, w.now, nil)
	equal(t, w.Apply(w.Height()+1, w.now, verify(t, [][]byte{w.lonePropose(raw, p.ShortHash{})})).Results[0].Code, p.OrderExpired)
}
