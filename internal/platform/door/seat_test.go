package door

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func crowd(d *Door, callers int) (conns []*Conn) {
	for n := range callers {
		conns = append(conns, knock(d, fmt.Sprintf("%d.%d.0.1", 1+n/256%128, n%256)))
	}
	return conns
}

func TestASeatTakesNoPlaceAndNoMemoryFromOthers(t *testing.T) {
	d := ForDevices()
	d.files = 1 << 20
	c := knock(d, "192.0.2.1")
	c.Hold(1000)
	require.True(t, c.Sit())
	c.Hold(-400)
	require.Zero(t, len(d.conns)+d.held+len(d.networks))
	require.True(t, c.Rise())
	require.Equal(t, []int{1, 600, 0}, []int{len(d.conns), d.held, d.seats.Len()})
	require.True(t, c.Sit())
	d.CloseSeats()
	require.False(t, c.Rise() || c.Sit())
	require.Zero(t, len(d.conns)+d.held+d.seats.Len())
}

func TestSeatsGiveWayToNewcomersWhenDescriptorsRunShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := ForDevices()
		d.files = sparePlaces + 100
		for range 100 {
			require.True(t, knock(d, "192.0.2.1").Sit())
		}
		require.False(t, crowd(d, sparePlaces)[0].Sit())
		crowd(d, 30)
		require.Equal(t, []int{sparePlaces + 30, 70}, []int{len(d.conns), d.seats.Len()})
		require.False(t, d.conns[0].Sit(), "the next caller would take that seat away")
		time.Sleep(2 * connectionGrace)
		crowd(d, 30)
		require.Equal(t, 70, d.seats.Len(), "a caller that has stalled goes before one that sits")
		for _, c := range slices.Clone(d.conns) {
			c.Serving()
			c.CanWait()
		}
		time.Sleep(time.Minute)
		crowd(d, 30)
		require.Equal(t, 40, d.seats.Len(), "but not one whose read is slow, which would call again")
	})
}

func TestASecondWaveTakesNoSeatBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := ForDevices()
		d.files = 3 * sparePlaces
		fill := func() int {
			c := knock(d, "192.0.2.1")
			for c.Sit() {
				c = knock(d, "192.0.2.1")
			}
			c.Close()
			return d.seats.Len()
		}
		fill()
		for _, c := range crowd(d, 2*sparePlaces) {
			c.Close()
		}
		time.Sleep(time.Minute)
		seated := fill()
		for _, c := range crowd(d, 2*sparePlaces) {
			c.Close()
		}
		require.Equal(t, []int{sparePlaces, sparePlaces}, []int{seated, d.seats.Len()})
		time.Sleep(crowdMemory + time.Second)
		require.Equal(t, 2*sparePlaces, fill())
	})
}

func TestACrowdLeavesTheStoreItsDescriptorsUnderALowLimit(t *testing.T) {
	d := forDevices(4096)
	crowd(d, 4096)
	require.Len(t, d.conns, 4096-spareFiles)
}

func TestASeatIsKeptForACallerThatHasRisenUntilItLeaves(t *testing.T) {
	d := ForDevices()
	d.files = sparePlaces + 1
	first, second := knock(d, "192.0.2.1"), knock(d, "192.0.2.2")
	for range 2 {
		require.True(t, first.Sit() && first.Rise())
		require.False(t, second.Sit())
	}
	first.Close()
	require.True(t, second.Sit())
}

func TestReadsThatNeverEndKeepNoRefillOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := ForDevices()
		for _, c := range crowd(d, maxConnections) {
			c.Serving()
			c.CanWait()
		}
		time.Sleep(connectionGrace)
		for _, c := range crowd(d, 1000) {
			require.False(t, c.gone())
		}
	})
}
