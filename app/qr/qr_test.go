package qr

import (
	"image"
	"math"
	"testing"

	"rsc.io/qr/coding"
)

func FuzzNoPictureCrashesTheReader(f *testing.F) {
	for _, text := range []string{"1", "ABC", "payto://tallyline/10000119", "é"} {
		symbol, _ := Draw(text)
		f.Add(symbol.Dark)
	}
	f.Add([]byte{})
	f.Fuzz(func(_ *testing.T, squares []byte) {
		symbol := Symbol{Size: min(int(math.Sqrt(float64(len(squares)))), 60)}
		Find(&image.Gray{Pix: squares, Stride: symbol.Size, Rect: image.Rect(0, 0, symbol.Size, symbol.Size)})
		for _, square := range squares {
			symbol.Dark = append(symbol.Dark, square&1)
		}
		Find(symbol.Image(3))
	})
}

// raw is any content at all for a symbol.
type raw struct{ coding.String }

func (r raw) Encode(b *coding.Bits, _ coding.Version) { b.Append([]byte(r.String)) }

// FuzzNoContentCrashesTheReader reaches behind the error correction, which a changed square never passes.
func FuzzNoContentCrashesTheReader(f *testing.F) {
	for mode := range byte(16) {
		f.Add([]byte{mode << 4, 0x24, 0x11, 0x41, 0x42, 0x43})
	}
	f.Fuzz(func(_ *testing.T, content []byte) {
		if symbol, err := draw(3, coding.L, []coding.Encoding{raw{coding.String(content)}}); err == nil {
			Find(symbol.Image(3))
		}
	})
}
