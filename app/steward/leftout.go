package steward

import (
	"slices"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

// An account that opens without its balance cannot be given it afterwards. So a list that gives no balances
// is taken only if none of the columns that are left out could hold them, by its heading or by its numbers.

var (
	moneyWords = strings.Fields("debit debits credit credits dr cr debt debts debtor creditor owes owed owing due outstanding arrears amount net " +
		"opening closing brought carried forward debe haber debito credito deuda importe soll haben")
	smallWords = strings.Fields("total is in to by us the coop member")
)

func namesBalance(heading string) bool {
	return strings.Contains(protocol.Fold(heading), "balance") || table.HasWord(heading, "bal", "saldo", "solde")
}

// namesDebt reports whether a heading speaks of nothing but money that is owed, as "credit rating" does not.
func namesDebt(heading string) bool {
	name, _, _ := strings.Cut(heading, "(")
	words := slices.DeleteFunc(protocol.Words(name), func(word string) bool { return slices.Contains(smallWords, word) || table.IsCurrency(word) })
	return len(words) > 0 && !slices.ContainsFunc(words, func(word string) bool { return !slices.Contains(moneyWords, word) })
}

// refuseLeftOutBalances is for a list that gives no balances, or only those with which some period opened.
func refuseLeftOutBalances(source *table.Table, rows []table.Row) error {
	refuse := func(row table.Row, at int) error {
		return table.Refuse(row.Line, "the column %.60q has %.40q, which may be a balance; put each balance in one column called \"balance\", with debts below zero, or remove this column",
			source.Headings[at], row.Cells[at])
	}
	sums := map[protocol.Amount]int{} // the column that has each
	for _, at := range source.LeftOut() {
		c := readFigures(rows, at)
		if c.first == nil {
			continue
		}
		other, isPaired := sums[c.above-c.below]
		switch heading := source.Headings[at]; {
		case namesBalance(heading), namesDebt(heading) && c.hasDigits:
			return refuse(*c.first, at)
		case c.hasText, table.HasWord(heading, "latitude", "longitude", "lat", "lon", "lng"):
		case c.above > 0 && c.below < 0:
			return refuse(*c.first, at)
		case isPaired && c.largest > 1_00 && areSides(rows, at, other): // not two columns of ticks
			return refuse(*c.first, at)
		default:
			sums[c.above-c.below] = at
		}
	}
	return nil
}

// figures are what a column holds, apart from blanks, zeros and dates.
type figures struct {
	first                 *table.Row
	above, below, largest protocol.Amount // the first two are sums, on each side of zero
	hasText, hasDigits    bool
}

func readFigures(rows []table.Row, at int) (c figures) {
	for i, row := range rows {
		amount, isAmount := figureIn(row.Cells[at])
		if isAmount && amount == 0 || !isAmount && table.IsWhen(row.Cells[at]) {
			continue
		} else if c.first == nil {
			c.first = &rows[i]
		}
		c.above, c.below, c.largest = c.above+max(amount, 0), c.below+min(amount, 0), max(c.largest, amount, -amount)
		c.hasText, c.hasDigits = c.hasText || !isAmount, c.hasDigits || strings.ContainsAny(row.Cells[at], "123456789")
	}
	return c
}

// figureIn reads a cell as an amount, with or without a currency's sign. A blank or a dash is zero.
func figureIn(cell string) (_ protocol.Amount, isAmount bool) {
	if cell == "" || cell == "-" {
		return 0, true
	} else if strings.ContainsFunc(cell, unicode.IsLetter) {
		return 0, false
	}
	amount, err := protocol.ParseSignedAmount(strings.Join(strings.FieldsFunc(cell, func(r rune) bool { return unicode.Is(unicode.Sc, r) }), ""))
	return amount, err == nil
}

// areSides reports whether no row has an amount in both of two columns, as with debits and credits.
func areSides(rows []table.Row, left, right int) bool {
	return !slices.ContainsFunc(rows, func(row table.Row) bool {
		a, _ := figureIn(row.Cells[left])
		b, _ := figureIn(row.Cells[right])
		return a != 0 && b != 0
	})
}
