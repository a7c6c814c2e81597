package device

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"ferrowmere.coop/tallyline/device/sales"
)

// Version 2 kept only a hash of each name as it was written. So the only way to know one in other capitals is to try its spellings.

// A search tries letterTries spellings letter by letter, which is all of them for a name of up to 16 letters.
// For a longer one, it also tries likelyTries that are near each of the usual ways to write it,
// and joinedTries for words that are run together, which is enough for six words of 26 letters in all.
const letterTries, likelyTries, joinedTries = 1 << 16, 1 << 12, 1 << 15

// spellingAmong returns a name in the capitals that give it one of some fingerprints, or "". It sorts them.
func spellingAmong(fingerprints []int64, name string) string {
	if len(fingerprints) == 0 {
		return ""
	}
	slices.Sort(fingerprints)
	fixed := ""
	if strings.HasPrefix(name, sales.OrdersPrefix) { // its letters must not use up the tries
		fixed, name = sales.OrdersPrefix, name[len(sales.OrdersPrefix):]
	}
	lower, upper, given := strings.ToLower, strings.ToUpper, strings.Clone
	letters, words := strings.Split(name, ""), wordsOf(name)
	for _, s := range []spellings{
		{pieces: formsOf(words, lower, capitalised, upper), tries: likelyTries},
		{pieces: formsOf(words, capitalised, lower, upper), tries: likelyTries},
		{pieces: formsOf(words, upper, lower, capitalised), tries: likelyTries},
		{pieces: formsOf(letters, given, lower, upper), tries: likelyTries},
		{pieces: formsOf(letters, lower, upper), tries: letterTries},
		runTogether(letters, lower),
		runTogether(letters, upper),
	} {
		for changes := 0; changes <= len(s.pieces) && s.tries > 0; changes++ {
			if found := s.find(fingerprints, slices.Grow([]byte(fixed), 2*len(name)), 0, changes); found != "" {
				return found
			}
		}
	}
	return ""
}

// runTogether gives the spellings like rentOfBarn, with the first letter written in one way.
func runTogether(letters []string, first func(string) string) spellings {
	pieces := formsOf(letters, strings.ToLower, strings.ToUpper)
	if len(pieces) > 1 {
		pieces[1] = []string{first(pieces[1][0])}
	}
	return spellings{pieces: pieces, tries: joinedTries, apart: true}
}

// wordsOf cuts a name before each run of letters.
func wordsOf(name string) (words []string) {
	start, inWord := 0, false
	for i, r := range name {
		if unicode.IsLetter(r) && !inWord {
			words, start = append(words, name[start:i]), i
		}
		inWord = unicode.IsLetter(r)
	}
	return append(words, name[start:])
}

func capitalised(word string) string {
	_, size := utf8.DecodeRuneInString(word)
	return strings.ToUpper(word[:size]) + strings.ToLower(word[size:])
}

// formsOf joins a piece that has only one form to the piece before.
func formsOf(pieces []string, ways ...func(string) string) [][]string {
	all := [][]string{{""}}
	for _, piece := range pieces {
		var forms []string
		for _, way := range ways {
			if form := way(piece); !slices.Contains(forms, form) {
				forms = append(forms, form)
			}
		}
		if len(forms) > 1 {
			all = append(all, forms)
			continue
		}
		for i := range all[len(all)-1] {
			all[len(all)-1][i] += piece
		}
	}
	return all
}

// spellings are the ways to write each piece of a name, the likeliest first.
type spellings struct {
	pieces [][]string
	tries  int  // that are left
	apart  bool // of two pieces in a row, one is in its likeliest form
}

// find goes on from a start, and tries the spellings in which just so many of the other pieces are not in their likeliest form.
func (s *spellings) find(sorted []int64, start []byte, next, changes int) string {
	if s.tries == 0 || changes < 0 || changes > len(s.pieces)-next {
		return ""
	} else if next == len(s.pieces) {
		s.tries--
		if _, found := slices.BinarySearch(sorted, fingerprintOf(start)); found {
			return string(start)
		}
		return ""
	}
	for i, form := range s.pieces[next] {
		text, after := append(start, form...), next+1
		if s.apart && i > 0 && after < len(s.pieces) {
			text, after = append(text, s.pieces[after][0]...), after+1
		}
		if found := s.find(sorted, text, after, changes-min(i, 1)); found != "" {
			return found
		}
	}
	return ""
}
