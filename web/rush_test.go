package web_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

// keepUpRush has payers sync long logs until end is called, and returns once the ledger has noticed.
func keepUpRush(t *testing.T, c *browsertest.Committee) (end func()) {
	const payers, rest = 40, 2100 * time.Millisecond // an account counts once in two seconds
	ctx, stop := context.WithCancel(t.Context())
	var paying sync.WaitGroup
	var inRush atomic.Int64
	var devices []*device.Device
	for i := range payers {
		devices = append(devices, c.AddDevice(c.OpenAccount(fmt.Sprint("Payer ", i), 10_000_00).Account, "", 5_000_00))
	}
	for i, d := range devices {
		paying.Go(func() {
			for pause := rest * time.Duration(i) / payers; throttle.Sleep(ctx, pause) == nil; pause = rest {
				for range 500 {
					fixture.Must(d.Spend(device.Bill{To: d.Identity().Account, Amount: 1}))
				}
				if synced, _ := c.Client.Sync(ctx, d, 0); synced.Rush {
					inRush.Add(1)
				}
			}
		})
	}
	end = func() { stop(); paying.Wait() }
	t.Cleanup(end)
	require.Eventually(t, func() bool { return inRush.Load() > payers }, time.Minute, 10*time.Millisecond)
	return end
}

// withNoRoom returns a node's reply, with any room that it offers taken back, and reports whether it offered some.
func withNoRoom(reply []byte) (altered []byte, offered bool) {
	for rest := bytes.NewReader(reply); rest.Len() > 0; {
		r, err := wire.ReadReply(rest)
		if err != nil {
			return reply, false
		} else if r.Room != nil {
			r.Room, offered = &client.Room{ComeBack: 2 * time.Second}, true
		}
		altered = append(altered, r.Encode()...)
	}
	return altered, offered
}

// The payer never syncs, so only the wallet can settle its receipts.
func TestLong_InARushAWalletSettlesAtOnceOrComesBackByItselfWhenThereIsRoom(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	tom := c.AddDevice(c.OpenAccount("Tom Reed", 100_00).Account, "", 100_00)
	sellWithNoSignal := func(price string) {
		stall.phone.SetOnline(false)
		stall.Press("Get paid", price, "Show my request")
		stall.paste(fixture.Must(tom.Pay(fixture.Must(device.ParseInvoice(c.Roster.Ledger, stall.shownCode())))).Receipt)
		stall.Press("Done")
		stall.See("On its way to you")
	}
	expectSettled := func(balance string) {
		stall.Until("the receipt to settle", `() => !document.body.innerText.includes("On its way to you")`)
		stall.See("Up to date", balance)
	}
	sellWithNoSignal("8")
	keepUpRush(t, c)
	stall.phone.SetOnline(true)
	expectSettled("8.00")

	sellWithNoSignal("3")
	var hasRoom atomic.Bool
	var putOffs, commands atomic.Int64
	stall.phone.Network.Tamper(func(_ *http.Request, sent, reply []byte) []byte {
		if request, _ := wire.DecodeRequest(sent); request.WithoutQuery().Method == wire.Submit {
			commands.Add(1)
		}
		if altered, offered := withNoRoom(reply); offered && !hasRoom.Load() {
			putOffs.Add(1)
			return altered
		}
		return reply
	})
	stall.phone.SetOnline(true)
	stall.Until("a sync", `async () => (await import("/wallet/state.js")).state.link === "idle"`)
	stall.Eval(`async () => { await (await import("/wallet/sync.js")).sync() }`) // after any that is queued
	commands.Store(0)
	putOffs.Store(0)
	require.Eventually(t, func() bool { return putOffs.Load() >= 2 }, time.Minute, 10*time.Millisecond, "it comes back by itself")
	stall.See("On its way to you")
	require.Zero(t, commands.Load(), "it comes back with reads alone")
	hasRoom.Store(true)
	expectSettled("11.00")
}

// The wallet's own tests show when a sync gives way. Here the page is told that every sync did.
func TestLong_AWalletThatHasGivenWayDoesNotSayThatItIsUpToDate(t *testing.T) {
	c := up(t)
	stall := readyMember(t, c, "Millbrook Bakery", 200_00)
	stall.Eval(`() => {
		window.parse = JSON.parse;
		JSON.parse = (text) => parse(String(text).replace('"gaveWay":false', '"gaveWay":true'));
	}`)
	stall.Press("Up to date")
	stall.See("Cooperative busy")
	stall.Eval(`() => { JSON.parse = parse; }`)
	stall.Press("Cooperative busy")
	stall.See("Up to date")
}
