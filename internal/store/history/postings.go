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

// A postingReader fetches postings by number. It keeps its first error, and finds nothing after that.
type postingReader struct {
	rows *pebble.Iterator
	err  error
}

// browse calls use with a postingReader, and returns the first error that it met.
func (x *Index) browse(use func(*postingReader) error) error {
	rows, err := x.db.NewIter(&pebble.IterOptions{LowerBound: postingKey(0), UpperBound: progressKey})
	if err != nil {
		return err
	}
	s := &postingReader{rows: rows}
	err = use(s)
	return errors.Join(err, s.err, rows.Close())
}

// get returns a posting that must exist. It is valid until the next call.
func (s *postingReader) get(number uint64) (p protocol.Posting, ok bool) {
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

// lastAt returns the number of the last posting up to a height, given how many there are in all.
func (s *postingReader) lastAt(height, postings uint64) uint64 {
	return uint64(sort.Search(int(postings), func(before int) bool {
		p, ok := s.get(uint64(before) + 1)
		return !ok || p.Height > height
	}))
}

// each visits the postings from low to high, until visit returns false.
func (s *postingReader) each(low, high uint64, visit func(number uint64, p *protocol.Posting) bool) {
	for number := low; number <= high; number++ {
		if p, ok := s.get(number); !ok || !visit(number, &p) {
			return
		}
	}
}

func (x *Index) postings(low, high uint64, visit func(number uint64, p *protocol.Posting) bool) error {
	return x.browse(func(s *postingReader) error {
		s.each(low, high, visit)
		return nil
	})
}

// runOf returns the run that had confirmed an entry by a height, or nil if none had.
func (x *Index) runOf(height uint64, id protocol.SpendID) (r *run, err error) {
	if r = x.cache.holding(id); r == nil {
		r, err = x.loadRun(id)
	}
	if r == nil || r.Height > height || r.Run.First > id.Seq {
		return nil, err
	}
	return r, err
}

func (x *Index) loadRun(id protocol.SpendID) (r *run, err error) {
	rows, err := x.db.NewIter(&pebble.IterOptions{LowerBound: runKey(id.Device, id.Seq), UpperBound: runKey(id.Device, math.MaxUint64)})
	if err != nil {
		return nil, err
	}
	if rows.First() {
		number, _ := binary.Uvarint(rows.Value())
		err = x.postings(number, number, func(number uint64, p *protocol.Posting) bool {
			r = x.cache.add(number, p)
			return false
		})
	}
	return r, errors.Join(err, rows.Close())
}

// linesOf returns the height of a posting, and appends the lines of it that are in an account's statement.
func (x *Index) linesOf(s *postingReader, number uint64, account protocol.AccountID, lines []protocol.Line) (uint64, []protocol.Line) {
	r := x.cache.numbered(number)
	if r != nil && r.Account != account {
		return r.Height, slices.AppendSeq(lines, r.paying(account))
	}
	p, ok := s.get(number)
	if !ok {
		return 0, lines
	}
	if p.Run.Device != 0 && p.Account != account {
		return p.Height, slices.AppendSeq(lines, x.cache.add(number, &p).paying(account))
	}
	lines = slices.Grow(lines, p.Run.Count)
	for line := range p.Lines() {
		if p.Shows(&line, account) {
			lines = append(lines, line)
		}
	}
	return p.Height, lines
}
