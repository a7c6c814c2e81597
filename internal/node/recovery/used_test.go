package recovery

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The first order may have come back with a snapshot, from an earlier disaster, whatever its operator said of the disk then.
func TestAnOrderOnADiskThatWasPutBackDoesNotCountForTheNewRecovery(t *testing.T) {
	ledger := protocol.Hash{1}
	draft := func() *protocol.Order {
		return protocol.NewOrder(protocol.Action{Kind: protocol.Recover, Committee: fixture.Committee(1, 4)}, fixture.Founded)
	}
	for _, then := range []bool{false, true} {
		for _, now := range []bool{false, true} {
			h := home.At(filepath.Join(t.TempDir(), "node"))
			require.NoError(t, replaced(h).add(protocol.ShortHash{1}))
			require.NoError(t, setAside(h, ledger, &Order{Order: draft(), Restored: then}, draft(), now))
			require.Equal(t, now, len(fixture.Must(replaced(h).list())) == 0, "restored then: %t, and now: %t", then, now)
		}
	}
}
