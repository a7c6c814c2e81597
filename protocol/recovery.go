package protocol

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strings"
	"unicode"

	"github.com/cosmos/go-bip39"
)

// A RecoveryKey is an account's master key. On paper it is sixteen words, which hold the account's number too.
type RecoveryKey struct {
	Account AccountID // Reserve until the account is open
	Seed    [16]byte
}

// Sixteen words of eleven bits hold the seed, four bytes of account and two of checksum.
const (
	RecoveryWords = 16
	wordBits      = 11
	wordPrefix    = 4 // no two words of the list start with the same four letters
)

// NewRecoveryKey draws a key at random.
func NewRecoveryKey(account AccountID) RecoveryKey {
	k := RecoveryKey{Account: account}
	rand.Read(k.Seed[:])
	return k
}

// Private returns the signing key.
func (k RecoveryKey) Private() ed25519.PrivateKey {
	seed := HashOf(append([]byte("tallyline/1/recovery"), k.Seed[:]...))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Public returns the key that the ledger knows.
func (k RecoveryKey) Public() PublicKey { return PublicKeyOf(k.Private()) }

// mask keeps the account's leading zeros from putting the same word on every sheet.
func (k RecoveryKey) mask() uint32 { return binary.BigEndian.Uint32(k.Seed[:]) }

func (k RecoveryKey) bytes() []byte {
	b := binary.BigEndian.AppendUint32(k.Seed[:], uint32(k.Account)^k.mask())
	check := HashOf(b)
	return append(b, check[:2]...)
}

// Words returns the key as it is written down.
func (k RecoveryKey) Words() (words []string) {
	b := k.bytes()
	for first := 0; first < RecoveryWords*wordBits; first += wordBits {
		n := 0
		for bit := first; bit < first+wordBits; bit++ {
			n = n<<1 | int(b[bit/8]>>(7-bit%8)&1)
		}
		words = append(words, bip39.EnglishWordList[n])
	}
	return words
}

// Text joins the words with hyphens, so that they fit in a link or a file.
func (k RecoveryKey) Text() string { return strings.Join(k.Words(), "-") }

// ParseRecoveryKey reads the words, in either case and with any numbers or punctuation between them. Only the first four letters of each count.
func ParseRecoveryKey(text string) (k RecoveryKey, err error) {
	words := strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
	if len(words) != RecoveryWords {
		return k, Errorf(BadRecoveryKey, "a recovery key has %d words, and this has %d", RecoveryWords, len(words))
	}
	var numbers [RecoveryWords]int
	for i, word := range words {
		numbers[i] = slices.IndexFunc(bip39.EnglishWordList, func(listed string) bool { return startOf(listed) == startOf(word) })
		if numbers[i] < 0 {
			return k, mistyped(i)
		}
	}
	k, ok := recoveryKeyOf(numbers)
	if ok {
		return k, nil
	} else if places := slips(numbers); len(places) == 1 {
		return RecoveryKey{}, mistyped(places[0])
	}
	return RecoveryKey{}, Errorf(BadRecoveryKey, "a word of the recovery key is wrong or out of order; compare them with the paper again")
}

// The wallet reads the word's number from this message, and the count of words from the one above.
func mistyped(place int) error {
	return Errorf(BadRecoveryKey, "word %d of the recovery key is mistyped; compare it with the paper again", place+1)
}

func startOf(word string) (start [wordPrefix]byte) {
	copy(start[:], word)
	return start
}

// recoveryKeyOf takes each word's place in the list, and reports whether the checksum fits.
func recoveryKeyOf(numbers [RecoveryWords]int) (k RecoveryKey, ok bool) {
	b := make([]byte, RecoveryWords*wordBits/8)
	for i, n := range numbers {
		for j := range wordBits {
			bit := i*wordBits + j
			b[bit/8] |= byte(n>>(wordBits-1-j)&1) << (7 - bit%8)
		}
	}
	copy(k.Seed[:], b)
	k.Account = AccountID(binary.BigEndian.Uint32(b[len(k.Seed):]) ^ k.mask())
	return k, slices.Equal(b, k.bytes())
}

// slips returns the places where one other letter would make the checksum fit. A wrong letter often gives another word of the list.
func slips(numbers [RecoveryWords]int) (places []int) {
	for i, typed := range numbers {
		for n, word := range bip39.EnglishWordList {
			differences, start := 0, startOf(bip39.EnglishWordList[typed])
			for j, letter := range startOf(word) {
				if letter != start[j] {
					differences++
				}
			}
			if mended := numbers; differences == 1 {
				mended[i] = n
				if _, ok := recoveryKeyOf(mended); ok {
					places = append(places, i)
				}
			}
		}
	}
	return places
}
