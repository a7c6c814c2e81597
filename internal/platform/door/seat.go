package door

import "time"

// A caller that has proved a key, and has only to wait, may change its place for a seat. Nothing is read from it
// there, so it holds only its socket and the buffers that TLS already had. Seats never keep a newcomer out: when
// descriptors run short, the caller that sat down last is closed.
const (
	// maxSeats is more than a seventh of a region's devices. Each takes about 25 KB.
	maxSeats = 32_768
	// spareFiles are the descriptors that are left for the node's store and peers.
	spareFiles = 1792
	// sparePlaces is how many callers can have places beside the fullest seats, without costing anybody a seat.
	sparePlaces = 1280
	// crowdMemory is how long the door keeps descriptors for as many places as a crowd has needed. Another wave would take those seats back.
	crowdMemory = 2 * time.Minute
	// leastUnused is how many descriptors must be left for a caller to sit down again, and twice as many for a new seat. Otherwise the
	// next caller would take the seat away, and a device that is hung up on calls again, where one that is told stays away.
	leastUnused = 128
	// keptSeats is how many seats are kept for callers that have risen, most of whom sit down again a round trip later.
	keptSeats = 2048
)

// Sit gives up the connection's place for a seat, and reports whether there was one.
func (c *Conn) Sit() (seated bool) {
	c.update(func(now time.Time) {
		d := c.door
		free := min(maxSeats, d.files-d.placesNeeded(now)) - d.seats.Len()
		unused := d.files - d.seats.Len() - len(d.conns)
		if !c.risen {
			free, unused = free-min(d.risen, keptSeats), unused-leastUnused
		}
		if seated = c.ctx.Err() == nil && free > 0 && unused > leastUnused; seated {
			d.vacate(c)
			c.seat = d.seats.PushBack(c)
		}
	})
	return seated
}

// placesNeeded returns how many descriptors are kept from the seats.
func (d *Door) placesNeeded(now time.Time) int {
	if now.Sub(d.unseatedAt) > crowdMemory {
		return sparePlaces
	}
	return d.mostPlaces
}

// unseat returns the caller that must give up its seat.
func (d *Door) unseat(now time.Time) *Conn {
	d.mostPlaces, d.unseatedAt = max(d.placesNeeded(now), len(d.conns)), now
	return d.seats.Back().Value.(*Conn)
}

// Rise gives a seated connection a place again, as if it were a newcomer. If the caller
// has gone or there is no room, Rise closes the connection and returns false.
func (c *Conn) Rise() bool {
	closing, hungUp := c, gone(c.Conn)
	c.update(func(now time.Time) {
		if !hungUp && c.ctx.Err() == nil {
			c.door.seats.Remove(c.seat)
			c.seat, c.risen, c.paidUntil = nil, true, now.Add(c.door.grace)
			c.door.risen++
			closing = c.door.occupy(c, now)
		}
	})
	if closing != nil {
		closing.Close()
	}
	return closing != c
}

// inUse reports whether a caller is being served, or was a moment ago. Closing it would only make it call again at once.
func (c *Conn) inUse(now time.Time) bool {
	return c.networks[0].open <= c.networks[0].share && (c.arrived > c.answered || now.Before(c.paidUntil.Add(c.door.grace)))
}

// CloseSeats closes every seated connection.
func (d *Door) CloseSeats() {
	for {
		d.mu.Lock()
		last := d.seats.Back()
		d.mu.Unlock()
		if last == nil {
			return
		}
		last.Value.(*Conn).Close()
	}
}
