package qr

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func randomText(seed byte, bytes int) string {
	raw := make([]byte, bytes)
	rand.NewChaCha8([32]byte{seed}).Read(raw)
	return "tally1:" + base64.RawURLEncoding.EncodeToString(raw)
}

func fountainOf(t testing.TB, text string) *Fountain {
	f, err := NewFountain(text)
	require.NoError(t, err)
	return f
}

func TestAnyNeededFramesGiveTheTextBack(t *testing.T) {
	texts := []string{strings.Repeat("é ", 300), strings.Repeat("A", 401), randomText(0, 64_000)}
	for seed := range byte(100) {
		texts = append(texts, randomText(seed, 1+int(seed)*int(seed)))
	}
	for i, text := range texts {
		f := fountainOf(t, text)
		var collector Collector
		var progress Progress
		for have, n := range rand.New(rand.NewPCG(uint64(i), 0)).Perm(256)[:f.Needed] {
			if progress = collector.Add(f.Frame(n)); have+1 < f.Needed {
				require.Equal(t, Progress{Have: have + 1, Of: f.Needed}, progress)
				require.Equal(t, progress, collector.Add(f.Frame(n+256)), "the same frame counted twice")
			}
		}
		require.Equal(t, text, progress.Text)
	}
}

func TestEveryFrameIsReadBackFromItsPicture(t *testing.T) {
	for seed := range byte(200) {
		frame := fountainOf(t, randomText(seed, 1+int(seed)*int(seed)/2)).Frame(int(seed))
		symbol, err := Draw(frame)
		require.NoError(t, err)
		require.LessOrEqual(t, symbol.Size, 69, "too dense for a cheap camera")
		seen, _ := Find(symbol.Image(4))
		require.Equal(t, frame, seen, "seed %d", seed)
	}
}

// A symbol always has the same mask, so one whose content misled the reader would fail every time.
func TestNoRequestMisleadsTheReader(t *testing.T) {
	for seed := range 2000 {
		request := fmt.Sprintf("payto://tallyline/%d?ledger=5f2a&amount=TLY:%d.50&n=%s", 10000119+97*seed, seed, randomText(byte(seed), seed%350))
		symbol, err := Draw(request)
		require.NoError(t, err)
		seen, _ := Find(symbol.Image(3))
		require.Equal(t, request, seen)
	}
}

func TestAFalseFrameCostsTimeAndNeverChangesTheText(t *testing.T) {
	text := randomText(1, 400)
	first, second := fountainOf(t, randomText(2, 400)), fountainOf(t, text)
	var collector Collector
	collector.Add(first.Frame(0))
	require.Equal(t, Progress{Have: 1, Of: 2}, collector.Add(second.Frame(1)), "a frame of another text was counted")
	require.Empty(t, collector.Add(second.Frame(2)[:19]+first.Frame(2)[19:]).Text, "an altered frame passed the checksum")
	collector.Add(second.Frame(3))
	require.Equal(t, text, collector.Add(second.Frame(4)).Text)
}

func TestATextThatIsTooLongIsRefused(t *testing.T) {
	_, err := NewFountain(randomText(1, 66_000))
	require.ErrorContains(t, err, "too long")
	_, err = Draw(randomText(1, 3000))
	require.ErrorContains(t, err, "too long")
}

func FuzzCollectorKeepsABoundedNumberOfFrames(f *testing.F) {
	fountain := fountainOf(f, randomText(1, 400))
	f.Add(fountain.Frame(0), fountain.Frame(7))
	f.Add(fountain.Frame(0), fountain.Frame(7)[:36])
	f.Add("TL"+toDigits([]byte("\x00\xff\xffsum!payload")), "TL"+toDigits(make([]byte, 14)))
	f.Fuzz(func(t *testing.T, first, second string) {
		var collector Collector
		require.LessOrEqual(t, max(collector.Add(first).Of, collector.Add(second).Of), maxParts)
	})
}
