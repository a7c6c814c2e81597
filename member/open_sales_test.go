package member_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestABillIsNotConfirmedWithAPartThatWasMadeGoodAndPaidBack(t *testing.T) {
	if knownbug.Shown(t, 4359, "the bill is confirmed 10.00, and the shop has 6.00") {
		return
	}
	w := waitsBehindAGap(t)
	state := w.plays("make-good r 4.00 from ana off till", "till syncs", "till refunds r 4.00", "till syncs", "stall syncs", "till syncs", "till syncs", "till finds a")
	if has := w.plays("balance shop"); strings.HasPrefix(state, "confirmed") && has != "10.00" {
		t.Errorf("the bill is %s, and the shop has %s", state, has)
	}
}

// madeGoodAtTheStall has the office's bill q paid at the stall, whose receipt r the stewards then make good.
func madeGoodAtTheStall(t *testing.T, office ...string) *world {
	w := newWorld(t)
	w.plays("open shop 100.00 office", "add stall to shop receive-only", "stall syncs", "open ben 0.00", "open ana 100.00 phone", "open boss 100.00 desk", "backup",
		"phone pays ben 1.00", "phone syncs")
	w.plays(office...)
	w.plays("phone pays q as r", "stall takes r", "restore", "stall syncs", "add new to ana replacing phone", "desk pays ana 50.00", "desk syncs",
		"make-good r from ana off stall", "stall syncs", "office syncs", "office syncs")
	require.Equal(t, "10.00", w.plays("balance shop"))
	return w
}

func TestASaleThatIsMadeGoodPaysItsBillThoughAnotherDeviceHasItsReceipt(t *testing.T) {
	if knownbug.Shown(t, 4360, "the bill is open 0.00") {
		return
	}
	if state := madeGoodAtTheStall(t, "office bills 10.00 named a as q").plays("office finds a"); state != "confirmed 10.00" {
		t.Errorf("the bill is %s", state)
	}
}

func TestASaleThatIsMadeGoodCanBeRefundedThoughATillForStaffHasItsReceipt(t *testing.T) {
	if knownbug.Shown(t, 4360, "the owner's refund fails with no_receipt") {
		return
	}
	if refusal := madeGoodAtTheStall(t, "stall requests 10.00 as q").plays("office refunds r"); refusal != "" {
		t.Errorf("the owner's refund fails with %s", refusal)
	}
}

func TestAPaidBillIsNotAskedForAgainBeforeItsPayerHasSyncedAfterALoss(t *testing.T) {
	if knownbug.Shown(t, 4361, "the shop has 20.00 for a bill of 10.00") {
		return
	}
	w := newWorld(t)
	w.plays("open shop 0.00 till", "open ana 100.00 phone tablet", "till bills 10.00 named a as q", "backup", "phone pays q online", "till syncs",
		"restore", "till syncs", "till syncs", "till finds a as rest")
	if w.requests["rest"].Amount > 0 {
		w.plays("tablet pays rest online")
	}
	if has := w.plays("phone syncs", "balance shop"); has != "10.00" {
		t.Errorf("the shop has %s for a bill of 10.00", has)
	}
}

func TestDuesThatWerePaidByHandAreNotChargedAgain(t *testing.T) {
	if knownbug.Shown(t, 4362, "dues of 5.00 have left the member with -10.00") {
		return
	}
	w := newWorld(t)
	w.plays("open ana 100.00 phone") // which carries all of the credit
	w.order(protocol.Action{Kind: protocol.ChargeDues, Amount: 5_00})
	w.plays("phone pays -1 5.00", "phone syncs")
	fixture.Must(w.client().GiveBack(t.Context(), w.phones["phone"].Device))
	if has := w.plays("phone syncs", "balance ana"); has != "-5.00" {
		t.Errorf("dues of 5.00 have left the member with %s", has)
	}
}

func TestEveryTillOfAnAccountHasTheSameTakings(t *testing.T) {
	if knownbug.Shown(t, 4363, "the owner has taken 0.00, and the staff 7.00") {
		return
	}
	w := newWorld(t)
	w.plays("open shop 100.00 owner", "add till to shop receive-only", "till syncs", "open ana 100.00 phone",
		"phone pays shop 7.00 as r", "till takes r", "phone syncs", "till syncs", "owner syncs")
	if owner, staff := fixture.Must(w.phones["owner"].Takings(0, 1<<48)).Total, fixture.Must(w.phones["till"].Takings(0, 1<<48)).Total; owner != staff {
		t.Errorf("the owner has taken %s, and the staff %s", owner, staff)
	}
}

func TestAPaidBillIsListedThoughItsPaymentLeavesTheWindowFirst(t *testing.T) {
	if knownbug.Shown(t, 4365, "the paid bill is never listed") {
		return
	}
	w := newWorld(t)
	w.plays("open shop 100.00 till", "open ana 100.00 phone", "till window -1", "till reports", "till bills 9.00 named a as q", "phone pays q online", "till syncs quietly")
	require.Equal(t, "a", w.plays("till reports untold"))
	if listed := w.plays("wait 400h", "till syncs quietly", "till reports"); !strings.HasPrefix(listed, "a") {
		t.Error("the paid bill is never listed")
	}
}

func TestAServiceIsRefilledByACommitteeThatTakesLongToConfirm(t *testing.T) {
	if knownbug.Shown(t, 4367, "the service has no grant after ten minutes") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const confirmation = 24 * time.Second // well within tempo.LongestSubmit
		w := newWorld(t)
		w.plays("open shop 100.00", "add till to shop", "add office to shop")
		slow := client.New(w.live.Founding, clienttest.Nodes{Committee: w.live, Link: func(ctx context.Context, _ protocol.Node, _ []byte, deliver func()) error {
			select {
			case <-time.After(confirmation):
				deliver()
			case <-ctx.Done():
			}
			return ctx.Err()
		}}, client.Options{})
		require.Positive(t, fixture.Must(slow.Sync(t.Context(), w.phones["office"].Device, 0)).Remaining)

		ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
		defer stop()
		till := w.phones["till"]
		if till.KeepUp(ctx, slow, nil, func(error) {}); fixture.Must(till.Device.Status()).Remaining == 0 {
			t.Error("the service has no grant after ten minutes")
		}
	})
}
