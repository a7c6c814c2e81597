package comet

import (
	"cmp"
	"context"
	"slices"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// CometBFT drops a message for a height or a round that it has yet to reach, and counts on gossip to bring it again.
// The quickest node's proposal often comes that early. So each session keeps a few such messages until they are due.

const (
	maxEarly      = 32 // messages from one peer
	maxEarlyBytes = 2 * maxBlockBytes
	// earlyHeights is how far ahead they may be. A node that is further behind fetches whole blocks.
	earlyHeights = 2
)

// A turn is a round of a height.
type turn struct {
	height int64
	round  int32
}

func (t turn) isAfter(u turn) bool {
	return cmp.Or(cmp.Compare(t.height, u.height), cmp.Compare(t.round, u.round)) > 0
}

type earlyMessage struct {
	p2p.Envelope
	due  turn
	size int
}

// dueAt is the first turn at which CometBFT takes a message.
func dueAt(e p2p.Envelope) turn {
	switch m := e.Message.(type) {
	case *cmtcons.Proposal:
		return turn{m.Proposal.Height, m.Proposal.Round}
	case *cmtcons.BlockPart:
		return turn{m.Height, m.Round}
	case *cmtcons.Vote:
		return turn{height: m.Vote.GetHeight()}
	}
	return turn{}
}

// hand gives CometBFT a message now, or keeps it until it is due.
func (b *transport) hand(from *session, e p2p.Envelope, size int) {
	from.handing.Lock()
	defer from.handing.Unlock()
	now, due, kept := b.handDue(from), dueAt(e), size
	for _, m := range from.early {
		kept += m.size
	}
	if due.isAfter(now) && due.height <= now.height+earlyHeights && len(from.early) < maxEarly && kept <= maxEarlyBytes {
		from.early = append(from.early, earlyMessage{e, due, size})
		b.turned.Raise() // in case the turn has come meanwhile
	} else {
		b.receive(from, e)
	}
}

// handDue gives CometBFT those of a session's early messages that are due, in order, and returns the turn by which it
// judged. The session's lock for handing is held.
func (b *transport) handDue(from *session) turn {
	now := *b.turn.Load()
	from.early = slices.DeleteFunc(from.early, func(m earlyMessage) bool {
		if m.due.isAfter(now) {
			return false
		}
		b.receive(from, m.Envelope)
		return true
	})
	return now
}

// receive ends the session if its message makes CometBFT's reactor panic, as the reactor expects of its network stack.
func (b *transport) receive(from *session, e p2p.Envelope) {
	defer func() {
		if recover() != nil {
			from.link.Close()
		}
	}()
	if dueAt(e) != (turn{}) {
		b.awaitRoom(from.link.Context())
	}
	if from.link.Err() == nil {
		b.reactor.Receive(e)
	}
}

// entered is told of each of CometBFT's steps, with CometBFT's lock held.
func (b *transport) entered(now turn) {
	if now != *b.turn.Load() {
		b.turn.Store(&now)
		b.turned.Raise()
	}
}

// handEarly hands on early messages as they fall due, until ctx ends.
func (b *transport) handEarly(ctx context.Context) {
	for b.turned.Wait(ctx) {
		for id := range b.allowances {
			if s := b.session(id); s != nil {
				s.handing.Lock()
				b.handDue(s)
				s.handing.Unlock()
			}
		}
	}
}
