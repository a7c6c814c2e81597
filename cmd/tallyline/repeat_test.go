package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestACopyThatRepeatsAPaymentInDoubtShowsNoReceipt(t *testing.T) {
	committee, key := ledgertest.New(t), ledgertest.NewKey()
	shop, _ := committee.Open(0, ledgertest.NewKey())
	account, id := committee.Open(100_00, key)
	sync := func(d *device.Device) error {
		_, err := client.New(committee.Founding, clienttest.Nodes{Committee: committee}, client.Options{}).Sync(t.Context(), d, 100_00)
		return err
	}
	memory, config := new(device.Memory), device.Config{Roster: committee.Founding, Now: committee.Now, Recent: 100}
	phone := fixture.Must(device.Create(memory, config, device.Identity{Key: key, Account: account, Device: id}))
	require.NoError(t, sync(phone))
	twin := fixture.Must(device.Open(memory.Clone(), config))
	name := device.Name{Text: "eggs"}
	fixture.Must(phone.Pay(device.Bill{To: shop, Amount: 40_00, Name: name}))
	for range 2 {
		fixture.Must(twin.Spend(device.Bill{To: shop, Amount: 1_00}))
	}
	require.NoError(t, sync(twin))
	fixture.WantCode(t, sync(phone), device.RestoredCopy)
	require.Equal(t, device.Saved, fixture.Must(phone.Payments())[0].Progress, "it has not asked yet")

	_, _, err := phone.PaidAs(name)
	require.ErrorContains(t, err, "do not pay again")
}
