package client

import (
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/device"
)

// This file lets refills go first at a node's door. The kernel's queue there cannot tell them from devices that have only come back
// for their receipts. So in a great crowd such a device does not queue: it hangs up if it is not let in at once. See journal/room-for-returns.md.

const (
	// greatCrowd is how many commands in the block of a refill show such a crowd. They are counted by its Merkle path, which rounds 129 up to 255.
	// A slow refill does not, since the line may be slow.
	greatCrowd = 250
	// A device waits for about knockLasts beyond two handshakes. It is then back in knockAgain, which is sooner than it would
	// have passed a silent node, or in about knockLater once more than f nodes have kept it waiting.
	knockLasts, knockAgain, knockLater = time.Second, 4 * time.Second, 24 * time.Second
	// From longestKnocking after its first visit, it queues like any other. It does so sooner if only liars may have put it off.
	longestKnocking = 3 * time.Minute
)

// knock returns a later appointment if the device should give way to others. Otherwise any node that has let it in is asked first.
func (c *Client) knock(ctx context.Context, d *device.Device, p Plan) *Appointment {
	last, usual := p.Keeps, c.usualHandshake()
	if !last.PutOff() || !last.great || p.Why >= ForNews || usual == 0 {
		return nil
	} else if status, err := d.Status(); err != nil || !last.refill.stands(time.Now(), status) {
		return nil
	}
	committee := c.Roster().Committee()
	until := last.first.Add(longestKnocking)
	if len(last.deniers) <= committee.F() {
		until = last.heldUntil().Add(-knockAgain)
	}
	if !time.Now().Before(until) {
		return nil
	}
	node := committee.Nodes[c.rank(committee)[0]]
	briefly, hangUp := context.WithTimeout(ctx, min(2*usual+c.between(knockLasts/2, knockLasts*3/2), time.Until(until)))
	defer hangUp()
	if _, err := c.transport.Connect(briefly, node); err == nil {
		c.stayWith(node)
		return nil
	} else if briefly.Err() == nil || ctx.Err() != nil || c.Hurried() {
		c.shun(node)
		return nil
	}
	next, wait := *last, knockAgain
	if next.knocks++; next.knocks > committee.F() {
		wait = c.between(knockLater*2/3, knockLater*4/3)
	} else {
		next.avoided = append(slices.Clone(last.avoided), node.Key)
	}
	next.at = time.Now().Add(min(wait, max(time.Until(until), leastAway)))
	return &next
}
