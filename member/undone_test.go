package member_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAMemberIsToldOnceOfEachSafeguardThatAnAcceptedLossHasUndone(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := newWorld(t)
		play := func(lines ...string) (said string) {
			for _, line := range lines {
				said = w.play(strings.Fields(line))
			}
			return said
		}
		play("open ana 100.00 phone stolen")
		w.backedUp = lost
		for _, a := range []protocol.Action{
			{Kind: protocol.ReportLost, Device: w.phones["stolen"].Device.Identity().Device},
			{Kind: protocol.ReplaceRecovery, Key: fixture.Public("new sheet")}, {Kind: protocol.Pause},
			{Kind: protocol.CapDevice, Device: w.phones["phone"].Device.Identity().Device, Amount: 5_00},
		} {
			a.Account = w.accounts["ana"]
			w.order(a)
		}
		want := map[bool]string{true: "undone report_lost undone replace_recovery undone pause undone cap_device"}[lost]
		require.Equal(t, want, play("phone syncs", "restore", "phone syncs", "phone syncs", "phone warns"))
		w.live.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: w.accounts["ana"], Key: fixture.Public("third sheet")})
		require.Empty(t, play("phone dismisses", "phone syncs", "phone warns"))
	}
}

// goOnFromBackup accepts a loss with the same nodes, whose witnesses so still count.
func (w *world) goOnFromBackup() {
	w.backup.Pass(w.live.Now().Sub(w.backup.Now()) + time.Minute)
	w.backup.Order(protocol.Action{Kind: protocol.Recover, Committee: w.backup.Roster().Committee().Next(), Archives: []int{0, 1, 2, 3, 4, 5, 6}})
	w.backup.Pass(time.Second)
	w.live = w.backup
}

func TestADeviceShutsOutAgainWhomAnAcceptedLossHasLetBackIn(t *testing.T) {
	for _, witness := range []string{"tablet", "successor"} {
		w := newWorld(t)
		w.play(strings.Fields("open ana 100.00 stolen tablet"))
		w.play(step{"tablet", "syncs"})
		w.play(step{"backup"})
		ana, stolen, sheet := w.accounts["ana"], w.phones["stolen"].Device.Identity().Device, fixture.Public("new sheet")
		w.order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: ana, Key: sheet})
		w.order(protocol.Action{Kind: protocol.Pause, Account: ana})
		added := w.order(protocol.Action{Kind: protocol.AddDevice, Account: ana, Key: fixture.Public("successor"), Replaces: []protocol.DeviceID{stolen}})
		d := w.phones["tablet"].Device
		if witness == "successor" {
			d = fixture.Must(device.Create(new(device.Memory), w.config(w.phones["tablet"]), device.Identity{Key: fixture.Key(witness), Account: ana, Device: added.Device}))
		}
		fixture.Must(w.client().Exchange(t.Context(), d, client.PlanSync(d, client.Routine)))

		w.goOnFromBackup()
		require.False(t, w.live.Account(ana).Devices[0].Lost)
		c := w.client()
		fixture.Must(c.Recent(t.Context())) // These nodes send no handovers with a refusal.
		_, err := c.Exchange(t.Context(), d, client.PlanSync(d, client.Routine))
		require.Equal(t, map[string]error{"successor": device.ErrDropped}[witness], err)
		now := w.live.Account(ana)
		require.Equal(t, []any{true, false, true, sheet}, []any{now.Devices[0].Lost, now.Devices[1].Lost, now.Paused, now.Recovery}, witness)
		w.play(step{"stolen", "syncs"})
		require.Equal(t, protocol.Lost, fixture.Must(w.phones["stolen"].Device.Status()).Stopped)
		require.False(t, slices.ContainsFunc(fixture.Must(d.Notices()), func(n device.Notice) bool { return n.Kind == device.OrderUndone }))
		require.Nil(t, fixture.Must(d.LostWitness()))
	}
}

func TestADeviceThatOnlyReadsAfterALossKeepsItsWitness(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 100.00 stolen tablet", "backup")
	w.order(protocol.Action{Kind: protocol.ReportLost, Account: w.accounts["ana"], Device: w.phones["stolen"].Device.Identity().Device})
	w.plays("tablet syncs")
	w.goOnFromBackup()
	for range 10 { // past the heights that the device has seen
		w.live.Pass(time.Second)
	}
	read := func() error {
		_, err := w.client().Exchange(t.Context(), w.phones["tablet"].Device, client.Plan{ReceiptsOnly: true, Lines: 1})
		return err
	}
	require.Contains(t, []error{nil, device.ErrOvertaken}, read())
	require.NoError(t, read())
	require.True(t, w.live.Account(w.accounts["ana"]).Devices[0].Lost)
}

