package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"runtime"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store/archive"
	"ferrowmere.coop/tallyline/protocol"
)

// A Source is what Load needs besides the store's own files.
type Source struct {
	Charter   *protocol.Charter
	Verifiers protocol.Verifiers
	// Fetch mends the archive, should a block that must be replayed be damaged.
	Fetch Fetch
	// GiveWay, if set, is called by Reindex after each second of work, and may hold it up while the node is busy.
	GiveWay func(context.Context)
	// Restored, if set, is told the height from which the replay begins.
	Restored func(height uint64)
	// Replayed, if set, is shown the ledger just after each block that is replayed.
	Replayed func(*ledger.Ledger, *ledger.Applied)
}

// Load returns the ledger as of the archive's last block, and brings the index up to it, unless
// that is left to Reindex. Call it before the first Append, and Reindex after it. If no checkpoint lies above a gap,
// it waits for the gap to be filled.
func (s *Store) Load(ctx context.Context, from Source) (*ledger.Ledger, error) {
	l := ledger.New(from.Charter)
	restored, err := s.LoadCheckpoint(restoreInto(&l, from.Charter, ledger.Restore))
	if err != nil {
		return nil, err
	}
	s.log.Info("replaying the archive", "checkpoint", restored, "height", s.Height())
	if from.Restored != nil {
		from.Restored(restored)
	}
	for l.Height() < s.Height() {
		err := Replay(ctx, l, from.Verifiers, s.Blocks(l.Height()+1), func(applied *ledger.Applied) error {
			if from.Replayed != nil {
				from.Replayed(l, applied)
			}
			return s.Append(&applied.Block, applied.Postings)
		})
		if errors.Is(err, disk.ErrDamaged) {
			err = s.Mend(ctx, err, from.Fetch)
		} else if errors.Is(err, archive.ErrLacking) {
			err = throttle.Sleep(ctx, peersPause)
		}
		if err != nil {
			return nil, err
		}
	}
	return l, nil
}

// restoreInto returns a reader of checkpoints, which replaces a ledger only if it succeeds.
func restoreInto(l **ledger.Ledger, charter *protocol.Charter, restore func(*protocol.Charter, io.Reader) (*ledger.Ledger, error)) func(io.Reader) error {
	return func(state io.Reader) error {
		saved, err := restore(charter, state)
		*l = cmp.Or(saved, *l)
		return err
	}
}

// Replay applies blocks to a ledger, and shows each result to visit. Signatures are checked ahead
// of the ledger, on every core. If blocks ends with an error, all before it have been applied.
func Replay(ctx context.Context, l *ledger.Ledger, verifiers protocol.Verifiers, blocks iter.Seq2[*protocol.Block, error], visit func(*ledger.Applied) error) error {
	ctx, cancel := context.WithCancel(ctx)
	ahead := make(chan *batch, runtime.GOMAXPROCS(0))
	var reader errgroup.Group
	reader.Go(func() error {
		defer close(ahead)
		return readAhead(ctx, verifiers, blocks, ahead)
	})
	var err error
	for b := range ahead {
		if err == nil {
			err = b.replay(l, visit)
		}
		if err != nil {
			cancel()
		}
	}
	cancel()
	if readErr := reader.Wait(); err == nil {
		return readErr
	}
	return err
}

// A batch is enough blocks of one epoch to be worth a goroutine, however small each is.
type batch struct {
	blocks   []*protocol.Block
	size     int
	commands [][]*protocol.Verified
	checking errgroup.Group
}

const batchBytes = 64 << 10

func readAhead(ctx context.Context, verifiers protocol.Verifiers, blocks iter.Seq2[*protocol.Block, error], ahead chan<- *batch) error {
	var verifier protocol.Verifier
	b, epoch := new(batch), int64(-1)
	dispatch := func() {
		full, verifier := b, verifier
		full.checking.Go(func() error { return full.verify(verifier) })
		ahead <- full
		b = new(batch)
	}
	defer dispatch()
	for block, err := range blocks {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if int64(block.Epoch) != epoch {
			dispatch()
			if verifier, err = verifiers(block.Epoch); err != nil {
				return fmt.Errorf("block %d: %w", block.Height, err)
			}
			epoch = int64(block.Epoch)
		}
		b.blocks, b.size = append(b.blocks, block), b.size+len(block.Results)
		for _, raw := range block.Commands {
			b.size += len(raw)
		}
		if b.size >= batchBytes {
			dispatch()
		}
	}
	return nil
}

func (b *batch) verify(verifier protocol.Verifier) error {
	for _, block := range b.blocks {
		commands, err := verifier.VerifyBlock(block)
		if err != nil {
			return err
		}
		b.commands = append(b.commands, commands)
	}
	return nil
}

func (b *batch) replay(l *ledger.Ledger, visit func(*ledger.Applied) error) error {
	if err := b.checking.Wait(); err != nil {
		return err
	}
	for i, block := range b.blocks {
		applied, err := l.Replay(block, b.commands[i])
		if err == nil {
			err = visit(applied)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
