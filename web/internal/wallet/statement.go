package wallet

import (
	"context"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/storage"
	"ferrowmere.coop/tallyline/protocol"
)

// history is the wallet's copy of the account's whole statement, newest first. Only the newest
// lines are in it. The rest are in pages of their own, so that a long history costs nothing until it is searched.
type history struct {
	Lines []protocol.Line `json:"lines"`
	Older []page          `json:"older,omitzero"`
	Pages int             `json:"pages,omitzero"` // how many have been written
}

// A page refers to stored older lines, or else to a gap where the wallet lacks some.
type page struct {
	Number int   `json:"number,omitzero"`
	Latest int64 `json:"latest,omitzero"` // the latest date of its lines, by their payers or the ledger
	Gap    *gap  `json:"gap,omitzero"`
}

// A gap is left when more has happened than a sync's news holds. It covers the lines
// above the height Since and up to Top, except for the newest Known of them.
type gap struct {
	Since  uint64 `json:"since"`
	Top    uint64 `json:"top"`
	Known  int    `json:"known"`
	Cursor []byte `json:"cursor,omitzero"`
}

// firstGap is -1 if the wallet has the whole statement.
func (h history) firstGap() int {
	return slices.IndexFunc(h.Older, func(p page) bool { return p.Gap != nil })
}

func (w *Wallet) storedPage(number int) *storage.Value[[]protocol.Line] {
	return storage.NewValue[[]protocol.Line](w.config.Storage(fmt.Sprint("history/", number)))
}

// writePage returns a list of one page, or of none for no lines. If h is then not saved, the next page takes its number.
func (w *Wallet) writePage(h *history, lines []protocol.Line) ([]page, error) {
	if len(lines) == 0 {
		return nil, nil
	}
	h.Pages++
	p := page{Number: h.Pages}
	for _, line := range lines {
		p.Latest = max(p.Latest, line.Time, line.Confirmed.Std().Unix())
	}
	return []page{p}, w.storedPage(p.Number).Set(func(kept *[]protocol.Line) { *kept = lines })
}

// keepNews adds the newest lines of the statement, of which there may be more than a sync brings.
func (w *Wallet) keepNews(news []protocol.Line) error {
	if len(news) == 0 {
		return nil
	}
	return w.history.Edit(func(h *history) error {
		since := client.HeightOf(h.Lines) // another tab may have been quicker
		news := slices.DeleteFunc(slices.Clone(news), func(line protocol.Line) bool { return line.Height <= since })
		h.Lines = append(news, h.Lines...)
		if len(news) < recent && len(h.Lines) < 2*recent {
			return nil
		}
		older, err := w.writePage(h, h.Lines[recent:])
		if len(news) == recent {
			older = slices.Insert(older, 0, page{Gap: &gap{Since: since, Top: client.HeightOf(h.Lines), Known: recent}})
		}
		h.Lines, h.Older = h.Lines[:recent], append(older, h.Older...)
		return err
	})
}

// FillHistory fetches one page of what the wallet lacks of the statement, if it lacks any.
func (w *Wallet) FillHistory(ctx context.Context, _ None) (None, error) {
	known, err := w.history.Read()
	if err != nil || known.firstGap() < 0 {
		return None{}, err
	}
	g := *known.Older[known.firstGap()].Gap
	return None{}, w.online(ctx, patience, func(ctx context.Context, c *client.Client) error {
		q := protocol.Query{Kind: protocol.QueryStatement, Account: w.account(), Newest: true, Since: g.Since, Cursor: g.Cursor, Named: true}
		view, err := w.reader(c).Read(ctx, q)
		if err == nil {
			err = w.keepNames(view.Names)
		}
		if err != nil {
			return err
		}
		return w.history.Edit(func(h *history) error { return w.fill(h, g, view.Statement) })
	})
}

// fill puts a page of the statement where a gap was, and keeps what is left of the gap.
func (w *Wallet) fill(h *history, g gap, fetched *protocol.Statement) error {
	at := slices.IndexFunc(h.Older, func(p page) bool { return p.Gap != nil && p.Gap.Top == g.Top && slices.Equal(p.Gap.Cursor, g.Cursor) })
	if at < 0 {
		return nil // another tab has been quicker
	}
	lines := slices.DeleteFunc(fetched.Entries, func(line protocol.Line) bool { return line.Height > g.Top })
	known := min(g.Known, len(lines))
	pages, err := w.writePage(h, lines[known:])
	if g.Known, g.Cursor = g.Known-known, fetched.Next; len(g.Cursor) > 0 {
		pages = append(pages, page{Gap: &g})
	}
	h.Older = slices.Replace(h.Older, at, at+1, pages...)
	return err
}

// HasNews reports whether the balance has moved since the last sync. A till asks this
// while it shows a request, since a read costs the committee far less than a sync.
func (w *Wallet) HasNews(ctx context.Context, _ None) (moved bool, err error) {
	book, err := w.notebook.Read()
	if err != nil || book.Account == nil {
		return false, err
	}
	account, err := w.readAccount(ctx)
	return err == nil && account.Height > book.Account.Height && account.Balance != book.Account.Balance, err
}
