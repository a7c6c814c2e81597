package protocol

import (
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A busy node signs several answers at once, as the root of a Merkle tree, and each vote then has its path.
// Only answers to salted queries are in such a batch, since each asker sees hashes of the others. See journal/cheaper-reads.md.

// MaxBatchedAnswers keeps a path to four steps, which add 130 bytes to a vote.
const MaxBatchedAnswers = 16

// IsSalted reports whether the query's answer may be signed in a batch.
func (q *Query) IsSalted() bool { return q.Salt != [len(q.Salt)]byte{} }

// Leaf returns the hash by which an answer stands in a batch.
func (m AnswerMessage) Leaf() Hash { return HashOf(append(append(make([]byte, 0, 128), 0), m...)) }

// BatchMessage is what a node signs for a batch of two or more answers. Their leaves name the ledger.
func BatchMessage(root Hash) AnswerMessage {
	return append([]byte("tallyline/1/answers\x00"), root[:]...)
}

// along returns what was signed for m by a vote with a path, which may be nil.
func (m AnswerMessage) along(p *Path) AnswerMessage {
	if p == nil {
		return m
	}
	return BatchMessage(p.Root(m.Leaf()))
}

func (a *Answer) hasPaths() bool {
	return slices.ContainsFunc(a.Votes, func(v Vote) bool { return v.Path != nil })
}

// walkWithPaths leaves an answer that has none in the form which every release reads.
func (a *Answer) walkWithPaths(c *codec.Codec) {
	if a.walk(c); a.hasPaths() || c.Reading() && len(c.Buffer()) > 0 {
		for i := range a.Votes {
			codec.Optional(c, &a.Votes[i].Path, (*Path).walk)
		}
		c.Require(a.hasPaths(), "there are bytes after the end")
	}
}
