package client

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// TimeLag is how far the newest block's time can be behind a working committee's clocks, since a block is dated by the votes for the one before it.
const TimeLag = protocol.Period(65 * time.Second / time.Millisecond)

// closingPatience covers the two blocks that an idle committee needs to date one after a given moment, and a failed round or two.
const closingPatience = 2 * time.Minute

// AwaitClose returns once no further block can be dated before end, if this machine's clock has passed it, or the committee's may have.
func (c *Client) AwaitClose(ctx context.Context, end protocol.Time) error {
	began := time.Now()
	if end == 0 {
		return nil
	}
	ahead := max(0, protocol.Period(end-protocol.TimeOf(began)))
	for {
		newest, err := c.Recent(ctx)
		if err != nil || newest.Time >= end || ahead > 0 && newest.Time.Add(TimeLag) < end {
			return err
		} else if time.Since(began) > closingPatience+min(ahead, TimeLag).Std() {
			return protocol.Errorf(protocol.Unavailable, "by the committee's clock that period has not ended, so it could still gain payments; check this machine's clock, and try again later")
		}
		progressed(ctx)
		select {
		case <-time.After(time.Second / 2):
		case <-ctx.Done(): // the next question fails, and says so
		}
	}
}
