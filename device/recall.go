package device

import "ferrowmere.coop/tallyline/protocol"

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

// HandIn returns the command that hands in a receipt. It is the same each time. It is empty if the shelf has lost it.
func (d *Device) HandIn(c Unsettled) ([]byte, error) {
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
	command := protocol.Command{HandIn: &receipt.Payment}.Encode(d.config.Roster.Ledger)
	return get(d, func() ([]byte, error) {
		if k := d.inbox.byID[c.key()]; k != nil && len(k.handIn) == 0 {
			recalled := *k
			recalled.handIn = command
			d.keep(&recalled)
		}
		return command, nil
	})
}
