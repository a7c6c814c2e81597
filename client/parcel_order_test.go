package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// tryInVain makes the requests of a wallet that looks for signal, until it has forgotten those of its parcels.
func (m member) tryInVain() {
	for range 8 {
		fixture.Must(m.Ask(0))
	}
}

func TestAnOldParcelsReplyDoesNotAgeTheGrantOfANewerOne(t *testing.T) {
	for _, wrongBy := range []time.Duration{0, 400 * aDay, -400 * aDay} {
		t.Run(fmt.Sprint(wrongBy), func(t *testing.T) {
			n := newNetwork(t)
			m := n.villager(1000).withConfig(func(c *device.Config) { c.Now = func() time.Time { return n.Now().Add(wrongBy) } })
			m.sync()
			old := m.pack()
			n.Pass(10 * aDay)
			m.trip()
			n.Pass(10 * aDay)
			newer := m.pack()
			m.tryInVain()
			made, replies := n.Now(), n.carry(old, newer)
			n.Pass(2 * aDay)
			for _, reply := range replies {
				x := m.open(reply)
				require.EqualValues(t, 1000, x.Synced.Remaining)
				require.WithinDuration(t, made.Add(wrongBy+14*aDay), x.Synced.Expires, time.Minute)
			}
		})
	}
}

// The second parcel is overtaken, so its reply only restates the grant of the first.
func TestRepliesThatChangePlacesStillBringTheRefill(t *testing.T) {
	n := newNetwork(t)
	n.Committee = ledgertest.Found(ledgertest.Options{Rules: 4}) // From version 5, it would win its own.
	m, shop := n.villager(100), n.villager(0)
	m.sell(n.villager(1000), 500)
	n.Pass(10 * aDay)
	made, first := n.Now(), n.carry(m.pack())[0]
	n.Pass(aDay)
	second := m.pack()
	m.tryInVain()
	shop.sell(m, 10)
	shop.settle(true)
	m.open(n.carry(second)[0])
	x := m.open(first)
	require.EqualValues(t, 590, x.Synced.Remaining)
	require.WithinDuration(t, made.Add(14*aDay), x.Synced.Expires, time.Minute)
}

func TestARestoredBackupDatesAGrantByTheParcelThatWonIt(t *testing.T) {
	n := newNetwork(t)
	m := n.villager(1000)
	backup := m.reopened()
	made, reply := n.Now(), n.carry(m.pack())[0]
	n.Pass(10 * aDay)
	backup.pack() // with the same numbers
	require.WithinDuration(t, made.Add(14*aDay), backup.open(reply).Synced.Expires, time.Minute)
}

// A carrier chooses whose logs to deliver first. If a step's word depended on that, it would show who has paid whom.
func TestNoStepTellsACarrierWhetherOneSenderHasPaidAnother(t *testing.T) {
	words := func(paidByAda bool) (said []string) {
		n := newNetwork(t)
		stall, ada, ben := n.villager(0), n.villager(100), n.villager(100)
		stall.sell(map[bool]member{true: ada, false: ben}[paidByAda], 5)
		take := func(parcel []byte, step protocol.Step) string {
			e := fixture.Must(protocol.DecodeEnvelope(n.Founding.Ledger, parcel))
			return string(fixture.Must(n.Read(t.Context(), n.Roster().Committee().Nodes[0], e.Delivery(n.Founding.Ledger, step, nil))))
		}
		take(ada.pack(), protocol.StepLog)
		for parcel, step := stall.pack(), protocol.StepLog; step < protocol.StepReply; step++ {
			said = append(said, take(parcel, step))
		}
		return said
	}
	require.Equal(t, words(true), words(false))
}
