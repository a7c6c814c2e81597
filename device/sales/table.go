package sales

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A Context is what the table is told of its device for one transaction.
type Context struct {
	Standpoint
	Owner   protocol.PublicKey
	Account protocol.AccountID
	Device  protocol.DeviceID
	Log     Log

	Wall  protocol.Time // by the device's clock
	Now   protocol.Time // its estimate of the ledger's
	Heard protocol.Time // the last time that was certified to it

	// Window is how many rows the table keeps even though their receipts can no longer be good.
	Window    int
	DropLines bool // as in device.Config

	MissedNews bool // some could not be stored, so the table is Behind, though it could not note that
}

// A Log has the device's own latest payments. It keeps each until the table has it, so paying never writes to the table.
type Log interface {
	// Entries yields them with their numbers, oldest first, but for those up to a number that are confirmed. It may
	// also leave out any whose encoding lacks a text. Each lasts only until the next.
	Entries(after uint64, text string) iter.Seq2[uint64, *protocol.Entry]
	// Payment returns one of them as a row, or nil.
	Payment(seq uint64) *Sale
	// Refused lists the numbers of those that will not reach their payees, in order.
	Refused() []uint64
	// Dropped is the number of the last that it no longer has.
	Dropped() uint64
}

// A Table is a device's sales during one transaction. A row that cannot be read aborts the transaction.
type Table struct {
	Context
	head
	store  ordered.Writer
	opened []byte // the head as it was found
	added  int    // rows, in this transaction
	news   changes
	buffer []byte
	room   [2][160]byte // for opened and buffer to begin with, since a sync makes dozens of small transactions

	audience  protocol.Audience // see ownAudience
	charges   charges
	newlyKept int // see inWindow
}

// A Reach says how far a table has got. Its device notes that elsewhere, and so can tell what a damaged table may have forgotten.
type Reach struct {
	Version uint64 // counts the transactions that wrote what cannot be fetched again
	Billed  int64  // the latest BilledSince of the device's requests that have had a payment

	EventsSince protocol.Time // each payment from then on has events; 0 if the table keeps none
	Posts       bool          // they go in the outbox too
	OldIDs      protocol.Time // the second release told of payments up to then, under IDs that cannot be worked out again
}

// Walk is for the device's note of it.
func (r *Reach) Walk(c *codec.Codec) {
	codec.Signed(c, &r.Version)
	codec.Signed(c, &r.Billed)
	codec.Signed(c, &r.EventsSince)
	c.Flag(&r.Posts)
	codec.Signed(c, &r.OldIDs)
}

// A head is the one row that every transaction reads.
type head struct {
	owner protocol.PublicKey
	Reach
	// The indexes and totals follow from this standpoint, and from Statement.Epoch.
	dropped, atHome bool
	recounted       bool // see recount

	last     uint64 // the highest Key.Number
	rows     int
	Waiting  int             // receipts that are Open
	Arriving protocol.Amount // on good receipts that are not confirmed
	HasTaken bool            // the device has been shown a receipt
	HasSold  bool            // the account has been paid

	// lostAt is a certified time by which the table had lost rows, or else never, or notYet until one is known.
	lostAt      protocol.Time
	lostVersion uint64 // the first after that
	lostBilled  int64  // no payment of a later request was among those rows
	Statement
	following
}

const (
	format        = 2
	never, notYet = protocol.Time(0), protocol.Time(codec.MaxNumber)
)

func (h *head) walk(c *codec.Codec) {
	version := format
	if codec.Number(c, &version); version != format {
		ordered.Abort(protocol.ErrNewer)
	}
	c.Fixed(h.owner[:])
	codec.Number(c, &h.Epoch)
	c.Flags(&h.dropped, &h.atHome, &h.HasTaken, &h.HasSold, &h.recounted)
	h.Reach.Walk(c)
	codec.Signed(c, &h.lostVersion, &h.last)
	codec.Signed(c, &h.rows, &h.Waiting)
	codec.Signed(c, &h.Arriving)
	codec.Signed(c, &h.lostAt)
	codec.Signed(c, &h.lostBilled)
	h.Statement.walk(c)
	h.following.walk(c)
}

