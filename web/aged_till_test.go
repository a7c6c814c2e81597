package web_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	salesADay  = 20_000
	scansOneIn = 5
	syncsADay  = 10
	membership = 300_000 // with three devices each
)

// An agedTill is one of the five tills of a busy vendor, after some days of trade.
//
// Signing and confirming seven million payments would take hours. So the payers of its past are made up: their requests,
// receipts, answers and lines go through the table as real ones do, but no signature is checked and the ledger never sees them.
type agedTill struct {
	b      testing.TB
	ledger *ledgertest.Committee
	me     protocol.Result
	db     *database
	dir    string
	folder *folder.Storage
	sizes  []int // of its pages, after each 30 days

	device   *device.Device
	noSignal bool
}

// A tillHome has its folder's stamp, so that the copy there counts as the original.
type tillHome struct {
	device.Storage
	store ordered.Store
	stamp int64
}

func (h tillHome) Store() ordered.Store { return h.store }
func (h tillHome) Stamp() int64         { return h.stamp }

func ageTill(b testing.TB, days int) *agedTill {
	var behind atomic.Int64
	behind.Store(int64(days) * int64(24*time.Hour))
	now := func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
	t := &agedTill{b: b, ledger: ledgertest.Found(ledgertest.Options{Now: now, Founded: protocol.TimeOf(now())}), db: &database{lists: map[string][][]byte{}}, dir: b.TempDir()}

	t.folder = folder.Open(t.dir)
	_, _, err := t.folder.Lock()
	require.NoError(b, err)
	require.NoError(b, t.folder.Replace([]byte{0}))
	home := tillHome{t.db.open("device"), t.db.rows(), fixture.Must(t.folder.Stamp())}
	t.folder.Unlock()
	id := device.Identity{Key: ledgertest.NewKey()}
	id.Account, id.Device = t.ledger.Open(1000_00, id.Key, ledgertest.NewKey(), ledgertest.NewKey(), ledgertest.NewKey(), ledgertest.NewKey())
	t.me = protocol.Result{Account: id.Account, Device: id.Device}
	till := fixture.Must(device.Create(home, device.Config{Roster: t.ledger.Founding, Now: now}, id))
	link := client.New(t.ledger.Founding, clienttest.Nodes{Committee: t.ledger}, client.Options{})
	var pattern *protocol.Receipt
	for payer, n := t.payer(), 0; n < 4; n++ { // so each receipt carries three earlier payments
		pattern = fixture.Must(device.ParseReceipt(fixture.Must(payer.Pay(device.Bill{To: id.Account, Amount: 10_00, Ref: t.ref(1, 10_00)})).Receipt))
	}
	tips := make([]uint64, 3*membership)
	for sync := range days * syncsADay {
		fixture.Must(link.Exchange(b.Context(), till, client.Plan{Lines: client.NewestLines, Card: true}))
		behind.Add(-int64(24 * time.Hour / syncsADay))
		t.ledger.Heartbeat()
		require.NoError(b, till.Keep(nil, func(table *sales.Table) { t.trade(table, *pattern, tips) }))
		if (sync+1)%(30*syncsADay) == 0 {
			size := 0
			for _, page := range t.db.pages.Stored {
				size += len(page)
			}
			t.sizes = append(t.sizes, size)
		}
	}
	fixture.Must(link.Exchange(b.Context(), till, client.Plan{Lines: client.NewestLines, Card: true}))
	t.device = till
	return t
}

// trade adds the sales between two syncs. Half are to 3,000 regulars, and half to any member at all.
func (t *agedTill) trade(table *sales.Table, receipt protocol.Receipt, tips []uint64) {
	const count, firstNumber = salesADay / syncsADay, 10_000 // which is above those of the real payers
	now, height := t.ledger.Now(), t.ledger.Height()
	news := sales.News{Page: sales.Page{Stamp: table.Roster.Stamp(height), Names: protocol.Names{}}, Since: table.Top, Limit: count + 1}
	for n := range count {
		payer, amount := rand.IntN([]int{3000 * 3, 3 * membership}[n%2]), protocol.Amount(50+rand.IntN(3000))
		tips[payer] += 1 + rand.Uint64N(30)
		line := protocol.Line{
			Kind: protocol.MovedBySpend, Height: height, Confirmed: protocol.TimeOf(now), From: protocol.AccountID(firstNumber + payer/3), To: t.me.Account, Amount: amount,
			Device: protocol.DeviceID(firstNumber + payer), Seq: tips[payer], Time: now.Unix() - int64(count-n)*86400/salesADay, Ref: t.ref(n%scansOneIn, amount),
		}
		news.Lines, news.Names[line.From] = append(news.Lines, line), fmt.Sprint("Member Name ", payer/3)
		if n%scansOneIn == 0 {
			grant := receipt.Grant.Result.Standing
			receipt.Payment.Device, receipt.Payment.Seq, receipt.Payment.Entry = line.Device, line.Seq, line.Entry()
			grant.Account, grant.Name, grant.Tip, receipt.Payment.Since = line.From, news.Names[line.From], line.Seq-1, line.Seq-1
			table.Ask(line.To, line.Ref, amount, "")
			taken := fixture.Must(table.Take(sales.Checked{Receipt: &receipt}, &sales.Counter{Ref: line.Ref, Amount: amount}))
			require.NoError(t.b, taken.Doubt())
		}
	}
	answers := sales.Answers{Stamp: news.Stamp, At: protocol.TimeOf(now)}
	for _, q := range table.Questions() {
		q.Facts = sales.Facts{Confirmed: true, Paid: true, PaidBy: q.From}
		answers.Questions = append(answers.Questions, &q)
	}
	table.Settle(answers)
	slices.Reverse(news.Lines)
	table.KeepNews(news)
}

// ref makes the reference of a request of one of the vendor's tills, of which this is number 0.
func (t *agedTill) ref(till int, amount protocol.Amount) string {
	ref, _ := sales.WithDue(sales.NewRef(t.me.Device+protocol.DeviceID(till), protocol.TimeOf(t.ledger.Now()), rand.Uint32(), "tag"), amount, 0)
	return ref
}

// sought is what the seller searches for: an amount that one sale in 3,000 has, if the till has made that many.
func (t *agedTill) sought() string {
	if len(t.sizes) == 0 {
		return "-1.00"
	}
	return "+" + protocol.Amount(1000+rand.IntN(2000)).String()
}

// payer opens a real account, with a device that can pay.
func (t *agedTill) payer() *device.Device {
	id := device.Identity{Key: ledgertest.NewKey()}
	id.Account, id.Device = t.ledger.Open(1000_00, id.Key)
	d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: t.ledger.Founding, Now: t.ledger.Now, Light: true}, id))
	t.syncPayer(d)
	return d
}

func (t *agedTill) syncPayer(d *device.Device) {
	fixture.Must(d.Adopt(t.ledger.Confirm(fixture.Must(d.Ask(500_00)).Command)))
}
