package history

import (
	"math/bits"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// Memory has as many heads as a generation has items: 4 million, in 224 MiB, by default. That is enough for the runs of a
	// million devices and their payees. Opening reads only one in openedShare of them, since a million take a second or two.
	openedShare = 4
	// maxEarlierRuns is how far back a device's runs are followed before a seek in the database is quicker.
	maxEarlierRuns = 32
	// deviceBuckets bounds the memory for devices, at 32 MiB.
	deviceBuckets = 1 << 22
)

// A head is what all the items of one posting share.
type head struct {
	first, height     uint64
	time, granted     protocol.Time
	device            protocol.DeviceID
	account, accounts protocol.AccountID
	count             uint32
	earlier           uint64 // the number of the run before this one in its device's bucket, if that is known
}

func (p *row) head() head {
	return head{
		first: p.Run.First, height: p.Height, time: p.Time, granted: p.granted,
		device: p.Run.Device, account: p.Account, accounts: p.Accounts, count: uint32(p.Run.Count),
	}
}

// describe and bounces are Posting.SpendLine and Posting.Bounces. Making a posting for each spend took as long as finding it.
func (h *head) describe(line *protocol.Line, seq uint64, e *protocol.Entry) {
	*line = e.Line(h.account, protocol.SpendID{Device: h.device, Seq: seq})
	line.Height, line.Confirmed = h.height, h.time
}

func (h *head) bounces(to protocol.AccountID) bool { return to >= h.accounts }

func (h *head) has(id protocol.SpendID) bool {
	return h.device == id.Device && id.Seq-h.first < uint64(h.count)
}

func (h *head) seqOf(at position) uint64 { return h.first + at.slot() - 1 }

// heads has those of the latest postings. Each saves a seek in the database, which has them all.
type heads struct {
	size        uint64 // a power of two
	first, last uint64 // the numbers that have been added
	ring        []head
	latest      sparse[protocol.DeviceID, uint64] // by bucket, the number of its last run
}

func newHeads(about int) heads { return heads{size: 1 << (bits.Len(uint(about)|1) - 1)} }

func (s *heads) add(number uint64, p *row) {
	h := p.head()
	if h.device != 0 {
		latest := s.latest.edit(h.device % deviceBuckets)
		h.earlier, *latest = *latest, number
	}
	if s.last = number; s.first == 0 {
		s.first = number
	}
	s.ring = grown(s.ring, int(min(number-s.first+1, s.size)))
	*s.numbered(number) = h
}

// numbered returns a head, or nil if it is not here.
func (s *heads) numbered(number uint64) *head {
	if s.last-number >= uint64(len(s.ring)) {
		return nil
	}
	return &s.ring[(number-s.first)&(s.size-1)]
}

// find gives each search the run with its spend, or the number 0. The first two steps
// miss the processor's cache, so each has a short loop of its own, in which the misses overlap.
func (s *heads) find(searches []search) {
	for i := range searches {
		searches[i].number = s.latest.get(searches[i].Device % deviceBuckets)
	}
	for i := range searches {
		if h := s.numbered(searches[i].number); h != nil {
			searches[i].head = *h
		}
	}
	for i := range searches {
		f := &searches[i]
		for steps := 0; !f.head.has(f.SpendID); steps++ {
			h := s.numbered(f.head.earlier)
			if h == nil || steps == maxEarlierRuns {
				f.number = 0
				break
			}
			f.number, f.head = f.head.earlier, *h
		}
	}
}

// grown returns s with at least n elements.
func grown[T any](s []T, n int) []T {
	if n <= len(s) {
		return s
	}
	return append(s, make([]T, n-len(s))...)
}