// Open begins work on the table in a store. The caller must Close it before the transaction ends.
func Open(store ordered.Writer, c Context) *Table {
	t := &Table{Context: c, store: store, head: head{owner: c.Owner, Statement: Statement{Epoch: c.Roster.Epoch()}, dropped: c.Dropped, atHome: c.AtHome}}
	stored := store.Get([]byte{theHead})
	old := isVersion2(stored)
	if t.recounted = stored == nil; old {
		t.read([]byte{theHead}, t.head.readVersion2)
	} else {
		t.read([]byte{theHead}, t.head.walk)
	}
	if c.MissedNews {
		t.Behind = max(t.Behind, 1)
	}
	t.opened, t.buffer = codec.Append(t.room[0][:0], t.head.walk), t.room[1][:0]
	if t.owner != c.Owner || t.Epoch > c.Roster.Epoch() {
		ordered.Abort(fmt.Errorf("%w (they do not belong with its log)", ordered.ErrCorrupt))
	}
	if old {
		t.leaveVersion2()
		t.opened = nil
	}
	if lost := !c.Roster.OnPath(protocol.Stamp{Epoch: t.Epoch}); lost || t.dropped != c.Dropped || t.atHome != c.AtHome {
		if lost {
			t.doubtTold()
		}
		t.refile(Standpoint{c.Roster.Until(t.Epoch), t.dropped, t.atHome})
		if lost {
			t.Statement = Statement{Behind: 1}
		}
	}
	t.Epoch, t.dropped, t.atHome = c.Roster.Epoch(), c.Dropped, c.AtHome
	if old {
		t.rereadMadeGood()
	}
	return t
}

// Touch has the head written even if the transaction does not change it.
func (t *Table) Touch() { t.opened = nil }

// Close ends the work.
func (t *Table) Close() {
	t.tell()
	t.saveKept()
	if !t.recounted && !bytes.Equal(codec.Append(t.buffer[:0], t.head.walk), t.opened) { // Work that only reads must need no room on the disk.
		t.recount()
	}
	if t.buffer = codec.Append(t.buffer[:0], t.head.walk); !bytes.Equal(t.buffer, t.opened) {
		t.store.Put([]byte{theHead}, t.buffer)
	}
}

// Lose notes that the table has not got as far as its device has seen. It may lack receipts that were taken.
func (t *Table) Lose(seen Reach) {
	if seen.EventsSince == 0 { // the second release noted these only in the table
		seen.EventsSince, seen.Posts = t.EventsSince, t.Posts
	}
	t.Reach, t.news.loss = Reach{seen.Version + 1, max(t.Billed, seen.Billed), seen.EventsSince, seen.Posts, max(t.OldIDs, seen.OldIDs)}, Unreadable
	t.lostAt, t.lostVersion, t.lostBilled = notYet, t.Version, t.Billed
	t.doubtOpen()
	t.store.Put([]byte{theUnseenLoss}, nil)
}

// doubtOpen is for rows that may be out of date. The seller may have been told of their receipts and bills already.
func (t *Table) doubtOpen() {
	for _, s := range slices.Collect(t.under(keyOf(toLapse, uint64(notYet))...)) {
		t.change(s, func() { s.Marks &^= Untold })
	}
	for _, s := range slices.Collect(t.under(byPayer)) {
		t.change(s, func() { s.Receipt.Found.Add(TillCopied, !s.Has(Unseen)) })
	}
}

// JustLost reports whether the device has yet to sync since then.
func (t *Table) JustLost() bool { return t.lostAt == notYet }

// UnseenLoss reports whether the table has lost rows since a person was last told so.
func (t *Table) UnseenLoss() bool { return t.store.Get([]byte{theUnseenLoss}) != nil }

// SeeLoss notes that one has been.
func (t *Table) SeeLoss() { t.store.Delete([]byte{theUnseenLoss}) }

// refile brings the indexes and totals from an earlier standpoint to the present one. It changes no fact.
func (t *Table) refile(before Standpoint) {
	for s := range t.all() {
		if was, is := Judge(s, before), t.judge(s); is.Hidden && !s.Has(Shown|Counted) {
			t.file(s, was, nil, Verdict{})
		} else if was != is {
			t.file(s, was, s, is)
		}
	}
}

