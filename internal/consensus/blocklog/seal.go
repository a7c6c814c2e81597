package blocklog

import (
	"bytes"
	"encoding/binary"
	"io"

	"ferrowmere.coop/tallyline/internal/platform/disk"
)

// A seal says how far a file must reach, so that damage is not taken for the file's end. It is the first record, and is
// overwritten for each vote, whose fsync it shares. It lies within one sector, which a power cut leaves old or new.
type seal struct {
	synced  int64 // the end of the vote before the last
	syncing int64 // the end of the last vote, whose fsync a power cut may have interrupted
}

const (
	sealSize   = 16
	sealEnd    = disk.HeaderSize + recordHeaderSize + sealSize
	sectorSize = 512
)

func (s seal) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(s.synced)), uint64(s.syncing))
}

func decodeSeal(contents [sealSize]byte) seal {
	return seal{int64(binary.BigEndian.Uint64(contents[:])), int64(binary.BigEndian.Uint64(contents[8:]))}
}

// sealVote notes that the file ends with a vote. The vote before it must have been synced.
func (f *logFile) sealVote() error {
	f.seal = seal{synced: f.seal.syncing, syncing: f.size}
	_, err := f.file.WriteAt(encodeRecord(sealRecord, f.seal.encode()), disk.HeaderSize)
	return err
}

// hasLostVotes reports whether a file that has just been read lacks a vote that the node may have signed.
//
// A vote is signed only after its fsync, so one that a power cut has torn does not count. A power cut leaves the
// file short, or leaves zeros up to the end of a sector. Any other fault in the last vote's records is damage.
func (f *logFile) hasLostVotes() (bool, error) {
	if f.size < f.seal.synced {
		return true, nil
	}
	var sector, zeros [sectorSize]byte
	for at := f.size; at < f.seal.syncing; {
		size := min(sectorSize-at%sectorSize, f.seal.syncing-at)
		n, err := f.file.ReadAt(sector[:size], at)
		if err != nil && err != io.EOF {
			return false, err
		} else if int64(n) < size || bytes.Equal(sector[:size], zeros[:size]) {
			return false, nil
		}
		at += size
	}
	return f.size < f.seal.syncing, nil
}
