package protocol

import (
	"encoding/hex"
	"iter"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// An Extension is where a later version of the rules adds fields to an entry, a result or an update. Each field is a
// Tag and a value, in rising order of tag. It stays encoded, so that a build which does not know a field still
// hashes, stores and passes on the very bytes that were signed.
type Extension string

// A Tag names a field of an Extension. A reader must understand an even one, and may skip an odd one.
// It must understand all of an entry's, since the ledger confirms no entry that it does not know.
type Tag uint32

// fieldsSince lists the fields that this build knows, each with the version of the rules that brought it.
// Version 1 has none.
var fieldsSince = map[Tag]int{lettersField: 2, utf16Field: 2}

// maxExtensionBytes keeps a receipt within reach of QR codes.
const maxExtensionBytes = 4 << 10

// ErrNewer refuses what only a later build can understand.
var ErrNewer = NewerVersion.Err()

func walkField(c *codec.Codec, tag *Tag, value *[]byte) {
	codec.Number(c, tag)
	c.Bytes(value, maxExtensionBytes)
}

// With returns x with one more field, whose tag must be the highest.
func (x Extension) With(tag Tag, value []byte) Extension {
	return x + Extension(encode(func(c *codec.Codec) { walkField(c, &tag, &value) }))
}

// Fields yields each field's tag and value.
func (x Extension) Fields() iter.Seq2[Tag, []byte] {
	return func(yield func(Tag, []byte) bool) {
		for c := codec.Reader([]byte(x)); len(c.Buffer()) > 0; {
			var tag Tag
			var value []byte
			if walkField(c, &tag, &value); c.Err() != nil || !yield(tag, value) {
				return
			}
		}
	}
}

// wellFormed reports whether x is whole fields, whose tags rise from 1 or more.
func (x Extension) wellFormed() bool {
	size, previous := 0, Tag(0)
	for tag, value := range x.Fields() {
		if tag <= previous {
			return false
		}
		size, previous = size+len(Extension("").With(tag, value)), tag
	}
	return size == len(x)
}

// Understood refuses an extension with a field that this build must understand, and does not.
func (x Extension) Understood() error {
	for tag := range x.Fields() {
		if tag%2 == 0 && fieldsSince[tag] == 0 {
			return ErrNewer
		}
	}
	return nil
}

// rules returns the first version of the rules that has every field of x. If this
// build does not know one of them, that is at least the version after its own newest.
func (x Extension) rules() (version int) {
	for tag := range x.Fields() {
		since, known := fieldsSince[tag]
		if !known {
			since = NewestRules + 1
		}
		version = max(version, since)
	}
	return version
}

func (x *Extension) walk(c *codec.Codec) {
	b := []byte(*x)
	if c.Bytes(&b, maxExtensionBytes); c.Reading() && len(b) > 0 {
		*x = Extension(b)
		c.Require(x.wellFormed(), "an extension's fields are garbled or out of order")
	}
}

// In JSON an extension is hexadecimal.

func (x Extension) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(x)), nil }

func (x *Extension) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	*x = Extension(b)
	return err
}
