package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// syncsWithNoNews are the ways in which a device has its log confirmed, and does not then read its statement.
var syncsWithNoNews = map[string]func(counter){
	"a sync in a rush": func(c counter) {
		c.n.rush()
		require.True(c.n.t, c.visit().Synced.Rush)
	},
	"the sync after pay --fetch": func(c counter) {
		fixture.Must(c.n.client().Exchange(c.n.soon(), c.Device, Plan{Till: true, Card: true}))
	},
	"a sync that loses its signal before it reads": func(c counter) { c.sync() },
}

// The log must keep an entry until the history has it, or the device knows of it from neither.
func TestADeviceRemembersItsOwnRefundAfterASyncThatBringsNoNews(t *testing.T) {
	for name, sync := range syncsWithNoNews {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			shop, customer := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
			sale := shop.show(customer.pay(shop.member, 40_00))
			shop.visit()
			fixture.Must(shop.Pay(fixture.Must(shop.Refunds(sale.SpendID)).Rest))
			for range 100 {
				fixture.Must(shop.Spend(device.Bill{To: customer.account(), Amount: 1}))
			}
			sync(shop)
			if again, err := shop.Refunds(sale.SpendID); err == nil && again.Rest.Amount > 0 {
				t.Fatalf("it has refunded all 40.00, and offers to refund %s more", again.Rest.Amount)
			}
		})
	}
}

func TestADeviceRefusesARequestThatItHasPaidAfterASyncThatBringsNoNews(t *testing.T) {
	for name, sync := range syncsWithNoNews {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			phone, shop := n.openCounters(1000_00, 1)[0], n.newMember(0)
			bill := fixture.Must(readRequest(phone.Device, fixture.Must(invoice(shop.Device, 40_00, false)))).Bill
			fixture.Must(phone.Pay(bill))
			for range 100 {
				fixture.Must(phone.Spend(device.Bill{To: shop.account(), Amount: 1}))
			}
			sync(phone)
			require.Error(t, errOf(phone.Pay(bill)), "it paid the request twice")
		})
	}
}

func TestADeviceWhoseHistoryIsLostPaysNothingThatItMayHavePaid(t *testing.T) {
	n := newNetwork(t)
	shop, customer := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
	own := fixture.Must(readRequest(customer.Device, fixture.Must(invoice(shop.Device, 40_00, false)))).Bill
	sale := shop.show(fixture.Must(customer.Pay(own)).Receipt)
	bill := fixture.Must(readRequest(shop.Device, fixture.Must(invoice(customer.Device, 5_00, false)))).Bill
	fixture.Must(shop.Pay(device.Refunding(sale.Received)))
	fixture.Must(shop.Pay(bill))
	for range 100 {
		fixture.Must(shop.Spend(device.Bill{To: customer.account(), Amount: 1}))
	}
	shop.visit()
	n.Pass(time.Minute)
	shop.visit()
	require.Len(t, fixture.Must(shop.Payments()), 100, "the log is trimmed once the history has it")

	shop.memory.Rows = nil
	fixture.WantCode(t, errOf(shop.Pay(device.Refunding(sale.Received))), device.NoReceipt)
	fixture.WantCode(t, errOf(shop.Pay(bill)), device.HistoryLacks)
	n.Pass(time.Hour)
	fixture.Must(shop.Pay(fixture.Must(readRequest(shop.Device, fixture.Must(invoice(customer.Device, 5_00, false)))).Bill))
	shop.visit()
	fixture.WantCode(t, errOf(shop.Pay(device.Refunding(sale.Received))), device.OverRefund)
	fixture.WantCode(t, errOf(shop.Pay(bill)), device.AlreadyPaid)
}

