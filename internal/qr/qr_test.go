package qr

import (
	"encoding/base32"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/makiuchi-d/gozxing"
	"github.com/makiuchi-d/gozxing/common/reedsolomon"
	"github.com/makiuchi-d/gozxing/qrcode/decoder"
	"github.com/makiuchi-d/gozxing/qrcode/encoder"
)

func randomText(seed byte, bytes int) string {
	raw := make([]byte, bytes)
	rand.NewChaCha8([32]byte{seed}).Read(raw)
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(raw)
}

func TestEveryFrameIsReadBackFromItsPictureInAnyOrder(t *testing.T) {
	for seed := range byte(100) {
		text := randomText(seed, 1+25*int(seed))
		frames := Split(text)
		slices.Reverse(frames)
		var collector Collector
		var progress Progress
		for i, frame := range frames {
			symbol, err := Draw(frame)
			if err != nil {
				t.Fatal(err)
			}
			seen, found := Find(symbol.Image(4))
			if !found {
				t.Fatalf("seed %d: frame %d cannot be read", seed, i)
			}
			progress = collector.Add(seen)
		}
		if progress.Text != text {
			t.Fatalf("seed %d: got %+v", seed, progress)
		}
	}
}

func TestFramesOfTwoTextsAreNeverMixed(t *testing.T) {
	first, second := Split(randomText(1, 400)), Split(randomText(2, 400))
	var collector Collector
	collector.Add(first[0])
	if got := collector.Add(second[1]); got != (Progress{Have: 1, Of: 2}) {
		t.Errorf("a frame of another text gave %+v", got)
	}
	if got := collector.Add(second[0] + "A"); got.Text != "" {
		t.Error("an altered frame passed the checksum")
	}
}

func FuzzCollectorKeepsABoundedNumberOfFrames(f *testing.F) {
	f.Add(Split(strings.Repeat("A", 1000))[1])
	f.Add("TLPART:1/999999999999/00000000:A")
	f.Add("TLPART:0/2/00000000:A")
	f.Fuzz(func(t *testing.T, frame string) {
		if got := new(Collector).Add(frame); got.Of > maxFrames {
			t.Errorf("it waits for %d frames", got.Of)
		}
	})
}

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
