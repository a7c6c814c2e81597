package protocol

import (
	"slices"
	"strings"
	"unicode"
)

// plainLetters says how to write a small letter with no accent. Unicode's whole tables would add too much to the wallet.
var plainLetters = func() map[rune]string {
	letters := map[rune]string{}
	for plain, accented := range map[string]string{
		"": "'’", "a": "àáâãäåāăąạảấầẩẫậắằẳẵặ", "ae": "æ", "c": "çćĉċč", "d": "ďđð", "e": "èéêëēĕėęěẹẻẽếềểễệ",
		"g": "ĝğġģ", "h": "ĥħ", "i": "ìíîïĩīĭįỉịı", "j": "ĵ", "k": "ķ", "l": "ĺļľł", "n": "ñńņň",
		"o": "òóôõöōŏőơọỏốồổỗộớờởỡợø", "oe": "œ", "r": "ŕŗř", "s": "śŝşšș", "ss": "ß", "t": "ţťț", "th": "þ",
		"u": "ùúûüũūŭůűųưụủứừửữự", "w": "ŵ", "y": "ýÿŷỳỵỷỹ", "z": "źżž", "α": "ά", "ε": "έ", "η": "ή", "ι": "ίϊ",
		"ο": "ό", "σ": "ς", "υ": "ΰϋύ", "ω": "ώ", "е": "ё",
	} {
		for _, r := range accented {
			letters[r] = plain
		}
	}
	return letters
}()

// Fold writes text in small letters, with no accents or apostrophes, so that "jose" finds José.
func Fold(text string) string {
	var folded strings.Builder
	folded.Grow(len(text))
	for _, r := range text {
		if r = unicode.ToLower(r); r <= unicode.MaxASCII && r != '\'' {
			folded.WriteByte(byte(r))
		} else if plain, known := plainLetters[r]; known {
			folded.WriteString(plain)
		} else if r < '\u0300' || r > '\u036f' { // those are accents that follow their letter
			folded.WriteRune(r)
		}
	}
	return folded.String()
}

// Words returns the folded words of a name or a search.
func Words(text string) []string {
	return strings.FieldsFunc(Fold(text), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) })
}

// HasWords reports whether each of some Words is part of a text.
func HasWords(text string, words []string) bool {
	text = Fold(text)
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

// NameKey is the same for namesakes, whatever their case, accents and order of words.
func NameKey(name string) string {
	words := Words(name)
	slices.Sort(words)
	return strings.Join(words, " ")
}

// NameMatches reports whether a payer has typed an account's name: all of it, or two or more of its whole words in any order.
// Less would match strangers, and would let a name be guessed piece by piece.
func NameMatches(name, typed string) bool {
	left, words := Words(name), Words(typed)
	if len(words) > 0 && strings.Join(left, "") == strings.Join(words, "") {
		return true
	}
	for _, word := range words {
		i := slices.Index(left, word)
		if i < 0 {
			return false
		}
		left = slices.Delete(left, i, i+1)
	}
	return len(words) >= 2
}
