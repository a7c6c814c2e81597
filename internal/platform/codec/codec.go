// Package codec writes and reads Tallyline's binary formats.
//
// Each type lists its fields once, in a walk function that serves both ways, so
// an encoder and its decoder cannot drift apart. Writing never touches the value.
// Reading checks every bound, and keeps the first error.
package codec

import (
	"bytes"
	"encoding/binary"
)

// A Codec either writes to a buffer or reads from one.
type Codec struct {
	buf     []byte
	reading bool
	err     error
}

// An Error says why some input cannot be read.
type Error struct {
	Why      string
	TooLarge bool // a length is over its bound; otherwise the input is malformed
}

func (e *Error) Error() string { return e.Why }

// Writer returns a Codec that appends to b.
func Writer(b []byte) *Codec { return &Codec{buf: b} }

// Reader returns a Codec that reads from the front of b.
func Reader(b []byte) *Codec { return &Codec{buf: b, reading: true} }

// Append adds to b what walk lists.
func Append(b []byte, walk func(*Codec)) []byte {
	c := Writer(b)
	walk(c)
	return c.buf
}

// Decode reads what walk lists, which must be all of b.
func Decode(b []byte, walk func(*Codec)) error {
	c := Reader(b)
	walk(c)
	c.Require(len(c.buf) == 0, "there are bytes after the end")
	return c.err
}

// Reading reports whether c reads.
func (c *Codec) Reading() bool { return c.reading }

// Buffer returns what has been written, or what is still to be read.
func (c *Codec) Buffer() []byte { return c.buf }

// SetBuffer replaces that, for a caller that moves the bytes itself.
func (c *Codec) SetBuffer(b []byte) {
	if c.err == nil {
		c.buf = b
	}
}

// Err returns the first error.
func (c *Codec) Err() error { return c.err }

// Fail keeps err if it is the first, after which there is nothing left to read. It returns the first error.
func (c *Codec) Fail(err error) error {
	if err != nil && c.err == nil {
		c.err, c.buf = err, nil
	}
	return c.err
}

// Require refuses the input unless ok. It does nothing when writing.
func (c *Codec) Require(ok bool, why string) {
	if !ok && c.reading && c.err == nil {
		c.err, c.buf = &Error{Why: why}, nil
	}
}

