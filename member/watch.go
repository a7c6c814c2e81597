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
	// A device regains the bytes of a refill in under steadyGap. It slows to that pace once it is quickRefills ahead.
	steadyGap, quickRefills = 6 * time.Second, 100
	// Between two reads of the news, history has the line for about historyShare times as long as one took.
	historyShare = 8
	// askAgainAfter is for receipts that did not settle.
	askAgainAfter = 15 * time.Second
	// stepPatience is how long the committee may leave one step unanswered before the device is said to have no signal.
	stepPatience              = 20 * time.Second
	longestRetry, longestRest = 15 * time.Second, time.Minute
)

// KeepUp syncs until ctx ends: whenever wake says that the device has paid or taken a receipt, and now and then
// for a refill and its standing orders. It calls synced after each try. The device can be used all the while.
func (a Account) KeepUp(ctx context.Context, c *client.Client, wake <-chan struct{}, synced func(error)) {
	var soonest, routine, read time.Time
	regained := time.Now() // when the budget will be whole
	refillDue := func() time.Time {
		if s, _ := a.Device.Status(); s.Saved > s.Confirmed { // a sync meets the same error
			return soonest
		}
		return routine
	}
	refilled := func(client.Synced) {
		ahead := max(0, time.Until(regained)) + steadyGap
		regained = time.Now().Add(ahead)
		soonest, routine = time.Now().Add(max(refillGap, ahead-quickRefills*steadyGap)), time.Now().Add(about(refillEvery))
	}
	for pause := readGap; ctx.Err() == nil; {
		plan := client.PlanSync(a.Device, client.ForNews)
		plan.Till, plan.ReceiptsOnly = true, time.Now().Before(refillDue())
		plan.Refilled, plan.Awaited = refilled, func() bool { return time.Now().After(refillDue()) }
		if s, _ := a.Device.Status(); plan.ReceiptsOnly && s.Waiting > 0 && time.Since(read) < longestRest {
			plan.Lines = 0 // Hear fetches the lines that these receipts bring.
		}
		next := time.Now().Add(readGap)
		step, cancel := client.Patiently(ctx, stepPatience)
		r, err := a.Exchange(step, c, plan)
		a.AfterSync(step, c, &r)
		if cancel(); ctx.Err() != nil {
			return
		} else if synced(err); r.Account != nil {
			read = time.Now()
		}
		if err != nil {
			pause, routine = min(2*pause, longestRetry), time.Time{} // only a refill finds out that the ledger has been rolled back
			sleep(ctx, nil, about(pause))
			continue
		}
		sleep(ctx, nil, time.Until(next))
		rest := min(time.Until(refillDue()), longestRest)
		if pause = readGap; r.Waiting > 0 {
			rest = min(rest, about(askAgainAfter))
		}
		sleep(ctx, wake, rest)
	}
}

// Hear reads the statement as soon as it has a new line, and then calls heard, until ctx ends. It runs beside
// KeepUp, so that handing in many receipts holds up no news, and it leaves KeepUp to say why the network fails.
func (a Account) Hear(ctx context.Context, c *client.Client, heard func()) {
	for pause := readGap; ctx.Err() == nil; {
		next := time.Now().Add(readGap)
		if err := a.hearOnce(ctx, c, heard); err != nil {
			pause = min(2*pause, longestRetry)
			next = next.Add(about(pause)) // which has passed, if it waited in vain
		} else {
			pause = readGap
			heard()
		}
		sleep(ctx, nil, time.Until(next))
	}
}

// hearOnce fetches only a few pages of what the statement lacks, so that a long history holds up no news either.
func (a Account) hearOnce(ctx context.Context, c *client.Client, heard func()) error {
	known, err := a.Device.Statement()
	if err == nil && !known.Lacks() && known.Behind == 0 {
		wait, cancel := context.WithTimeout(ctx, longestRest)
		defer cancel()
		err = c.AwaitNews(wait, a.Device, known.Top)
	}
	ctx, cancel := client.Patiently(ctx, stepPatience)
	defer cancel()
	began := time.Now()
	if err == nil {
		err = c.ReadNews(ctx, a.Device)
	}
	for until := time.Now().Add(min(historyShare*time.Since(began), stepPatience)); err == nil; heard() {
		if _, err = c.Fill(ctx, a.Device); err == nil {
			known, err = a.Device.Statement()
		}
		if !known.Lacks() || time.Now().After(until) {
			break
		}
	}
	return err
}

// about spreads a wait, so that many devices do not come back together.
func about(d time.Duration) time.Duration { return d/2 + rand.N(d) }

func sleep(ctx context.Context, wake <-chan struct{}, d time.Duration) {
	select {
	case <-wake:
	case <-ctx.Done():
	case <-time.After(d):
	}
}
