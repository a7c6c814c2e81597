package store

import (
	"context"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/internal/store/archive"
)

// scrubPause, between volumes, has a year's archive read about twice a day.
const scrubPause = 10 * time.Second

// Fetch gets encoded blocks that f+1 peers agree on, from a height on.
type Fetch = archive.Fetch

// Scrub reads the archive round and round until ctx ends, and mends the damage that it or any
// other reader meets. Left unread, damage could gather on every node before anyone needed the block.
func (s *Store) Scrub(ctx context.Context, fetch Fetch) {
	ticker := time.NewTicker(scrubPause)
	defer ticker.Stop()
	for next := uint64(1); ; {
		var err error
		select {
		case <-ctx.Done():
			return
		case height := <-s.archive.Damage():
			_, err = s.archive.Check(height)
		case <-ticker.C:
			volume := s.archive.VolumeStart(next)
			if next, err = s.archive.Check(next); err == nil { // A bad sector may read again.
				s.unmended.Delete(volume)
			}
			if next > s.Height() {
				next = 1
			}
		}
		if err := s.Mend(ctx, err, fetch); err != nil && ctx.Err() == nil {
			s.log.Error("cannot mend the archive yet", "error", err)
		}
	}
}

// Mend repairs the damage that an error from reading the archive tells of. It hands any other error back.
func (s *Store) Mend(ctx context.Context, err error, fetch Fetch) error {
	damage, ok := errors.AsType[*archive.DamageError](err)
	if !ok {
		return err
	}
	s.damageMet.Add(1)
	s.log.Warn("mending the archive from peers", "file", damage.Path, "height", damage.Height)
	select {
	case <-s.archive.Damage(): // Our own reading's report would have us try again without a pause.
	default:
	}
	volume := s.archive.VolumeStart(damage.Height)
	s.unmended.Store(volume, nil)
	if err = s.archive.Mend(ctx, damage.Height, fetch); err == nil {
		s.unmended.Delete(volume)
	}
	return err
}

// IsDamaged reports whether the archive has damage that Mend has been told of since Open, and has yet to repair.
func (s *Store) IsDamaged() (damaged bool) {
	s.unmended.Range(func(_, _ any) bool { damaged = true; return false })
	return damaged
}

// DamageMet counts the times that Mend has been needed. A disk that needs it often is dying.
func (s *Store) DamageMet() uint64 { return s.damageMet.Load() }
