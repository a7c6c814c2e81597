package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// An opening is the last snapshot of a month, kept for good so that the audit of a period can start from it.
// A node never reads one. If one is missing, an audit starts from an earlier one, and only takes longer.

const openingFolder = "openings"

func openingsBeside(checkpoints disk.Series) disk.Series {
	checkpoints.Folder = checkpoints.FS.PathJoin(checkpoints.FS.PathDir(checkpoints.Folder), openingFolder)
	return checkpoints
}

// keepOpening makes a snapshot its month's opening. It shares the checkpoint's file, so that costs nothing until the month ends.
func keepOpening(openings disk.Series, file string, snapshot *protocol.Snapshot) error {
	fsys, height := openings.FS, snapshot.Outcome.Height
	if err := errors.Join(disk.Prepare(fsys, openings.Folder), fsys.RemoveAll(openings.Path(height))); err != nil {
		return err
	}
	if err := vfs.LinkOrCopy(fsys, file, openings.Path(height)); err != nil {
		return err
	}
	if err := snapshotFormat.WriteFile(fsys, signaturesOf(openings).Path(height), snapshot.Encode()); err != nil {
		return err
	}
	return thinOpenings(openings)
}

// thinOpenings leaves only the last of each month.
func thinOpenings(openings disk.Series) error {
	heights, err := openings.Heights()
	if err != nil {
		return err
	}
	last, kept := map[string]uint64{}, map[uint64]bool{}
	for _, height := range heights {
		if at, err := timeOfOpening(openings, height); err == nil {
			month := at.Std().Format(protocol.MonthName)
			kept[last[month]], kept[height], last[month] = false, true, height
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrDamaged) {
			return err
		}
	}
	return removeCheckpoints(openings, func(height uint64) bool { return !kept[height] })
}

// timeOfOpening verifies nothing.
func timeOfOpening(openings disk.Series, height uint64) (protocol.Time, error) {
	raw, err := snapshotFormat.ReadFile(openings.FS, signaturesOf(openings).Path(height))
	if err != nil {
		return 0, err
	}
	snapshot, err := protocol.DecodeSnapshot(raw)
	if err != nil {
		return 0, fmt.Errorf("%w: %v", disk.ErrDamaged, err)
	}
	return snapshot.Outcome.Time, nil
}

// copyOpenings gives a backup those up to a height that it lacks, or has with damage. It removes a damaged one that the source cannot replace.
func copyOpenings(source, target disk.Series, top uint64) error {
	isWhole := func(openings disk.Series, height uint64) bool {
		_, err := timeOfOpening(openings, height)
		return err == nil && isSound(openings, height, nil)
	}
	heights, _ := source.Heights() // There need be none.
	had, _ := target.Heights()
	if heights = slices.Compact(slices.Sorted(slices.Values(append(heights, had...)))); len(heights) == 0 {
		return nil
	} else if err := disk.Prepare(target.FS, target.Folder); err != nil {
		return err
	}
	for _, height := range heights {
		if height > top || isWhole(target, height) {
			continue
		} else if !isWhole(source, height) {
			if err := removeCheckpoints(target, func(other uint64) bool { return other == height && isDamaged(target, height) }); err != nil {
				return err
			}
			continue
		}
		err := copyFile(source, target, height)
		if err == nil {
			err = copyFile(signaturesOf(source), signaturesOf(target), height)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A running node may just have replaced it.
			return err
		}
	}
	return thinOpenings(target)
}

// openBefore returns the ledger of the last opening before a time, or else the one before the first block.
func openBefore(openings disk.Series, roster *protocol.Roster, before protocol.Time) (l *ledger.Ledger, _ error) {
	heights, _ := openings.Heights() // There need be none.
	for _, height := range slices.Backward(heights) {
		if at, err := timeOfOpening(openings, height); err != nil || at >= before {
			continue
		}
		err := checkpointFormat.Load(openings.FS, openings.Path(height), func(state io.Reader) error {
			snapshot, err := verifySnapshot(openings, roster, height)
			if err == nil {
				l, err = ledger.Restore(roster.Charter, state)
			}
			if err == nil && l.OutcomeHash() != snapshot.Outcome.Hash(roster.Ledger) { // Its signers could otherwise have the audit skip days.
				return errors.New("it is the state of another block than its signatures name")
			}
			return err
		})
		if err == nil {
			return l, nil
		} else if !errors.Is(err, disk.ErrOtherFormat) {
			return nil, badOpening(openings, height, err)
		}
	}
	return ledger.New(roster.Charter), nil
}

// ErrBadOpening is a fault that no peer mends.
var ErrBadOpening = errors.New("an opening is damaged or false")

func badOpening(openings disk.Series, height uint64, why error) error {
	return fmt.Errorf("%w, %s: %v", ErrBadOpening, openings.Path(height), why)
}
