package device

import "slices"

// A rival is a receipt that was refused because its number is taken. It may prove a fork, so the payee
// keeps it, apart from its payments, until the committee has seen it.

// maxRivals is far more than a till is shown between two syncs. The oldest are dropped first, so a rival that proves nothing is not kept for ever.
const maxRivals = 100

func (s *state) findRival(r Received) int {
	return slices.IndexFunc(s.rivals, func(k *kept) bool { return k.key() == r.key() && k.Entry == r.Entry })
}

// putRival adds or replaces a rival. If k has no hand-in, it removes the rival instead.
func (s *state) putRival(k *kept) {
	if i := s.findRival(k.Received); i >= 0 {
		s.rivals = slices.Delete(s.rivals, i, i+1)
	}
	if len(k.handIn) > 0 {
		s.rivals = append(s.rivals[max(0, len(s.rivals)+1-maxRivals):], k)
	}
}

func (s *state) noteRival(k *kept) {
	s.putRival(k)
	s.unsaved = k.appendPart(s.unsaved, partRival)
}

// Rivals lists the rivals. Each must be handed in after the receipt that has its number, or it could be paid in that one's place.
func (d *Device) Rivals() ([]Unsettled, error) {
	return get(d, func() (list []Unsettled, _ error) {
		for _, k := range d.rivals {
			list = append(list, Unsettled{Received: k.Received, handIn: k.handIn})
		}
		return list, nil
	})
}

// DropRival forgets one of the Rivals.
func (d *Device) DropRival(c Unsettled) error {
	return d.do(func() error {
		d.noteRival(&kept{Received: c.Received})
		return nil
	})
}
