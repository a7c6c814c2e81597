package wallet

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// Tills cannot talk to each other, so only one of an account's devices may call any receipt good. A single request
// names that till in its reference. A printed code names it in an option, which the payer adds to the note.
const (
	tillOption = "till"
	tillPrefix = "@till"
)

// withTill makes the reference of a payment to a printed code.
func withTill(note string, till protocol.DeviceID) string {
	if till == 0 {
		return note
	}
	mark := fmt.Sprint(" ", tillPrefix, till)
	return strings.TrimSpace(clip(note, protocol.MaxRefBytes-len(mark)) + mark)
}

// splitTill undoes withTill.
func splitTill(ref string) (note string, till protocol.DeviceID) {
	at := strings.LastIndex(" "+ref, " "+tillPrefix)
	if at >= 0 {
		till = parseTill(ref[at+len(tillPrefix):])
	}
	if till == 0 {
		return ref, 0
	}
	return strings.TrimSpace(ref[:at]), till
}

// parseTill returns 0 for what is no device's number.
func parseTill(text string) protocol.DeviceID {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return protocol.DeviceID(number)
}

// forAnotherTill doubts a receipt that answers no single request, unless this device is the one to take it.
func (w *Wallet) forAnotherTill(r device.Received) protocol.Code {
	book, _ := w.notebook.Read() // the receipt is kept by now, and must not seem to have failed
	if book.Account == nil || device.NamesTill(r.Ref) || r.Refund != (protocol.SpendID{}) {
		return protocol.OK
	}
	_, named := splitTill(r.Ref)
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
