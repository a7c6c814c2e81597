package qr

import (
	"math"
	"testing"

	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/common/reedsolomon"
	"github.com/makiuchi-d/gozxing/qrcode/decoder"
	"github.com/makiuchi-d/gozxing/qrcode/encoder"
)

func FuzzNoPictureCrashesTheReader(f *testing.F) {
	for _, text := range []string{"1", "ABC", "payto://tallyline/10000119", "é"} {
		symbol, _ := Draw(text)
		f.Add(symbol.Dark)
	}
	f.Fuzz(func(_ *testing.T, squares []byte) {
		symbol := Symbol{Size: min(int(math.Sqrt(float64(len(squares)))), 60)}
		for _, square := range squares {
			symbol.Dark = append(symbol.Dark, square&1)
		}
		Find(symbol.Image(2))
	})
}

// FuzzNoContentCrashesTheReader reaches behind the error correction, which a changed square never passes.
func FuzzNoContentCrashesTheReader(f *testing.F) {
	for mode := range byte(16) {
		f.Add([]byte{mode << 4, 0x24, 0x11, 0x41, 0x42, 0x43})
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		// Version 3 at level L is one block, of 55 words of content and 15 that check them.
		const size, contentWords, checkWords = 29, 55, 15
		words := make([]int, contentWords+checkWords)
		for i, word := range content[:min(len(content), contentWords)] {
			words[i] = int(word)
		}
		reedsolomon.NewReedSolomonEncoder(reedsolomon.GenericGF_QR_CODE_FIELD_256).Encode(words, checkWords)
		bits, matrix := gozxing.NewEmptyBitArray(), encoder.NewByteMatrix(size, size)
		for _, word := range words {
			bits.AppendBits(word, 8)
		}
		version, _ := decoder.Version_GetVersionForNumber(3)
		if err := encoder.MatrixUtil_buildMatrix(bits, decoder.ErrorCorrectionLevel_L, version, 0, matrix); err != nil {
			t.Fatal(err)
		}
		Find(symbolOf(matrix).Image(2))
	})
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
