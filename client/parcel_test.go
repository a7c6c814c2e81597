package client_test

import (
	"testing"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func (m member) pack() []byte { return fixture.Must(Pack(m.Device, "a neighbour")) }

// carry delivers parcels that must all get replies.
func (n *network) carry(parcels ...[]byte) (replies [][]byte) {
	n.t.Helper()
	for i, d := range n.client().Deliver(n.soon(), parcels) {
		if d.Err != nil {
			n.t.Fatalf("parcel %d: %v", i, d.Err)
		}
		replies = append(replies, d.Reply)
	}
	return replies
}

func (m member) open(reply []byte) Exchanged {
	m.n.t.Helper()
	x, err := Open(m.Device, reply)
	if err != nil {
		m.n.t.Fatal(err)
	}
	return x
}

// trip has a device's parcel carried by itself.
func (m member) trip() Exchanged { return m.open(m.n.carry(m.pack())[0]) }

func (m member) take(from member, amount protocol.Amount) {
	fixture.Must(m.Receive(from.pay(m, amount)))
}

func TestOneTripLetsAStallSpendTheTakingsOfPayersWhoNeverSync(t *testing.T) {
	n := newNetwork(t)
	stall := n.newMember(0)
	for range 3 {
		payer := n.newMember(1000)
		stall.take(payer, 100)
		stall.take(payer, 50)
	}
	x := stall.trip()
	if !x.Refilled || x.Synced.Remaining != 450 || len(x.Paid) != 6 || x.Waiting != 0 || x.Account.Balance != 450 || len(x.News) != 6 {
		t.Fatalf("%+v", x)
	}
	stall.pay(n.newMember(0), 450)
}
