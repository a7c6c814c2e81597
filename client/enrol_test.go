package client_test

import (
	"crypto/ed25519"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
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

// A lying node shows the member's order to the steward who drafted the invitation. The steward accepts first, and then
// puts in the member's device and recovery key, so that the member's order looks like a repeat.
func TestAnInvitationThatAStewardTookFirstIsVoidThoughTheMembersKeysWerePutIn(t *testing.T) {
	n := newNetwork(t)
	invitation, phone := n.openEmpty(true), n.blank()
	hidden, stewards := ledgertest.NewKey(), ledgertest.NewKey()
	order := func(a protocol.Action, key ed25519.PrivateKey) protocol.Result {
		a.Account = invitation.Account
		o := protocol.NewOrder(a, protocol.TimeOf(n.Now().Add(time.Hour)))
		o.Seen = n.Roster().PointOf(n.Latest().Outcome)
		o.Sign(n.Founding.Ledger, key)
		result := n.Confirm(protocol.Command{Order: o}.Encode(n.Founding.Ledger)).Result
		if result.Code != protocol.OK {
			t.Errorf("the steward's %s got %s, so nothing is shown", a.Kind, result.Code)
		}
		return result
	}
	var once sync.Once
	var taken protocol.Result
	liar := func(command []byte) { // the first node that is asked
		once.Do(func() {
			members := fixture.Must(protocol.DecodeCommand(n.Founding.Ledger, command)).Order.Action
			taken = order(protocol.Action{Kind: protocol.AcceptInvitation, Key: protocol.PublicKeyOf(hidden), Recovery: protocol.PublicKeyOf(stewards)}, invitation.Private())
			order(protocol.Action{Kind: protocol.AddDevice, Key: members.Key, Name: members.Name}, stewards)
			order(protocol.Action{Kind: protocol.ReplaceRecovery, Key: members.Recovery}, stewards)
		})
	}
	c := New(n.Founding, clienttest.Nodes{Committee: n.Committee, Overhear: liar}, Options{})
	if err := c.Accept(n.soon(), phone.Device, NewDevice{Name: "Phone"}, invitation, protocol.NewRecoveryKey(invitation.Account)); err != nil {
		fixture.WantCode(t, err, InvitationVoid)
		return
	}
	thief := n.newDevice(device.Identity{Key: hidden, Account: taken.Account, Device: taken.Device})
	if spendable := thief.sync().Remaining; spendable > 0 {
		t.Fatalf("the member was told that the invitation worked, but the steward's device is on the account, and can pay %s", spendable)
	}
}

func TestAnEnrolmentIsNotCalledDoneIfAnEarlierTryDidSomethingElse(t *testing.T) {
	for name, tries := range map[string]func(phone, tablet protocol.DeviceID) (first, second NewDevice){
		"--replace is added": func(phone, _ protocol.DeviceID) (_, _ NewDevice) {
			return NewDevice{}, NewDevice{Replaces: []protocol.DeviceID{phone}}
		},
		"--replace is corrected": func(phone, tablet protocol.DeviceID) (_, _ NewDevice) {
			return NewDevice{Replaces: []protocol.DeviceID{tablet}}, NewDevice{Replaces: []protocol.DeviceID{phone}}
		},
		"--receive-only is added":   func(_, _ protocol.DeviceID) (_, _ NewDevice) { return NewDevice{}, NewDevice{ReceiveOnly: true} },
		"--receive-only is dropped": func(_, _ protocol.DeviceID) (_, _ NewDevice) { return NewDevice{ReceiveOnly: true}, NewDevice{} },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			key, phone, tablet, added := n.openEmpty(false), n.blank(), n.blank(), n.blank()
			enrol := func(m member, as NewDevice) error {
				return n.client().Enrol(n.soon(), m.Device, key.Account, as, key.Private())
			}
			require.NoError(t, enrol(phone, NewDevice{}))
			require.NoError(t, enrol(tablet, NewDevice{}))
			first, second := tries(phone.Identity().Device, tablet.Identity().Device)
			unheard := fixture.Must(n.client().Order(n.soon(), first.Action(key.Account, protocol.PublicKeyOf(added.Identity().Key)), key.Private()))

			fixture.WantCode(t, enrol(added, second), protocol.AlreadyEnrolled)
			require.Zero(t, added.Identity().Device)

			if first.Replaces != nil { // --replace all names the new device too, by now
				first.Replaces = append(first.Replaces, unheard.Device)
			}
			require.NoError(t, enrol(added, first))
			require.Equal(t, unheard.Device, added.Identity().Device)
		})
	}
}
