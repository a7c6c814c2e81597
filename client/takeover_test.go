package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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
	for _, first := range []string{"the till syncs", "the newcomer acts", "the till retires", "the newcomer reports it lost"} {
		t.Run(first, func(t *testing.T) {
			till := loseTill(t)
			if first == "the till syncs" {
				fixture.WantCode(t, till.refresh(), device.Stranded)
			}
			till.takeOver("Zed")
			if first == "the newcomer reports it lost" {
				till.world.live.Order(protocol.Action{Kind: protocol.ReportLost, Account: till.number(), Device: till.Identity().Device})
			}
			if first == "the till retires" || first == "the newcomer reports it lost" {
				fixture.Must(New(till.Roster(), clienttest.Nodes{Committee: till.world.live}, Options{}).RetireAnyway(t.Context(), till.Device))
			}
			for range 3 {
				fixture.WantCode(t, till.refresh(), device.Stranded)
			}
			_, err := till.Invoice(1)
			fixture.WantCode(t, err, device.Stranded)
			fixture.WantCode(t, fixture.Must(till.Receipts())[0].Doubt(), device.Stranded)
			require.Zero(t, till.balance(), "the till has handed its sale in to the newcomer")
		})
	}
}

func (d keptDevice) client() *Client {
	return New(d.Roster(), clienttest.Nodes{Committee: d.world.live}, Options{})
}

func TestANewcomerWithALostMembersVeryNameCannotTakeOverHerTill(t *testing.T) {
	till := loseTill(t)
	till.takeOver("Member")
	for range 2 {
		fixture.WantCode(t, till.refresh(), device.Stranded)
		_, err := till.Invoice(1)
		fixture.WantCode(t, err, device.Stranded)
		require.Zero(t, till.balance(), "the till has handed its sale in to the newcomer")
		require.NoError(t, till.client().Join(t.Context(), till.Device, till.number())) // which shows nothing of whose account it is
	}
}

func TestATillThatHasNeverSyncedCannotBeTakenOver(t *testing.T) {
	for _, way := range []string{"enrols", "joins", "accepts"} {
		t.Run(way, func(t *testing.T) {
			w := newBackedUp(t)
			w.taken.Store(true)
			key, sheet := ledgertest.NewKey(), protocol.NewRecoveryKey(1)
			till := keptDevice{world: w}
			config := device.Config{Roster: w.live.Founding, Now: w.live.Now}
			till.Device = fixture.Must(device.Create(new(device.Memory), config, device.Identity{Key: key}))
			opening := protocol.Opening{Name: "Ana", Recovery: sheet.Public(), Invited: way == "accepts"}
			w.live.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}})
			switch way {
			case "enrols":
				require.NoError(t, till.client().Enrol(t.Context(), till.Device, 1, NewDevice{}, sheet.Private()))
			case "joins":
				w.live.Order(NewDevice{}.Action(1, protocol.PublicKeyOf(key)))
				require.NoError(t, till.client().Join(t.Context(), till.Device, 1))
			case "accepts":
				require.NoError(t, till.client().Accept(t.Context(), till.Device, NewDevice{}, sheet, protocol.NewRecoveryKey(1)))
			}
			w.acceptLoss()
			till.takeOver("Ana")
			fixture.WantCode(t, till.refresh(), device.Stranded)
			_, err := till.Invoice(1)
			fixture.WantCode(t, err, device.Stranded)
		})
	}
}

func TestATillThatANamesakeAddsUnderAnotherNumberHandsNothingIn(t *testing.T) {
	till := loseTill(t)
	till.world.live.Open(100_00, ledgertest.NewKey(), till.Identity().Key)
	for range 2 {
		fixture.WantCode(t, till.refresh(), device.Stranded)
	}
	require.Zero(t, till.balance())
	fixture.WantCode(t, fixture.Must(till.Receipts())[0].Doubt(), device.Stranded)
}

// The stewards never open an account with an old recovery key, so to the device its member is then a namesake.
func TestAMemberWhoseAccountIsOpenedAnewRevivesHerTillWithItsRecoveryKey(t *testing.T) {
	for _, before := range []string{"nothing", "its key is added", "its number is taken"} {
		t.Run(before, func(t *testing.T) {
			till, sheet := loseTill(t), protocol.NewRecoveryKey(0)
			opening := protocol.Opening{Name: "Member, spelt anew", Limit: 100_00, Recovery: sheet.Public()}
			switch before {
			case "its key is added":
				opening.Devices = []protocol.Enrolment{{Key: protocol.PublicKeyOf(till.Identity().Key)}}
			case "its number is taken":
				opening.Devices = []protocol.Enrolment{{Key: fixture.Public("another")}}
			}
			till.world.live.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}})
			fixture.WantCode(t, till.refresh(), device.Stranded)
			fixture.WantCode(t, till.client().Enrol(t.Context(), till.Device, till.number(), NewDevice{}, ledgertest.NewKey()), protocol.NotAllowed)
			fixture.WantCode(t, till.refresh(), device.Stranded)
			require.Zero(t, till.balance())

			want := protocol.OK
			if before == "its number is taken" {
				want = device.Stranded
			}
			require.Equal(t, want, protocol.CodeOf(till.client().Enrol(t.Context(), till.Device, till.number(), NewDevice{}, sheet.Private())))
			require.Equal(t, want, protocol.CodeOf(till.refresh()))
			require.EqualValues(t, 6_00, till.balance())
		})
	}
}

func TestADeviceGoesOnThroughALossThatTakesOnlyANewRecoveryKey(t *testing.T) {
	w := newBackedUp(t)
	pat := w.open(100_00)
	w.taken.Store(true)
	w.live.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: pat.number(), Key: fixture.Public("lost")})
	require.NoError(t, pat.refresh())
	w.acceptLoss()
	w.live.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: pat.number(), Key: fixture.Public("later")})
	require.NoError(t, pat.refresh())
	fixture.Must(pat.Invoice(1))
}

// A hiccup is a storage at which one write fails.
type hiccup struct {
	*device.Memory
	*fuse
}

func (h hiccup) Append(record []byte) error {
	if h.step() {
		return errDisk
	}
	return h.Memory.Append(record)
}

// Lock gives the records each time, as a real storage does after a write has failed.
func (h hiccup) Lock() ([][]byte, bool, error) {
	records, _, err := h.Clone().Lock()
	_, _, _ = h.Memory.Lock()
	return records, true, err
}

func TestNoFailedWriteLetsALostTillHandItsSalesToTheNewcomer(t *testing.T) {
	for at := int64(1); ; at++ {
		till, disk := loseTill(t), new(fuse)
		till.takeOver("Zed")
		d := fixture.Must(device.Open(hiccup{till.memory.Clone(), disk}, device.Config{Roster: till.world.live.Founding, Now: till.world.live.Now, Light: true}))
		disk.left.Store(at)
		_ = till.client().Retire(t.Context(), d)
		require.Zero(t, till.balance(), "write %d failed", at)
		if !disk.blown() {
			return
		}
	}
}
