package folder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device/ordered"

	"ferrowmere.coop/tallyline/device"
)

func TestAFolderThatWasMovedAwayIsNotMadeAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "device")
	require.NoError(t, os.Mkdir(dir, 0o700))
	open := Open(dir)
	require.NoError(t, os.Rename(dir, dir+".moved"))
	for _, list := range []device.Home{open, Open(dir)} {
		_, _, err := list.Lock()
		require.ErrorIs(t, err, os.ErrNotExist)
		require.ErrorIs(t, list.Store().Update(func(w ordered.Writer) error { w.Put([]byte("a"), nil); return nil }), os.ErrNotExist)
	}
	require.NoDirExists(t, dir)
}
