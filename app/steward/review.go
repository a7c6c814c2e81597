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
