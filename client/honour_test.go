package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A theft is of a phone whose grant of 100.00 is not in the backup, which has one of 10.00. The thief has its files
// as they were before it paid anyone, and pays a friend.
type theft struct {
	*backedUp
	shop, mill, friend, phone, thief keptDevice
}

func newTheft(t *testing.T) *theft {
	w := newBackedUp(t)
	x := &theft{backedUp: w, shop: w.open(0), mill: w.open(0), friend: w.open(0), phone: w.open(10_00)}
	w.taken.Store(true)
	x.setLimit(100_00)
	require.NoError(t, x.phone.refresh())
	x.thief.Device = fixture.Must(device.Open(x.phone.memory.Clone(), device.Config{Roster: w.live.Founding, Now: w.live.Now, Light: true}))
	return x
}

func (x *theft) setLimit(limit protocol.Amount) {
	x.live.Order(protocol.Action{Kind: protocol.SetLimit, Account: x.phone.number(), Amount: limit})
}

func (x *theft) loseAndReport(limit protocol.Amount) {
	x.acceptLoss()
	x.setLimit(limit)
	x.live.Order(protocol.Action{Kind: protocol.ReportLost, Account: x.phone.number(), Device: x.phone.Identity().Device})
}

func (x *theft) sync(tills ...keptDevice) {
	for _, till := range tills {
		require.NoError(x.t, till.refresh())
	}
}

// honourOf names the sales, and allows their sum.
func (x *theft) honourOf(sales ...device.Received) protocol.Action {
	a := protocol.Action{Kind: protocol.Honour, Account: x.phone.number(), Device: sales[0].Device, First: sales[0].Seq}
	for _, sale := range sales {
		a.Amount, a.Sales = a.Amount+sale.Amount, append(a.Sales, sale.ShortHash())
	}
	return a
}

func (x *theft) wantBalances(shop, mill, friend protocol.Amount) {
	x.t.Helper()
	require.Equal(x.t, []protocol.Amount{shop, mill, friend, -shop - mill - friend}, []protocol.Amount{x.shop.balance(), x.mill.balance(), x.friend.balance(), x.phone.balance()})
}

func (x *theft) phoneView() protocol.DeviceView { return x.live.Account(x.phone.number()).Devices[0] }

func TestAThiefsForkDoesNotStopTheHonourOfWhatWaitedFirst(t *testing.T) {
	x := newTheft(t)
	sale := x.shop.sellsTo(x.phone, 70_00)
	x.friend.sellsTo(x.thief, 70_00)
	x.loseAndReport(100_00)
	x.sync(x.shop, x.friend)
	require.Equal(t, protocol.Forked, x.phoneView().Barred)
	x.live.Order(x.honourOf(sale))
	x.sync(x.friend, x.shop, x.friend)
	x.wantBalances(70_00, 0, 0)
	require.Equal(t, protocol.Repeated, x.live.Try(x.honourOf(sale)).Code)
}

func permutations(steps string) (all []string) {
	if len(steps) == 1 {
		return []string{steps}
	}
	for i := range steps {
		for _, rest := range permutations(steps[:i] + steps[i+1:]) {
			all = append(all, steps[i:i+1]+rest)
		}
	}
	return all
}

func TestNamedSalesArePaidAndAThiefsAreNotWhoeverComesFirst(t *testing.T) {
	for name, steal := range map[string]func(x *theft){
		"the same amounts": func(x *theft) { x.friend.sellsTo(x.thief, 40_00); x.friend.sellsTo(x.thief, 30_00) },
		"less":             func(x *theft) { x.friend.sellsTo(x.thief, 10_01) },
		"a payment after the true ones": func(x *theft) {
			x.friend.sellsTo(x.phone, 30_00)
		},
	} {
		for _, steps := range permutations("smfh") { // the shop, the mill, the friend and the honour
			t.Run(name+"/"+steps, func(t *testing.T) {
				x := newTheft(t)
				honour := x.honourOf(x.shop.sellsTo(x.phone, 40_00), x.mill.sellsTo(x.phone, 30_00))
				steal(x)
				x.loseAndReport(500_00)
				for _, step := range steps {
					if step == 'h' {
						x.live.Try(honour)
					} else {
						x.sync([]keptDevice{x.shop, x.mill, x.friend}[strings.IndexRune("smf", step)])
					}
					require.Zero(t, x.friend.balance())
				}
				require.NoError(t, x.live.Try(honour).Code.Err()) // It is refused if too little was known to wait.
				x.sync(x.friend, x.shop, x.friend, x.mill, x.friend)
				x.wantBalances(40_00, 30_00, 0)
				for _, till := range []keptDevice{x.shop, x.mill} {
					require.Empty(t, fixture.Must(till.Unsettled()))
				}
			})
		}
	}
}

