package sales

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Old reads what a device of the first format knew of its payments, and copies that into a table.
type Old struct {
	List      func(name string) ([][]byte, error) // reads one of the lists beside its record
	Progress  func(done float64)                  // is told from time to time how far a copy has got, from 0 to 1
	Roster    *protocol.Roster
	Epoch     uint32 // one in which all that it had heard still held
	Untold    []OldVerdict
	Unnoticed []protocol.SpendID // refusals

	receipts  map[Ticket]*oldReceipt
	rivals    []*oldReceipt
	counted   map[oldRunKey]*oldRun
	forgotten []protocol.SpendID
	shelved   bool
}

// An OldVerdict stands for a receipt whose seller was not known to have been told.
type OldVerdict struct {
	Seq    uint64
	Amount protocol.Amount
	Time   int64
}

type oldReceipt struct {
	header struct {
		Ticket
		From      protocol.AccountID
		Progress  Progress
		At        protocol.Period
		Until     protocol.Time
		Asked     protocol.Amount
		Tip       uint64
		Allowance protocol.Amount
		Repeat    bool
	}
	entry      protocol.Entry
	name       string
	why, waits protocol.Code
	handIn     handIn
	page       int64 // of the shelf, if its hand-in is there
}

// An oldRun is the parts of one bill, from one device, that the seller was told of from the statement.
type oldRun struct {
	Key              oldRunKey
	First, Last      uint64
	Earliest, Latest int64
	Until            protocol.Time
}

type oldRunKey struct {
	Bill   protocol.ShortHash
	Device protocol.DeviceID
}

func (k oldRunKey) stored() []byte { return append(keyOf(theMemos, uint64(k.Device)), k.Bill[:]...) }

// oldNoteKey is where a note stays once its request has left the window. The first release kept every note for good.
func oldNoteKey(to protocol.AccountID, ref string) []byte {
	return slices.Concat([]byte{theMemos}, []byte("note "), billKey(to, FirstRef(ref)))
}

// noteOf returns what a single request is for.
func (t *Table) noteOf(to protocol.AccountID, ref string) string {
	if note := t.bill(to, FirstRef(ref)).note; note != "" {
		return note
	}
	return string(t.store.Get(oldNoteKey(to, ref)))
}

// countedOfOld reports whether a payment is in such a run. The runs are kept, since the history may have lacked their lines.
func (t *Table) countedOfOld(s *Sale) bool {
	var run oldRun
	t.read(oldRunKey{protocol.HashOf([]byte(FirstRef(s.Ref))).ShortHash(), s.Device}.stored(), func(c *codec.Codec) { c.Struct(&run) })
	return run.Last != 0 && run.First <= s.Seq && s.Seq <= run.Last && run.Earliest <= s.Time && s.Time <= run.Latest
}

func readOldReceipt(c *codec.Codec) *oldReceipt {
	r, entry := new(oldReceipt), []byte(nil)
	c.Struct(&r.header)
	codec.Blob(c, &entry)
	_, err := protocol.ReadEntry(entry, &r.entry)
	c.Fail(err)
	c.Require(r.header.Progress <= Pending, "a receipt has no known state")
	codec.Blob(c, &r.name)
	codec.Blob(c, &r.why)
	r.handIn.walk(c)
	return r
}

// ReadReceipt and the five functions after it each read one kind of part of the record.
func (o *Old) ReadReceipt(c *codec.Codec, paged bool) {
	r := readOldReceipt(c)
	if paged {
		codec.Signed(c, &r.page)
		c.Flag(new(bool))
	}
	if o.receipts == nil {
		o.receipts = map[Ticket]*oldReceipt{}
	}
	o.receipts[r.header.Ticket] = r
}

func (o *Old) ReadRival(c *codec.Codec) {
	r := readOldReceipt(c)
	o.rivals = slices.DeleteFunc(o.rivals, func(k *oldReceipt) bool { return k.header.Ticket == r.header.Ticket && k.entry == r.entry })
	if len(r.handIn.packed) > 0 {
		o.rivals = append(o.rivals, r)
	}
}

func (o *Old) ReadShelved(c *codec.Codec) {
	var ticket Ticket
	c.Struct(&ticket)
	delete(o.receipts, ticket)
	o.shelved = true
}

func (o *Old) ReadWaits(c *codec.Codec) {
	var ticket Ticket
	c.Struct(&ticket)
	codec.Blob(c, &cmp.Or(o.receipts[ticket], new(oldReceipt)).waits)
}

