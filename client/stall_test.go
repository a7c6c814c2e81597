package client_test

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func (m member) fetchName() { require.NoError(m.n.t, m.n.client().FetchName(m.n.soon(), m.Device)) }

func (m member) reconnect(o Plan) Exchanged {
	return fixture.Must(m.n.client().Exchange(m.n.soon(), m.Device, o))
}

// takes returns why a receipt is refused or pending, if it is.
func (m member) takes(receipt string) protocol.Code {
	r, err := m.Receive(receipt)
	if err != nil {
		return protocol.CodeOf(err)
	}
	return r.Why
}

func TestARequestShowsOnlyTheNameThatTheCommitteeAttestsForItsAccount(t *testing.T) {
	n := newNetwork(t)
	payer, shop, cheat := n.newMember(100), n.newMember(0), n.newMember(0)
	nameIn := func(request string) string { return fixture.Must(payer.PayeeName(request)) }
	bare := fixture.Must(shop.StandingInvoice(5))
	require.Empty(t, nameIn(bare+"&receiver-name=Bakery"))

	n.set(manner{view: func(v *protocol.View) { v.Names[shop.account()] = "Bakery" }}, 0, 1)
	shop.fetchName()
	n.count()
	shop.fetchName()
	calls, _ := n.count()
	require.Zero(t, calls, "a name is fetched once")
	request := fixture.Must(shop.backup().Invoice(5))
	require.Equal(t, "Member", nameIn(request))
	require.Less(t, len(request)-len("check=123abc&"), 403, "the card has grown")
	require.Empty(t, nameIn(strings.Replace(request, shop.account().String(), cheat.account().String(), 1)))

	_, text, _ := strings.Cut(fixture.Must(shop.StandingInvoice(5)), "&name=")
	card := fixture.Must(base64.RawURLEncoding.DecodeString(text))
	for i := range card {
		card[i] ^= 1
		changed := bare + "&name=" + base64.RawURLEncoding.EncodeToString(card)
		require.Empty(t, nameIn(changed+"&more=1"), "byte %d", i)
		name, _ := payer.PayeeName(changed) // One that ends in a broken card is refused as cut short.
		require.Empty(t, name, "byte %d", i)
		card[i] ^= 1
	}
}

func TestAPrintedNameOutlastsItsCommitteeByAYear(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(100), n.newMember(0)
	nameAfter := func(wait time.Duration, request string) string {
		n.Pass(wait)
		payer.sync()
		return fixture.Must(payer.PayeeName(request))
	}
	reprint := func() string {
		c := n.client()
		fixture.Must(c.Exchange(n.soon(), shop.Device, Plan{}))
		require.NoError(t, c.FetchName(n.soon(), shop.Device))
		return fixture.Must(shop.StandingInvoice(0))
	}
	printed := reprint()
	n.HandOver()
	require.Equal(t, printed, reprint(), "some payers have not heard of the new committee")
	require.Equal(t, "Member", nameAfter(ledgertest.Lifetime+time.Hour, printed))
	renewed := reprint()
	require.Empty(t, nameAfter(protocol.NameCardLife.Std(), printed))
	require.Equal(t, "Member", nameAfter(0, renewed))
}

func TestATillTurnsDownABarredDeviceAndWarnsOfALostOne(t *testing.T) {
	n := newNetwork(t)
	shop, honest, stolen, cheat := n.newMember(0), n.newMember(100), n.newMember(100), n.newMember(100)
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: stolen.account(), Device: stolen.Identity().Device})
	shop.reconnect(Plan{})
	require.Equal(t, protocol.OK, shop.takes(stolen.pay(shop, 1)), "a device that takes no payments is spared the list")

	shop.reconnect(Plan{})
	n.Pass(25 * time.Hour)
	twin := cheat.backup()
	cheat.pay(honest, 1)
	twin.pay(honest, 2)
	n.Confirm(fixture.Must(cheat.Report()).Command)
	n.Confirm(fixture.Must(twin.Report()).Command)
	n.set(manner{view: func(v *protocol.View) {
		v.Stopped = protocol.Stopped{Barred: []protocol.DeviceID{honest.Identity().Device}}
	}}, 0, 1)
	shop.reconnect(Plan{})

	for _, till := range []member{shop.backup(), shop} {
		require.Equal(t, protocol.OK, till.takes(honest.pay(till, 1)))
		require.Equal(t, device.PayerLost, till.takes(stolen.pay(till, 1)))
		require.Equal(t, device.PayerBarred, till.takes(cheat.pay(till, 1)))
	}
	shop.reconnect(Plan{})
	shop.expectBalance(5) // the lost device's payments are within its grant
}

