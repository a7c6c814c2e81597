package comet

import (
	"time"

	"ferrowmere.coop/tallyline/internal/tempo"
)

// A tardy proposer is skipped for Limits.Skip, doubled from leastStrikes to mostStrikes times. Passing it over costs
// only two votes a lap, so even an honest one can be left out for long.
const leastStrikes, mostStrikes = 2, 4

// conduct is how a proposer has been using its turns. One that always proposed just within the timeout would waste no
// turn, and yet take most of the committee's time. So what its proposals take beyond a prompt one adds up.
type conduct struct {
	excess  time.Duration
	strikes int       // how often that has lately had it skipped
	skipped time.Time // until when
	tardy   time.Time // the same, if that is why
}

// proposed takes how long a proposal was waited for.
func (c *conduct) proposed(after time.Duration, limits *tempo.Limits) {
	if c.excess = max(c.excess+min(after, limits.Proposal)-limits.Prompt, 0); c.excess == 0 {
		c.strikes = 0
	} else if c.excess > limits.Proposal {
		c.strikes = max(c.strikes, leastStrikes)
		c.skipped = time.Now().Add(limits.Skip << c.strikes)
		c.excess, c.strikes, c.tardy = limits.Proposal, min(c.strikes+1, mostStrikes), c.skipped
	}
}
