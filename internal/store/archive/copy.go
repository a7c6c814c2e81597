package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// CheckSource returns an error unless another archive has all of this one's blocks, and those that it has lost from its end.
func (r *Reader) CheckSource(source *Reader) error {
	if source.Height() < r.end.saved {
		return errors.Join(fmt.Errorf("the copy has %d blocks and the node only %d, so the copy is left as it is; if the node has lost blocks for good, choose a new folder", r.end.saved, source.Height()), source.lost())
	}
	if lost := r.lost(); lost != nil {
		for block, err := range source.Blocks(r.Height() + 1) {
			if err != nil {
				return errors.Join(lost, err)
			} else if block.Height == r.end.saved {
				break
			}
		}
	}
	for shared := r.Height(); shared > 0; {
		ours, err := r.Block(shared)
		if damage, ok := errors.AsType[*DamageError](err); ok {
			shared = damage.Height - 1
			continue
		}
		theirs, otherErr := source.Block(shared)
		if err = errors.Join(err, otherErr); err == nil && !bytes.Equal(ours.Data, theirs.Data) {
			return fmt.Errorf("the two archives differ at block %d, so the copy is left as it is; after a recovery, choose a new folder", shared)
		}
		return err
	}
	return nil
}

// Progress, unless it is nil, is told how much of a step is done.
type Progress func(step string, done, total int64)

func (p Progress) show(step string, done, total uint64) {
	if p != nil {
		p(step, int64(done), int64(total))
	}
}

// CopyFrom takes whatever this archive lacks, or has in a damaged state, from one that has passed CheckSource. Every byte is
// checked on the way, so damage is never copied; and nothing that is whole here is changed.
// If it stops at a damaged block, those before it still get their certificates, without which a node could not serve them.
func (a *Archive) CopyFrom(ctx context.Context, source *Reader, progress Progress) error {
	return errors.Join(a.mendAll(ctx, source, progress), a.copyBlocks(ctx, source, progress), a.copyCertificates(source), source.lost())
}

// mendAll reads every volume, since nothing else reads a backup until it is needed.
func (a *Archive) mendAll(ctx context.Context, source *Reader, progress Progress) (failed error) {
	for height := uint64(1); height <= a.Height() && ctx.Err() == nil; {
		progress.show("Checking the blocks that were copied before", height, a.Height())
		next, err := a.Check(height)
		if damage, ok := errors.AsType[*DamageError](err); ok {
			a.log.Warn("mending the copy; if this happens again, replace its disk", "file", damage.Path, "height", damage.Height)
			if err = a.Mend(ctx, damage.Height, source.fetch); err != nil {
				err = fmt.Errorf("%w, so the copy cannot be restored beyond it: %w", damage, err)
			}
		}
		height, failed = next, cmp.Or(failed, err)
	}
	return cmp.Or(failed, ctx.Err())
}

// fetch is a Fetch from this archive.
func (r *Reader) fetch(ctx context.Context, height uint64) (blocks [][]byte, err error) {
	size := 0
	for block, err := range r.Blocks(height) {
		if err != nil && len(blocks) == 0 {
			return nil, err
		} else if err != nil || size >= maxUnsynced {
			break
		}
		blocks, size = append(blocks, block.Data), size+len(block.Data)
	}
	return blocks, ctx.Err()
}

func (a *Archive) copyBlocks(ctx context.Context, source *Reader, progress Progress) error {
	for block, err := range source.Blocks(a.Height() + 1) {
		if err = errors.Join(err, ctx.Err()); err == nil {
			err = a.Append(block)
		}
		if err != nil {
			return err
		}
		progress.show("Copying blocks", block.Height, source.Height())
	}
	return nil
}

func (a *Archive) copyCertificates(source *Reader) error {
	height, err := a.Sync()
	for from := uint64(1); err == nil && from <= min(height, source.Height()); {
		var certificates []Record
		if certificates, from, err = source.Certificates(from); err == nil {
			err = a.AddCertificates(slices.DeleteFunc(certificates, func(c Record) bool { return c.Height > height })...)
		}
	}
	return err
}
