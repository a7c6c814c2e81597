package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryMixOfEntriesComesOutOfATailAsItWentIn(t *testing.T) {
	kinds := []Entry{{}, {GrantedAt: 5}, {GrantedAt: 6}, {GrantedAt: 5, Ref: "eggs"}, {Ref: "eggs"}, {Refund: SpendID{9, 5}}}
	var extend func(entries []Entry)
	extend = func(entries []Entry) {
		s := NewSegment(7, 3, Hash{1}, entries)
		got, err := decodeTail(encodeTail(s))
		require.NoError(t, err)
		require.Equal(t, encode(s.walk), encode(got.walk), "%v", entries)
		require.LessOrEqual(t, len(encodeTail(s)), len(encode(s.walk)))
		for _, e := range kinds {
			if e.To, e.Amount, e.Time = 2, 1, int64(len(entries)); len(entries) < 4 {
				extend(append(slices.Clip(entries), e))
			}
		}
	}
	extend(nil)
}

func TestATailStatesItsGrantsTimeOnce(t *testing.T) {
	size := func(grantedAt Time) int {
		return len(encodeTail(NewSegment(7, 3, Hash{1}, slices.Repeat([]Entry{{To: 2, Amount: 1, GrantedAt: grantedAt}}, MaxTailEntries))))
	}
	require.Equal(t, size(0)+6, size(1_800_000_000_000))
}

func TestATailThatSharesATimeMustBeWhole(t *testing.T) {
	two := NewSegment(7, 3, Hash{1}, []Entry{{To: 2, Amount: 1}, {To: 2, Amount: 1}})
	short, long, cut := two, two, two
	short.Count, long.Count, cut.Data = 1, 3, two.Data[:len(two.Data)-1]
	for name, plain := range map[string][]byte{
		"more than it says":  append(encode(short.walk), 5),
		"fewer than it says": append(encode(long.walk), 5),
		"cut in an entry":    append(encode(cut.walk), 5),
		"a time of 0":        append(encode(two.walk), 0),
		"two times":          append(encode(two.walk), 5, 5),
	} {
		_, err := decodeTail(plain)
		require.Error(t, err, name)
	}
}