func TestAThiefWhoSignsATrueSaleUnderAnotherHeadStopsNoLaterOne(t *testing.T) {
	x := newTheft(t)
	first, second := x.shop.sellsTo(x.phone, 40_00), x.mill.sellsTo(x.phone, 30_00)
	x.loseAndReport(100_00)
	x.sync(x.mill)
	x.live.Order(x.honourOf(first, second))
	forge := func(entries ...protocol.Entry) {
		run := protocol.NewSegment(first.Device, 1, protocol.Hash{1}, entries)
		x.live.Confirm(protocol.SignSync(x.live.Founding.Ledger, x.phone.Identity().Key, run, run.HeadAt(run.Last()), protocol.Request{Basis: protocol.Basis{Allowance: 100_00}}))
	}
	loot := protocol.Entry{To: x.friend.number(), Amount: 30_00}
	for range 2 {
		forge(first.Entry, loot)
		x.wantBalances(0, 0, 0)
	}
	forge(first.Entry)
	forge(first.Entry, loot)
	x.wantBalances(40_00, 0, 0)
	x.sync(x.mill)
	x.wantBalances(40_00, 30_00, 0)
	require.Zero(t, x.phoneView().Owed)
}

func TestNamedSalesArePaidOnlyWithinTheOrdersAmountAndTheAccountsCredit(t *testing.T) {
	x := newTheft(t)
	honour := x.honourOf(x.shop.sellsTo(x.phone, 40_00), x.mill.sellsTo(x.phone, 30_00))
	x.friend.sellsTo(x.thief, 11_00)
	x.loseAndReport(10_00)
	x.sync(x.friend, x.mill)
	honour.Amount--
	x.live.Order(honour)
	x.sync(x.mill, x.shop)
	x.wantBalances(0, 0, 0)
	require.EqualValues(t, 40_00, x.phoneView().Owed, "the named sale waits in the place of the thief's")

	x.setLimit(50_00)
	key := ledgertest.NewKey()
	added := x.live.Order(protocol.Action{Kind: protocol.AddDevice, Account: x.phone.number(), Key: protocol.PublicKeyOf(key)})
	request := protocol.Request{Number: 1, Demand: protocol.Demand{Want: 50_00}}
	won := x.live.Confirm(protocol.SignSync(x.live.Founding.Ledger, key, protocol.NewSegment(added.Device, 1, protocol.Hash{}, nil), protocol.Hash{}, request))
	require.EqualValues(t, 10_00, won.Result.Standing.Allowance, "the named sale comes before a new grant")

	x.setLimit(500_00)
	x.sync(x.mill, x.shop, x.mill)
	x.wantBalances(40_00, 0, 0)
}

func TestOnlyTheStewardsNameSalesAndAfterALossTheyMust(t *testing.T) {
	x := newTheft(t)
	named := x.honourOf(x.shop.sellsTo(x.phone, 9_00))
	x.friend.sellsTo(x.thief, 9_00)
	x.acceptLoss()
	// The ledger knows of a grant that was given back, within which the thief keeps.
	none := protocol.NewSegment(named.Device, 1, protocol.Hash{}, nil)
	x.live.Confirm(protocol.SignSync(x.live.Founding.Ledger, x.phone.Identity().Key, none, protocol.Hash{}, protocol.Request{Release: protocol.Release{Through: 9}}))
	sheet := ledgertest.NewKey()
	x.live.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: named.Account, Key: protocol.PublicKeyOf(sheet)})
	x.live.Order(protocol.Action{Kind: protocol.Pause, Account: named.Account})
	x.sync(x.friend)
	require.EqualValues(t, 9_00, x.phoneView().Owed)
	require.Equal(t, protocol.NotOwed, x.live.Try(named).Code, "the device is not lost")
	x.live.Order(protocol.Action{Kind: protocol.ReportLost, Account: named.Account, Device: named.Device})

	unnamed := named
	unnamed.Sales = nil
	require.Equal(t, protocol.NotOwed, x.live.Try(unnamed).Code)
	_, err := x.phone.client().Order(t.Context(), named, sheet)
	fixture.WantCode(t, err, protocol.NotAllowed)

	x.live.Order(named)
	x.live.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: named.Account, Key: protocol.PublicKeyOf(ledgertest.NewKey())})
	x.sync(x.friend, x.shop, x.shop)
	x.wantBalances(0, 0, 0) // It has lapsed, like any honour.
	x.live.Order(named)
	x.sync(x.friend, x.shop, x.friend)
	x.wantBalances(9_00, 0, 0)
	require.Empty(t, fixture.Must(x.friend.Unsettled()), "the thief's is refused once its number is taken")
}

// A thief can spend what the ledger knows the phone to carry, as in any theft.
func TestASaleWhoseNumberAThiefHasTakenIsMadeGoodAndTheNextIsHonoured(t *testing.T) {
	x := newTheft(t)
	first, second := x.shop.sellsTo(x.phone, 40_00), x.mill.sellsTo(x.phone, 30_00)
	x.friend.sellsTo(x.thief, 1_00)
	x.friend.sellsTo(x.thief, 30_00)
	x.loseAndReport(100_00)
	x.sync(x.friend, x.shop, x.mill)
	require.Equal(t, protocol.NotOwed, x.live.Try(x.honourOf(first, second)).Code)
	x.live.Order(x.honourOf(second))
	x.sync(x.friend, x.mill, x.friend)
	x.wantBalances(0, 30_00, 1_00)

	patron := x.open(100_00)
	fixture.Must(patron.Pay(device.Bill{To: protocol.Reserve, Amount: 40_00}))
	x.sync(patron)
	x.live.Order(protocol.Action{Kind: protocol.MakeGood, To: x.shop.number(), Amount: 40_00, Spend: first.SpendID, Displaced: true})
	require.EqualValues(t, 40_00, x.shop.balance())
}
