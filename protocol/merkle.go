package protocol

import (
	"crypto/sha256"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// Leaf returns the hash by which a result stands in its block's tree.
func (r *Result) Leaf() Hash {
	return HashOf(codec.Append(make([]byte, 1, 224), r.walk)) // after a zero; the room is for a sync's result
}

func branch(left, right Hash) Hash {
	b := [1 + 2*len(left)]byte{1}
	copy(b[1:], left[:])
	copy(b[1+len(left):], right[:])
	return sha256.Sum256(b[:])
}

// A Tree is a Merkle tree, level by level from the leaves. A hash with no
// partner moves up as it is.
type Tree [][]Hash

// NewTree builds the tree over leaves.
func NewTree(leaves []Hash) Tree {
	t := Tree{leaves}
	for level := leaves; len(level) > 1; level = t[len(t)-1] {
		up := make([]Hash, 0, (len(level)+1)/2)
		for i := 0; i+1 < len(level); i += 2 {
			up = append(up, branch(level[i], level[i+1]))
		}
		if len(level)%2 == 1 {
			up = append(up, level[len(level)-1])
		}
		t = append(t, up)
	}
	return t
}

// Root returns the tree's root, which is zero if it has no leaves.
func (t Tree) Root() Hash {
	if top := t[len(t)-1]; len(top) == 1 {
		return top[0]
	}
	return Hash{}
}

// Path returns the way from leaf i to the root.
func (t Tree) Path(i int) Path {
	p := Path{Siblings: make([]Hash, 0, len(t))}
	for _, level := range t {
		if i^1 < len(level) {
			p = p.Up(level[i^1], i&1 == 1)
		}
		i /= 2
	}
	return p
}

// JoinRoots returns the root over two trees, either of which may be empty.
func JoinRoots(left, right Hash) Hash {
	switch (Hash{}) {
	case left:
		return right
	case right:
		return left
	}
	return branch(left, right)
}

// A Path leads from a leaf to a root.
type Path struct {
	Siblings []Hash
	Left     uint32 // bit i is set if sibling i is on the left
}

const maxPath = 24

// Up adds a step to p, unless the sibling is an empty tree.
func (p Path) Up(sibling Hash, onLeft bool) Path {
	if sibling == (Hash{}) {
		return p
	}
	if onLeft {
		p.Left |= 1 << len(p.Siblings)
	}
	p.Siblings = append(p.Siblings, sibling)
	return p
}

// Root follows the path from leaf.
func (p Path) Root(leaf Hash) Hash {
	for i, sibling := range p.Siblings {
		if p.Left>>i&1 == 1 {
			leaf = branch(sibling, leaf)
		} else {
			leaf = branch(leaf, sibling)
		}
	}
	return leaf
}

func (p *Path) walk(c *codec.Codec) {
	codec.List(c, &p.Siblings, maxPath, func(h *Hash, c *codec.Codec) { c.Fixed(h[:]) })
	codec.Number(c, &p.Left)
	c.Require(p.Left>>len(p.Siblings) == 0, "a Merkle path has more sides than steps")
}
