package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
)

func TestAWalletThatReplacedAnotherKeepsItsSalesWhenItsViewOfTheAccountIsLost(t *testing.T) {
	n := newTown(t)
	sheet, ada := n.account(), n.member()
	till := n.join(sheet, n.join(sheet))
	n.Pass(15 * day) // until the other can take no more
	ada.sync()
	typed := &Request{Text: till.Wallet.account().String()}
	sale := till.take(ada.pay(typed, 5_00), nil)
	n.Pass(day)
	till.sync()

	require.NoError(t, till.device.Keep(nil, func(t *sales.Table) { t.Hear(nil, func(h *sales.Heard) { *h = sales.Heard{} }) }))
	till = till.backup()
	till.sync()
	require.Zero(t, till.take(ada.pay(typed, 3_00), nil).Pending)
	till.refund(sale.ID, "5")
}
