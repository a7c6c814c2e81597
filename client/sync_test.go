package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestOneSyncHandsOverALogOfAnyLength(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(5000), n.newMember(0)
	for range 4000 {
		fixture.Must(payer.Spend(device.Bill{To: shop.account(), Amount: 1}))
	}
	if synced := payer.sync(); synced.Confirmed != 4000 || synced.Remaining != 1000 {
		t.Fatalf("%+v", synced)
	}
	shop.expectBalance(4000)
}

func TestOneSyncReplacesAGrantThatTheLedgerHolds(t *testing.T) {
	n := newNetwork(t)
	payer, stopped := n.newMember(1000), n.Now()
	payer.Device = fixture.Must(device.Open(payer.memory.Clone(), device.Config{Roster: n.Founding, Now: func() time.Time { return stopped }, Light: true}))
	payer.rank(protocol.CapDevice, 600) // so that it cannot just be renewed
	n.Pass(2 * ledgertest.Lifetime)
	if synced := payer.sync(); synced.Refusal != protocol.OK || synced.Remaining != 600 || n.Account(payer.account()).Held != 0 {
		t.Fatalf("%+v", synced)
	}
}

func TestOneSyncReplacesAGrantThatExpiredOnItsWay(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		n.set(manner{confirm: func(*protocol.Confirmation) {
			n.Pass(ledgertest.Lifetime)
			n.set(manner{}, all...)
		}}, all...)
		if synced := payer.sync(); synced.Remaining != 1000 {
			t.Fatalf("%+v", synced)
		}
	})
}

func TestARefusedRefillStillConfirmsTheLog(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	payer.pay(shop, 10)
	fixture.Must(n.client().Order(n.soon(), protocol.Action{Kind: protocol.Pause, Account: payer.account()}, payer.Identity().Key))
	if synced := payer.sync(); synced.Refusal != protocol.Paused || synced.Confirmed != 1 || synced.Remaining != 990 {
		t.Fatalf("%+v", synced)
	}
}

func TestASurrenderFreesAllOfTheGrant(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	payer.pay(shop, 10)
	for range 2 {
		if synced := fixture.Must(n.client().Surrender(n.soon(), payer.Device)); synced.Confirmed != 1 || synced.Remaining != 0 {
			t.Fatalf("%+v", synced)
		}
	}
	if a := n.Account(payer.account()); a.Free != 990 {
		t.Fatalf("%+v", a)
	}
}

func TestANewSiblingGetsCreditAfterOneSyncOfTheDeviceThatHasItAll(t *testing.T) {
	n := newNetwork(t)
	first := n.newMember(1000)
	second := n.newDevice(device.Identity{Key: ledgertest.NewKey()})
	fixture.WantCode(t, n.client().Enrol(n.soon(), second.Device, first.account(), NewDevice{Name: "Tablet"}, n.Stewards...), protocol.OK)
	if synced := second.sync(); synced.Refusal != protocol.NoCredit {
		t.Fatalf("%+v", synced)
	}
	fixture.WantCode(t, errors.Join(first.SetWant(device.Automatic), second.SetWant(device.Automatic)), protocol.OK)
	if kept, got := first.sync().Remaining, second.sync().Remaining; kept == 0 || got == 0 || kept+got > 1000 {
		t.Fatalf("the first kept %d, and the second got %d", kept, got)
	}
}

func TestAnEnrolmentThatWasCutOffCanBeRepeated(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		account, _ := n.Open(1000)
		phone, c := n.newDevice(device.Identity{Key: ledgertest.NewKey()}), n.client()
		ctx, cut := context.WithCancel(t.Context())
		n.set(manner{confirm: func(f *protocol.Confirmation) { f.Votes = nil; cut() }}, all...)
		fixture.WantCode(t, c.Enrol(ctx, phone.Device, account, NewDevice{Name: "Phone"}, n.Stewards...), protocol.Unavailable)
		n.set(manner{}, all...)
		n.Pass(ledgertest.Lifetime) // so that the time which the client last saw is useless
		fixture.WantCode(t, c.Enrol(n.soon(), phone.Device, account, NewDevice{Name: "Phone"}, n.Stewards...), protocol.OK)
		if phone.sync().Remaining != 1000 || len(n.Account(account).Devices) != 1 {
			t.Fatalf("%+v", n.Account(account))
		}
	})
}

