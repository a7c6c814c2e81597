package client

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// This file decides when a device comes back for its receipts.

const (
	// comeBackAfter is how long, on average, a device waits to ask again about receipts that it has handed in.
	comeBackAfter = 15 * time.Second
	// A node's time is kept within bounds, so that a liar can neither keep a device away nor send a crowd at the others.
	// The upper one is firstLongestAway, and doubles after each of the first two visits at which the device is put off.
	leastAway, firstLongestAway = time.Second, 8 * time.Second
	// It is longer in a crowd, whose returns could fill the nodes. It gains awayPerCommand for each command in the block of the
	// device's refill, and awayPerWait times what that refill took beyond the needs of the line.
	awayPerCommand, awayPerWait = 100 * time.Millisecond, 10
	// Until an honest node is known to be among those that had no room, the device is back within liarsHold of its first visit.
	// After the first denial it is back within firstHold, since a second liar can draw the next visit out for 53 s.
	liarsHold, firstHold = 85 * time.Second, 55 * time.Second
)

// An Appointment is a device's plan to come back for its receipts. Give it to Await, and then to the next Exchange. Any client will do for either.
type Appointment struct {
	at      time.Time
	putOffs int           // visits in a row that ended for want of room
	first   time.Time     // when the first of them began
	crowd   time.Duration // what the signs of a crowd add to the time away
	great   bool          // a block has shown a great one
	knocks  int           // the times since that it has not been let in at once
	deniers []protocol.Node
	avoided []protocol.PublicKey // the other nodes that may be liars, since they were slow or kept the device for long

	node   protocol.Node
	newest protocol.Certificate
	seen   time.Time
	refill lastRefill
}

// PutOff reports whether the nodes had no room for the device's receipts. Otherwise it has handed them in, and they have yet to settle.
func (a *Appointment) PutOff() bool { return a != nil && a.putOffs > 0 }

// heldUntil is when the device must be back at the latest, if all the nodes that put it off may be liars.
func (a *Appointment) heldUntil() time.Time {
	if len(a.deniers) == 1 {
		return a.first.Add(firstHold)
	}
	return a.first.Add(liarsHold)
}

// appoint plans the visit after one that began at some time.
func (c *Client) appoint(x *exchange, began time.Time) (*Appointment, time.Duration) {
	if x.Waiting == 0 {
		return nil, 0
	}
	a, wait := &Appointment{refill: x.refill}, c.between(comeBackAfter/2, comeBackAfter*3/2)
	if len(x.missing) > 0 && x.room.Denies() {
		a.deniers, a.first, a.crowd = x.deniers, began, awayPerCommand*time.Duration(x.inBlock)+awayPerWait*max(x.waited-2*c.options.Handshake, 0)
		a.great = x.inBlock >= greatCrowd
		if last := x.plan.Keeps; last.PutOff() {
			a.putOffs, a.first, a.crowd, a.great = last.putOffs, last.first, max(a.crowd, last.crowd), a.great || last.great
		}
		longest := min(firstLongestAway<<min(a.putOffs, 2)+a.crowd, LongestRushWait)
		if !x.isShortOfRoom() {
			a.avoided = c.avoidedSince(began)
			longest = min(longest, max(time.Until(a.heldUntil()), 2*leastAway))
		}
		if a.putOffs++; x.room.ComeBack > longest {
			wait = c.between(longest*3/4, longest)
		} else {
			wait = max(x.room.ComeBack, c.between(leastAway, 2*leastAway))
		}
	}
	a.at = time.Now().Add(wait)
	c.leave(a)
	return a, wait
}

// leave notes what the client knows, for the next one.
func (c *Client) leave(a *Appointment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.node, a.newest, a.seen = c.served, c.newest, c.seen
}

// resume gives the client what the last one knew. So a device that was put off asks a node that has yet to do that.
func (c *Client) resume(a *Appointment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	until := time.Now().Add(liarsHold) // One liar can draw the visit out for longer than a node is usually shunned.
	for _, node := range a.deniers {
		c.shunned[node.Key], c.denied[node.Key] = until, true
	}
	for _, key := range a.avoided {
		c.shunned[key] = until
	}
	if c.served = a.node; follows(a.newest.Outcome, c.newest.Outcome) {
		c.newest, c.seen = a.newest, a.seen
	}
}

// Await returns when it is time to keep an appointment. It uses neither the device nor the network, and fails only if ctx ends.
func (c *Client) Await(ctx context.Context, a *Appointment) error { return sleepUntil(ctx, a.at) }

// Include adds the receipts and bills that an earlier exchange settled, for a caller that reports once on both.
func (r *Exchanged) Include(earlier Exchanged) {
	r.Paid, r.Refused, r.Bills = append(earlier.Paid, r.Paid...), append(earlier.Refused, r.Refused...), addBills(earlier.Bills, r.Bills)
	r.HandedIn += earlier.HandedIn
}

func (c *Client) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.options.Random(int64(most-least)))
}

func sleepUntil(ctx context.Context, t time.Time) error {
	over, cancel := context.WithDeadline(ctx, t)
	defer cancel()
	<-over.Done()
	return ctx.Err()
}
