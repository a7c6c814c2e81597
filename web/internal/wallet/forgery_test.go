package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

// Mallory cheats with her own device, and wraps the payment in a forged grant that names Tom. The ledger bars her device,
// which says nothing of the account in the grant.
func TestACheatCannotHaveAnotherMemberNamedForIt(t *testing.T) {
	for name, cheat := range map[string]func(mallory *phone, p *protocol.Payment, grant *protocol.Standing){
		"a fork": func(mallory *phone, _ *protocol.Payment, _ *protocol.Standing) {
			fixture.Must(mallory.Pay(t.Context(), Draft{Account: mallory.member().Wallet.account(), Amount: 1}))
			mallory.sync()
		},
		"beyond her grant": func(_ *phone, p *protocol.Payment, grant *protocol.Standing) {
			p.Entry.Amount, p.Total, grant.Allowance = 9000_00, 9000_00, 9000_00
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTown(t)
			stall, tom, mallory := n.member(), n.member(), n.member()
			tom.pay(stall.ask("1"), 0)
			tom.sync()
			require.NotEmpty(t, stall.sync().Payments[0].Name)

			request := stall.ask("5")
			r := fixture.Must(device.ParseReceipt(mallory.backup().pay(request, 0)))
			cheat(mallory, &r.Payment, r.Grant.Result.Standing)
			r.Grant.Result.Standing.Account = tom.Wallet.account()
			r.Grant.Outcome.Epoch, r.Payment.Epoch = 1, 1
			r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
			r.Payment.Sign(n.Founding.Ledger, mallory.device.Identity().Key)
			taken := stall.take(device.FormatReceipt(r), request)
			require.True(t, taken.Unproven)

			for range 3 {
				fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
			}
			p := fixture.Must(stall.Payment(t.Context(), Lookup{taken.ID}))
			require.Equal(t, device.Refused, p.Status)
			require.NotEmpty(t, p.Claim)
			require.Empty(t, p.Name, "Tom is named on a payment that was refused as %s", p.Reason)
			require.Equal(t, device.Forged, stall.view().Notices[0].Why)
		})
	}
}

// Mallory has the keys of a committee that has retired. The stall knows that it has, and that all its grants have expired.
func TestARetiredCommitteesKeysCannotHaveAnotherMemberNamedForAFork(t *testing.T) {
	if knownbug.Shown(t, 522, "Tom is named on a payment that was refused as forked") {
		return
	}
	n := newTown(t)
	stall, tom, mallory := n.member(), n.member(), n.member()
	request := stall.ask("5")
	r := fixture.Must(device.ParseReceipt(mallory.backup().pay(request, 0)))
	fixture.Must(mallory.Pay(t.Context(), Draft{Account: tom.Wallet.account(), Amount: 1}))
	mallory.sync()
	n.HandOver()
	n.Pass(2 * ledgertest.Lifetime)
	tom.sync()
	tom.pay(stall.ask("1"), 0)
	tom.sync()
	require.NotEmpty(t, stall.sync().Payments[0].Name)
	require.EqualValues(t, 1, stall.device.Roster().Epoch())

	r.Grant.Result.Standing.Account = tom.Wallet.account()
	r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
	for i, vote := range r.Grant.Votes {
		r.Grant.Votes[i].Signature = r.Grant.Outcome.Sign(n.Founding.EpochID(0), fixture.NodeKey(0, vote.Node))
	}
	taken := stall.take(device.FormatReceipt(r), request)
	require.True(t, taken.Unproven)

	for range 3 {
		fixture.Must(stall.Sync(t.Context(), SyncWish{HandIn: true}))
	}
	p := fixture.Must(stall.Payment(t.Context(), Lookup{taken.ID}))
	require.Equal(t, device.Refused, p.Status)
	if p.Other == tom.Wallet.account() && p.Name != "" {
		t.Errorf("Tom is named on a payment that was refused as %s", string(p.Reason))
	}
}
