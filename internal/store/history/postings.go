package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/protocol"
)

// A shelf fetches postings by number. It keeps its first error, and finds nothing after that.
type shelf struct {
	rows *pebble.Iterator
	err  error
}

// browse lends use a shelf, and returns whatever went wrong with it.
func (x *Index) browse(use func(*shelf) error) error {
	rows, err := x.db.NewIter(&pebble.IterOptions{LowerBound: postingKey(0), UpperBound: progressKey})
	if err != nil {
		return err
	}
	s := &shelf{rows: rows}
	err = use(s)
	return errors.Join(err, s.err, rows.Close())
}

// get returns a posting that must exist. It is valid until the next call.
func (s *shelf) get(number uint64) (p protocol.Posting, ok bool) {
	if s.err != nil {
		return p, false
	}
	if key := postingKey(number); !s.rows.SeekGE(key) || !bytes.Equal(s.rows.Key(), key) {
		s.err = errors.Join(fmt.Errorf("posting %d is missing", number), s.rows.Error())
		return p, false
	}
	var value []byte
	if value, s.err = s.rows.ValueAndErr(); s.err == nil {
		p, _, s.err = protocol.ReadPosting(value)
	}
	return p, s.err == nil
}

// countAt returns how many of the index's postings had been made by a height.
func (s *shelf) countAt(height uint64, now progress) uint64 {
	if height == now.Height {
		return now.Postings
	}
	return uint64(sort.Search(int(now.Postings), func(before int) bool {
		p, _ := s.get(uint64(before) + 1)
		return p.Height > height
	}))
}

// each visits the postings from low to high, until visit returns false.
func (s *shelf) each(low, high uint64, visit func(number uint64, p *protocol.Posting) bool) {
	for number := low; number <= high; number++ {
		if p, ok := s.get(number); !ok || !visit(number, &p) {
			return
		}
	}
}

func (x *Index) postings(low, high uint64, visit func(number uint64, p *protocol.Posting) bool) error {
	return x.browse(func(s *shelf) error {
		s.each(low, high, visit)
		return nil
	})
}

// runOf returns the run that had confirmed an entry by a height, or nil if none had.
func (x *Index) runOf(height uint64, id protocol.SpendID) (run *protocol.Posting, err error) {
	rows, err := x.db.NewIter(&pebble.IterOptions{LowerBound: runKey(id.Device, id.Seq), UpperBound: runKey(id.Device, math.MaxUint64)})
	if err != nil {
		return nil, err
	}
	if rows.First() {
		number, _ := binary.Uvarint(rows.Value())
		err = x.postings(number, number, func(_ uint64, p *protocol.Posting) bool {
			if p.Height <= height && p.Run.First <= id.Seq {
				run, p.Run.Data = p, slices.Clone(p.Run.Data)
			}
			return false
		})
	}
	return run, errors.Join(err, rows.Close())
}