func (o *Old) ReadCounted(c *codec.Codec) {
	var run oldRun
	if c.Struct(&run); o.counted == nil {
		o.counted = map[oldRunKey]*oldRun{}
	}
	o.counted[run.Key] = &run
}

func (o *Old) ReadForgotten(c *codec.Codec) {
	var id protocol.SpendID
	c.Struct(&id)
	o.forgotten = append(o.forgotten, id)
}

// oldNumbers are set aside for the lines of the old statement, which are copied newest first.
const oldNumbers = 1 << 46

// CopyTo fills a table, in several transactions on its store. It goes on from where an earlier try was cut off.
func (o *Old) CopyTo(store ordered.Store, transact func(func(*Table)) error) (err error) {
	defer ordered.Recover(&err)
	c := &copying{Old: o, transact: transact, dates: map[string]string{}}
	c.resume(store)
	c.do(func(t *Table) { t.last, t.Reach = oldNumbers, Reach{Version: 1, Billed: t.Heard.Std().Unix()} })
	c.texts("dates", false, func(key, text string) { c.dates[key] = text })
	c.copyReceipts()
	c.nextPart()
	c.texts("notes", false, func(key, note string) {
		c.do(func(t *Table) {
			payee, ref, others := strings.Cut(key, "\n")
			to, _ := protocol.ParseAccount(payee)
			if !others {
				to, ref = t.Account, key
			}
			t.Ask(to, ref, 0, note)
			t.store.Put(oldNoteKey(to, ref), []byte(note))
		})
	})
	c.nextPart()
	c.copyNames()
	c.nextPart()
	c.copyStatement()
	c.flush()
	return nil
}

// receiptsShare is about how much of a busy till's copy goes on its receipts.
const receiptsShare = 0.2

// list returns nothing for a list that is damaged.
func (c *copying) list(name string) (records [][]byte, damaged bool) {
	records, err := c.List(name)
	if damaged = protocol.CodeOf(err) == protocol.CodeOf(ordered.ErrCorrupt); err != nil && !damaged {
		ordered.Abort(err)
	}
	return records, damaged
}

// value reads a list that holds a version and then JSON.
func (c *copying) value(name string, v any) bool {
	records, _ := c.list(name)
	return len(records) > 0 && len(records[0]) > 0 && json.Unmarshal(records[0][1:], v) == nil
}

// texts reads a map. A list of it that grew too large handed its texts down to 16 others.
func (c *copying) texts(name string, written bool, visit func(key, text string)) {
	const split, dated = 2, 3
	var read func(path string)
	read = func(path string) {
		records, damaged := c.list(strings.TrimSuffix(name+"-"+path, "-"))
		texts, kind := map[string]string{}, uint8(0)
		for _, record := range records {
			r := codec.Reader(record)
			if codec.Number(r, &kind); kind == dated {
				codec.Signed(r, new(int64))
				codec.Number(r, &kind)
			}
			for len(r.Buffer()) > 0 {
				var key, text string
				codec.Blob(r, &key)
				codec.Blob(r, &text)
				texts[key] = text
			}
			damaged = damaged || r.Err() != nil
		}
		if damaged || len(records) == 0 && (written || path != "") {
			c.damaged = true
		} else if kind == split {
			for _, digit := range "0123456789abcdef" {
				read(path + string(digit))
			}
		} else {
			for _, key := range slices.Sorted(maps.Keys(texts)) {
				visit(key, texts[key])
			}
		}
	}
	read("")
}

func inOrder(receipts map[Ticket]*oldReceipt) []*oldReceipt {
	return slices.SortedFunc(maps.Values(receipts), func(x, y *oldReceipt) int {
		a, b := &x.header, &y.header
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Device, b.Device), cmp.Compare(a.Seq, b.Seq), bytes.Compare(a.Signer[:], b.Signer[:]))
	})
}

