package door

import (
	"testing"
	"time"
)

// The attacker has paid further ahead than the device, which shares its address.
func TestASlowSyncIsNotClosedForMemoryBeforeAnUploadThatHasBorrowedIt(t *testing.T) {
	d, now := ForDevices(), time.Now()
	at := func(n *network, paid time.Duration, held int) *Conn {
		c := &Conn{door: d, paidUntil: now.Add(paid), held: held, buffers: maxBuffers}
		for i := range c.networks {
			c.networks[i] = n
		}
		return c
	}
	crowded, quiet := &network{open: 1600, share: 100}, &network{open: 1, share: 100}
	device, hog, newcomer := at(crowded, time.Second, 30<<10), at(crowded, time.Minute, 2*ownBodyBytes), at(quiet, time.Second, 0)
	if d.conns = []*Conn{device, hog, newcomer}; d.makesRoom(now) != hog {
		t.Error("the upload that had borrowed memory was kept")
	}
	if d.conns = []*Conn{device, newcomer}; d.makesRoom(now) != device {
		t.Error("a crowded network kept its memory from a quiet one")
	}
}
