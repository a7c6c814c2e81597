package recovery

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A device may hold the certificate of a block that only one archive in five has, with no certificate there. So every
// node must be able to go on from the end of the longest honest archive. The blocks that a peer has beyond this node's
// are its tail. Nothing tells a true tail from one that a liar has made up, so each is checked in full, and kept
// apart from the archive until a handover vouches for it. No node ever signs the outcome of a block in a tail, except a handover's.

// topicTip is answered by a frozen node, with the protocol.Base at which its archive ends.
const topicTip peer.Topic = "frozen/tip"

const (
	// These bound a tail. Honest ones are seldom large, so the bytes start at MinBytes, and grow only for as long as
	// the recovery gets no further.
	MaxBlocks      = 4096
	MinBytes       = 3 * protocol.MaxBlockBytes
	bytesPerSecond = 256 << 10
	maxBytes       = 1 << 30
	// maxAhead is how far past this node's clock a tail may be dated. If the ledger's time is ahead of the clock
	// already, up to maxLead more is allowed.
	maxAhead = protocol.Period(time.Minute / time.Millisecond)
	maxLead  = time.Hour

	askEvery    = 200 * time.Millisecond
	callTimeout = time.Minute
	// longestPause is between two looks at a tail that was refused. Its cause may be put right, and a draft waits 30 s.
	longestPause = 20 * time.Second
)

// A tail is a base that a peer's blocks lead to.
type tail struct {
	base protocol.Base
	path string // of the blocks, which may go on to a handover
	// beforeHandover says that they do. If the stewards give that handover up, they need lose none of the blocks before it.
	beforeHandover bool
}

// reviewTails shows the peers where this node's archive ends, and checks their tails, until ctx ends.
func (s *sitting) reviewTails(ctx context.Context) error {
	mesh := s.host.Mesh
	mesh.Serve(topicTip, func(_ context.Context, from peer.ID, _ []byte) ([]byte, error) {
		if s.roster.Committee().Index(protocol.PublicKey(from)) < 0 {
			return nil, errors.New("that is only for the committee")
		}
		return s.own.Encode(), nil
	})
	defer mesh.Accept(topicTip, nil)
	var reviews sync.WaitGroup
	for _, node := range s.roster.Committee().Nodes {
		if id := peer.ID(node.Key); id != mesh.Self() {
			reviews.Go(func() { s.review(ctx, id) })
		}
	}
	reviews.Wait()
	<-ctx.Done()
	return ctx.Err()
}

// review keeps each sound tail that one peer shows.
func (s *sitting) review(ctx context.Context, from peer.ID) {
	for afterKeeping, afterRefusing := askEvery, askEvery; ctx.Err() == nil; throttle.Sleep(ctx, askEvery) {
		tip, err := s.tipOf(ctx, from)
		if err != nil || tip.Height <= s.own.Height || s.hasTail(*tip) {
			continue
		}
		isNew, err := s.keepTail(ctx, from, *tip)
		if isNew {
			throttle.Sleep(ctx, afterKeeping)
			afterKeeping += afterKeeping / 2 // An honest node shows a few. A liar could go on showing new ones, to fill the disk.
		}
		if err != nil && ctx.Err() == nil {
			s.host.Log.Warn("passing over a peer's last blocks for now", "peer", s.nameOf(from), "error", err)
			throttle.Sleep(ctx, afterRefusing)
			afterRefusing = min(afterRefusing+afterRefusing/2, longestPause)
		}
	}
}

func (s *sitting) nameOf(id peer.ID) string {
	committee := s.roster.Committee()
	return committee.Nodes[committee.Index(protocol.PublicKey(id))].Name
}

func (s *sitting) hasTail(tip protocol.Base) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tailTo(tip) != ""
}

// tailTo returns the file whose blocks lead to a base, or "". The lock is held.
func (s *sitting) tailTo(base protocol.Base) string {
	if i := slices.IndexFunc(s.tails, func(t tail) bool { return t.base == base }); i >= 0 {
		return s.tails[i].path
	}
	return ""
}

