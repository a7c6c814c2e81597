package steward

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// A LimitChange is one line of a file of limits, with what the ledger has now.
type LimitChange struct {
	protocol.NewLimit
	Name string          `json:"name"`
	Was  protocol.Amount `json:"was"`
	line int
}

// LimitChanges are the lines of a file that would change something, in order of account.
type LimitChanges []LimitChange

// ParseLimits reads a table with the columns account and limit. total is as in table.Each.
func ParseLimits(file []byte, total string) (rows LimitChanges, err error) {
	source, err := table.Open(file, accountColumn, limitColumn)
	if err != nil {
		return nil, err
	}
	lines := map[protocol.AccountID]int{}
	err = source.Each(total, func(given table.Row) (err error) {
		row := LimitChange{line: given.Line}
		if row.Account, err = protocol.ParseAccount(given.Cell("account")); err != nil {
			return err
		}
		if first := lines[row.Account]; first != 0 {
			return fmt.Errorf("account %s is on line %d too", row.Account, first)
		}
		row.Limit, err = protocol.ParseAmount(given.Cell("limit"))
		rows, lines[row.Account] = append(rows, row), row.line
		return err
	})
	slices.SortFunc(rows, func(a, b LimitChange) int { return cmp.Compare(a.Account, b.Account) })
	return rows, err
}

// Preview looks the accounts up, and leaves out those that have their limit already. That is only for showing: what it
// reads may be old, so an order must have every line. It calls progressed for each page that it reads.
func (rows LimitChanges) Preview(ctx context.Context, reader client.Reader, progressed func()) (LimitChanges, error) {
	names, err := LookUp(ctx, reader, rows.Action().Accounts(), progressed)
	if err != nil {
		return nil, err
	}
	changes := LimitChanges{}
	for _, row := range rows {
		account, found := names[row.Account]
		if !found && row.Account != protocol.Reserve { // The list may be from before it was opened.
			view, err := reader.Account(ctx, row.Account)
			if found = err == nil; found {
				account = protocol.ReportRow{Name: view.Name, Limit: view.SetLimit, Closed: view.Closed}
			} else if protocol.CodeOf(err) != protocol.UnknownAccount {
				return nil, err
			}
		}
		if !found {
			return nil, table.Refuse(row.line, "no member has the account %s", row.Account)
		}
		if row.Name, row.Was = account.Name, account.Limit; row.Limit == row.Was {
			continue
		} else if account.Closed {
			return nil, table.Refuse(row.line, "account %s is closed", row.Account)
		}
		changes = append(changes, row)
	}
	return changes, nil
}

// Action sets all of the limits, which may be too many for one order.
func (rows LimitChanges) Action() protocol.Action {
	action := protocol.Action{Kind: protocol.SetLimits}
	for _, row := range rows {
		action.Limits = append(action.Limits, row.NewLimit)
	}
	return action
}

// Actions is Action in parts that each fit an order.
func (rows LimitChanges) Actions() (actions []protocol.Action) {
	for chunk := range slices.Chunk(rows, protocol.MaxNewLimits) {
		actions = append(actions, chunk.Action())
	}
	return actions
}
