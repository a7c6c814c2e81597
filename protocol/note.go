package protocol

import (
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"
)

// A till of release 1.0.0 cannot read an entry with more than maxNoteBytes of notes, and UTF-8 takes up to three bytes
// for a letter. So a note that is too long for a reference goes into the entry's extension in one of two denser forms.
const (
	// lettersField takes one byte for each letter of any one alphabet.
	lettersField Tag = 2
	// utf16Field takes two for each, and is for the scripts that have thousands.
	utf16Field Tag = 4
)

// LongNote returns the extension that holds a note. Whether it fits is for Entry.Check to say.
func LongNote(note string) Extension {
	var wide []byte
	for _, unit := range utf16.Encode([]rune(note)) {
		wide = binary.BigEndian.AppendUint16(wide, unit)
	}
	if narrow := encodeLetters(note); len(narrow) <= len(wide) {
		return Extension("").With(lettersField, narrow)
	}
	return Extension("").With(utf16Field, wide)
}

// encodeLetters writes ASCII as it is. Any other letter below U+2000 takes two bytes, the first of which is below
// the space, and then the 128 code points of its block take one each. All others follow the byte 0x7f.
func encodeLetters(note string) (b []byte) {
	block := rune(0x80)
	for _, r := range note {
		switch {
		case ' ' <= r && r < 0x7f:
			b = append(b, byte(r))
		case r&^0x7f == block:
			b = append(b, byte(r)|0x80)
		case r < 0x2000:
			b, block = append(b, byte(r>>8), byte(r)), r&^0x7f
		default:
			b = binary.AppendUvarint(append(b, 0x7f), uint64(r))
		}
	}
	return b
}

func decodeLetters(b []byte) (note []rune) {
	for block := rune(0x80); len(b) > 0; {
		r, size := rune(b[0]), 1
		switch {
		case r >= 0x80:
			r = block | r&0x7f
		case r == 0x7f:
			point, n := binary.Uvarint(b[1:])
			r, size = rune(min(point, utf8.MaxRune+1)), 1+max(n, 0)
		case r < ' ' && len(b) > 1:
			r, size = r<<8|rune(b[1]), 2
			block = r &^ 0x7f
		}
		note, b = append(note, r), b[size:]
	}
	return note
}

func decodeUTF16(b []byte) []rune {
	units := make([]uint16, len(b)/2)
	for i := range units {
		units[i] = binary.BigEndian.Uint16(b[2*i:])
	}
	return utf16.Decode(units)
}

// spell puts any long note in front of a reference, and returns the rest of the extension. The ledger confirms
// a note without reading it, so whatever a reference could not hold is replaced here.
func spell(ref string, x Extension) (text string, rest Extension) {
	var note []rune
	for tag, value := range x.Fields() {
		switch tag {
		case lettersField:
			note = append(note, decodeLetters(value)...)
		case utf16Field:
			note = append(note, decodeUTF16(value)...)
		default:
			rest = rest.With(tag, value)
		}
	}
	if len(note) == 0 {
		return ref, x
	}
	for i, r := range note {
		if !printable(string(r)) {
			note[i] = utf8.RuneError
		}
	}
	if ref == "" {
		return string(note), rest
	}
	return string(note) + " " + ref, rest
}

// Spelt returns the entry as it is shown to people, with any long note at the front of its Ref. It is not the entry that was signed.
func (e Entry) Spelt() Entry {
	if e.Extension != "" {
		e.Ref, e.Extension = spell(e.Ref, e.Extension)
	}
	return e
}

// Spelt is as for an Entry.
func (l Line) Spelt() Line {
	if l.Extension != "" {
		l.Ref, l.Extension = spell(l.Ref, l.Extension)
	}
	return l
}

// PlainText reports whether a text has nothing that a reference or a note may not have.
func PlainText(text string) bool { return printable(text) }
