package protocol

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// This file has the order with which a cooperative that already trades brings its members' balances and old numbers.

// MaxMemberNoBytes bounds the number that a member had in the old books.
const MaxMemberNoBytes = 32

// MoveStep is how many accounts of a move one block pays or closes, so that no sync waits long behind it.
const MoveStep = 4096

// MemberNoKey is the same for two ways of writing an old number. It leaves out the zeros in front, which a spreadsheet drops.
// It lowers only A to Z, since all nodes must agree on it whatever their version of Unicode.
func MemberNoKey(memberNo string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, cmp.Or(strings.TrimLeft(memberNo, "0"), memberNo))
}

// BareMemberNo leaves out the signs that keep a spreadsheet from taking an old number for a quantity, as in '71, ="71" and #71.
func BareMemberNo(memberNo string) string {
	return cmp.Or(strings.Trim(memberNo, `='"‘’# `), memberNo)
}

// HasMemberNos reports whether any of the members brings an old number.
func HasMemberNos(members []Opening) bool {
	return slices.ContainsFunc(members, func(o Opening) bool { return o.MemberNo != "" })
}

// A Books names one list of members whose balances add up to zero. It may take many orders, each of which is a part of it.
type Books struct {
	ID   ShortHash `json:"id"`
	Rows uint64    `json:"rows"`
	// Ref is what the stewards call the old books, and may be empty for a ledger's first. The ledger takes one list
	// under each, since nothing in two lists can show that they are not the same members, sorted or spelt otherwise.
	Ref string `json:"ref,omitzero"`
}

// BooksOf names a list by what the old books say of it, and not by its keys, so that anyone who has the list can finish it.
// A list with no balance has the zero Books.
func BooksOf(members []Opening, ref string) Books {
	hasBalance := false
	rows := encode(func(c *codec.Codec) {
		for _, m := range members {
			hasBalance = hasBalance || m.Balance != 0
			(&Opening{Name: m.Name, Limit: m.Limit, MemberNo: m.MemberNo, Balance: m.Balance}).walkMoved(c)
		}
	})
	if !hasBalance {
		return Books{}
	}
	return Books{HashOf(rows).ShortHash(), uint64(len(members)), ref}
}

// Kind is that of the orders which bring the books.
func (b Books) Kind() ActionKind {
	if b.Ref == "" {
		return MoveIn
	}
	return MoveInMore
}

// PartName is the name, as Action.Identity gives it, of the part that begins at a row.
func (b Books) PartName(first uint64) ShortHash {
	return HashOf(encode((&Action{Kind: b.Kind(), Books: b, First: first}).walk)).ShortHash()
}

// RefName is the name that the ledger uses up with the first part that it takes. Its terms are the ID.
func (b Books) RefName() ShortHash { return Books{Ref: b.Ref}.PartName(1) }

// UndoneName is the name that the ledger uses up if the stewards undo the move.
func (b Books) UndoneName() ShortHash { return Books{Ref: b.Ref}.PartName(2) }

// EndName is the name that the ledger uses up once it has paid every balance above zero. It is the same under any Ref.
func (b Books) EndName() ShortHash { return Books{ID: b.ID, Rows: b.Rows}.PartName(b.Rows) }

// SumBalances adds up those below zero and those above it. Each sum stops short of overflow.
func SumBalances(members []Opening) (debts, credits Amount) {
	const most = math.MaxInt64 - MaxAmount
	for i := range members {
		debts, credits = min(debts+max(0, -members[i].Balance), most), min(credits+max(0, members[i].Balance), most)
	}
	return debts, credits
}

func (o *Opening) walkMoved(c *codec.Codec) {
	o.walk(c)
	walkText(c, &o.MemberNo, MaxMemberNoBytes)
	codec.Signed(c, &o.Balance)
	refuseUnless(c, -o.Limit <= o.Balance && o.Balance <= MaxAmount, BadAmount, "a balance is beyond its limit")
}

func booksRefField(a *Action, c *codec.Codec) {
	walkText(c, &a.Books.Ref, MaxNameBytes)
	c.Require(a.Books.Ref != "", "further books need a reference")
}

func booksField(a *Action, c *codec.Codec) {
	c.Fixed(a.Books.ID[:])
	codec.Number(c, &a.Books.Rows)
	codec.Number(c, &a.First)
	codec.List(c, &a.Openings, MaxOpenings, (*Opening).walkMoved)
	c.Require(len(a.Openings) > 0, "the order opens no account")
	if debts, credits := SumBalances(a.Openings); a.Books != (Books{}) || a.First > 0 || debts > 0 || credits > 0 {
		c.Require(a.First+uint64(len(a.Openings)) <= a.Books.Rows, "the order is no part of its books")
	}
}

func sayMoveIn(a *Action) Sentence {
	s := sayOpenings(a)
	if debts, credits := SumBalances(a.Openings); debts > 0 || credits > 0 {
		s = append(s, ". The opening balances come to ", credits, " above zero and ", debts, " below")
	}
	if a.Kind == MoveInMore {
		s = append(s, ". They are from the books ", quoted(a.Books.Ref), ", and come on top of any that have moved in before")
	}
	return s
}

func listMoveIn(a *Action) []Table {
	tables := listOpenings(a)
	accounts := &tables[0]
	accounts.Columns = append([]string{"Name", "Old number", "Opening balance"}, accounts.Columns[1:]...)
	for i, o := range a.Openings {
		accounts.Rows[i] = append([]any{o.Name, o.MemberNo, o.Balance}, accounts.Rows[i][1:]...)
	}
	if a.Books == (Books{}) {
		return tables
	}
	return append(tables, Table{[]string{"Hash of the whole list", "Its rows", "This part starts at row"}, [][]any{{a.Books.ID, a.Books.Rows, a.First + 1}}})
}

// MaxDebts is how many fit an order to undo a move.
const MaxDebts = 30_000

// HasMoreDebts reports whether an order to undo a move is full. It then only lists debts, and a later one ends the list.
func (a *Action) HasMoreDebts() bool { return len(a.Debts) == MaxDebts }

// A Debt is an account's opening balance below zero.
type Debt struct {
	Account AccountID `json:"account"`
	Amount  Amount    `json:"amount"`
}

func debtsField(a *Action, c *codec.Codec) {
	var previous AccountID
	codec.List(c, &a.Debts, MaxDebts, func(d *Debt, c *codec.Codec) {
		codec.Step(c, &d.Account, previous)
		walkAmount(c, &d.Amount)
		previous = d.Account
	})
}

func sayUndoing(a *Action) Sentence {
	if a.HasMoreDebts() {
		return Sentence{"list some of the debts of the import of balances that is not finished, so that it can be undone"}
	}
	return Sentence{"undo the import of balances that is not finished: give back its debts, close the accounts that it has opened, and free their old numbers"}
}

func listDebts(a *Action) []Table {
	if len(a.Debts) == 0 {
		return nil
	}
	debts := Table{Columns: []string{"Account", "Opening debt, which goes back if it is this import's"}}
	for _, d := range a.Debts {
		debts.Rows = append(debts.Rows, []any{d.Account, d.Amount})
	}
	return []Table{debts}
}
