package ledgertest

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// A history is what a node's store would hold, in order of height.
type history struct {
	byDevice  map[protocol.DeviceID][]*posting
	byAccount map[protocol.AccountID][]*posting
}

type posting struct {
	protocol.Posting
	command []byte // that brought a run
}

func newHistory() history {
	return history{map[protocol.DeviceID][]*posting{}, map[protocol.AccountID][]*posting{}}
}

func (h history) add(block *ledger.Applied) {
	for i := range block.Postings {
		p := &posting{Posting: block.Postings[i]}
		if id := p.Run.Device; id != 0 {
			p.command = block.Block.Commands[p.Command]
			h.byDevice[id] = append(h.byDevice[id], p)
		}
		for line := range p.Lines() {
			for _, account := range []protocol.AccountID{line.From, line.To} {
				if list := h.byAccount[account]; len(list) == 0 || list[len(list)-1] != p {
					h.byAccount[account] = append(list, p)
				}
			}
		}
	}
}

// run returns the posting that had brought an entry by a height, or nil.
func (h history) run(height uint64, entry protocol.SpendID) *posting {
	runs := h.byDevice[entry.Device]
	i := sort.Search(len(runs), func(i int) bool { return runs[i].Run.Last() >= entry.Seq })
	if i == len(runs) || runs[i].Height > height {
		return nil
	}
	return runs[i]
}

// lines yields a statement, in the order that the query asks for.
func (h history) lines(q *protocol.Query) iter.Seq[protocol.Line] {
	return func(yield func(protocol.Line) bool) {
		for _, p := range ordered(h.byAccount[q.Account], q.Newest) {
			for _, line := range ordered(slices.Collect(p.Lines()), q.Newest) {
				if p.Height <= q.Height && (!q.Newest || p.Height > q.Since) && p.Shows(&line, q.Account) && !yield(line) {
					return
				}
			}
		}
	}
}

func ordered[T any](list []T, backward bool) iter.Seq2[int, T] {
	if backward {
		return slices.Backward(list)
	}
	return slices.All(list)
}

// statement counts its cursor from the oldest line, so that, like a node's, it holds at a later height.
func (h history) statement(q *protocol.Query) (*protocol.Statement, error) {
	lines, page := slices.Collect(h.lines(q)), new(protocol.Statement)
	flipped := func(place int) int {
		if q.Newest {
			return len(lines) - place
		}
		return place
	}
	start := 0
	if height, ok := protocol.HeightOfCursor(q.Cursor); ok {
		start = sort.Search(len(lines), func(i int) bool { return lines[i].Height == height || lines[i].Height < height == q.Newest })
	} else if t, ok := protocol.TimeOfCursor(q.Cursor); ok {
		start = sort.Search(len(lines), func(i int) bool { return lines[i].Confirmed < t == q.Newest })
	} else if cursor, n := binary.Uvarint(q.Cursor); n > 0 {
		start = min(max(flipped(int(cursor)), 0), len(lines))
	}
	end := min(start+q.PageSize(), len(lines))
	if page.Entries = lines[start:end]; end < len(lines) {
		page.Next = binary.AppendUvarint(nil, uint64(flipped(end)))
	}
	return page, nil
}

func (h history) tell(q *protocol.Query, views []protocol.SpendView) {
	var read *posting
	var entries []protocol.Entry
	for i, s := range views {
		p := h.run(q.Height, s.SpendID)
		if p == nil || s.Seq < p.Run.First {
			continue
		}
		if p != read {
			read, entries = p, nil
			for _, e := range p.Run.All() {
				entries = append(entries, e)
			}
		}
		switch e := &entries[s.Seq-p.Run.First]; {
		case q.Account != p.Account && q.Account != e.To, len(q.ShortHashes) > 0 && q.ShortHashes[i] != e.ShortHash():
		case p.Bounces(e):
			views[i].Bounced = true
		default:
			views[i].Line = new(p.SpendLine(s.Seq, e))
		}
	}
}

func (h history) whole() ledger.History {
	return ledger.History{Statement: h.statement, Tell: func(q *protocol.Query, views []protocol.SpendView) error {
		h.tell(q, views)
		return nil
	}}
}

// View answers a query for an account, its statement, spends, an update or the overview. One with no time is dated now.
func (c *Committee) View(q *protocol.Query) (view *protocol.View, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	dated := *q
	dated.Time = cmp.Or(q.Time, c.ledger.Time())
	if _, err := c.ledger.MayRead(&dated); err != nil {
		return nil, err
	}
	view = new(protocol.View)
	screen := c.ledger.ScreenFor(q)
	switch q.Kind {
	case protocol.QueryAccount:
		view.Account, err = c.ledger.Account(q.Height, q.Account)
	case protocol.QueryAccounts:
		view.Accounts, err = c.ledger.Accounts(q)
	case protocol.QueryBalances:
		view.Balances, err = c.ledger.Balances(q)
	case protocol.QueryOverview:
		view.Overview, err = c.ledger.Overview(q.Height)
	case protocol.QueryInbox:
		view.Inbox, err = c.ledger.Inbox(q)
	case protocol.QueryReport:
		view.Report, err = c.ledger.Report(q)
	case protocol.QueryVerdicts:
		view.Verdicts, err = c.ledger.Verdicts(q)
	case protocol.QueryOldNumbers:
		view.OldNumbers, err = c.ledger.OldNumbers(q)
	case protocol.QueryReference:
		view.Reference, err = c.ledger.Reference(q)
	case protocol.QueryStatement:
		view.Statement, err = screen.Statement(q, c.history.whole())
	case protocol.QuerySpends:
		view.Spends, err = c.ledger.Spends(q.Height, q.Spends)
		c.history.tell(q, view.Spends)
	case protocol.QueryMatch:
		view.Match, err = c.ledger.Match(q)
	case protocol.QueryMemos:
		view.Memos, err = c.ledger.Memos(q)
	case protocol.QueryName:
		view.Names, err = c.ledger.OwnName(q)
	case protocol.QueryUpdate:
		now := *q
		now.Height = c.ledger.Height()
		err = c.ledger.Update(&now, view)
		if c.history.tell(&now, view.Spends); q.Limit > 0 && err == nil {
			view.Statement, err = screen.Statement(&now, c.history.whole())
		}
	}
	screen.Apply(q, view)
	if dated.Height = c.ledger.Height(); err == nil && q.Named {
		err = c.ledger.NameParties(&dated, view)
	}
	return view, err
}
