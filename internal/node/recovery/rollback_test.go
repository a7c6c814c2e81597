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

func TestACertificateFromAnotherHistoryConflictsThoughItsOwnBlockIsTheSame(t *testing.T) {
	archive := fixture.Must(store.Open(t.TempDir(), store.Options{}))
	defer archive.Close()
	r := &Recovery{host: Host{
		Store: archive, Roster: func() *protocol.Roster { return coop.Roster }, Tip: func() Tip { return Tip{Certified: archive.Height()} },
	}}
	var own, lost []protocol.Outcome
	previous, other := coop.Ledger, protocol.Hash{1}
	for height := range uint64(6) {
		block := &protocol.Block{Height: height + 1, Time: fixture.Founded}
		own, lost = append(own, block.Outcome(coop.Ledger, previous)), append(lost, block.Outcome(coop.Ledger, other))
		previous, other = block.OutcomeHash(coop.Ledger, previous), block.OutcomeHash(coop.Ledger, other)
		require.NoError(t, archive.Append(block, nil))
	}
	require.NoError(t, archive.Certify(new(coop.Certify(own[2], 5)), true))
	fixture.Must(archive.Sync())
	for i := range own {
		rerolled := own[i]
		rerolled.Roll[0]++
		for outcome, want := range map[protocol.Outcome]bool{own[i]: false, lost[i]: true, rerolled: true} {
			known, conflict := r.Compare(outcome)
			require.True(t, known)
			require.Equal(t, want, conflict, "%+v", outcome)
		}
	}
}

// A node that was wiped after an accepted loss has no certificates but handovers for the blocks before it.
func TestLong_JudgingACertificateDoesNotHashALongStretchThatHasNone(t *testing.T) {
	archive := fixture.Must(store.Open(t.TempDir(), store.Options{}))
	defer archive.Close()
	r := &Recovery{host: Host{
		Store: archive, Roster: func() *protocol.Roster { return coop.Roster }, Tip: func() Tip { return Tip{Certified: archive.Height()} },
	}}
	var last protocol.Outcome
	for previous := coop.Ledger; last.Height <= store.MaxSpanBlocks; previous = last.Hash(coop.Ledger) {
		block := &protocol.Block{Height: last.Height + 1, Time: fixture.Founded}
		last = block.Outcome(coop.Ledger, previous)
		require.NoError(t, archive.Append(block, nil))
	}
	fixture.Must(archive.Sync())
	allocations := testing.AllocsPerRun(1, func() {
		known, conflict := r.Compare(last)
		require.True(t, known)
		require.False(t, conflict)
	})
	require.Less(t, allocations, float64(store.MaxSpanBlocks), "it went through every block")

	size := len(fixture.Must(archive.Block(1)))
	_, ok := archive.OutcomeAt(coop.Ledger, 3, 3*size)
	require.True(t, ok)
	_, ok = archive.OutcomeAt(coop.Ledger, 4, 3*size)
	require.False(t, ok, "it read more than it was allowed")

	// Once the certificate is kept, as a handover's is, the link is known however long the stretch.
	require.NoError(t, archive.Certify(new(coop.Certify(last, 5)), true))
	other := last
	other.Link[0]++
	for outcome, want := range map[protocol.Outcome]bool{last: false, other: true} {
		_, conflict := r.Compare(outcome)
		require.Equal(t, want, conflict)
	}
}
