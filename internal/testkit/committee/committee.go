// Package committee runs consensus engines for tests, on real sockets and disks, and checks that they agree.
package committee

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

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/bundle"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/consensus/wake"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// maxEnvelopes is the most messages of CometBFT that an engine sends at once.
const maxEnvelopes = 256

// Patience is how long a test waits for something that must happen. It is no measure of speed.
const Patience = 60 * time.Second

// A Committee is real engines on real sockets and disks, in one process. It checks every block that
// any of them delivers against what the others delivered, and every vote against its signer's others.
type Committee struct {
	T     testing.TB
	Chain consensus.Chain
	Nodes []*Node

	Mu        sync.Mutex
	Blocks    map[uint64]consensus.Block
	Sequenced map[string]uint64 // the height of each command
	votes     map[voteKey]castVote
}

// A Node stands in for the rest of a tallyline-node: its archive is only a height.
type Node struct {
	*Committee
	Config      consensus.Config
	Lies        bool
	Uncertified bool // its archive has no certificate, so it releases nothing
	intercept   func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration)
	taking      func(context.Context, consensus.Block) // if set, comes before each block is archived

	archived, epoch uint64 // under committee.mu
	Engine          *consensus.Engine
	Stop            func()
	Done            chan error
}

// atWork limits the committees in one process. Under the race detector, thirty at once can slow each other twentyfold.
var atWork = make(chan struct{}, 8)

func New(t *testing.T, size int) *Committee {
	t.Parallel()
	atWork <- struct{}{}
	t.Cleanup(func() { <-atWork })
	return Found(t, size)
}

func Found(t testing.TB, size int) *Committee {
	c := &Committee{T: t, Blocks: map[uint64]consensus.Block{}, Sequenced: map[string]uint64{}, votes: map[voteKey]castVote{}}
	c.Chain = consensus.Chain{ID: [32]byte{1}, First: 1, Start: time.Now()}
	for range size {
		c.Chain.Nodes = append(c.Chain.Nodes, c.AddNode().ID())
	}
	return c
}

func (c *Committee) AddNode() *Node {
	_, key, _ := ed25519.GenerateKey(nil)
	return c.AddNodeWithKey(key)
}

func (c *Committee) AddNodeWithKey(key ed25519.PrivateKey) *Node {
	n := &Node{Committee: c, Config: consensus.Config{Dir: c.T.TempDir(), Key: key, Heartbeat: 10 * time.Second}, Stop: func() {}}
	mesh, err := peer.Listen(peer.Config{Key: key, Listen: "127.0.0.1:0", Intercept: n.send})
	if err := errors.Join(err, consensus.Begin(n.Config.Dir, peer.ID(key[ed25519.SeedSize:]), 0)); err != nil {
		c.T.Fatal(err)
	}
	c.T.Cleanup(func() { n.Stop(); mesh.Close() })
	n.Config.Mesh, c.Nodes = mesh, append(c.Nodes, n)
	for _, other := range c.Nodes {
		other.Config.Mesh.SetPeers(AddressesOf(c.Nodes...))
	}
	return n
}

func AddressesOf(nodes ...*Node) map[peer.ID]string {
	addresses := map[peer.ID]string{}
	for _, n := range nodes {
		addresses[n.ID()] = n.Config.Mesh.Address()
	}
	return addresses
}

func (n *Node) ID() peer.ID { return n.Config.Mesh.Self() }

func (n *Node) send(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	n.Mu.Lock()
	intercept := n.intercept
	if !n.Lies {
		for _, vote := range VotesIn(topic, message) {
			n.checkVote(vote)
		}
	}
	n.Mu.Unlock()
	if intercept == nil {
		return message, 0
	}
	return intercept(to, topic, message)
}

// TurnLiar sets Lies for a node that has run. Its mesh may still be sending.
func (n *Node) TurnLiar() {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	n.Lies = true
}

func (n *Node) SetIntercept(intercept func(peer.ID, peer.Topic, []byte) ([]byte, time.Duration)) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	n.intercept = intercept
}

type voteKey struct {
	node *Node
	at   votePlace
}

// A votePlace is where a node may vote once.
type votePlace struct {
	epoch  uint64
	height int64
	round  int32
	kind   cmtproto.SignedMsgType
}

type castVote struct {
	block string
	time  time.Time
}

func IsGossip(topic peer.Topic) bool {
	return topic != consensus.ReportTopic && topic != mempool.FetchTopic && topic != mempool.BundleTopic
}

func VotesIn(topic peer.Topic, message []byte) (votes []*cmtproto.Vote) {
	envelopes, _ := codec.Unpack(message, maxEnvelopes)
	for _, envelope := range envelopes {
		var m cmtcons.Message
		if IsGossip(topic) && len(envelope) > 0 && m.Unmarshal(envelope[1:]) == nil && m.GetVote() != nil {
			votes = append(votes, m.GetVote().Vote)
		}
	}
	return votes
}

func (n *Node) checkVote(vote *cmtproto.Vote) {
	if !bytes.Equal(vote.ValidatorAddress, CometAddress(n.Config.Key)) {
		return
	}
	at, b := votePlace{n.epoch, vote.Height, vote.Round, vote.Type}, castVote{vote.BlockID.String(), vote.Timestamp.UTC()}
	if other, ok := n.votes[voteKey{n, at}]; ok && other != b {
		n.T.Errorf("a node signed two different votes at %+v", at)
	}
	n.votes[voteKey{n, at}] = b
}

