package device

import (
	"bufio"
	"encoding/base64"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// LongestReceipt bounds what a till reads of a text that starts so, besides stretches that it knows to be confirmed.
func LongestReceipt(start string) int {
	return min(claimedLength(SpendIn(start)), maxReceiptText+2*sales.PayersRoom)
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
	confirmed, err := FromTable(d, func(t *sales.Table) uint64 { return t.ConfirmedOf(p) })
	if err != nil {
		return nil, err
	}
	skipped := int((confirmed - min(confirmed, p.Since) + protocol.MaxTailEntries) / protocol.StretchEntries)
	in := &unspaced{from: bufio.NewReader(io.MultiReader(strings.NewReader(start), text)), left: LongestReceipt(start) + skipped*stretchText}
	prefix := make([]byte, len(ReceiptPrefix))
	if _, err := io.ReadFull(in, prefix); err != nil || !strings.EqualFold(string(prefix), ReceiptPrefix) {
		return nil, errLongReceipt
	}
	switch receipt, err := protocol.ReadReceipt(base64.NewDecoder(receiptEncoding, in), confirmed, sales.PayersRoom); {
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
