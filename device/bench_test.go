package device

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// BenchmarkSettling is what the lab does for each of its devices, with 500 receipts.
func BenchmarkSettling(b *testing.B) {
	c, _, shop := newPair(b)
	payments, random := make([]Received, 500), rand.New(rand.NewPCG(1, 2))
	for i := range payments {
		payer := random.Uint32N(900_000)
		payments[i] = Received{SpendID: protocol.SpendID{Device: protocol.DeviceID(payer), Seq: 1 + random.Uint64N(500)}, From: protocol.AccountID(payer / 3)}
		payments[i].Entry = protocol.Entry{To: shop.Account, Amount: 1250, Time: c.Now().Unix(), Ref: DrawnRef(shop.Identity(), shop.Heard.Time, random.Uint32(), 1250)}
	}
	var keeping, planning, applying time.Duration
	timed := func(total *time.Duration, step func()) {
		began := time.Now()
		step()
		*total += time.Since(began)
	}
	for b.Loop() {
		till, answers := shop.backup(), sales.Answers{At: protocol.TimeOf(c.Now())}
		var questions []sales.Question
		timed(&keeping, func() { require.NoError(b, till.KeepUnseen(payments)) })
		timed(&planning, func() { questions = fixture.Must(till.Unsettled()) })
		for i := range questions {
			q := &questions[i]
			q.Facts, answers.Questions = sales.Facts{Confirmed: true, Paid: true, PaidBy: q.From}, append(answers.Questions, q)
		}
		slices.SortFunc(answers.Questions, func(a, b *sales.Question) int { return cmp.Compare(a.Device, b.Device) })
		timed(&applying, func() {
			_, news, _ := till.Settle(answers)
			require.Len(b, news, len(payments))
		})
	}
	for unit, total := range map[string]time.Duration{"keep-ns/receipt": keeping, "plan-ns/receipt": planning, "apply-ns/receipt": applying} {
		b.ReportMetric(float64(total)/float64(b.N*len(payments)), unit)
	}
}

// BenchmarkPayingWithNoSignal pays requests at the end of a log that is not confirmed.
func BenchmarkPayingWithNoSignal(b *testing.B) {
	for _, entries := range []int{500, 10_000} {
		b.Run(fmt.Sprint(entries), func(b *testing.B) {
			c := ledgertest.New(b)
			payer, shop := newAccount(b, c, 1e9, 1)[0], newAccount(b, c, 0, 1)[0]
			payer.sync()
			for range entries - 1 {
				fixture.Must(payer.Spend(payer.read(fixture.Must(shop.Invoice(1250)))))
			}
			bill := payer.read(fixture.Must(shop.Invoice(1250)))
			for b.Loop() {
				b.StopTimer()
				twin := payer.backup()
				b.StartTimer()
				fixture.Must(twin.Pay(bill))
			}
		})
	}
}
