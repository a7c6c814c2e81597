package folder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
)

func TestAFolderThatWasMovedAwayIsNotMadeAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "device")
	require.NoError(t, os.Mkdir(dir, 0o700))
	open := History(dir)("open")
	require.NoError(t, os.Rename(dir, dir+".moved"))
	for _, list := range []device.Storage{open, History(dir)("new"), Open(dir).Shelf("new")} {
		_, _, err := list.Lock()
		require.ErrorIs(t, err, os.ErrNotExist)
	}
	require.NoDirExists(t, dir)
}
