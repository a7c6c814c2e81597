package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestTheWalletSaysWhyAReceiptWaits(t *testing.T) {
	n := newTown(t)
	stall, payer := n.member(), n.member()
	payer.carry("100")
	for range protocol.StretchEntries {
		fixture.Must(payer.device.Spend(device.Bill{To: payer.Wallet.account(), Amount: 1}))
	}
	id := stall.take(device.WithoutStretches(payer.pay(stall.ask("1"), 0)), nil).ID
	waits := func() protocol.Code { return fixture.Must(stall.backup().Payment(t.Context(), Lookup{id})).Waits }
	require.Equal(t, protocol.OK, waits())
	stall.sync()
	require.Equal(t, device.NeedsPayer, waits())
	payer.sync()
	stall.sync()
	require.Equal(t, protocol.OK, waits())
}

func TestACopyWithAReceiptThatWaitsForEverCanStartOverIfItsMemberSaysSo(t *testing.T) {
	n := newTown(t)
	original, cheat := n.member(), n.member()
	cheat.carry("100")
	for range protocol.StretchEntries {
		fixture.Must(cheat.device.Spend(device.Bill{To: cheat.Wallet.account(), Amount: 1}))
	}
	original.take(device.WithoutStretches(cheat.pay(original.ask("1"), 0)), nil)
	stall := original.backup()
	original.sync()
	original.sync()
	fixture.WantCode(t, errOf(stall.Sync(t.Context(), SyncWish{})), device.RestoredCopy)
	fixture.WantCode(t, errOf(stall.Retire(t.Context(), None{})), client.ReceiptsWaiting)
	require.False(t, stall.view().MayStartOver)

	fixture.Must(stall.RetireAnyway(t.Context(), None{}))
	require.True(t, stall.backup().view().MayStartOver)
	stall.take(n.member().pay(original.ask("2"), 0), nil) // in another tab
	fixture.WantCode(t, errOf(stall.StartOver(t.Context(), None{})), protocol.NotAllowed)
}
