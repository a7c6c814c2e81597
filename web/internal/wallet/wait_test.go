package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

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
