package sales

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// That the table lacks a row shows nothing, since it may have dropped it, or have had no room.
// So a check before a payment keeps what the committee has told it, and shows that to the table each time that it looks.

// Found is the spends that one check has read from the statement, as Page.Spends picks them.
type Found struct {
	Page
	// Skipped, if not 0, says that the check did not read the lines that the table had from that time on.
	Skipped protocol.Time
}

// Spends returns the page with only some of its spends, and with any line that has made a sale good from its payer, since that stands for a spend.
func (p Page) Spends(wanted func(protocol.Entry) bool) Page {
	p.Lines = slices.DeleteFunc(slices.Clone(p.Lines), func(l protocol.Line) bool {
		s := saleOf(&l, p.Stamp.Epoch)
		return !isCharge(&s) && (s.Kind != protocol.MovedBySpend || !wanted(s.Entry))
	})
	return p
}

// Heed lists what a check has found, which may be nil. It lasts for this transaction, and then until Tidy drops it.
// Heed reports false if the table has since dropped lines that the check skipped.
func (t *Table) Heed(found *Found) (whole bool) {
	if found == nil {
		return true
	} else if len(found.Lines) > 0 && t.Roster.OnPath(found.Stamp) {
		t.listSpends(found.Page)
	}
	return found.Skipped == 0 || t.Floor.At < found.Skipped
}

// listSpends makes rows only of spends, since a spend can safely be listed again, and no other line can.
func (t *Table) listSpends(p Page) {
	var fresh, again []protocol.Line
	for _, line := range p.Lines {
		switch s := saleOf(&line, p.Stamp.Epoch); {
		case isCharge(&s):
			if s.From == t.Account {
				t.hearCharge(&s)
			}
		case t.hasRead(line.Height) && t.find(&s) == nil:
			again = append(again, line)
		default:
			fresh = append(fresh, line)
		}
	}
	t.last += uint64(len(again))
	t.news.silent = true
	t.list(Page{p.Stamp, again, p.Names}, t.last)
	t.news.silent = false
	t.last += uint64(len(fresh))
	t.list(Page{p.Stamp, fresh, p.Names}, t.last)
}

// hasRead reports whether the lines of a height have had their turn to be news.
func (s Statement) hasRead(height uint64) bool {
	return height <= s.Top && !slices.ContainsFunc(s.Gaps, func(g Gap) bool {
		return !g.forBills && g.Since < height && height <= min(g.Top, g.reached.Stamp.Height)
	})
}
