// Package qr carries text from one screen to another as QR codes, in several frames when one would be too dense to scan.
package qr

import (
	"image"

	"github.com/makiuchi-d/gozxing"
	manycodes "github.com/makiuchi-d/gozxing/multi/qrcode"
	"github.com/makiuchi-d/gozxing/qrcode"
	"github.com/makiuchi-d/gozxing/qrcode/decoder"
	"github.com/makiuchi-d/gozxing/qrcode/encoder"
)

// A Symbol is one QR code, without its margin.
type Symbol struct {
	Size int `json:"size"`
	// Dark has a byte for each square, row by row: 1 for dark, 0 for light.
	Dark []byte `json:"dark"`
}

// Draw makes the symbol for one frame. A screen is never torn or smudged, so
// the room goes to larger squares rather than to error correction.
func Draw(frame string) (Symbol, error) {
	code, err := encoder.Encoder_encode(frame, decoder.ErrorCorrectionLevel_L, nil)
	if err != nil {
		return Symbol{}, err
	}
	return symbolOf(code.GetMatrix()), nil
}

func symbolOf(matrix *encoder.ByteMatrix) Symbol {
	symbol := Symbol{Size: matrix.GetWidth()}
	for _, row := range matrix.GetArray() {
		for _, square := range row {
			symbol.Dark = append(symbol.Dark, byte(square))
		}
	}
	return symbol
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
