package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAStaffTillDoesNotReadWagesThatAreMadeGood(t *testing.T) {
	w := newWorld(t)
	w.plays("open ada 0.00 phone", "add till to ada receive-only", "open boss 100.00", "add office to boss", "backup", "office syncs",
		"office pays ada 10.00 as wages", "phone takes wages", "restore", "add new to boss replacing office", "phone syncs", "make-good wages from boss off phone")
	if w.plays("till syncs", "till lists") != "0" {
		t.Error("the till reads the wages")
	}
}

func TestAStaffTillHearsOfARefundThatIsConfirmedBeforeItsSale(t *testing.T) {
	for name, steps := range map[string][]string{
		"after a loss": {"backup", "phone pays q as sale", "phone syncs", "office syncs", "office refunds sale 1.00", "restore", "office hears"},
		"a discount":   {"phone pays q 3.00 as sale", "office takes sale", "office refunds sale 1.00 discount"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.plays("open shop 100.00 office", "add till to shop receive-only", "open ana 100.00 phone", "open ben 100.00 tablet", "office requests 4.00 as q")
			w.plays(steps...)
			w.plays("office refills", "office requests 2.00 as later", "tablet pays later", "tablet syncs", "till syncs", "phone syncs")
			require.Equal(t, "3", w.plays("till syncs", "till lists"))
		})
	}
}

func TestAStaffTillWithoutTheTurnLeavesANewTypedReceiptToTheSeller(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 100.00 office", "open ana 100.00 phone", "add till to shop receive-only", "phone pays shop 1.00 as old",
		"wait 1h", "till syncs", "phone pays shop 7.00 as new")
	for name, sellersChoice := range map[string]bool{"new": true, "old": false} {
		taken := fixture.Must(w.phones["till"].Device.Take(w.receipts[name], nil))
		require.Equal(t, []any{sales.WrongTill, sellersChoice}, []any{taken.Why, taken.OtherTill}, name)
	}
}

func TestAStaffTillHearsOfAnotherDevicesDiscountThatALossPutsBeforeItsSale(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 100.00 office", "add till to shop receive-only", "till syncs", "open ana 100.00 phone", "open ben 100.00 tablet", "till requests 4.00 as q", "backup",
		"phone pays q 3.00 as sale", "phone pays q 1.00", "phone syncs", "office syncs", "office refunds sale 1.00", "restore", "office hears",
		"office refills", "office requests 2.00 as later", "tablet pays later", "tablet syncs", "till syncs", "phone syncs")
	require.Equal(t, "4", w.plays("till syncs", "till lists"))
}
