package member_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAWitnessWhoseOwnPaymentsWaitStillShutsTheThiefOut(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 0.00", "open ana 100.00 stolen phone", "backup")
	phone, ana, sheet := w.phones["phone"], w.accounts["ana"], fixture.Public("new sheet")
	w.order(protocol.Action{Kind: protocol.SetLimit, Account: ana, Amount: 500_00})
	w.order(protocol.Action{Kind: protocol.ReportLost, Account: ana, Device: w.phones["stolen"].Device.Identity().Device})
	w.order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: ana, Key: sheet})
	require.NoError(t, phone.Device.SetWant(200_00))
	w.order(protocol.Action{Kind: protocol.CapDevice, Account: ana, Device: phone.Device.Identity().Device, Amount: 300_00})
	w.plays("phone syncs", "phone pays shop 150.00")
	w.goOnFromBackup()
	for range 10 { // past the heights that the device has seen
		w.live.Pass(time.Second)
	}
	w.plays("phone hears", "phone reads")
	require.Contains(t, w.plays("phone warns"), "undone report_lost")

	_, err := w.client().Exchange(t.Context(), phone.Device, client.PlanSync(phone.Device, client.Routine))
	require.Equal(t, protocol.Ahead, protocol.CodeOf(err))
	now := w.live.Account(ana)
	require.Equal(t, []any{true, sheet}, []any{now.Devices[0].Lost, now.Recovery})
	require.Equal(t, "undone cap_device", w.plays("phone warns"))

	w.order(protocol.Action{Kind: protocol.SetLimit, Account: ana, Amount: 500_00})
	require.Empty(t, w.plays("phone dismisses", "phone syncs", "phone warns"))
	require.Equal(t, []string{"150.00"}, w.balances("shop"))
}

func TestADeviceThatLearnsOfALossWithoutAskingForCreditWinsItsGrantAgain(t *testing.T) {
	for name, learn := range map[string]func(*client.Client, *device.Device) error{
		"confirming a payment": func(c *client.Client, d *device.Device) error { return c.Confirm(t.Context(), d, 1, 0) },
		"only reading": func(c *client.Client, d *device.Device) error {
			fixture.Must(c.Recent(t.Context()))
			_, err := c.Exchange(t.Context(), d, client.Plan{ReceiptsOnly: true, Lines: 1})
			return err
		},
	} {
		w := newWorld(t)
		w.plays("open shop 0.00", "open ana 100.00", "add phone to ana")
		phone := w.phones["phone"]
		require.NoError(t, phone.Device.SetWant(50_00))
		w.plays("phone syncs", "backup", "phone syncs")
		w.goOnFromBackup()
		w.plays("phone pays shop 5.00")
		err := learn(w.client(), phone.Device)
		require.Equal(t, protocol.Amount(50_00), fixture.Must(phone.Device.Status()).Remaining, name)
		require.NoError(t, err, name)
		require.Equal(t, []string{"5.00"}, w.balances("shop"), name)
	}
}

func TestAPayersHurryDoesNotCutOffTheRefillAfterALoss(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 0.00", "open ana 100.00", "add phone to ana")
	phone := w.phones["phone"]
	require.NoError(t, phone.Device.SetWant(50_00))
	w.plays("phone syncs", "backup", "phone syncs")
	w.goOnFromBackup()
	w.plays("phone hears", "phone pays shop 5.00")
	ctx, timeIsUp := context.WithCancel(t.Context())
	defer timeIsUp()
	nodes := clienttest.Nodes{Committee: w.live, Link: func(ctx context.Context, _ protocol.Node, _ []byte, deliver func()) error {
		if fixture.Must(phone.Device.Status()).Remaining == 0 {
			timeIsUp()
		}
		deliver()
		return ctx.Err()
	}}
	require.NoError(t, client.New(w.live.Founding, nodes, client.Options{Patience: time.Hour}).Confirm(ctx, phone.Device, 1, 0))
	require.Equal(t, protocol.Amount(50_00), fixture.Must(phone.Device.Status()).Remaining)
}

func TestAPausedDeviceKeepsAGrantThatALossDidNotTake(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 100.00", "add phone to ana")
	phone := w.phones["phone"]
	require.NoError(t, phone.Device.SetWant(50_00))
	w.plays("phone syncs")
	w.order(protocol.Action{Kind: protocol.Pause, Account: w.accounts["ana"]})
	w.plays("backup", "phone syncs")
	w.goOnFromBackup()
	w.plays("phone syncs")
	if left := fixture.Must(phone.Device.Status()).Remaining; left != 50_00 {
		t.Errorf("the device can pay %s", left)
	}
}

func TestWhateverADeviceAsksAfterALossItRestoresTheReportOfATheft(t *testing.T) {
	for name, use := range map[string]func(*world, *device.Device){
		"surrender": func(w *world, d *device.Device) { fixture.Must(w.client().GiveBack(t.Context(), d)) },
		"fetch":     func(w *world, d *device.Device) { fixture.Must(w.client().Fetch(t.Context(), d, 60_00)) },
		"a request": func(w *world, _ *device.Device) { w.plays("phone pays q online") },
		"a read":    func(w *world, d *device.Device) { fixture.Must(w.client().ReadAccount(t.Context(), d, 0)) },
		"balance":   func(w *world, d *device.Device) { fixture.Must(w.client().KeepAccount(t.Context(), d)) },
	} {
		w := newWorld(t)
		w.plays("open shop 0.00 till", "open ana 100.00 stolen phone", "backup")
		w.order(protocol.Action{Kind: protocol.ReportLost, Account: w.accounts["ana"], Device: w.phones["stolen"].Device.Identity().Device})
		w.plays("phone syncs", "phone pays shop 1.00")
		w.goOnFromBackup()
		w.plays("till syncs", "till requests 4.00 as q")
		use(w, w.phones["phone"].Device)
		require.True(t, w.live.Account(w.accounts["ana"]).Devices[0].Lost, name)
		require.GreaterOrEqual(t, w.live.Account(w.accounts["shop"]).Balance, protocol.Amount(1_00), name)
		require.Empty(t, w.plays("phone syncs", "phone warns"), name)
	}
}
