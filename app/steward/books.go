package steward

import (
	"fmt"
	"strings"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

// This file checks that the balances which an import brings add up.

// Examples is how many lines a message lists before it sums up the rest.
const Examples = 10

// checkBalances says which balances are beyond their limits, and whether all add up.
func (list MemberList) checkBalances() error {
	var faults []string
	beyond := 0
	for i, m := range list.Members {
		if m.Balance >= -m.Limit {
			continue
		} else if beyond++; beyond <= Examples {
			faults = append(faults, fmt.Sprintf("line %d: %s has a balance of %s, beyond the limit of %s", list.lines[i], m.Name, m.Balance, m.Limit))
		}
	}
	if beyond > Examples {
		faults = append(faults, fmt.Sprintf("%d balances in all are beyond their limits", beyond))
	}
	if beyond > 0 {
		faults = append(faults, "raise each such limit, which the stewards can lower again afterwards")
	}
	if debts, credits := protocol.SumBalances(list.Members); debts != credits {
		faults = append(faults, fmt.Sprintf("the balances add up to %s, and must add up to 0.00 (%s is above zero, and %s below); "+
			"a row may be missing, such as the old books' own account", credits-debts, credits, debts))
	}
	if len(faults) == 0 {
		return nil
	}
	return protocol.Errorf(table.BadCSV, "%s", strings.Join(faults, "; "))
}

// checkBooks refuses orders that bring balances, unless they are all the parts of one list that adds up.
// The ledger could refuse only the last part, when the debts of the others were in already.
func (orders Orders) checkBooks() error {
	var members []protocol.Opening
	books, whole := orders[0].Action.Books, true
	for _, order := range orders {
		a := &order.Action
		whole = whole && a.Books == books && (books == protocol.Books{} || a.First == uint64(len(members)))
		members = append(members, a.Openings...)
	}
	if debts, credits := protocol.SumBalances(members); !whole || debts != credits || protocol.BooksOf(members, books.Ref) != books {
		return protocol.Errorf(protocol.Unbalanced, "these orders are not one whole list whose balances add up to zero; have the import drafted again")
	}
	return nil
}
