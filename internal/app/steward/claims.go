package steward

import (
	"context"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// CheckClaim completes an action that makes a payee good, from the history. It refuses a spend that has paid that payee.
func CheckClaim(ctx context.Context, reader client.Reader, action *protocol.Action) error {
	view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QuerySpends, Account: action.To, Spends: []protocol.SpendID{action.Spend}})
	if err != nil {
		return err
	}
	spend := view.Spends[0]
	if spend.Line != nil && spend.Line.To == action.To {
		return protocol.Errorf(protocol.NotOwed, "payment %d:%d has paid %s to account %s; see its statement", spend.Device, spend.Seq, spend.Line.Amount, action.To)
	}
	action.Displaced = spend.Confirmed
	return nil
}
