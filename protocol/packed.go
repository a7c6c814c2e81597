package protocol

import (
	"cmp"
	"encoding/binary"
	"math"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A sync's entries go to every node and stay in the archive, and most of their bytes are a grant's time, repeated,
// or a till's reference, in letters. From version 2 of the rules a device sends them packed, at under half the size.
// The hash chain, receipts and statements are of the plain entries, so nothing else knows. See journal/smaller-entries.md.

// A shape says what a packed entry's note has. An entry is packed in the first shape that fits it.
type shape uint64

const (
	noNote       shape = iota
	sameGrant          // only the GrantedAt of the last entry that had one
	textAndGrant       // that, and a reference
	wholeBill          // only a single invoice's reference, in which the entry's own amount is due
	openBill           // the same, with no amount
	printedCode        // only a reference that ends in a till's name
	anyNote
)

const shapeBits = 3

// A packing is what the entries so far let the next one leave out.
type packing struct {
	granted Time
	date    int64 // in the last invoice's word
}

// A tillRef is a reference that names a till, taken apart.
type tillRef struct {
	till uint64
	text string // before the name, on a printed code
	date int64  // the high bits of an invoice's word
	low  uint64 // its random bits, and above them the till's tag
}

const (
	wordAlphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	tagAlphabet  = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"

	wordDigits, wordRandomBits = 9, 30
	tagDigits, tagBits         = 3, 15
	wordLimit                  = 62 * 62 * 62 * 62 * 62 * 62 * 62 * 62 * 62
	wordLowBytes               = (wordRandomBits + tagBits + 7) / 8
)

// digitsOf reads a number. It is negative if a digit is not of the alphabet.
func digitsOf(text, alphabet string) (n int64) {
	for i := range len(text) {
		digit := strings.IndexByte(alphabet, text[i])
		if digit < 0 {
			return -1
		}
		n = n*int64(len(alphabet)) + int64(digit)
	}
	return n
}

// tillNumber is 0 unless the text is just as appendBill would write it.
func tillNumber(text string) uint64 {
	if n := digitsOf(text, wordAlphabet[:10]); 0 < n && n <= math.MaxUint32 && len(text) <= 10 && text[0] != '0' {
		return uint64(n)
	}
	return 0
}

// appendBill writes a single invoice's reference, like till-7-eKq3x9TbwB7K/12.50.
func (r *tillRef) appendBill(b []byte, due Amount) []byte {
	b = append(strconv.AppendUint(append(b, "till-"...), r.till, 10), "-000000000AAA"...)
	word := b[len(b)-wordDigits-tagDigits:]
	n, tag := uint64(r.date)<<wordRandomBits|r.low&(1<<wordRandomBits-1), r.low>>wordRandomBits
	for i := wordDigits - 1; i >= 0; i-- {
		word[i], n = wordAlphabet[n%62], n/62
	}
	word[wordDigits], word[wordDigits+1], word[wordDigits+2] = tagAlphabet[tag>>10&31], tagAlphabet[tag>>5&31], tagAlphabet[tag&31]
	if due > 0 {
		b = append(strconv.AppendUint(append(b, '/'), uint64(due)/100, 10), '.', '0'+byte(due%100/10), '0'+byte(due%10))
	}
	return b
}

// shapeOf also takes apart a reference that names a till.
func (p *packing) shapeOf(e *Entry) (shape, tillRef) {
	switch {
	case !e.noted():
		return noNote, tillRef{}
	case e.Refund.Device != 0 || e.Extension != "" || e.GrantedAt != 0 && e.GrantedAt != p.granted:
		return anyNote, tillRef{}
	case e.Ref == "":
		return sameGrant, tillRef{}
	case e.GrantedAt != 0:
		return textAndGrant, tillRef{}
	}
	if number, word, _ := strings.Cut(strings.TrimPrefix(e.Ref, "till-"), "-"); len(word) >= wordDigits+tagDigits {
		n, tag := digitsOf(word[:wordDigits], wordAlphabet), digitsOf(word[wordDigits:][:tagDigits], tagAlphabet)
		r := tillRef{till: tillNumber(number), date: n >> wordRandomBits, low: uint64(tag<<wordRandomBits | n&(1<<wordRandomBits-1))}
		var room [2 * MaxRefBytes]byte
		switch {
		case r.till == 0 || n < 0 || tag < 0:
		case string(r.appendBill(room[:0], e.Amount)) == e.Ref:
			return wholeBill, r
		case string(r.appendBill(room[:0], 0)) == e.Ref:
			return openBill, r
		}
	}
	if at := strings.LastIndex(e.Ref, "@till"); at >= 0 {
		if till := tillNumber(e.Ref[at+len("@till"):]); till != 0 {
			return printedCode, tillRef{till: till, text: e.Ref[:at]}
		}
	}
	return anyNote, tillRef{}
}

// packEntries packs a segment's Data, as far as that can be read.
func packEntries(plain []byte) (b []byte) {
	var p packing
	var e Entry
	for b = make([]byte, 0, len(plain)/2); len(plain) > 0; {
		previous, err := e.Time, error(nil)
		if plain, err = PeekEntry(plain, &e); err != nil {
			break
		}
		shape, ref := p.shapeOf(&e)
		b = binary.AppendUvarint(b, uint64(e.Amount)<<shapeBits|uint64(shape))
		b = binary.AppendUvarint(binary.AppendVarint(b, e.Time-previous), uint64(e.To))
		switch shape {
		case textAndGrant:
			b = appendText(b, e.Ref)
		case wholeBill, openBill:
			b, p.date = binary.AppendVarint(binary.AppendUvarint(b, ref.till), ref.date-p.date), ref.date
			b = binary.LittleEndian.AppendUint64(b, ref.low)[:len(b)+wordLowBytes]
		case printedCode:
			b = appendText(binary.AppendUvarint(b, ref.till), ref.text)
		case anyNote:
			if b = e.appendNote(b); e.GrantedAt != 0 {
				p.granted = e.GrantedAt
			}
		}
	}
	return b
}

// UnpackedSize is enough for UnpackEntries, unless the entries are unusual.
func UnpackedSize(packed []byte, count int) int { return 2*len(packed) + 6*min(count, len(packed)) }

// UnpackEntries appends to plain the Data of a segment of count entries that was packed. It leaves Entry.Check to the caller.
func UnpackEntries(plain, packed []byte, count int) (_ []byte, err error) {
	var p packing
	for range count {
		head, n := codec.Uvarint(packed)
		step, m := codec.Uvarint(packed[n:])
		to, k := codec.Uvarint(packed[n+m:])
		if n == 0 || m == 0 || k == 0 || step > 2*maxEntryTime || to > math.MaxUint32 {
			return nil, errBadEntry
		}
		amount, shape := head>>shapeBits, shape(head&(1<<shapeBits-1))
		plain = append(binary.AppendUvarint(plain, amount<<1|min(uint64(shape), 1)), packed[n:n+m+k]...)
		if plain, packed, err = p.unpackNote(plain, packed[n+m+k:], shape, Amount(amount)); err != nil {
			return nil, err
		}
	}
	if len(packed) > 0 {
		return nil, errMoreEntries
	}
	return plain, nil
}

// unpackNote moves a note from the front of b to the end of plain.
func (p *packing) unpackNote(plain, b []byte, s shape, amount Amount) (_, rest []byte, err error) {
	var e Entry
	switch s {
	case noNote:
		return plain, b, nil
	case textAndGrant:
		if e.Ref, b, err = peekText(b, MaxRefBytes); e.Ref == "" {
			break
		}
		fallthrough
	case sameGrant:
		if e.GrantedAt = p.granted; p.granted != 0 {
			return e.appendNote(plain), b, nil
		}
	case wholeBill, openBill, printedCode:
		start := len(plain)
		if plain, b, err = p.unpackTillRef(append(plain, 0), b, s, amount); err == nil && len(plain)-start-1 <= MaxRefBytes {
			plain[start] = byte(len(plain) - start - 1)
			return append(plain, 0, 0, 0), b, nil // no refund, grant or extension
		}
	case anyNote:
		b, err = e.peekNote(b)
		e.Amount = amount
		if fitting, _ := p.shapeOf(&e); err == nil && fitting == anyNote {
			if e.GrantedAt != 0 {
				p.granted = e.GrantedAt
			}
			return e.appendNote(plain), b, nil
		}
	}
	return nil, nil, cmp.Or(err, errBadEntry)
}

func (p *packing) unpackTillRef(plain, b []byte, s shape, amount Amount) (_, rest []byte, err error) {
	till, n := codec.Uvarint(b)
	if b = b[n:]; till == 0 || till > math.MaxUint32 {
		return nil, nil, errBadEntry
	} else if s == printedCode {
		text, rest, err := peekText(b, MaxRefBytes)
		return strconv.AppendUint(append(append(plain, text...), "@till"...), till, 10), rest, err
	}
	step, n := codec.Uvarint(b)
	if b = b[n:]; n == 0 || len(b) < wordLowBytes || amount == 0 {
		return nil, nil, errBadEntry
	}
	var low [8]byte
	copy(low[:], b[:wordLowBytes])
	p.date += int64(step>>1) ^ -int64(step&1)
	r := tillRef{till: till, date: p.date, low: binary.LittleEndian.Uint64(low[:])}
	if uint64(r.date) > wordLimit>>wordRandomBits || uint64(r.date)<<wordRandomBits|r.low&(1<<wordRandomBits-1) >= wordLimit || r.low>>(wordRandomBits+tagBits) != 0 {
		return nil, nil, errBadEntry
	} else if s == openBill {
		amount = 0
	}
	return r.appendBill(plain, amount), b[wordLowBytes:], nil
}

// walkPacked is walk for a packed sync.
func (s *Segment) walkPacked(c *codec.Codec) {
	var packed []byte
	if s.walkPlace(c); !c.Reading() {
		packed = packEntries(s.Data)
	}
	if c.Bytes(&packed, MaxCommandBytes); c.Reading() && c.Err() == nil {
		plain, err := UnpackEntries(make([]byte, 0, UnpackedSize(packed, s.Count)), packed, s.Count)
		s.Data, s.Packed = plain, packed
		c.Fail(err)
	}
}
