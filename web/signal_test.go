package web_test

import (
	"net/http"
	"testing"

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
	hold(func([]byte) bool { return true }) // as in a crowd, no node shakes hands
	ada.See("Cooperative busy")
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