func (t *Table) judge(s *Sale) Verdict { return Judge(s, t.Standpoint) }

// read decodes the value of a key, if it has one.
func (t *Table) read(key []byte, walk func(*codec.Codec)) (found bool) {
	value := t.store.Get(key)
	if value != nil {
		decode(value, walk)
	}
	return value != nil
}

func (t *Table) write(key []byte, walk func(*codec.Codec)) {
	t.buffer = codec.Append(t.buffer[:0], walk)
	t.store.Put(key, t.buffer)
}

func decode(value []byte, walk func(*codec.Codec)) {
	if err := codec.Decode(value, walk); err != nil {
		ordered.Abort(fmt.Errorf("%w (%v)", ordered.ErrCorrupt, err))
	}
}

// get returns nil if there is no such row.
func (t *Table) get(k Key) *Sale {
	if s := new(Sale); t.load(s, k) {
		return s
	}
	return nil
}

func (t *Table) load(into *Sale, k Key) (found bool) {
	*into, t.buffer = Sale{Key: k}, k.appendTo(append(t.buffer[:0], theRows))
	return t.read(t.buffer, into.walk)
}

// all yields every row, oldest first.
func (t *Table) all() iter.Seq[*Sale] { return rows(t.store.Ascend(ordered.Prefix([]byte{theRows}))) }

func rows(stored iter.Seq2[[]byte, []byte]) iter.Seq[*Sale] {
	return func(yield func(*Sale) bool) {
		for key, value := range stored {
			s := &Sale{Key: keyAt(key)}
			if decode(value, s.walk); !yield(s) {
				return
			}
		}
	}
}

// under yields the rows that an index has under a prefix.
func (t *Table) under(prefix ...byte) iter.Seq[*Sale] {
	return t.rowsIn(t.store.Ascend(ordered.Prefix(prefix)))
}

func (t *Table) rowsIn(index iter.Seq2[[]byte, []byte]) iter.Seq[*Sale] {
	return func(yield func(*Sale) bool) {
		for key := range index {
			if !yield(t.indexed(key)) {
				return
			}
		}
	}
}

// mustAgree aborts the transaction if an index and the rows disagree.
func mustAgree(agree bool) {
	if !agree {
		ordered.Abort(fmt.Errorf("%w (an index names a row that is gone)", ordered.ErrCorrupt))
	}
}

func (t *Table) indexed(key []byte) *Sale {
	s := t.get(keyAt(key))
	mustAgree(s != nil)
	return s
}

// add stores a new row. It numbers it, unless the caller has.
func (t *Table) add(s *Sale) {
	if s.Date = min(max(0, s.Date), lastDate); s.Number == 0 {
		t.last++
		s.Number = t.last
	}
	if !s.Has(Unseen) {
		if s.Device == t.Device && s.From != t.Account { // a forgery must not take the name of a payment in the log
			s.Alias = 1
		}
		for other := range t.under(s.numberKey()...) {
			if other.Kind == s.Kind {
				s.Alias = max(s.Alias, other.Alias+1)
			}
		}
		if s.billed() && NamesTill(s.Ref) && t.glance(s.To, FirstRef(s.Ref)).parts > 0 {
			s.Marks |= Follows
		}
		if TillOf(s.Ref) == t.Device {
			t.Billed = max(t.Billed, BilledSince(s.Ref))
		}
	}
	t.added++
	t.file(nil, Verdict{}, s, t.judge(s))
}

// change alters the facts of a row.
func (t *Table) change(s *Sale, edit func()) {
	old := *s
	if edit(); *s != old {
		t.file(&old, t.judge(&old), s, t.judge(s))
	}
}

func (t *Table) remove(s *Sale) { t.file(s, t.judge(s), nil, Verdict{}) }

// Memo returns what the device has kept under a name, or nil.
func (t *Table) Memo(name []byte) []byte {
	return bytes.Clone(t.store.Get(append([]byte{theMemos}, name...)))
}

// KeepMemo keeps a value for good.
func (t *Table) KeepMemo(name, value []byte) {
	t.Version++
	t.store.Put(append([]byte{theMemos}, name...), value)
}
