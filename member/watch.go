package member

import (
	"context"
	"math/rand/v2"
	"time"

	"ferrowmere.coop/tallyline/client"
)

const (
	// readGap is the least time between two reads. A busy shop then hears of many payments at once, and stays within its account's share of a node.
	readGap = 250 * time.Millisecond
	// refillGap is the least between two refills, each of which spends some of the device's budget of bytes, and refillEvery the usual.
	refillGap, refillEvery = 2 * time.Second, 5 * time.Minute
	// askAgainAfter is for receipts that did not settle.
	askAgainAfter = 15 * time.Second
	// stepPatience is how long the committee may leave one step unanswered before the device is said to have no signal.
	stepPatience              = 20 * time.Second
	longestRetry, longestRest = 15 * time.Second, time.Minute
)

// KeepUp syncs until ctx ends: whenever the account is paid, whenever wake says that the device has paid or taken
// a receipt, and now and then for a refill. It calls synced after each try. The device can be used all the while.
func (a Account) KeepUp(ctx context.Context, c *client.Client, wake <-chan struct{}, synced func(error)) {
	var refilled, routine time.Time
	refillDue := func() time.Time {
		if s, _ := a.Device.Status(); s.Saved > s.Confirmed { // a sync meets the same error
			return refilled.Add(refillGap)
		}
		return routine
	}
	for pause := readGap; ctx.Err() == nil; {
		plan := client.PlanSync(a.Device, client.ForNews)
		plan.Till, plan.ReceiptsOnly = true, time.Now().Before(refillDue())
		next := time.Now().Add(readGap)
		r, err := a.catchUp(ctx, c, plan)
		if ctx.Err() != nil {
			return
		} else if synced(err); r.Refilled {
			refilled, routine = time.Now(), time.Now().Add(about(refillEvery))
		}
		if err != nil {
			pause, routine = min(2*pause, longestRetry), time.Time{} // only a refill finds out that the ledger has been rolled back
			sleep(ctx, about(pause))
			continue
		}
		pause = readGap
		sleep(ctx, time.Until(next))
		rest := min(time.Until(refillDue()), longestRest)
		if r.Waiting > 0 {
			rest = min(rest, about(askAgainAfter))
		}
		a.rest(ctx, c, wake, rest)
	}
}

// catchUp fetches only one page of what the statement lacks, so that a long history does not hold up the news.
func (a Account) catchUp(ctx context.Context, c *client.Client, plan client.Plan) (client.Exchanged, error) {
	ctx, cancel := client.Patiently(ctx, stepPatience)
	defer cancel()
	r, err := c.Exchange(ctx, a.Device, plan)
	if a.AfterSync(ctx, c, &r); err == nil {
		_, err = c.Fill(ctx, a.Device)
	}
	return r, err
}

// rest returns when there is something to sync for, or the time is up.
func (a Account) rest(ctx context.Context, c *client.Client, wake <-chan struct{}, most time.Duration) {
	known, err := a.Device.Statement()
	select {
	case <-wake:
		return
	default:
		if most <= 0 || err == nil && known.Lacks() {
			return
		}
	}
	ctx, done := context.WithTimeout(ctx, most)
	defer done()
	go func() {
		select {
		case <-wake:
			done()
		case <-ctx.Done():
		}
	}()
	if c.AwaitNews(ctx, a.Device, known.Top) != nil { // the next sync says why
		sleep(ctx, refillGap)
	}
}

// about spreads a wait, so that many devices do not come back together.
func about(d time.Duration) time.Duration { return d/2 + rand.N(d) }

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
