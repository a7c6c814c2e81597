package device

import (
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A program can die between saving a payment or a receipt and saying so. To its user that is a failure, who runs it again.
// So the program names what it was asked with a Ticket, and the device keeps the answer, in the same record as
// its cause, until the program says that somebody was Told.

// A Ticket is the same whenever the same thing is asked. The zero Ticket asks for no answer to be kept.
// The caller must see to it that two live programs do not use one at once.
type Ticket protocol.Hash

// An Answer is what came of a payment that nobody is known to have been told of.
type Answer struct {
	answerHeader
	Receipt string
}

type answerHeader struct {
	Ticket Ticket
	Seq    uint64 // 0 in the record that drops the answer
	To     protocol.AccountID
	Amount protocol.Amount
	Owed   protocol.Amount
	Time   int64 // the entry's
}

// Untold returns the answer that is kept under a ticket, or nil.
func (d *Device) Untold(ticket Ticket) (*Answer, error) {
	return get(d, func() (*Answer, error) { return d.answers[ticket], nil })
}

// Told forgets the answer under a ticket, so that the same thing can be asked anew.
func (d *Device) Told(ticket Ticket) error {
	return d.do(func() error {
		if d.answers[ticket] != nil {
			d.noteAnswer(&Answer{answerHeader: answerHeader{Ticket: ticket}})
		}
		return nil
	})
}

// isUntold reports whether a receipt may be one whose verdict nobody has been told. It must then stay, to be given that again.
func (s *state) isUntold(k *kept) bool {
	for _, a := range s.answers {
		if a.To == 0 && a.Seq == k.Seq && a.Amount == k.Amount && a.Time == k.Time {
			return true
		}
	}
	return false
}

func (s *state) noteAnswer(a *Answer) {
	if a.Ticket != (Ticket{}) {
		s.putAnswer(a)
		s.unsaved = a.appendPart(s.unsaved)
	}
}

func (s *state) putAnswer(a *Answer) {
	if s.answers == nil {
		s.answers = map[Ticket]*Answer{}
	}
	if s.answers[a.Ticket] = a; a.Seq == 0 {
		delete(s.answers, a.Ticket)
	}
}

func (a *Answer) appendPart(b []byte) []byte {
	return appendPart(b, partAnswer, &a.answerHeader, []byte(a.Receipt))
}

func (s *state) readAnswer(c *codec.Codec) {
	a := new(Answer)
	c.Struct(&a.answerHeader)
	a.Receipt = string(readBlob(c))
	s.putAnswer(a)
}

func (s *state) appendAnswers(b []byte) []byte {
	for _, ticket := range slices.SortedFunc(maps.Keys(s.answers), func(a, b Ticket) int { return slices.Compare(a[:], b[:]) }) {
		b = s.answers[ticket].appendPart(b)
	}
	return b
}

// answersSize is roughly what appendAnswers writes.
func (s *state) answersSize() (size int) {
	const overhead = 70
	for _, a := range s.answers {
		size += overhead + len(a.Receipt)
	}
	return size
}
