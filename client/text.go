package client

import (
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// Tidy makes a name or a note fit to keep and show. It may be a stranger's, so it
// loses the invisible characters with which text can pass for other text.
func Tidy(text string) string {
	return protocol.FitName(strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) && !unicode.Is(unicode.Join_Control, r) { // Persian and Sinhala are spelt with those
			return -1
		}
		return r
	}, strings.TrimSpace(text)), protocol.NewestRules)
}

// Clip cuts a text to at most a number of bytes, and never within a character.
func Clip(text string, bytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), bytes)], "")
}
