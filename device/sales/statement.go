package sales

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A Statement says how much of the account's statement the table has.
type Statement struct {
	Epoch uint32 // the newest that the table knows; its indexes and totals allow for any loss before that
	Top   uint64 // the height of the newest line
	Gaps  []Gap  // newest first
	// Behind, if not 0, says that the newest lines may be missing, until the news is read as of that certified time.
	Behind protocol.Time
	// Floor is the newest line that lies beyond the window, or zero. From there down, only the nodes have them all.
	Floor Line
	// tip is how far the device's own log was confirmed at the last news, and Recorded what that was when there was last no gap.
	tip, Recorded uint64
	// Blind, if not 0, is a time up to which some of the device's own payments are in neither its log nor the window.
	Blind protocol.Time
}

// A Gap is left when more has happened than a sync's news holds. It covers the lines above the height Since and up to Top.
type Gap struct {
	Since, Top uint64
	Cursor     []byte

	reached  Line   // the oldest line above what is still missing
	next     uint64 // the Key.Number of the next line; they count down, so that rows keep the ledger's order
	forBills bool   // see RecheckBills
}

// gapNumbers are set aside for the lines of one gap.
const gapNumbers = 1 << 28

func (s *Statement) walk(c *codec.Codec) {
	codec.Signed(c, &s.Top, &s.tip, &s.Recorded, &s.Floor.Stamp.Height)
	codec.Signed(c, &s.Behind, &s.Floor.At, &s.Blind)
	codec.List(c, &s.Gaps, math.MaxInt32, func(g *Gap, c *codec.Codec) {
		codec.Signed(c, &g.Since, &g.Top, &g.next, &g.reached.Stamp.Height)
		codec.Signed(c, &g.reached.At)
		codec.Blob(c, &g.Cursor)
		c.Flag(&g.forBills)
	})
}

// Lacks reports whether there are older lines still to be fetched.
func (s Statement) Lacks() bool { return len(s.Gaps) > 0 }

// A Catching says how far the table has got with the lines that it lacks. Nobody knows how many are left, since nodes do not count them.
type Catching struct {
	Fetched int `json:"lines_fetched"` // since it last lacked none
	// BackTo is when the last of them was confirmed. They come newest first.
	BackTo time.Time `json:"back_to"`
}

var fetchedKey = []byte(string(theMemos) + "lines fetched")

// Catching returns nil unless the table Lacks lines.
func (t *Table) Catching() *Catching {
	if !t.Lacks() {
		return nil
	}
	c := &Catching{BackTo: t.Gaps[0].reached.At.Std().UTC().Truncate(time.Second)}
	t.read(fetchedKey, c.walk)
	return c
}

func (c *Catching) walk(to *codec.Codec) { codec.Number(to, &c.Fetched) }

// HasSince reports whether the table has every line from a time on, up to Top.
func (s Statement) HasSince(at protocol.Time) bool {
	return (s.Floor.At == 0 || s.Floor.At < at) && (!s.Lacks() || s.Gaps[0].reached.At < at)
}

// Heard is the account as of the last sync.
type Heard struct {
	Account *protocol.AccountView `json:"account,omitzero"` // nil until it has been read
	Epoch   uint32                `json:"epoch,omitzero"`   // in which it was
	Stopped protocol.Code         `json:"stopped,omitzero"` // why it got no refill, if the member must do something about that

	// Balance is the newest that is known. It counts the device's own log up to the entry Tip.
	Balance protocol.Amount `json:"balance"`
	Tip     uint64          `json:"tip"`
}

// LastHeard returns the account as of the last sync.
func (t *Table) LastHeard() (h Heard) {
	if value := t.store.Get([]byte{theAccount}); value != nil && json.Unmarshal(value, &h) != nil {
		ordered.Abort(ordered.ErrCorrupt)
	}
	return h
}

