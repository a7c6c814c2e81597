package device

import (
	"bytes"
	"cmp"
	"iter"

	"ferrowmere.coop/tallyline/protocol"
)

// A position is the state of a log after one of its entries.
type position struct {
	Seq  uint64
	Head protocol.Hash
	Time int64 // the entry's, from which the next one's is encoded
	// Used is all that was ever spent. Only differences between
	// nearby positions are taken, so it may wrap around.
	Used protocol.Amount
}

func (p position) after(e *protocol.Entry) position {
	return position{Seq: p.Seq + 1, Head: protocol.Chain(p.Head, e), Time: e.Time, Used: p.Used + e.Amount}
}

// A log is the part of a device's hash chain that it still keeps: the entries
// after base, encoded.
type log struct {
	base, end position
	data      []byte
	marks     []mark // so that finding an entry takes no longer in a long log
}

// A mark is kept for every markEvery entries.
type mark struct {
	position
	offset int // in data, of the next entry
}

const markEvery = 32

// add appends e, and returns its encoding.
func (l *log) add(e *protocol.Entry) []byte {
	n := len(l.data)
	l.data = protocol.AppendEntry(l.data, e, l.end.Time)
	if l.end = l.end.after(e); l.end.Seq%markEvery == 0 {
		l.marks = append(l.marks, mark{l.end, len(l.data)})
	}
	return l.data[n:]
}

// heads returns the head at each mark, and at the end.
func (l *log) heads() []byte {
	b := make([]byte, 0, (len(l.marks)+1)*len(l.end.Head))
	for _, m := range l.marks {
		b = append(b, m.Head[:]...)
	}
	return append(b, l.end.Head[:]...)
}

// restore gives an empty log its data and heads, so that opening a device does not hash each entry again.
func (l *log) restore(data, heads []byte) (err error) {
	e, size := protocol.Entry{Time: l.end.Time}, len(l.end.Head)
	for rest := data; len(rest) > 0; {
		if rest, err = protocol.PeekEntry(rest, &e); err != nil {
			return err
		} else if err = cmp.Or(e.Check(), e.Extension.Understood()); err != nil {
			return err
		}
		l.end.Seq, l.end.Time, l.end.Used = l.end.Seq+1, e.Time, l.end.Used+e.Amount
		if l.end.Seq%markEvery == 0 {
			heads = heads[copy(l.end.Head[:], heads):]
			l.marks = append(l.marks, mark{l.end, len(data) - len(rest)})
		}
	}
	if len(heads) != size || len(l.data) > 0 {
		return errGarbled
	}
	l.data, l.end.Head = data, protocol.Hash(heads)
	return nil
}

// all yields each entry with its sequence number.
func (l *log) all() iter.Seq2[uint64, *protocol.Entry] { return l.search(0, nil) }

// readEntry decodes what add encoded, which was checked on its way in.
func readEntry(b []byte, e *protocol.Entry) []byte {
	rest, err := protocol.PeekEntry(b, e)
	if err != nil {
		panic("device: an unchecked entry is in the log: " + err.Error())
	}
	return rest
}

// from returns the part of the log after entry seq, which is from base to end.
// It shares the log's bytes, and has no marks.
func (l *log) from(seq uint64) log {
	if seq == l.end.Seq {
		return log{base: l.end, end: l.end}
	}
	start := l.mark(l.marksThrough(seq))
	rest := log{base: start.position, end: l.end, data: l.data[start.offset:]}
	for e := (protocol.Entry{Time: rest.base.Time}); rest.base.Seq < seq; {
		rest.data = readEntry(rest.data, &e)
		rest.base = rest.base.after(&e)
	}
	return rest
}

// at returns the position after entry seq.
func (l *log) at(seq uint64) position { return l.from(seq).base }

// dropThrough forgets the entries up to seq, and frees their memory.
func (l *log) dropThrough(seq uint64) {
	if seq > l.base.Seq {
		rest := l.from(seq)
		for _, m := range l.marks {
			if m.Seq > seq {
				rest.marks = append(rest.marks, mark{m.position, m.offset - (len(l.data) - len(rest.data))})
			}
		}
		*l = rest
		l.data = bytes.Clone(l.data)
	}
}

// segment returns entries after+1 to last.
func (l *log) segment(device protocol.DeviceID, after, last uint64) protocol.Segment {
	rest := l.from(after)
	s := protocol.Segment{Device: device, First: after + 1, Prev: rest.base.Head, Count: int(last - after)}
	if s.Count > 0 { // only its first entry is encoded otherwise than in the log
		first := protocol.Entry{Time: rest.base.Time}
		others := readEntry(rest.data[:len(rest.data)-len(l.from(last).data)], &first)
		s.Data = append(protocol.AppendEntry(nil, &first, 0), others...)
	}
	return s
}

// search yields the entries after a number. It passes over those between two marks if their bytes lack a text.
// Each lasts only until the next, though its texts stay good, since the log's bytes are never written over.
func (l *log) search(after uint64, text []byte) iter.Seq2[uint64, *protocol.Entry] {
	return func(yield func(uint64, *protocol.Entry) bool) {
		e := new(protocol.Entry)
		for i := l.marksThrough(min(after, l.end.Seq)); i <= len(l.marks); i++ {
			start := l.mark(i)
			run := l.data[start.offset:l.mark(i+1).offset]
			if e.Time = start.Time; !bytes.Contains(run, text) {
				continue
			}
			for seq := start.Seq + 1; len(run) > 0; seq++ {
				if run = readEntry(run, e); seq > after && !yield(seq, e) {
					return
				}
			}
		}
	}
}

// entry returns nil if the log does not have that number.
func (l *log) entry(seq uint64) *protocol.Entry {
	if seq > l.base.Seq {
		for _, e := range l.search(seq-1, nil) {
			return e
		}
	}
	return nil
}

func (l *log) marksThrough(seq uint64) int {
	return max(0, int(seq/markEvery)-int(l.base.Seq/markEvery))
}

// mark counts the base as mark 0, and the end as the last.
func (l *log) mark(i int) mark {
	if i == 0 {
		return mark{position: l.base}
	} else if i > len(l.marks) {
		return mark{l.end, len(l.data)}
	}
	return l.marks[i-1]
}
