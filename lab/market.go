package lab

import (
	"context"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/lab/market"
	"ferrowmere.coop/tallyline/lab/report"
)

// A MarketReport is a market's verdict, with the faults that it met.
type MarketReport struct {
	*market.Verdict
	Faults []report.Fault `json:"faults,omitempty"`
	Kept   string         `json:"kept,omitempty"`
}

// RunMarket holds a market of so many accounts on a new committee. Of the plan
// it takes the seed, the grant lifetime, the length and the nodes' faults.
func RunMarket(ctx context.Context, o Options, accounts int) (*MarketReport, error) {
	t, err := newTrial(o)
	if err != nil {
		return nil, err
	}
	r, err := t.market(ctx, accounts)
	if err == nil && (o.Keep || len(r.Broken) > 0) {
		r.Kept = t.dir
		return r, nil
	}
	return r, t.tidy(ctx, err)
}

func (t *trial) market(ctx context.Context, accounts int) (*MarketReport, error) {
	if err := t.start(ctx); err != nil {
		return nil, err
	}
	defer t.stop()
	m, err := market.Open(ctx, market.Options{
		Seed: t.Plan.Seed, Accounts: accounts, Roster: t.rig.Roster, Transport: t.office.transport, Steward: t.rig.Steward,
	})
	if err = errors.Join(err, t.rig.Prepare()); err != nil {
		return nil, t.explain(err)
	}
	zero := time.Now()
	evidence, err := t.play(ctx, zero, func(ctx context.Context, zero time.Time) error {
		m.Trade(ctx, zero.Add(t.Plan.End()))
		return nil
	})
	if err != nil {
		return nil, t.explain(err)
	}
	verdict, err := m.Judge(ctx, t.rig.Honest())
	if err != nil {
		return nil, t.explain(err)
	}
	verdict.Broken = append(verdict.Broken, t.rig.Deaths()...)
	return &MarketReport{Verdict: verdict, Faults: evidence()}, nil
}
