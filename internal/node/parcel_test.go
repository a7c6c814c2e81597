package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// village opens accounts whose devices carry all their credit, and have synced once.
func (c *committee) village(size int, limit p.Amount) (devices []*device.Device) {
	c.t.Helper()
	action := p.Action{Kind: p.OpenAccounts}
	for i := range size {
		name := fmt.Sprint("villager ", i)
		action.Openings = append(action.Openings, p.Opening{Name: name, Limit: limit, Recovery: fixture.Public(name + "'s paper"), Devices: []p.Enrolment{{Key: fixture.Public(name)}}})
	}
	first := fixture.Must(c.client.Order(c.ctx, action, c.Steward))
	for i, opening := range action.Openings {
		id := device.Identity{Key: fixture.Key(opening.Name), Account: first.Account + p.AccountID(i), Device: first.Device + p.DeviceID(i)}
		devices = append(devices, fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster}, id)))
		fixture.Must(c.client.Sync(c.ctx, devices[i], p.MaxAmount))
		c.step("a villager's first sync")
	}
	return devices
}

func sell(seller, payer *device.Device, amount p.Amount) {
	fixture.Must(seller.Receive(fixture.Must(payer.Pay(device.Bill{To: seller.Identity().Account, Amount: amount})).Receipt))
}

// ferry carries the devices' parcels, and has each open its reply. It calls moved each time that the delivery gets further.
func (c *committee) ferry(moved func(), devices ...*device.Device) (results []client.Exchanged) {
	c.t.Helper()
	var parcels [][]byte
	for _, d := range devices {
		parcels = append(parcels, fixture.Must(client.Pack(d, "")))
	}
	ctx := client.WithProgress(c.ctx, func() { c.step("a step of a parcel"); moved() })
	for i, d := range client.New(c.Roster, c.transport, client.Options{}).Deliver(ctx, parcels) {
		require.NoError(c.t, d.Err, "parcel %d", i)
		results = append(results, fixture.Must(client.Open(devices[i], d.Reply)))
	}
	return results
}

func TestRealNodesBarACheatWhoseReceiptsComeInParcels(t *testing.T) {
	c := startCommittee(t, 4, nil)
	v := c.village(4, 1000)
	first, second := v[0], v[1]
	for i, cheat := range v[2:] {
		copied := new(device.Memory)
		require.NoError(t, cheat.Leave(copied, func(record []byte) error { return copied.Replace(record) }))
		twin := func() *device.Device {
			return fixture.Must(device.Open(copied.Clone(), device.Config{Roster: c.Roster}))
		}
		original := twin()
		for range 1 + 2*i { // The second cheat's fork is below its tip, where only the archive shows it.
			sell(first, original, 10)
		}
		sell(second, twin(), 900)
	}
	require.Len(t, c.ferry(func() {}, first)[0].Paid, 4)
	require.Equal(t, 2, c.ferry(func() {}, second)[0].Waiting)
	for _, cheat := range v[2:] {
		require.Equal(t, p.Forked, fixture.Must(c.client.Reader(c.Steward).Account(c.ctx, cheat.Identity().Account)).Devices[0].Barred)
	}
	require.Len(t, c.ferry(func() {}, second)[0].Refused, 2)
}

// Others trade all the while. One node dies early in the delivery, and another halfway through.
func TestLong_TwoHundredParcelsArriveWhileNodesDie(t *testing.T) {
	c := startCommittee(t, 7, nil)
	v := c.village(220, 1000)
	c.trade()
	defer c.stopTrade()
	carried, absent := v[:200], v[200:]
	for i, d := range carried {
		sell(d, absent[i%len(absent)], 50)
		sell(d, carried[(i+1)%len(carried)], 7)
	}
	var steps atomic.Int32
	began := time.Now()
	results := c.ferry(func() {
		if victim, due := map[int32]int{50: 2, 450: 5}[steps.Add(1)]; due {
			c.Nodes[victim].Kill()
		}
	}, carried...)
	t.Logf("200 parcels took %v", time.Since(began))
	for i, x := range results {
		require.Equal(t, []any{p.Amount(1050), p.Amount(50), 2, 0, uint64(1)}, []any{x.Synced.Remaining, x.Account.Balance, len(x.Paid), x.Waiting, x.Synced.Confirmed}, "device %d", i)
	}
}

