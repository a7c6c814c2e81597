package steward

import (
	"context"
	"errors"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// CheckClaim completes an action that makes a payee good, from the history. It refuses a number that has paid that
// payee, whatever the amount: the history cannot tell the other side of a fork from a false claim.
//
// It passes one that has been carried out, which the ledger answers as a repeat.
func CheckClaim(ctx context.Context, reader client.Reader, action *protocol.Action) error {
	switch verdict, err := reader.Verdict(ctx, *action); {
	case err != nil && !errors.Is(err, client.ErrNoVerdicts):
		return err
	case verdict.Code == protocol.Repeated:
		return nil
	case verdict.Code == protocol.NameUsed:
		return protocol.Errorf(protocol.NameUsed, "payment %d:%d was made good to account %s on %s, with another amount, sale or payer, and a number pays a payee only once; "+
			"for anything more, make an ordinary payment from the cooperative", action.Spend.Device, action.Spend.Seq, action.To, Date(verdict.Used))
	}
	if err := checkAmount(action); err != nil {
		return err
	}
	view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QuerySpends, Account: action.To, Spends: []protocol.SpendID{action.Spend}})
	if err != nil {
		return err
	}
	spend := view.Spends[0]
	if spend.Line != nil && spend.Line.To == action.To {
		return protocol.Errorf(protocol.NotOwed, "payment %d:%d has paid %s to account %s, and a number pays a payee only once; "+
			"if its till shows a second sale under that number, make an ordinary payment from the cooperative for it", spend.Device, spend.Seq, spend.Line.Amount, action.To)
	}
	if spend.Barred != protocol.OK && !spend.Confirmed && action.Sale == (protocol.ShortHash{}) {
		return protocol.Errorf(protocol.NotOwed, "device %d is barred, and another of its sales may yet be confirmed as %d:%d; "+
			"give the whole receipt number, which the payee's till shows with the payment", spend.Device, spend.Device, spend.Seq)
	}
	if (spend.Barred == protocol.OK && !spend.Confirmed || action.Kind == protocol.ChargePayer) && action.Proof == nil && reader.Rules() >= 4 {
		return protocol.Errorf(protocol.NotOwed, "without the payer's signature, the committee cannot tell which sale %d:%d is; "+
			"have the payee update and sync the device that has the receipt, and paste the whole receipt number that it then shows, which is very long; "+
			"if no device has the receipt any more, make an ordinary payment from the cooperative for it", spend.Device, spend.Seq)
	}
	action.Displaced = spend.Confirmed
	return checkNamed(ctx, reader, action)
}

// checkAmount refuses to make good more than the payer signed for. Before version 5 of the rules, the ledger would pay it.
func checkAmount(action *protocol.Action) error {
	if action.Kind.MakesGood() && action.Proof != nil && action.Amount > action.Proof.Entry.Amount {
		return protocol.Errorf(protocol.NotOwed, "the payer signed payment %d:%d for %s, so it cannot be made good with %s",
			action.Spend.Device, action.Spend.Seq, action.Proof.Entry.Amount, action.Amount)
	}
	return nil
}

func (orders Orders) checkAmounts() error { return checkAmount(&orders[0].Action) } // Such an order comes alone.

// checkNamed refuses an order whose line the payee's tills could not tell from one for another sale, or for wages.
func checkNamed(ctx context.Context, reader client.Reader, action *protocol.Action) error {
	if reader.Rules() < 3 || action.Sale.Audience() != protocol.Unsaid {
		return nil
	}
	payee, err := reader.Account(ctx, action.To)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(payee.Devices, func(d protocol.DeviceView) bool { return d.ReceiveOnly && !d.Lost }) {
		return protocol.Errorf(protocol.NotOwed, "account %s has a till for staff, and only a new receipt number says whether that may know of payment %d:%d; "+
			"have the payee update and sync the device that has the receipt, and give the whole receipt number that it then shows", action.To, action.Spend.Device, action.Spend.Seq)
	}
	if len(payee.Devices) > 1 && action.Sale == (protocol.ShortHash{}) {
		return protocol.Errorf(protocol.NotOwed, "account %s has had several devices, and each may have a sale numbered %d:%d; "+
			"give the whole receipt number, which the payee's till shows with the payment", action.To, action.Spend.Device, action.Spend.Seq)
	}
	return nil
}

// unprovedClaim warns of what the rules before version 4 cannot prevent. Refusing the order would leave the payee unpaid until then.
func unprovedClaim(ctx context.Context, reader client.Reader, action protocol.Action) ([]protocol.Sentence, error) {
	view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QuerySpends, Account: action.To, Spends: []protocol.SpendID{action.Spend}})
	if err != nil || view.Spends[0].Barred != protocol.OK || view.Spends[0].Confirmed {
		return nil, err
	}
	return []protocol.Sentence{{"Before version 4 of the rules, this money goes back if the device was copied and another sale to ", action.To,
		" is confirmed under the same number. The payee's till then says so, and you can make an ordinary payment from the cooperative for it."}}, nil
}

// checkDisplaced has each steward look the spend up afresh, since the ledger takes an order's word for whom it paid.
func checkDisplaced(ctx context.Context, reader client.Reader, action protocol.Action) error {
	if !action.Kind.MakesGood() || !action.Displaced {
		return nil
	} else if err := CheckClaim(ctx, reader, &action); err != nil || action.Displaced {
		return err
	}
	// It could yet be confirmed, and would then pay twice.
	return protocol.Errorf(protocol.NotOwed, "the order says that another payment was confirmed as %d:%d, but none was; have it made again", action.Spend.Device, action.Spend.Seq)
}
