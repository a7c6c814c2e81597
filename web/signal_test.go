package web_test

import (
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
)

// The wait for each word is less than a sync's own limit, so the wallet must say it while it is still trying.
func TestLong_AWalletSaysWhyItCannotSyncAndSavesASettingAllTheSame(t *testing.T) {
	c := up(t, "--no-demo")
	ada := readyMember(t, c, "Ada Thorne", 400_00)
	hold := func(held func(sent []byte) bool) {
		ada.phone.Network.Tamper(func(r *http.Request, sent, body []byte) []byte {
			if r.URL.Path == wire.Path && held(sent) {
				<-r.Context().Done()
			}
			return body
		})
		ada.Reload()
	}
	hold(func([]byte) bool { return true }) // as in a crowd or on a weak line, no node shakes hands
	ada.See("Connecting…")
	hold(func(sent []byte) bool { return len(sent) > 0 }) // as with no quorum, none confirms
	ada.See("Not answering")

	ada.Press("Settings", "Money on this device")
	ada.Type("How much", "70")
	ada.Press("Set this amount")
	ada.See("Your choice takes effect", "Set to 70.00")
	ada.Press("Done")

	ada.phone.SetOnline(false)
	ada.Reload()
	ada.See("No signal")
	ada.phone.Network.Tamper(nil)
	ada.phone.SetOnline(true)
	ada.See("Up to date", "70.00")
}

func TestLong_AnAmountToCarryIsShownToTakeEffectHoweverLateItsSyncEnds(t *testing.T) {
	ada := readyMember(t, up(t), "Ada Thorne", 400_00)
	released := make(chan struct{})
	ada.phone.Network.Tamper(func(r *http.Request, _, body []byte) []byte {
		if r.URL.Path == wire.Path {
			select {
			case <-released:
			case <-r.Context().Done():
			}
		}
		return body
	})
	ada.Press("Settings", "Money on this device")
	ada.Type("How much", "70")
	ada.Press("Set this amount")
	ada.See("Your choice takes effect")
	close(released)
	ada.See("This device now has", "Set to 70.00")
}

func TestLong_ARoutineSyncIsOneRequest(t *testing.T) {
	c := up(t)
	ada, payee := readyMember(t, c, "Ada Thorne", 400_00), c.OpenAccount("Ferry", 0).Account
	ada.pay(payee, "3.00", "")
	ada.Press("Done")
	ada.allConfirmed()
	var mu sync.Mutex
	var methods []wire.Method
	ada.phone.Network.Tamper(func(r *http.Request, sent, body []byte) []byte {
		if mu.Lock(); r.URL.Path == wire.Path {
			methods = append(methods, request(sent).Method)
		}
		mu.Unlock()
		return body
	})
	// A node that is slow on a busy machine is sent copies, so not every sync will do.
	for syncs, once := 0, false; !once; syncs++ {
		require.Less(t, syncs, 100)
		ada.Eval(`async () => { await (await import("/wallet/sync.js")).sync() }`)
		mu.Lock()
		once, methods = slices.Equal(methods, []wire.Method{wire.Visit}), nil
		mu.Unlock()
	}
	ada.See("Up to date")
}
