package sales

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// The first byte of a key says what it holds. The key of an index ends with that of its row.
const (
	theCopy       = '@' // only while an upgrade fills the table
	theHead       = 'A'
	theAccount    = 'B'
	theOverdue    = 'C' // what the last events said of standing orders
	theUnseenLoss = 'D'
	theWithheld   = 'E' // the facts of events that wait for the rest of their bills
	theKept       = 'K' // how many rows take no room in the window
	theOverpaid   = 'P' // by payee and FirstRef, until the member has been told
	theWitness    = 'W'
	theIssued     = 'd' // by FirstRef
	theEvents     = 'e' // by Place
	theForgotten  = 'g' // by device
	theHandIns    = 'h' // by Key.Number
	theMemos      = 'k'
	theNames      = 'n' // by account and epoch
	theRows       = 'r'
	theTotals     = 't' // by quarter of an hour
	theRivals     = 'v'
	theOutbox     = 'y' // by Place

	byRefunded  = 'R' // the FirstRef of a named bill, by each of its payments that has a refund
	byBill      = 'b' // the payee and the FirstRef; the bill's own row has no more than that
	survivors   = 'c' // the Facts of the events that a loss of rows has left
	byOriginal  = 'f' // refunds, by the spend that they pay back
	byNumber    = 'i' // a spend's device and number, or the height of any other movement
	byBillName  = 'j' // the FirstRef of an issued bill
	byPayee     = 'l' // what the account has paid
	laterParts  = 'm'
	byPayer     = 'o' // open receipts, by the payer's account
	troubled    = 'p' // open receipts that are pending, or wait
	unpaidBills = 'q' // issued bills, by date and FirstRef
	stretched   = 's' // open receipts with stretches
	refusals    = 'u'
	toForget    = 'w' // settled rows and bills, by the ledger's time
	toLapse     = 'x' // paid receipts, likewise
)

const (
	dateBytes = 5
	lastDate  = 1<<(8*dateBytes) - 1
)

// appendOrdered writes a number so that keys sort as the numbers do.
func appendOrdered(b []byte, n uint64) []byte {
	var whole [8]byte
	binary.BigEndian.PutUint64(whole[:], n)
	size := (bits.Len64(n) + 7) / 8
	return append(append(b, byte(size)), whole[8-size:]...)
}

func bigEndian(b []byte) (n uint64) {
	for _, digit := range b {
		n = n<<8 | uint64(digit)
	}
	return n
}

// keyOf makes a key, or the start of one, from some numbers.
func keyOf(kind byte, numbers ...uint64) []byte {
	b := append(make([]byte, 0, 32), kind)
	for _, n := range numbers {
		b = appendOrdered(b, n)
	}
	return b
}

// firstNumber reads the first of those numbers, and returns the rest of the key.
func firstNumber(key []byte) (n uint64, rest []byte) {
	return bigEndian(key[2:][:key[1]]), key[2+key[1]:]
}

func (k Key) in(kind byte, numbers ...uint64) []byte { return k.appendTo(keyOf(kind, numbers...)) }

// appendTo ends with the size of the number, so that keyAt can read backwards.
func (k Key) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, byte(k.Date>>32)), uint32(k.Date))
	at := len(b)
	b = appendOrdered(b, k.Number)
	return append(b, b[at])
}

// keyAt reads the Key with which a stored key ends.
func keyAt(key []byte) Key {
	end := len(key) - 1
	start := end - int(key[end])
	return Key{int64(bigEndian(key[start-1-dateBytes : start-1])), bigEndian(key[start:end])}
}

func spendKey(kind byte, id protocol.SpendID) []byte { return keyOf(kind, uint64(id.Device), id.Seq) }

func (s *Sale) numberKey() []byte {
	if s.Kind != protocol.MovedBySpend {
		return keyOf(byNumber, 0, s.Line.Stamp.Height)
	}
	return spendKey(byNumber, s.SpendID)
}

// billKey ends with a byte that no reference has.
func billKey(to protocol.AccountID, ref string) []byte {
	return append(append(keyOf(byBill, uint64(to)), ref...), 0)
}

// billed reports whether a sale may answer a single request.
func (s *Sale) billed() bool {
	_, printer := SplitTill(s.Ref)
	return s.Kind == protocol.MovedBySpend && s.Ref != "" && printer == 0 && !s.isRefund()
}

