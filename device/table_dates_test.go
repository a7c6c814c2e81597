package device

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The program dies at any write, in splits too, and the time goes back and forth. The owner keeps its date as shelveParts does.
func TestADatedTableNeverTakesItsOwnListsForOld(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	disk, want, least := new(Memory), map[string]string{}, int64(0)
	for step := range 120 {
		keys := []string{fmt.Sprint(step, "a"), fmt.Sprint(step, "b")}
		text := strings.Repeat("x", 1+random.IntN(nodeBytes/4))
		table := NewTable("t", mortal{disk, &fate{random.IntN(4) + 9*random.IntN(3), random.IntN(2) == 0}}.Shelf)
		table.least, table.date = least, max(random.Int64N(1000), least+1)
		saved, _ := table.edit(keys, func(string, string) string { return text })
		if len(saved) > 0 && random.IntN(4) > 0 {
			least = max(least, min(table.date, table.root.date))
		}
		for _, key := range saved {
			want[key] = text
		}
		table = NewTable("t", disk.Shelf)
		table.least = least
		missing := maps.Clone(want)
		require.NoError(t, table.each(func(key, text string) {
			if missing[key] == text {
				delete(missing, key)
			}
		}), "step %d", step)
		require.Zero(t, len(missing), "step %d", step)
	}
	require.Greater(t, len(disk.shelf), 1+2*len(digits), "it has split at two levels")
}
