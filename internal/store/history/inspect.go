package history

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"log/slog"
	"reflect"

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

// Inspect reads an index that is not in use, as far as a height that its archive has, and checks that its items, its sheets and
// its rows for runs are just those that its postings call for. It returns the height that it came to, and the digest
// of the postings. An index that is absent, or waits to be built again, has height 0.
func Inspect(fsys disk.FS, folder string, archive Archive, limit uint64, reached func(height uint64)) (height uint64, digest protocol.Hash, err error) {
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
	x := &Index{db: db, archive: archive}
	defer x.closeFiles()
	if x.pages, err = fsys.Open(x.pagesPath()); errors.Is(err, fs.ErrNotExist) {
		return 0, postings.Sum(), nil
	} else if err == nil {
		err = x.loadProgress()
	}
	if err == nil {
		err = x.browse(x.progress, func(r *reader) {
			// Two sums of fingerprints are compared, so neither side need be sorted like the other.
			if last := r.lastAt(limit); r.sumWanted(last, postings, reached) != r.sumRuns(last)+r.sumItems(last) {
				r.check(fmt.Errorf("its items do not match its %d postings", last))
			}
		})
	}
	if err != nil {
		return 0, digest, x.judge(err)
	}
	return min(x.progress.Height, limit), postings.Sum(), nil
}

// sumWanted sums up what the postings up to last call for, and adds them to a digest.
func (r *reader) sumWanted(last uint64, postings *Digest, reached func(height uint64)) (sum uint64) {
	var accounts []protocol.AccountID
	var bodies []byte
	balances, sheets := new(sheet), map[uint64]bool{}
	r.each([]byte{sheetRows}, func(key, _ []byte) {
		after, _ := splitSheetKey(key)
		sheets[after] = true
	})
	for number := uint64(1); number <= last && r.err == nil; number++ {
		granted := r.row(number).granted
		p := row{Posting: r.posting(number)}
		postings.Add(&p.Posting)
		reached(p.Height)
		if balances.post(&p.Posting); sheets[number] && !reflect.DeepEqual(balances, r.savedSheet(number)) {
			r.check(fmt.Errorf("its balances after posting %d are wrong", number))
		}
		if p.Run.Device != 0 {
			sum += fingerprint(runRows, uint32(p.Run.Device), p.Run.Last(), number)
		}
		if accounts, bodies = p.appendItems(accounts[:0], bodies[:0]); p.granted != granted {
			r.check(fmt.Errorf("posting %d has the wrong time for its grant", number))
		}
		rest := bodies
		for slot, account := range accounts {
			b := bodyAt(rest)
			sum, rest = sum+fingerprintItem(account, positionOf(number, uint64(slot)), b), rest[len(b):]
		}
	}
	return sum
}

func (r *reader) sumRuns(last uint64) (sum uint64) {
	r.each([]byte{runRows}, func(key, value []byte) {
		device, seq := splitPairKey(key)
		if number, _ := binary.Uvarint(value); number <= last {
			sum += fingerprint(runRows, device, seq, number)
		}
	})
	return sum
}

func (r *reader) sumItems(last uint64) (sum uint64) {
	r.each([]byte{tableRows}, func(key, value []byte) {
		g, _ := splitPairKey(key)
		t := readTable(key, value)
		for n := range t.pages() {
			for p := r.open(r.readPages(&t, n, n), n); p.next(); {
				if at := t.positionOf(p.rank); at.number() <= last {
					sum += fingerprintItem(protocol.AccountID(g<<groupBits)|protocol.AccountID(p.rank>>rankBits), at, p.body)
				}
			}
		}
	})
	return sum
}

func fingerprintItem(account protocol.AccountID, at position, b body) uint64 {
	return fingerprint(tableRows, uint32(account), uint64(at), uint64(disk.Checksum(b)))
}

// fingerprint scrambles one fact. It guards against mistakes, not against an adversary.
func fingerprint(rows byte, id uint32, seq, number uint64) (h uint64) {
	for _, word := range [...]uint64{uint64(rows)<<32 | uint64(id), seq, number} {
		h = (h ^ word) * 0x9e3779b97f4a7c15
		h ^= h >> 29
	}
	return h
}
