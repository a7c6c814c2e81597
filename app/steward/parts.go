package steward

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// The ledger takes each part of a long list alone. So a list counts as refused only once no part that could still be
// carried out has any signature, and whatever stops it halfway says which parts stand.

// Parts says what some of the orders cover. places count from 0, and rise.
func (orders Orders) Parts(places []int) string {
	var runs []string
	for len(places) > 0 {
		n := 1
		for n < len(places) && places[n] == places[0]+n {
			n++
		}
		first, last := places[0], places[n-1]
		switch from, to := orders[first].Action, orders[last].Action; {
		case len(from.Limits) > 0 && len(to.Limits) > 0:
			runs = append(runs, fmt.Sprintf("the limits of accounts %s to %s", from.Limits[0].Account, to.Limits[len(to.Limits)-1].Account))
		case from.Kind.Opens():
			runs = append(runs, fmt.Sprintf("members %d to %d of the list", len(orders[:first].Openings())+1, len(orders[:last+1].Openings())))
		default:
			runs = append(runs, fmt.Sprintf("orders %d to %d", first+1, last+1))
		}
		places = places[n:]
	}
	return strings.Join(runs, ", and ")
}

// stoppedAt adds to an error which of the orders have been carried out, if any have.
func (orders Orders) stoppedAt(done []int, err error) error {
	if err == nil || len(done) == 0 {
		return err
	}
	return fmt.Errorf("part of it has been carried out, %d of its %d orders (%s); to finish it, run the command that made it again: %w", len(done), len(orders), orders.Parts(done), err)
}

// SubmitEach has signed orders carried out, and returns the last one's result. It goes on past a part that the ledger
// refuses, since anybody could submit a later part that was left undecided.
func (orders Orders) SubmitEach(ctx context.Context, c *client.Client, keys ...ed25519.PrivateKey) (last protocol.Result, refusal error) {
	var done []int
	for i, order := range orders {
		confirmation, err := c.SubmitOrder(ctx, order, keys...)
		if err == nil {
			done, last = append(done, i), confirmation.Result
		} else if confirmation == nil {
			return last, orders.stoppedAt(done, err)
		} else if refusal == nil {
			refusal = err
		}
	}
	return last, orders.stoppedAt(done, refusal)
}

// Err says why a proposal cannot be carried out whole, and what stands of it. It is nil if nothing of it was refused.
func (p *Proposal) Err() error {
	err := p.Orders.stoppedAt(p.PartsDone(), p.Refusal.Err())
	if p.State == Stopped && err != nil {
		return fmt.Errorf("other parts are still signed, and can be carried out until their signers withdraw; one was refused: %w", err)
	}
	return err
}

// abandon takes the keys' signatures off what is left of a proposal of which a part was refused, and returns its Err.
func (p *Proposal) abandon(ctx context.Context, c *client.Client, keys []ed25519.PrivateKey) (*Proposal, error) {
	signers := slices.DeleteFunc(slices.Clone(keys), func(key ed25519.PrivateKey) bool { return !p.CanWithdraw(protocol.PublicKeyOf(key)) })
	if len(signers) == 0 {
		return p, p.Err()
	}
	for _, key := range signers {
		if err := p.Withdraw(ctx, c, key); err != nil && protocol.CodeOf(err) != protocol.NotWaiting {
			return nil, fmt.Errorf("a part was refused (%v), and your signature may still be on the others: %w", p.Refusal.Err(), err)
		}
	}
	p, err := readProposal(ctx, c, signers[0], p.ID)
	if err != nil {
		return nil, err
	}
	return p, p.Err()
}
