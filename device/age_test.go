package device

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A handover with no votes shows which are verified: a device that checked it again could not open.
func TestADeviceVerifiesEachHandoverOnlyWhenItLearnsIt(t *testing.T) {
	c, p, _ := newPair(t)
	c.HandOver()
	unsigned := c.Roster().HandoversSince(0)[0]
	unsigned.Votes = nil
	forged := fixture.Must(c.Founding.FollowAgain(unsigned)).HandoversText()
	c.HandOver()
	epochs := func(published []byte) []uint32 {
		config := p.config()
		config.Handovers = published
		return []uint32{fixture.Must(Open(p.memory.Clone(), config)).Roster().Epoch(), fixture.Must(Create(new(Memory), config, p.Identity())).Roster().Epoch()}
	}
	require.Equal(t, []uint32{0, 0}, epochs(forged))
	require.Equal(t, []uint32{2, 2}, epochs(c.Roster().HandoversText()))
	require.NoError(t, p.memory.Append(appendHandovers(nil, []protocol.Confirmation{unsigned})))
	require.Equal(t, []uint32{1, 0}, epochs(forged))
}

func TestAnUpdateLeavesOutOldLostDevicesAndChangesNoTurnOrRefund(t *testing.T) {
	c, rng := ledgertest.New(t), rand.New(rand.NewPCG(1, 2))
	p := newAccount(t, c, 1000, 1)[0]
	p.sync() // so it keeps money when it is lost
	for i := range 120 {
		c.Pass(time.Duration(rng.IntN(48)) * time.Hour)
		add := protocol.Action{Kind: protocol.AddDevice, Account: p.Account, Key: fixture.Public(fmt.Sprint(i)), ReceiveOnly: rng.IntN(4) > 0}
		if inUse := slices.DeleteFunc(c.Account(p.Account).Devices, func(d protocol.DeviceView) bool { return d.Lost }); len(inUse) == protocol.MaxDevices {
			add.Replaces = []protocol.DeviceID{inUse[max(rng.IntN(len(inUse)), rng.IntN(len(inUse)))].Device}
		}
		c.Order(add)
		whole := c.Account(p.Account)
		short := fixture.Must(c.View(&protocol.Query{Kind: protocol.QueryUpdate, Account: p.Account, Key: c.Roster().Committee().Stewards[0].Key})).Account
		require.Less(t, len(short.Devices), 32)
		var escrow protocol.Amount
		for _, d := range short.Devices {
			if escrow += d.Escrow; !d.Lost && i%30 == 20 {
				require.Equal(t, p.rightsAs(d.Device, whole, whole), p.rightsAs(d.Device, short, whole))
			}
		}
		require.Equal(t, whole.Escrow, escrow)
	}
}

// rightsAs says which payments a new device would take, and which tills' sales it would refund, once it has seen a view.
func (p *phone) rightsAs(id protocol.DeviceID, view, whole *protocol.AccountView) (rights []any) {
	config := p.config()
	config.Light = false
	d := fixture.Must(Create(new(Memory), config, Identity{p.Identity().Key, view.Account, id}))
	require.NoError(p.t, d.KeepAccount(view))
	require.NoError(p.t, d.Table(func(t *sales.Table) error {
		for _, till := range whole.Devices {
			sale := sales.Refundable{Since: view.Time}
			sale.Ref = fmt.Sprintf("till-%d-abcdefghijkl/1.00", till.Device)
			require.Equal(p.t, till.Device, sales.NamedIn(&sale.Entry))
			rights = append(rights, d.mayRefund(t, sale), d.hasTurn(Turn{Begun: true, Since: 1}, till.TurnEnds-1, view))
		}
		return nil
	}))
	return append(rights, *d.ownTurns())
}
