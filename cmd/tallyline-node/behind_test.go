package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestANodeThatKnowsOnlyEarlierStewardsSaysHowToGiveItTheOrder(t *testing.T) {
	coop, folder := fixture.New("behind", 4), fixture.Must(home.Init(filepath.Join(t.TempDir(), "node"), home.Config{}))
	require.NoError(t, home.WriteJSON(folder.CharterFile(), coop.Charter))
	roster := fixture.Must(folder.Roster())
	for epoch, advice := range map[uint32]string{1: "too few of the stewards of epoch 0", 3: "start the other nodes"} {
		order := protocol.NewOrder(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(epoch, 4)}, fixture.Founded)
		order.Sign(roster.Ledger, protocol.NewRecoveryKey(0).Private())
		err := recovery.Begin(folder, roster, order, false)
		fixture.WantCode(t, err, protocol.NotAllowed)
		require.ErrorContains(t, err, advice)
		require.NoFileExists(t, recovery.OrderFile(folder, order))
	}
}
