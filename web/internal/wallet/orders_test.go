package wallet

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// roles says of each of the account's devices whether it is the main one, lost, or neither.
func (p *phone) roles() (roles string) {
	for _, d := range p.funds().Devices {
		switch {
		case d.Main:
			roles += "M"
		case d.Lost:
			roles += "x"
		default:
			roles += "-"
		}
	}
	return roles
}

func TestANewPhoneIsMainIfAnyDeviceThatItReplacesWas(t *testing.T) {
	for _, reportedFirst := range []bool{false, true} {
		n := newTown(t)
		sheet := n.account()
		old, tablet, spare := n.join(sheet), n.join(sheet), n.join(sheet)
		if reportedFirst {
			fixture.Must(tablet.ReportLost(t.Context(), Loss{sheet, old.id()}))
		}
		require.Len(t, fixture.Must(n.open(map[string]*device.Memory{}).DevicesOf(t.Context(), sheet)), 3)
		require.Equal(t, "x-xM", n.join(sheet, spare, old).roles())
	}
}

func TestJoiningThatIsCutOffAndRetriedLosesOnlyTheDevicesThatWereTicked(t *testing.T) {
	for cutAt, enrolled := int32(0), false; !enrolled; cutAt++ { // up to the cut that loses only the answer
		n := newTown(t)
		sheet := n.account()
		p, calls := n.start(sheet, n.join(sheet)), new(atomic.Int32)
		p.use(func(deliver func()) error {
			call := calls.Add(1)
			if call <= cutAt+1 {
				deliver()
			}
			if call > cutAt { // the reply is lost, and all after it
				return errNoSignal
			}
			return nil
		})
		_, _ = p.Sync(t.Context(), SyncWish{})
		laptop := n.join(sheet)
		enrolled = len(laptop.funds().Devices) == 3
		p.use(nil)
		require.Equal(t, []any{PhaseReady, protocol.OK, protocol.OK}, []any{p.sync().Phase, p.sync().Stopped, laptop.sync().Stopped})
		require.Contains(t, []string{"xM-", "x-M"}, p.roles())
	}
}

func TestACopyStopsSaysSoAndCanStartOver(t *testing.T) {
	for name, meanwhile := range map[string]func(original, shop *phone){
		"its original has synced": func(original, _ *phone) { original.sync(); original.sync() },
		"its original has paid":   func(original, shop *phone) { original.pay(shop.ask("5"), 0); original.sync() },
	} {
		n := newTown(t)
		shop, original := n.member(), n.member()
		restored := original.backup()
		meanwhile(original, shop)
		fixture.WantCode(t, errOf(restored.Sync(t.Context(), SyncWish{})), device.RestoredCopy)
		require.Equal(t, []any{device.RestoredCopy, protocol.Amount(0)}, []any{restored.view().Stopped, restored.view().Remaining}, name)
		draft := restored.scan(shop.ask("1"))
		fixture.WantCode(t, errOf(restored.Prepare(t.Context(), draft)), device.RestoredCopy)
		fixture.WantCode(t, errOf(restored.Pay(t.Context(), draft)), device.RestoredCopy)

		fixture.WantCode(t, errOf(restored.StartOver(t.Context(), None{})), protocol.NotAllowed)
		fixture.Must(restored.Retire(t.Context(), None{}))
		fixture.Must(restored.StartOver(t.Context(), None{}))
		require.True(t, restored.erased)
		require.Equal(t, protocol.OK, original.funds().Devices[0].Barred)
	}
}

func TestARetiredWalletIsNotErasedUntilItsBadNewsIsSeen(t *testing.T) {
	n := newTown(t)
	till, payer := n.member(), n.member()
	twin := payer.backup()
	till.take(twin.pay(till.ask("80"), 0), nil)
	payer.pay(n.member().ask("1"), 0)
	payer.sync()
	fixture.Must(till.Pay(t.Context(), Draft{Account: 999, Amount: 7}))

	fixture.Must(till.Retire(t.Context(), None{}))
	view := till.backup().view()
	require.Equal(t, []device.Notice{
		{Kind: device.ReceiptRefused, Why: protocol.Forked, Amount: 80_00, Other: payer.Wallet.account(), Spend: protocol.SpendID{Device: payer.id(), Seq: 1}},
		{Kind: device.PaymentRefused, Why: device.Bounced, Amount: 7, Other: 999, Spend: protocol.SpendID{Device: till.id(), Seq: 1}},
	}, view.Notices)
	fixture.WantCode(t, errOf(till.StartOver(t.Context(), None{})), protocol.NotAllowed)
	fixture.Must(till.Seen(t.Context(), Shown{view.Notices}))
	fixture.Must(till.StartOver(t.Context(), None{}))
}

func TestAPauseShowsOnEveryDeviceAndOnlyTheSheetLiftsIt(t *testing.T) {
	n := newTown(t)
	sheet := n.account()
	phone, tablet := n.join(sheet), n.join(sheet)
	fixture.Must(tablet.Pause(t.Context(), Key{}))
	require.Equal(t, protocol.Paused, phone.sync().Stopped)
	fixture.WantCode(t, errOf(phone.Resume(t.Context(), n.account())), protocol.NotAllowed)
	fixture.Must(phone.Resume(t.Context(), sheet))
	fixture.Must(phone.SetMain(t.Context(), Choice{tablet.id()}))
	require.Equal(t, []any{protocol.OK, "-M"}, []any{phone.sync().Stopped, phone.roles()})
}
