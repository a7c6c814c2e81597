package device

// A payee who is shown two spends with one number refuses the second, and keeps it: it proves the fork.

func (d *Device) keepRival(second *kept) {
	if first := d.inbox.byID[second.key()]; first != nil && len(first.rival) == 0 {
		both := *first
		both.rival = second.handIn
		d.keep(&both)
	}
}

// Rivals returns a claim for each such spend that it still keeps, with the first as its Received.
// Its hand-in must follow the first one's, or it could be paid in that one's place.
func (d *Device) Rivals() ([]Claim, error) {
	return get(d, func() (list []Claim, _ error) {
		for _, k := range d.inbox.byID {
			if len(k.rival) > 0 {
				list = append(list, Claim{Received: k.Received, handIn: k.rival})
			}
		}
		return list, nil
	})
}

// DropRival forgets one of the Rivals.
func (d *Device) DropRival(c Claim) error {
	return d.do(func() error {
		if k := d.inbox.byID[c.key()]; k != nil {
			without := *k
			without.rival = nil
			d.keep(&without)
		}
		return nil
	})
}
