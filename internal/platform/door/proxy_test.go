package door

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pooledAt opens a proxy's connection.
func pooledAt(d *Door) *Conn {
	c, _ := d.enter(from{address: "10.0.0.5"}, true)
	return c
}

func TestBehindAProxyACrowdedNetworkGivesWayAndAnHonestCrowdKeepsItsPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, crowded := forDevices(1<<16), netip.MustParseAddr("198.51.100.1")
		var first []*Conn
		for range maxConnections {
			c := pooledAt(d)
			require.True(t, c.CallFrom(crowded))
			c.Serving()
			first = append(first, c)
		}
		closed := func() (n int) {
			for _, c := range first {
				if c.gone() {
					n++
				}
			}
			return n
		}
		c := pooledAt(d)
		for range 10 {
			require.False(t, c.CallFrom(crowded))
			c.Idle()
		}
		require.False(t, c.gone(), "a refusal costs the proxy no handshake")
		require.Zero(t, closed())

		require.True(t, c.CallFrom(netip.MustParseAddr("192.0.2.1")))
		require.Equal(t, 1, closed())
		require.Contains(t, c.Names(), netip.MustParsePrefix("192.0.2.1/32"))
		require.NotContains(t, d.networks, netip.MustParsePrefix("10.0.0.5/32"))
	})
}

func TestAProxysIdleConnectionsTakeNoPlaceAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := forDevices(1 << 16)
		var pool []*Conn
		for range maxPooled {
			pool = append(pool, pooledAt(d))
		}
		time.Sleep(time.Minute)
		for range maxConnections {
			require.False(t, knock(d, "192.0.2.1").gone())
		}
		require.True(t, knock(d, "192.0.2.1").gone())
		require.Equal(t, maxPooled, d.pool.open)
		for range maxPooled {
			pool = append(pool, pooledAt(d))
			require.Len(t, d.conns, maxConnections+maxPooled)
		}
		for len(d.conns) > 0 {
			d.conns[0].Close()
		}
		require.False(t, pool[0].CallFrom(netip.MustParseAddr("192.0.2.1")))
		require.Zero(t, d.pool.open+d.held+len(d.networks))
	})
}

func TestEachRequestOnAProxysConnectionIsANewCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := forDevices(1 << 16)
		c := pooledAt(d)
		for n := range byte(10) {
			address := netip.AddrFrom4([4]byte{192, 0, 2, n})
			require.True(t, c.CallFrom(address))
			require.False(t, c.Proved())
			done := c.Serving()
			time.Sleep(time.Minute)
			require.False(t, c.stalled(time.Now()), "it waits for the node")
			require.True(t, c.Sit() && c.Rise())
			c.Earn(1)
			c.Synced(uint32(n))
			require.Equal(t, 1, d.kept.devices[netip.PrefixFrom(address, 32)])
			done()
			c.Idle()
		}
		require.Zero(t, d.risen)
	})
}

func TestBehindAProxyOnlyTheAddressThatProvesNoKeyTakesTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := pooledAt(forDevices(1 << 16))
		timeOf := func(calls int, address func(int) string) time.Duration {
			began := time.Now()
			for n := range calls {
				c.CallFrom(netip.MustParseAddr(address(n)))
				require.NoError(t, c.ChargeUnproved(false))
				c.Idle()
			}
			return time.Since(began)
		}
		require.Greater(t, timeOf(2000, attackers["one address"].address), 2*time.Second)
		require.Zero(t, timeOf(2000, attackers["a network for each"].address))
	})
}
