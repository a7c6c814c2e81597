package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
)

// CheckSource returns an error unless another archive has all of this one's blocks.
func (a *Archive) CheckSource(source *Reader) error {
	shared := a.Height()
	if source.Height() < shared {
		return fmt.Errorf("the copy has %d blocks and the node only %d, so the copy is left as it is; if the node has lost blocks for good, choose a new folder", shared, source.Height())
	}
	if shared > 0 {
		ours, err := a.Block(shared)
		theirs, otherErr := source.Block(shared)
		if err := errors.Join(err, otherErr); err != nil {
			return err
		}
		if !bytes.Equal(ours.Data, theirs.Data) {
			return fmt.Errorf("the two archives differ at block %d, so the copy is left as it is; after a recovery, choose a new folder", shared)
		}
	}
	return nil
}

// CopyFrom adds the later blocks and certificates of an archive that has passed CheckSource. Every byte is
// checked on the way, so damage is never copied; and nothing that this one has is changed.
// If it stops at a damaged block, those before it still get their certificates, without which a node could not serve them.
func (a *Archive) CopyFrom(ctx context.Context, source *Reader) error {
	return errors.Join(a.copyBlocks(ctx, source), a.copyCertificates(source), source.lost())
}

func (a *Archive) copyBlocks(ctx context.Context, source *Reader) error {
	for block, err := range source.Blocks(a.Height() + 1) {
		if err = errors.Join(err, ctx.Err()); err == nil {
			err = a.Append(block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) copyCertificates(source *Reader) error {
	height, err := a.Sync()
	if err != nil {
		return err
	}
	last, err := a.LastCertificate()
	for from := last.Height + 1; err == nil && from <= min(height, source.Height()); {
		var certificates []Record
		if certificates, from, err = source.Certificates(from); err == nil {
			err = a.AddCertificates(slices.DeleteFunc(certificates, func(c Record) bool { return c.Height > height })...)
		}
	}
	return err
}
