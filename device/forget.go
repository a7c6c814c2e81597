package device

// ForgetUnseen drops the payments from KeepUnseen that are confirmed, and for which no receipt was ever made. A device keeps a paid
// receipt so that it cannot be shown again, and these cannot be. It is for simulations, and changes nothing that the device sends.
func (d *Device) ForgetUnseen() error {
	return d.do(func() error {
		before := len(d.inbox.byID)
		for key, k := range d.inbox.byID {
			if k.Progress == Confirmed && len(k.handIn) == 0 && k.page == 0 {
				d.inbox.count(k, -1)
				delete(d.inbox.byID, key)
			}
		}
		if len(d.inbox.byID) < before {
			d.editStall(func(s *stall) { s.Asked, d.rewrite = true, true }) // it still counts as a till
		}
		return nil
	})
}
