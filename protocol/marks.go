package protocol

import "slices"

// The ledger often has the front of a command's entries already. It must then find the head at its tip, and cut the rest out,
// in the one stage that cannot run in parallel. So verifying leaves marks along the way, from which either takes a few hashes.
const marksEvery = 16

// A mark is where a segment stands between two entries.
type mark struct {
	head   Hash
	offset int   // into Data
	time   int64 // of the entry before it, or 0
}

// markAt returns the mark after entry seq, from First-1 to Last.
func (v *Verified) markAt(seq uint64) mark {
	s, count := v.Segment, int(seq+1-v.Segment.First)
	at := mark{head: s.Prev}
	if count >= marksEvery {
		at = v.marks[count/marksEvery-1]
	}
	e, b := Entry{Time: at.time}, s.Data[at.offset:]
	for range count % marksEvery {
		b, _ = PeekEntry(b, &e) // It has been verified.
		at.head = Chain(at.head, &e)
	}
	return mark{at.head, len(s.Data) - len(b), e.Time}
}

// HeadAt returns the head after entry seq of v's segment, from First-1 to Last.
func (v *Verified) HeadAt(seq uint64) Hash {
	if seq >= v.Segment.Last() {
		return v.Head
	}
	return v.markAt(max(seq, v.Segment.First-1)).head
}

// Entries returns entries first to last of v's segment, which has them. There may be none.
func (v *Verified) Entries(first, last uint64) Segment {
	s := v.Segment
	if first == s.First && last == s.Last() {
		return *s
	}
	from, end := v.markAt(first-1), len(s.Data)
	if last < s.Last() {
		end = v.markAt(last).offset
	}
	part := Segment{Device: s.Device, First: first, Prev: from.head, Count: int(last + 1 - first)}
	if part.Count > 0 { // A segment's first entry has its whole time, where the others have a step.
		e := Entry{Time: from.time}
		rest, _ := PeekEntry(s.Data[from.offset:end], &e)
		part.Data = slices.Concat(AppendEntry(make([]byte, 0, 128), &e, 0), rest)
	}
	return part
}
