package steward

import (
	"context"
	"crypto/ed25519"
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

// NamesakesLeft finds the accounts that already have a name which the orders would open one for. They may have been
// opened since the orders were drafted. It passes over each order that has been carried out.
func (orders Orders) NamesakesLeft(ctx context.Context, c *client.Client, key ed25519.PrivateKey, progressed func()) (left []Duplicate, _ error) {
	for _, order := range orders {
		var rows []Duplicate
		for _, opening := range order.Action.Openings {
			rows = append(rows, Duplicate{Name: opening.Name})
		}
		found, err := withAccounts(ctx, c.Reader(key), rows, progressed)
		done := false
		if len(found) > 0 && len(found) == len(rows) { // An order opens all of its accounts, or none.
			done, err = wasDone(ctx, c, key, order.Action)
			progressed()
		}
		if err != nil {
			return nil, err
		} else if !done {
			left = append(left, found...)
		}
	}
	return left, nil
}

// wasDone asks the ledger whether an action that has a name has been carried out. It sends an order that has long
// expired, which can do nothing, and is still told if it is a repeat.
func wasDone(ctx context.Context, c *client.Client, key ed25519.PrivateKey, action protocol.Action) (bool, error) {
	probe := Draft(action, c.Newest().Time.Std()).After(c)
	probe[0].Expires = 1
	probe.Sign(c.Roster().Ledger, key)
	_, err := c.SubmitOrder(ctx, probe[0])
	if code := protocol.CodeOf(err); code == protocol.OrderExpired || code == protocol.NotAllowed { // One key of several may only repeat.
		return false, nil
	}
	return err == nil, err
}
