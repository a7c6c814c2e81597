package steward

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// Names has what the ledger says now of some members' accounts.
type Names map[protocol.AccountID]protocol.ReportRow

// LookUp reads the accounts, and leaves out any that is no member's. It calls progressed for each page.
func LookUp(ctx context.Context, reader client.Reader, accounts []protocol.AccountID, progressed func()) (Names, error) {
	names := Names{}
	for some := range slices.Chunk(accounts, protocol.MaxPage) {
		found, err := reader.Report(ctx, protocol.Query{Report: protocol.Chosen, Accounts: some}, progressed)
		if err != nil {
			return nil, err
		}
		for _, row := range found.Rows {
			names[row.Account] = row
		}
	}
	return names, nil
}

// Accounts lists the members' accounts that the orders name.
func (orders Orders) Accounts() (accounts []protocol.AccountID) {
	for _, order := range orders {
		accounts = append(append(accounts, order.Action.Accounts()...), order.Action.To)
	}
	return slices.DeleteFunc(accounts, func(id protocol.AccountID) bool { return id == protocol.Reserve })
}

// Namesakes finds the accounts that already have a name which a waiting import would open one for.
// They may have been opened since it was proposed.
func (p *Proposal) Namesakes(ctx context.Context, reader client.Reader, progressed func()) ([]Duplicate, error) {
	var rows []Duplicate
	for _, order := range p.Orders {
		for _, opening := range order.Action.Openings {
			rows = append(rows, Duplicate{Name: opening.Name})
		}
	}
	if len(rows) < 2 || len(p.Opened) > 0 {
		return nil, nil // One member's namesakes are no surprise, and an import that has begun would find its own accounts.
	}
	return withAccounts(ctx, reader, rows, progressed)
}

// NamesakesLeft is Namesakes for orders that may have been carried out in part. If byKeys is set, it passes over each
// order that has been, which it knows by an account that has the name and the recovery key of one of its openings.
func (orders Orders) NamesakesLeft(ctx context.Context, reader client.Reader, byKeys bool, progressed func()) (left []Duplicate, _ error) {
	for _, order := range orders {
		var rows []Duplicate
		for _, opening := range order.Action.Openings {
			rows = append(rows, Duplicate{Name: opening.Name})
		}
		found, err := withAccounts(ctx, reader, rows, progressed)
		if err != nil {
			return nil, err
		}
		done := false
		for i := 0; byKeys && !done && len(found) == len(rows) && i < len(found); i++ { // An order opens all of its accounts, or none.
			account, err := reader.Account(ctx, found[i].Account)
			if err != nil {
				return nil, err
			}
			progressed()
			done = account.Recovery == order.Action.Openings[i].Recovery
		}
		if !done {
			left = append(left, found...)
		}
	}
	return left, nil
}
