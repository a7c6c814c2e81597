package mempool

import (
	"math/rand/v2"

	"ferrowmere.coop/tallyline/internal/consensus/bundle"
)

// A flood of rubbish would be found out only once it had held up a block. So one command of a large bundle is checked as it arrives.
const (
	leastSampled     = 64 << 10
	samplesPerSecond = 4 // from one peer
)

// sample may check a bundle that is proved to be from its maker.
func (x *exchange) sample(maker *contact, b *bundle.Bundle) {
	if x.inspect == nil || maker == nil || b.Load.Bytes < leastSampled || !maker.samples.Allow() {
		return
	}
	if commands, _ := bundle.Commands(b.Data); len(commands) > 0 {
		x.inspect(maker.id, commands[rand.N(len(commands))])
	}
}

// sampleFetched is sample for a bundle that came by way of another node.
func (x *exchange) sampleFetched(b *bundle.Bundle) {
	x.lanes.proveMakers([]bundle.Digest{b.Digest})
	lane, proven := x.log.Maker(b.Digest)
	for _, c := range x.contacts {
		if proven && c.index == lane {
			x.sample(c, b)
		}
	}
}
