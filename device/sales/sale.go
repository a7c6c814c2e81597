// Package sales is a device's table of payments: one row of facts for each, and the rules that judge them.
//
// A row holds only what has happened: a receipt was shown, the seller was told, the ledger answered, the statement
// listed it. [Judge] derives the state from those each time that a row is read, and the indexes and totals follow
// from what it says. The package has no clock, key, disk or network. It works within one transaction of an ordered store.
package sales

import (
	"fmt"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// A Sale is all that a device knows of one movement of its account's money, in or out.
type Sale struct {
	Key
	Kind protocol.Movement
	protocol.SpendID
	From protocol.AccountID
	protocol.Entry

	Marks   Marks
	Receipt Receipt // if it is marked Shown
	Answer  Answer
	Line    Line // if it is marked Listed or MadeGood

	// Name is the other side's, as the committee of the epoch NamedIn attested it.
	Name    string
	NamedIn uint32
	// Alias counts the earlier rows with the same number, as a cheat or a forger can make.
	Alias int
}

// A Key is a row's place in the table.
type Key struct {
	// Date is in Unix seconds. It is the payer's date only if the till's clock or the ledger's bears that out.
	Date   int64
	Number uint64 // by the device's own count of arrivals
}

// Marks are the things that have happened to a sale.
type Marks uint32

const (
	Listed    Marks = 1 << iota // the statement has it
	Shown                       // this device was shown its receipt
	Unseen                      // a simulation stood in for that
	Recalled                    // and has since made the receipt
	Dated                       // the till's own clock gave its Date
	Untold                      // the seller may not have had its verdict, whether it was Shown or Counted
	Lapsed                      // the receipt was paid, every grant that could back it has expired, and its hand-in is gone
	Counted                     // the seller was told of it from the statement alone
	Own                         // this device made it, and knows that from its log
	Returned                    // the statement has its bounce
	Follows                     // its bill had a part already
	Twin                        // another row has the same payment, with a better receipt under another key
	Noticed                     // a person has seen its refusal
	Bare                        // its hand-in was lost
	MadeGood                    // the cooperative has paid for it, in the Line
	Contested                   // that Line may be for another till's sale under the same number
)

// Has reports whether the sale has any of some marks.
func (s *Sale) Has(marks Marks) bool { return s.Marks&marks != 0 }

// countedUntold reports whether the sale is known from the statement alone, and the seller may not have seen it counted.
func (s *Sale) countedUntold() bool { return s.Has(Untold) && !s.Has(Shown) }

// A Receipt is what a row keeps of one. Its hand-in is stored apart, since it is large and seldom read.
type Receipt struct {
	Signer protocol.ShortHash // of the payer's key
	Found  Findings
	Name   string // the payer's, if the grant proves it

	// Tip and Allowance are the grant's.
	Tip       uint64
	Allowance protocol.Amount

	Stretched int // the size of its hand-in, if that has stretches
	Completed int // how often it was shown again with more of them
}

// An Answer is the ledger's last word on a spend.
type Answer struct {
	Fate  protocol.Code // Paid, why it was refused, or OK until it is decided
	Stamp protocol.Stamp
	At    protocol.Time
	Waits protocol.Code // why handing it in has not decided it
}

// Paid is the Fate of a spend that has reached its payee.
const Paid protocol.Code = "paid"

// A Line says where the statement has a payment.
type Line struct {
	Stamp protocol.Stamp
	At    protocol.Time
}

// ID names the payment to a member.
func (s *Sale) ID() string {
	if s.Kind != protocol.MovedBySpend {
		return fmt.Sprintf("%s-%d-%d%s", s.Kind, s.Line.Stamp.Height, s.Seq, strings.Repeat("b", s.Alias))
	}
	return spendName(s.SpendID) + strings.Repeat("b", s.Alias)
}

func spendName(id protocol.SpendID) string { return fmt.Sprintf("%d:%d", id.Device, id.Seq) }

func withoutAlias(id string) string { return strings.TrimRight(id, "b") }

// same reports whether two rows tell of one spend.
func (s *Sale) same(o *Sale) bool {
	return s.Kind == protocol.MovedBySpend && s.Kind == o.Kind && s.SpendID == o.SpendID && s.From == o.From && s.Entry == o.Entry
}

func (s *Sale) isRefund() bool { return s.Refund != protocol.SpendID{} }

// saleOf returns the row of a line of the statement. A bounce and its spend are one payment, which failed.
func saleOf(l *protocol.Line, epoch uint32) Sale {
	s := Sale{Kind: l.Kind, SpendID: protocol.SpendID{Device: l.Device, Seq: l.Seq}, From: l.From, Entry: l.Entry(), Marks: Listed}
	s.Line = Line{protocol.Stamp{Epoch: epoch, Height: l.Height}, l.Confirmed}
	if l.Kind == protocol.MovedByBounce {
		s.Kind, s.From, s.To, s.Marks = protocol.MovedBySpend, l.To, l.From, Listed|Returned
	}
	return s
}

// walk leaves out the Key.
func (s *Sale) walk(c *codec.Codec) {
	codec.Number(c, &s.Marks)
	walkUnless(c, &s.Kind, protocol.MovedBySpend)
	codec.Number(c, &s.Device)
	codec.Number(c, &s.Seq)
	codec.Number(c, &s.From)
	codec.Number(c, &s.To)
	codec.Signed(c, &s.Amount)
	codec.Step(c, &s.Time, s.Date)
	codec.Blob(c, &s.Ref)
	date := protocol.Time(s.Date * 1000)
	rare, granted, named, answered := s.isRefund() || s.Extension != "" || s.Alias > 0, s.GrantedAt != 0, s.Name != "", s.Answer != Answer{}
	if c.Flags(&rare, &granted, &named, &answered); rare {
		codec.Number(c, &s.Refund.Device)
		codec.Number(c, &s.Refund.Seq)
		codec.Blob(c, &s.Extension)
		codec.Number(c, &s.Alias)
	}
	if granted {
		codec.Step(c, &s.GrantedAt, date)
	}
	if named {
		codec.Blob(c, &s.Name)
		codec.Number(c, &s.NamedIn)
	}
	if a := &s.Answer; answered {
		walkUnless(c, &a.Fate, Paid)
		a.Stamp.Walk(c)
		codec.Step(c, &a.At, date)
		codec.Blob(c, &a.Waits)
	}
	if s.Has(Listed | MadeGood) {
		s.Line.Stamp.Walk(c)
		codec.Step(c, &s.Line.At, date)
	}
	if r := &s.Receipt; s.Has(Shown) && !s.Has(Unseen) {
		c.Fixed(r.Signer[:])
		codec.Number(c, &r.Found)
		walkUnless(c, &r.Name, s.Name)
		codec.Signed(c, &r.Tip)
		codec.Signed(c, &r.Allowance)
		codec.Signed(c, &r.Stretched, &r.Completed)
	}
}

// walkUnless takes one byte for a text that is the usual one.
func walkUnless[T ~string](c *codec.Codec, text *T, usual T) {
	other := *text != usual
	if c.Flag(&other); other {
		codec.Blob(c, text)
	} else if c.Reading() {
		*text = usual
	}
}
