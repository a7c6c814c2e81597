package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// journalPageBytes leaves room in an answer for base64, and for the posting that overfills the page.
const journalPageBytes = 2 << 20

// nearBlocks is how far back a statement's height can be before a search is quicker than passing over the account's later postings.
const nearBlocks = 32

// A cursor is where a page begins: a posting's number, and how many of its lines earlier pages had.
type cursor struct {
	Posting uint64
	Lines   uint32
}

func (c cursor) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, c)
	return b
}

// decodeCursor returns the zero cursor for the first page.
func decodeCursor(b []byte) (c cursor, err error) {
	if len(b) == 0 {
		return c, nil
	}
	if n, _ := binary.Decode(b, binary.BigEndian, &c); n != len(b) || c.Posting == 0 || c.Posting > math.MaxInt64 {
		return c, protocol.Errorf(protocol.Malformed, "that is not a cursor; pass the previous page's, or none")
	}
	return c, nil
}

// Statement answers a QueryStatement. Like every read, it waits until q.Height has been indexed,
// and its answer is the same on every node.
func (x *Index) Statement(ctx context.Context, q *protocol.Query) (*protocol.Statement, error) {
	from, err := decodeCursor(q.Cursor)
	if err != nil {
		return nil, err
	}
	page := &protocol.Statement{Entries: []protocol.Line{}}
	err = x.at(ctx, q.Height, func(now progress) error {
		return x.browse(func(s *postingReader) error {
			within := walk{account: q.Account, low: 1, high: now.Postings, backward: q.Newest}
			if q.Newest && now.Height > q.Height+nearBlocks {
				within.high = s.lastAt(q.Height, now.Postings)
			}
			if from.Posting > 0 && q.Newest {
				within.high = min(within.high, from.Posting)
			} else if from.Posting > 0 {
				within.low = from.Posting
			}
			var lines []protocol.Line
			within.visit = func(number uint64) bool {
				var height uint64
				switch height, lines = x.linesOf(s, number, q.Account, lines[:0]); {
				case s.err != nil, q.Newest && height <= q.Since:
					return false
				case height > q.Height:
					return q.Newest
				case number == from.Posting:
					return fill(page, q, lines, from)
				}
				return fill(page, q, lines, cursor{Posting: number})
			}
			return x.take(within)
		})
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// fill adds a posting's lines to a page, from a cursor on, and reports whether all of them fitted.
func fill(page *protocol.Statement, q *protocol.Query, lines []protocol.Line, at cursor) bool {
	if q.Newest {
		slices.Reverse(lines)
	}
	for ; int(at.Lines) < len(lines); at.Lines++ {
		if len(page.Entries) == q.PageSize() {
			page.Next = at.encode()
			return false
		}
		page.Entries = append(page.Entries, lines[at.Lines])
	}
	return true
}

// Tell fills in the Line and Bounced of those of q's spends that the ledger has found confirmed.
//
// Only a confirmed spend takes time to look up. So each is looked up once, or a stranger could name it thousands of times, and time the answer.
func (x *Index) Tell(ctx context.Context, q *protocol.Query, views []protocol.SpendView) error {
	repeated := repeats(q.Spends)
	for _, places := range repeated {
		for _, i := range places[1:] {
			views[i].Confirmed = false
		}
	}
	err := x.at(ctx, q.Height, func(progress) error {
		hits := x.cache.latestOf(views)
		for i, found := range hits {
			// Entry 0 counts as confirmed, and is in no run. Loading runs is slow, so it stops once nobody waits.
			if found.run == nil && views[i].Confirmed && views[i].Seq > 0 && ctx.Err() == nil {
				r, err := x.runOf(q.Height, q.Spends[i])
				if err != nil {
					return err
				} else if r != nil {
					found = hit{r, r.words[q.Spends[i].Seq-r.Run.First]}
					hits[i] = found
				}
			}
			if r := found.run; r != nil && r.Height <= q.Height {
				e := r.entry(found.word)
				views[i].Line, views[i].Bounced = r.Tell(q, i, &e)
			}
		}
		for _, places := range repeated {
			tellAgain(q, views, places, hits[places[0]])
		}
		return nil
	})
	return cmp.Or(err, ctx.Err())
}

// repeats returns the places of each spend that is named more than once.
func repeats(ids []protocol.SpendID) (repeated [][]int) {
	order := make([]int, len(ids))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(ids[a].Device, ids[b].Device), cmp.Compare(ids[a].Seq, ids[b].Seq))
	})
	for n := 1; len(order) > 0; order, n = order[n:], 1 {
		for n < len(order) && ids[order[n]] == ids[order[0]] {
			n++
		}
		if n > 1 {
			repeated = append(repeated, order[:n])
		}
	}
	return repeated
}

// tellAgain fills in the other places of a spend from what was found for its first. It does no work for one that is told nothing.
func tellAgain(q *protocol.Query, views []protocol.SpendView, places []int, found hit) {
	var e protocol.Entry
	r := found.run
	if r != nil {
		e = r.entry(found.word)
	}
	concerned, hash := r != nil && r.Height <= q.Height && (q.Account == r.Account || q.Account == e.To), e.ShortHash()
	for _, i := range places[1:] {
		if views[i].Confirmed = views[places[0]].Confirmed; concerned && (len(q.ShortHashes) == 0 || q.ShortHashes[i] == hash) {
			views[i].Line, views[i].Bounced = r.Tell(q, i, &e)
		}
	}
}

// Run returns the run that had confirmed an entry by a height, or nil if none had. It lacks its entries.
func (x *Index) Run(ctx context.Context, height uint64, id protocol.SpendID) (p *protocol.Posting, err error) {
	err = x.at(ctx, height, func(progress) error {
		r, err := x.runOf(height, id)
		if r != nil {
			p = new(r.Posting)
			p.Run.Data = nil
		}
		return err
	})
	return p, err
}

// Journal answers a QueryJournal.
func (x *Index) Journal(ctx context.Context, q *protocol.Query) (*protocol.Journal, error) {
	from, err := decodeCursor(q.Cursor)
	if err != nil {
		return nil, err
	}
	page := &protocol.Journal{Postings: []byte{}}
	err = x.at(ctx, q.Height, func(now progress) error {
		return x.postings(max(from.Posting, 1), now.Postings, func(number uint64, p *protocol.Posting) bool {
			if p.Height > q.Height {
				return false
			}
			if len(page.Postings) >= journalPageBytes {
				page.Next = cursor{Posting: number}.encode()
				return false
			}
			page.Postings = p.Append(page.Postings)
			return true
		})
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}
