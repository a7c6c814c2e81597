package wallet

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A steward accepts an invitation, and names that very key as the account's recovery key. Its words then read as a
// recovery sheet's, and she would keep the master key for good.
func TestTheWordsOfAnInvitationThatWasUsedDoNotJoinAnAccount(t *testing.T) {
	n := newTown(t)
	invitation := protocol.NewRecoveryKey(0)
	opening := protocol.Opening{Name: "Ada", Limit: 500_00, Recovery: invitation.Public(), Invited: true}
	invitation.Account = n.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}).Account
	order := func(a protocol.Action, key ed25519.PrivateKey) protocol.Result {
		a.Account = invitation.Account
		o := protocol.NewOrder(a, protocol.TimeOf(n.Now().Add(time.Hour)))
		o.Seen = n.Roster().PointOf(n.Latest().Outcome)
		o.Sign(n.Founding.Ledger, key)
		result := n.Confirm(protocol.Command{Order: o}.Encode(n.Founding.Ledger)).Result
		require.Equal(t, protocol.OK, result.Code, a.Kind)
		return result
	}
	stewards := ledgertest.NewKey()
	taken := order(protocol.Action{Kind: protocol.AcceptInvitation, Key: protocol.PublicKeyOf(ledgertest.NewKey()), Recovery: protocol.PublicKeyOf(stewards)}, invitation.Private())
	order(protocol.Action{Kind: protocol.ReportLost, Device: taken.Device}, stewards) // so that the wallet does not list it
	order(protocol.Action{Kind: protocol.ReplaceRecovery, Key: invitation.Public()}, stewards)

	phone := n.open(map[string]*device.Memory{})
	key, err := phone.ReadKey(t.Context(), Key{Key: invitation.Text(), Invited: true})
	if err != nil {
		fixture.WantCode(t, err, IsSheet)
		return
	}
	fixture.Must(phone.Join(t.Context(), Joining{Key: key.Key}))
	if _, err := phone.Sync(t.Context(), SyncWish{}); err == nil && phone.id() != 0 && n.Account(invitation.Account).Recovery == invitation.Public() {
		t.Fatal("the member has joined with no warning, and the key that the steward has is the account's recovery key")
	}
}

// The steward learns the member's new key from a lying node, accepts first, and puts that key in beside a device of her own.
func TestNoNewSheetIsShownForAnInvitationThatAStewardTookFirst(t *testing.T) {
	n := newTown(t)
	phone := n.member()
	account := fixture.Must(phone.device.Status()).Account
	invitation, members, stewards := protocol.NewRecoveryKey(account), protocol.NewRecoveryKey(account), ledgertest.NewKey()
	n.Order(protocol.Action{Kind: protocol.Invite, Account: account, Key: invitation.Public()})
	require.NoError(t, phone.keepRecoveryKey(members.Text())) // as NewSheet does, before the liar keeps its order back
	order := func(a protocol.Action, key ed25519.PrivateKey) {
		a.Account = account
		require.NoError(t, phone.online(t.Context(), patience, func(ctx context.Context, c *client.Client) error {
			_, err := c.Order(ctx, a, key)
			return err
		}))
	}
	order(protocol.Action{Kind: protocol.AcceptInvitation, Key: protocol.PublicKeyOf(phone.device.Identity().Key), Recovery: protocol.PublicKeyOf(stewards)}, invitation.Private())
	order(protocol.Action{Kind: protocol.AddDevice, Key: protocol.PublicKeyOf(ledgertest.NewKey())}, stewards)
	order(protocol.Action{Kind: protocol.ReplaceRecovery, Key: members.Public()}, stewards)

	fixture.Must(phone.Sync(t.Context(), SyncWish{}))
	require.False(t, fixture.Must(phone.notebook.Read()).Sheet)
	_, err := phone.NewSheet(t.Context(), Key{Key: invitation.Text(), Invited: true})
	fixture.WantCode(t, err, client.InvitationVoid)
}

// A tab is frozen as it begins to finish joining, and another finishes. It thaws while the wallet holds a new sheet that is not yet on paper.
func TestATabThatFinishesJoiningLateErasesNoNewRecoveryKey(t *testing.T) {
	n, ctx := newTown(t), t.Context()
	phone := n.start(n.account())
	var thaw func()
	frozen := phone.config
	frozen.Storage = func(name string) device.Storage {
		return turn{phone.config.Storage(name), func() {
			if meanwhile := thaw; meanwhile != nil && name == RecoveryList {
				thaw = nil
				meanwhile()
			}
		}}
	}
	tab := fixture.Must(Open(frozen))
	thaw = func() {
		invitation := protocol.NewRecoveryKey(phone.sync().Account)
		n.Order(protocol.Action{Kind: protocol.Invite, Account: invitation.Account, Key: invitation.Public()})
		fixture.Must(phone.NewSheet(ctx, Key{Key: invitation.Text(), Invited: true}))
		fixture.Must(phone.Sync(ctx, SyncWish{Read: true}))
		require.Equal(t, PhaseSheet, phone.view().Phase)
	}
	fixture.Must(tab.Sync(ctx, SyncWish{}))

	key, err := protocol.ParseRecoveryKey(fixture.Must(phone.RecoveryKey(ctx, None{})))
	require.NoError(t, err, "the only copy of the account's recovery key is gone")
	require.Equal(t, phone.funds().Recovery, key.Public())
	require.Equal(t, PhaseSheet, phone.view().Phase)
}
