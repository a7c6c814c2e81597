package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// topicOffer is answered with the last block of the history that a node offers: its handover. The
// blocks before that one are in its archive.
const topicOffer peer.Topic = "offer"

const (
	// These bound how far an offer may go beyond a node's own archive. Honest ones are seldom large, so
	// the bytes start at MinBytes, and grow only for as long as the recovery gets no further.
	MaxBlocks      = 4096
	MinBytes       = 3 * protocol.MaxBlockBytes
	bytesPerSecond = 256 << 10
	maxBytes       = 1 << 30
	// maxAhead is how far past this node's clock an offered block may be dated. If the ledger's time is ahead of the clock
	// already, up to maxLead more is allowed.
	maxAhead = protocol.Period(time.Minute / time.Millisecond)
	maxLead  = time.Hour

	askEvery    = 200 * time.Millisecond
	callTimeout = time.Minute
)

// offer shows the node's own history to its peers, and votes for it.
func (r *run) offer(ctx context.Context) error {
	own, err := r.ownOffer()
	if err != nil {
		r.Log.Error("this node has no history to offer; give it another order", "error", err)
		return nil
	}
	block := own.Block.Encode()
	r.mesh.Serve(topicOffer, func(_ context.Context, from peer.ID, _ []byte) ([]byte, error) {
		if r.Roster.Committee().Index(protocol.PublicKey(from)) < 0 {
			return nil, errors.New("that is only for the committee")
		}
		return block, nil
	})
	draft := draftPath(r.Home, r.mesh.Self())
	if err := saveBlocks(draft, func(keep func([]byte) error) error { return keep(block) }); err != nil {
		return err
	}
	return r.vote(ctx, own, draft)
}

// vote signs a history's nomination, once the draft of the blocks that it adds to the archive is safely in its place.
func (r *run) vote(ctx context.Context, handover *ledger.Applied, draft string) error {
	m := &protocol.Nomination{Handover: *handover.Handover(protocol.Certificate{Outcome: handover.Outcome}), Archives: r.Order.Action.Archives}
	if !r.Intact() && len(m.Archives) == 0 || !r.begin(m) {
		return disk.OS.Remove(draft)
	}
	// An order that names this node cannot finish without it, so it need never be late.
	for !r.Intact() && !wasInTime(r.Home, r.Order.Epoch()) {
		if err := throttle.Sleep(ctx, retryEvery); err != nil {
			return err
		}
	}
	last := handover.Outcome.Hash(r.Roster.Ledger)
	if err := keepHistory(r.Home, last, draft); err != nil {
		return err
	}
	r.Log.Info("voting for a history", "height", handover.Outcome.Height, "outcome", last.ShortHash())
	m.Sign(r.Roster.EpochID(r.Roster.Epoch()), r.Home.Key)
	r.add(m)
	return nil
}

// ownOffer returns the block that would end the epoch after the node's own archive.
func (r *run) ownOffer() (*ledger.Applied, error) {
	if r.Last != nil && r.Last.Committee != nil && r.Last.Outcome.Epoch == r.Roster.Epoch() {
		return r.Last, nil // A device may hold its certificate, so no other handover will do.
	}
	if r.Order.Ends(r.Roster.Committee()) {
		return nil, errors.New("the order names other nodes or bylaws than the present ones")
	}
	command, err := r.Verifier.Verify(protocol.Command{Order: r.Order.Order}.Encode(r.Roster.Ledger))
	if err != nil {
		return nil, err
	}
	l := r.fork()
	applied := l.Apply(l.Height()+1, max(l.Time(), r.Roster.Charter.Founded), []*protocol.Verified{command})
	if applied.Committee == nil {
		return nil, fmt.Errorf("the ledger refuses the order: %w", applied.Results[0].Code.Err())
	}
	return applied, nil
}

func (r *run) fork() *ledger.Ledger {
	r.forking.Lock()
	defer r.forking.Unlock()
	return r.Ledger.Clone()
}

// review votes for each history that a peer offers, if it is sound and has all of this node's blocks.
func (r *run) review(ctx context.Context, from peer.ID) error {
	var judged []byte
	for pause, afterVote := askEvery, askEvery; throttle.Sleep(ctx, pause) == nil; {
		offer, err := r.call(ctx, from)
		if err != nil || bytes.Equal(offer, judged) {
			continue
		}
		var handover *ledger.Applied
		draft := draftPath(r.Home, from)
		err = saveBlocks(draft, func(keep func([]byte) error) (err error) {
			if handover, err = r.replay(ctx, from, offer, keep); err == nil && !r.mayEndIn(from, handover) {
				r.Log.Warn("passing over a history that ends in another order", "peer", from)
				return errOtherOrder
			}
			return err
		})
		if err == nil || errors.Is(err, errShort) || errors.Is(err, errOtherOrder) {
			judged = offer
		} else if ctx.Err() == nil {
			r.Log.Warn("passing over a peer's history for now", "peer", from, "error", err)
		}
		if err == nil {
			if err := r.vote(ctx, handover, draft); err != nil {
				return err
			}
			throttle.Sleep(ctx, afterVote)
			afterVote += afterVote / 2 // An honest node changes its offer a few times. A liar could keep changing it, to fill the disk.
		}
		pause = min(pause+pause/2, callTimeout)
	}
	return ctx.Err()
}

