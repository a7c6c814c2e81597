package rejoin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// historyWaits is how long history waits for a node that neither votes nor gets any nearer to it. Its committee may have stopped.
const historyWaits = 20 * time.Second

// noteHurry keeps history off the line, which the node needs in order to vote.
func (r *Rejoiner) noteHurry() { r.hurried.Store(new(time.Now())) }

// awaitSpareLine returns once the node may fetch something that can wait, with the pace at which it may. The last such
// fetch took so long.
func (r *Rejoiner) awaitSpareLine(ctx context.Context, hasVoted func() bool, worked time.Duration) (pace int64, _ error) {
	for {
		if !r.Members.Seated() && r.Prober.HasCaughtUp() { // It has no votes to delay, and a change of committee may be waiting for it.
			return 0, nil
		} else if hasVoted() {
			r.giveWay(ctx, worked)
			r.noteHurry()
			return r.sparePace(), nil
		} else if time.Since(*r.hurried.Load()) >= historyWaits {
			return r.sparePace(), nil
		} else if err := throttle.Sleep(ctx, retryEvery); err != nil {
			return 0, err
		}
	}
}

// sparePace is what one of the two fetches of history may take of the line.
func (r *Rejoiner) sparePace() int64 {
	if r.sideBySide.Load() && r.excerpting.Load() {
		return r.Peers.SparePace() / 2
	}
	return r.Peers.SparePace()
}

// indexEnd is the time of the last block in the whole index, or the ledger's founding if that cannot be read.
func (r *Rejoiner) indexEnd() protocol.Time {
	if s := r.Replica.Store; s.History.Height() > 0 {
		for block, err := range s.Blocks(s.History.Height()) {
			if err == nil {
				return block.Time
			}
		}
	}
	return r.Members.Roster().Charter.Founded
}

// giveWay comes between two steps of the work on history. In a rush it rests for as long as the last step took, and no
// longer: a rush is when the other nodes most need this one to take its share of the reads, and ten members can fake one.
func (r *Rejoiner) giveWay(ctx context.Context, worked time.Duration) {
	for began := time.Now(); r.Rush() && time.Since(began) < worked && throttle.Sleep(ctx, retryEvery) == nil; {
	}
}

// FetchHistory fills the gaps that snapshots have left in the archive, newest first, while the node has nothing more
// urgent to fetch. It returns nil once the archive is whole. A new gap comes only with a new start.
func (r *Rejoiner) FetchHistory(ctx context.Context, hasVoted func() bool) error {
	s, began := r.Replica.Store, time.Now()
	if s.Lacking() == 0 {
		return nil
	}
	r.Log.Warn("the archive lacks history, which the node fetches once it votes", "blocks", s.Lacking())
	r.noteHurry()
	defer r.sideBySide.Store(false)
	indexEnd := r.indexEnd()
	for pause, worked := time.Duration(0), time.Duration(0); s.Lacking() > 0; {
		if err := throttle.Sleep(ctx, pause); err != nil {
			return err
		}
		// If the node lacks no more than a grant's lifetime, the excerpts bring the very history that the blocks do. Either
		// may be the quicker, since the postings of long logs are five times the size of their blocks.
		r.sideBySide.Store(indexEnd >= r.Replica.Tip().Time.Add(-r.Members.Roster().Committee().GrantLifetime))
		pace, err := r.awaitSpareLine(ctx, hasVoted, worked)
		if err != nil {
			return err
		} else if pause, worked = retryEvery, 0; r.excerpting.Load() && !r.sideBySide.Load() {
			continue
		}
		step := time.Now()
		if err := r.fillGap(ctx, pace); err == nil {
			pause, worked = 0, time.Since(step)
		} else if pause = time.Second; errors.Is(err, catchup.ErrNoneHas) || errors.Is(err, disk.ErrDamaged) {
			r.Waiting.Do(func() { r.Log.Warn("cannot fetch more history yet", "blocks", s.Lacking(), "reason", err) })
		} else {
			return err
		}
	}
	r.Log.Info("the archive is whole", "took", time.Since(began))
	return nil
}

// fillGap fetches and saves the last blocks of the highest gap.
func (r *Rejoiner) fillGap(ctx context.Context, pace int64) error {
	s, roster := r.Replica.Store, r.Members.Roster()
	gaps := s.Gaps()
	gap := gaps[len(gaps)-1]
	if latest := s.LatestCertificate(); latest != nil && latest.Outcome.Epoch > roster.Epoch() {
		return fmt.Errorf("%w: a handover", catchup.ErrNoneHas)
	}
	h, err := r.Peers.History(ctx, roster, gap.First, catchup.Point{Height: gap.Last, Outcome: gap.Anchor}, pace)
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	if h.After.Height < gap.First {
		if own, err := s.HashAt(ctx, roster.Ledger, h.After.Height); err != nil {
			return err
		} else if own != h.After.Outcome {
			return fmt.Errorf("the archive's first %d blocks are of another history than the rest; keep its data folder for study, and start it with an empty one", h.After.Height)
		}
	}
	return s.Fill(h.After.Outcome, h.Blocks, h.Certificates)
}
