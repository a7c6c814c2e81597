package device

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func contents(t *testing.T, table *Table) map[string]string {
	all := map[string]string{}
	require.NoError(t, table.each(func(key, text string) {
		require.NotContains(t, all, key)
		all[key] = text
	}))
	require.True(t, maps.Equal(all, fixture.Must(table.Get(append(slices.Collect(maps.Keys(all)), "absent")...))))
	return all
}

func TestATableKeepsEveryTextAndNoListOfItGrowsLarge(t *testing.T) {
	disk, want := new(Memory), map[string]string{}
	table := NewTable("t", disk.Shelf)
	for n := range 1500 {
		key, text := fmt.Sprint(n%1200), strings.Repeat(fmt.Sprintf("%4d", n), 500)
		require.NoError(t, table.Set(key, text))
		want[key] = text
	}
	require.True(t, maps.Equal(want, contents(t, NewTable("t", disk.Clone().Shelf))))
	require.Greater(t, len(disk.shelf), 1+2*len(digits), "it has split at two levels")
	for name, list := range disk.shelf {
		require.Less(t, len(list.list), nodeBytes+1000, name)
	}
}

func TestATableLosesNothingIfItsProgramDiesInASplit(t *testing.T) {
	disk, before := new(Memory), map[string]string{}
	for n := range 12 {
		before[fmt.Sprint(n)] = strings.Repeat("x", nodeBytes/13)
		require.NoError(t, NewTable("t", disk.Shelf).Set(fmt.Sprint(n), before[fmt.Sprint(n)]))
	}
	large := strings.Repeat("y", nodeBytes/2)
	for writes := range len(digits) + 2 {
		for _, takesEffect := range []bool{false, true} {
			disk, want := disk.Clone(), maps.Clone(before)
			err := NewTable("t", mortal{disk, &fate{writes, takesEffect}}.Shelf).Set("cut off", large)
			require.Equal(t, writes > len(digits), err == nil)
			if err == nil || writes == len(digits) && takesEffect {
				want["cut off"] = large
			}
			table := NewTable("t", disk.Shelf)
			require.True(t, maps.Equal(want, contents(t, table)))
			want["0"], want["later"] = "changed", large
			require.NoError(t, table.Set("0", "changed"))
			require.NoError(t, table.Set("later", large))
			require.True(t, maps.Equal(want, contents(t, table)))
		}
	}
}

func TestATableNeverWritesOverWhatItCannotRead(t *testing.T) {
	for code, record := range map[protocol.Code][]byte{protocol.NewerVersion: {recordDated + 1}, CorruptLog: {recordTexts, 4}} {
		disk := new(Memory)
		require.NoError(t, disk.Shelf("t").Append(record))
		table := NewTable("t", disk.Shelf)
		fixture.WantCode(t, errOf(table.Get("key")), code)
		fixture.WantCode(t, table.Set("key", "text"), code)
		require.Equal(t, record, disk.shelf["t"].list[1:])
	}
}