// trust is what the index of open receipts says of one that was called good.
type trust struct {
	device            protocol.DeviceID
	tip               uint64
	amount, allowance protocol.Amount
}

func (u *trust) walk(c *codec.Codec) {
	codec.Signed(c, &u.device)
	codec.Signed(c, &u.tip)
	codec.Signed(c, &u.amount, &u.allowance)
}

type entry struct{ key, value []byte }

// entries returns all that the indexes hold for a row, each index in its own place.
func (t *Table) entries(s *Sale, v Verdict) (e [8]entry) {
	if s == nil {
		return e
	}
	switch refused := s.Has(Shown) && v.Receipt.Progress == Refused; {
	case v.Open:
		if e[0].key = s.in(byPayer, uint64(s.From)); v.Receipt.Progress == Saved && !s.Has(Unseen) {
			e[0].value = codec.Append(nil, (&trust{s.Device, s.Receipt.Tip, s.Amount, s.Receipt.Allowance}).walk)
		}
	case refused && s.Has(Noticed): // It is evidence, and stays for good.
		e[0].key = s.in(refusals, 1)
	case refused:
		e[0].key = s.in(refusals, 0)
	case s.Has(Untold): // It stays, to be given its verdict again.
		e[0].key = s.in(toLapse, uint64(notYet))
	case s.Has(Shown) && !s.Has(Lapsed):
		e[0].key = s.in(toLapse, uint64(s.Answer.At))
	default:
		e[0].key = s.in(toForget, uint64(s.settledAt()), 0)
	}
	if s.Has(Unseen) { // nobody will show it again, refund it or look it up
		return e
	}
	e[1].key = s.appendTo(s.numberKey())
	if s.billed() && !v.Hidden {
		if e[2].key = s.appendTo(billKey(s.To, FirstRef(s.Ref))); v.Progress != Refused && s.Amount >= DueIn(s.Ref) {
			e[2].value = appendOrdered(nil, uint64(s.Amount))[1:]
		}
	}
	if s.isRefund() {
		e[3].key = s.appendTo(spendKey(byOriginal, s.Refund))
	}
	if s.Has(Follows) {
		e[4].key = s.in(laterParts)
	}
	if v.Open && s.Receipt.Stretched > 0 {
		e[5].key = s.in(stretched)
	}
	if v.Open && (v.Progress == Pending || s.Answer.Waits != protocol.OK) {
		e[6].key = s.in(troubled)
	}
	if s.From == t.Account {
		e[7].key = s.in(byPayee, uint64(s.To))
	}
	return e
}

// file replaces a row, and all that is derived from it. Either may be nil. It is the only writer of rows.
func (t *Table) file(old *Sale, was Verdict, s *Sale, is Verdict) {
	t.note(old, was, s, is)
	t.charges.known = t.charges.known && !isCharge(cmp.Or(s, old))
	before, after := t.entries(old, was), t.entries(s, is)
	t.movePlace(before[0].key, after[0].key)
	for i, e := range after {
		moved := !bytes.Equal(e.key, before[i].key)
		if moved && before[i].key != nil {
			t.store.Delete(before[i].key)
		}
		if e.key != nil && (moved || !bytes.Equal(e.value, before[i].value)) {
			t.store.Put(e.key, e.value)
		}
	}
	if old != nil {
		if t.count(old, was, -1); s == nil || s.Key != old.Key {
			t.store.Delete(old.in(theRows))
		}
	}
	if s != nil {
		t.count(s, is, +1)
		t.write(s.in(theRows), s.walk)
	}
}

func (t *Table) count(s *Sale, v Verdict, sign int) {
	if t.rows += sign; v.Open {
		t.Waiting += sign
	}
	t.HasTaken, t.HasSold = t.HasTaken || s.Has(Shown), t.HasSold || s.To == t.Account
	if s.To == t.Account && s.From != s.To && v.Progress == Saved && !v.Hidden {
		t.Arriving += protocol.Amount(sign) * s.Amount
	}
	if !s.Has(Unseen) {
		t.countTakings(s, v, sign)
	}
}

func (s *Sale) settledAt() protocol.Time { return max(s.Answer.At, s.Line.At) }
