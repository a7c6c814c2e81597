package door

import (
	"net/netip"
	"time"
)

// Strangers with enough networks and bandwidth can fill every place, and look just like an honest crowd. So a few more
// places are kept for addresses from which a device has synced. A caller takes one only if it would otherwise be turned
// away, so they cost nobody a place.
const (
	maxKept = 256
	// keptShare is how many of them one address can have. A sync takes one connection to each node.
	keptShare = 2
	// maxSynced is how many devices' addresses are remembered. Those whose numbers are that far apart share an entry.
	maxSynced = 1 << 17
)

// keptPlaces are those places, and the addresses that may have them. The door's lock guards them.
type keptPlaces struct {
	limit    int
	conns    []*Conn
	syncedAt map[uint32]netip.Prefix // by device
	devices  map[netip.Prefix]int    // how often each address is in syncedAt
}

// Synced notes that the caller has had a device's sync confirmed. A device
// vouches only for its latest address, or one member could vouch for thousands.
func (c *Conn) Synced(device uint32) {
	c.update(func(time.Time) {
		k, entry, address := &c.door.kept, device%maxSynced, c.networks[0].prefix
		if old, ok := k.syncedAt[entry]; ok {
			if k.devices[old]--; k.devices[old] == 0 {
				delete(k.devices, old)
			}
		}
		k.syncedAt[entry] = address
		k.devices[address]++
	})
}

// offer gives a kept place to a caller that may have one. It returns the connection to close: nil, one that has stalled, or the caller.
func (k *keptPlaces) offer(newcomer *Conn, now time.Time) (closing *Conn) {
	address := newcomer.networks[0]
	if k.devices[address.prefix] == 0 {
		return newcomer
	}
	var rivals []*Conn
	for _, c := range k.conns {
		if c.networks[0] == address {
			rivals = append(rivals, c)
		}
	}
	full := len(rivals) >= keptShare
	if !full {
		rivals, full = k.conns, len(k.conns) >= k.limit
	}
	if full {
		for _, c := range rivals {
			if c.stalled(now) && c.goesBefore(closing, now) {
				closing = c
			}
		}
		if closing == nil {
			return newcomer
		}
	}
	newcomer.kept, k.conns = true, append(k.conns, newcomer)
	return closing
}
