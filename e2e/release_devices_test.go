package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Those releases wait for a rush to end, in a lobby that the nodes no longer have, and know neither signed tails nor cuts.
func TestLong_TheDevicesOfEveryReleaseSettleAgainstTodaysNodes(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{firstRelease, secondRelease, thirdRelease} {
		t.Run(commit, func(t *testing.T) {
			w := ownWorld(t, local.Spec{Nodes: 4})
			old := w.withRelease(commit)
			shop := old.member("shop", "0", "till")
			old.member("farm", "1000", "old-phone")
			w.member("mill", "1000", "phone")
			sales := 0
			sell := func(payer *world, phone string, earlier int) {
				for range earlier {
					payer.do("pay --device %s %s 1", phone, shop)
				}
				old.do("receive --device till %s", payer.do("pay --device %s %s 1", phone, shop).Receipt)
				sales += earlier + 1
			}
			settle := func(when, flags string) {
				synced := old.do("sync --device till %s", flags)
				w.equal("the receipts that wait or were refused "+when, synced.Waiting+len(synced.Refused), 0)
				w.equal("the takings "+when, old.do("balance --device till").Balance, sales*1_00)
			}

			sell(w, "phone", protocol.LongestUnsignedTail+1)
			sell(old, "old-phone", protocol.LongestUnsignedTail+1)
			settle("on a quiet day", "")

			endRush := w.rush()
			w.eventually("a sync that leaves a receipt to its payer", func() bool {
				sell(old, "old-phone", 0)
				return old.do("sync --device till").Waiting > 0
			})
			sell(w, "phone", 0)
			if commit == firstRelease { // It cannot wait, so it is synced again.
				endRush()
				w.eventually("the end of the rush", func() bool { return old.do("sync --device till").Waiting == 0 })
				settle("after a rush", "")
			} else {
				time.AfterFunc(5*time.Second, endRush)
				settle("after a rush", "--wait")
			}
			w.equal("the payers' tips", old.do("sync --device old-phone").Confirmed+w.do("sync --device phone").Confirmed, sales)

			if commit != firstRelease { // That has no service.
				s := old.service("")
				for i := range 2 { // By the second, it is surely waiting at the nodes.
					w.do("pay --device phone %s", s.ask("POST /v1/bills", `{"id": "%d", "amount": 900}`, i).Request)
					w.do("sync --device phone")
					w.eventually("the news", func() bool { return s.ask(fmt.Sprint("GET /v1/bills/", i), "").State == "confirmed" })
				}
			}
		})
	}
}

// rush has a crowd sync long logs, wave after wave, until it is ended.
func (w *world) rush() (end func()) {
	transport := dial.New(dial.Options{})
	m := &market{world: w, nodes: client.New(fixture.Must(cli.ReadCharter(w.CharterFile())), transport, client.Options{})}
	m.openCustomers(32)
	ctx, cancel := context.WithCancel(w.Context())
	var crowd sync.WaitGroup
	crowd.Go(func() {
		// An account counts towards a rush only once in two seconds.
		for ; ctx.Err() == nil; _ = throttle.Sleep(ctx, 2*time.Second) {
			for _, d := range m.customers {
				for range 500 {
					_, _ = d.Spend(device.Bill{To: d.Identity().Account, Amount: 1}) // In the first wave it has no grant.
				}
			}
			var wave sync.WaitGroup
			for _, d := range m.customers {
				wave.Go(func() { _, _ = m.nodes.Sync(ctx, d, 0) }) // The caller looks for the rush that these make.
			}
			wave.Wait()
		}
	})
	end = func() { cancel(); crowd.Wait() }
	w.Cleanup(func() { end(); transport.Close() })
	return end
}
