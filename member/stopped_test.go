package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestACapALowerLimitAndAClosingCutAGrantThoughRefillsAreStopped(t *testing.T) {
	for _, rules := range []string{"rules 2", "rules 3"} {
		for _, stop := range []protocol.ActionKind{protocol.Pause, protocol.Suspend} {
			for _, kind := range []protocol.ActionKind{protocol.CapDevice, protocol.SetLimit, protocol.CloseAccount} {
				w := newWorld(t)
				w.plays(rules, "open shop 0.00", "open ana 100.00 phone")
				d, ana := w.phones["phone"].Device, w.accounts["ana"]
				fixture.Must(w.client().Sync(t.Context(), d, 80_00))
				carries := func(want protocol.Amount) {
					d := w.phones["phone"].Device
					x := fixture.Must(w.client().Exchange(t.Context(), d, client.PlanSync(d, client.Routine)))
					got := []protocol.Amount{x.Synced.Remaining, fixture.Must(d.Status()).Remaining, x.Account.Escrow, w.live.Account(ana).Escrow}
					require.Equal(t, []protocol.Amount{want, want, want, want}, got, "%s %s %s", rules, stop, kind)
				}
				w.order(protocol.Action{Kind: stop, Account: ana})
				w.plays("phone pays shop 5.00")
				carries(75_00)
				order, left := protocol.Action{Kind: kind, Account: ana}, protocol.Amount(0)
				if kind != protocol.CloseAccount {
					order.Amount, left = 20_00, 15_00
				}
				if kind == protocol.CapDevice {
					order.Device = d.Identity().Device
				}
				w.order(order)
				carries(left)
				carries(left)
				require.Equal(t, []string{"5.00"}, w.balances("shop"))
			}
		}
	}
}

func TestADeviceThatHearsOfACapOrAClosingWithItsNewsCutsItsGrant(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 100.00 phone")
	d, ana := w.phones["phone"].Device, w.accounts["ana"]
	for _, order := range []protocol.Action{{Kind: protocol.CapDevice, Device: d.Identity().Device, Amount: 3_00}, {Kind: protocol.CloseAccount}} {
		order.Account = ana
		w.order(order)
		require.NoError(t, w.client().ReadNews(t.Context(), d))
		require.Equal(t, order.Amount, fixture.Must(d.Status()).Remaining)
	}
}

func TestARestoredDeviceLearnsThatItIsACopyFromAPaymentThatWaits(t *testing.T) {
	if knownbug.Shown(t, 2629, "its request is stale") {
		return
	}
	w := newWorld(t)
	w.plays("open shop 0.00 till", "open ana 100.00 phone", "phone copied as restored", "phone pays shop 60.00 as r", "till takes r", "restored waits")
	fixture.Must(w.client().Surrender(t.Context(), w.phones["restored"].Device))
	w.plays("add tablet to ana")
	fixture.Must(w.client().Sync(t.Context(), w.phones["tablet"].Device, 100_00))
	require.Equal(t, "no_credit", w.plays("till syncs", "till waits"))
	if synced, _ := w.client().Sync(t.Context(), w.phones["restored"].Device, 0); synced.Refusal == protocol.StaleRequest {
		t.Error("it is told only that its request is stale")
	}
}

func TestTheCreditThatIsWithheldForAWaitingSpendCanMakeItGood(t *testing.T) {
	if knownbug.Shown(t, 2626, "making it good is refused with no_funds") {
		return
	}
	w := newWorld(t)
	w.plays("open shop 0.00 till", "open ana 100.00 phone", "phone copied as restored", "phone pays shop 60.00 as r", "till takes r", "restored waits")
	fixture.Must(w.client().Surrender(t.Context(), w.phones["restored"].Device))
	w.order(protocol.Action{Kind: protocol.Suspend, Account: w.accounts["ana"]})
	w.plays("till syncs")
	sale := w.receipts["r"].Payment
	charge := protocol.Action{Kind: protocol.ChargePayer, Account: w.accounts["ana"], To: w.accounts["shop"], Amount: 60_00, Spend: sale.ID(), Sale: sale.Entry.ShortHash(), Proof: sale.Proof()}
	if code := w.live.Try(charge).Code; code != protocol.OK {
		t.Errorf("making it good is refused with %s", code)
	}
}

func TestADeviceCutsItsGrantWhicheverReadShowsALowerCap(t *testing.T) {
	for name, read := range map[string]func(*world){
		"its balance": func(w *world) {
			c, d := w.client(), w.phones["phone"].Device
			fixture.Must(c.KeepAccount(t.Context(), d))
			w.plays("phone pays q")
		},
		"a request": func(w *world) { w.plays("phone pays q online") },
	} {
		w := newWorld(t)
		w.plays("open shop 0.00 till", "open ana 100.00 phone", "till requests 4.00 as q")
		fixture.Must(w.client().Sync(t.Context(), w.phones["phone"].Device, 100_00))
		w.order(protocol.Action{Kind: protocol.CapDevice, Account: w.accounts["ana"], Device: w.phones["phone"].Device.Identity().Device, Amount: 10_00})
		read(w)
		require.Equal(t, protocol.Amount(6_00), fixture.Must(w.phones["phone"].Device.Status()).Remaining, name)
		w.plays("phone syncs")
		require.Equal(t, []string{"4.00"}, w.balances("shop"), name)
		require.Equal(t, protocol.Amount(6_00), w.live.Account(w.accounts["ana"]).Escrow, name)
	}
}

func TestAReadLeavesNothingOnADeviceThatIsClosedOrHasUsedItsCap(t *testing.T) {
	for _, kind := range []protocol.ActionKind{protocol.CloseAccount, protocol.CapDevice} {
		w := newWorld(t)
		w.plays("open shop 0.00", "open ana 500.00 phone")
		phone, c := w.phones["phone"], w.client()
		fixture.Must(c.Sync(t.Context(), phone.Device, 100_00))
		w.plays("phone pays shop 95.00", "phone syncs")
		order := protocol.Action{Kind: kind, Account: w.accounts["ana"]}
		if kind == protocol.CapDevice {
			order.Device, order.Amount = phone.Device.Identity().Device, 90_00
		}
		w.order(order)
		fixture.Must(c.KeepAccount(t.Context(), phone.Device))
		require.Zero(t, fixture.Must(phone.Device.Status()).Remaining, kind)
	}
}
