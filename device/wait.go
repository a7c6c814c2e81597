package device

import (
	"bytes"
	"cmp"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Some receipts are neither paid nor refused when they are handed in. Each may still be paid, so a till cannot give
// it up. It keeps the reason instead, and tells its member what would end the wait.

const askTheStewards = "if that does not happen, take it up with the stewards"

var waits = map[protocol.Code]string{
	NeedsPayer: "it is not paid, because the committee lacks earlier payments of the paying device; " +
		"it needs that device to sync or, if it was too long for QR codes, its whole text; " + askTheStewards,
	TooLong:   "it is too long to be kept at once, so keep its text: sync, and receive the text again, until it is paid",
	NeedsRest: "it is too long to be kept at once, and needs its text again: receive that and sync, until it is paid, or have its payer sync",
	protocol.NoCredit: "it is not paid, because the committee holds no credit for it; " +
		"it needs the paying account to have the credit, and if the device was reported lost, to honour it; " + askTheStewards,
	protocol.OverBudget: "it is not paid yet, because the committee takes only so much of one payer's receipts at a time; each sync hands in more, which may take days unless its payer syncs",
	protocol.Forked:     "it is not paid, because another payment has its number; each sync sends the proof until the paying device is barred; " + askTheStewards,
}

// wait says why a receipt Waits, and what to do.
func (r Received) wait() string {
	return cmp.Or(waits[r.Waits], "it is not paid, because the committee turned it away as "+string(r.Waits)+"; each sync tries again, and its payer can sync too; "+askTheStewards)
}

// Delay tells a payee why a payment Waits. It is nil for any other.
func (r Received) Delay() error {
	if r.Waits == protocol.OK {
		return nil
	}
	return protocol.Errorf(r.Waits, "%s", r.wait())
}

// behindGap reports whether all that the device has of a receipt was handed in, and was too little.
func (r Received) behindGap() bool { return r.Waits == NeedsPayer || r.Waits == NeedsRest }

// NoteWaits records the Waits of receipts that were handed in, and are still open.
func (d *Device) NoteWaits(receipts []Unsettled) error {
	return d.do(func() error {
		for _, r := range receipts {
			k := d.inbox.byID[r.key()]
			switch {
			case k == nil, k.Progress.settled(), len(r.handIn) > 0 && !bytes.Equal(r.handIn, k.handIn): // it has been completed since
			case r.Waits == NeedsRest: // the last stretch marks the place, and the others leave their room
				rest := *k
				rest.Waits, rest.handIn = NeedsRest, lastStretchOn(k.handIn)
				d.keep(&rest)
			default:
				k.Waits = r.Waits
				d.unsaved = k.appendWaits(d.unsaved)
			}
		}
		return nil
	})
}

func (k *kept) appendWaits(b []byte) []byte {
	return appendPart(b, partWaits, new(k.storedKey()), []byte(k.Waits))
}

func (in *inbox) readWaits(c *codec.Codec) {
	var key storedKey
	c.Struct(&key)
	if why, k := readBlob(c), in.byID[receiptKey{key.ID, key.Signer}]; k != nil {
		k.Waits = protocol.Code(why)
	}
}
