package device

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// A forgetful Home acknowledges each write while it is still in the drive's cache.
type forgetful struct {
	*Memory
	durable *Memory // all but the last write
}

func (f *forgetful) Append(record []byte) error {
	f.durable = &Memory{list: f.list}
	return f.Memory.Append(record)
}

func (f *forgetful) Replace(record []byte) error {
	f.durable = &Memory{list: f.list}
	return f.Memory.Replace(record)
}

func TestADeviceIsNotBarredForAPaymentThatAPowerCutMadeItForget(t *testing.T) {
	if knownbug.Shown(t, 1300, "the honest device is barred as forked") {
		return
	}
	c, payer, shop := newPair(t)
	drive := &forgetful{Memory: payer.memory.Clone()}
	payer.Device = fixture.Must(Open(drive, payer.config()))
	forgotten := payer.pay(shop, 10).Receipt
	shop.expectReceive(forgotten, protocol.OK)

	payer.memory = drive.durable
	payer.restart()
	payer.pay(newAccount(t, c, 0, 1)[0], 20)
	payer.sync()
	c.Confirm(fixture.Must(shop.HandIn(fixture.Must(shop.Unsettled())[0])))
	if why := c.Account(payer.Account).Devices[0].Barred; why != protocol.OK {
		t.Fatalf("the honest device is barred as %s", why)
	}
	shop.expectBalance(10)
	payer.expectBalance(-30)
}

// The lost device runs this build, and keeps to its lease.
func TestALostDeviceAndItsMigratedSuccessorDoNotBothCallAReceiptGood(t *testing.T) {
	if knownbug.Shown(t, 2320, "both devices call the receipt good") {
		return
	}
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

	c.Pass(time.Hour)
	payer.sync()
	receipt := payer.pay(old, 40).Receipt
	old.expectPending(receipt, protocol.OK)
	if fixture.Must(successor.Receive(receipt)).Doubt() == nil {
		t.Error("both devices call the receipt good")
	}
}
