package device

import (
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Receipts lists the payments received, oldest first. One that has settled is listed for a grant's lifetime more.
func (d *Device) Receipts() ([]Received, error) { return FromTable(d, (*sales.Table).Receipts) }

// Unsettled plans what to ask the committee: a question for each receipt that has not settled, oldest first.
func (d *Device) Unsettled() ([]sales.Question, error) { return FromTable(d, (*sales.Table).Questions) }

// Settle applies the answers, as sales.Table.Settle does.
func (d *Device) Settle(answers sales.Answers) (open []*sales.Question, news []Received, _ error) {
	err := d.heed(answers.Stamp.Epoch, func() error {
		return d.edit(func(t *sales.Table) { open, news = t.Settle(answers) })
	})
	if err != nil {
		return nil, nil, err
	}
	return open, news, nil
}

// HandIn returns the command that hands in a receipt. It is the same each time, and empty if the device has lost it.
func (d *Device) HandIn(q sales.Question) ([]byte, error) {
	_, command, err := d.HandIns(q)
	return command, err
}

// HandIns is HandIn, and also returns the receipt's stretches, which go before it, in order.
func (d *Device) HandIns(q sales.Question) (stretches [][]byte, command []byte, err error) {
	var recalled *protocol.Receipt
	read := func(t *sales.Table) {
		if recalled != nil {
			t.Recall(&q, recalled)
		}
		stretches, command = t.HandIns(&q)
	}
	if err = d.Edit(read); err == nil && len(command) == 0 && d.config.Recall != nil {
		if recalled, err = d.config.Recall(q.SpendID); err == nil {
			err = d.Edit(read)
		}
	}
	return stretches, command, err
}

// KeepUnseen keeps payments as Receive would, but with no receipts to check or store: Config.Recall
// makes the few that are ever handed in. It is for simulations, which cannot afford a hundred million.
func (d *Device) KeepUnseen(payments []Received) error {
	return d.Edit(func(t *sales.Table) { t.KeepUnseen(payments) })
}

// Rivals lists the receipts that were refused because their numbers are taken, and may prove forks.
func (d *Device) Rivals() ([]sales.Question, error) { return FromTable(d, (*sales.Table).Rivals) }

// DropRival forgets one of the Rivals.
func (d *Device) DropRival(q sales.Question) error {
	return d.Edit(func(t *sales.Table) { t.DropRival(&q) })
}
