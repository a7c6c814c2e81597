package mempool

import (
	"hash/maphash"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
)

// A device that is kept waiting asks other nodes too, and each of them would send its command to all the rest. On a
// thin line those copies make the device wait longer still. So a node sends only as much as it can spread quickly, and
// nothing that a peer has spread already. Other commands wait in the outbox.
const leastUnspread = 32 << 10

var commandSeed = maphash.MakeSeed()

// keyOf is a quick hash of a command, used only to avoid sending one that a peer has sent.
func keyOf(command []byte) uint64 { return maphash.Bytes(commandSeed, command) }

func keysOf(b *bundle.Bundle) (keys []uint64) {
	commands, _ := bundle.Commands(b.Data)
	for _, command := range commands {
		keys = append(keys, keyOf(command))
	}
	return keys
}

// carries reports whether a peer's bundle has a command, and is about to be sequenced.
func (p *lanes) carries(key uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.carriers[key]
	return e != nil && p.available(e.Digest) && !p.all[e.Lane].isCostly() && !p.caught(e.Lane)
}

// room is how many more bytes this node may start to spread. There is none while a bundle is long overdue.
func (p *lanes) room() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.all[p.self].entries {
		if !e.sent.IsZero() && time.Since(e.sent) > 2*p.tempo.Limits().Spread {
			return 0
		}
	}
	return p.mostUnspread - p.unspread
}

// spread notes that a bundle has become available or been sequenced. If the bundle is this node's own, the time that
// this took sets how many bytes the node may have on their way at once.
func (p *lanes) spread(e *entry) {
	if e.Lane != p.self || e.sent.IsZero() {
		return
	}
	if took, within := time.Since(e.sent), p.tempo.Limits().Spread; took > within {
		p.mostUnspread = max(int(float64(e.ahead)*float64(within)/float64(took)), leastUnspread)
	} else {
		p.mostUnspread = min(p.mostUnspread+e.Load.Bytes, bundle.MaxWaiting.Bytes)
	}
	p.unspread, e.sent = p.unspread-e.Load.Bytes, time.Time{}
}