func TestEachPaymentCanBeRefundedByOneDeviceOnly(t *testing.T) {
	n := newNetwork(t)
	account, _ := n.Open(1000_00)
	key := ledgertest.NewKey()
	added := n.Order(NewDevice{ReceiveOnly: true}.Action(account, protocol.PublicKeyOf(key)))
	staff := n.newCounter(device.Identity{Key: key, Account: account, Device: added.Device})
	office, gate, customer := n.addCounter(account), n.addCounter(account), n.newMember(100_00)
	sell := func(bill device.Bill) protocol.SpendID {
		return protocol.SpendID{Device: customer.Identity().Device, Seq: fixture.Must(customer.Pay(bill)).Seq}
	}
	asks := func(c counter) device.Bill {
		return fixture.Must(readRequest(customer.Device, fixture.Must(invoice(c.Device, 1_00, false)))).Bill
	}
	refunders := func(sale protocol.SpendID, devices ...counter) (list []protocol.DeviceID) {
		customer.sync()
		for _, c := range devices {
			if c.visit(); errOf(c.Pay(device.Bill{To: customer.account(), Amount: 1, Refund: sale})) == nil {
				list = append(list, c.Identity().Device)
			}
		}
		return list
	}
	only := func(c counter) []protocol.DeviceID { return []protocol.DeviceID{c.Identity().Device} }
	typed := device.Bill{To: account, Amount: 1_00}
	old := sell(typed)
	gate.rank(protocol.SetMain, 0)
	require.Equal(t, only(office), refunders(old, office, gate))
	require.Equal(t, only(office), refunders(sell(asks(staff)), office, gate))
	require.Equal(t, only(gate), refunders(sell(asks(gate)), office, gate))

	n.Pass(time.Hour)
	fresh := office.successor()
	require.Empty(t, refunders(old, gate, fresh), "the lost device may have a refund that nobody has heard of")
	n.Pass(time.Hour)
	require.Empty(t, refunders(sell(typed), gate, fresh), "only its payer's clock says that the lost device never had it")
	require.Equal(t, only(gate), refunders(sell(typed), gate, fresh))
}

func TestANewPhoneRefundsWhatItTookItselfWhateverThePayersClockSays(t *testing.T) {
	n := newNetwork(t)
	old, customer := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
	n.Pass(time.Hour)
	fresh := old.successor()
	fresh.visit()
	n.Pass(time.Minute)
	config := n.config()
	config.Now = func() time.Time { return n.Now().Add(-30 * time.Minute) }
	customer.Device = fixture.Must(device.Open(customer.memory.Clone(), config))
	customer.sync()
	sale := fresh.show(customer.pay(fresh.member, 40_00))
	require.True(t, calledGood(sale))
	require.Len(t, fresh.visit().Settled.Paid, 1)
	fixture.Must(fresh.Pay(device.Refunding(sale.Received)))
}

// An overtaken folder runs something as soon as another program could, once its table has next been read.
type overtaken struct {
	device.Home
	by           func()
	locked, read bool
}

func (o *overtaken) Lock() ([][]byte, bool, error) { o.locked = true; return o.Home.Lock() }
func (o *overtaken) Unlock()                       { o.Home.Unlock(); o.locked = false; o.overtake() }
func (o *overtaken) Store() ordered.Store          { return o }
func (o *overtaken) View(f func(ordered.Reader) error) error {
	return o.Update(func(w ordered.Writer) error { return f(w) })
}

func (o *overtaken) Update(f func(ordered.Writer) error) error {
	defer o.overtake()
	o.read = o.by != nil
	return o.Home.Store().Update(f)
}

func (o *overtaken) overtake() {
	if by := o.by; by != nil && o.read && !o.locked {
		o.by = nil
		by()
	}
}

// A payment searches both the table and the log, and a sync moves entries from the one to the other.
func TestASyncDuringAPaymentNeitherStopsItNorHidesAnEarlierOne(t *testing.T) {
	for _, want := range []protocol.Code{protocol.OK, device.AlreadyPaid} {
		n := newNetwork(t)
		phone, shop := n.openCounters(1000_00, 1)[0], n.newMember(0)
		dir, config := t.TempDir(), n.config()
		config.Light = false
		home, otherProgram := &overtaken{Home: folder.Open(dir)}, phone
		records, _, _ := phone.memory.Clone().Lock()
		_, _, err := home.Lock()
		require.NoError(t, err)
		for _, record := range records {
			require.NoError(t, home.Append(record))
		}
		home.Unlock()
		phone.Device = fixture.Must(device.Open(home, config))
		otherProgram.Device = fixture.Must(device.Open(&overtaken{Home: folder.Open(dir)}, config))
		bill := fixture.Must(readRequest(phone.Device, fixture.Must(invoice(shop.Device, 40_00, false)))).Bill
		if want == device.AlreadyPaid {
			fixture.Must(phone.Pay(bill))
		}
		for range 101 {
			fixture.Must(phone.Spend(device.Bill{To: shop.account(), Amount: 1}))
		}
		home.by = func() { otherProgram.visit() }
		fixture.WantCode(t, errOf(phone.Pay(bill)), want)
		require.Nil(t, home.by, "the sync never ran")
	}
}

