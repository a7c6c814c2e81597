package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// sumCalledGood shows a till some receipts with no signal, and adds up those that it calls good.
func sumCalledGood(till member, receipts []string) (good protocol.Amount) {
	for _, receipt := range receipts {
		if r, err := till.Receive(receipt); err == nil && r.Progress == device.Saved {
			good += r.Amount
		}
	}
	return good
}

// A payment to the cheat's own account frees a grant, and so does giving it back. Backups are all that this takes.
func TestACheatWhoPaysItselfHasNoMoreToShowATillThanFiveLimits(t *testing.T) {
	const limit, rounds = 100_00, 20
	for name, how := range map[string]struct{ replaces, pays bool }{
		"one device": {false, true}, "devices that are replaced": {true, true}, "devices that give back": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			till, cheat := n.newMember(0), n.newMember(limit)
			var receipts []string
			for range rounds {
				receipts = append(receipts, cheat.backup().pay(till, limit))
				if how.pays {
					fixture.Must(cheat.Spend(device.Bill{To: cheat.account(), Amount: limit}))
				}
				if how.replaces {
					fixture.Must(n.client().Surrender(n.soon(), cheat.Device))
					key := ledgertest.NewKey()
					added := n.Order(NewDevice{Replaces: []protocol.DeviceID{cheat.Identity().Device}}.Action(cheat.account(), protocol.PublicKeyOf(key)))
					cheat = n.newDevice(device.Identity{Key: key, Account: added.Account, Device: added.Device})
				}
				cheat.sync()
			}
			good := sumCalledGood(till, receipts)
			till.settle(true)
			if paid := n.Account(till.account()).Balance; good-paid > protocol.MaxDevices*limit {
				t.Fatalf("one till called %s good from an account whose limit is %s, and was paid %s", good, protocol.Amount(limit), paid)
			}
		})
	}
}

// A receipt that is over 500 entries past its grant cannot be settled by its payee, and bars nobody. So a till has
// reason to doubt it. If it calls such receipts good, a cheat can sign any number of them, and stays in good standing.
func TestAReceiptThatItsPayeeCannotSettleIsNotCalledGood(t *testing.T) {
	const limit = 100_00
	n := newNetwork(t)
	till, cheat := n.newMember(0), n.newMember(limit)
	id := cheat.Identity()
	honest := fixture.Must(device.ParseReceipt(cheat.backup().pay(till, limit)))
	var receipts []string
	for i := range uint64(20) {
		padding := make([]protocol.Entry, protocol.MaxTailEntries)
		for j := range padding {
			padding[j] = fixture.Spend(id.Account, 1)
		}
		tail := protocol.NewSegment(id.Device, 1000*(i+1), protocol.Hash{}, padding)
		payment := fixture.Must(protocol.SignPayment(n.Founding, id.Key, tail, honest.Payment.Entry, 0, limit))
		receipts = append(receipts, device.FormatReceipt(&protocol.Receipt{Grant: honest.Grant, Payment: *payment}))
	}
	good := sumCalledGood(till, receipts)
	till.settle(true)
	paid, seen := n.Account(till.account()).Balance, n.Account(id.Account).Devices[0]
	if paid < good && seen.BarredAt == 0 && seen.Owed == 0 {
		t.Fatalf("the till called %s good and was paid %s; the payer is not barred, owes nothing, and can pay %s", good, paid, cheat.sync().Remaining)
	}
}

func TestAPayeeWithBothSidesOfAForkBeyondAGapHasThePayerBarred(t *testing.T) {
	n := newNetwork(t)
	shop, cheat := n.newMember(0), n.newMember(100_00)
	for range protocol.MaxTailEntries + 1 {
		fixture.Must(cheat.Spend(device.Bill{To: cheat.account(), Amount: 1}))
	}
	twin := cheat.backup()
	fixture.Must(shop.Receive(device.WithoutStretches(cheat.pay(shop, 40_00))))
	fixture.WantCode(t, errOf(shop.Receive(device.WithoutStretches(twin.pay(shop, 41_00)))), protocol.Forked)
	for range 3 {
		shop.settle(true)
	}
	require.Equal(t, protocol.Forked, cheat.barred())
}

// A tampered device states a false total in each receipt.
func TestOneGrantIsGoodAtATillOnlyOnce(t *testing.T) {
	n := newNetwork(t)
	till, cheat := n.newMember(0), n.newMember(100_00)
	id, honest := cheat.Identity(), fixture.Must(device.ParseReceipt(cheat.backup().pay(till, 60_00)))
	var good protocol.Amount
	for _, seq := range []uint64{3, 1, 2} {
		tail := protocol.NewSegment(id.Device, seq, protocol.Hash{}, nil)
		payment := fixture.Must(protocol.SignPayment(n.Founding, id.Key, tail, honest.Payment.Entry, 0, 60_00))
		good += sumCalledGood(till, []string{device.FormatReceipt(&protocol.Receipt{Grant: honest.Grant, Payment: *payment})})
		till = till.backup() // it remembers over a restart
	}
	require.EqualValues(t, 60_00, good)
}

func TestARegularIsTrustedAgainOnceTheTillHasSynced(t *testing.T) {
	n := newNetwork(t)
	till, regular := n.newMember(0), n.newMember(10_000_00)
	for range 2 {
		for visit := range protocol.MaxDevices + 1 {
			fixture.Must(n.client().Sync(n.soon(), regular.Device, 10_00))
			r := fixture.Must(till.Receive(regular.pay(till, 10_00)))
			require.Equal(t, map[bool]protocol.Code{true: device.MuchUnconfirmed}[visit == protocol.MaxDevices], r.Why)
		}
		require.Len(t, till.settle(true).Paid, protocol.MaxDevices+1)
	}
}

// The copy learns what it is from the committee, and tells the ledger so when it retires.
func TestAKnownCopyThatRetiresLeavesNoPayeeWaiting(t *testing.T) {
	n := newNetwork(t)
	stall, phone := n.newMember(0), n.newMember(1000)
	restored := phone.backup()
	phone.sync()
	fixture.Must(stall.Receive(phone.pay(stall, 600)))
	fixture.WantCode(t, n.client().Retire(n.soon(), restored.Device), device.RestoredCopy)
	require.NoError(t, n.client().Retire(n.soon(), restored.Device))
	require.Zero(t, n.Account(phone.account()).Escrow)
	n.Pass(3 * ledgertest.Lifetime)
	require.Len(t, stall.settle(true).Paid, 1)
}

// Neither till can know of the other, and a copy's receipt is the very one that an honest device would have made.
func TestACopyCannotCheatASecondPayeeWhoHasNoSignal(t *testing.T) {
	if knownbug.Shown(t, 423, "two tills called 200.00 good, and were paid 100.00") {
		return
	}
	n := newNetwork(t)
	cheat := func(tills ...member) (good, paid protocol.Amount) {
		payer := n.newMember(100_00)
		for _, till := range tills {
			good += sumCalledGood(till, []string{payer.backup().pay(till, 100_00)})
		}
		for _, till := range tills {
			till.settle(true)
			paid += n.Account(till.account()).Balance
		}
		return good, paid
	}
	if good, paid := cheat(n.newMember(0), n.newMember(0)); paid < good {
		t.Fatalf("two tills called %s good, and were paid %s", good, paid)
	}
}
