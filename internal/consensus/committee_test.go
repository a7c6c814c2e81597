package consensus

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	comet "github.com/cometbft/cometbft/crypto/ed25519"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// patience is how long a test waits for something that must happen. It is no measure of speed.
const patience = 60 * time.Second

// A committee is real engines on real sockets and disks, in one process. It checks every block that
// any of them delivers against what the others delivered, and every vote against its signer's others.
type committee struct {
	t     testing.TB
	chain Chain
	nodes []*node

	mu      sync.Mutex
	blocks  map[uint64]Block
	ordered map[string]uint64 // the height of each command
	votes   map[voteKey]ballot
}

// A node stands in for the rest of a tallyline-node: its archive is only a height.
type node struct {
	*committee
	config      Config
	limits      windowLimits
	fs          disk.FS
	lies        bool
	stock       bool
	uncertified bool // its archive has no certificate, so it releases nothing
	intercept   func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration)
	taking      func(context.Context, Block) // if set, comes before each block is archived

	archived, epoch uint64 // under committee.mu
	engine          *Engine
	stop            func()
	done            chan error
}

func newCommittee(t *testing.T, size int) *committee {
	t.Parallel()
	return foundCommittee(t, size)
}

func foundCommittee(t testing.TB, size int) *committee {
	c := &committee{t: t, blocks: map[uint64]Block{}, ordered: map[string]uint64{}, votes: map[voteKey]ballot{}}
	c.chain = Chain{ID: [32]byte{1}, First: 1, Start: time.Now()}
	for range size {
		c.chain.Nodes = append(c.chain.Nodes, c.addNode().id())
	}
	return c
}

func (c *committee) addNode() *node {
	_, key, _ := ed25519.GenerateKey(nil)
	return c.addNodeWithKey(key)
}

func (c *committee) addNodeWithKey(key ed25519.PrivateKey) *node {
	n := &node{committee: c, config: Config{Dir: c.t.TempDir(), Key: key, Heartbeat: 10 * time.Second}, stop: func() {}}
	n.limits, n.fs = defaultWindow, disk.OS
	mesh, err := peer.Listen(peer.Config{Key: key, Listen: "127.0.0.1:0", Intercept: n.send})
	if err := errors.Join(err, Begin(n.config.Dir, peer.ID(key[ed25519.SeedSize:]), 0)); err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { n.stop(); mesh.Close() })
	n.config.Mesh, c.nodes = mesh, append(c.nodes, n)
	for _, other := range c.nodes {
		other.config.Mesh.SetPeers(addressesOf(c.nodes...))
	}
	return n
}

func addressesOf(nodes ...*node) map[peer.ID]string {
	addresses := map[peer.ID]string{}
	for _, n := range nodes {
		addresses[n.id()] = n.config.Mesh.Address()
	}
	return addresses
}

func (n *node) id() peer.ID { return n.config.Mesh.Self() }

func (n *node) send(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	n.mu.Lock()
	intercept := n.intercept
	if !n.lies {
		for _, vote := range votesIn(topic, message) {
			n.checkVote(vote)
		}
	}
	n.mu.Unlock()
	if intercept == nil {
		return message, 0
	}
	return intercept(to, topic, message)
}

func (n *node) setIntercept(intercept func(peer.ID, peer.Topic, []byte) ([]byte, time.Duration)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.intercept = intercept
}

type voteKey struct {
	node *node
	at   position
}

func isGossip(topic peer.Topic) bool {
	return topic != reportTopic && topic != fetchTopic && topic != bundleTopic
}

func votesIn(topic peer.Topic, message []byte) (votes []*cmtproto.Vote) {
	envelopes, _ := decodeList(message, maxEnvelopes)
	for _, envelope := range envelopes {
		var m cmtcons.Message
		if isGossip(topic) && len(envelope) > 0 && m.Unmarshal(envelope[1:]) == nil && m.GetVote() != nil {
			votes = append(votes, m.GetVote().Vote)
		}
	}
	return votes
}

func (n *node) checkVote(vote *cmtproto.Vote) {
	if !bytes.Equal(vote.ValidatorAddress, cometAddress(n.config.Key)) {
		return
	}
	b := ballotOf(n.epoch, vote)
	if other, ok := n.votes[voteKey{n, b.At}]; ok && other != b {
		n.t.Errorf("a node signed two different votes at %+v", b.At)
	}
	n.votes[voteKey{n, b.At}] = b
}

// votedAt reports whether the node has sent a vote at a height.
func (n *node) votedAt(height uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for key := range n.votes {
		if key.node == n && key.at.Height == int64(height) {
			return true
		}
	}
	return false
}

func start(nodes ...*node) {
	for _, n := range nodes {
		n.mu.Lock()
		n.config.Chain, n.epoch = n.chain, n.chain.Epoch
		n.mu.Unlock()
		engine, done, finished := New(n.config), make(chan error, 1), make(chan struct{})
		engine.limits, engine.fs, engine.stock = n.limits, n.fs, n.stock
		release := engine.Release
		if n.uncertified {
			release = func(uint64) {}
		}
		release(n.height())
		ctx, cancel := context.WithCancel(context.Background())
		n.engine, n.done, n.stop = engine, done, func() { cancel(); <-finished }
		go func() {
			defer close(finished)
			done <- engine.Run(ctx, n.height(), func(block Block) error {
				if n.taking != nil {
					n.taking(ctx, block)
				}
				n.record(block)
				release(block.Height)
				return nil
			})
		}()
	}
}

func stop(nodes ...*node) {
	for _, n := range nodes {
		n.stop()
	}
}

func (n *node) record(block Block) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if block.Height != n.archived+1 {
		n.t.Errorf("block %d was delivered after block %d", block.Height, n.archived)
	}
	block.Senders = nil
	if other, ok := n.blocks[block.Height]; ok && !reflect.DeepEqual(block, other) {
		n.t.Errorf("two different blocks were delivered at height %d", block.Height)
	}
	n.archived, n.blocks[block.Height] = block.Height, block
	for _, command := range block.Commands {
		if _, ok := n.ordered[string(command)]; !ok {
			n.ordered[string(command)] = block.Height
		}
	}
}

func (n *node) height() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.archived
}

// setArchive stands in for a lost archive, or one fetched from peers.
func (n *node) setArchive(height uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.archived = height
}

func (c *committee) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for i, n := range c.nodes {
				if n.engine != nil {
					c.t.Logf("node %d: archive at %d, %+v, stopped: %t", i, n.height(), n.engine.Status(), len(n.done) > 0)
				}
			}
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// order submits one command at the first node, waits until all have delivered it, and returns its block.
func order(nodes ...*node) Block {
	c := nodes[0].committee
	c.t.Helper()
	command := fmt.Appendf(nil, "command at %d", time.Now().UnixNano())
	c.await("a command is taken", func() bool { return nodes[0].engine.Submit(command) == nil })
	var block Block
	c.await("a command is delivered everywhere", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		height, ok := c.ordered[string(command)]
		block = c.blocks[height]
		return ok && !slices.ContainsFunc(nodes, func(n *node) bool { return n.archived < height })
	})
	return block
}

// stopped waits for the node's engine to stop by itself.
func (n *node) stopped() error {
	n.t.Helper()
	n.await("an engine stops", func() bool { return len(n.done) > 0 })
	return <-n.done
}

func cometAddress(key ed25519.PrivateKey) []byte { return comet.PrivKey(key).PubKey().Address() }

// orderMany makes at least count blocks.
func orderMany(count int, nodes ...*node) {
	nodes[0].t.Helper()
	for range count {
		order(nodes...)
	}
}
