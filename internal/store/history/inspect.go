package history

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/protocol"
)

// A Digest sums up postings, so that those in an index can be compared with those of a replay.
type Digest struct {
	hash   hash.Hash
	buffer []byte
}

// NewDigest returns the digest of no postings.
func NewDigest() *Digest { return &Digest{hash: sha256.New()} }

// Add takes in the next posting.
func (d *Digest) Add(p *protocol.Posting) {
	d.buffer = p.Append(d.buffer[:0])
	d.hash.Write(d.buffer)
}

// Sum is the digest so far.
func (d *Digest) Sum() protocol.Hash { return protocol.Hash(d.hash.Sum(nil)) }

// Inspect reads all of an index that is not in use, and checks that its lists and its rows for runs
// are just those that its postings call for. It returns the index's height, and the digest of its
// postings up to a limit. An index that is absent, or waits to be built again, has height 0.
func Inspect(fsys disk.FS, folder string, limit uint64) (height uint64, digest protocol.Hash, err error) {
	db, postings := newDatabase(fsys, folder, slog.New(slog.DiscardHandler)), NewDigest()
	db.readOnly = true
	if _, err = sealFormat.ReadFile(fsys, db.sealPath()); errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrOtherFormat) {
		return 0, postings.Sum(), nil
	} else if err == nil {
		err = db.open()
	}
	if err != nil {
		return 0, digest, db.fail(err)
	}
	defer db.Close()
	x := &Index{db: db}
	if err = x.resume(); err == nil {
		err = x.crossCheck(func(p *protocol.Posting) {
			if p.Height <= limit {
				postings.Add(p)
			}
		})
	}
	if err != nil {
		return 0, digest, db.fail(err)
	}
	return min(x.progress.Height, limit), postings.Sum(), nil
}

// crossCheck compares two sums of fingerprints, so it needs neither side sorted like the other.
func (x *Index) crossCheck(visit func(*protocol.Posting)) error {
	var wanted, found uint64
	listedLast := map[protocol.AccountID]uint64{}
	err := x.postings(1, x.progress.Postings, func(number uint64, p *protocol.Posting) bool {
		visit(p)
		if p.Run.Device != 0 {
			wanted += fingerprint(runRows, uint32(p.Run.Device), p.Run.Last(), number)
		}
		concerned(p, func(account protocol.AccountID) {
			if number <= x.progress.Listed && listedLast[account] != number {
				listedLast[account] = number
				wanted += fingerprint(listRows, uint32(account), 0, number)
			}
		})
		return true
	})
	if err != nil {
		return err
	}
	rows, err := x.db.NewIter(&pebble.IterOptions{UpperBound: postingKey(0)})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid(); rows.Next() {
		found += fingerprintRow(rows.Key(), rows.Value())
	}
	if err := rows.Close(); err != nil || found == wanted {
		return err
	}
	return fmt.Errorf("its lists do not match its %d postings", x.progress.Postings)
}

func fingerprintRow(key, value []byte) (sum uint64) {
	id, n := splitPairKey(key)
	if key[0] == runRows {
		number, _ := binary.Uvarint(value)
		return fingerprint(runRows, id, n, number)
	}
	for account, number := range (row{group(id), n, value}).all {
		sum += fingerprint(listRows, uint32(account), 0, number)
	}
	return sum
}

// fingerprint scrambles one fact. It guards against mistakes, not against an adversary.
func fingerprint(rows byte, id uint32, seq, number uint64) (h uint64) {
	for _, word := range [...]uint64{uint64(rows)<<32 | uint64(id), seq, number} {
		h = (h ^ word) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	return h
}
