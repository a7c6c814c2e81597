package protocol

import (
	"encoding/binary"
	"strings"
	"unicode"
	"unicode/utf8"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// This file adds the protocol's own kinds of field, and its codes of refusal, to package codec.

func encode(walk func(*codec.Codec)) []byte { return codec.Append(make([]byte, 0, 128), walk) }

func decode(b []byte, walk func(*codec.Codec)) error { return withCode(codec.Decode(b, walk)) }

// decodeAs decodes a whole T.
func decodeAs[T any](b []byte, walk func(*T, *codec.Codec)) (*T, error) {
	v := new(T)
	if err := decode(b, func(c *codec.Codec) { walk(v, c) }); err != nil {
		return nil, err
	}
	return v, nil
}

// withCode turns an error of the codec into a refusal.
func withCode(err error) error {
	switch e, ok := err.(*codec.Error); {
	case !ok:
		return err
	case e.TooLarge:
		return unreadable(TooLarge, e.Why)
	default:
		return unreadable(Malformed, e.Why)
	}
}

func unreadable(code Code, why string) error {
	return &Error{Code: code, Message: "cannot read the message: " + why}
}

// refuseUnless is c.Require, with another code than Malformed.
func refuseUnless(c *codec.Codec, ok bool, code Code, why string) {
	if !ok && c.Reading() {
		c.Fail(unreadable(code, why))
	}
}

// requireKnown refuses what may be a later version's. It does nothing when writing.
func requireKnown(c *codec.Codec, known bool) {
	if !known && c.Reading() {
		c.Fail(ErrNewer)
	}
}

func walkAmount(c *codec.Codec, a *Amount) {
	codec.Number(c, a)
	refuseUnless(c, *a <= MaxAmount, BadAmount, "an amount is too large")
}

func walkText(c *codec.Codec, s *string, most int) {
	if !c.Reading() {
		c.Length(len(*s), most)
		c.SetBuffer(append(c.Buffer(), *s...))
		return
	}
	var b []byte
	if c.Bytes(&b, most); len(b) > 0 {
		*s = string(b)
	}
	c.Require(printable(*s), "a text has control characters or is not UTF-8")
}

// printable keeps out of names and references what could hijack a terminal.
func printable(s string) bool {
	// Every reference passes here, and nearly all are ASCII. A byte from the space to the tilde keeps its top bit clear in all three terms.
	const each = 0x0101010101010101
	for ; len(s) >= 8; s = s[8:] {
		if eight := binary.LittleEndian.Uint64([]byte(s[:8])); (eight|(eight+each)|(eight-' '*each))&(0x80*each) != 0 {
			break
		}
	}
	for len(s) > 0 && ' ' <= s[0] && s[0] <= '~' {
		s = s[1:]
	}
	return s == "" || utf8.ValidString(s) && !strings.ContainsFunc(s, func(r rune) bool {
		return unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r)
	})
}

func walkVersion(c *codec.Codec) {
	v := Version
	codec.Number(c, &v)
	requireKnown(c, v <= Version)
	c.Require(v > 0, "it has no version")
}

// A purpose says what a signature or a hash is for.
type purpose string

// tagged returns the bytes that are signed or hashed: the version, the
// purpose, the ledger's id, and the fields that walk lists.
func (p purpose) tagged(ledger Hash, walk func(*codec.Codec)) []byte {
	tag := append(append(append(make([]byte, 0, 256), "tallyline/1/"...), p...), 0)
	return codec.Append(append(tag, ledger[:]...), walk)
}

// walkFlags walks a number that has 1 for the first flag, 2 for the second, 4 for the third, and so on.
func walkFlags(c *codec.Codec, flags ...*bool) {
	var n uint8
	for i, set := range flags {
		if *set {
			n |= 1 << i
		}
	}
	codec.Number(c, &n)
	if c.Require(n>>len(flags) == 0, "a flag is unknown"); c.Reading() {
		for i, set := range flags {
			*set = n>>i&1 != 0
		}
	}
}
