package ledger

import "ferrowmere.coop/tallyline/protocol"

// Position returns a device's tip and its highest request. It reports false unless the device has that key.
func (l *Ledger) Position(id protocol.DeviceID, key protocol.PublicKey) (tip, request uint64, known bool) {
	if l.AdmitDevice(id, key) != nil {
		return 0, 0, false
	}
	d := l.devices.at(id)
	return d.tip, d.request, true
}

// CarrierOf returns who is charged for the steps of a parcel. Anybody who has had the parcel can repeat them, so that is
// never the device's own Holder. Parcels that the device has since overtaken count apart again, or old ones could keep out the new.
func (l *Ledger) CarrierOf(p *protocol.Parcel) (Holder, error) {
	_, request, known := l.Position(p.Device, p.Key)
	if !known {
		return Holder{}, protocol.Errorf(protocol.UnknownDevice, "the device that packed this parcel is not on the ledger; its member must find signal, or ask the stewards")
	}
	h := l.HolderOf(p.Device)
	h.Carried, h.Stopped = true, h.Stopped || request > p.Request
	return h, nil
}
