package e2e

import (
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
)

func TestLong_LostDevicesHoldIsAdvancedAndRepaidAndItsSpendsAreStillConfirmed(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, GrantLifetime: 8 * time.Second})
	shop := w.member("shop", "0")
	w.member("farm", "100.00", "lost")
	w.do("sync --device lost --want 100.00")
	w.do("pay --device lost %s 70.00", shop)
	w.do("device add CHARTER --recovery farm.key --device spare")
	w.says(w.text("balance --device spare"), "100.00  can pay it until")

	w.eventually("the hold", func() bool { return w.balance("farm").Held == 100_00 })
	w.refused("grant_expired", "pay --device lost %s 1.00", shop)
	w.says(w.text("balance --device spare"), "100.00  held since", "100.00 is tied up", "cooperative has nothing to lend")
	w.equal("held, in the stewards' overview", w.do("overview STEWARD").Held, 100_00)

	w.eventually("the claim window to end", func() bool { return strings.Contains(w.text("balance --device spare"), "claim window is over") })
	w.equal("the grant while the reserve is empty", w.do("sync --device spare --want 100.00").Remaining, 0)

	w.do("reserve fund STEWARD 1000.00")
	w.says(w.text("balance --device spare"), "advances up to 50.00", "capped at 50.00")
	w.equal("the grant from an advance, at its cap", w.do("sync --device spare --want 100.00").Remaining, 50_00)
	w.do("account advance-cap STEWARD --account %s 60.00", w.balance("farm").Account)
	w.equal("the grant once the stewards allow more", w.do("sync --device spare --want 100.00").Remaining, 60_00)
	w.do("pay --device spare %s 10.00", shop)
	w.do("surrender --device spare")
	w.says(w.text("balance --device spare"), "60.00 of the balance is an advance")
	w.equal("advanced, in the stewards' overview", w.do("overview STEWARD").Advanced, 60_00)
	w.says(w.text("account list STEWARD --held"), "farm")

	w.equal("the grant of the device that came back", w.do("sync --device lost --want 100.00").Remaining, 20_00)
	b := w.balance("farm")
	w.equal("balance, held and advanced", []int{b.Balance, b.Held, b.Advanced}, []int{-80_00, 0, 0})
	w.equal("the payee's balance", w.balance("shop").Balance, 80_00)
	moved := map[string]int{}
	for _, e := range w.do("statement --device lost").Entries {
		moved[e.Kind] += e.Amount
	}
	w.equal("the statement", moved, map[string]int{"spend": 80_00, "advance": 60_00, "repayment": 60_00})
}

func TestExpiredGrantIsStillCalledExpiredAfterASyncThatFails(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, GrantLifetime: 5 * time.Second})
	farm := w.member("farm", "100.00", "phone")
	w.Kill()
	w.eventually("the grant to expire", func() bool { return w.do("status --device phone").Remaining == 0 })
	w.refused("unavailable", "sync --device phone --timeout 1s")
	w.refused("grant_expired", "pay --device phone %s 1.00", farm)
	w.says(w.text("status --device phone"), "has expired")

	w.restart()
	w.equal("the new grant", w.do("sync --device phone --want 100.00").Remaining, 100_00)
}
