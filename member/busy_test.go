package member_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/ordered/orderedtest"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A busyTill keeps its table in pages, as a browser does, so that a test can count how many it reads.
type busyTill struct {
	*world
	*phone
	pages  *orderedtest.Pages
	random *rand.Rand
	height uint64
}

func newBusyTill(t *testing.T) *busyTill {
	b := &busyTill{world: newWorld(t), pages: new(orderedtest.Pages), random: rand.New(rand.NewPCG(1, 2)), height: 1 << 20}
	b.play(step{"open", "shop", "100.00"})
	b.phone = b.add("shop", "till", client.NewDevice{})
	b.memory.Rows = ordered.Paged(b.pages)
	b.play(step{"open", "ana", "100.00", "phone"})
	b.play(step{"till", "syncs"})
	return b
}

// hear gives the till the news of some sales at the account's other tills. One in 200 is dated a year ahead.
func (b *busyTill) hear(count int, ref func() string) {
	now, lines := b.live.Now(), make([]protocol.Line, count)
	b.height++
	for i := range lines {
		payer := 100 + b.random.Uint32N(3000)
		lines[i] = protocol.Line{
			Kind: protocol.MovedBySpend, From: protocol.AccountID(payer), To: b.accounts["shop"], Amount: 1_00, Device: protocol.DeviceID(payer),
			Seq: b.height<<12 + uint64(i), Time: now.Unix() - b.random.Int64N(86400), Ref: ref() + "/1.00", Height: b.height, Confirmed: protocol.TimeOf(now),
		}
		if i%200 == 0 {
			lines[i].Time += 365 * 86400
		}
	}
	require.NoError(b, b.Device.Keep(nil, func(t *sales.Table) { t.KeepNews(sales.News{Page: sales.Page{Lines: lines}}) }))
}

func (b *busyTill) newRef() string {
	return sales.NewRef(protocol.DeviceID(90+b.random.IntN(4)), protocol.TimeOf(b.live.Now()), b.random.Uint32(), "AAA")
}

func TestASaleAndTheFirstScreenReadFewPagesHoweverManySalesThereAre(t *testing.T) {
	b := newBusyTill(t)
	for range 20 {
		b.hear(2000, b.newRef)
	}
	reads := func(work func()) int {
		b.memory.Rows = ordered.Paged(b.pages) // with nothing in memory
		before := b.pages.Reads
		work()
		return b.pages.Reads - before
	}
	require.Greater(t, reads(func() { b.search(b.phone, false) }), 150)
	require.Less(t, reads(func() {
		fixture.Must(b.act(b.phone, step{"till", "requests", "1.00", "as", "q"}))
		b.play(step{"phone", "pays", "q", "as", "r"})
		require.Equal(t, "good", fixture.Must(b.act(b.phone, step{"till", "takes", "r", "for", "q"}))[0])
	}), 20)
	require.Less(t, reads(func() {
		now := protocol.TimeOf(b.live.Now())
		fixture.Must(b.Summary())
		require.Len(t, fixture.Must(b.Sales(t.Context(), nil, member.Search{Limit: 4})).Payments, 4)
		require.Equal(t, 40_001, fixture.Must(b.Takings(now-25*3600_000, now+1000)).Sales)
	}), 20)
}

func TestABusyTillsTableStaysLevel(t *testing.T) {
	b := newBusyTill(t)
	b.window = 1000
	size := func() (bytes int) {
		require.NoError(t, b.memory.Rows.View(func(r ordered.Reader) error {
			for key, value := range r.Ascend(nil, nil) {
				bytes += len(key) + len(value)
			}
			return nil
		}))
		return bytes
	}
	var sizes []int
	for range 30 {
		b.live.Pass(72 * time.Hour)
		b.Device = fixture.Must(device.Open(b.restart(), b.config(b.phone)))
		fixture.Must(b.client().Sync(t.Context(), b.Device, 0))
		b.hear(1500, b.newRef)
		for range 50 {
			fixture.Must(b.Request(member.Asking{Amount: 1, Note: "never paid"}))
		}
		sizes = append(sizes, size())
	}
	require.InEpsilon(t, sizes[14], sizes[29], 0.02)
	b.audit(b.phone)
}

// A counting store counts the rows that are looked up.
type counting struct {
	ordered.Store
	ordered.Writer
	gets *int
}

func (c counting) Update(f func(ordered.Writer) error) error {
	return c.Store.Update(func(w ordered.Writer) error { return f(counting{Writer: w, gets: c.gets}) })
}

func (c counting) Get(key []byte) []byte { *c.gets++; return c.Writer.Get(key) }

// Somebody has printed a single request, and everybody pays it.
func TestABillWithThousandsOfPartsCostsLinearWork(t *testing.T) {
	b, gets := newBusyTill(t), 0
	b.window, b.memory.Rows = -1, counting{Store: b.memory.Rows, gets: &gets}
	ref := fixture.Must(b.Request(member.Asking{Amount: 1_00})).Reference
	b.hear(1000, func() string { return ref })
	b.play(step{"wait", "400h"})
	b.Device = fixture.Must(device.Open(b.restart(), b.config(b.phone)))
	fixture.Must(b.client().Sync(t.Context(), b.Device, 0))
	require.Less(t, gets, 20*1000)
	require.Equal(t, "-999.00", b.play(step{"till", "owes"}))
}

func TestATillForStaffDropsTheLinesThatItFetchedBeforeItWasLimitedToSales(t *testing.T) {
	b := newBusyTill(t)
	b.hear(10, b.newRef)
	view := b.live.Account(b.accounts["shop"])
	view.SalesOnly = true
	require.NoError(t, b.Device.KeepAccount(view))
	require.Empty(t, b.search(b.phone, false))
	require.True(t, fixture.Must(b.Summary()).Behind)
}

func TestABusyTillFindsARepeatedPaymentWithoutReadingItsSales(t *testing.T) {
	b := newBusyTill(t)
	bill := device.Bill{To: b.accounts["ana"], Amount: 5_00}
	fixture.Must(b.Device.Pay(bill))
	b.play(step{"till", "syncs"})
	b.live.Pass(50 * time.Minute)
	now, lines := b.live.Now(), make([]protocol.Line, 5000)
	for i := range lines {
		lines[i] = protocol.Line{
			Kind: protocol.MovedBySpend, From: 100, To: b.accounts["shop"], Amount: 1_00, Device: 100,
			Seq: uint64(i + 1), Time: now.Unix(), Ref: b.newRef(), Height: b.height, Confirmed: protocol.TimeOf(now),
		}
	}
	require.NoError(t, b.Device.Keep(nil, func(t *sales.Table) { t.KeepNews(sales.News{Page: sales.Page{Lines: lines}}) }))

	b.memory.Rows, b.pages.Reads = ordered.Paged(b.pages), 0
	require.NotNil(t, b.Repeats(bill))
	require.Less(t, b.pages.Reads, 10)
}
