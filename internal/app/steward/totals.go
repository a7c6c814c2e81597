package steward

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

// A row of totals would open an account with a whole district's credit. But a member may be called Total Gas, or happen to
// have the sum of two others' limits. So a row is a total if its name says so and nothing shows it to be a member's,
// or if it has the sum of its neighbours and that is unlikely to be chance.

var (
	totalNames = protocol.Words("total totals totales subtotal subtotals totaal totale totalt totaux gesamt gesamtsumme summe zwischensumme итого всего 合計 合计 小計 小计")
	plainHints = protocol.Words("sum sums somme somma summa tot ttl overall combined altogether razem jumla jumlah toplam")
	totalHints = slices.Concat(plainHints, totalNames, protocol.Words("suma soma together")) // these are names too
	// groupWords name a part of a list, or what is added up, and linkWords may stand between them.
	groupWords = protocol.Words("north south east west northern southern eastern western northeast northwest southeast southwest central " +
		"district region area zone ward village branch group section page sheet list all everyone others members accounts cooperative coop co op company office " +
		"sub sous grand general running limit limits credit balance balances amount " +
		"norte sur sul este leste oeste centro zona distrito grupo todos socios geral nord sud est ouest ovest ost gruppe groupe")
	linkWords = protocol.Words("the of for in and de del la du des der")
	// tradeWords show that a name is a business's.
	tradeWords = protocol.Words("ltd limited llc inc plc gmbh sarl sl sa srl bv sons brothers farm supplies supply services service solutions systems " +
		"gas oil energy energies fuel station garage motors auto tyres repair repairs fitness gym sport sports health care beauty hair salon look cleaning clean " +
		"foods food bakery cafe catering shop store market hardware tools plumbing electrical electric construction building roofing garden landscaping " +
		"transport logistics security control design print media recall eclipse wine limpieza servicios taller belleza salud ferreteria tienda")
	// footer matches the whole name of a row that sums a list up without the word total.
	footer = regexp.MustCompile(`^(sum|s[uo]ma (general|geral|de todos)|count|average|((number|no|count) of|\d+) (members|accounts|rows|records)|(balance )?(carried|brought) (forward|over))$`)
)

// refuseTotals finds the rows that add up those above or below them. It names them together, since one that is left
// is harder to tell once the others are gone.
func refuseTotals(members []protocol.Opening, rows []table.Row) error {
	list := make([]listed, len(rows))
	holders, blanks := map[protocol.Amount]int{}, make([]int, len(rows[0].Cells))
	for i, row := range rows {
		if list[i] = (listed{Opening: &members[i], Row: row, words: protocol.Words(members[i].Name)}); list[i].isWordedAsTotal() {
			list[i].holders = 1
		} else {
			holders[members[i].Limit]++
		}
		for at, cell := range row.Cells {
			if cell == "" {
				blanks[at]++
			}
		}
	}
	for i, row := range rows {
		list[i].holders += holders[members[i].Limit]
		for at, cell := range row.Cells {
			list[i].lacking = list[i].lacking || cell == "" && blanks[at] == 1
		}
	}
	totals := totalsIn(list)
	slices.Reverse(list)
	heads := slices.DeleteFunc(totalsIn(list), func(row listed) bool { return row.MemberNo != "" && !row.hasHint() })
	if totals = append(totals, heads...); len(totals) == 0 {
		return nil
	}
	slices.SortFunc(totals, func(a, b listed) int { return a.Line - b.Line })
	totals = slices.CompactFunc(totals, func(a, b listed) bool { return a.Line == b.Line })
	var others strings.Builder
	for _, total := range totals[1:min(len(totals), 20)] {
		fmt.Fprintf(&others, ", and so does line %d", total.Line)
	}
	return table.Refuse(totals[0].Line, "%q, with %s, looks like a total of other rows%s; remove every total, or if it is a member, move its row, or import it under another name and then rename the account",
		totals[0].Name, totals[0].Limit, &others)
}

// A listed member is one with the row that it came from.
type listed struct {
	*protocol.Opening
	table.Row
	words   []string // of the name
	holders int      // how many rows have its limit, leaving out any others that are worded as totals
	lacking bool     // it has an empty cell where every other row has something
}

