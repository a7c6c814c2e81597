package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
)

// CopyFrom adds the blocks and certificates of another archive that this one lacks. Every byte is
// checked on the way, so damage is never copied; and nothing that this one has is changed.
func (a *Archive) CopyFrom(ctx context.Context, source *Reader) error {
	shared := min(a.Height(), source.Height())
	if shared > 0 {
		ours, err := a.Block(shared)
		theirs, otherErr := source.Block(shared)
		if err := errors.Join(err, otherErr); err != nil {
			return err
		}
		if !bytes.Equal(ours.Data, theirs.Data) {
			return fmt.Errorf("the two archives differ at block %d, so they are not of one ledger", shared)
		}
	}
	for block, err := range source.Blocks(shared + 1) {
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
	return err
}
