package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// openEmpty opens an account with no device, and returns its recovery key or its invitation.
func (n *network) openEmpty(invited bool) protocol.RecoveryKey {
	key := protocol.NewRecoveryKey(0)
	opening := protocol.Opening{Name: "Ada", Limit: 1000, Recovery: key.Public(), Invited: invited}
	key.Account = n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}).Account
	return key
}

func (n *network) blank() member { return n.newDevice(device.Identity{Key: ledgertest.NewKey()}) }

func TestANewDeviceGetsANameThatNoneInUseOrWithCreditHas(t *testing.T) {
	n := newNetwork(t)
	key := n.openEmpty(false)
	add := func(as NewDevice, name string) member {
		t.Helper()
		m := n.blank()
		for range 2 { // as if the first answer were lost
			require.NoError(t, n.client().Enrol(n.soon(), m.Device, key.Account, as, key.Private()))
		}
		devices := n.Account(key.Account).Devices
		added := devices[len(devices)-1]
		require.Equal(t, []any{name, as.ReceiveOnly, false, m.Identity().Device}, []any{added.Name, added.ReceiveOnly, added.Lost, added.Device})
		return m
	}
	rich := add(NewDevice{Name: "Phone"}, "Phone")
	rich.sync()
	poor := add(NewDevice{Name: "phone"}, "phone 2")
	add(NewDevice{Replaces: []protocol.DeviceID{rich.Identity().Device, poor.Identity().Device}}, "")
	add(NewDevice{ReceiveOnly: true}, "")
	add(NewDevice{Name: "Phone"}, "Phone 2")
	long := strings.Repeat("é", protocol.MaxNameBytes/2)
	add(NewDevice{Name: long}, long)
	add(NewDevice{Name: long}, long[2:]+" 2")
}

func TestAnInvitationIsAcceptedOnceAndThatCanBeRepeated(t *testing.T) {
	n := newNetwork(t)
	invitation, phone := n.openEmpty(true), n.blank()
	recovery := protocol.NewRecoveryKey(invitation.Account)
	for range 2 {
		require.NoError(t, n.client().Accept(n.soon(), phone.Device, NewDevice{Name: "Phone", Online: true}, invitation, recovery))
	}
	view := n.Account(invitation.Account)
	require.Equal(t, []any{recovery.Public(), "Phone", true}, []any{view.Recovery, view.Devices[0].Name, phone.sync().Online})
	err := n.client().Accept(n.soon(), n.blank().Device, NewDevice{}, invitation, protocol.NewRecoveryKey(invitation.Account))
	fixture.WantCode(t, err, InvitationVoid)
}

func TestNoDeviceIsEnrolledIfItsStorageFails(t *testing.T) {
	n := newNetwork(t)
	key, invitation, disk := n.openEmpty(false), n.openEmpty(true), new(fuse)
	d := fixture.Must(device.Open(failing{n.blank().memory.Clone(), disk}, n.config()))
	for _, job := range []func() error{
		func() error { return n.client().Enrol(n.soon(), d, key.Account, NewDevice{}, key.Private()) },
		func() error { return n.client().Accept(n.soon(), d, NewDevice{}, invitation, key) },
		func() error { return n.client().FetchName(n.soon(), d) },
	} {
		disk.left.Store(1)
		require.ErrorIs(t, job(), errDisk)
	}
	require.Empty(t, n.Account(key.Account).Devices)
}

func TestANewDeviceKeepsTheHandoversThatItMeets(t *testing.T) {
	n := newNetwork(t)
	key, phone := n.openEmpty(false), n.blank()
	n.HandOver()
	c := New(n.Roster(), n, Options{})
	require.NoError(t, c.Enrol(n.soon(), phone.Device, key.Account, NewDevice{}, key.Private()))
	require.EqualValues(t, 1, phone.backup().Roster().Epoch())
}

func TestARetriedInvitationIsVoidIfTheDeviceMayNotReadTheAccount(t *testing.T) {
	n := newNetwork(t)
	invitation, phone := n.openEmpty(true), n.blank()
	recovery := protocol.NewRecoveryKey(invitation.Account)
	require.NoError(t, n.client().Accept(n.soon(), phone.Device, NewDevice{}, invitation, recovery))
	fixture.Must(n.client().Order(n.soon(), protocol.Action{Kind: protocol.ReportLost, Account: invitation.Account, Device: phone.Identity().Device}, recovery.Private()))
	fixture.WantCode(t, n.client().Accept(n.soon(), phone.Device, NewDevice{}, invitation, recovery), InvitationVoid)
}