// keepTail offers a peer's tip as a base. If that is a handover, it offers the block before too, as it would have if the
// peer had ended there, and even if it refuses the handover. It reports whether it has kept anything new.
func (s *sitting) keepTail(ctx context.Context, from peer.ID, tip protocol.Base) (isNew bool, refusal error) {
	var before protocol.Base
	var next *protocol.Committee
	draft, path := tailPath(s.host.Home, protocol.Hash(from)), tailPath(s.host.Home, tip.Outcome)
	if err := saveBlocks(draft, func(keep func([]byte) error) (err error) {
		before, next, err = s.checkTail(ctx, from, tip, keep)
		return err
	}); err != nil {
		return false, err
	}
	// Clearances lapse by the ledger's time, which has stood still: the nodes that they vouch for may be long gone.
	if tip.Ends && !reflect.DeepEqual(next, s.roster.Committee().Next()) {
		refusal = s.host.Running(ctx, next)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var found []tail
	if tip.Ends && before != s.own && !slices.ContainsFunc(s.tails, func(t tail) bool { return t.base == before && t.beforeHandover }) {
		found = append(found, tail{before, path, true})
	}
	if refusal == nil && s.tailTo(tip) == "" {
		found = append(found, tail{tip, path, false})
	}
	if len(found) == 0 {
		return false, errors.Join(refusal, disk.OS.Remove(draft))
	} else if err := disk.OS.Rename(draft, path); err != nil {
		return false, err
	}
	s.tails = append(s.tails, found...)
	return true, refusal
}

// whileArriving returns a context that ends a call once none of its reply has arrived for a whole callTimeout. The line may
// be thin, and a liar that drips its reply delays only the review of its own tail.
func whileArriving(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	arrived := new(atomic.Int64)
	go func() {
		for throttle.Sleep(ctx, callTimeout) == nil {
			if arrived.Swap(0) == 0 {
				cancel()
			}
		}
	}()
	return peer.Counting(ctx, arrived), cancel
}

func (s *sitting) tipOf(ctx context.Context, from peer.ID) (*protocol.Base, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := s.host.Mesh.Call(ctx, from, topicTip, []byte{0})
	if err != nil {
		return nil, err
	}
	tip, err := protocol.DecodeBase(reply)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tips[from] = *tip
	}
	return tip, err
}

func (s *sitting) blockOf(ctx context.Context, from peer.ID, height uint64) ([]byte, error) {
	ctx, cancel := whileArriving(ctx)
	defer cancel()
	return s.host.Peers.BlockOf(ctx, from, height)
}

// checkTail fetches the blocks from the end of this node's archive to a peer's tip, and replays them. If they pass,
// they hold only commands that their senders signed, in a sequence that a proposer could have chosen. They may be too
// many for memory, so each goes to keep. It returns the state before the last, and the committee that that hands over to, if any.
func (s *sitting) checkTail(ctx context.Context, from peer.ID, tip protocol.Base, keep func([]byte) error) (before protocol.Base, next *protocol.Committee, _ error) {
	if tip.Height > s.own.Height+MaxBlocks {
		return before, nil, errTooFar
	}
	l, size := s.fork(), 0
	for latest := s.latestAfter(l.Time()); l.Height() < tip.Height; {
		raw, err := s.blockOf(ctx, from, l.Height()+1)
		if err != nil {
			return before, nil, err
		}
		block, err := protocol.DecodeBlock(raw)
		if size += len(raw); err != nil {
			return before, nil, err
		} else if size > s.room() {
			return before, nil, errTooFar
		} else if block.Time > latest {
			return before, nil, fmt.Errorf("block %d is dated %s ahead of this node's clock", block.Height, block.Time.Std().Sub(s.host.Clock()).Round(time.Second))
		}
		before = s.baseOf(l)
		applied, err := s.replay(l, block)
		if err != nil {
			return before, nil, err
		}
		next = applied.Committee
		if err := keep(raw); err != nil {
			return before, nil, err
		}
	}
	if s.baseOf(l) != tip {
		return before, nil, errors.New("they are of another history than this node's archive")
	}
	return before, next, nil
}

var errTooFar = errors.New("it is too far ahead")

func (s *sitting) room() int {
	return min(MinBytes+int(time.Since(s.began).Seconds())*bytesPerSecond, maxBytes)
}

// latestAfter is the latest time that a tail may have, after a block of time last. If the ledger's time is ahead of
// the clocks, they cannot tell how long the committee ran on, so the bound grows until it covers any honest block.
func (s *sitting) latestAfter(last protocol.Time) protocol.Time {
	now := s.host.Clock()
	lead := min(max(0, last.Std().Sub(now)), maxLead)
	return max(protocol.TimeOf(now), last.Add(protocol.PeriodOf(lead+time.Since(s.began)))).Add(maxAhead)
}

// replay applies a block of a tail, if consensus could have made it. An order with a plan is refused under any rules,
// or a liar could have it carried out with no endorsements.
func (s *sitting) replay(l *ledger.Ledger, block *protocol.Block) (*ledger.Applied, error) {
	if block.Epoch != s.roster.Epoch() {
		return nil, fmt.Errorf("block %d is of another epoch", block.Height)
	}
	commands := s.verifier.VerifyAll(block.Commands)
	if slices.ContainsFunc(commands, func(c *protocol.Verified) bool {
		return c == nil || !c.Order.Passes(s.roster.Committee(), block.Time) || c.Order != nil && c.Order.Action.Plan != nil
	}) {
		return nil, fmt.Errorf("block %d has a command that no honest node would have kept", block.Height)
	}
	return l.Replay(block, commands)
}
