package steward

import (
	"context"
	"errors"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// An order's own words say what it asks for. This file says where, as the ledger stands, it will do less than that.

// Warnings is for a steward who is about to sign the orders.
func (orders Orders) Warnings(ctx context.Context, reader client.Reader, roster *protocol.Roster) ([]protocol.Sentence, error) {
	action := orders[0].Action // Only imports and lists of limits have more, and they have previews of their own.
	if _, _, once := action.Identity(); once && !action.Kind.Opens() {
		used, err := usedReference(ctx, reader, action)
		if len(used) > 0 || err != nil {
			return used, err
		} else if action.Kind == protocol.PayOut {
			return doubtfulPayOut(ctx, reader, action)
		}
	} else if action.Kind == protocol.UndoMove {
		return nothingToUndo(ctx, reader)
	}
	return LeftOpen(ctx, reader, roster, action)
}

func doubtfulPayOut(ctx context.Context, reader client.Reader, action protocol.Action) (warnings []protocol.Sentence, _ error) {
	var parties [2]protocol.AccountView
	for i, id := range []protocol.AccountID{action.Account, action.To} {
		if id == protocol.Reserve {
			continue
		}
		v, err := reader.Account(ctx, id)
		if protocol.CodeOf(err) == protocol.UnknownAccount {
			return []protocol.Sentence{{"This order will be refused: there is no account ", id, "."}}, nil
		} else if err != nil {
			return nil, err
		}
		parties[i] = *v
	}
	from, to := parties[0], parties[1]
	funds := -from.Debt() - from.Escrow
	if action.Account == protocol.Reserve {
		totals, err := reader.Overview(ctx)
		if err != nil {
			return nil, err
		}
		funds = totals.Funds
	} else if !from.Closed {
		return []protocol.Sentence{{"As things stand, this order will be refused: ", action.Account, " is not closed."}}, nil
	}
	if action.Amount > funds {
		warnings = append(warnings, protocol.Sentence{"As things stand, this order will be refused: the account can pay only ", max(0, funds), "."})
	}
	if to.Closed {
		warnings = append(warnings, protocol.Sentence{"The payee, ", action.To, ", is closed, and could not spend this."})
	}
	return warnings, nil
}

func nothingToUndo(ctx context.Context, reader client.Reader) ([]protocol.Sentence, error) {
	if totals, err := reader.Overview(ctx); err != nil || totals.RowsAwaited > 0 {
		return nil, err
	}
	return []protocol.Sentence{{"This order will be refused: no import of balances is unfinished."}}, nil
}

func usedReference(ctx context.Context, reader client.Reader, action protocol.Action) ([]protocol.Sentence, error) {
	verdict, err := reader.Verdict(ctx, action)
	warning := protocol.Sentence{"This order will move no money: the same was done on ", Date(verdict.Used), "."}
	switch {
	case errors.Is(err, client.ErrNoVerdicts):
		return []protocol.Sentence{{"The nodes are too old to say whether this reference has been used. If it has, this order will move no money."}}, nil
	case verdict.Code == protocol.OK:
		return nil, err
	case verdict.Code == protocol.NameUsed && action.Kind == protocol.ChargeDues:
		warning[0] = "This order will be refused: its reference was used for another amount, or for the month before, on "
	case verdict.Code == protocol.NameUsed:
		warning[0] = "This order will be refused: its reference was used for another amount on "
	}
	if action.Ref != "" {
		warning = append(warning, " If you mean a further one, give it a reference of its own.")
	}
	return []protocol.Sentence{warning}, nil
}

// LeftOpen says what a member still owes, or can still pay, in spite of an order that closes the account, lowers its
// limit or caps a device. No order reaches a device until it syncs, so this is as true after the order as before.
// It also says whether a sale that is made good may lose its money again.
func LeftOpen(ctx context.Context, reader client.Reader, roster *protocol.Roster, action protocol.Action) (warnings []protocol.Sentence, _ error) {
	if action.Kind.MakesGood() && roster.Committee().Rules < 4 {
		return unprovedClaim(ctx, reader, action)
	}
	if kind := action.Kind; action.Account == protocol.Reserve || kind != protocol.CloseAccount && kind != protocol.SetLimit && kind != protocol.CapDevice {
		return nil, nil
	}
	v, err := reader.Account(ctx, action.Account)
	if protocol.CodeOf(err) == protocol.UnknownAccount {
		return []protocol.Sentence{{"There is no such account."}}, nil
	} else if err != nil {
		return nil, err
	}
	warn := func(applies bool, sentence ...any) {
		if applies {
			warnings = append(warnings, sentence)
		}
	}
	switch action.Kind {
	case protocol.CloseAccount:
		debt, until := v.Debt(), " until they sync, or until "
		if roster.Committee().Rules < 2 {
			until = " until "
		}
		warn(debt > 0, "The account owes ", debt, ", and closing it does not collect that.")
		warn(debt < 0, "The account has ", -debt, " left over, which the stewards can pay out once its devices carry none of it.")
		warn(v.Escrow > v.Held, "Its devices can still pay up to ", v.Escrow-v.Held, until, Date(lastExpiry(v)), ".")
		warn(v.Held > 0, "Devices that are away may already have paid up to ", v.Held, " that is not confirmed yet.")
	case protocol.SetLimit:
		beyond := v.Escrow - v.Balance - action.Amount
		warn(beyond > 0, beyond, " more than this limit is still out, as debt or on the account's devices. That falls as they sync, and as the account is paid.")
	case protocol.CapDevice:
		d, _ := client.DeviceIn(v, action.Device)
		d.Cap = action.Amount
		warn(d.CapPending(), "The cap is pending. Until the device syncs, or until ", Date(d.Expires), ", it can still pay all that it carries: up to ", d.Escrow, ".")
	}
	return warnings, nil
}

func lastExpiry(v *protocol.AccountView) (last protocol.Time) {
	for _, d := range v.Devices {
		last = max(last, d.Expires)
	}
	return last
}

// A Date is a time in a sentence, which a screen may write in its own way.
type Date protocol.Time

func (d Date) String() string { return protocol.Time(d).Std().Local().Format("2006-01-02 15:04") }
