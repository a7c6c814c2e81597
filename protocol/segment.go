package protocol

import (
	"iter"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Segment is a run of entries from one device's log, perhaps none. The
// entries stay encoded: a node moves millions of them a second.
type Segment struct {
	Device DeviceID
	First  uint64 // the first entry's sequence number; a log starts at 1
	Prev   Hash   // the head before it
	Count  int
	Data   []byte // the entries, each written by AppendEntry
	Packed []byte // the same as they came, if that was in a packed sync
}

// NewSegment encodes entries as a segment.
func NewSegment(device DeviceID, first uint64, prev Hash, entries []Entry) Segment {
	s := Segment{Device: device, First: first, Prev: prev, Count: len(entries)}
	var previous int64
	for i := range entries {
		s.Data = AppendEntry(s.Data, &entries[i], previous)
		previous = entries[i].Time
	}
	return s
}

// Last is the last entry's sequence number: First-1 if there is none.
func (s *Segment) Last() uint64 { return s.First + uint64(s.Count) - 1 }

// All yields each entry with its sequence number. It stops at one that cannot
// be read, which a verified segment does not have.
func (s *Segment) All() iter.Seq2[uint64, Entry] { return s.entries(false) }

func (s *Segment) entries(peek bool) iter.Seq2[uint64, Entry] {
	return func(yield func(uint64, Entry) bool) {
		var e Entry
		var err error
		for seq, b := s.First, s.Data; len(b) > 0; seq++ {
			if peek {
				b, err = PeekEntry(b, &e)
			} else {
				b, err = ReadEntry(b, &e)
			}
			if err != nil || !yield(seq, e) {
				return
			}
		}
	}
}

// HeadAt returns the head after entry seq, from First-1 to Last.
func (s *Segment) HeadAt(seq uint64) Hash {
	var e Entry
	var err error
	head := s.Prev
	for n, b := s.First, s.Data; n <= seq && len(b) > 0; n++ {
		if b, err = PeekEntry(b, &e); err != nil || e.Check() != nil {
			break
		}
		head = Chain(head, &e)
	}
	return head
}

// A Move is the part of an entry that bears on money.
type Move struct {
	To     AccountID
	Refund bool // so it is not a sale
	Amount Amount
}

var errMoreEntries = Errorf(Malformed, "the segment holds more entries than it says")

// follow checks every entry of s under a version of the rules. If all are good it gives v the segment, with its moves, marks and head.
func (v *Verified) follow(s *Segment, rules int) (err error) {
	var e Entry
	log, b := newChain(s.Prev), s.Data
	defer chains.Put(log)
	moves, marks := make([]Move, 0, min(s.Count, len(b))), make([]mark, 0, min(s.Count, len(b))/marksEvery)
	for range s.Count {
		encoded := b
		if b, err = PeekEntry(b, &e); err != nil {
			return err
		} else if err = e.Check(); err != nil {
			return err
		} else if e.Extension != "" && e.Extension.rules() > rules {
			return errLaterRules
		}
		moves = append(moves, Move{e.To, e.Refund.Seq != 0, e.Amount})
		if log.add(encoded[:len(encoded)-len(b)], e.Time); len(moves)%marksEvery == 0 {
			marks = append(marks, mark{log.head(), len(s.Data) - len(b), e.Time})
		}
	}
	if len(b) > 0 {
		return errMoreEntries
	}
	v.Segment, v.Moves, v.marks, v.Head = s, moves, marks, log.head()
	return nil
}

func (s *Segment) walkPlace(c *codec.Codec) {
	codec.Number(c, &s.Device)
	codec.Number(c, &s.First)
	c.Fixed(s.Prev[:])
	codec.Number(c, &s.Count)
	c.Require(s.First > 0, "a log starts at entry 1")
	refuseUnless(c, s.Count <= MaxSegmentEntries, TooLarge, "the segment has too many entries")
}

func (s *Segment) walk(c *codec.Codec) {
	s.walkPlace(c)
	c.Bytes(&s.Data, MaxCommandBytes)
}

// conflicts reports whether s and t cannot both be part of one log.
func (s *Segment) conflicts(t *Segment) bool {
	seq := min(s.Last(), t.Last())
	return seq+1 >= max(s.First, t.First) && s.HeadAt(seq) != t.HeadAt(seq)
}
