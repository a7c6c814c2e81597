package client_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAHistoryThatIsDeletedWhileItIsOpenIsFetchedAgain(t *testing.T) {
	n, dir, key := newNetwork(t), t.TempDir(), ledgertest.NewKey()
	account, id := n.Open(100_00, key)
	shop, config := n.newMember(0), n.config()
	h := OpenHistory(folder.History(dir))
	config.History = h
	d := fixture.Must(device.Create(folder.Open(dir), config, device.Identity{Key: key, Account: account, Device: id}))
	refresh := func() error { return errOf(n.client().Refresh(n.soon(), d, h, ReconnectOptions{})) }
	require.NoError(t, refresh())
	fixture.Must(d.Pay(device.Bill{To: shop.account(), Amount: 1}))
	require.NoError(t, refresh())

	require.NoError(t, os.RemoveAll(dir+"/history"))
	require.NoError(t, refresh())
	require.Len(t, h.Lines(device.WholeHistory), 1)
}