func (c *Codec) take(n int) []byte {
	c.Require(0 <= n && n <= len(c.buf), "it is cut short")
	if c.err != nil {
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

// Fixed walks bytes whose number both sides know.
func (c *Codec) Fixed(b []byte) {
	if c.reading {
		copy(b, c.take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// Struct walks what v points to, big-endian, as encoding/binary does. Its size must be fixed.
func (c *Codec) Struct(v any) {
	if c.reading {
		n, err := binary.Decode(c.buf, binary.BigEndian, v)
		c.Require(err == nil, "it is cut short")
		c.take(n)
		return
	}
	var err error
	if c.buf, err = binary.Append(c.buf, binary.BigEndian, v); err != nil {
		panic(err) // only for a type with no fixed size
	}
}

// Uvarint reads a number in its shortest form; n is 0 if there is none.
func Uvarint(b []byte) (v uint64, n int) {
	// Most numbers are short, and each spend has three.
	if len(b) >= 3 {
		switch x, y, z := uint64(b[0]), uint64(b[1]), uint64(b[2]); {
		case x < 0x80:
			return x, 1
		case 0 < y && y < 0x80:
			return x&0x7f | y<<7, 2
		case y >= 0x80 && 0 < z && z < 0x80:
			return x&0x7f | y&0x7f<<7 | z<<14, 3
		}
	}
	v, n = binary.Uvarint(b)
	if n <= 0 || n > 1 && b[n-1] == 0 {
		return 0, 0
	}
	return v, n
}

func (c *Codec) uvarint() uint64 {
	u, n := Uvarint(c.buf)
	c.Require(n > 0, "a number is cut short or padded")
	c.buf = c.buf[n:]
	return u
}

func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// MaxNumber leaves room to add any two numbers that were read.
const MaxNumber = 1<<62 - 1

// An Integer is a type that a number can be read into.
type Integer interface {
	~uint8 | ~uint32 | ~uint64 | ~int | ~int64
}

// Number walks an integer from 0 to MaxNumber.
func Number[T Integer](c *Codec, v *T) {
	if c.reading {
		setInRange(c, v, c.uvarint())
	} else {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
	}
}

// Step walks such a number as its distance from another: twice that if it is no less, or else twice that less one.
func Step[T Integer](c *Codec, v *T, from T) {
	if c.reading {
		setInRange(c, v, uint64(int64(from)+unzigzag(c.uvarint())))
	} else {
		c.buf = binary.AppendVarint(c.buf, int64(*v)-int64(from))
	}
}

func setInRange[T Integer](c *Codec, v *T, u uint64) {
	if c.Require(u <= MaxNumber && T(u) >= 0 && uint64(T(u)) == u, "a number is out of range"); c.err == nil {
		*v = T(u)
	}
}

// Signed walks integers of either sign. It checks no range, so it is for a program's own files.
func Signed[T Integer](c *Codec, values ...*T) {
	for _, v := range values {
		if c.reading {
			*v = T(unzigzag(c.uvarint()))
		} else {
			c.buf = binary.AppendVarint(c.buf, int64(*v))
		}
	}
}

// Flag walks a 0 or a 1.
func (c *Codec) Flag(b *bool) {
	var n uint8
	if *b {
		n = 1
	}
	Number(c, &n)
	c.Require(n <= 1, "a flag is neither 0 nor 1")
	if c.reading {
		*b = n == 1
	}
}

// Flags walks up to eight flags as one Signed number, the first in its lowest bit.
func (c *Codec) Flags(flags ...*bool) {
	var set uint8
	for i, f := range flags {
		if *f {
			set |= 1 << i
		}
	}
	if Signed(c, &set); c.reading {
		for i, f := range flags {
			*f = set>>i&1 == 1
		}
	}
}

// Length walks the length of something whose items take a byte or more each,
// so that a short message cannot make its reader allocate much.
func (c *Codec) Length(n, most int) int {
	if Number(c, &n); c.reading && n > most {
		c.Fail(&Error{Why: "a part of it is too long", TooLarge: true})
	}
	c.Require(n <= len(c.buf), "it is cut short")
	if c.err != nil {
		return 0
	}
	return n
}

// Bytes walks a length and that many bytes. What it reads points into the input.
func (c *Codec) Bytes(b *[]byte, most int) {
	if n := c.Length(len(*b), most); !c.reading {
		c.buf = append(c.buf, *b...)
	} else if n > 0 {
		*b = c.take(n)
	}
}

// Blob walks a Signed length and that many bytes. What it reads is a copy.
func Blob[T ~string | ~[]byte](c *Codec, b *T) {
	n := len(*b)
	if Signed(c, &n); c.reading {
		*b = T(bytes.Clone(c.take(n)))
	} else {
		c.buf = append(c.buf, *b...)
	}
}

// List walks a length and that many items.
func List[T any](c *Codec, items *[]T, most int, walk func(*T, *Codec)) {
	if n := c.Length(len(*items), most); c.reading && n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		walk(&(*items)[i], c)
	}
}

// Optional walks a flag, and the value if there is one.
func Optional[T any](c *Codec, p **T, walk func(*T, *Codec)) {
	present := *p != nil
	c.Flag(&present)
	if present {
		if c.reading {
			*p = new(T)
		}
		walk(*p, c)
	}
}

// Pack encodes byte strings, each after its length, with nothing to say how many there are.
func Pack(parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += binary.MaxVarintLen32 + len(part)
	}
	c := Writer(make([]byte, 0, size))
	for _, part := range parts {
		c.Bytes(&part, len(part))
	}
	return c.buf
}

// Unpack undoes Pack. The parts point into packed. Their number is bounded,
// or a message of empty ones would take many times its size in memory.
func Unpack(packed []byte, most int) (parts [][]byte, err error) {
	c := Reader(packed)
	for len(c.buf) > 0 {
		c.Require(len(parts) < most, "it has too many parts")
		parts = append(parts, c.take(c.Length(0, len(packed))))
	}
	if c.err != nil {
		return nil, c.err
	}
	return parts, nil
}