func TestATillHearsOfEachStoppedDeviceOnlyUntilItsGrantExpires(t *testing.T) {
	n := newNetwork(t)
	early, late, shop := n.newMember(100), n.newMember(100), n.newMember(0)
	var heard []protocol.DeviceID
	n.set(manner{view: func(v *protocol.View) { heard = v.Stopped.Lost }}, 0, 1, 2, 3, 4, 5, 6)
	hears := func(till member) []protocol.DeviceID {
		n.Pass(time.Minute)
		till.reconnect(Plan{Till: true})
		return heard
	}
	n.Pass(ledgertest.Lifetime / 2)
	late.sync()
	for _, m := range []member{early, late} {
		n.Order(protocol.Action{Kind: protocol.ReportLost, Account: m.account(), Device: m.Identity().Device})
		require.Equal(t, []protocol.DeviceID{m.Identity().Device}, hears(shop))
		require.Empty(t, hears(shop))
	}
	n.Pass(ledgertest.Lifetime / 2)
	require.Equal(t, []protocol.DeviceID{late.Identity().Device}, hears(n.newMember(0)))
}

func TestAPayerOutsideTheTermsPaysNothingUntilItHasSignal(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(1000)
	require.NoError(t, shop.SetTerms(device.Terms{Most: 50, Age: protocol.PeriodOf(48 * time.Hour)}))
	bill := func(amount protocol.Amount) device.Bill {
		return fixture.Must(device.ParseInvoice(n.Founding.Ledger, fixture.Must(shop.backup().StandingInvoice(amount))))
	}
	refused := func(amount protocol.Amount) {
		before := fixture.Must(payer.Status()).Saved
		_, err := payer.Pay(bill(amount))
		fixture.WantCode(t, err, device.OutsideTerms)
		require.Equal(t, before, fixture.Must(payer.Status()).Saved)
	}
	n.Pass(48*time.Hour - time.Second)
	refused(51)
	justInTime := fixture.Must(payer.Pay(bill(50))).Receipt
	n.Pass(time.Minute)
	require.Equal(t, protocol.OK, shop.takes(justInTime))
	refused(1)
	n.Pass(time.Hour)
	require.Equal(t, device.OutsideTerms, shop.takes(payer.pay(shop, 1)), "a payer who ignores the request gains nothing")

	paid, _, err := n.client().Pay(n.soon(), payer.Device, bill(51))
	require.NoError(t, err)
	require.Equal(t, device.OutsideTerms, shop.takes(paid.Receipt), "it is not confirmed yet")
	require.Len(t, shop.settle(true).Paid, 3)
}

func TestPayingABillInPartsDoesNotGetRoundTheTerms(t *testing.T) {
	n := newNetwork(t)
	shop, payer := n.newMember(0), n.newMember(1000)
	require.NoError(t, shop.SetTerms(device.Terms{Most: 50}))
	part := fixture.Must(device.ParseInvoice(n.Founding.Ledger, fixture.Must(shop.Invoice(100))))
	part.Amount = 50
	n.Pass(time.Hour)
	_, err := payer.Pay(part)
	fixture.WantCode(t, err, device.OutsideTerms)

	ignoring := device.Bill{To: part.To, Amount: 50, Ref: part.Ref}
	require.Equal(t, protocol.OK, shop.takes(fixture.Must(payer.Pay(ignoring)).Receipt))
	require.Equal(t, device.OutsideTerms, shop.takes(fixture.Must(payer.Pay(ignoring)).Receipt))
}

func TestATillLearnsTheNamesInItsNewsAndNoOthers(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(100), n.newMember(0)
	payer.pay(shop, 1)
	fixture.Must(payer.Spend(device.Bill{To: 999, Amount: 1}))
	payer.sync()
	shop.reconnect(Plan{})
	require.Empty(t, shop.namesIn([]protocol.Line{{From: payer.account()}}))
	require.Equal(t, protocol.Names{payer.account(): "Member"}, shop.namesIn(shop.reconnect(Plan{Lines: 9, Till: true}).News))
	require.Equal(t, protocol.Names{shop.account(): "Member"}, payer.namesIn(payer.reconnect(Plan{Lines: 9, Till: true}).News))
	_, err := n.View(&protocol.Query{Kind: protocol.QueryName, Account: payer.account(), Key: protocol.PublicKeyOf(shop.Identity().Key)})
	fixture.WantCode(t, err, protocol.NotAllowed)
}
