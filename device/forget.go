package device

// forgetsUnseen drops a payment from KeepUnseen that has been confirmed, unless its receipt was made, and reports whether it did.
// A device keeps a paid receipt so that it cannot be shown again, and these cannot be. Nothing that the device sends changes.
func (d *Device) forgetsUnseen(k *kept) bool {
	if d.config.Recall == nil || len(k.handIn) > 0 || k.page != 0 {
		return false
	}
	d.inbox.count(k, -1)
	delete(d.inbox.byID, k.key())
	if !d.rewrite {
		d.editStall(func(s *stall) { s.Asked, d.rewrite = true, true }) // it still counts as a till
	}
	return true
}
