package protocol

import (
	"encoding/binary"
	"math"
	"strconv"
	"strings"
	"unsafe"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// maxEntryTime is far beyond any clock, and far from overflow.
const maxEntryTime = 1 << 40

// maxNoteBytes lets two full segments of the longest entries fit in one accusation.
const maxNoteBytes = 48

// An Entry is one link of a device's log: a spend. Whatever its kind, it draws Amount from the device's grant.
type Entry struct {
	To     AccountID `json:"to"`
	Amount Amount    `json:"amount"`
	// Time is seconds since 1970 on the device's clock. Nobody can prove it,
	// so the ledger keeps it and does not judge it.
	Time   int64   `json:"time"`
	Ref    string  `json:"ref,omitempty"`
	Refund SpendID `json:"refund,omitzero"` // the spend that this one pays back
	// GrantedAt is the certified time of the grant that it was made under, or 0 if it does not say. It tells which of a payee's devices
	// a payment is for, when it names none. The ledger does not judge it. A refund has none, since it names a device.
	GrantedAt Time `json:"granted_at,omitzero"`
	// Extension makes it a kind of entry that a later version of the rules has brought.
	Extension Extension `json:"extension,omitzero"`
}

// Check refuses an entry that no node would read. A device must call it before
// saving one, or the entry would wedge its log.
func (e *Entry) Check() error {
	switch {
	case e.Amount <= 0 || e.Amount > MaxAmount:
		return Errorf(BadAmount, "an amount must be from 0.01 to %s", MaxAmount)
	case e.Time < 0 || e.Time > maxEntryTime:
		return Errorf(Malformed, "the entry's time is out of range")
	case len(e.Ref) > MaxRefBytes:
		return Errorf(TooLarge, "a reference is at most %d bytes; shorten it", MaxRefBytes)
	case e.Ref != "" && !printable(e.Ref):
		return Errorf(Malformed, "a reference must be plain text")
	case len(e.Ref)+len(e.Extension) > maxNoteBytes:
		return Errorf(TooLarge, "an entry's reference and extension are at most %d bytes together", maxNoteBytes)
	case e.Extension != "" && !e.Extension.wellFormed():
		return Errorf(Malformed, "the entry's extension is garbled")
	case e.Refund.Seq > codec.MaxNumber || (e.Refund.Device == 0) != (e.Refund.Seq == 0):
		return Errorf(Malformed, "a refund must name a device and a sequence number")
	case e.GrantedAt < 0 || e.GrantedAt > codec.MaxNumber || e.GrantedAt != 0 && e.Refund.Device != 0:
		return Errorf(Malformed, "the time of the entry's grant is out of range, or is on a refund")
	}
	return nil
}

// CheckUnder is Check, and also refuses a kind of entry that a version of the rules lacks, or that this build does.
func (e *Entry) CheckUnder(rules int) error {
	if e.Extension.rules() > min(rules, NewestRules) {
		return errLaterRules
	}
	return e.Check()
}

// ShortHash names the entry without showing it.
func (e *Entry) ShortHash() ShortHash {
	var buf [96]byte
	return HashOf(AppendEntry(buf[:0], e, 0)).ShortHash()
}

func (e *Entry) noted() bool {
	return e.Ref != "" || e.Refund != SpendID{} || e.GrantedAt != 0 || e.Extension != ""
}

// walkNote is for a line of a statement, which has the rest of its entry in another form.
func (e *Entry) walkNote(c *codec.Codec) {
	if !c.Reading() {
		c.SetBuffer(e.appendNote(c.Buffer()))
	} else if c.Err() == nil {
		rest, err := e.peekNote(c.Buffer())
		c.SetBuffer(rest)
		c.Fail(err)
		c.Require(printable(e.Ref) && (e.Extension == "" || e.Extension.wellFormed()), "a spend's note is garbled")
		e.detach()
	}
}

// ParseSpend reads the name of a spend, as statements show it.
func ParseSpend(text string) (SpendID, error) {
	number, place, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(text), "#"), ":") // exports write #3:17
	device, deviceErr := strconv.ParseUint(number, 10, 32)
	seq, seqErr := strconv.ParseUint(place, 10, 63)
	if deviceErr != nil || seqErr != nil || device == 0 || seq == 0 {
		return SpendID{}, Errorf(Malformed, "%q does not name a payment; a statement shows each as DEVICE:SEQ, like 3:17", text)
	}
	return SpendID{DeviceID(device), seq}, nil
}