func TestADeviceThatKeepsAnAppointmentFromARushAfterALossKeepsItsWitness(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 100.00 tablet stolen", "open ben 100.00 phone", "phone pays ana 1.00 as r", "tablet takes r")
	payers := strings.Fields("a b c d e f g h i j")
	for _, name := range payers {
		w.play(step{"open", name, "100.00", name})
	}
	w.plays("backup")
	w.order(protocol.Action{Kind: protocol.ReportLost, Account: w.accounts["ana"], Device: w.phones["stolen"].Device.Identity().Device})
	w.plays("wait 2s")
	for _, name := range payers {
		for range 500 {
			fixture.Must(w.phones[name].Device.Spend(device.Bill{To: w.accounts[name], Amount: 1}))
		}
		fixture.Must(w.client().Sync(t.Context(), w.phones[name].Device, 0))
	}
	d := w.phones["tablet"].Device
	full := client.New(w.live.Founding, clienttest.Nodes{Committee: w.live, Fault: clienttest.Fault{Room: new(client.Room)}}, client.Options{Patience: time.Hour})
	appointment := fixture.Must(full.Exchange(t.Context(), d, client.Plan{Why: client.ForNews, Lines: 1})).Appointment
	require.True(t, appointment.PutOff())
	seen := w.live.Height()
	for w.goOnFromBackup(); w.live.Height() <= seen; {
		w.live.Pass(time.Second)
	}
	_, err := w.client().Exchange(t.Context(), d, client.Plan{Keeps: appointment})
	require.Contains(t, []error{nil, device.ErrOvertaken}, err)
	w.plays("tablet syncs")
	require.True(t, w.live.Account(w.accounts["ana"]).Devices[1].Lost)
}

func TestADeviceRestoresASecondPauseThoughItNeverSawTheFirstEnd(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 100.00 phone")
	order := func(kind protocol.ActionKind) {
		w.plays("wait 1m")
		w.order(protocol.Action{Kind: kind, Account: w.accounts["ana"]})
	}
	order(protocol.Pause)
	w.plays("phone syncs")
	w.backup.Pass(time.Hour)
	w.plays("wait 1h")
	order(protocol.Resume)
	w.plays("backup")
	order(protocol.Pause)
	w.plays("phone syncs")
	w.goOnFromBackup()
	w.plays("phone syncs")
	require.True(t, w.live.Account(w.accounts["ana"]).Paused)
}

func TestADeviceRestoresWhatItHasOnlyReadBetweenSyncs(t *testing.T) {
	w := newWorld(t)
	w.plays("open ana 100.00 stolen tablet", "backup")
	c, d, ana := w.client(), w.phones["tablet"].Device, w.accounts["ana"]
	w.order(protocol.Action{Kind: protocol.ReportLost, Account: ana, Device: w.phones["stolen"].Device.Identity().Device})
	fixture.Must(c.KeepAccount(t.Context(), d))
	w.goOnFromBackup()
	w.plays("tablet syncs")
	require.True(t, w.live.Account(ana).Devices[0].Lost)
}

// afterALostPause returns a world whose phone carries 10.00, has paid 3.00 of that unconfirmed, and has seen a pause that a loss has taken.
// The loss may have taken its grant too.
func afterALostPause(t *testing.T, grantLost bool) (*world, *device.Device) {
	w := newWorld(t)
	w.plays("open shop 0.00", "open ana 100.00", "add phone to ana")
	w.backedUp = grantLost
	fixture.Must(w.client().Sync(t.Context(), w.phones["phone"].Device, 10_00))
	w.backedUp = true
	w.order(protocol.Action{Kind: protocol.Pause, Account: w.accounts["ana"]})
	fixture.Must(w.client().Exchange(t.Context(), w.phones["phone"].Device, client.Plan{ReceiptsOnly: true, Lines: 1}))
	w.plays("phone pays shop 3.00")
	w.goOnFromBackup()
	d := w.phones["phone"].Device
	require.NoError(t, d.SetWant(90_00))
	return w, d
}

