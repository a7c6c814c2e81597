package client

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// closingPatience covers the two blocks that an idle committee needs to date one after a given moment, and a failed round or two.
const closingPatience = 2 * time.Minute

// AwaitClose returns once no further block can be dated before end, if this machine's clock has passed it. A block is
// dated by the votes for the one before it, so a period stays open for up to a minute after it has ended.
func (c *Client) AwaitClose(ctx context.Context, end protocol.Time) error {
	began := time.Now()
	if end == 0 || end > protocol.TimeOf(began) {
		return nil
	}
	for {
		newest, err := c.Recent(ctx)
		if err != nil || newest.Time >= end {
			return err
		} else if time.Since(began) > closingPatience {
			return protocol.Errorf(protocol.Unavailable, "by the committee's clock that period has not ended, so it could still gain payments; check this machine's clock, and try again later")
		}
		progressed(ctx)
		select {
		case <-time.After(time.Second / 2):
		case <-ctx.Done(): // the next question fails, and says so
		}
	}
}
