package steward

import (
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// CheckClaim completes an action that makes a payee good, from the history. It refuses a spend that has paid that
// payee that amount. A different amount may be the other side of a fork.
func CheckClaim(ctx context.Context, reader client.Reader, action *protocol.Action) error {
	view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QuerySpends, Account: action.To, Spends: []protocol.SpendID{action.Spend}})
	if err != nil {
		return err
	}
	spend := view.Spends[0]
	if spend.Line != nil && spend.Line.To == action.To && spend.Line.Amount == action.Amount {
		return protocol.Errorf(protocol.NotOwed, "payment %d:%d has paid %s to account %s; see its statement", spend.Device, spend.Seq, spend.Line.Amount, action.To)
	}
	action.Displaced = spend.Confirmed
	return nil
}

// checkClaims has each steward look the spends up afresh, since the ledger takes an order's word for whom they paid.
func (orders Orders) checkClaims(ctx context.Context, reader client.Reader) error {
	for _, order := range orders {
		if action := order.Action; action.Kind == protocol.MakeGood && action.Displaced {
			if err := CheckClaim(ctx, reader, &action); err != nil {
				return err
			}
		}
	}
	return nil
}
