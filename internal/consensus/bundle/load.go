package bundle

import (
	"ferrowmere.coop/tallyline/protocol"
)

// A Load is an amount of work. It has three measures, since commands may be many and small, or few and large.
type Load struct{ Bundles, Commands, Bytes int }

var (
	Max      = Load{Bundles: 1, Commands: 256, Bytes: protocol.MaxCommandBytes}
	MaxBlock = Load{Bundles: 512, Commands: protocol.MaxBlockCommands, Bytes: protocol.MaxBlockBytes}
	// MaxWaiting is how much may wait at the node where it was submitted. More would only wait longer.
	MaxWaiting = Load{Bundles: 4096, Commands: 4096, Bytes: 4 << 20}
)

// LoadOf counts a command by its weight, since every node must check all its signatures before it can confirm
// anything later.
func LoadOf(commands ...[]byte) (total Load) {
	for _, command := range commands {
		total.Commands += protocol.Weight(command)
		total.Bytes += len(command)
	}
	return total
}

func (l Load) Plus(m Load) Load {
	return Load{l.Bundles + m.Bundles, l.Commands + m.Commands, l.Bytes + m.Bytes}
}

func (l Load) Minus(m Load) Load {
	return Load{l.Bundles - m.Bundles, l.Commands - m.Commands, l.Bytes - m.Bytes}
}

func (l Load) Within(limit Load) bool {
	return l.Bundles <= limit.Bundles && l.Commands <= limit.Commands && l.Bytes <= limit.Bytes
}

// Share is how much of a block it would fill.
func (l Load) Share() float64 {
	return max(float64(l.Bundles)/float64(MaxBlock.Bundles), float64(l.Commands)/float64(MaxBlock.Commands),
		float64(l.Bytes)/float64(MaxBlock.Bytes))
}
