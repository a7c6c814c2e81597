package lab

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"ferrowmere.coop/tallyline/lab/fleet"
)

// PlayShard plays some of a workload's devices against a committee that
// someone else runs. Once they are ready it calls start for time 0; the start of 1970 means at once.
func PlayShard(ctx context.Context, o fleet.Options, start func() (time.Time, error), log *slog.Logger) (*fleet.Result, error) {
	crew, err := fleet.Hire(ctx, o)
	if err != nil {
		return nil, err
	}
	defer crew.Dismiss()
	if err := crew.SetUp(ctx, log); err != nil {
		return nil, err
	}
	zero, err := start()
	if err != nil {
		return nil, err
	} else if zero.Unix() == 0 {
		zero = time.Now().Add(startDelay)
	}
	// A late shard still runs, and its lateness counts in its waits: the others' records are no use without it.
	early := time.Until(zero).Round(time.Millisecond)
	log.Info("ready", "time_0_in", early)
	if err := crew.Run(ctx, zero); err != nil {
		return nil, err
	}
	result, err := crew.Result(ctx)
	if err == nil && early < 0 {
		result.Tally.Troubles[fmt.Sprintf("shard %d finished its set-up %v after time 0", o.Shard, -early)]++
	}
	return result, err
}
