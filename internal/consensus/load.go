package consensus

import "ferrowmere.coop/tallyline/protocol"

// A load is an amount of work: some commands are many and small, others few and large.
type load struct{ bundles, commands, bytes int }

var (
	maxBundle = load{bundles: 1, commands: 256, bytes: protocol.MaxCommandBytes}
	maxBlock  = load{bundles: 512, commands: protocol.MaxBlockCommands, bytes: protocol.MaxBlockBytes}
	// maxWaiting is at the node where they were submitted. More would only wait longer.
	maxWaiting = load{bundles: 4096, commands: 4096, bytes: 4 << 20}
)

func loadOf(commands ...[]byte) load {
	total := load{commands: len(commands)}
	for _, command := range commands {
		total.bytes += len(command)
	}
	return total
}

func (l load) plus(m load) load {
	return load{l.bundles + m.bundles, l.commands + m.commands, l.bytes + m.bytes}
}

func (l load) minus(m load) load {
	return load{l.bundles - m.bundles, l.commands - m.commands, l.bytes - m.bytes}
}

func (l load) within(limit load) bool {
	return l.bundles <= limit.bundles && l.commands <= limit.commands && l.bytes <= limit.bytes
}

// share is how much of a block it would fill.
func (l load) share() float64 {
	return max(float64(l.bundles)/float64(maxBlock.bundles), float64(l.commands)/float64(maxBlock.commands),
		float64(l.bytes)/float64(maxBlock.bytes))
}
