package member_test

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// copyFrozenShop copies a folder of the second release, which has been through a loss of its table and an accepted loss.
func copyFrozenShop(t *testing.T) *frozenTill { return copyFrozen(t, "../testdata/frozen/shop") }

// expectShop compares the shop with what that release said of it.
func (f *frozenTill) expectShop() {
	a, _ := f.open(math.MaxInt)
	bills := map[string]any{}
	for _, id := range strings.Fields("ancient part-back paid-again refunded discount cancelled open accepted") {
		bills[id] = fixture.Must(a.Issued(id)).Issued
	}
	want := strings.Replace(string(f.Lists), `"id":"rent"`, `"id":"rent-2"`, 1) // it also has "Rent"
	orders := fixture.Must(a.Standing())
	require.Len(f, orders, 3)
	orders[0], orders[1] = orders[1], orders[0] // capitals came first
	require.JSONEq(f, want, string(fixture.Must(json.Marshal(map[string]any{
		"bills": bills, "standing": orders, "events": fixture.Must(a.Events(sales.Place{}, 99)), "outbox": fixture.Must(a.Outbox(sales.Place{}, 99)),
		"receipts": fixture.Must(a.Device.Receipts()), "hand-in": fixture.Must(a.Device.HandIn(fixture.Must(a.Device.Unsettled())[0])), "notices": fixture.Must(a.Device.Notices()),
	}))))
	_, err := f.show(a, "receipt")
	fixture.WantCode(f, err, device.AlreadyReceived)
}

func TestTheFrozenShopIsUpgradedWholeWhereverThatIsCutOff(t *testing.T) {
	for writes := 0; ; writes++ {
		f := copyFrozenShop(t)
		a, home := f.open(writes)
		if _, err := a.Device.Receipts(); err != nil {
			require.ErrorIs(t, err, errFull)
		}
		if f.expectShop(); home.writes >= 0 {
			return
		}
	}
}

func TestTheFrozenShopPaysNoNameAgain(t *testing.T) {
	a, _ := copyFrozenShop(t).open(math.MaxInt)
	before, ben := fixture.Must(a.Device.Status()).Saved, fixture.Must(a.Standing())[0].To
	for n := range 12 {
		paid := fixture.Must(a.Pay(t.Context(), nil, device.Name{Text: fmt.Sprint("Wage-", n)}, member.Draft{Bill: device.Bill{To: ben, Amount: 1_00}}))
		require.NotZero(t, paid.Repeated, n)
	}
	require.Equal(t, before, fixture.Must(a.Device.Status()).Saved)
	require.NoError(t, a.Device.Edit(func(table *sales.Table) {
		wages, _ := table.List(sales.Query{PaidTo: &ben, Limit: 99})
		require.Len(t, wages, 12)
		require.True(t, table.Roster.OnPath(protocol.Stamp{Epoch: table.LastHeard().Epoch}), "it has read its account since the loss")
	}))
}

func TestTheFrozenShopsCursorsStillWork(t *testing.T) {
	a, _ := copyFrozenShop(t).open(math.MaxInt)
	fixture.Must(a.Cancel("open"))
	events := fixture.Must(a.Events(sales.Place{}, 99))
	for i, e := range events[:len(events)-1] {
		for _, cursor := range []string{strings.TrimPrefix(e.ID, "evt_"), e.Place.String()} {
			require.Equal(t, events[i+1:], fixture.Must(a.Events(fixture.Must(sales.ParsePlace(cursor)), 99)), cursor)
		}
	}
}
