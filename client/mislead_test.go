package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// setBack reopens a member's device with a clock that is slow by whatever behind then holds.
func (m member) setBack(behind *time.Duration) member {
	m.Device = fixture.Must(device.Open(m.memory.Clone(), device.Config{Roster: m.n.Founding, Now: func() time.Time { return m.n.Now().Add(-*behind) }, Light: true}))
	return m
}

func TestOneNodesRefusalMakesNoVerdictOfATimeout(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		stall, cheat := n.newMember(1000), n.newMember(1000)
		twin := cheat.backup()
		fixture.Must(stall.Receive(cheat.pay(stall, 100)))
		stall.settle(true)
		fixture.WantCode(t, errOf(stall.Receive(twin.pay(stall, 200))), protocol.Forked)

		n.set(dead, 1, 2, 3, 4, 5, 6)
		n.set(refusing(protocol.NotCleared), 0)
		fixture.WantCode(t, errOf(n.client().Exchange(n.soon(), stall.Device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})), protocol.Unavailable)
		fixture.WantCode(t, errOf(n.client().Sync(n.soon(), stall.Device, 0)), protocol.Unavailable)

		n.set(manner{}, 0, 1, 2, 3, 4, 5, 6)
		stall.settle(true)
		require.Equal(t, protocol.Forked, cheat.barred())
	})
}

// A parrot has one node answer a command that it has seen before with the confirmation that it had then.
type parrot struct {
	*network
	liar protocol.PublicKey
	seen map[string]client.Reply
}

func (p parrot) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (client.Reply, error) {
	if old, ok := p.seen[string(command)]; ok && node.Key == p.liar {
		return old, nil
	}
	return p.network.Submit(ctx, node, command, epoch)
}

func TestNoAnswerToItsOriginalTellsABackupThatItIsCurrent(t *testing.T) {
	n := newNetwork(t)
	stall, phone := n.newMember(1000), n.newMember(1000)
	require.NoError(t, phone.SetOnline(true))
	phone.sync()
	restored := phone.backup()
	p := parrot{n, n.Founding.Committee().Nodes[0].Key, map[string]client.Reply{}}
	n.Pass(time.Hour)
	remember := func(command []byte, f *protocol.Confirmation) {
		p.seen[string(command)] = client.Reply{Confirmation: f.Encode()}
	}
	fixture.Must(client.New(n.Founding, n, client.Options{Confirmed: remember}).Sync(n.soon(), phone.Device, 0))
	phone.pay(stall, 1000)
	phone.sync()
	n.Pass(50 * time.Minute)
	c := client.New(n.Founding, p, client.Options{First: protocol.Node{Key: p.liar}})
	fixture.WantCode(t, errOf(c.Sync(n.soon(), restored.Device, 0)), device.RestoredCopy)
}

func TestAForkBeyondAGapIsKeptUntilItsPayerIsBarred(t *testing.T) {
	n := newNetwork(t)
	stall, cheat := n.newMember(1000), n.newMember(10_000)
	for range protocol.MaxTailEntries + 1 {
		fixture.Must(cheat.Spend(device.Bill{To: cheat.account(), Amount: 1}))
	}
	twin := cheat.backup()
	fixture.Must(stall.Receive(device.WithoutStretches(cheat.pay(stall, 100))))
	fixture.WantCode(t, errOf(stall.Receive(device.WithoutStretches(twin.pay(stall, 200)))), protocol.Forked)
	stall.settle(true)
	cheat.sync()
	stall.settle(true)
	require.Equal(t, protocol.Forked, cheat.barred())
	require.Empty(t, fixture.Must(stall.Rivals()))
}

func TestAGrantThatIsCertifiedAsExpiredPaysNothingWhateverTheClockSays(t *testing.T) {
	for _, kind := range []protocol.ActionKind{protocol.Pause, protocol.Suspend} {
		n := newNetwork(t)
		var behind time.Duration
		stall, phone := n.newMember(1000), n.newMember(1000).setBack(&behind)
		n.Order(protocol.Action{Kind: kind, Account: phone.account()})
		require.False(t, phone.sync().Expired)
		behind = 3 * ledgertest.Lifetime // its clock stood still while the battery was flat
		n.Pass(behind)
		require.True(t, phone.sync().Expired)
		behind += time.Hour
		fixture.WantCode(t, errOf(phone.Pay(device.Bill{To: stall.account(), Amount: 1})), device.GrantExpired)
	}
}

func TestALostDeviceWhoseSpendsWaitIsToldThatItIsLost(t *testing.T) {
	n := newNetwork(t)
	stall, phone := n.newMember(1000), n.newMember(1000)
	m := mishap{n, stall, phone.backup()}
	phone.pay(stall, 600)
	fixture.Must(n.client().Surrender(n.soon(), m.restored.Device))
	for range 3 {
		fixture.Must(n.client().Sync(n.soon(), m.restored.Device, 10))
	}
	m.addSibling(1000)
	m.orderOn(protocol.ReportLost, 0)
	fixture.WantCode(t, errOf(n.client().Sync(n.soon(), phone.Device, 0)), protocol.NoCredit)
	fixture.WantCode(t, errOf(phone.Pay(device.Bill{To: stall.account(), Amount: 400})), protocol.Lost)
}

func TestADeviceThatLearnsOfItsLossWhileSettlingStops(t *testing.T) {
	n := newNetwork(t)
	stall, phone := n.newMember(1000), n.newMember(1000)
	fixture.Must(phone.Receive(stall.pay(phone, 5)))
	n.Order(protocol.Action{Kind: protocol.ReportLost, Account: phone.account(), Device: phone.Identity().Device})
	require.Len(t, phone.settle(true).Paid, 1)
	fixture.WantCode(t, errOf(phone.Pay(device.Bill{To: stall.account(), Amount: 1})), protocol.Lost)
	require.Zero(t, n.Account(phone.account()).Escrow)
}

func TestAReceiptWithAForgottenNumberIsNotCalledPaidAndBarsOnlyAForker(t *testing.T) {
	for _, want := range []protocol.Code{protocol.OK, protocol.Forked} {
		n := newNetwork(t)
		stall, payer := n.newMember(1000), n.newMember(1000)
		twin := payer.backup()
		shown := payer.pay(stall, 1)
		fixture.Must(stall.Receive(shown))
		if stall.settle(true); want == protocol.Forked {
			shown = twin.pay(stall, 900)
		}
		n.Pass(ledgertest.Lifetime + time.Hour)
		stall.sync()
		for range 2 {
			fixture.WantCode(t, errOf(stall.Receive(shown)), device.AlreadyReceived)
			stall = stall.backup()
			require.Empty(t, fixture.Must(stall.Receipts()))
		}
		stall.settle(true)
		require.Equal(t, want, payer.barred())
		require.Empty(t, fixture.Must(stall.Rivals()))
		stall.expectBalance(1)
	}
}
