package sales

import (
	"cmp"
	"slices"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// Settling is a pair of values. Questions plans what to ask, the client fills in what the ledger says, and Settle applies that.

// A Question is a kept receipt whose fate is not known, with what has been learnt of it so far.
type Question struct {
	Received
	Facts // read after the last hand-in

	HandedIn  bool
	Verdict   protocol.Code // on the hand-in, or the nodes' refusal of it
	Sequenced bool          // the verdict is the ledger's, and not the nodes' refusal
	PutOff    bool          // it lies behind a gap, and waits for a later sync
	Spent     bool          // the device keeps only some of its stretches, and those are confirmed
	Accused   bool          // f+1 nodes were each given it, as the proof of a fork

	key       Key
	completed int
	unchecked []byte
}

// Facts are what the ledger has under a receipt's number. The zero value says that it has nothing.
type Facts struct {
	Confirmed bool               // the payer's log is confirmed that far; an update does not say so if another account was paid
	Paid      bool               // the payee's statement has this very payment,
	PaidBy    protocol.AccountID // from this account
	Bounced   bool
	Barred    bool // the payer's device is barred
}

// Questions lists the receipts that have not settled, oldest first.
func (t *Table) Questions() []Question {
	keys := make([]Key, 0, t.Waiting)
	for key := range t.store.Ascend(ordered.Prefix([]byte{byPayer})) {
		keys = append(keys, keyAt(key))
	}
	slices.SortFunc(keys, func(a, b Key) int { return cmp.Compare(a.Number, b.Number) })
	list := slices.Grow([]Question(nil), len(keys))
	s := new(Sale) // a till may have a hundred thousand, so one row's memory does for all
	for _, key := range keys {
		mustAgree(t.load(s, key))
		q := Question{Received: t.received(s), key: key, completed: s.Receipt.Completed}
		if s.Receipt.Found&(LaterCommittee|LaterVersion) != 0 {
			q.unchecked = t.handIn(key).unchecked
		}
		list = append(list, q)
	}
	return list
}

// ReadView takes in the answer to a query about this receipt alone.
func (q *Question) ReadView(v *protocol.SpendView) {
	q.Facts = Facts{Confirmed: v.Confirmed, Paid: q.Is(v.Line), Bounced: v.Bounced, Barred: v.Barred != protocol.OK}
	if q.Paid {
		q.PaidBy = v.Line.From
	}
}

// ReadUpdate takes in an update about some receipts. The update has one digest for all the spends that paid
// the account. If any of those spends differs from its receipt, the digest does not match, and none counts as paid.
func ReadUpdate(questions []*Question, u *protocol.Update) {
	var digest protocol.PaidDigest
	for i, q := range questions {
		if u.Fates[i] == protocol.Credited {
			digest.Add(q.From, &q.Entry)
		}
	}
	same := digest.Sum() == u.Paid
	for i, q := range questions {
		q.Facts = Facts{Confirmed: u.Fates[i] != protocol.Unconfirmed, Paid: same && u.Fates[i] == protocol.Credited, PaidBy: q.From}
	}
}

// Forged reports whether a receipt that could not be checked is a forgery. The
// roster must have reached the committee that sequenced its hand-in, since a real grant cannot be from a later one.
func (q *Question) Forged(roster *protocol.Roster) bool {
	if len(q.unchecked) == 0 {
		return false
	}
	receipt, err := protocol.DecodeReceipt(q.unchecked)
	if err != nil {
		return false
	}
	_, _, err = roster.VerifyReceipt(receipt)
	return err != nil && protocol.CodeOf(err) != protocol.RolledBackGrant && err != protocol.ErrNewer
}

// Fate returns Paid, why the receipt is refused, or OK if what has been learnt decides nothing.
//
// Only a line of the payee's statement proves payment. A verdict does not, because the
// ledger also confirms a spend that bounces. A payee gives up on a cheat's receipt
// only once the cheat is barred, because the receipt is the proof of the cheating.
func (q *Question) Fate(roster *protocol.Roster) (fate protocol.Code) {
	switch {
	case q.Verdict == protocol.UnknownDevice:
		return q.Verdict
	case q.Unproven() && !q.Sequenced && q.Verdict != protocol.NothingNew:
		// Until a node has checked its key, it could be a forged copy of someone else's payment.
	case q.Paid:
		return Paid
	case q.Bounced:
		fate = Bounced
	case q.Barred && q.Displaced() && q.HandedIn:
		fate = protocol.Forked
	case !q.Sequenced:
	case q.Barred && (q.Verdict == protocol.Forked || q.Verdict == protocol.OverGrant || q.Verdict == protocol.BadTail):
		fate = q.Verdict
	case !q.Displaced() && q.Forged(roster):
		return Forged
	}
	// The ledger's verdict is on the device. Only the grant says whose that is, so a forged one must not get its account called a cheat.
	if fate != protocol.OK && q.Forged(roster) {
		return Forged
	}
	return fate
}

// waits says why a receipt is still open, once all has been tried.
func (q *Question) waits() protocol.Code {
	switch {
	case q.Displaced():
		return protocol.Forked
	case q.Spent:
		return NeedsRest
	case q.PutOff, q.Verdict == protocol.Gap:
		return NeedsPayer
	case q.Verdict == protocol.NoCredit, q.Verdict == protocol.Ahead:
		return protocol.NoCredit
	case q.Verdict == protocol.NothingNew: // it would get the verdict that it had before
		return cmp.Or(q.Waits, q.Verdict)
	case q.Waits == TooLong: // its text must still be kept
		return q.Waits
	}
	return q.Verdict
}

// Displaced reports whether another entry was confirmed under the receipt's number.
func (q *Question) Displaced() bool { return q.Confirmed && !q.Paid && !q.Bounced }

// Due reports whether to hand in a receipt whose fate is open.
func (q *Question) Due() bool {
	if q.Displaced() {
		return !q.Accused
	}
	return !q.HandedIn && !q.PutOff
}

// Answers are questions, with what the ledger had to say of them by a certified time.
type Answers struct {
	Stamp     protocol.Stamp
	At        protocol.Time
	Questions []*Question
}

// Settle records the fates that some answers decide, and why a receipt waits if there is no more to be done for it.
// It returns the questions that are left, and the fates that are news, so that two syncs at once do not both report one.
func (t *Table) Settle(a Answers) (open []*Question, news []Received) {
	s := new(Sale)
	var bills []string
	for i, q := range a.Questions {
		fate, waited := q.Fate(t.Roster), q.Waits
		if fate == protocol.OK {
			if open = append(open, q); q.Due() {
				continue
			}
			q.Waits = q.waits()
		}
		if fate != protocol.OK && news == nil {
			news = make([]Received, 0, len(a.Questions)-i)
		}
		switch {
		case !t.asked(s, q) || !t.judge(s).Open:
		case fate == Paid && s.Marks&(Unseen|Recalled) == Unseen: // A paid receipt is kept so that it cannot be shown again, and this one cannot be.
			t.remove(s)
			s.Answer = Answer{Fate: fate, Stamp: a.Stamp}
			news = append(news, t.received(s))
		case fate != protocol.OK:
			known := s.Answer.Fate == fate
			if t.change(s, func() { t.decide(s, q, Answer{Fate: fate, Stamp: a.Stamp, At: a.At}) }); !t.settleMadeGood(s) && !known {
				news = append(news, t.received(s))
			}
			if fate != Paid && s.Has(Contested) && t.noteBill(s) != "" { // so the line is no news of its bill after all
				if line := t.lineFor(s); line != nil {
					t.note(nil, Verdict{}, line, t.judge(line))
				}
			}
			if fate == Paid && !known && TillOf(s.Ref) == t.Device {
				bills = append(bills, FirstRef(s.Ref))
			}
		case t.settleUncontested(s, q):
		case q.Waits != waited && s.Receipt.Completed == q.completed:
			t.change(s, func() {
				if s.Answer.Waits = q.Waits; q.Waits == NeedsRest { // the last stretch marks the place, and the others leave their room
					t.dropStretches(s, 1)
				}
			})
		}
	}
	t.completed(bills) // UntoldBills lists them
	return open, news
}

// asked loads a question's row, whose date the statement may have corrected meanwhile.
func (t *Table) asked(into *Sale, q *Question) (found bool) {
	if t.load(into, q.key) {
		return true
	}
	for s := range t.under(spendKey(byNumber, q.SpendID)...) {
		if s.Number == q.key.Number {
			*into = *s
			return true
		}
	}
	return false
}

func (t *Table) decide(s *Sale, q *Question, a Answer) {
	known := s.Answer.Fate == a.Fate
	switch s.Answer = a; {
	case known:
	case a.Fate == Paid:
		if q.Forged(t.Roster) { // Only a true grant shows that it was not paid before this device's turn.
			s.Receipt.Found |= OtherTill
		}
		if s.From != q.PaidBy {
			s.From, s.Name, s.Receipt.Name = q.PaidBy, "", ""
		} else if !s.Has(Twin) {
			return
		}
		t.join(s, slices.Collect(t.under(s.numberKey()...)))
	default:
		// The ledger's verdict is on a device, and only the grant ties that to an account.
		// A retired committee's keys could have signed any grant, even before this device heard of the handover.
		t.dropStretches(s, 0)
		command, err := protocol.DecodeCommand(t.Roster.Ledger, t.handIn(s.Key).packed)
		if err != nil || command.HandIn == nil || command.HandIn.Epoch != t.Roster.Epoch() || a.Fate == Forged || a.Fate == protocol.UnknownDevice {
			s.Receipt.Name = ""
		}
		s.Marks &^= Noticed
	}
}
