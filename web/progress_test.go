package web_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// await holds a reply back until it is released, or the browser has hung up.
func await(r *http.Request, released <-chan struct{}) {
	select {
	case <-released:
	case <-r.Context().Done():
	}
}

func TestLong_TheFirstScreenCountsDownALongLog(t *testing.T) {
	t.Parallel()
	aged := ageTill(t, 0)
	aged.payLong(2 * protocol.MaxSegmentEntries)
	payer := installTill(t, aged)
	payer.See("Not answering")
	require.NotContains(t, payer.Text(), "Sending your payments")

	released := make(chan struct{})
	payer.phone.Network.Tamper(func(r *http.Request, sent, body []byte) []byte {
		if command, _ := protocol.DecodeCommand(aged.ledger.Founding.Ledger, request(sent).WithoutQuery().Body); command.Sync != nil && command.Sync.Segment.First > 1 {
			await(r, released)
		}
		return body
	})
	payer.site.NoSignal.Store(false)
	payer.Reload()
	payer.Until("a count of the rest", `() => {
		const left = Number(document.getElementById("unsent")?.innerText.replace(/\D/g, ""));
		return left > 0 && left < 3000;
	}`)
	payer.See("Sending your payments")
	payer.Inspect("sending-a-long-log")
	close(released)
	payer.Until("the whole log", `async () => (await import("/wallet/state.js")).state.unsent === 0`)
	require.NotContains(t, payer.Text(), "Sending your payments")
}

func TestLong_AWalletThatLacksNewPaymentsSaysHowFarItHasGot(t *testing.T) {
	c := up(t)
	stall, tom := readyMember(t, c, "Millbrook Bakery", 200_00), c.AddDevice(c.OpenAccount("Tom Reed", 1000_00).Account, "", 900_00)
	sell := func(count int) {
		for range count {
			fixture.Must(tom.Spend(device.Bill{To: stall.key.Account, Amount: 1}))
		}
		c.Sync(tom)
	}
	stall.noRoutineSyncs()
	sell(1)
	stall.Eval(syncAndRead)
	stall.See("Up to date", "0.01")

	released := make(chan struct{})
	var first atomic.Value // the first page's cursor
	stall.phone.Network.Tamper(func(r *http.Request, sent, body []byte) []byte {
		if q, err := protocol.VerifyQuery(c.Roster.Ledger, request(sent).Body); r.URL.Path == wire.Path && err == nil && q.Kind == protocol.QueryStatement {
			if first.CompareAndSwap(nil, string(q.Cursor)); first.Load() != string(q.Cursor) {
				await(r, released)
			}
		}
		return body
	})
	sell(2*protocol.MaxPage + 300)
	stall.Until("news of the sales", `async () => {
		await (await import("/wallet/sync.js")).sync({ read: true });
		return (await import("/wallet/state.js")).state.historyLacks;
	}`)
	stall.See("History incomplete")
	stall.Press("History")
	stall.See("not on this device yet", "have arrived, back to")
	stall.Inspect("history-on-its-way")
	close(released)
	stall.Until("the rest", `() => !document.body.innerText.includes("not on this device yet")`)
	stall.Press("Wallet")
	stall.See("Up to date")
}
