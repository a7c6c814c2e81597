package steward

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

// A row of totals would open an account with a whole district's credit. But a member may be called Suma, or happen to
// have the sum of two others' limits. So a row is a total only by a plain name, or by its sum and a second sign.

var (
	totalNames = protocol.Words("total totals totales subtotal subtotals totaal totale totalt totaux gesamt gesamtsumme summe zwischensumme итого всего 合計 合计 小計 小计")
	totalHints = append(protocol.Words("sum sums suma somme somma soma summa tot ttl overall combined altogether together razem jumla jumlah toplam"), totalNames...)
	// footer matches the whole name of a row that sums a list up without the word total.
	footer = regexp.MustCompile(`^(sum|count|average|((number|no|count) of|\d+) (members|accounts|rows|records)|(balance )?(carried|brought) (forward|over))$`)
)

// refuseTotals finds the rows that add up those above or below them. It names them together, since one that is left
// is harder to tell once the others are gone.
func refuseTotals(members []protocol.Opening, rows []table.Row) error {
	list := make([]listed, len(rows))
	holders, blanks := map[protocol.Amount]int{}, make([]int, len(rows[0].Cells))
	for i, row := range rows {
		holders[members[i].Limit]++
		for at, cell := range row.Cells {
			if cell == "" {
				blanks[at]++
			}
		}
	}
	for i, row := range rows {
		list[i] = listed{&members[i], row, protocol.Words(members[i].Name), holders[members[i].Limit] >= 3, false}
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
	return table.Refuse(totals[0].Line, "%q, with %s, looks like a total of other rows%s; remove every total, or if it is a member, move its row or open that account by itself",
		totals[0].Name, totals[0].Limit, &others)
}

// A listed member is one with the row that it came from.
type listed struct {
	*protocol.Opening
	table.Row
	words   []string // of the name
	usual   bool     // several other rows have its limit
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
		isSection := row.Limit == sum.limit || row.Limit == sum.limit-section
		run := tally{balance: sum.balance - before[start].balance}
		if isSum {
			run.terms = sum.terms - before[start].terms
		}
		isLast := i == len(list)-1 || areApart(row, list[i+1])
		isTotal := row.isNamedTotal(list[max(i-1, 0)], run) ||
			run.terms >= 2 && (row.hasHint() || row.namesGroup(list[start], list[i-1]) || isSection && (isLast && run.terms >= 3 && !areApart(list[i-2], list[i-1]) || row.standsOut(list[i-1], run)))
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
	return append(totals, subtotalsThroughout(list)...)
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

// isNamedTotal reports whether a name alone shows a total, though its sum be out of date, or of one row.
func (row listed) isNamedTotal(previous listed, run tally) bool {
	at := slices.IndexFunc(row.words, func(word string) bool { return slices.Contains(totalNames, word) })
	switch {
	case at < 0:
		return footer.MatchString(strings.Join(row.words, " "))
	case len(row.words) == 1, table.HasWord(row.Name, "subtotal", "sub", "sous", "grand", "page", "running", "members"),
		protocol.NameKey(row.Name) == "general total", at == 0 && (row.words[1] == "for" || row.words[1] == "of"):
		return true
	case row.MemberNo != "":
		return false
	case row.Limit == 0 && row.Balance != 0: // only the balances were added up
		return true
	}
	return !row.usual && (len(row.words) == 2 && run.terms == 1 && row.Balance == run.balance ||
		previous.Line < row.Line && (row.Limit > previous.Limit || at == len(row.words)-1 && (row.Limit == 0 || row.Limit == previous.Limit)))
}

// hasHint looks for a word for a total in the name, or in another cell that is as short as a label.
func (row listed) hasHint() bool {
	return slices.ContainsFunc(row.Cells, func(cell string) bool {
		return (cell == row.Name || strings.Count(cell, " ") < 3) && table.HasWord(cell, totalHints...)
	})
}

// standsOut reports whether a row whose limit is the sum of a section's is unlike a member in another way too.
func (row listed) standsOut(previous listed, section tally) bool {
	return !row.usual && (row.lacking || row.MemberNo == "" && previous.MemberNo != "") ||
		row.Balance != 0 && row.Balance == section.balance || table.HasWord(row.Name, "all", "everyone", "todos")
}

// subtotalsThroughout returns the last row of each group, if the whole list is several groups that each end in their sum.
func subtotalsThroughout(list []listed) (totals []listed) {
	var group tally
	var all protocol.Amount
	for i, row := range list {
		if group.terms >= 2 && row.Limit == group.limit || i == len(list)-1 && group.terms == 0 && len(totals) >= 2 && row.Limit == all {
			totals, all, group = append(totals, row), all+row.Limit, tally{}
		} else if row.Limit > 0 {
			group.limit, group.terms = group.limit+row.Limit, group.terms+1
		}
	}
	if len(totals) < 2 || group.terms > 0 {
		return nil
	}
	return totals
}
