package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAfterALossATillHandsInFromItsFolderAndWaitsForPayersOnlyIfThatIsDamaged(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		w, dir := newBackedUp(t), t.TempDir()
		shop, early, regular, late := w.open(0), w.open(100_00), w.open(100_00), w.open(100_00)
		records, _, _ := shop.memory.Clone().Lock()
		log := folder.Open(dir)
		_, _, err := log.Lock()
		require.NoError(t, err)
		for _, record := range records {
			require.NoError(t, log.Append(record))
		}
		log.Unlock()
		restart := func() { // with no stamp, by which it would know that it was moved
			storage := struct {
				device.Storage
				device.Shelved
			}{folder.Open(dir), folder.Open(dir)}
			shop.Device = fixture.Must(device.Open(storage, device.Config{Roster: w.live.Founding, Now: func() time.Time { return w.live.Now() }, History: shop.history, Light: true}))
		}
		restart()

		w.taken.Store(true)
		shop.sellsTo(early, 1_00)
		require.NoError(t, shop.refresh())
		for range 400 {
			fixture.Must(regular.Spend(device.Bill{To: regular.number(), Amount: 1, Ref: strings.Repeat("x", protocol.MaxRefBytes)}))
		}
		for range 20 {
			shop.sellsTo(regular, 1)
		}
		require.NoError(t, shop.refresh())
		shop.sellsTo(late, 40_00)
		require.NoError(t, shop.refresh())

		page := filepath.Join(dir, "shelf", "hand-ins-1", "log")
		if require.FileExists(t, page); damaged {
			require.NoError(t, os.Truncate(page, 10_000))
		}
		w.acceptLoss()
		restart()
		require.NoError(t, shop.refresh())
		restart()
		if left := fixture.Must(shop.Unsettled()); damaged {
			require.EqualValues(t, 40_20, shop.balance())
			require.Len(t, left, 1)
			require.ErrorContains(t, left[0].Doubt(), "it needs its payer's device to sync, since")
			require.NoError(t, early.refresh())
			require.NoError(t, shop.refresh())
		}
		require.EqualValues(t, 41_20, shop.balance())
		require.Empty(t, fixture.Must(shop.Unsettled()))
	}
}
