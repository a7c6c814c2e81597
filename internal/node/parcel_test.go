package node_test

import (
	"context"
	"fmt"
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
