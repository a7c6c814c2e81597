package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func runDeviceMove(from, to string) error {
	cmd := moveCommand()
	cmd.Flags().Bool("json", false, "")
	cmd.SetArgs([]string{"--device", from, to})
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	return cmd.Execute()
}

func TestAMoveThatIsCutOffWhileItTidiesUpCanBeRepeated(t *testing.T) {
	from, _ := tillWithATable(t)
	to := filepath.Join(t.TempDir(), "new")
	require.NoError(t, runDeviceMove(from, to))
	require.NoError(t, os.MkdirAll(from, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(from, "log.moved"), fixture.Must(os.ReadFile(filepath.Join(to, "log"))), 0o600)) // the last to go
	require.NoError(t, runDeviceMove(from, to))
	require.NoDirExists(t, from)
	require.ErrorContains(t, runDeviceMove(from, to), "the move has finished")
}

func TestAMoveSyncsEachFolderThatItMakes(t *testing.T) {
	from, _ := tillWithATable(t)
	top, sync := t.TempDir(), keyfile.Sync
	var synced []string
	keyfile.Sync = func(f *os.File) error { synced = append(synced, f.Name()); return sync(f) }
	defer func() { keyfile.Sync = sync }()
	require.NoError(t, runDeviceMove(from, filepath.Join(top, "a/b/c")))
	require.Equal(t, []string{top, top + "/a", top + "/a/b"}, synced)
}
