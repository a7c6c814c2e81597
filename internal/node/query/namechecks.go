package query

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// checksADay is how many names one node lets an account check in a day of UTC. Accounts are numbered in
// sequence, so without a quota any member could try a name against them all.
const checksADay = 4

// nameChecks has what each account has asked of this node today. Peers that co-sign do not count it, or a liar could use up any member's quota everywhere.
type nameChecks struct {
	mu    sync.Mutex
	day   time.Time
	asked map[protocol.AccountID][]protocol.ShortHash
}

// take refuses a QueryMatch beyond its account's quota. The same question again is free, since clients retry.
func (c *nameChecks) take(q *protocol.Query, now protocol.Time) error {
	question := protocol.HashOf(fmt.Appendf(nil, "%d %s", q.Payee, q.Search)).ShortHash()
	c.mu.Lock()
	defer c.mu.Unlock()
	if day := now.Std().Truncate(24 * time.Hour); day.After(c.day) {
		c.day, c.asked = day, map[protocol.AccountID][]protocol.ShortHash{}
	}
	switch asked := c.asked[q.Account]; {
	case slices.Contains(asked, question):
	case len(asked) == checksADay:
		return protocol.Errorf(protocol.TooManyChecks, "this account has checked as many names as it may today; ask the payee for a request, which proves its name, or try tomorrow")
	default:
		c.asked[q.Account] = append(asked, question)
	}
	return nil
}