// VotedAt reports whether the node has sent a vote at a height.
func (n *Node) VotedAt(height uint64) bool {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	for key := range n.votes {
		if key.node == n && key.at.height == int64(height) {
			return true
		}
	}
	return false
}

func Start(nodes ...*Node) {
	for _, n := range nodes {
		n.Mu.Lock()
		n.Config.Chain, n.epoch = n.Chain, n.Chain.Epoch
		n.Mu.Unlock()
		engine, done, finished := consensus.New(n.Config), make(chan error, 1), make(chan struct{})
		release := engine.Release
		if n.Uncertified {
			release = func(uint64) {}
		}
		release(n.Height())
		ctx, cancel := context.WithCancel(context.Background())
		n.Engine, n.Done, n.Stop = engine, done, func() { cancel(); <-finished }
		go func() {
			defer close(finished)
			done <- engine.Run(ctx, n.Height(), func(block consensus.Block) error {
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

func Stop(nodes ...*Node) {
	for _, n := range nodes {
		n.Stop()
	}
}

func (n *Node) record(block consensus.Block) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	if block.Height != n.archived+1 {
		n.T.Errorf("block %d was delivered after block %d", block.Height, n.archived)
	}
	block.Senders = nil
	if other, ok := n.Blocks[block.Height]; ok && !reflect.DeepEqual(block, other) {
		n.T.Errorf("two different blocks were delivered at height %d", block.Height)
	}
	n.archived, n.Blocks[block.Height] = block.Height, block
	for _, command := range block.Commands {
		if _, ok := n.Sequenced[string(command)]; !ok {
			n.Sequenced[string(command)] = block.Height
		}
	}
}

func (n *Node) Height() uint64 {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	return n.archived
}

// SetArchive stands in for a lost archive, or one fetched from peers.
func (n *Node) SetArchive(height uint64) {
	n.Mu.Lock()
	defer n.Mu.Unlock()
	n.archived = height
}

func (c *Committee) Await(what string, done func() bool) {
	c.T.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for i, n := range c.Nodes {
				if n.Engine != nil {
					c.T.Logf("node %d: archive at %d, %+v, stopped: %t", i, n.Height(), n.Engine.Status(), len(n.Done) > 0)
				}
			}
			c.T.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Sequence submits one command at the first node, waits until all have delivered it, and returns its block.
func Sequence(nodes ...*Node) consensus.Block {
	c := nodes[0].Committee
	c.T.Helper()
	command := fmt.Appendf(nil, "command at %d", time.Now().UnixNano())
	c.Await("a command is taken", func() bool { return nodes[0].Engine.Submit(command) == nil })
	var block consensus.Block
	c.Await("a command is delivered everywhere", func() bool {
		c.Mu.Lock()
		defer c.Mu.Unlock()
		height, ok := c.Sequenced[string(command)]
		block = c.Blocks[height]
		return ok && !slices.ContainsFunc(nodes, func(n *Node) bool { return n.archived < height })
	})
	return block
}

// AwaitHeight waits until all have delivered a height, hurrying them. One that has missed the first block of a later
// chain stops, and is started again, as its node would do. Each block has its own Patience.
func AwaitHeight(height uint64, nodes ...*Node) {
	c := nodes[0].Committee
	c.T.Helper()
	for next := c.Chain.First; next <= height; next++ {
		c.Await(fmt.Sprint("all have block ", next), func() bool {
			nodes[0].Engine.Hurry()
			for _, n := range nodes {
				if len(n.Done) > 0 {
					if err := <-n.Done; !errors.Is(err, consensus.ErrBehind) {
						c.T.Fatalf("an engine stopped: %v", err)
					}
					Start(n)
				}
			}
			return !slices.ContainsFunc(nodes, func(n *Node) bool { return n.Height() < next })
		})
	}
}

// Stopped waits for the node's engine to stop by itself.
func (n *Node) Stopped() error {
	n.T.Helper()
	n.Await("an engine stops", func() bool { return len(n.Done) > 0 })
	return <-n.Done
}

func CometAddress(key ed25519.PrivateKey) []byte { return cmted25519.PrivKey(key).PubKey().Address() }

// SequenceMany makes at least count blocks.
func SequenceMany(count int, nodes ...*Node) {
	nodes[0].T.Helper()
	for range count {
		Sequence(nodes...)
	}
}

// HoldAfter starts a node that takes no block above a height until release is called, as when it waits for certificates.
func (n *Node) HoldAfter(height uint64) (release func()) {
	released := make(chan struct{})
	n.taking = func(ctx context.Context, block consensus.Block) {
		if block.Height > height {
			wake.Closed(ctx, released)
		}
	}
	Start(n)
	return func() { close(released) }
}

// SayItHolds has a liar that runs no engine say that it holds a bundle.
func (n *Node) SayItHolds(b *bundle.Bundle) {
	n.Config.Mesh.Accept(mempool.BundleTopic, func(link *peer.Link) {
		link.Send(b.Digest[:])
		for _, err := link.Receive(link.Context()); err == nil; _, err = link.Receive(link.Context()) {
		}
	})
}

func AlwaysPropose(n *Node, commands [][]byte) {
	n.Config.Parts.Propose = func([][]byte) ([][]byte, bool) { return commands, true }
}

// BlockOf returns the block that has a command, or none.
func (c *Committee) BlockOf(command string) consensus.Block {
	c.Mu.Lock()
	defer c.Mu.Unlock()
	return c.Blocks[c.Sequenced[command]]
}

// SkipAhead starts a node whose archive has overtaken its block log, as after catching up.
func (n *Node) SkipAhead(to *Node) {
	n.SetArchive(to.Height())
	Start(n)
}
