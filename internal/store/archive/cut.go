package archive

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// CutAfter drops the blocks above a height from an archive that is not open, newest first, so that a
// crash leaves a shorter archive and never one with a hole. What it drops is kept beside the volumes.
func CutAfter(fsys disk.FS, folder string, height uint64) error {
	r := new(Reader)
	if _, _, err := r.load(fsys, folder); err != nil {
		return err
	}
	for r.lacks(height) != nil {
		height = r.VolumeStart(height) - 1
	}
	if r.promised > height && r.lost() == nil { // They are given up on purpose, so the archive stays intact.
		if err := r.writeFlag(height); err != nil {
			return err
		}
	}
	if err := r.noteEnd(min(height, r.height)); err != nil {
		return err
	}
	for _, first := range slices.Backward(r.firsts) {
		records, err := r.readVolume(first)
		if err != nil {
			return err
		}
		kept, path := 0, r.volumes.Path(first)
		for next := first; next <= min(height, r.height); {
			rest := records[kept:]
			if block, err := readBlock(bytes.NewReader(rest), int64(len(rest)), next); err == nil {
				kept, next = kept+int(block.size()), next+1
			} else if size, after := badStretch(rest, next, r.height); next < after && after <= height+1 {
				kept, next = kept+size, after
			} else {
				return r.explain(err, first, next)
			}
		}
		if err := disk.Replace(fsys, path+".cut", writeAll(records[kept:])); err != nil {
			return err
		}
		if first <= height {
			return disk.Replace(fsys, path, writeAll(volumeFormat.Header(), records[:kept]))
		}
		if err := errors.Join(fsys.Remove(path), disk.SyncFolder(fsys, folder)); !errors.Is(err, fs.ErrNotExist) && err != nil {
			return err
		}
	}
	return nil
}