// Hear makes a change to that, and keeps a view with it unless that is nil or another program has kept a newer one.
// After a rollback, the newer one may have the lower height.
func (t *Table) Hear(view *protocol.AccountView, change func(*Heard)) {
	h := t.LastHeard()
	change(&h)
	if old := h.Account; view != nil && (old == nil || old.Height <= view.Height || old.Time < view.Time) {
		if view.SalesOnly && old != nil && !old.SalesOnly {
			t.unlist()
		}
		if old != nil && old.Origin == view.Origin && !t.Roster.OnPath(protocol.Stamp{Epoch: h.Epoch}) {
			t.news.undone = old.SafeguardsLacking(view)
		}
		h.Account, h.Epoch, h.Balance, h.Tip = view, t.Epoch, view.Balance, t.tipIn(view)
		if t.hidesUnasked(h) {
			t.dropUnasked()
		}
	}
	value, _ := json.Marshal(h) // it has nothing that JSON cannot hold
	t.store.Put([]byte{theAccount}, value)
	t.opened = nil // so that even an idle account has a head, which says in what epoch this was heard
}

// unlist starts the statement afresh, for a till for staff that may no longer see all that it has fetched.
func (t *Table) unlist() {
	for s := range t.all() {
		if !s.Has(Shown | Counted) {
			t.remove(s)
		}
	}
	t.Statement = Statement{Epoch: t.Epoch, Behind: 1}
}

func (t *Table) tipIn(view *protocol.AccountView) uint64 {
	if i := slices.IndexFunc(view.Devices, func(d protocol.DeviceView) bool { return d.Device == t.Device }); i >= 0 {
		return view.Devices[i].Tip
	}
	return 0
}

// Balance takes what this device has paid since off the account's last known balance.
func (t *Table) Balance(h Heard) protocol.Amount {
	refused := t.Log.Refused()
	for seq, e := range t.Log.Entries(h.Tip, "") {
		if _, cameBack := slices.BinarySearch(refused, seq); seq > h.Tip && e.To != t.Account && !cameBack {
			h.Balance -= e.Amount
		}
	}
	return h.Balance
}

// A Page is some lines of the statement, newest first, as a committee gave them.
type Page struct {
	Stamp protocol.Stamp
	Lines []protocol.Line
	Names protocol.Names
}

// News is the newest lines above a height, of which there may be more than Limit.
type News struct {
	Page
	Since   uint64
	Limit   int
	Account *protocol.AccountView // as of the same height, or nil
}

// KeepNews adds a sync's news, and returns the bills that it shows to be paid.
func (t *Table) KeepNews(n News) []PaidBill {
	lines := slices.DeleteFunc(slices.Clone(n.Lines), func(l protocol.Line) bool { return l.Height <= t.Top }) // another program may have been quicker
	short := len(lines) == n.Limit || n.Since > t.Top
	if !t.Roster.OnPath(n.Stamp) || short && len(lines) == 0 {
		t.Behind = max(t.Behind, 1) // the next sync asks for it all
		return nil
	}
	if short {
		lines = t.openGap(lines)
	}
	t.last += uint64(len(lines))
	paid := t.list(Page{n.Stamp, lines, n.Names}, t.last)
	if len(n.Lines) > 0 {
		t.Top = max(t.Top, n.Lines[0].Height)
	}
	if view := n.Account; view != nil {
		if t.tip = max(t.tip, t.tipIn(view)); view.Time >= t.Behind {
			t.Behind = 0
		}
		if t.JustLost() {
			t.lostAt = view.Time
		}
	}
	paid = append(paid, t.release()...)
	t.Tidy()
	return paid
}

// openGap notes that lines are missing below some new ones. The gap has all of their lowest height, of which they may be only
// a part. A spend can safely be listed twice, but any other line of that height is left out of what openGap returns.
func (t *Table) openGap(lines []protocol.Line) []protocol.Line {
	low := lines[len(lines)-1]
	t.last += gapNumbers
	t.Gaps = slices.Insert(t.Gaps, 0, Gap{Since: t.Top, Top: low.Height, reached: lineOf(&low), next: t.last})
	return slices.DeleteFunc(lines, func(l protocol.Line) bool { return l.Height == low.Height && l.Device == 0 })
}

func lineOf(l *protocol.Line) Line { return Line{protocol.Stamp{Height: l.Height}, l.Confirmed} }

