package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// loseTill returns a till that has made a sale, and whose account has then been lost.
func loseTill(t *testing.T) keptDevice {
	w := newBackedUp(t)
	tom := w.open(100_00)
	w.taken.Store(true)
	till := w.open(100_00)
	require.NoError(t, tom.refresh())
	till.sellsTo(tom, 6_00)
	w.acceptLoss()
	return till
}

// takeOver has a newcomer get the numbers of a lost device and its account, by adding its public key.
func (d keptDevice) takeOver(name string) {
	id := d.Identity()
	opening := protocol.Opening{Name: name, Limit: 100_00, Recovery: protocol.PublicKeyOf(ledgertest.NewKey()), Devices: []protocol.Enrolment{{Key: protocol.PublicKeyOf(id.Key)}}}
	got := d.world.live.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}})
	require.Equal(d.world.t, id, device.Identity{Key: id.Key, Account: got.Account, Device: got.Device})
}

func TestANewcomerWhoGetsALostAccountsNumberCannotTakeOverItsTill(t *testing.T) {
	for _, first := range []string{"the till syncs", "the newcomer acts", "the till retires"} {
		t.Run(first, func(t *testing.T) {
			till := loseTill(t)
			if first == "the till syncs" {
				fixture.WantCode(t, till.refresh(), device.Stranded)
			}
			till.takeOver("Zed")
			if first == "the till retires" {
				fixture.Must(New(till.Roster(), clienttest.Nodes{Committee: till.world.live}, Options{}).RetireAnyway(t.Context(), till.Device))
			}
			for range 3 {
				fixture.WantCode(t, till.refresh(), device.Stranded)
			}
			_, err := till.Invoice(1)
			fixture.WantCode(t, err, device.Stranded)
			fixture.WantCode(t, fixture.Must(till.Receipts())[0].Doubt(), device.Stranded)
			if first != "the till retires" {
				require.Zero(t, till.balance(), "the till has handed its sale in to the newcomer")
			}
		})
	}
}

func TestANewcomerWithALostMembersVeryNameCannotTakeOverHerTill(t *testing.T) {
	if knownbug.Shown(t, 872, "asks for payments to the newcomer") {
		return
	}
	till := loseTill(t)
	till.takeOver("Member")
	_ = till.refresh()
	if _, err := till.Invoice(1); err == nil {
		t.Error("the till asks for payments to the newcomer")
	}

	unused := loseTill(t) // One that has never synced has no name to compare.
	config := device.Config{Roster: unused.world.live.Founding, Now: unused.world.live.Now, History: unused.history}
	unused.Device = fixture.Must(device.Create(new(device.Memory), config, unused.Identity()))
	unused.takeOver("Zed")
	_ = unused.refresh()
	if _, err := unused.Invoice(1); err == nil {
		t.Error("a till that had never synced asks for payments to the newcomer")
	}
}
