package member_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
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