// Fill puts a page where a gap was, and keeps what is left of the gap. next is the cursor of the page after.
func (t *Table) Fill(asked Gap, p Page, next []byte) []PaidBill {
	at := slices.IndexFunc(t.Gaps, func(g Gap) bool {
		return g.Since == asked.Since && g.Top == asked.Top && bytes.Equal(g.Cursor, asked.Cursor)
	})
	if at < 0 || !t.Roster.OnPath(p.Stamp) {
		return nil // another program has been quicker
	}
	g := &t.Gaps[at]
	p.Lines = slices.DeleteFunc(slices.Clone(p.Lines), func(l protocol.Line) bool { return l.Height > g.Top })
	paid := t.fill(g, p)
	if g.Cursor = next; len(next) == 0 || g.forBills && g.reached.At < t.billsSince {
		if g.forBills {
			t.dropHeldRefunds()
		}
		t.Gaps = slices.Delete(t.Gaps, at, at+1)
	}
	paid = append(paid, t.release()...)
	t.Tidy()
	if c := t.Catching(); c != nil {
		c.Fetched += len(p.Lines)
		t.write(fetchedKey, c.walk)
	} else {
		t.store.Delete(fetchedKey)
	}
	return paid
}

func (t *Table) fill(g *Gap, p Page) []PaidBill {
	first := g.next
	if n := len(p.Lines); n > 0 {
		g.next, g.reached = g.next-uint64(n), lineOf(&p.Lines[n-1])
	}
	if g.forBills {
		p.Lines = t.missedOfBills(p)
		g.next = first - uint64(len(p.Lines))
	}
	return t.list(p, first)
}

// list records that the statement has some lines. New rows are numbered downwards from first.
func (t *Table) list(p Page, first uint64) (paid []PaidBill) {
	if t.DropLines {
		t.HasSold = t.HasSold || slices.ContainsFunc(p.Lines, func(l protocol.Line) bool { return l.To == t.Account })
		return nil
	}
	var answered, known []string
	p.Lines = t.hold(p)
	for i := range slices.Backward(p.Lines) {
		s := t.saleIn(p, i)
		s.Number = first - uint64(i)
		if added, own := t.merge(s), s.To == t.Account && TillOf(s.Ref) == t.Device; own && added {
			answered = append(answered, FirstRef(s.Ref))
		} else if own {
			known = append(known, FirstRef(s.Ref))
		}
	}
	t.KeepNames(p)
	slices.Sort(answered)
	for _, ref := range slices.Compact(answered) {
		if b, ok := t.newlyPaid(ref); ok {
			paid = append(paid, b)
		}
	}
	return append(paid, t.completed(known)...)
}

func (t *Table) saleIn(p Page, i int) *Sale {
	s := new(saleOf(&p.Lines[i], p.Stamp.Epoch))
	s.Date, s.Name, s.NamedIn = t.dateBy(s, s.Line.At), p.Names[t.otherIn(s)], p.Stamp.Epoch
	return s
}

func (t *Table) otherIn(s *Sale) protocol.AccountID {
	if s.To == t.Account {
		return s.From
	}
	return s.To
}

// merge adds a line's facts to the row of its payment, or else makes that row and returns true.
func (t *Table) merge(line *Sale) (added bool) {
	defer t.noteMadeGood(line)
	s := t.find(line)
	if s == nil {
		t.add(line)
		t.noteRecouped(line)
		t.noteOverpaid(line)
		return true
	}
	t.change(s, func() {
		if !t.judge(s).Listed {
			s.Marks &^= Returned | MadeGood
		}
		if s.Marks, s.Line = s.Marks|line.Marks, line.Line; !s.Has(Dated) {
			s.Date = line.Date
		}
		if line.Name != "" {
			s.Name, s.NamedIn = line.Name, line.NamedIn
		}
	})
	return false
}

// find returns the row that stands for a spend, or nil.
func (t *Table) find(spend *Sale) *Sale {
	for s := range t.under(spend.numberKey()...) {
		if s.same(spend) && !s.Has(Twin) {
			return s
		}
	}
	return nil
}