func (c *copying) copyReceipts() {
	c.texts("shelf-bills", c.shelved, func(_, text string) {
		parts, epochs := map[Ticket]*oldReceipt{}, map[Ticket]uint32{}
		for r := codec.Reader([]byte(text)); len(r.Buffer()) > 0; {
			var epoch uint32
			codec.Signed(r, &epoch)
			r.Fixed(make([]byte, 1))
			if k := readOldReceipt(r); r.Err() == nil && c.receipts[k.header.Ticket] == nil {
				parts[k.header.Ticket], epochs[k.header.Ticket] = k, epoch
			}
		}
		for _, k := range inOrder(parts) {
			c.do(func(t *Table) { c.keep(t, k, c.sale(t, k, epochs[k.header.Ticket], Lapsed), handIn{}) })
		}
	})
	c.nextPart()
	all := inOrder(c.receipts)
	pages := map[int64]map[Ticket][]byte{}
	for i, k := range all {
		c.done = receiptsShare * float64(i) / float64(len(all))
		h := k.handIn
		if k.page != 0 && !c.repeats() {
			if len(pages) > 16 { // receipts that came together mostly share a page
				clear(pages)
			}
			if pages[k.page] == nil {
				pages[k.page] = c.handIns(k.page)
			}
			h.packed = pages[k.page][k.header.Ticket]
		}
		c.do(func(t *Table) { c.keep(t, k, c.sale(t, k, c.Epoch, 0), h) })
	}
	for _, k := range c.rivals {
		c.do(func(t *Table) { t.keepRival(c.sale(t, k, c.Epoch, 0), k.handIn) })
	}
	for _, run := range slices.SortedFunc(maps.Values(c.counted), func(a, b *oldRun) int { return bytes.Compare(a.Key.stored(), b.Key.stored()) }) {
		c.do(func(t *Table) { t.write(run.Key.stored(), func(c *codec.Codec) { c.Struct(run) }) })
	}
	for _, id := range c.forgotten {
		c.do(func(t *Table) {
			t.write(keyOf(theForgotten, uint64(id.Device)), (&lastForgotten{c.Epoch, id.Seq}).walk)
		})
	}
}

func (c *copying) handIns(page int64) map[Ticket][]byte {
	found := map[Ticket][]byte{}
	records, _ := c.list(fmt.Sprint("shelf-hand-ins-", page))
	for r := codec.Reader(bytes.Join(records, nil)); len(r.Buffer()) > 0; {
		var ticket Ticket
		var packed []byte
		r.Struct(&ticket)
		codec.Blob(r, &packed)
		found[ticket] = packed
	}
	return found
}

// sale works out the facts behind a stored verdict. epoch is one in which a receipt that is confirmed was known to be paid.
func (c *copying) sale(t *Table, k *oldReceipt, epoch uint32, marks Marks) *Sale {
	h := &k.header
	s := &Sale{Kind: protocol.MovedBySpend, SpendID: h.SpendID, From: h.From, Entry: k.entry, Marks: marks | Shown}
	s.Receipt = Receipt{Signer: h.Signer, Name: k.name, Tip: h.Tip, Allowance: h.Allowance}
	settled := protocol.Time(min(max(0, h.Until.Add(-t.Roster.Committee().GrantLifetime)), t.Now))
	switch {
	case h.Progress == Confirmed:
		s.Answer = Answer{Fate: Paid, Stamp: protocol.Stamp{Epoch: epoch}, At: settled}
	case k.why == ConfirmedBeforeLoss:
		s.Answer = Answer{Fate: Paid, At: settled}
	case h.Progress == Refused: // Nothing says when, so it is asked about again if there has ever been a loss.
		if s.Answer = (Answer{Fate: k.why, At: settled}); !slices.Contains(c.Unnoticed, s.SpendID) {
			s.Marks |= Noticed
		}
	case h.Progress == Pending:
		s.Receipt.Found = OldPayment << (1 + slices.Index(reasons[1:], k.why))
	}
	s.Receipt.Found.Add(OtherTill, h.Repeat)
	if s.Answer.Waits = k.waits; slices.Contains(c.Untold, OldVerdict{s.Seq, s.Amount, s.Time}) {
		s.Marks |= Untold
	}
	s.Date = min(s.Time, dateOf(t.Now.Add(ShowWithin)))
	c.date(s)
	return s
}

func (c *copying) date(s *Sale) {
	if len(c.dates) == 0 {
		return
	}
	if taken, err := strconv.ParseInt(c.dates[fmt.Sprint(s.ID(), "@", s.Time*1000)], 10, 64); err == nil {
		s.Date, s.Marks = taken/1000, s.Marks|Dated
	}
}

func (c *copying) keep(t *Table, k *oldReceipt, s *Sale, h handIn) {
	if len(h.packed) == 0 && !s.Has(Lapsed) {
		s.Marks |= Bare
	}
	t.addReceipt(s, h, slices.Collect(t.under(s.numberKey()...)))
	if k.header.Asked > 0 {
		t.Ask(s.To, s.Ref, k.header.Asked, "")
	}
}

