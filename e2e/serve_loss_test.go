package e2e

import (
	"os"
	"testing"
)

func TestLong_ARunningServiceHearsOfALossWithoutBeingAsked(t *testing.T) {
	w := foundedWorld(t)
	w.openPair()
	w.do("sync --device shop")
	w.Kill()
	w.clone("nodes", "snapshot")
	w.restart()
	w.check(os.Rename(w.path("shop"), w.path("till")))
	s, cursor := w.service(""), ""
	w.do("pay --device ada %s", s.ask("POST /v1/bills", `{"id": "a", "amount": 100}`).Request)
	w.do("sync --device ada")
	w.equal("the events", s.hears(&cursor, 1), []string{"bill.confirmed a"})

	w.putBack()
	w.operateAll("restored --dir nodes/%d")
	w.recover(0, "loss.json", "--accept-loss --without-mirrors")
	w.eventually("the bill to be in doubt", func() bool { return s.ask("GET /v1/bills/a", "").State != "confirmed" })
}
