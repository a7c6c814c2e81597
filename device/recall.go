package device

import (
	"bytes"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// KeepUnseen keeps payments as Receive would, but with no receipts to check or store: Config.Recall
// makes the few that are ever handed in. It is for simulations, which cannot afford a hundred million.
func (d *Device) KeepUnseen(payments []Received) error {
	return d.do(func() error {
		for _, r := range payments {
			d.keep(&kept{Received: r, at: d.Clock.Age})
		}
		return nil
	})
}

// packHandIns returns what a payee keeps of a receipt: its one hand-in, or 0, which starts no command, and then all of them.
func packHandIns(ledger protocol.Hash, receipt *protocol.Receipt) []byte {
	var commands [][]byte
	for _, p := range receipt.HandIns() {
		commands = append(commands, protocol.Command{HandIn: p}.Encode(ledger))
	}
	if len(commands) == 1 {
		return commands[0]
	}
	return append([]byte{0}, codec.Pack(commands)...)
}

func hasStretches(packed []byte) bool { return len(packed) > 0 && packed[0] == 0 }

// lastHandIn returns a receipt's own hand-in, without its stretches.
func lastHandIn(packed []byte) []byte {
	if stretches, own, _ := unpackHandIns(packed); len(stretches) > 0 {
		return bytes.Clone(own)
	}
	return packed
}

// lastStretchOn returns a receipt's hand-ins from its last stretch on.
func lastStretchOn(packed []byte) []byte {
	if stretches, own, _ := unpackHandIns(packed); len(stretches) > 1 {
		return append([]byte{0}, codec.Pack([][]byte{stretches[len(stretches)-1], own})...)
	}
	return packed
}

// HandIn returns the command that hands in a receipt. It is the same each time. It is empty if the shelf has lost it.
func (d *Device) HandIn(c Unsettled) ([]byte, error) {
	_, command, err := d.HandIns(c)
	return command, err
}

// HandIns is HandIn, and also returns the receipt's stretches, which go before it, in order.
func (d *Device) HandIns(c Unsettled) (stretches [][]byte, command []byte, err error) {
	packed, err := d.packedHandIns(c)
	if err != nil {
		return nil, nil, err
	}
	return unpackHandIns(packed)
}

func unpackHandIns(packed []byte) (stretches [][]byte, command []byte, err error) {
	if !hasStretches(packed) {
		return nil, packed, nil
	}
	all, err := codec.Unpack(packed[1:], len(packed))
	if err != nil || len(all) == 0 {
		return nil, nil, ErrCorrupt
	}
	return all[:len(all)-1], all[len(all)-1], nil
}

func (d *Device) packedHandIns(c Unsettled) ([]byte, error) {
	if len(c.handIn) > 0 {
		return c.handIn, nil
	}
	if command, err := get(d, func() ([]byte, error) { return d.fetchHandIn(c.key()), nil }); len(command) > 0 || err != nil || d.config.Recall == nil {
		return command, err
	}
	receipt, err := d.config.Recall(c.SpendID)
	if err != nil {
		return nil, err
	}
	command := packHandIns(d.config.Roster.Ledger, receipt)
	return get(d, func() ([]byte, error) {
		if k := d.inbox.byID[c.key()]; k != nil && len(k.handIn) == 0 {
			recalled := *k
			recalled.handIn = command
			d.keep(&recalled)
		}
		return command, nil
	})
}
