package qr

import (
	"slices"
	"sync"

	"github.com/makiuchi-d/gozxing/common/reedsolomon"
	"rsc.io/qr/coding"
)

// decode returns the text of a symbol, some of whose squares may be wrong.
// The encoder's plan says which bit each square holds, so reading is following it backwards.
func decode(s Symbol) (text string, ok bool) {
	format := s.format()
	plan, err := coding.NewPlan(coding.Version((s.Size-sizeOf(0))/4), format.Level, format.Mask)
	if err != nil {
		return "", false
	}
	words := make([]int, plan.DataBytes+plan.CheckBytes)
	for y, row := range plan.Pixel {
		for x, square := range row {
			if role := square.Role(); (role == coding.Data || role == coding.Check) && s.differs(x, y, square) {
				words[square.Offset()/8] |= 0x80 >> (square.Offset() % 8)
			}
		}
	}
	content, ok := correct(words, plan)
	if !ok {
		return "", false
	}
	return content.text(plan.Version)
}

func (s Symbol) differs(x, y int, planned coding.Pixel) bool {
	return s.Dark[y*s.Size+x] != byte(planned&coding.Black)
}

// formats has the smallest plan for each level of error correction and each mask.
var formats = sync.OnceValue(func() (plans []*coding.Plan) {
	for i := range 4 * 8 {
		plan, _ := coding.NewPlan(1, coding.Level(i/8), coding.Mask(i%8)) // it refuses only a wrong version
		plans = append(plans, plan)
	}
	return plans
})

// format returns the format whose squares, beside the finders, are most like the symbol's.
func (s Symbol) format() (best *coding.Plan) {
	stretch := func(i int) int { return i + i/13*(s.Size-sizeOf(1)) } // from 13 on, they are by the far finders
	fewest := len(s.Dark)
	for _, plan := range formats() {
		wrong := 0
		for i := range sizeOf(1) {
			if square := plan.Pixel[8][i]; square.Role() == coding.Format && s.differs(stretch(i), 8, square) {
				wrong++
			}
			if square := plan.Pixel[i][8]; square.Role() == coding.Format && s.differs(8, stretch(i), square) {
				wrong++
			}
		}
		if wrong < fewest {
			best, fewest = plan, wrong
		}
	}
	return best
}

// correct mends each block by its check words, and returns the blocks' content.
func correct(words []int, plan *coding.Plan) (content bits, ok bool) {
	decoder := reedsolomon.NewReedSolomonDecoder(reedsolomon.GenericGF_QR_CODE_FIELD_256)
	data, checks, checksEach := words[:plan.DataBytes], words[plan.DataBytes:], plan.CheckBytes/plan.Blocks
	for left := plan.Blocks; left > 0; left-- {
		length := len(data) / left // so the longer blocks come last
		block := slices.Concat(data[:length], checks[:checksEach])
		if decoder.Decode(block, checksEach) != nil {
			return content, false
		}
		content.words = append(content.words, block[:length]...)
		data, checks = data[length:], checks[checksEach:]
	}
	return content, true
}

// bits reads a symbol's content. Past the end it reads zeros.
type bits struct {
	words []int
	read  int
}

func (b *bits) take(n int) (value int) {
	for ; n > 0; n, b.read = n-1, b.read+1 {
		if value <<= 1; b.read/8 < len(b.words) {
			value |= b.words[b.read/8] >> (7 - b.read%8) & 1
		}
	}
	return value
}

// A mode is one way to write characters: as groups of digits in the base of its alphabet.
type mode struct {
	empty     coding.Encoding // whose size gives the width of the count of characters
	alphabet  string          // none for bytes
	groupBits []int           // by how many characters the group has
}

var modes = map[int]mode{
	1: {coding.Num(""), "0123456789", []int{0, 4, 7, 10}},
	2: {coding.Alpha(""), "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ $%*+-./:", []int{0, 6, 11}},
	4: {coding.String(""), "", []int{0, 8}},
}

// text reads segments of digits, capitals and bytes. Tallyline writes no others.
func (b *bits) text(version coding.Version) (string, bool) {
	var text []byte
	for kind := b.take(4); kind != 0; kind = b.take(4) {
		m, known := modes[kind]
		if !known {
			return "", false
		}
		for left := b.take(m.empty.Bits(version) - 4); left > 0; {
			count := min(left, len(m.groupBits)-1)
			text, left = m.append(text, b.take(m.groupBits[count]), count), left-count
		}
		if b.read > 8*len(b.words) {
			return "", false
		}
	}
	return string(text), len(text) > 0
}

func (m mode) append(text []byte, group, count int) []byte {
	if m.alphabet == "" {
		return append(text, byte(group))
	}
	if count > 1 {
		text = m.append(text, group/len(m.alphabet), count-1)
	}
	return append(text, m.alphabet[group%len(m.alphabet)])
}
