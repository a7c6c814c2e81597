package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cosmos/go-bip39"
	"github.com/stretchr/testify/require"
)

var sampleRecovery = RecoveryKey{Account: 7, Seed: HashOf(nil).ShortHash()}

// Sheets stay in drawers for years, so neither the words nor the key that they give may ever change.
func TestARecoverySheetAlwaysGivesTheSameKey(t *testing.T) {
	require.Equal(t, "together-mail-awful-cradle-scrub-apart-hip-leader-silk-slice-unusual-endorse-deposit-giraffe-blame-bulk", sampleRecovery.Text())
	require.Equal(t, "e41f0d42f1fc6846f0d2b7c4b9954e54bb57eb03e8ad5bc0515e183fee8c86f2", sampleRecovery.Public().String())
}

func TestRecoveryKeySurvivesCopyingByHand(t *testing.T) {
	for range 500 {
		key, copied := NewRecoveryKey(300_000), ""
		for i, word := range key.Words() {
			copied += fmt.Sprintf("%d. %.5s\n", i+1, strings.ToUpper(word))
		}
		got, err := ParseRecoveryKey(copied)
		require.NoError(t, err)
		require.Equal(t, key, got)
	}
}

func TestAWrongMissingOrMisplacedWordIsRefused(t *testing.T) {
	refused := func(words ...string) bool {
		_, err := ParseRecoveryKey(strings.Join(words, " "))
		return CodeOf(err) == BadRecoveryKey
	}
	right := sampleRecovery.Words()
	for i := range right {
		with := func(word string) []string { return slices.Replace(slices.Clone(right), i, i+1, word) }
		require.True(t, refused(with("")...) && refused(with("zzzz")...))
		for n := i; n < len(bip39.EnglishWordList); n += 16 {
			require.Equal(t, bip39.EnglishWordList[n] != right[i], refused(with(bip39.EnglishWordList[n])...))
		}
		swapped := with(right[(i+1)%len(right)])
		swapped[(i+1)%len(right)] = right[i]
		require.True(t, refused(swapped...))
	}
}

func TestAMistypedWordIsNamedEvenIfItIsAnotherOfTheList(t *testing.T) {
	for slip, want := range map[[2]string]string{{"mail", "maix"}: "word 2 ", {"mail", "main"}: "word 2 ", {"silk", "milk"}: "word 9 ", {"hip", "tip"}: "word 7 "} {
		_, err := ParseRecoveryKey(strings.Replace(sampleRecovery.Text(), slip[0], slip[1], 1))
		require.ErrorContains(t, err, want)
	}
}

func TestSecretsAreDrawnAtRandom(t *testing.T) {
	if key, secret := NewRecoveryKey(7), NewBoxSecret(); key.Account != 7 || key == NewRecoveryKey(7) || secret == NewBoxSecret() {
		t.Error("two secrets are the same, or the account is left out")
	}
}

func FuzzParseRecoveryKey(f *testing.F) {
	f.Add(RecoveryKey{Account: 7}.Text())
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParseRecoveryKey(text); err == nil {
			if again, err := ParseRecoveryKey(key.Text()); err != nil || again != key {
				t.Errorf("%q does not survive being written again: %v", text, err)
			}
		}
	})
}
