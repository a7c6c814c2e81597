package protocol

import (
	"iter"
	"math"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A Posting is one step of the ledger's history: a run of entries that were
// confirmed together, or a transfer that the ledger made by itself, such as an advance.
type Posting struct {
	Height  uint64
	Time    Time      // the block's
	Account AccountID // the one that pays

	// Run.Device is 0 for a transfer, and Run.Prev is not kept.
	Run      Segment
	Command  int       // the place in the archived Block of the command that brought the run
	Accounts AccountID // how many accounts there were: a spend to this id or a higher one bounced

	// These are a transfer's. A new kind needs only a name.
	Kind   Movement
	To     AccountID
	Amount Amount
	Ref    string
	// More is for the transfer's line. Append leaves it out, since earlier releases read the journal, and it has no room for a new field.
	More Extension
}

func (p *Posting) walk(c *codec.Codec) {
	codec.Number(c, &p.Height)
	codec.Number(c, &p.Time)
	codec.Number(c, &p.Account)
	if codec.Number(c, &p.Run.Device); p.Run.Device == 0 {
		p.Kind.walk(c)
		codec.Number(c, &p.To)
		codec.Number(c, &p.Amount)
		refuseUnless(c, p.Amount > 0, BadAmount, "a transfer of nothing")
		walkText(c, &p.Ref, MaxRefBytes)
		return
	}
	codec.Number(c, &p.Run.First)
	codec.Number(c, &p.Run.Count)
	codec.Number(c, &p.Command)
	codec.Number(c, &p.Accounts)
	c.Bytes(&p.Run.Data, math.MaxInt32)
}

// Append adds the posting's bytes to b.
func (p *Posting) Append(b []byte) []byte {
	c := codec.Writer(b)
	p.walk(c)
	return c.Buffer()
}

// ReadPosting decodes the posting at the front of b. Its run points into b.
func ReadPosting(b []byte) (p Posting, rest []byte, err error) {
	c := codec.Reader(b)
	p.walk(c)
	return p, c.Buffer(), withCode(c.Err())
}

// Bounces reports whether a spend of this run came back for want of a payee.
func (p *Posting) Bounces(e *Entry) bool { return e.To >= p.Accounts }

// Lines yields the movements of money in the posting, as statements show them.
func (p *Posting) Lines() iter.Seq[Line] { return p.lines(false) }

// PeekLines is Lines for a run that has been verified. The lines' texts share its memory, as with PeekEntry.
func (p *Posting) PeekLines() iter.Seq[Line] { return p.lines(true) }

func (p *Posting) lines(peek bool) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		if p.Run.Device == 0 {
			ref, more := p.note()
			yield(Line{Kind: p.Kind, From: p.Account, To: p.To, Amount: p.Amount, Ref: ref, Extension: more, Time: p.Time.Std().Unix(), Height: p.Height, Confirmed: p.Time})
			return
		}
		for seq, e := range p.Run.entries(peek) {
			line := p.SpendLine(seq, &e)
			if !yield(line) {
				return
			}
			if p.Bounces(&e) {
				line.Kind, line.From, line.To = MovedByBounce, line.To, line.From
				if !yield(line) {
					return
				}
			}
		}
	}
}

// SpendLine returns the line of one of the run's entries.
func (p *Posting) SpendLine(seq uint64, e *Entry) Line {
	line := e.Line(p.Account, SpendID{p.Run.Device, seq})
	line.Height, line.Confirmed = p.Height, p.Time
	return line
}

// Shows reports whether one of the posting's lines belongs in an account's
// statement. An account opened later does not see what once bounced off its id.
func (p *Posting) Shows(line *Line, account AccountID) bool {
	if p.Run.Device == 0 {
		return account == p.Account || account == p.To
	}
	return account == p.Account || account == line.To && account < p.Accounts
}

// A Journal is one page of all the postings, in the ledger's order. They stay
// encoded, so that a hundred million spends can be read in a minute.
type Journal struct {
	Postings []byte `json:"postings"`
	Next     []byte `json:"next,omitempty"` // the next page's Cursor; empty on the last
}

// All yields the page's postings, or an error at the first that cannot be read.
func (j *Journal) All() iter.Seq2[Posting, error] {
	return func(yield func(Posting, error) bool) {
		for b := j.Postings; len(b) > 0; {
			p, rest, err := ReadPosting(b)
			if !yield(p, err) || err != nil {
				return
			}
			b = rest
		}
	}
}
