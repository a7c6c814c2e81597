package device

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A program can die between saving a payment and saying so. To its user that is a failure, who runs it again.
// So the caller names each payment, and the device keeps the name in the same record as the spend.

// A Name is the caller's name for one payment. The same name and bill give the same answer again, until the name is released.
type Name struct {
	Text string
	// Brief says that the caller uses it only for retries, and not days later. Such a payment goes ahead even if older names cannot be read.
	Brief bool
	// Uncased says that the name in other capitals means the same payment, as a batch's does.
	Uncased bool
}

func (n Name) hash() protocol.Hash { return protocol.HashOf([]byte(n.Text)) }

func uncased(name string) string { return strings.ToLower(name) }

// fingerprint stays in the record for good, so that the name pays only once even if the table is lost.
func (n Name) fingerprint() int64 { return fingerprintOf([]byte(n.Text)) }

func fingerprintOf(name []byte) int64 {
	hash := protocol.HashOf(name)
	return int64(binary.BigEndian.Uint64(hash[:]))
}

// anyCase is the fingerprint that a name shares with those that differ from it only in case. A person may mean them
// as one name, and a program as two. So unless they are Uncased, the second is refused: it neither pays again, nor passes for the first payment.
func (n Name) anyCase() int64 { return Name{Text: uncased(n.Text)}.fingerprint() }

var errNameTaken = protocol.Errorf(NameUsed, "nothing was paid now: this device has paid under that name, either in other capitals or with details that it has since lost; look in the statement before you pay under another")

// The record holds the newest names, with their receipts. When it has twice as many, the others move to the table.
const newestNames = 5

// longestKept bounds a receipt that is kept with its name. A longer one can be made again until it is confirmed.
const longestKept = 64 << 10

// An answer is what came of a named payment.
type answer struct {
	answerHeader
	receipt, digest string
}

type answerHeader struct {
	Name   protocol.Hash
	Seq    uint64 // 0 in the record that drops the answer
	To     protocol.AccountID
	Amount protocol.Amount
	Owed   protocol.Amount // or wholeRefund
	Time   int64           // the entry's
}

const wholeRefund protocol.Amount = -1

func (b Bill) digest() string {
	if b.Discount {
		b.Ref = protocol.OfAPaidBill
	}
	hash := new(b.entry(0)).ShortHash()
	return string(hash[:])
}

// isFor allows for a printed code's note, of which the payment had only the start if it was made under version 1 of the rules.
func (a *answer) isFor(b Bill) bool {
	cut := b
	if note, till := sales.SplitTill(b.Ref); !b.Single {
		cut.Ref = sales.WithTill(Fitting(note, till, 1), till)
	}
	return a.digest == "" || a.digest == b.digest() || a.digest == cut.digest()
}

// PaidAs returns the payment that was made under a name, if one was, as Pay would again.
func (d *Device) PaidAs(name Name) (paid Paid, found bool, err error) {
	paid, err = get(d, func() (Paid, error) {
		a, err := d.named(name)
		if found = a != nil; !found || err != nil {
			return Paid{}, err
		}
		return d.repeat(a)
	})
	return paid, found, err
}

// Release frees a name for another payment.
func (d *Device) Release(name Name) error {
	return d.do(func() error {
		hash := name.hash()
		if a := d.answers[hash]; a != nil {
			d.keepReceipt(*a)
			d.noteAnswer(&answer{answerHeader: answerHeader{Name: hash}})
		}
		if a, err := d.namedExactly(name); a == nil && err != errNameTaken {
			return err
		}
		return d.edit(func(t *sales.Table) {
			t.KeepMemo(hash[:], []byte{0}) // which says that it is free
		})
	})
}

// keepReceipt has LastReceipt go on giving that of a request's payment. It is confirmed at once, and so cannot be made again, but its till may have no signal.
func (d *Device) keepReceipt(a answer) {
	if e := d.log.entry(a.Seq); e != nil && a.Seq <= d.Confirmed && sales.NamesTill(e.Ref) {
		d.keepAnswer(Name{Text: fmt.Sprint("\x00receipt ", a.Seq%newestNames), Brief: true}, &a) // no member can choose that name
	}
}

// wasAReceipts reports whether releases up to 4.0.0 kept such receipts under a name, in place of any payment that the member had made under it.
func (n Name) wasAReceipts() bool {
	digit, found := strings.CutPrefix(n.Text, "receipt ")
	return found && !n.Brief && len(digit) == 1 && "0" <= digit && digit <= "4"
}

// named returns nil if no payment has a name.
func (d *Device) named(name Name) (*answer, error) {
	a, err := d.namedExactly(name) // as version 2 kept every name
	if a == nil && name.Uncased && uncased(name.Text) != name.Text {
		if a, lowerErr := d.namedExactly(Name{Text: uncased(name.Text)}); a != nil || lowerErr != nil {
			return a, lowerErr
		}
	}
	if a != nil || err != nil || name.Brief {
		return a, err
	} else if written := spellingAmong(d.oldNames, name.Text); written == "" {
		return nil, nil
	} else if a, err = d.namedExactly(Name{Text: written}); a != nil && !name.Uncased {
		return nil, errNameTaken
	}
	return a, err
}

