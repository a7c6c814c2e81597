package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestTheOwnersTakingsLeaveOutWagesAsTheStaffTillsDo(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 100.00 owner", "open ana 100.00 phone", "add till to shop receive-only", "till syncs",
		"phone pays shop 50.00 as wages", "till requests 4.00 as q", "phone pays q as sale", "phone syncs", "owner syncs",
		"owner refunds wages 10.00", "owner refunds sale 1.00")
	for range 2 { // with the refunds in the log, and then in the statement
		require.Equal(t, sales.Takings{Total: 3_00, Confirmed: 4_00, Refunded: 1_00, Sales: 1}, fixture.Must(w.phones["owner"].Takings(0, 1<<48)))
		w.plays("owner syncs", "till syncs")
	}
	require.Equal(t, fixture.Must(w.phones["till"].Takings(0, 1<<48)), fixture.Must(w.phones["owner"].Takings(0, 1<<48)))
}

func TestASaleJustAfterMidnightIsThatDaysThoughThePayersClockIsALittleSlow(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 100.00 till", "open ana 100.00 phone")
	w.lateAtNight()
	midnight := protocol.TimeOf(w.live.Now()) + 5000
	w.plays("wait 30s", "phone syncs", "till syncs", "phone clock -1m", "till requests 4.00 as q", "phone pays q as r", "till takes r for q", "phone syncs", "till syncs")
	require.EqualValues(t, 4_00, fixture.Must(w.phones["till"].Takings(midnight, 1<<48)).Total)
}

func TestAReceiptWhosePaymentIsInTheHistoryIsCalledConfirmed(t *testing.T) {
	w := newWorld(t)
	w.plays("open shop 100.00 till", "open ana 100.00 phone", "till requests 4.00 as q", "phone pays q as r", "phone syncs", "till syncs")
	require.Equal(t, sales.Confirmed, fixture.Must(w.phones["till"].Receive(w.receipts["r"], sales.Counter{})).Progress)
}