func (id *SpendID) walk(c *codec.Codec) {
	codec.Number(c, &id.Device)
	codec.Number(c, &id.Seq)
}

// AppendEntry encodes e, giving its time as a step from the previous entry's,
// or from 0. It and ReadEntry run for every spend, so they bypass the codec.
func AppendEntry(b []byte, e *Entry, previous int64) []byte {
	head := uint64(e.Amount) << 1
	if e.noted() {
		head |= 1
	}
	b = binary.AppendUvarint(b, head)
	b = binary.AppendVarint(b, e.Time-previous)
	b = binary.AppendUvarint(b, uint64(e.To))
	if head&1 != 0 {
		b = e.appendNote(b)
	}
	return b
}

func (e *Entry) appendNote(b []byte) []byte {
	b = appendText(b, e.Ref)
	if b = binary.AppendUvarint(b, uint64(e.Refund.Device)); e.Refund.Device != 0 {
		b = binary.AppendUvarint(b, e.Refund.Seq)
	} else {
		b = binary.AppendUvarint(b, uint64(e.GrantedAt))
	}
	return appendText(b, string(e.Extension))
}

func appendText(b []byte, text string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// peekNote reads a note into an entry that has none.
func (e *Entry) peekNote(b []byte) (rest []byte, err error) {
	if e.Ref, b, err = peekText(b, MaxRefBytes); err != nil {
		return nil, err
	}
	device, n := codec.Uvarint(b)
	number, m := codec.Uvarint(b[n:])
	if n == 0 || m == 0 || device > math.MaxUint32 || number > codec.MaxNumber {
		return nil, errBadEntry
	} else if device != 0 {
		e.Refund = SpendID{DeviceID(device), number}
	} else {
		e.GrantedAt = Time(number)
	}
	extension, rest, err := peekText(b[n+m:], maxExtensionBytes)
	if e.Extension = Extension(extension); err == nil && !e.noted() {
		return nil, errBadEntry
	}
	return rest, err
}

// peekText reads a length and that many bytes, as a string that shares b's memory.
func peekText(b []byte, most uint64) (text string, rest []byte, err error) {
	if len(b) > 0 && b[0] == 0 {
		return "", b[1:], nil
	}
	size, n := codec.Uvarint(b)
	if size > most && size <= codec.MaxNumber {
		return "", nil, errLongNote
	} else if n == 0 || size > uint64(len(b)-n) {
		return "", nil, errBadEntry
	}
	return unsafe.String(&b[n], size), b[n+int(size):], nil
}

// detach gives the entry copies of the texts that it was peeking at.
func (e *Entry) detach() {
	e.Ref, e.Extension = strings.Clone(e.Ref), Extension(strings.Clone(string(e.Extension)))
}

// ReadEntry decodes and checks the entry at the front of b, into e. On the way
// in, e.Time must be the previous entry's time, or 0.
func ReadEntry(b []byte, e *Entry) (rest []byte, err error) {
	rest, err = PeekEntry(b, e)
	if e.detach(); err != nil {
		return nil, err
	}
	return rest, e.Check()
}

// PeekEntry is ReadEntry without the Check, and allocates nothing. The entry's Ref and
// Extension share b's memory, so b must not change while they are in use.
func PeekEntry(b []byte, e *Entry) (rest []byte, err error) {
	head, n := codec.Uvarint(b)
	step, m := codec.Uvarint(b[n:])
	to, k := codec.Uvarint(b[n+m:])
	if n == 0 || m == 0 || k == 0 || step > 2*maxEntryTime || to > math.MaxUint32 {
		return nil, errBadEntry
	}
	b = b[n+m+k:]
	e.To, e.Amount, e.Ref, e.Refund, e.GrantedAt, e.Extension = AccountID(to), Amount(head>>1), "", SpendID{}, 0, ""
	e.Time += int64(step>>1) ^ -int64(step&1)
	if head&1 != 0 {
		return e.peekNote(b)
	}
	return b, nil
}

var (
	errBadEntry = unreadable(Malformed, "an entry is cut short or garbled")
	errLongNote = unreadable(TooLarge, "an entry's note is too long")
)

func (e *Entry) walk(c *codec.Codec) {
	if !c.Reading() {
		c.SetBuffer(AppendEntry(c.Buffer(), e, 0))
	} else if c.Err() == nil {
		rest, err := ReadEntry(c.Buffer(), e)
		c.SetBuffer(rest)
		c.Fail(err)
	}
}
