package history

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A sheet has every balance after some posting. The index saves one now and then, and works out
// any other from the last before it. So a past day's balances cost the same however old the ledger is.
type sheet struct {
	sparse[protocol.AccountID, protocol.Amount]
	after uint64 // the posting's number
}

const (
	// A sheet is saved after itemsPerBalance items for each balance in the last, so that sheets take about a fiftieth
	// as much disk as the history. It is never saved sooner than a generation's items over sheetsPerGeneration.
	itemsPerBalance     = 2
	sheetsPerGeneration = 4

	balancesPerAnswer = 50_000
)

func (s *sheet) post(p *protocol.Posting) {
	paid := p.Amount
	if s.after++; p.Run.Device == 0 {
		*s.edit(p.To) += paid
	}
	var e protocol.Entry
	for data := p.Run.Data; len(data) > 0; {
		if data, _ = protocol.PeekEntry(data, &e); !p.Bounces(&e) { // The run has been verified.
			*s.edit(e.To) += e.Amount
			paid += e.Amount
		}
	}
	*s.edit(p.Account) -= paid
}

func walkSheetPage(page *[sparsePage]protocol.Amount) func(*codec.Codec) {
	return func(c *codec.Codec) {
		for i := range page {
			codec.Signed(c, &page[i])
		}
	}
}

// savedSheet returns the last sheet that was saved up to a posting, or that of no postings.
func (r *reader) savedSheet(upTo uint64) *sheet {
	s := new(sheet)
	key, value, ok := r.move([]byte{sheetRows}, func(rows *pebble.Iterator) bool { return rows.SeekLT(sheetKey(upTo+1, 0)) })
	for ; ok; key, value, ok = r.move(sheetKey(s.after, 0)[:sheetPrefix], (*pebble.Iterator).Prev) {
		var page uint32
		s.after, page = splitSheetKey(key)
		s.edit(protocol.AccountID(page * sparsePage))
		r.check(codec.Decode(value, walkSheetPage(s.pages[page])))
	}
	return s
}

func (r *reader) sheetAfter(number uint64) *sheet {
	s := r.savedSheet(number)
	for s.after < number && r.check(r.x.Err()) {
		s.post(new(r.posting(s.after + 1)))
	}
	return s
}

// A reckoning takes a sheet through a generation. It goes by the items as they are written, which come
// in the sheet's own order. Going by the postings would read them all back from the archive.
type reckoning struct {
	*sheet
	start uint64
	runs  []reckonedRun // one for each posting
}

type reckonedRun struct {
	payer, accounts protocol.AccountID
	paid            protocol.Amount
}

// beginSheet returns nil unless a sheet is due after a generation. A recent index has no balances to begin from.
func (x *Index) beginSheet(g *generation, at progress) (k *reckoning, err error) {
	if x.sheetDebt += int64(g.count); x.sheetDebt <= int64(x.generation/sheetsPerGeneration) || x.reach.Base > 0 {
		return nil, nil
	}
	err = x.browse(at, func(r *reader) {
		k = &reckoning{r.sheetAfter(g.start), g.start, make([]reckonedRun, len(g.postings))}
		for i := 0; i < len(k.runs) && r.check(x.Err()); i++ {
			h := r.head(k.after + 1)
			if k.runs[i] = (reckonedRun{payer: h.account, accounts: h.accounts}); h.device == 0 {
				k.post(new(r.posting(k.after + 1)))
			} else {
				k.after++
			}
		}
	})
	if isArchives(err) {
		return nil, nil // The archive will be mended, and the sheet stays due.
	}
	return k, err
}

func (k *reckoning) add(account protocol.AccountID, at position, b body) {
	if run := &k.runs[at.number()-k.start-1]; len(b) > 1 && account < run.accounts {
		amount := b.amount()
		*k.edit(account) += amount
		run.paid += amount
	}
}

// addSheet adds one that has had all of a generation's items to the batch that ends that generation.
func (x *Index) addSheet(batch *pebble.Batch, s *reckoning) {
	for _, run := range s.runs {
		*s.edit(run.payer) -= run.paid
	}
	x.sheetDebt = itemsPerBalance * sparsePage // The first page is free.
	for n, page := range s.pages {
		if page != nil {
			_ = batch.Set(sheetKey(s.after, uint32(n)), codec.Append(nil, walkSheetPage(page)), nil)
			x.sheetDebt -= itemsPerBalance * sparsePage
		}
	}
}

// lateSheets are the last that were asked for, since each is read a page at a time.
type lateSheets struct {
	mu   sync.Mutex
	kept [2]*sheet
}

func (l *lateSheets) after(r *reader, number uint64) *sheet {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.kept {
		if s != nil && s.after == number {
			return s
		}
	}
	s := r.sheetAfter(number)
	if r.err == nil {
		l.kept = [...]*sheet{s, l.kept[0]}
	}
	return s
}

// lastBefore returns the number of the last posting before a time.
func (r *reader) lastBefore(t protocol.Time) uint64 {
	return r.lastUnless(func(h head) bool { return h.time >= t })
}

// PastBalances answers a QueryPastBalances.
func (x *Index) PastBalances(ctx context.Context, q *protocol.Query) (*protocol.PastBalances, error) {
	page := &protocol.PastBalances{Rows: []protocol.PastBalance{}}
	err := x.read(ctx, q.Height, func(r *reader) {
		last := min(r.lastBefore(protocol.Time(q.Since)), r.lastAt(q.Height))
		if !r.need(r.Base == 0) || last == 0 {
			return
		}
		page.Height = r.head(last).height
		for account, balance := range x.lateSheets.after(r, last).from(q.Account) {
			if *balance != 0 && len(page.Rows) == balancesPerAnswer {
				page.Next = account
				return
			} else if *balance != 0 {
				page.Rows = append(page.Rows, protocol.PastBalance{Account: account, Balance: *balance})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}
