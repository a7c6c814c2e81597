package consensus

import (
	"hash/maphash"
	"time"
)

// A device that is kept waiting asks other nodes too, and each would send its command to all the rest. On a
// thin line those copies make it wait longer still. So a node sends only what it can spread at once, and
// not what a peer has spread already. The rest waits in the outbox.
const (
	// spreadWithin is how long a bundle may take to become available before the node sends fewer commands.
	spreadWithin  = 250 * time.Millisecond
	leastUnspread = 32 << 10
)

var commandSeed = maphash.MakeSeed()

// keyOf tells commands apart, well enough to save sending one twice.
func keyOf(command []byte) uint64 { return maphash.Bytes(commandSeed, command) }

func keysOf(b *bundle) (keys []uint64) {
	commands, _ := bundleCommands(b.data)
	for _, command := range commands {
		keys = append(keys, keyOf(command))
	}
	return keys
}

// carries reports whether a peer's bundle has a command, and is about to be ordered.
func (p *pool) carries(key uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.carriers[key]
	return e != nil && p.available(e.digest) && !p.lanes[e.lane].isCostly()
}

// room is how many more bytes this node may start to spread. There is none while a bundle is long overdue.
func (p *pool) room() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.lanes[p.self].entries {
		if !e.sent.IsZero() && time.Since(e.sent) > 2*spreadWithin {
			return 0
		}
	}
	return p.mostUnspread - p.unspread
}

// spread notes that a bundle is available or ordered. If it is this node's, the time that it took says how
// much may be on its way at once.
func (p *pool) spread(e *entry) {
	if e.lane != p.self || e.sent.IsZero() {
		return
	}
	if took := time.Since(e.sent); took > spreadWithin {
		p.mostUnspread = max(int(float64(e.ahead)*float64(spreadWithin)/float64(took)), leastUnspread)
	} else {
		p.mostUnspread = min(p.mostUnspread+e.load.bytes, maxWaiting.bytes)
	}
	p.unspread, e.sent = p.unspread-e.load.bytes, time.Time{}
}