func TestADeviceThatSawAPauseWinsNoCreditFromTheLossOfIt(t *testing.T) {
	for name, ask := range map[string]func(*client.Client, *device.Device) (client.Synced, error){
		"sync":  func(c *client.Client, d *device.Device) (client.Synced, error) { return c.Sync(t.Context(), d, 0) },
		"fetch": func(c *client.Client, d *device.Device) (client.Synced, error) { return c.Fetch(t.Context(), d, 50_00) },
		"exchange": func(c *client.Client, d *device.Device) (client.Synced, error) {
			x, err := c.Exchange(t.Context(), d, client.PlanSync(d, client.Routine))
			return x.Synced, err
		},
	} {
		for grantLost, left := range map[bool]protocol.Amount{false: 7_00, true: 0} {
			w, d := afterALostPause(t, grantLost)
			for range 2 {
				synced, now := fixture.Must(ask(w.client(), d)), w.live.Account(w.accounts["ana"])
				require.Equal(t, []any{protocol.Paused, left, left, true}, []any{synced.Refusal, synced.Remaining, now.Escrow, now.Paused}, "%s %v", name, grantLost)
				require.Equal(t, []string{"3.00"}, w.balances("shop"))
			}
		}
	}
}

func TestAWitnessOfAPauseThatLosesSignalBeforeItRestoresThatHasNoMoreCredit(t *testing.T) {
	for replies := int64(0); ; replies++ {
		w, d := afterALostPause(t, false)
		ctx, cut := context.WithCancel(t.Context())
		var calls atomic.Int64
		nodes := clienttest.Nodes{Committee: w.live, Link: func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
			if deliver(); calls.Add(1) > replies {
				cut()
			}
			return ctx.Err()
		}}
		_, err := client.New(w.live.Founding, nodes, client.Options{Patience: time.Hour}).Exchange(ctx, d, client.PlanSync(d, client.Routine))
		cut()
		require.Equal(t, protocol.Amount(7_00), fixture.Must(d.Status()).Remaining, replies)
		require.NoError(t, d.Learn(w.live.Roster()))
		fixture.Must(w.client().Exchange(t.Context(), d, client.Plan{ReceiptsOnly: true, Lines: 1}))
		w.plays("phone syncs")
		require.Equal(t, protocol.Amount(7_00), w.live.Account(w.accounts["ana"]).Escrow, replies)
		if err == nil {
			return
		}
		require.Equal(t, protocol.Unavailable, protocol.CodeOf(err))
	}
}

func TestTheNoticeOfALostPauseIsTakenBackOnceThatIsRestored(t *testing.T) {
	w, _ := afterALostPause(t, false)
	require.Equal(t, "undone pause", w.plays("phone hears", "phone reads", "phone warns"))
	require.Empty(t, w.plays("phone syncs", "phone warns"))
}

func TestAPauseThatWasEndedSinceALossKeepsNoCreditFromItsWitness(t *testing.T) {
	for _, grantLost := range []bool{false, true} {
		w, d := afterALostPause(t, grantLost)
		w.order(protocol.Action{Kind: protocol.Pause, Account: w.accounts["ana"]})
		w.order(protocol.Action{Kind: protocol.Resume, Account: w.accounts["ana"]})
		require.Equal(t, protocol.Amount(90_00), fixture.Must(w.client().Sync(t.Context(), d, 0)).Remaining)
		require.False(t, w.live.Account(w.accounts["ana"]).Paused)
	}
}

func TestAStolenDeviceWinsNothingAfterALossThoughItIsTheFirstToSync(t *testing.T) {
	if knownbug.Shown(t, 2451, "the stolen device can pay") {
		return
	}
	w := newWorld(t)
	w.play(strings.Fields("open ana 100.00 stolen tablet"))
	w.play(step{"backup"})
	w.order(protocol.Action{Kind: protocol.ReportLost, Account: w.accounts["ana"], Device: w.phones["stolen"].Device.Identity().Device})
	w.play(step{"tablet", "syncs"})
	w.goOnFromBackup()
	w.play(step{"stolen", "syncs"})
	if left := fixture.Must(w.phones["stolen"].Device.Status()).Remaining; left > 0 {
		t.Errorf("the stolen device can pay %s", left)
	}
}
