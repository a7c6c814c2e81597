package e2e

import (
	"bytes"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
)

func TestLong_ACommandDoesNotWaitInSilenceForOneThatIsPaused(t *testing.T) {
	if knownbug.Shown(t, 4368, "has neither ended nor said anything") {
		return
	}
	w := sharedWorld(t)
	w.member("shop", "0", "till")
	paused := folder.Open(w.path("till"))
	_, _, err := paused.Lock()
	w.check(err)
	defer paused.Unlock()

	var said bytes.Buffer
	balance := w.command("balance --device till --timeout 1s")
	balance.Stdout, balance.Stderr = &said, &said
	w.check(balance.Start())
	patience := time.AfterFunc(5*time.Second, func() { _ = balance.Process.Kill() }) // it may have just ended
	_ = balance.Wait()                                                               // any failure of its own will do
	if killed := !patience.Stop(); killed && said.Len() == 0 {
		t.Error("balance --timeout 1s has neither ended nor said anything in 5 s")
	}
}
