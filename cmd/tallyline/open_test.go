package main

import (
	"encoding/json"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// The command reaches no node, since these have no addresses. So at best it keeps its key, and times out.
func TestOpeningGoesOnWithAKeyWhoseFolderFailedToSync(t *testing.T) {
	c := ledgertest.New(t)
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("charter.json", fixture.Must(json.Marshal(c.Roster().Charter)), 0o600))
	require.NoError(t, keyfile.Write("steward.key", keyfile.Steward, c.Stewards[0]))
	require.NoError(t, keyfile.Write("second.key", keyfile.Steward, c.Stewards[1]))
	sync, failing, syncs := keyfile.Sync, true, 0
	defer func() { keyfile.Sync = sync }()
	keyfile.Sync = func(f *os.File) error {
		if _, err := os.Stat("ada.key"); err == nil && failing {
			return syscall.EIO
		}
		syncs++
		return sync(f)
	}
	open := func() string {
		var out strings.Builder
		args := strings.Fields("--charter charter.json --key steward.key --key second.key --name Ada --limit 1 --recovery ada.key --timeout 100ms --json")
		cli.Execute(t.Context(), openCommand(), args, &out, io.Discard)
		return out.String()
	}
	require.Contains(t, open(), syscall.EIO.Error())
	failing, syncs = false, 0
	require.Contains(t, open(), `"unavailable"`)
	require.NotZero(t, syncs, "the key was put to use before it was durable")
}
