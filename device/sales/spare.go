package sales

import (
	"fmt"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A spare is a second copy of a receipt that is not paid, since nobody can give the till that again. It lies apart from the first.
type spare struct {
	Sale
	handIn handIn
}

func (p *spare) walk(c *codec.Codec) {
	codec.Signed(c, &p.Date)
	codec.Signed(c, &p.Number)
	p.Sale.walk(c)
	p.handIn.walk(c)
}

func (s *Sale) hasSpare() bool {
	return s != nil && s.Has(Shown) && !s.Has(Unseen|Lapsed) && s.Answer.Fate != Paid
}

// fileSpare follows the replacing of a row, whose hand-in must be stored already.
func (t *Table) fileSpare(old, s *Sale) {
	if s.hasSpare() {
		t.write(keyOf(theSpares, s.Number), (&spare{*s, t.handIn(s.Key)}).walk)
	} else if old.hasSpare() {
		t.store.Delete(keyOf(theSpares, old.Number))
	}
}

// errRowGone is for damage that no checksum shows, such as a page that has lost count of its rows.
var errRowGone = fmt.Errorf("%w (a row is gone that others tell of)", ordered.ErrCorrupt)

func mustAgree(rowsAgree bool) {
	if !rowsAgree {
		ordered.Abort(errRowGone)
	}
}
