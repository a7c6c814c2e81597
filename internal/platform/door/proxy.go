package door

import (
	"net"
	"net/netip"
	"time"
)

// A trusted proxy's connection is nobody's until a request on it names its caller. That caller then comes through the door
// as if it had connected, and has the place until it is answered. So every rule counts callers, and none counts the proxy.
const (
	// maxPooled is how many such connections may be between requests without taking a place. With the kept
	// places, it leaves the budget of memory half of ownBodyBytes for each connection.
	maxPooled = 1536

	// Behind a proxy there is no connection by which to count requests that prove no key. An address has an allowance for them
	// instead, of a second for each second. An empty one, with which a wallet begins, costs the node almost nothing.
	unprovedCost, emptyCost = time.Second / sourceShare, time.Millisecond
)

// A pool counts the proxies' connections that are between requests. The door's lock guards it.
type pool struct{ limit, open int }

// shelters reports whether closing a connection would free no place.
func (p pool) shelters(c *Conn) bool { return c.pooled() && p.open <= p.limit }

func (c *Conn) pooled() bool { return c.proxied && !c.address.IsValid() }

// ListenToProxies is Listen for a port that only proxies may call. It hangs up on anybody else.
func (d *Door) ListenToProxies(port net.Listener, isProxy func(netip.Addr) bool) net.Listener {
	return d.listen(port, isProxy)
}

// Proxied reports whether the connection is a trusted proxy's.
func (c *Conn) Proxied() bool { return c.proxied }

// CallFrom gives a place to the caller whose request a proxy has begun to send, until Idle. If
// that caller is turned away, the connection stays open for the next.
func (c *Conn) CallFrom(address netip.Addr) (admitted bool) {
	var closing *Conn
	c.update(func(now time.Time) {
		if !c.passTo(address) {
			return
		}
		c.begin(now)
		if closing = c.door.displacedBy(c, now); closing == c {
			closing = nil
			c.rejoinPool(now)
		} else if admitted = true; closing != nil {
			c.door.remove(closing)
		}
	})
	if closing != nil {
		closing.Conn.Close()
	}
	return admitted
}

func (c *Conn) rejoinPool(now time.Time) {
	if c.passTo(netip.Addr{}) {
		c.arrived, c.answered, c.unproved, c.paidUntil = 0, 0, 0, now
	}
}

// passTo counts the connection as another address's, and reports whether it is still open.
func (c *Conn) passTo(address netip.Addr) bool {
	if c.ctx.Err() != nil {
		return false
	}
	c.door.vacate(c)
	c.address, c.risen = address, false
	c.door.add(c)
	return true
}

// Proved reports whether the request under way has proved a key.
func (c *Conn) Proved() (proved bool) {
	c.update(func(time.Time) { proved = c.unproved < 0 })
	return proved
}

// ChargeUnproved is called before the reply to a request that proved no key. If it came through a proxy, from an address that has
// used up its allowance, the reply waits for a stranger's turn. Requests that do prove a key never wait for their neighbours' sake.
func (c *Conn) ChargeUnproved(empty bool) error {
	cost := unprovedCost
	if empty {
		cost = emptyCost
	}
	if !c.proxied || c.pooled() || c.door.unproved.Take(networksOf(c.address)[0], cost, time.Now()) == 0 {
		return nil
	}
	return c.AwaitTurn()
}
