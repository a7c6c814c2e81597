package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// outrun returns a phone with a grant of 1000, which its backup has surrendered and a sibling has taken.
func (n *network) outrun() member {
	phone := n.newMember(1000)
	fixture.Must(n.client().Surrender(n.soon(), phone.backup().Device))
	mishap{network: n, restored: phone}.addSibling(1000)
	return phone
}

func (m member) barred() protocol.Code { return m.n.Account(m.account()).Devices[0].Barred }

func TestAForkAmongWaitingSpendsIsProvedAndStopsItsSigner(t *testing.T) {
	n := newNetwork(t)
	first, second, phone := n.newMember(0), n.newMember(0), n.outrun()
	twin := phone.backup()
	fixture.Must(first.Receive(phone.pay(first, 600)))
	fixture.Must(second.Receive(twin.pay(second, 600)))
	require.Equal(t, 1, first.settle(true).Waiting)
	require.Len(t, second.settle(true).Refused, 1)
	require.Equal(t, protocol.Forked, phone.barred())
	fixture.WantCode(t, errOf(n.client().Sync(n.soon(), twin.Device, 0)), device.RestoredCopy)
}

func TestNoReceiptIsMadeAgainOnAGrantThatDoesNotCoverIt(t *testing.T) {
	n := newNetwork(t)
	stall, phone := n.newMember(0), n.outrun()
	phone.pay(stall, 600)
	fixture.WantCode(t, errOf(n.client().Sync(n.soon(), phone.Device, 0)), protocol.NoCredit)
	fixture.WantCode(t, errOf(phone.Receipt(1)), device.NoReceipt)
}

func TestAForkShownToOnePayeeReachesTheStewards(t *testing.T) {
	for _, paidFirst := range []bool{false, true} {
		n := newNetwork(t)
		stall, cheat := n.newMember(0), n.newMember(1000)
		twin := cheat.backup()
		if fixture.Must(stall.Receive(cheat.pay(stall, 1))); paidFirst {
			stall.settle(true)
		}
		fixture.WantCode(t, errOf(stall.Receive(twin.pay(stall, 900))), protocol.Forked)
		stall = stall.backup() // it is on the disk
		fixture.Must(n.client().Exchange(n.soon(), stall.Device, client.Plan{}))
		require.Equal(t, protocol.Forked, cheat.barred())
		stall.expectBalance(1)
		require.Empty(t, fixture.Must(stall.Rivals()))
	}
}

func TestAStaleBlockEndsNoGrantEarlyOnceTheClockIsPutRight(t *testing.T) {
	const outage = 5 * 24 * time.Hour
	for _, slow := range []time.Duration{outage / 2, 1000 * outage} {
		start, now := fixture.Founded.Std(), fixture.Founded.Std().Add(outage)
		blockTime := start
		c := ledgertest.Found(ledgertest.Options{Now: func() time.Time { return blockTime }})
		key, wall := ledgertest.NewKey(), now.Add(-slow)
		account, id := c.Open(1000, key)
		config := device.Config{Roster: c.Founding, Now: func() time.Time { return wall }, Light: true}
		d := fixture.Must(device.Create(new(device.Memory), config, device.Identity{Key: key, Account: account, Device: id}))
		options := client.Options{Confirmed: func([]byte, *protocol.Confirmation) { blockTime = now }}
		fixture.Must(client.New(c.Founding, clienttest.Nodes{Committee: c}, options).Sync(t.Context(), d, 1000))
		for _, age := range []time.Duration{0, ledgertest.Lifetime - time.Hour} {
			wall = now.Add(age)
			require.EqualValues(t, 1000, fixture.Must(d.Status()).Remaining, "slow by %v, after %v", slow, age)
		}
	}
}

func TestIncomeThatIsHandedInPaysWaitingSpendsInTheSameReconnect(t *testing.T) {
	n := newNetwork(t)
	stall, payer, phone := n.newMember(0), n.newMember(1000), n.outrun()
	phone.pay(stall, 600)
	fixture.Must(phone.Receive(payer.pay(phone, 700)))
	r := fixture.Must(n.client().Exchange(n.soon(), phone.Device, client.Plan{}))
	require.Len(t, r.Settled.Paid, 1)
	stall.expectBalance(600)
}
