package device

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestATurnKeepsItsDateUntilARollbackUndoesTheLoss(t *testing.T) {
	_, _, till := newPair(t)
	for _, step := range []struct {
		what   string
		height uint64
		at     protocol.Time
		lost   bool
		want   Turn
	}{
		{"the older device is in use", 10, 100, false, Turn{}},
		{"it is lost", 20, 200, true, Turn{true, 200}},
		{"a slow tab brings an older view", 15, 150, false, Turn{true, 200}},
		{"a later view", 30, 300, true, Turn{true, 200}},
		{"a rollback undoes the loss", 12, 400, false, Turn{}},
		{"it is lost again", 13, 500, true, Turn{true, 500}},
	} {
		devices := []protocol.DeviceView{{Device: till.Identity().Device - 1, Lost: step.lost}, {Device: till.Identity().Device}}
		err := till.KeepAccount(&protocol.AccountView{Height: step.height, Time: step.at, Devices: devices})
		require.NoError(t, err)
		require.Equal(t, []Turn{step.want, step.want}, []Turn{till.ownTurns().Takes, till.ownTurns().Refunds}, step.what)
		till.restart()
		require.NoError(t, till.compact())
		till.restart()
	}
}

func TestASuccessorWaitsForItsTurnEvenIfThatBeganBeforeTheUpgrade(t *testing.T) {
	for _, migrated := range []bool{false, true} {
		c, _, till := newPair(t)
		now, self := protocol.TimeOf(c.Now()), till.Identity().Device
		view := &protocol.AccountView{Height: 9, Time: now, Devices: []protocol.DeviceView{{Device: self - 1, Lost: true}, {Device: self}}}
		require.NoError(t, till.KeepAccount(view))
		if record := till.whole(); migrated { // with no table, the two formats differ only in their number
			record[1], till.memory = 1, new(Memory)
			require.NoError(t, till.memory.Append(record))
		}
		for range 2 {
			till.restart()
			require.NoError(t, till.KeepAccount(view))
			turns := till.ownTurns()
			till.Heard.Time = now.Add(protocol.TurnLease) // which renews its own lease
			for at, want := range map[protocol.Time]bool{now + 1: false, till.Heard.Time - 1: false, till.Heard.Time: true} {
				require.Equal(t, []bool{want, want}, []bool{till.hasTurn(turns.Takes, at, view), till.hasTurn(turns.Refunds, at, view)})
			}
			require.False(t, till.hasTurn(turns.Takes, now-1, view), "that was the lost device's")
		}
	}
}

// The lost device runs this build, and keeps to its lease.
func TestALostDeviceAndItsMigratedSuccessorDoNotBothCallAReceiptGood(t *testing.T) {
	c, payer, _ := newPair(t)
	tills := newAccount(t, c, 0, 2)
	old, successor := tills[0], tills[1]
	old.sync()
	successor.sync()
	require.NoError(t, old.KeepAccount(c.Account(old.Account)))
	view := c.Account(old.Account)
	view.Devices[0].Lost = true // as version 1 of the rules shows it, with no end to its turn
	require.NoError(t, successor.KeepAccount(view))

	record := successor.whole()
	record[1], successor.memory = 1, new(Memory) // With no table, the formats differ only in their number.
	require.NoError(t, successor.memory.Append(record))
	successor.restart()
	require.NoError(t, successor.KeepAccount(view))

	old.Device.config.Light, successor.Device.config.Light = false, false // a light device takes no turns
	c.Pass(time.Hour)
	payer.sync()
	receipt := payer.pay(old, 40).Receipt
	old.expectPending(receipt, protocol.OK)
	if fixture.Must(successor.Receive(receipt)).Doubt() == nil {
		t.Error("both devices call the receipt good")
	}
}
