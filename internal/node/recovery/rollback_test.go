package recovery

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Otherwise nodes that lie one after another, and never more than f at once, would add up to f+1.
func TestAPeersProofStopsCountingOnceItIsFoundInTheArchive(t *testing.T) {
	archive := fixture.Must(store.Open(t.TempDir(), store.Options{}))
	defer archive.Close()
	r := &Recovery{host: Host{
		Store: archive, Roster: func() *protocol.Roster { return coop.Roster }, Tip: func() Tip { return Tip{Certified: archive.Height()} },
	}}
	var proofs sync.Map
	for i, node := range coop.Charter.Nodes[:3] {
		block := protocol.Block{Height: uint64(i + 1)}
		proofs.Store(node.Key, new(coop.Certify(block.Outcome(coop.Ledger, coop.Ledger), 5)))
	}
	require.True(t, r.enoughHaveStopped(&proofs))
	require.NoError(t, archive.Append(&protocol.Block{Height: 1}, nil))
	fixture.Must(archive.Sync())
	require.False(t, r.enoughHaveStopped(&proofs))
}
