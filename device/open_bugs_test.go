package device

import (
	"testing"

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
