package client_test

import (
	"strings"
	"testing"
	"time"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// skewedCounter opens an account with one device, whose clock is off by skew.
func (n *network) skewedCounter(skew *time.Duration) counter {
	key, lists := ledgertest.NewKey(), new(stall)
	account, id := n.Open(1000_00, key)
	c := counter{member{memory: new(device.Memory), n: n}, lists.openHistory(), lists}
	config := n.config()
	config.Recent, config.History = 100, c.history
	config.Now = func() time.Time { return n.Now().Add(*skew) }
	c.Device = fixture.Must(device.Create(c.memory, config, device.Identity{Key: key, Account: account, Device: id}))
	c.visit()
	return c
}

// payAndMoveOn pays a request, and then so much else that the payment leaves the log and the newest page of the history.
func (c counter) payAndMoveOn(request string) device.Bill {
	bill := fixture.Must(ReadRequest(c.Device, request)).Bill
	fixture.Must(c.Pay(bill))
	for range 2 * NewestLines {
		fixture.Must(c.Spend(device.Bill{To: bill.To, Amount: 1}))
	}
	c.visit()
	c.visit()
	return bill
}

func TestADeviceWhoseHistoryIsLostPaysNoRequestAgainWhateverItsDate(t *testing.T) {
	for name, test := range map[string]struct {
		payer, payee time.Duration
		date         string
	}{
		"the payer's clock is slow":    {-30 * time.Minute, 0, "&at="},
		"the payee's clock has jumped": {0, 30 * time.Minute, "&at="},
		"no date":                      {0, 0, "&unknown="},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			var jump time.Duration
			phone, shop := n.skewedCounter(&test.payer), n.skewedCounter(&jump)
			jump = test.payee
			bill := phone.payAndMoveOn(strings.Replace(fixture.Must(shop.Invoice(40_00)), "&at=", test.date, 1))

			phone.lists.list("statement").records = nil
			config := n.config()
			config.Recent, config.History = 100, phone.history
			phone.Device = fixture.Must(device.Open(phone.memory.Clone(), config))
			fixture.WantCode(t, errOf(phone.Pay(bill)), device.HistoryLacks)
			n.Pass(time.Hour)
			fixture.Must(phone.Pay(fixture.Must(ReadRequest(phone.Device, fixture.Must(shop.Invoice(1_00)))).Bill))
			phone.visit()
			fixture.WantCode(t, errOf(phone.Pay(bill)), device.AlreadyPaid)
		})
	}
}

func TestARequestThatIsDatedAheadIsNotPaidAgain(t *testing.T) {
	n, skew := newNetwork(t), time.Duration(0)
	phone, shop := n.openCounters(1000_00, 1)[0], n.skewedCounter(&skew)
	skew = time.Hour
	bill := phone.payAndMoveOn(fixture.Must(shop.Invoice(40_00)))
	fixture.WantCode(t, errOf(phone.Pay(bill)), device.AlreadyPaid)
}
