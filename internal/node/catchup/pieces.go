package catchup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// stallAfter is how long a snapshot may go without a new piece. Six pieces on their way over one line of 1 Mbit/s take less.
const stallAfter = time.Minute

// A wishlist hands out the pieces that are still wanted. Once every one has been asked for, it hands them out again, the
// oldest first, so a liar that sits on a piece holds up nothing.
type wishlist struct {
	mu     sync.Mutex
	wanted []int
}

func (w *wishlist) next() (piece int, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.wanted) == 0 {
		return 0, false
	}
	piece = w.wanted[0]
	w.wanted = append(w.wanted[1:], piece)
	return piece, true
}

// strike takes a piece off the list. It reports whether that was still wanted, and how many others are.
func (w *wishlist) strike(piece int) (wanted bool, left int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.Index(w.wanted, piece)
	if i >= 0 {
		w.wanted = slices.Delete(w.wanted, i, i+1)
	}
	return i >= 0, len(w.wanted)
}

type arrival struct {
	index int
	piece []byte
}

// Pieces fetches some pieces of a snapshot from all the peers at once, and gives each to put once it has checked it.
// It fails with ErrNoneHas if they stop coming.
func (p *Peers) Pieces(ctx context.Context, ledger protocol.Hash, m *protocol.Manifest, missing []int, put func(index int, piece []byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var askers sync.WaitGroup
	defer askers.Wait()
	defer cancel()
	list, arrivals := &wishlist{wanted: slices.Clone(missing)}, make(chan arrival)
	for _, id := range p.mesh.Peers() {
		askers.Go(func() { p.askForPieces(ctx, id, m, m.Hash(ledger), list, arrivals) })
	}
	stalled := time.NewTimer(stallAfter)
	for left := len(missing); left > 0; {
		select {
		case a := <-arrivals:
			var wanted bool
			if wanted, left = list.strike(a.index); !wanted {
				continue
			} else if err := put(a.index, a.piece); err != nil {
				return err
			}
			stalled.Reset(stallAfter)
		case <-stalled.C:
			return ErrNoneHas
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// askForPieces keeps one peer busy, until it lies.
func (p *Peers) askForPieces(ctx context.Context, id peer.ID, m *protocol.Manifest, manifest protocol.Hash, list *wishlist, arrivals chan<- arrival) {
	for index, ok := list.next(); ok && ctx.Err() == nil; index, ok = list.next() {
		switch r := p.ask(ctx, id, TopicPiece, m.Outcome.Height, uint64(index)); {
		case r.err != nil && !errors.Is(r.err, errMalformed):
			throttle.Sleep(ctx, longestPause)
		case len(r.parts) != 2 || !bytes.Equal(r.parts[0], manifest[:]): // Its build may have another format.
			return
		case protocol.HashOf(r.parts[1]) != m.Pieces[index]:
			p.lies(id)
			return
		default:
			select {
			case arrivals <- arrival{index, r.parts[1]}:
			case <-ctx.Done():
			}
		}
	}
}
