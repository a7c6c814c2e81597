// Package qr carries text from one screen to another as QR codes, in several frames when one would be too dense to scan.
package qr

import (
	"fmt"
	"image"
	"strings"

	"github.com/makiuchi-d/gozxing"
	manycodes "github.com/makiuchi-d/gozxing/multi/qrcode"
	"github.com/makiuchi-d/gozxing/qrcode"
	"rsc.io/qr/coding"
)

// A Symbol is one QR code, without its margin.
type Symbol struct {
	Size int `json:"size"`
	// Dark has a byte for each square, row by row: 1 for dark, 0 for light.
	Dark []byte `json:"dark"`
}

// Draw makes the smallest symbol that holds a frame. Other frames make up for one that
// cannot be read, so the room goes to larger squares rather than to error correction.
func Draw(frame string) (Symbol, error) {
	content := []coding.Encoding{coding.String(frame)}
	if digits, framed := strings.CutPrefix(frame, framePrefix); framed && coding.Num(digits).Check() == nil {
		content = []coding.Encoding{coding.Alpha(framePrefix), coding.Num(digits)}
	}
	for version := coding.Version(coding.MinVersion); version <= coding.MaxVersion; version++ {
		bits := 0
		for _, segment := range content {
			bits += segment.Bits(version)
		}
		if bits <= 8*version.DataBytes(coding.L) {
			return draw(version, content)
		}
	}
	return Symbol{}, fmt.Errorf("a text of %d bytes is too long for one QR code", len(frame))
}

func draw(version coding.Version, content []coding.Encoding) (Symbol, error) {
	plan, err := coding.NewPlan(version, coding.L, 0)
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

// Find returns the frame that a picture shows, if it shows one.
func Find(picture *image.Gray) (frame string, found bool) {
	size := picture.Bounds().Size()
	light, err := gozxing.NewPlanarYUVLuminanceSource(picture.Pix, picture.Stride, size.Y, 0, 0, size.X, size.Y, false)
	if err != nil {
		return "", false
	}
	bitmap, err := gozxing.NewBinaryBitmap(gozxing.NewHybridBinarizer(light))
	if err != nil {
		return "", false
	}
	hints := map[gozxing.DecodeHintType]any{gozxing.DecodeHintType_TRY_HARDER: true}
	if result, err := qrcode.NewQRCodeReader().Decode(bitmap, hints); err == nil {
		return result.GetText(), true
	}
	// In about one symbol in forty, the plain reader picks the wrong corner marks,
	// every time. This one tries each likely set of three.
	if results, _ := manycodes.NewQRCodeMultiReader().DecodeMultiple(bitmap, hints); len(results) > 0 {
		return results[0].GetText(), true
	}
	return "", false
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
