package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// The node's old engine still takes bundles from the others, who are under the new rules.
func TestANodeThatIsLateToNewRulesTakesNoHonestPeerForALiar(t *testing.T) {
	const quirk = "keeps certificates from one node on cue"
	c := startCommitteeOf(t, local.Spec{Nodes: 4, Amend: func(h *protocol.Charter) { h.Rules = 1 }}, map[int]string{0: quirk, 1: quirk, 2: quirk})
	m := c.enrol()
	for i := range 3 {
		c.cue(i, c.Nodes[3].PublicKey().String())
	}
	_, err := c.client.Order(c.ctx, c.amendment(steward.Amendment{Rules: 2}), c.Steward)
	require.NoError(t, err)

	entries := make([]protocol.Entry, protocol.MaxSegmentEntries)
	for i := range entries { // enough bytes for their bundle to be sampled, as in any rush
		entries[i] = protocol.Entry{To: m.Account, Amount: 1, Extension: protocol.LongNote(strings.Repeat("x", 46))}
	}
	segment := protocol.NewSegment(m.Device, 1, protocol.Hash{}, entries)
	sync := (&protocol.Sync{Segment: segment, Packed: true}).Sign(c.Roster.Ledger, m.Key, segment.HeadAt(segment.Last()))
	require.Greater(t, len(sync), 64<<10)
	c.await("a sync under the new rules", func() bool {
		_, err := c.submit(0, sync)
		return err == nil
	})
	require.Never(t, func() bool { return len(c.health(3).Liars) > 0 }, time.Second, 50*time.Millisecond)
	require.NotContains(t, c.log(3), "taking part epoch=1")
}
