package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var small = fixture.New("Small Exchange", 4).Roster

// linkEngines describes the engines of a committee's nodes, on real sockets.
func linkEngines(t *testing.T, roster *protocol.Roster) (configs []consensus.Config) {
	chain, addresses := consensus.Chain{ID: roster.Ledger, First: 1, Start: time.Now()}, map[peer.ID]string{}
	for _, node := range roster.Committee().Nodes {
		chain.Nodes = append(chain.Nodes, peer.ID(node.Key))
	}
	for i, id := range chain.Nodes {
		mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.NodeKey(0, i), Listen: "127.0.0.1:0"}))
		t.Cleanup(mesh.Close)
		addresses[id] = mesh.Address()
		configs = append(configs, consensus.Config{Dir: t.TempDir(), Key: fixture.NodeKey(0, i), Chain: chain, Mesh: mesh, Heartbeat: time.Minute})
	}
	for _, config := range configs {
		config.Mesh.SetPeers(addresses)
	}
	return configs
}

// floodUntilStill has three nodes put a command to a recovery's chain, which a fourth floods with rubbish of some
// size. It returns once so many of the three have picked a history, and the chain stands still.
func floodUntilStill(t *testing.T, command []byte, rubbish, picks int, check func(consensus.Status)) {
	t.Parallel()
	configs := linkEngines(t, small)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // only ends a test that has hung
	defer cancel()
	decided := make(chan *protocol.Confirmation, 3)
	for _, config := range configs[:3] {
		r := &run{mesh: config.Mesh, nominations: newNominations(small), attempt: attempt{
			Home: &home.Home{Dir: config.Dir}, Roster: small, Engine: config, Log: slog.New(slog.DiscardHandler),
		}}
		r.complete = command
		close(r.completed)
		running.Go(func() { _ = r.decide(ctx, decided) })
	}

	config := configs[3]
	config.Chain.ID = protocol.HashOf(fmt.Append(nil, "recovery of ", config.Chain.ID))
	config.Parts.Flood = func() [][]byte { return [][]byte{make([]byte, rubbish)} }
	require.NoError(t, consensus.Begin(config.Dir, config.Mesh.Self(), 0))
	liar := consensus.New(config)
	running.Go(func() { _ = liar.Run(ctx, 0, func(consensus.Block) error { return nil }) })

	for last, still := uint64(0), 0; len(decided) < picks || last == 0 || still < 30; time.Sleep(100 * time.Millisecond) {
		require.NoError(t, ctx.Err())
		if still++; liar.Status().Height != last {
			last, still = liar.Status().Height, 0
		}
		check(liar.Status())
	}
}

func TestARecoverysChainStopsOnceItHasPickedAHistory(t *testing.T) {
	nomination := new(protocol.Nomination)
	for i := range 3 {
		nomination.Sign(small.EpochID(0), fixture.NodeKey(0, i))
	}
	floodUntilStill(t, nomination.Encode(), 10, 3, func(s consensus.Status) { require.Zero(t, s.Filled) })
}

func TestLong_ARecoverysChainStopsIfItFillsTheDiskAndPicksNothing(t *testing.T) {
	floodUntilStill(t, []byte("no nomination"), 250<<10, 0, func(s consensus.Status) { require.Less(t, s.Filled, 2*maxFilled) })
}
