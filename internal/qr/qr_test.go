package qr

import (
	"encoding/base32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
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