// Strangers send parcels of their own making, and a carrier repeats every step with a member's old parcels, as fast as the nodes answer.
func TestLong_StrangersAndReplayersKeepNeitherAMemberNorItsNextParcelOut(t *testing.T) {
	c := startCommittee(t, 4, nil)
	v, ledger := c.village(2, 1000), c.Roster.Ledger
	stranger := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster}, device.Identity{Key: fixture.Key("stranger"), Account: 1, Device: 1}))
	envelope := func(d *device.Device) *p.Envelope {
		return fixture.Must(p.DecodeEnvelope(ledger, fixture.Must(client.Pack(d, ""))))
	}
	floods := []*p.Envelope{envelope(stranger), envelope(stranger), envelope(v[0]), envelope(v[0])}

	ctx, stop := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	defer func() { stop(); group.Wait() }()
	var unknown, busy, strangersServed atomic.Int64
	for _, node := range c.Roster.Committee().Nodes {
		for i, e := range floods {
			group.Go(func() {
				transport := dial.New(dial.Options{})
				defer transport.Close()
				for turn := 0; ctx.Err() == nil; turn++ {
					switch _, err := transport.Read(ctx, node, e.Delivery(ledger, p.Step(1+turn%4), nil)); p.CodeOf(err) {
					case p.UnknownDevice:
						unknown.Add(1)
					case p.Busy:
						busy.Add(1)
					case p.OK:
						if i < 2 {
							strangersServed.Add(1)
						}
					}
				}
			})
		}
	}
	for round := 1; round <= 5 || busy.Load() < 100; round++ {
		require.Less(t, round, 900, "the replayer is never refused")
		sell(v[0], v[1], 1)
		brief, cancel := context.WithTimeout(c.ctx, 30*time.Second) // what the command line waits
		_, err := c.client.Exchange(brief, v[0], client.PlanSync(v[0], client.Routine))
		cancel()
		require.NoError(t, err, "round %d", round)
		require.EqualValues(t, round, c.ferry(func() {}, v[0])[0].Account.Balance)
	}
	require.Positive(t, unknown.Load())
	require.Zero(t, strangersServed.Load())
}

// replayParcels has a carrier repeat one step of some delivered parcels at every node, until the test ends. It returns once each node has refused many.
func (c *committee) replayParcels(step p.Step, parcels ...[]byte) {
	ctx, stop := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	c.t.Cleanup(func() { stop(); group.Wait() })
	nodes := c.Roster.Committee().Nodes
	busy := make([]atomic.Int64, len(nodes))
	for i, node := range nodes {
		for _, parcel := range parcels {
			delivery := fixture.Must(p.DecodeEnvelope(c.Roster.Ledger, parcel)).Delivery(c.Roster.Ledger, step, nil)
			group.Go(func() {
				transport := dial.New(dial.Options{})
				defer transport.Close()
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					if _, err := transport.Read(ctx, node, delivery); p.CodeOf(err) == p.Busy {
						busy[i].Add(1)
					}
				}
			})
		}
	}
	for i := range nodes {
		c.await("the replayer to be refused", func() bool { return busy[i].Load() > int64(300*len(parcels)) })
	}
}

// deliver is as patient as the command line.
func (c *committee) deliver(parcel []byte) client.Delivered {
	ctx, cancel := client.Patiently(c.ctx, 30*time.Second)
	defer cancel()
	defer c.step("a delivery")
	return client.New(c.Roster, c.transport, client.Options{}).Deliver(ctx, [][]byte{parcel})[0]
}

func TestLong_ReplayingAStallsReceiptsDoesNotKeepItsNextParcelOut(t *testing.T) {
	c := startCommittee(t, 4, nil)
	v := c.village(200, 1000)
	for _, payer := range v[1:] {
		sell(v[0], payer, 1)
	}
	old := fixture.Must(client.Pack(v[0], ""))
	require.NoError(t, c.deliver(old).Err)
	c.replayParcels(p.StepHandIn, old, old, old)
	next := fixture.Must(client.Pack(v[0], ""))
	// A delivery may get in by luck, and then the old parcel counts apart. This step changes nothing, so it can be tried often.
	check := fixture.Must(p.DecodeEnvelope(c.Roster.Ledger, next)).Delivery(c.Roster.Ledger, p.StepCheck, nil)
	for range 10 {
		for _, node := range c.Roster.Committee().Nodes {
			_, err := c.transport.Read(c.ctx, node, check)
			require.NoError(t, err)
		}
	}
	require.NoError(t, c.deliver(next).Err)
}

func TestLong_ReplayingOldParcelsDoesNotDelayAnOvertakenOne(t *testing.T) {
	c := startCommittee(t, 4, nil)
	v := c.village(2, 100_000)
	var old [][]byte
	for range 5 {
		for range 300 {
			fixture.Must(v[0].Spend(device.Bill{To: v[1].Identity().Account, Amount: 1, Ref: rand.Text()}))
		}
		old = append(old, fixture.Must(client.Pack(v[0], "")))
		fixture.Must(client.Open(v[0], c.deliver(old[len(old)-1]).Reply))
	}
	c.replayParcels(p.StepReply, old...)
	parcel := fixture.Must(client.Pack(v[0], ""))
	sell(v[1], v[0], 1)
	c.ferry(func() {}, v[1])
	log := fixture.Must(p.DecodeEnvelope(c.Roster.Ledger, parcel)).Delivery(c.Roster.Ledger, p.StepLog, nil)
	for i, node := range slices.Repeat(c.Roster.Committee().Nodes, 5) { // A whole delivery may get in by luck.
		if _, err := c.transport.Read(c.ctx, node, log); p.CodeOf(err) == p.Busy {
			t.Fatalf("call %d was refused: %v", i, err)
		}
	}
}