func TestARestoredCopyIsToldWhatToDo(t *testing.T) {
	n := newNetwork(t)
	payer := n.newMember(1000)
	restored := payer.backup()
	payer.pay(payer, 1)
	payer.sync()
	_, err := n.client().Sync(n.soon(), restored.Device, 0)
	fixture.WantCode(t, err, device.RestoredCopy)
}

// newSiblings opens an account with two devices, which have not synced.
func (n *network) newSiblings(limit protocol.Amount) (a, b member) {
	keyA, keyB := ledgertest.NewKey(), ledgertest.NewKey()
	account, id := n.Open(limit, keyA, keyB)
	return n.newDevice(device.Identity{Key: keyA, Account: account, Device: id}), n.newDevice(device.Identity{Key: keyB, Account: account, Device: id + 1})
}

func (m member) rank(kind protocol.ActionKind, amount protocol.Amount) {
	m.n.Order(protocol.Action{Kind: kind, Account: m.account(), Device: m.Identity().Device, Amount: amount})
}

func TestASyncThatReachesNobodyLowersNothing(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone, _ := n.newSiblings(10000)
		fixture.Must(n.client().Sync(n.soon(), phone.Device, 8000))
		phone.sync()
		fixture.WantCode(t, phone.SetWant(device.Automatic), protocol.OK) // so that the next answer will ask for some back
		n.set(dead, all...)
		_, err := n.client().Sync(n.soon(), phone.Device, 0)
		fixture.WantCode(t, err, protocol.Unavailable)
		if s := fixture.Must(phone.backup().Status()); s.Remaining != 8000 || s.Saved != 0 {
			t.Fatalf("%+v", s)
		}
	})
}

func TestARefillTakesOneRequestThoughItRenewsAnExpiredGrantOrGivesSomeBack(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(1000)
		n.Pass(2 * ledgertest.Lifetime)
		renewed := phone.sync()
		phone.rank(protocol.CapDevice, 300)
		fixture.Must(n.client().Exchange(n.soon(), phone.Device, Plan{Refilled: func(lowered Synced) {
			if _, submits := n.count(); submits != 2 || renewed.Remaining != 1000 || lowered.Status != fixture.Must(phone.Status()) || lowered.Remaining != 300 {
				t.Errorf("%d requests gave %+v and %+v", submits, renewed, lowered)
			}
		}}))
		if free := n.Account(phone.account()).Free; free != 700 {
			t.Errorf("%d is free once it has given back", free)
		}
	})
}

func TestFetchGetsAPaymentsWorthFromFreeCreditAndThenFromReceipts(t *testing.T) {
	n := newNetwork(t)
	stall, customer := n.newMember(1000), n.newMember(1000)
	fixture.WantCode(t, stall.SetWant(100), protocol.OK)
	stall.sync()
	fixture.Must(stall.Receive(fixture.Must(customer.Pay(device.Bill{To: stall.account(), Amount: 500})).Receipt))
	for _, c := range []struct{ amount, remaining, balance protocol.Amount }{{900, 900, 0}, {1400, 1400, 500}, {2000, 1400, 500}} {
		synced := fixture.Must(n.client().Fetch(n.soon(), stall.Device, c.amount))
		if balance := n.Account(stall.account()).Balance; synced.Remaining != c.remaining || balance != c.balance {
			t.Errorf("fetching %d gave %d, with a balance of %d", c.amount, synced.Remaining, balance)
		}
	}
	if remaining := stall.sync().Remaining; remaining != 100 {
		t.Errorf("it went on carrying %d", remaining)
	}
}

func TestASyncFailsIfItsLogIsNotConfirmed(t *testing.T) {
	n := newNetwork(t)
	payer := n.newMember(1000)
	// No honest committee gives this grant, but the device is then in the state that matters.
	inflated := n.Confirm(fixture.Must(payer.Ask(0)).Command)
	inflated.Result.Standing.Allowance, inflated.Result.Standing.Keep = 2000, 2000
	fixture.Must(payer.Adopt(inflated))
	payer.pay(payer, 1500)
	_, err := n.client().Sync(n.soon(), payer.Device, 0)
	fixture.WantCode(t, err, protocol.Ahead)
}

