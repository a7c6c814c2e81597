package qr

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"rsc.io/qr/coding"
)

// FrameTime is how long a screen shows each frame. A camera that takes 30 pictures
// a second then gets at least one of each that is not torn between two frames.
const FrameTime = time.Second / 12

const (
	// A text up to maxPlain bytes is its own frame, so that any scanner reads it.
	maxPlain = 330
	// A frame's part of the text is small, for a cheap camera at arm's length. It
	// grows to largePart only where there would be more than fewFrames.
	smallPart, largePart, fewFrames = 252, 406, 32
	// A request for payment is one frame up to this size, so that a screenshot of it can be paid.
	maxRequest, requestPrefix = 700, "payto:"
	// maxParts bounds what a stranger's screen can make us keep and work out.
	maxParts = 160

	framePrefix = "TL"
	headerSize  = 7 // the frame's number, and the whole's length and checksum
)

// A Fountain makes the frames of a text. Any Needed of them give the text back, so no one frame matters.
//
// It is a Reed-Solomon code. The text's parts are the values of a polynomial at 0, 1, 2 and so on,
// and frame n is its value at n. The field has 256 elements, so the frames then come round again.
type Fountain struct {
	Needed int

	plain string
	whole whole
	parts []point
}

// whole names a packed text.
type whole struct {
	Length uint16
	Sum    uint32
}

// A point is the polynomial's value at x, for each byte of a part.
type point struct {
	x byte
	y []byte
}

// Room is how many bytes frames can carry, once a text's base64 is decoded.
const Room = maxParts * largePart

// Fits reports whether frames can carry a text.
func Fits(text string) bool { return len(text) <= maxPlain || len(pack(text)) <= Room }

// NewFountain prepares a text to be shown.
func NewFountain(text string) (*Fountain, error) {
	if len(text) <= maxPlain {
		return &Fountain{Needed: 1, plain: text}, nil
	}
	packed := pack(text)
	count := divideUp(len(packed), min(max(len(packed)/fewFrames, smallPart), largePart))
	if strings.HasPrefix(text, requestPrefix) && len(packed) <= maxRequest {
		count = 1
	} else if count > maxParts {
		return nil, fmt.Errorf("a text of %d bytes is too long for QR codes", len(text))
	}
	size := divideUp(len(packed), count*groupBytes) * groupBytes
	f := &Fountain{Needed: divideUp(len(packed), size), whole: whole{uint16(len(packed)), crc32.ChecksumIEEE(packed)}}
	packed = append(packed, make([]byte, size)...)
	for i := range f.Needed {
		f.parts = append(f.parts, point{byte(i), packed[i*size:][:size]})
	}
	return f, nil
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// Frame returns frame n, for any n from 0 up.
func (f *Fountain) Frame(n int) string {
	if f.parts == nil {
		return f.plain
	}
	frame := binary.BigEndian.AppendUint16([]byte{byte(n)}, f.whole.Length)
	frame = binary.BigEndian.AppendUint32(frame, f.whole.Sum)
	return framePrefix + toDigits(append(frame, interpolate(f.parts, byte(n))...))
}

// interpolate returns the value at x of the polynomial through the points, by Lagrange's formula.
func interpolate(points []point, x byte) []byte {
	field, value := coding.Field, make([]byte, len(points[0].y))
	for _, p := range points {
		weight := byte(1)
		for _, other := range points {
			if other.x != p.x {
				weight = field.Mul(weight, field.Mul(x^other.x, field.Inv(p.x^other.x)))
			}
		}
		for i := 0; i < len(value) && weight != 0; i++ {
			value[i] ^= field.Mul(weight, p.y[i])
		}
	}
	return value
}

// Progress says how much of a text has been seen. Text is set once Have is Of.
type Progress struct {
	Have int    `json:"have"`
	Of   int    `json:"of"`
	Text string `json:"text,omitempty"`
}

// A Collector puts a text together from any of its frames. A frame of another text starts it afresh.
type Collector struct {
	whole  whole
	points []point
}

// Add takes what one QR code said.
func (c *Collector) Add(frame string) Progress {
	whole, p, framed := parseFrame(frame)
	if !framed {
		return Progress{Have: 1, Of: 1, Text: frame}
	}
	if whole != c.whole || len(p.y) != len(c.points[0].y) {
		*c = Collector{whole: whole}
	}
	if !slices.ContainsFunc(c.points, func(known point) bool { return known.x == p.x }) {
		c.points = append(c.points, p)
	}
	needed := divideUp(int(whole.Length), len(p.y))
	if len(c.points) < needed {
		return Progress{Have: len(c.points), Of: needed}
	}
	var packed []byte
	for x := range needed {
		packed = append(packed, interpolate(c.points, byte(x))...)
	}
	*c = Collector{}
	if packed = packed[:whole.Length]; crc32.ChecksumIEEE(packed) != whole.Sum {
		return Progress{Of: needed} // one of the frames was false, so collect others
	}
	return Progress{Have: needed, Of: needed, Text: unpack(packed)}
}

// SameText reports whether two QR codes say the same, or are frames of one text.
func SameText(a, b string) bool {
	one, _, framed := parseFrame(a)
	other, _, both := parseFrame(b)
	return a == b || framed && both && one == other
}

func parseFrame(frame string) (w whole, p point, ok bool) {
	digits, ok := strings.CutPrefix(frame, framePrefix)
	b := fromDigits(digits)
	if !ok || len(b) <= headerSize {
		return w, p, false
	}
	w, p = whole{binary.BigEndian.Uint16(b[1:]), binary.BigEndian.Uint32(b[3:])}, point{b[0], b[headerSize:]}
	return w, p, w.Length > 2 && int(w.Length) <= maxParts*len(p.y)
}

// pack undoes the base64 with which a long text ends. It gives the length of the rest, the rest, and the bytes.
func pack(text string) []byte {
	head := len(strings.TrimRight(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"))
	head += (len(text) - head) % 4
	packed := append(binary.BigEndian.AppendUint16(nil, uint16(head)), text[:head]...)
	packed, _ = base64.RawURLEncoding.AppendDecode(packed, []byte(text[head:])) // whole groups of its alphabet always decode
	return packed
}

func unpack(packed []byte) string {
	head := min(2+int(binary.BigEndian.Uint16(packed)), len(packed))
	return string(packed[2:head]) + base64.RawURLEncoding.EncodeToString(packed[head:])
}

// A browser's own detector gives only text, and digits are the text that a QR code holds with least waste: 1%.
const groupBytes, groupDigits = 7, 17

func toDigits(b []byte) string {
	var digits []byte
	for group := range slices.Chunk(b, groupBytes) {
		digits = fmt.Appendf(digits, "%0*d", groupDigits, binary.BigEndian.Uint64(append([]byte{0}, group...)))
	}
	return string(digits)
}

// fromDigits returns nil for anything that toDigits does not write.
func fromDigits(digits string) (b []byte) {
	for group := range slices.Chunk([]byte(digits), groupDigits) {
		n, err := strconv.ParseUint(string(group), 10, 8*groupBytes)
		if err != nil || len(group) != groupDigits {
			return nil
		}
		b = append(b, binary.BigEndian.AppendUint64(nil, n)[1:]...)
	}
	return b
}
