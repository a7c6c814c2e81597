// Package qr carries text from one screen to another as QR codes, in several frames when one would be too dense to scan.
package qr

import (
	"fmt"
	"image"
	"strings"

	"rsc.io/qr/coding"
)

// A Symbol is one QR code, without its margin.
type Symbol struct {
	Size int `json:"size"`
	// Dark has a byte for each square, row by row: 1 for dark, 0 for light.
	Dark []byte `json:"dark"`
}

// Draw makes the smallest symbol that holds a text. A fountain's other frames make up for one that cannot be
// read, so its room goes to larger squares. Any other text may be printed and creased, and gets more error correction.
func Draw(frame string) (Symbol, error) {
	level, content := coding.M, []coding.Encoding{coding.String(frame)}
	if digits, framed := strings.CutPrefix(frame, framePrefix); framed && coding.Num(digits).Check() == nil {
		level, content = coding.L, []coding.Encoding{coding.Alpha(framePrefix), coding.Num(digits)}
	}
	for version := coding.Version(coding.MinVersion); version <= coding.MaxVersion; version++ {
		bits := 0
		for _, segment := range content {
			bits += segment.Bits(version)
		}
		if bits <= 8*version.DataBytes(level) {
			return draw(version, level, content)
		}
	}
	return Symbol{}, fmt.Errorf("a text of %d bytes is too long for one QR code", len(frame))
}

func draw(version coding.Version, level coding.Level, content []coding.Encoding) (Symbol, error) {
	plan, err := coding.NewPlan(version, level, 0)
	if err != nil {
		return Symbol{}, err
	}
	code, err := plan.Encode(content...)
	if err != nil {
		return Symbol{}, err
	}
	symbol := Symbol{Size: code.Size, Dark: make([]byte, code.Size*code.Size)}
	for i := range symbol.Dark {
		if code.Black(i%code.Size, i/code.Size) {
			symbol.Dark[i] = 1
		}
	}
	return symbol, nil
}

// Find returns what the QR code in a picture says, if there is one that can be read.
func Find(picture *image.Gray) (text string, found bool) {
	v := newView(picture)
	finders := v.finders(nil, max(2, min(v.width, v.height)/cell/20))
	if len(finders) == 1 || len(finders) == 2 {
		finders = v.finders(finders, 1) // the others may be under glare, where only the nearest cells tell dark from light
	}
	for _, corners := range likelyCorners(finders) {
		if g, plausible := v.fitGrid(corners); plausible {
			if text, found = decode(v.sample(g)); found {
				return text, true
			}
		}
	}
	return "", false
}

// FindEitherWay is Find for a code that may also be white on black, as a dark theme shows it. It takes twice as long to find nothing.
func FindEitherWay(picture *image.Gray) (text string, found bool) {
	if text, found = Find(picture); found {
		return text, true
	}
	negative := &image.Gray{Pix: make([]byte, len(picture.Pix)), Stride: picture.Stride, Rect: picture.Rect}
	for i, grey := range picture.Pix {
		negative.Pix[i] = ^grey
	}
	return Find(negative)
}

// Margin is how many light squares scanners need around a symbol.
const Margin = 4

// Image draws the symbol with its margin, each square being scale pixels wide.
func (s Symbol) Image(scale int) *image.Gray {
	side := (s.Size + 2*Margin) * scale
	picture := image.NewGray(image.Rect(0, 0, side, side))
	for i := range picture.Pix {
		x, y := i%side/scale-Margin, i/side/scale-Margin
		if min(x, y) < 0 || max(x, y) >= s.Size || s.Dark[y*s.Size+x] == 0 {
			picture.Pix[i] = 0xff
		}
	}
	return picture
}