func TestADeviceThatLearnsThatItIsLostStopsAndGivesItsGrantBack(t *testing.T) {
	n := newNetwork(t)
	phone, shop := n.newMember(1000), n.newMember(0)
	phone.rank(protocol.ReportLost, 0)
	phone.pay(shop, 10)
	for range 2 {
		if synced := phone.sync(); synced.Refusal != protocol.Lost || synced.Confirmed != 1 || synced.Saved != 1 || n.Account(phone.account()).Free != 990 {
			t.Fatalf("%+v", synced)
		}
	}
	_, err := phone.backup().Pay(device.Bill{To: shop.account(), Amount: 1})
	fixture.WantCode(t, err, protocol.Lost)
}

func TestARestoredBackupThatDoesNotPayVoidsNoReceipt(t *testing.T) {
	for name, c := range map[string]struct {
		missedSyncs int
		then        func(*network, member)
	}{
		"its grant has expired":    {0, func(n *network, _ member) { n.Pass(2 * ledgertest.Lifetime) }},
		"it is asked to give back": {2, func(_ *network, m member) { m.rank(protocol.CapDevice, 1) }},
		"it is reported lost":      {2, func(_ *network, m member) { m.rank(protocol.ReportLost, 0) }},
		"its grant is held": {2, func(n *network, m member) {
			m.rank(protocol.CapDevice, 1)
			n.Pass(2 * ledgertest.Lifetime)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			owner, shop := n.newMember(1000), n.newMember(0)
			restored := owner.backup()
			for range c.missedSyncs {
				owner.sync()
			}
			fixture.Must(shop.Receive(owner.pay(shop, 400)))
			c.then(n, owner)
			for _, copy := range []member{restored, restored.backup()} {
				if _, err := n.client().Sync(n.soon(), copy.Device, 0); err != nil {
					fixture.WantCode(t, err, device.RestoredCopy)
				}
			}
			if settled := shop.settle(true); len(settled.Paid) != 1 || n.Account(owner.account()).Devices[0].Barred != protocol.OK {
				t.Fatalf("%+v", settled)
			}
		})
	}
}

func TestNoSyncWinsAGrantWhileItsDeviceRetires(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone, payer := n.newMember(1000), n.newMember(50)
		fixture.Must(phone.Receive(payer.pay(phone, 50)))
		// Another process syncs the device after each step, for as long as that could win a grant.
		c := New(n.Founding, n, Options{Confirmed: func([]byte, *protocol.Confirmation) {
			if !n.Account(phone.account()).Devices[0].Lost {
				phone.sync()
			}
		}})
		for range 2 {
			fixture.WantCode(t, c.Retire(n.soon(), phone.Device), protocol.OK)
			if a := n.Account(phone.account()); a.Free != 1050 || !a.Devices[0].Lost || fixture.Must(phone.Status()).Stopped != protocol.Lost {
				t.Fatalf("%+v", a)
			}
		}
	})
}

func TestASyncSendsNothingMoreUnlessItHasSomethingToGiveBack(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(1000)
		submits := func(then func()) int {
			n.count()
			then()
			_, submits := n.count()
			return submits
		}
		sync := func() { synced := phone.sync(); require.Equal(t, fixture.Must(phone.Status()), synced.Status) }
		require.Equal(t, 1, submits(func() { fixture.Must(n.client().Fetch(n.soon(), phone.Device, 5000)) }), "it keeps no receipts")

		n.set(manner{confirm: func(*protocol.Confirmation) { phone.pay(phone, 500) }}, all...)
		require.Equal(t, 1, submits(sync), "a payment made meanwhile goes with the next")
		phone.rank(protocol.CapDevice, 100)
		require.Equal(t, 1, submits(sync), "it has paid what it was asked for")
		n.set(manner{}, all...)

		phone.rank(protocol.Pause, 0)
		n.Pass(2 * ledgertest.Lifetime)
		require.Equal(t, 1, submits(sync), "asking again would not renew it")
		phone.rank(protocol.ReportLost, 0)
		require.Equal(t, 1, submits(sync), "it has nothing left")
	})
}

func TestABarredDeviceGivesItsExpiredGrantBackInOneSync(t *testing.T) {
	n := newNetwork(t)
	cheat := n.newMember(1000)
	payment := &fixture.Must(device.ParseReceipt(cheat.backup().pay(cheat, 1))).Payment
	payment.Sealed = nil
	payment.Sign(n.Founding.Ledger, cheat.Identity().Key)
	n.Confirm(protocol.Command{HandIn: payment}.Encode(n.Founding.Ledger))
	n.Pass(2 * ledgertest.Lifetime)
	require.Equal(t, protocol.Barred, cheat.sync().Refusal)
	require.Zero(t, n.Account(cheat.account()).Escrow)
}