var errOtherOrder = errors.New("it ends in another order")

// mayEndIn reports whether the node may vote for the handover that a peer offers. If its order accepts a loss, a liar
// must not end the recovery with an earlier order or a change of committee, which may accept none. But the old chain may have decided that one,
// so it counts once f+1 peers offer it. An honest peer that is only late with the new order will not vote for it later.
func (r *run) mayEndIn(from peer.ID, handover *ledger.Applied) bool {
	order := handover.Handover(protocol.Certificate{}).Result.Command
	if len(r.Order.Action.Archives) == 0 || order == r.Order.ID(r.Roster.Ledger).ShortHash() {
		return true
	}
	r.otherOrders.Store(from, handover.Outcome)
	offers := 0
	for _, outcome := range r.otherOrders.Range {
		if outcome == handover.Outcome {
			offers++
		}
	}
	return offers > r.Roster.Committee().F()
}

// whileArriving returns a context that ends a call once none of its reply has arrived for a whole callTimeout. The line may
// be thin, and a liar that drips its reply delays only the review of its own offer.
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

func (r *run) call(ctx context.Context, from peer.ID) ([]byte, error) {
	ctx, cancel := whileArriving(ctx)
	defer cancel()
	return r.mesh.Call(ctx, from, topicOffer, []byte{0})
}

var errShort = errors.New("it lacks blocks that this node has")

// replay fetches what an offer has beyond this node's archive, and checks all of it: no certificate
// vouches for these blocks, so a liar may have made them up. If they pass, they hold only commands
// that their senders signed, in a sequence that a proposer could have chosen. They may be too many
// for memory, so each goes to keep.
func (r *run) replay(ctx context.Context, from peer.ID, offer []byte, keep func([]byte) error) (applied *ledger.Applied, err error) {
	last, err := protocol.DecodeBlock(offer)
	if err != nil {
		return nil, err
	}
	l, count, size := r.fork(), 0, 0
	if last.Height <= l.Height() {
		return nil, errShort
	}
	latest := r.latestAfter(l.Time())
	for l.Height() < last.Height {
		raw := offer
		if l.Height()+1 < last.Height {
			raw, err = r.fetch(ctx, from, l.Height()+1)
		}
		if err == nil {
			applied, err = r.replayBlock(l, raw, latest)
		}
		if err != nil {
			return nil, err
		}
		if count, size = count+1, size+len(raw); count > MaxBlocks || size > r.room() {
			return nil, errors.New("it is too far ahead")
		}
		if err := keep(raw); err != nil {
			return nil, err
		}
	}
	if applied.Committee == nil {
		return nil, errors.New("it does not end in a handover")
	}
	// Clearances lapse by the ledger's time, which has stood still: the nodes that they vouch for may be long gone.
	if !reflect.DeepEqual(applied.Committee, r.Roster.Committee().Next()) {
		err = r.Running(ctx, applied.Committee)
	}
	return applied, err
}

func (r *run) room() int {
	return min(MinBytes+int(time.Since(r.began).Seconds())*bytesPerSecond, maxBytes)
}

// latestAfter is the latest time that an offered block may have, after a block of time last. If the ledger's time is
// ahead of the clocks, they cannot tell how long the committee ran on, so the bound grows as the recovery goes on
// until it covers any honest block. Blocks dated by fast clocks that only one archive holds look just like forged
// ones, so the stewards must allow for those in their order.
func (r *run) latestAfter(last protocol.Time) protocol.Time {
	lead := min(max(0, time.Until(last.Std())), maxLead)
	return max(protocol.TimeOf(time.Now()), last.Add(protocol.PeriodOf(lead+time.Since(r.began)))).Add(maxAhead).Add(r.Order.Action.Lead)
}

func (r *run) fetch(ctx context.Context, from peer.ID, height uint64) ([]byte, error) {
	ctx, cancel := whileArriving(ctx)
	defer cancel()
	return r.Peers.BlockOf(ctx, from, height)
}

func (r *run) replayBlock(l *ledger.Ledger, raw []byte, latest protocol.Time) (*ledger.Applied, error) {
	block, err := protocol.DecodeBlock(raw)
	if err != nil {
		return nil, err
	}
	if block.Epoch != r.Roster.Epoch() {
		return nil, fmt.Errorf("block %d is of another epoch", block.Height)
	} else if block.Time > latest {
		return nil, fmt.Errorf("block %d is dated %s ahead of this node's clock; if the committee's clocks were fast, the stewards must order again with --clocks-were-fast-by",
			block.Height, time.Until(block.Time.Std()).Round(time.Second))
	}
	commands := r.Verifier.VerifyAll(block.Commands)
	if slices.ContainsFunc(commands, func(c *protocol.Verified) bool { return c == nil || !c.Order.Passes(r.Roster.Committee(), block.Time) }) {
		return nil, fmt.Errorf("block %d has a command that no honest node would have kept", block.Height)
	}
	return l.Replay(block, commands)
}
