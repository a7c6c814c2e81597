package storage

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
)

func TestAMapKeepsEveryEntryInFewRecords(t *testing.T) {
	storage, want := new(device.Memory), map[string]string{}
	m := NewMap(storage)
	for i := range 3*maxRecords + 7 {
		key, text := strconv.Itoa(i%500), strconv.Itoa(i)
		want[key] = text
		require.NoError(t, m.Set(map[string]string{key: text}))
	}
	got, err := NewMap(storage.Clone()).Read()
	require.NoError(t, err)
	require.Equal(t, want, got)
	records, _, _ := storage.Clone().Lock()
	require.LessOrEqual(t, len(records), maxRecords)

	before := storage.Bytes()
	require.NoError(t, m.Set(want))
	require.Equal(t, before, storage.Bytes(), "setting what is there already must not write")
}
