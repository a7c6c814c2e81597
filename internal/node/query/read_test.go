package query

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// The peers are silent, so twelve answers of 8 MiB wait for them. The node has room for four.
func TestOnlySoManyAnswersAreKeptWhileTheyWaitForSignatures(t *testing.T) {
	const answers, room = 12, 4
	mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, 0), Listen: "127.0.0.1:0"}))
	defer mesh.Close()
	s := &Service{Home: &home.Home{Key: fixture.NodeKey(0, 0)}, Mesh: mesh, Cosigners: NewCosigners(), Gate: admission.NewGate()}
	ctx, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer func() { stop(); group.Wait() }()
	var bodies []weak.Pointer[byte]
	for range answers {
		found := &finding{body: make([]byte, protocol.MaxAnswerBytes)}
		bodies = append(bodies, weak.Make(&found.body[0]))
		group.Go(func() {
			s.awaitVotes(ctx, fixture.Committee(0, 4), ledger.Holder{}, new(protocol.Query), found)
			runtime.KeepAlive(found)
		})
	}
	require.Eventually(t, func() bool {
		s.Cosigners.mu.Lock()
		defer s.Cosigners.mu.Unlock()
		return len(s.Cosigners.waiting) == answers
	}, time.Minute, time.Millisecond)
	runtime.GC()
	kept := 0
	for _, body := range bodies {
		if body.Value() != nil {
			kept++
		}
	}
	require.Equal(t, room, kept)
}

func TestAQueryIsChargedForWhatDecodingItAllocates(t *testing.T) {
	for _, q := range []protocol.Query{
		{Kind: protocol.QueryUpdate, Spends: make([]protocol.SpendID, protocol.MaxUpdateSpends), HandIns: make([][]byte, protocol.MaxHandIns)},
		{
			Kind: protocol.QueryReport, Spends: make([]protocol.SpendID, protocol.MaxPage), ShortHashes: make([]protocol.ShortHash, protocol.MaxPage),
			Names: slices.Repeat([]string{"a name"}, protocol.MaxPage), Accounts: make([]protocol.AccountID, protocol.MaxPage),
		},
	} {
		const copies, slack = 200, 16 << 10 // allocations are rounded up
		raw, kept := protocol.SignQuery(protocol.Hash{}, fixture.Key("stranger"), q), []*protocol.Query(nil)
		before := liveBytes()
		for range copies {
			kept = append(kept, fixture.Must(protocol.VerifyQuery(protocol.Hash{}, raw)))
		}
		require.Less(t, (liveBytes()-before)/copies, decodedSize(kept[0])+slack, q.Kind)
		runtime.KeepAlive(kept)
	}
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