// A tally is what some rows add up to.
type tally struct {
	limit, balance protocol.Amount
	terms          int // the rows with a limit
}

// totalsIn returns the rows that add up some rows just before them.
func totalsIn(list []listed) (totals []listed) {
	before := make([]tally, len(list)+1)
	runs := map[protocol.Amount]int{} // the row at which a run begins, by the sum of the limits before it
	var section protocol.Amount       // that sum for the latest run that the file sets apart, by an empty line or a total
	for i, row := range list {
		sum := before[i]
		start, isSum := runs[sum.limit-row.Limit]
		run := tally{balance: sum.balance - before[start].balance}
		if isSum {
			run.terms = sum.terms - before[start].terms
		}
		isTotal := row.isNamedTotal(list[max(i-1, 0)])
		if !isTotal && run.terms >= 2 {
			isSection := row.Limit == sum.limit || row.Limit == sum.limit-section
			ends := (i == len(list)-1 || areApart(row, list[i+1])) && !areApart(list[i-2], list[i-1])
			isTotal = row.isLabel() || row.namesGroup(list[start], list[i-1]) || isSection && row.standsOut(list[i-1], run, ends)
		}
		if _, known := runs[sum.limit]; !known {
			runs[sum.limit] = i
		}
		before[i+1] = tally{sum.limit + row.Limit, sum.balance + row.Balance, sum.terms + int(min(row.Limit, 1))}
		if isTotal {
			totals, section = append(totals, row), before[i+1].limit
		} else if i > 0 && areApart(list[i-1], row) {
			section = sum.limit
		}
	}
	return slices.Concat(totals, subtotalsThroughout(list), outsizedSubtotals(list))
}

// areApart reports whether an empty line stands between two neighbours.
func areApart(a, b listed) bool {
	return a.Line < b.Line && b.AfterGap || b.Line < a.Line && a.AfterGap
}

// namesGroup reports whether a row is called what the first and last rows of a run have in common, such as their district.
func (row listed) namesGroup(first, last listed) bool {
	at := slices.Index(last.Cells, row.Name)
	return at >= 0 && last.Name != row.Name && first.Cells[at] == row.Name
}

// ownWords returns the words of a name that could not be those of a label such as "Sum of district 2".
func (row listed) ownWords() []string {
	return slices.DeleteFunc(slices.Clone(row.words), func(word string) bool {
		return len(word) == 1 || strings.Trim(word, "0123456789") == "" || slices.Contains(totalHints, word) || slices.Contains(groupWords, word) || slices.Contains(linkWords, word)
	})
}

func (row listed) isCalled(words []string) bool {
	return slices.ContainsFunc(row.words, func(word string) bool { return slices.Contains(words, word) })
}

func (row listed) isWordedAsTotal() bool {
	return row.isCalled(totalHints) || row.isCalled(groupWords) && len(row.ownWords()) == 0
}

// isNamedTotal reports whether a name alone shows a total, though its sum be out of date, or of one row.
func (row listed) isNamedTotal(previous listed) bool {
	if !row.isCalled(totalNames) {
		return footer.MatchString(strings.Join(row.words, " ")) || row.isCalled(plainHints) && row.isCalled(groupWords) && len(row.ownWords()) == 0
	}
	own := row.ownWords()
	isGroup := func(cell string) bool { return cell != previous.Name && slices.Equal(protocol.Words(cell), own) }
	switch {
	case len(own) == 0, table.HasWord(row.Name, "subtotal", "sub", "sous", "grand", "page", "running", "members"),
		len(row.words) > 1 && (row.words[1] == "for" || row.words[1] == "of"):
		return true
	case row.isEnrolled():
		return false
	case row.Limit == 0 && row.Balance != 0, slices.ContainsFunc(previous.Cells, isGroup): // in the first, only the balances were added up
		return true
	}
	return strings.HasSuffix(row.Name, " total") || !row.isCalled(tradeWords) && (row.holders < 3 || row.lacking)
}

// isEnrolled reports whether a row has what only a member has: an old number, a key, or an address for mail.
func (row listed) isEnrolled() bool {
	return strings.ContainsAny(row.MemberNo, "0123456789") || row.Recovery != protocol.PublicKey{} || len(row.Devices) > 0 ||
		slices.ContainsFunc(row.Cells, func(cell string) bool { return strings.Contains(cell, "@") })
}