// A cheat who keeps an entry back can get a later grant, and show the entry again with that.
// The old phone is never used after it is reported lost.
func TestANewPhoneDoesNotTakeAnOldPaymentUnderALaterGrantForNew(t *testing.T) {
	for _, ahead := range []time.Duration{0, 2 * time.Hour} {
		n := newNetwork(t)
		old, cheat := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
		twin, config := cheat.backup(), n.config()
		config.Now = func() time.Time { return n.Now().Add(ahead) }
		cheat.Device = fixture.Must(device.Open(cheat.memory.Clone(), config))
		receipt := cheat.pay(old.member, 40_00)
		sale := old.show(receipt)
		fixture.Must(twin.Receive(fixture.Must(old.Pay(device.Refunding(sale.Received))).Receipt))
		n.Pass(time.Hour)
		fresh := old.successor()
		fresh.visit()
		n.Pass(time.Hour)

		twin.sync()
		r := fixture.Must(device.ParseReceipt(receipt))
		r.Grant = fixture.Must(device.ParseReceipt(twin.backup().pay(twin, 1))).Grant
		good := calledGood(fresh.show(device.FormatReceipt(r)))
		fresh.visit()
		refunded := errOf(fresh.Pay(device.Refunding(sale.Received))) == nil
		fresh.visit()
		twin.settle(true)
		if good || refunded {
			t.Errorf("dated %v ahead, called good again: %v, refunded again: %v; the shop's balance is %s, and the cheat is barred as %q",
				ahead, good, refunded, n.Account(old.account()).Balance, cheat.barred())
		}
	}
}

// changePhones has a shop's only device replaced, an hour from now and an hour before it returns.
func changePhones(old counter) counter {
	old.n.Pass(time.Hour)
	fresh := old.successor()
	fresh.visit()
	old.n.Pass(time.Hour)
	return fresh
}

// Whatever a cheat writes in an entry, and whenever it is confirmed, it is for the old phone or for the new one.
func TestAPaymentThatIsDatedAheadIsNotForBothAPhoneAndItsSuccessor(t *testing.T) {
	for name, c := range map[string]struct {
		grantedAt      func(truth protocol.Time) protocol.Time
		confirmedFirst bool
		by             []string
	}{
		"its grant's true time": {func(truth protocol.Time) protocol.Time { return truth }, false, []string{"old takes", "old refunds"}},
		"no time":               {func(protocol.Time) protocol.Time { return 0 }, false, []string{"old takes", "old refunds"}},
		"a later grant's":       {func(truth protocol.Time) protocol.Time { return truth + 90*60_000 }, false, []string{"new takes", "new refunds"}},
		"the same, but settled": {func(truth protocol.Time) protocol.Time { return truth + 90*60_000 }, true, []string{"old refunds"}},
	} {
		for _, shown := range []bool{true, false} {
			n := newNetwork(t)
			old, cheat := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
			r := fixture.Must(device.ParseReceipt(cheat.backup().pay(old.member, 40_00)))
			r.Payment.Entry.Time += 2 * 3600
			r.Payment.Entry.GrantedAt = c.grantedAt(r.Grant.Outcome.Time)
			r.Payment.Sign(n.Founding.Ledger, cheat.Identity().Key)
			var by []string
			note := func(what string, did bool) {
				if did {
					by = append(by, what)
				}
			}
			sale := old.show(device.FormatReceipt(r))
			if note("old takes", calledGood(sale)); c.confirmedFirst {
				require.Len(t, old.visit().Settled.Paid, 1)
			}
			note("old refunds", errOf(old.Pay(device.Refunding(sale.Received))) == nil)

			fresh := changePhones(old)
			if !c.confirmedFirst {
				cheat.sync()
				r.Grant = fixture.Must(device.ParseReceipt(cheat.backup().pay(cheat, 1))).Grant
			}
			till := fresh
			if !shown { // another till hands it in, so the successor has only its statement to go by
				till = n.addCounter(old.account())
				till.visit()
			}
			note("new takes", calledGood(till.show(device.FormatReceipt(r))))
			till.visit()
			fresh.visit()
			require.EqualValues(t, 40_00, n.Account(old.account()).Balance)
			note("new refunds", errOf(fresh.Pay(device.Refunding(sale.Received))) == nil)
			want := slices.DeleteFunc(slices.Clone(c.by), func(what string) bool { return what == "new takes" && !shown })
			require.Equal(t, want, by, "%s, shown to the successor: %v", name, shown)
		}
	}
}

