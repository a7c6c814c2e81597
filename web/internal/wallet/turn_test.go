package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWalletThatReplacedAnotherKeepsItsSalesWhenItsViewOfTheAccountIsLost(t *testing.T) {
	n := newTown(t)
	sheet, ada := n.account(), n.member()
	till := n.join(sheet, n.join(sheet))
	n.Pass(day)
	ada.sync()
	typed := &Request{Text: till.Wallet.account().String()}
	sale := till.take(ada.pay(typed, 5_00), nil)
	n.Pass(day)
	till.sync()

	delete(till.lists, "account")
	till = till.backup()
	till.sync()
	require.Zero(t, till.take(ada.pay(typed, 3_00), nil).Pending)
	till.refund(sale.ID, "5")
}
