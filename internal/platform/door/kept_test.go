package door

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const plentyOfFiles = 1 << 16

func syncFrom(d *Door, device int, address string) {
	c := knock(d, address)
	c.Synced(uint32(device))
	c.Close()
}

func home(n int) string { return fmt.Sprintf("2001:%x::1", n) }

func TestAnAttackerWithBandwidthAndThousandsOfNetworksKeepsOutNoAddressThatHasSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tick = 2 * time.Second
		a, d, held := attackers["a network for each"], forDevices(plentyOfFiles), make([]*Conn, maxConnections)
		syncFrom(d, 1, home(1))
		var honest *Conn
		for try := range 16 {
			for n := range held {
				if try > 0 && (try+n)%4 == 0 {
					held[n].Close()
				}
				if try == 0 || held[n].gone() {
					held[n] = knock(d, a.address(n))
				}
				upload(held[n], int(tick/byteTime))
			}
			if try%4 == 0 {
				honest = knock(d, home(1))
			}
			upload(honest, int(tick/byteTime))
			time.Sleep(tick)
			require.True(t, knock(d, a.honest).gone(), "the door was not full")
			require.False(t, honest.gone())
		}
	})
}

func TestKeptPlacesAreBoundedCloseNoUploadAndNeverPassToStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := forDevices(plentyOfFiles)
		for n := range maxKept + 1 {
			syncFrom(d, n, home(n))
		}
		busy := crowd(d, maxConnections)
		for _, c := range busy {
			c.Serving()
		}
		for n := range maxKept {
			for i := range keptShare + 1 {
				require.Equal(t, i == keptShare || n >= maxKept/keptShare, knock(d, home(n)).gone())
			}
		}
		time.Sleep(connectionGrace) // All in the kept places have now stalled.
		for _, c := range crowd(d, 1000) {
			require.True(t, c.gone())
		}
		require.False(t, knock(d, home(0)).gone() || knock(d, home(maxKept)).gone())
		require.Len(t, d.conns, maxConnections+maxKept)
		require.False(t, slices.ContainsFunc(busy, (*Conn).gone))

		busy[0].Close()
		require.False(t, knock(d, "192.0.2.1").gone(), "an ordinary place was free")
		for _, c := range slices.Clone(d.conns) {
			c.Close()
		}
		require.Empty(t, d.kept.conns)
	})
}

func TestADeviceVouchesOnlyForItsLatestAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := forDevices(plentyOfFiles)
		syncFrom(d, 2, home(0))
		for n := range 100 {
			syncFrom(d, 1, home(n))
		}
		crowd(d, maxConnections)
		for n := range 100 {
			require.Equal(t, n != 0 && n != 99, knock(d, home(n)).gone())
		}
	})
}

func TestKeptPlacesLeaveTheStoreItsDescriptors(t *testing.T) {
	for _, files := range []int{4096, spareFiles + maxConnections + 10} {
		synctest.Test(t, func(t *testing.T) {
			d := forDevices(files)
			for n := range 100 {
				syncFrom(d, n, home(n))
				require.True(t, knock(d, home(n)).Sit())
			}
			crowd(d, maxConnections)
			for n := range 100 {
				knock(d, home(n))
			}
			require.Equal(t, []int{files - spareFiles, 0}, []int{len(d.conns), d.seats.Len()})
		})
	}
}