// The payer pays while a sync is on its way, so its receipt is made again with another grant than the entry's.
func TestAReceiptThatIsShownAgainUnderAnotherAnswerIsGoodAtASuccessor(t *testing.T) {
	for _, late := range []bool{false, true} {
		n := newNetwork(t)
		old, customer := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
		fresh := changePhones(old)
		answer := func(offer device.Offer) *protocol.Confirmation {
			n.Pass(time.Minute)
			return n.Confirm(offer.Command)
		}
		first, second := answer(fixture.Must(customer.Ask(0))), answer(fixture.Must(customer.Report()))
		if late {
			first, second = second, first
		}
		fixture.Must(customer.Adopt(first))
		paid := fixture.Must(customer.Pay(device.Bill{To: fresh.account(), Amount: 1_00}))
		fixture.Must(customer.Adopt(second))
		sale := fresh.show(fixture.Must(customer.Receipt(paid.Seq)))
		require.True(t, calledGood(sale), "the answer was late: %v", late)
		fixture.Must(fresh.Pay(device.Refunding(sale.Received)))
	}
}

func TestANewPhoneRefundsAPaymentOfASlowClockThatItHasOnlyInItsStatement(t *testing.T) {
	n := newNetwork(t)
	old, customer := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
	config := n.config()
	config.Now = func() time.Time { return n.Now().Add(-90 * time.Minute) }
	customer.Device = fixture.Must(device.Open(customer.memory.Clone(), config))
	fresh := changePhones(old)
	customer.sync()
	paid := fixture.Must(customer.Pay(device.Bill{To: fresh.account(), Amount: 1_00}))
	customer.sync()
	fresh.visit()
	fixture.Must(fresh.Pay(device.Bill{To: customer.account(), Amount: 1_00, Refund: protocol.SpendID{Device: customer.Identity().Device, Seq: paid.Seq}}))
}

// Only a true grant shows that a payment was not confirmed before the successor's turn, and a forged one is kept as pending.
func TestANewPhoneWarnsOfAnOldPaymentThatWasShownUnderAForgedGrant(t *testing.T) {
	n := newNetwork(t)
	old, cheat := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
	r := fixture.Must(device.ParseReceipt(cheat.pay(old.member, 40_00)))
	r.Payment.Entry.GrantedAt += 90 * 60_000
	r.Payment.Sign(n.Founding.Ledger, cheat.Identity().Key)
	n.Confirm(protocol.Command{HandIn: &r.Payment}.Encode(n.Founding.Ledger))
	require.EqualValues(t, 40_00, old.visit().Account.Balance)

	n.Pass(time.Hour)
	fresh := old.successor()
	require.NoError(t, fresh.KeepAccount(n.Account(old.account()))) // as `device add` does
	n.Pass(time.Hour)
	r.Grant.Outcome.Epoch, r.Payment.Epoch, r.Grant.Outcome.Time = 1, 1, r.Payment.Entry.GrantedAt
	r.Payment.Sign(n.Founding.Ledger, cheat.Identity().Key)
	require.Equal(t, protocol.UnknownCommittee, fresh.show(device.FormatReceipt(r)).Why)

	paid := fresh.visit().Settled.Paid
	require.Len(t, paid, 1)
	require.Equal(t, string(device.WrongTill), string(paid[0].Why), "it is reported as a new payment")
}

// One tab's answer is on its way while the committee changes, another tab syncs, and the member pays.
func TestAReceiptThatIsShownAgainAfterALateAnswerOfTheLastCommitteeIsGood(t *testing.T) {
	n := newNetwork(t)
	shop, customer := n.openCounters(1000_00, 1)[0], n.newMember(100_00)
	late := n.Confirm(fixture.Must(customer.Ask(0)).Command)
	n.Pass(time.Minute)
	n.HandOver()
	require.NoError(t, customer.Learn(n.Roster()))
	fixture.Must(customer.Adopt(n.Confirm(fixture.Must(customer.Report()).Command)))
	paid := fixture.Must(customer.Pay(device.Bill{To: shop.account(), Amount: 1_00}))
	fixture.Must(customer.Adopt(late))
	require.NoError(t, shop.show(fixture.Must(customer.Receipt(paid.Seq))).Doubt())
}

func TestARefreshWithNoOptionsTellsADeviceWhatAnotherHasPaid(t *testing.T) {
	n := newNetwork(t)
	shop, phones := n.openCounters(0, 1)[0], n.openCounters(1000_00, 2)
	bill := fixture.Must(device.ParseInvoice(n.Founding.Ledger, fixture.Must(shop.Invoice(1_00))))
	fixture.Must(phones[0].Pay(bill))
	for _, c := range phones {
		fixture.Must(n.client().Exchange(n.soon(), c.Device, Plan{Lines: NewestLines, Card: true}))
	}
	fixture.WantCode(t, errOf(phones[1].Pay(bill)), device.AlreadyPaid)
}
