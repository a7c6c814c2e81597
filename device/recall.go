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

// HandIn returns the command that hands in a receipt. It is the same each time.
func (d *Device) HandIn(c Unsettled) ([]byte, error) {
	if len(c.handIn) > 0 || d.config.Recall == nil {
		return c.handIn, nil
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
