package main

import (
	"encoding/json"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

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
	keep := func() string {
		cmd := online(draftable(&cobra.Command{Use: "open"}), byStewards, func(s *session, _ []string) (cli.Result, error) {
			_, _, err := s.keepNewKey("ada.key", func(key protocol.PublicKey) protocol.Action {
				return protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada", Recovery: key}}}
			})
			return nil, err
		})
		var failure strings.Builder
		args := strings.Fields("--charter charter.json --key steward.key --key second.key --draft unused") // which needs no node
		cli.Execute(t.Context(), cmd, args, io.Discard, &failure)
		return failure.String()
	}
	require.Contains(t, keep(), syscall.EIO.Error())
	failing, syncs = false, 0
	require.Empty(t, keep())
	require.NotZero(t, syncs, "the key would be put to use before it is durable")
}
