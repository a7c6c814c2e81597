package wallet

import (
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// Tills cannot talk to each other, so only one of an account's devices may call a receipt good. A single request
// names that till in its reference, and a printed one in client.TillOption.

// forAnotherTill doubts a receipt that answers no single request, unless this device is the one to take it.
func (w *Wallet) forAnotherTill(r device.Received) protocol.Code {
	book, _ := w.notebook.Read() // the receipt is kept by now, and must not seem to have failed
	if book.Account == nil || device.NamesTill(r.Ref) || r.Refund != (protocol.SpendID{}) {
		return protocol.OK
	}
	_, named := client.SplitTill(r.Ref)
	if taker(book.Account.Devices, named) != w.device.Identity().Device {
		return device.WrongTill
	}
	return protocol.OK
}

// taker is the till that a receipt names. If it names none, or one that is gone, that is the main device.
func taker(devices []protocol.DeviceView, named protocol.DeviceID) (taker protocol.DeviceID) {
	if !slices.ContainsFunc(devices, func(d protocol.DeviceView) bool { return d.Device >= named }) {
		return named // it may have been added since the last sync
	}
	for _, d := range devices {
		switch {
		case d.Lost:
		case d.Device == named:
			return named
		case d.Main || taker == 0: // an account of staff tills alone has no main device
			taker = d.Device
		}
	}
	return taker
}
