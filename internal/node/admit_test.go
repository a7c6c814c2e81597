package node_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// replay sends commands to a node until the test ends, and returns once it is turning them away.
func (c *committee) replay(node int, commands ...[]byte) {
	var over, refused atomic.Bool
	var group sync.WaitGroup
	c.t.Cleanup(func() {
		over.Store(true)
		group.Wait()
	})
	for _, command := range commands {
		group.Go(func() {
			for ; !over.Load(); time.Sleep(10 * time.Millisecond) {
				f, err := c.submit(node, command)
				recalled := err == nil && f.Result.Command != protocol.CommandID(command) // as an order is, beyond its share
				if recalled || protocol.CodeOf(err) == protocol.Busy || protocol.CodeOf(err) == protocol.NothingNew {
					refused.Store(true)
				}
			}
		})
	}
	c.await("the replays to use up their share", refused.Load)
}

// remembering gives a member a device that can be cloned, with a grant.
func (c *committee) remembering(m *member) (clone func() *device.Device) {
	memory, config := new(device.Memory), device.Config{Roster: c.Roster, Light: true}
	m.device = fixture.Must(device.Create(memory, config, m.Identity))
	fixture.Must(c.client.Sync(c.ctx, m.device, 0))
	return func() *device.Device { return fixture.Must(device.Open(memory.Clone(), config)) }
}

// pad makes a device's next command a large one, which uses up much of a share.
func pad(d *device.Device) {
	for range protocol.MaxTailEntries - 1 {
		fixture.Must(d.Spend(device.Bill{To: protocol.Reserve, Amount: 1, Ref: strings.Repeat("x", 32)}))
	}
}

func TestReplayingSyncsThatAHandInOutranDoesNotUseUpTheDevicesShare(t *testing.T) {
	c := startCommittee(t, 1, nil)
	m, shop := c.enrol(), c.enrol()
	c.remembering(m)
	pad(m.device)
	var kept [][]byte
	for range 8 {
		kept = append(kept, fixture.Must(m.device.Ask(0)).Command)
	}
	fixture.Must(shop.device.Receive(fixture.Must(m.device.Pay(device.Bill{To: shop.Account, Amount: 1})).Receipt))
	require.Len(t, fixture.Must(c.client.Exchange(c.ctx, shop.device, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Paid, 1)

	c.replay(0, kept...)
	_, err := c.submit(0, fixture.Must(m.device.Ask(0)).Command)
	require.NoError(t, err)
}

func TestASyncWhoseAnswerWasLostIsAnsweredHoweverOftenItIsReplayed(t *testing.T) {
	c := startCommittee(t, 1, nil)
	m := c.enrol()
	c.remembering(m)
	pad(m.device)
	var old [][]byte
	for range 8 {
		old = append(old, fixture.Must(m.device.Ask(0)).Command)
	}
	last := fixture.Must(m.device.Ask(0)).Command
	fixture.Must(c.submit(0, last))

	c.replay(0, old...)
	for range 60 { // twice its share
		_, err := c.submit(0, last)
		require.NoError(t, err)
	}
}

func TestACheatsOwnReceiptsDoNotKeepItsForkOut(t *testing.T) {
	c := startCommittee(t, 1, nil)
	cheat, shop := c.enrol(), c.enrol()
	twin := c.remembering(cheat)()
	fixture.Must(shop.device.Receive(fixture.Must(twin.Pay(device.Bill{To: shop.Account, Amount: 500})).Receipt))
	pad(cheat.device)
	var own [][]byte
	for range 8 {
		own = append(own, c.handIn(cheat.device, protocol.MaxTailEntries-1))
	}
	fixture.Must(c.client.Sync(c.ctx, cheat.device, 0))

	c.replay(0, own...)
	_, err := c.submit(0, fixture.Must(shop.device.HandIn(fixture.Must(shop.device.Unsettled())[0])))
	require.NoError(t, err)
	require.Equal(t, protocol.Forked, fixture.Must(c.client.Reader(c.Steward).Account(c.ctx, cheat.Account)).Devices[0].Barred)
	r := fixture.Must(c.client.Exchange(c.ctx, shop.device, client.Plan{}))
	require.Len(t, r.Settled.Refused, 1)
}

// handIn is the command that hands in a device's nth spend.
func (c *committee) handIn(d *device.Device, n uint64) []byte {
	r := fixture.Must(device.ParseReceipt(fixture.Must(d.Receipt(n))))
	return protocol.Command{HandIn: &r.Payment}.Encode(c.Roster.Ledger)
}

func TestAPayerThatHasUsedUpItsAllowanceCannotKeepAReceiptOut(t *testing.T) {
	c := startCommittee(t, 1, nil)
	cheat, shop := c.enrol(), c.enrol()
	c.remembering(cheat)
	pad(cheat.device)
	pad(cheat.device)
	// Each of these is large, and confirms one spend more. The shop's is always the next.
	for n := uint64(protocol.MaxTailEntries); ; n++ {
		command := c.handIn(cheat.device, n)
		if _, err := c.submit(0, command); protocol.CodeOf(err) == protocol.Busy {
			u := c.update(0, shop, protocol.Query{HandIns: [][]byte{command}})
			view := fixture.Must(c.client.Reader(c.Steward).Read(c.ctx, protocol.Query{Kind: protocol.QueryAccount, Account: cheat.Account, Height: u.Account.Height}))
			require.Equal(t, n, view.Account.Devices[0].Tip)
			return
		}
	}
}