func TestALeaversDeviceGivesItsGrantBackInItsNextSync(t *testing.T) {
	n := newNetwork(t)
	leaver := n.newMember(1000)
	n.Order(protocol.Action{Kind: protocol.CloseAccount, Account: leaver.account()})
	synced := leaver.sync()
	require.Equal(t, protocol.Suspended, synced.Refusal)
	require.Zero(t, synced.Remaining)
	require.Zero(t, n.Account(leaver.account()).Escrow)
}

func TestUnderTheFirstRulesALeaversDeviceKeepsItsGrantUntilItExpires(t *testing.T) {
	n := newNetwork(t)
	n.Committee = ledgertest.Found(ledgertest.Options{Rules: 1})
	leaver := n.newMember(1000)
	n.Order(protocol.Action{Kind: protocol.CloseAccount, Account: leaver.account()})
	for _, escrow := range []protocol.Amount{1000, 0} {
		require.Equal(t, protocol.Suspended, leaver.sync().Refusal)
		require.Equal(t, escrow, n.Account(leaver.account()).Escrow)
		n.Pass(ledgertest.Lifetime + time.Hour)
	}
}

func TestALeaversDeviceGivesItsGrantBackAfterTheClaimWindowToo(t *testing.T) {
	n := newNetwork(t)
	leaver := n.newMember(1000)
	n.Order(protocol.Action{Kind: protocol.CloseAccount, Account: leaver.account()})
	n.Pass(365 * 24 * time.Hour)
	require.Equal(t, protocol.Suspended, leaver.sync().Refusal)
	require.Zero(t, n.Account(leaver.account()).Escrow)
}

func TestASyncThatIsCutWhileItGivesBackHasStillSucceeded(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		phone := n.newMember(1000)
		phone.rank(protocol.CapDevice, 300)
		var refilled Synced
		ctx, cut := context.WithCancel(t.Context())
		defer cut()
		r, _ := n.client().Exchange(ctx, phone.Device, Plan{Refilled: func(s Synced) { refilled = s; cut() }})
		require.Equal(t, fixture.Must(phone.Status()), refilled.Status)
		require.Equal(t, refilled, r.Synced)
		phone.rank(protocol.CapDevice, 200)
		ctx, cut = context.WithCancel(t.Context())
		c := New(n.Founding, n, Options{Confirmed: func([]byte, *protocol.Confirmation) { cut() }})
		require.EqualValues(t, 200, fixture.Must(c.Sync(ctx, phone.Device, 0)).Remaining)
		require.Error(t, ctx.Err())
	})
}

func TestASyncTellsTheBalanceToItsDeviceAlone(t *testing.T) {
	n := newNetwork(t)
	payer, shop := n.newMember(1000), n.newMember(0)
	payer.pay(shop, 300)
	require.EqualValues(t, -300, *fixture.Must(n.client().Sync(n.soon(), payer.Device, 0)).Balance)
	require.EqualValues(t, 300, *fixture.Must(n.client().Sync(n.soon(), shop.Device, 0)).Balance)

	sync := fixture.Must(payer.Ask(0)).Command
	first, again := fixture.Must(n.Committee.Submit(sync)), fixture.Must(n.Committee.Submit(sync))
	require.EqualValues(t, -300, *again.Balance(sync))
	require.NotEqual(t, first.Result.Balance, again.Result.Balance, "a payee could tell how the balance has moved")
	n.Pass(3 * time.Minute)
	require.Nil(t, fixture.Must(n.Committee.Submit(sync)).Balance(sync), "a node that saw the sync could watch the account")
}

// A device is shown a verified grant from a committee whose handover it has not been told of. It may refuse
// that grant. It must not pay with receipts that its payees call forged.
func TestAGrantFromAnUnknownCommitteeMakesNoBadReceipts(t *testing.T) {
	n := newNetwork(t)
	payer, till := n.newMember(1000), n.newMember(0)
	offer := fixture.Must(payer.Ask(0))
	n.HandOver()
	till.sync()

	_, _ = payer.Adopt(fixture.Must(n.client().Submit(n.soon(), offer.Command)))

	_, err := till.Receive(payer.pay(till, 3))
	require.NoError(t, err, "the payer was charged")
}
