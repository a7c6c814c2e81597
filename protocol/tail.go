package protocol

import "ferrowmere.coop/tallyline/internal/platform/codec"

// The entries of a tail were nearly all made under one grant. Its time is longer than the rest of a plain entry,
// and a receipt must stay quick to scan. So a tail may state it once, after its segment, for every entry that has no note.

// encodeTail returns the bytes that are sealed.
func encodeTail(s Segment) []byte {
	var entries []Entry
	var shared Time
	for _, e := range s.All() {
		if !e.noted() { // it would be given a time that it does not have
			return encode(s.walk)
		}
		if entries = append(entries, e); e == e.withOnly(e.GrantedAt) {
			shared = e.GrantedAt
		}
	}
	if shared == 0 {
		return encode(s.walk)
	}
	for i, e := range entries {
		if e == e.withOnly(shared) {
			entries[i].GrantedAt = 0
		}
	}
	s = NewSegment(s.Device, s.First, s.Prev, entries)
	return encode(func(c *codec.Codec) {
		s.walk(c)
		codec.Number(c, &shared)
	})
}

// withOnly returns the entry with nothing in its note but the time of a grant.
func (e *Entry) withOnly(grantedAt Time) Entry {
	return Entry{To: e.To, Amount: e.Amount, Time: e.Time, GrantedAt: grantedAt}
}

// decodeTail undoes encodeTail.
func decodeTail(plain []byte) (*Segment, error) {
	var s Segment
	var shared Time
	err := decode(plain, func(c *codec.Codec) {
		if s.walk(c); len(c.Buffer()) > 0 {
			codec.Number(c, &shared)
			c.Require(shared != 0, "a tail's shared time is 0")
		}
	})
	if err != nil || shared == 0 {
		return &s, err
	}
	var e Entry
	var entries []Entry
	b := s.Data
	for range s.Count {
		if b, err = ReadEntry(b, &e); err != nil {
			return nil, err
		} else if !e.noted() {
			e.GrantedAt = shared
		}
		entries = append(entries, e)
	}
	if len(b) > 0 {
		return nil, errBadEntry
	}
	return new(NewSegment(s.Device, s.First, s.Prev, entries)), nil
}
