package protocol

import "ferrowmere.coop/tallyline/internal/platform/codec"

// The entries of a tail were nearly all made under one grant. Its time is longer than the rest of a plain entry,
// and a receipt must stay quick to scan. So a tail may state it once, after its segment, for every entry that has no note.

// encodeTail returns the bytes that are sealed.
func encodeTail(s Segment) []byte {
	var e Entry
	var shared Time
	for b := s.Data; len(b) > 0; {
		if b, _ = PeekEntry(b, &e); b == nil || !e.noted() { // it would be given a time that it does not have
			return encode(s.walk)
		} else if e.hasOnlyGrant() {
			shared = e.GrantedAt
		}
	}
	if shared == 0 {
		return encode(s.walk)
	}
	b := s.Data
	for e, s.Data = (Entry{}), make([]byte, 0, len(b)); len(b) > 0; {
		previous := e.Time
		if b, _ = PeekEntry(b, &e); e.hasOnlyGrant() && e.GrantedAt == shared {
			e.GrantedAt = 0
		}
		s.Data = AppendEntry(s.Data, &e, previous)
	}
	return encode(func(c *codec.Codec) {
		s.walk(c)
		codec.Number(c, &shared)
	})
}

// hasOnlyGrant reports whether the entry has nothing in its note but the time of its grant.
func (e *Entry) hasOnlyGrant() bool {
	return *e == Entry{To: e.To, Amount: e.Amount, Time: e.Time, GrantedAt: e.GrantedAt}
}

// decodeTail undoes encodeTail. It leaves Entry.Check to the caller.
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
	b := s.Data
	s.Data = make([]byte, 0, 2*len(b))
	for range s.Count {
		previous := e.Time
		if b, err = PeekEntry(b, &e); err != nil {
			return nil, err
		} else if !e.noted() {
			e.GrantedAt = shared
		}
		s.Data = AppendEntry(s.Data, &e, previous)
	}
	if len(b) > 0 {
		return nil, errBadEntry
	}
	return &s, nil
}
