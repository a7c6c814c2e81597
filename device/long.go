package device

import (
	"bufio"
	"encoding/base64"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"ferrowmere.coop/tallyline/protocol"
)

// Only its grant bounds a receipt, and a grant may be huge, or forged. So a till takes only so many stretches at a time.
// Once the ledger has confirmed those, the same text gives it the next. No honest receipt is too long to settle.
const (
	// payersRoom is for the stretches of all the open receipts of one key: some 200,000 payments with the longest references.
	payersRoom = 8 << 20
	// strangersRoom is for those of all the open receipts whose grants could not be checked.
	strangersRoom = 1 << 20
	// leastRoom is each receipt's, whatever the others take. It holds far more than QR codes do, which cannot be shown again later.
	leastRoom = 256 << 10
)

// LongestReceipt bounds what a till reads of a text that starts so, besides stretches that it knows to be confirmed.
func LongestReceipt(start string) int {
	return min(claimedLength(SpendIn(start)), maxReceiptText+2*payersRoom)
}

// ReadReceipt is ParseReceipt for a text of any length. Of a very long one, it returns only the stretches that the device needs next.
func (d *Device) ReadReceipt(text io.Reader) (*protocol.Receipt, error) {
	b, err := io.ReadAll(io.LimitReader(text, maxReceiptText+1))
	if err != nil {
		return nil, err
	}
	start := string(b)
	if len(start) <= maxReceiptText {
		return ParseReceipt(start)
	}
	p := SpendIn(start)
	if p == nil {
		return nil, errLongReceipt
	}
	confirmed, err := get(d, func() (uint64, error) { return d.confirmedOf(p), nil })
	if err != nil {
		return nil, err
	}
	skipped := int((confirmed - min(confirmed, p.Since) + protocol.MaxTailEntries) / protocol.StretchEntries)
	in := &unspaced{from: bufio.NewReader(io.MultiReader(strings.NewReader(start), text)), left: LongestReceipt(start) + skipped*stretchText}
	prefix := make([]byte, len(ReceiptPrefix))
	if _, err := io.ReadFull(in, prefix); err != nil || string(prefix) != ReceiptPrefix {
		return nil, errLongReceipt
	}
	switch receipt, err := protocol.ReadReceipt(base64.NewDecoder(receiptEncoding, in), confirmed, payersRoom); {
	case err == nil:
		return receipt, nil
	case err == in.err:
		return nil, err
	case err == protocol.ErrNewer:
		return nil, errNewerReceipt
	}
	return nil, errGarbledReceipt
}

// unspaced reads a text without its white space, and fails if that is too long.
type unspaced struct {
	from *bufio.Reader
	left int
	err  error
}

func (u *unspaced) Read(b []byte) (n int, _ error) {
	for n < len(b) && u.err == nil {
		r, size, err := u.from.ReadRune()
		if u.left -= size; u.left < 0 {
			err = errLongReceipt
		}
		if u.err = err; err == nil && !unicode.IsSpace(r) {
			b[n], n = byte(min(r, utf8.RuneSelf)), n+1
		}
	}
	if n > 0 {
		return n, nil
	}
	return 0, u.err
}

// confirmedOf returns the entry up to which the stretches of a kept receipt are confirmed, or 0.
func (d *Device) confirmedOf(p *protocol.Payment) uint64 {
	k := d.inbox.byID[receiptKey{p.ID(), protocol.HashOf(p.Key[:]).ShortHash()}]
	if k == nil || k.Waits != NeedsRest {
		return 0
	}
	stretches, _, _ := unpackHandIns(k.handIn)
	if len(stretches) == 0 {
		return 0
	}
	command, err := protocol.DecodeCommand(d.Ledger, stretches[len(stretches)-1])
	if err != nil || command.HandIn == nil {
		return 0
	}
	return command.HandIn.Seq
}

// roomFor returns how many bytes of a receipt's stretches may be kept. Only a payer itself can use up its room.
func (in *inbox) roomFor(r Received) int {
	payers, strangers := payersRoom, strangersRoom
	for _, k := range in.byID {
		if k.Progress.settled() || !hasStretches(k.handIn) || k.key() == r.key() {
			continue
		}
		if k.signer == r.signer {
			payers -= len(k.handIn)
		}
		if cannotCheck(k.Why) {
			strangers -= len(k.handIn)
		}
	}
	if cannotCheck(r.Why) {
		payers = min(payers, strangers)
	}
	return max(payers, leastRoom)
}