// isLabel reports whether a row that has the sum of its neighbours is also worded as their total.
func (row listed) isLabel() bool {
	if len(row.ownWords()) == 0 && (row.isCalled(totalHints) || row.isCalled(groupWords) && !row.isEnrolled() && row.holders < 3) {
		return true
	}
	return row.hasHint() && (row.hasOddLimit() || !row.isEnrolled() && !row.isCalled(tradeWords) && (row.holders == 1 || !row.isCalled(totalHints)))
}

// hasOddLimit reports whether a limit is one that nobody else has, and that a steward would hardly choose.
func (row listed) hasOddLimit() bool { return row.holders == 1 && isOdd(row.Limit) }

func isOdd(limit protocol.Amount) bool {
	return !slices.Contains([]string{"1", "15", "2", "25", "3", "4", "5", "75"}, strings.TrimRight(fmt.Sprint(int64(limit)), "0"))
}

// hasHint looks for a word for a total in the name, or in another cell that is as short as a label.
func (row listed) hasHint() bool {
	return slices.ContainsFunc(row.Cells, func(cell string) bool {
		return (cell == row.Name || strings.Count(cell, " ") < 3) && table.HasWord(cell, totalHints...)
	})
}

// standsOut reports whether a row whose limit is the sum of a whole section's is unlike a member in another way too.
// ends says that no row of the section is beyond it.
func (row listed) standsOut(previous listed, section tally, ends bool) bool {
	isBelow := previous.Line < row.Line
	switch {
	case row.Balance != 0 && row.Balance == section.balance, isBelow && (row.isCalled(totalHints) || slices.Contains(row.words, "all")):
		return true
	case ends && section.terms >= 3 && (isBelow || row.hasOddLimit()):
		return true
	case row.MemberNo == "" && previous.MemberNo != "":
		return row.holders < 3
	}
	return row.lacking && !row.isEnrolled() && (row.hasOddLimit() || isBelow && row.holders == 1 && len(row.ownWords()) == 1)
}

// subtotalsThroughout returns the last row of each group, if the whole list is several groups that each end in their sum.
// Members may follow, if those sums are far above any member's limit.
func subtotalsThroughout(list []listed) (totals []listed) {
	var group tally
	var all, largest protocol.Amount // the second is of one member
	for i, row := range list {
		if group.terms >= 2 && row.Limit == group.limit || i == len(list)-1 && group.terms == 0 && len(totals) >= 2 && row.Limit == all {
			totals, all, group = append(totals, row), all+row.Limit, tally{}
		} else if row.Limit > 0 {
			group.limit, group.terms, largest = group.limit+row.Limit, group.terms+1, max(largest, row.Limit)
		}
	}
	mayBeMember := func(row listed) bool { return row.holders > 1 && row.Limit <= 2*largest || row.isEnrolled() }
	goesOn := group.terms > 0 && slices.ContainsFunc(totals, func(row listed) bool { return row.Limit <= 2*largest || row.isEnrolled() })
	if len(totals) < 2 || goesOn || !slices.ContainsFunc(totals, listed.hasOddLimit) && slices.ContainsFunc(totals, mayBeMember) {
		return nil
	}
	return totals
}

// outsizedSubtotals returns the rows that are far above the three or more before them, if most are also just their sum.
// The others are then sums that are out of date. Round sums, and sums of equal limits, come too often by chance to count.
func outsizedSubtotals(list []listed) (totals []listed) {
	var group tally
	var largest protocol.Amount
	exact := 0
	for _, row := range list {
		if group.terms >= 3 && row.Limit > 2*largest && !row.isEnrolled() {
			if row.Limit == group.limit && isOdd(row.Limit) && row.Limit != largest*protocol.Amount(group.terms) {
				exact++
			}
			totals, group, largest = append(totals, row), tally{}, 0
		} else if row.Limit > 0 {
			group.limit, group.terms, largest = group.limit+row.Limit, group.terms+1, max(largest, row.Limit)
		}
	}
	if exact < 2 || 2*exact <= len(totals) {
		return nil
	}
	return totals
}
