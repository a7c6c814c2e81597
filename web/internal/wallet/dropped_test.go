package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
)

func TestADroppedWalletThatIsNotTheOldestSaysThatItIsStranded(t *testing.T) {
	n := newTown(t)
	sheet := n.account()
	_, second, payer := n.join(sheet), n.join(sheet), n.member()
	receipt := payer.pay(&Request{Text: second.Wallet.account().String()}, 2_00)
	require.Equal(t, device.ErrDropped, second.device.Drop())
	require.Equal(t, device.Stranded, second.take(receipt, nil).Pending)
}
