package query

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/protocol"
)

// Answers that are waiting anyway share one signature: a node's own while its peers sign them, and a peer's while
// they wait to share a write. An answer that finds no company is signed by itself. See journal/cheaper-reads.md.
//
// A batch goes to a peer as the number and the leaf of each request, and then the signature.

const (
	batchedSize   = 8 + len(protocol.Hash{})
	signatureSize = len(protocol.Signature{})
)

// An ownBatch is answers to this node's callers. It is open until the first of them has its other votes.
type ownBatch struct {
	leaves    []protocol.Hash
	once      sync.Once
	tree      protocol.Tree
	signature protocol.Signature
}

// signLater returns a function that puts this node's signature of an answer in a vote.
func (c *Cosigners) signLater(key ed25519.PrivateKey, message protocol.AnswerMessage, batched bool) func(*protocol.Vote) {
	alone := func(v *protocol.Vote) { v.Signature = message.Sign(key) }
	if !batched {
		return alone
	}
	leaf := message.Leaf()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.own == nil || len(c.own.leaves) == protocol.MaxBatchedAnswers {
		c.own = new(ownBatch)
	}
	b, place := c.own, len(c.own.leaves)
	b.leaves = append(b.leaves, leaf)
	return func(v *protocol.Vote) {
		b.once.Do(func() {
			if c.closeOwn(b); len(b.leaves) > 1 {
				b.tree = protocol.NewTree(b.leaves)
				b.signature = protocol.BatchMessage(b.tree.Root()).Sign(key)
			}
		})
		if b.tree == nil {
			alone(v)
		} else {
			v.Signature, v.Path = b.signature, new(b.tree.Path(place))
		}
	}
}

func (c *Cosigners) closeOwn(b *ownBatch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.own == b {
		c.own = nil
	}
}

// unsigned is an answer that a peer has asked this node to sign.
type unsigned struct {
	number  uint64
	message protocol.AnswerMessage
	salted  bool
}

// repliesTo returns where answers wait to be signed for a peer.
func (s *Service) repliesTo(id peer.ID) *outbox[unsigned] {
	return s.Cosigners.replies.of(id, func(answers []unsigned) {
		for _, reply := range signAll(s.Home.Key, answers) {
			s.Mesh.Send(id, TopicCosigned, reply)
		}
	})
}

// signAll returns the replies for up to a batch of answers.
func signAll(key ed25519.PrivateKey, answers []unsigned) (replies [][]byte) {
	salted := 0
	for _, a := range answers {
		if a.salted {
			salted++
		}
	}
	batch, leaves := make([]byte, 0, salted*batchedSize+signatureSize), make([]protocol.Hash, 0, salted)
	for _, a := range answers {
		if a.salted && salted > 1 {
			leaves = append(leaves, a.message.Leaf())
			batch = append(binary.BigEndian.AppendUint64(batch, a.number), leaves[len(leaves)-1][:]...)
		} else {
			replies = append(replies, append(binary.BigEndian.AppendUint64(nil, a.number), new(a.message.Sign(key))[:]...))
		}
	}
	if len(leaves) > 0 {
		replies = append(replies, append(batch, new(protocol.BatchMessage(protocol.NewTree(leaves).Root()).Sign(key))[:]...))
	}
	return replies
}

// hearBatch reports whether a message has the shape of a batch. If its signature is bad, it counts as a refusal of each request.
func (c *Cosigners) hearBatch(from peer.ID, message []byte) bool {
	count := (len(message) - signatureSize) / batchedSize
	if count < 2 || count > protocol.MaxBatchedAnswers || len(message) != count*batchedSize+signatureSize {
		return false
	}
	waiters, leaves, signature := make([]chan<- cosignature, count), make([]protocol.Hash, count), message[count*batchedSize:]
	for i := range count {
		waiters[i], leaves[i] = c.claim(from, message[i*batchedSize:]), protocol.Hash(message[i*batchedSize+8:])
	}
	if !slices.ContainsFunc(waiters, func(w chan<- cosignature) bool { return w != nil }) {
		return true
	}
	tree := protocol.NewTree(leaves)
	good := protocol.BatchMessage(tree.Root()).SignedBy(protocol.PublicKey(from), protocol.Signature(signature))
	for i, waiter := range waiters {
		if waiter != nil && good {
			waiter <- cosignature{from, signature, tree.Root(), new(tree.Path(i))}
		} else if waiter != nil {
			waiter <- cosignature{from: from}
		}
	}
	return true
}
