package liar

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// To equivocate in consensus, a liar starts a twin: a second consensus engine with
// the same key. The node's own engine gossips with half of the honest nodes, and
// the twin with the other half and with the accomplices' twins. Each is a correct
// engine by itself, but they propose different blocks, and then vote for them.

const (
	twinFolder  = "twin"
	addressFile = "address" // where the twin listens, for the accomplices' twins
	lookEvery   = 50 * time.Millisecond
	// No bundles are sent to a twin, so it must not wait for any. This has it propose about when the node does.
	twinHeartbeat = 5 * time.Millisecond
)

// keepTwin runs a twin whenever the liar is to split the committee.
func (l *Liar) keepTwin(ctx context.Context) error {
	dir := filepath.Join(l.home.Dir, twinFolder)
	for throttle.Sleep(ctx, lookEvery) == nil {
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
		if n := l.node.Load(); n != nil && l.tells(workload.LieSplit) && n.Health().Voting {
			if err := l.runTwin(ctx, n, dir); !errors.Is(err, context.Canceled) && !errors.Is(err, consensus.ErrBehind) {
				return err
			}
		}
	}
	return nil
}

func (l *Liar) runTwin(ctx context.Context, n *node.Node, dir string) error {
	if err := consensus.Begin(dir, peer.ID(l.home.PublicKey()), 0); err != nil {
		return err
	}
	mesh, err := peer.Listen(peer.Config{Key: l.home.Key, Listen: "127.0.0.1:0", Intercept: l.interceptTwin})
	if err != nil {
		return err
	}
	defer mesh.Close()
	if err := os.WriteFile(filepath.Join(dir, addressFile), []byte(mesh.Address()), 0o600); err != nil {
		return err
	}
	roster := n.Roster()
	chain := membership.ChainOf(roster)
	if !slices.Contains(chain.Nodes, mesh.Self()) {
		return context.Canceled
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for l.tells(workload.LieSplit) && n.Roster() == roster && throttle.Sleep(ctx, lookEvery) == nil {
			mesh.SetPeers(l.twinPeers(roster))
		}
	}()
	engine := consensus.New(consensus.Config{
		Dir: dir, Key: l.home.Key, Chain: chain, Mesh: mesh,
		Heartbeat: twinHeartbeat,
		Parts:     consensus.Parts{Reckless: func() bool { return true }, Propose: l.proposeRival, VoteTime: l.voteTime},
	})
	return engine.Run(ctx, max(n.Health().Applied, chain.First-1), func(block consensus.Block) error {
		engine.Release(block.Height)
		return nil
	})
}

// twinPeers is where the honest nodes and the accomplices' twins are.
func (l *Liar) twinPeers(roster *protocol.Roster) map[peer.ID]string {
	addresses := map[peer.ID]string{}
	for _, card := range roster.Committee().Nodes {
		addresses[peer.ID(card.Key)] = card.Peer
	}
	for _, accomplice := range l.accomplices {
		id := peer.ID(accomplice.PublicKey())
		delete(addresses, id)
		if address, _ := os.ReadFile(filepath.Join(accomplice.Dir, twinFolder, addressFile)); len(address) > 0 {
			addresses[id] = string(address)
		}
	}
	return addresses
}

func (l *Liar) interceptTwin(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	key := protocol.PublicKey(to)
	if isGossip(topic) && !l.deceived(key) && !l.inGang(key) {
		return nil, 0
	}
	return message, 0
}

// proposeRival leaves out all the commands that the node's own block has. A block
// with other bundles would be harder to vote for: peers would look for them at the node.
func (l *Liar) proposeRival([][]byte) ([][]byte, bool) {
	l.count("rival_blocks", 1)
	return nil, true
}
