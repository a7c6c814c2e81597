package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongNoteHasRoomForSoManyLettersOfEachScript(t *testing.T) {
	for letter, most := range map[string]int{"a": 46, "ñ": 46, "ж": 45, "ش": 45, "क": 45, "ก": 45, "米": 23, "쌀": 23, "🥚": 11} {
		note := strings.Repeat(letter, most)
		e := Entry{Amount: 1, Extension: LongNote(note)}
		require.NoError(t, e.CheckUnder(2), letter)
		require.Equal(t, NewerVersion, CodeOf(e.CheckUnder(1)))
		require.Equal(t, Entry{Amount: 1, Ref: note}, e.Spelt())
		e.Extension = LongNote(note + letter)
		require.Equal(t, TooLarge, CodeOf(e.Check()), letter)
	}
}

func FuzzLongNote(f *testing.F) {
	for _, note := range []string{"Reparación del tractor de Muñoz", "ट्रैक्टर की मरम्मत", "Sửa máy kéo", "می\u200cخواهم", "Zoë’s 🥚, 5 €", "トラクターの修理", "\x1b[2J", "\x7f", "\x7f\xff", "\x00\x07", " .", "\x7f\xae\x40"} {
		f.Add(note)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if text != "" && printable(text) {
			require.Equal(t, text+" @till7", Line{Ref: "@till7", Extension: LongNote(text)}.Spelt().Ref)
		}
		for _, tag := range []Tag{lettersField, utf16Field} { // A cheat can put any bytes there.
			require.True(t, printable(Entry{Extension: Extension("").With(tag, []byte(text))}.Spelt().Ref))
		}
	})
}

func TestEveryByteOfATextIsLookedAt(t *testing.T) {
	for _, filler := range []string{" ", "~"} {
		for at := range 20 {
			for b := range 256 {
				text := []byte(strings.Repeat(filler, 20))
				text[at] = byte(b)
				require.Equal(t, ' ' <= b && b <= '~', PlainText(string(text)), "%q", text)
			}
		}
	}
}