func (d *Device) namedExactly(name Name) (a *answer, err error) {
	if name.Text == "" {
		return nil, nil
	}
	hash := name.hash()
	used := !name.Brief && (slices.Contains(d.usedNames, name.anyCase()) || slices.Contains(d.oldNames, name.fingerprint()))
	if name.wasAReceipts() && !used {
		return nil, nil
	} else if a = d.answers[hash]; a != nil || !d.namesMoved && !used {
		return a, nil
	}
	var memo []byte
	look := func(t *sales.Table) {
		if memo = t.Memo(hash[:]); len(memo) > 1 {
			a = readAnswer(codec.Reader(memo[1:]))
		}
	}
	if name.Brief {
		err = d.consult(look)
	} else {
		err = d.peek(look)
	}
	if err == nil && memo == nil && used {
		err = errNameTaken
	}
	return a, err
}

// repeat gives an answer again, unless the payment is now known or feared not to arrive.
func (d *Device) repeat(a *answer) (Paid, error) {
	if err := d.payment(a.Seq, protocol.Entry{To: a.To, Amount: a.Amount}).Problem(); err != nil {
		return Paid{}, err
	}
	again, err := d.receiptOf(a.Seq)
	if err == errRestoredCopy {
		return Paid{}, protocol.Errorf(RestoredCopy, "this was saved as entry %d, but the device is a copy, and cannot tell whether it will arrive; "+
			"do not pay again until a sync has shown that in its list of payments", a.Seq)
	}
	return Paid{a.Seq, a.To, a.Amount, d.remaining(), cmp.Or(a.receipt, again), max(0, a.Owed), time.Unix(a.Time, 0).UTC(), false, a.Owed == wholeRefund}, nil
}

func (d *Device) name(bill Bill, paid Paid, date int64) {
	if bill.Name.Text == "" {
		return
	} else if len(paid.Receipt) > longestKept || paid.Short {
		paid.Receipt = ""
	}
	if paid.Whole {
		paid.Owed = wholeRefund
	}
	d.keepAnswer(bill.Name, &answer{answerHeader{Seq: paid.Seq, To: paid.To, Amount: paid.Amount, Owed: paid.Owed, Time: date}, paid.Receipt, bill.digest()})
}

func (d *Device) keepAnswer(name Name, a *answer) {
	if name.Uncased {
		name.Text = uncased(name.Text)
	}
	if a.Name = name.hash(); !name.Brief {
		d.usedNames = append(d.usedNames, name.anyCase())
		d.unsaved = appendNumber(append(d.unsaved, partNameFolded), name.anyCase())
	}
	d.noteAnswer(a)
}

// moveNames comes after an operation has been saved. If it fails, the names stay in the record.
func (d *Device) moveNames() {
	if len(d.answers) < 2*newestNames || d.old != nil {
		return
	}
	older := d.sortedAnswers()[:len(d.answers)-newestNames]
	if d.transact(d.storage.Store(), func(t *sales.Table) {
		for _, a := range older {
			t.KeepMemo(a.Name[:], (&answer{a.answerHeader, "", a.digest}).appendPart(nil))
		}
	}) != nil {
		return
	}
	for _, a := range older {
		d.noteAnswer(&answer{answerHeader: answerHeader{Name: a.Name}})
	}
	d.namesMoved, d.unsaved = true, append(d.unsaved, partNamesMoved)
}

// LastReceipt returns the receipt of one of the last few named payments, even if that is confirmed, or else "".
// A payer with signal may be standing before a payee with none.
func (d *Device) LastReceipt(seq uint64) (text string) {
	_ = d.do(func() error {
		for _, a := range d.answers {
			if a.Seq == seq && d.progress(seq) != Refused && (d.Life&copied == 0 || !d.isInDoubt(seq)) {
				text = a.receipt
			}
		}
		return nil
	})
	return text
}

func (s *state) noteAnswer(a *answer) {
	s.putAnswer(a)
	s.unsaved = a.appendPart(s.unsaved)
}

func (s *state) putAnswer(a *answer) {
	if s.answers == nil {
		s.answers = map[protocol.Hash]*answer{}
	}
	if s.answers[a.Name] = a; a.Seq == 0 {
		delete(s.answers, a.Name)
	}
}

func (a *answer) appendPart(b []byte) []byte {
	return appendPart(b, partNamed, &a.answerHeader, []byte(a.receipt), []byte(a.digest))
}

func readAnswer(c *codec.Codec) *answer {
	a := new(answer)
	c.Struct(&a.answerHeader)
	a.receipt, a.digest = string(readBlob(c)), string(readBlob(c))
	return a
}

func (s *state) sortedAnswers() []*answer {
	return slices.SortedFunc(maps.Values(s.answers), func(a, b *answer) int { return cmp.Compare(a.Seq, b.Seq) })
}

func (s *state) appendAnswers(b []byte) []byte {
	for _, a := range s.sortedAnswers() {
		b = a.appendPart(b)
	}
	for _, used := range s.usedNames {
		b = appendNumber(append(b, partNameFolded), used)
	}
	for _, used := range s.oldNames {
		b = appendNumber(append(b, partNameUsed), used)
	}
	if s.namesMoved {
		b = append(b, partNamesMoved)
	}
	return b
}

func (s *state) hasNames() bool { return len(s.answers) > 0 || s.namesMoved }

// answersSize is roughly what appendAnswers writes, with the strays that are kept for the names.
func (s *state) answersSize() (size int) {
	const overhead, straySize = 90, 10
	if s.hasNames() {
		size = straySize * len(s.strays)
	}
	for _, a := range s.answers {
		size += overhead + len(a.receipt)
	}
	return size + 11*(len(s.usedNames)+len(s.oldNames))
}
