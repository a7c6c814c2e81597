package client

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// ErrNoVerdicts is from nodes whose release cannot say what an order would do.
var ErrNoVerdicts = protocol.Errorf(protocol.NewerVersion, "the nodes are too old to say what this order would do; have them upgraded")

func orNoVerdicts(err error) error {
	if code := protocol.CodeOf(err); code == protocol.NewerVersion || code == protocol.Malformed || code == protocol.TooLarge {
		return ErrNoVerdicts
	}
	return err
}

func verdictsIn(v *protocol.View) *protocol.Verdicts { return v.Verdicts }

// Verdict returns what the ledger would say to an action that the stewards ordered now. It is for stewards.
func (r Reader) Verdict(ctx context.Context, action protocol.Action) (protocol.Verdict, error) {
	q := protocol.Query{Kind: protocol.QueryVerdicts, Order: protocol.Command{Order: &protocol.Order{Action: action}}.Encode(r.client.Roster().Ledger)}
	page, err := field(ctx, r, &q, verdictsIn)
	if err != nil {
		return protocol.Verdict{}, orNoVerdicts(err)
	} else if len(page.Orders) != 1 {
		return protocol.Verdict{}, errMisfit
	}
	verdict := page.Orders[0]
	if verdict.Code == protocol.Superseded { // The question names no block, but a new order would name the newest.
		verdict.Code = protocol.OK
	}
	return verdict, nil
}

// VoidOrders returns the undecided orders in the inbox that can never be carried out, each with its refusal. It is for stewards.
func (r Reader) VoidOrders(ctx context.Context) (map[protocol.Hash]protocol.Code, error) {
	void := map[protocol.Hash]protocol.Code{}
	for q := (protocol.Query{Kind: protocol.QueryVerdicts}); ; {
		page, err := field(ctx, r, &q, verdictsIn)
		if err != nil {
			return nil, orNoVerdicts(err)
		}
		for _, verdict := range page.Orders {
			if verdict.IsVoid() {
				void[verdict.ID] = verdict.Code
			}
		}
		if q.Since = page.Next; q.Since == 0 {
			return void, nil
		}
	}
}

// OldNumbersLike returns the old numbers in use that have the digits of any of those given. It is for stewards and the clerk.
func (r Reader) OldNumbersLike(ctx context.Context, numbers []string) (inUse []string, _ error) {
	var digits []string
	for _, number := range numbers {
		digits = append(digits, protocol.DigitsOf(number))
	}
	slices.Sort(digits)
	for some := range slices.Chunk(slices.Compact(digits), protocol.MaxPage) {
		for q, more := (protocol.Query{Kind: protocol.QueryOldNumbers, Names: some}), true; more; more = q.Since != 0 {
			page, err := field(ctx, r, &q, func(v *protocol.View) *protocol.OldNumbers { return v.OldNumbers })
			if err != nil {
				return nil, orNoVerdicts(err)
			}
			inUse, q.Since = append(inUse, page.InUse...), page.Next
		}
	}
	return inUse, nil
}
