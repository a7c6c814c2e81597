package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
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
func (a *Archive) CopyFrom(ctx context.Context, source *Reader) error {
	for block, err := range source.Blocks(a.Height() + 1) {
		if err = errors.Join(err, ctx.Err()); err == nil {
			err = a.Append(block)
		}
		if err != nil {
			return err
		}
	}
	if _, err := a.Sync(); err != nil {
		return err
	}
	last, err := a.LastCertificate()
	for from := last.Height + 1; err == nil && from <= source.Height(); {
		var certificates []Record
		if certificates, from, err = source.Certificates(from); err == nil {
			err = a.AddCertificates(certificates...)
		}
	}
	return errors.Join(err, source.lost())
}
