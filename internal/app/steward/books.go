package steward

import (
	"context"
	"fmt"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

// This file has what an import adds when its members bring balances.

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
	if debts, credits := protocol.SumBalances(members); !whole || debts != credits || protocol.BooksOf(members) != books {
		return protocol.Errorf(protocol.Unbalanced, "these orders are not one whole list whose balances add up to zero; have the import drafted again")
	}
	return nil
}

// isUsed reports whether anything has been done under a name.
func isUsed(ctx context.Context, reader client.Reader, name protocol.ShortHash) (bool, error) {
	view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QueryReference, Cursor: name[:]})
	return err == nil && view.Reference != nil && *view.Reference != protocol.Reference{}, err
}

// Begun reports whether the ledger has some of these very balances, from whichever import.
func (list MemberList) Begun(ctx context.Context, reader client.Reader) (bool, error) {
	if books := protocol.BooksOf(list.Members); books != (protocol.Books{}) {
		return isUsed(ctx, reader, books.PartName(0))
	}
	return false, nil
}

// AwaitCredits returns once the ledger has paid the balances above zero, of orders that have all been carried out.
// It pays some in each block, and an idle committee makes few, so this sends it an order that does nothing for as long as that takes.
func (orders Orders) AwaitCredits(ctx context.Context, c *client.Client, reader client.Reader) error {
	for last := orders[len(orders)-1]; last.Action.Books != (protocol.Books{}); {
		if paid, err := isUsed(ctx, reader, last.Action.Books.EndName()); paid || err != nil {
			return err
		}
		if answer, err := c.SubmitOrder(ctx, last); answer == nil {
			return err
		}
	}
	return nil
}