// copyNames reads keys that are an account and an epoch, as 10000287@2, or an account and a ' for each loss before the name was heard.
func (c *copying) copyNames() {
	names := map[string]string{}
	records, _ := c.list("names")
	for _, record := range records {
		_ = json.Unmarshal(record, &names) // they come again with later payments
	}
	for _, key := range slices.Sorted(maps.Keys(names)) {
		number, after, card := strings.Cut(strings.TrimRight(key, "'"), "@")
		account, _ := protocol.ParseAccount(number)
		epoch, _ := strconv.ParseUint(after, 10, 32)
		c.do(func(t *Table) {
			for epoch < uint64(t.Roster.Epoch()) && int(t.Roster.LossesBefore(uint32(epoch))) < strings.Count(key, "'") {
				epoch++
			}
			t.putName(account, uint32(epoch), names[key], card)
		})
	}
}

func (c *copying) copyStatement() {
	var heard struct {
		Heard
		Of protocol.DeviceID
	}
	var old struct {
		Lines []protocol.Line
		Older []struct {
			Number int
			Gap    *struct{ Since uint64 }
		}
		Epoch         uint32
		Tip, Recorded uint64
		Of            protocol.DeviceID
		Behind        protocol.Time
	}
	heardOK, ok := c.value("account", &heard), c.value("statement", &old)
	onPath := c.Roster.OnPath(protocol.Stamp{Epoch: old.Epoch})
	c.do(func(t *Table) {
		if heardOK && (heard.Of == 0 || heard.Of == t.Device) {
			t.Hear(nil, func(h *Heard) { *h = heard.Heard })
		}
		if t.Behind = old.Behind; !onPath {
			t.Behind = 1
		} else if ok && (old.Of == 0 || old.Of == t.Device) {
			t.tip, t.Recorded = old.Tip, old.Recorded
		}
	})
	if !onPath {
		return
	} else if !ok || len(old.Lines) == 0 {
		c.leaveRest()
		return
	}
	c.copyLines(old.Lines)
	for i, page := range old.Older {
		c.done = receiptsShare + (1-receiptsShare)*float64(i)/float64(len(old.Older))
		var lines []protocol.Line
		if c.nextPart(); c.at.part < c.saved.part {
			continue
		} else if page.Gap != nil {
			c.do(func(t *Table) { c.leaveGap(t, page.Gap.Since) })
		} else if c.value(fmt.Sprint("statement-", page.Number), &lines) {
			c.copyLines(lines)
		} else {
			c.leaveRest()
			return
		}
	}
}

func (c *copying) copyLines(lines []protocol.Line) {
	for i := range lines {
		c.do(func(t *Table) {
			s := t.saleIn(Page{Stamp: t.Roster.Stamp(0), Lines: lines}, i)
			s.Number, t.Top = c.below.next, max(t.Top, lines[i].Height)
			c.below.next, c.below.reached = c.below.next-1, lineOf(&lines[i])
			if t.rows >= t.Window && t.expired(s.Line.At) && s.To == t.Account && t.glance(s.To, FirstRef(s.Ref)).parts == 0 {
				t.raiseFloor(s.Line)
				return
			}
			if c.date(s); len(c.counted) > 0 && t.countedOfOld(s) {
				s.Marks |= Counted
			}
			t.merge(s)
		})
	}
}

// leaveRest has a sync fetch all that lies below the lines which are copied. It is never passed over, since a list may have been damaged between two tries.
func (c *copying) leaveRest() {
	c.at.part = math.MaxInt32
	c.steps = append(c.steps, func(t *Table) {
		if t.Top != 0 {
			c.leaveGap(t, 0)
			t.Recorded = 0
		}
	})
}

// leaveGap is openGap for lines that are in the table already.
func (c *copying) leaveGap(t *Table, since uint64) {
	g := c.below
	g.Since, g.Top, c.below.next = since, g.reached.Stamp.Height, g.next-gapNumbers
	if n := len(t.Gaps); n > 0 && t.Gaps[n-1].Top == g.Top {
		t.Gaps[n-1].Since = since
		return
	}
	for s := range t.under(keyOf(byNumber, 0, g.Top)...) {
		t.remove(s)
	}
	t.Gaps = append(t.Gaps, g)
}
