package main

import (
	"fmt"
	"os"
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// backlogEvery is the least time between two lines of progress. A quicker sync prints none.
const backlogEvery = 2 * time.Second

// showBacklog returns a client.Plan's Behind, which prints how far a long sync has got.
func showBacklog() func(device.Status) {
	shown := time.Now()
	return func(s device.Status) {
		if time.Since(shown) < backlogEvery {
			return
		}
		if shown = time.Now(); s.Confirmed < s.Saved {
			fmt.Fprintf(os.Stderr, "Still syncing: %d of %d entries are confirmed.\n", s.Confirmed, s.Saved)
		} else {
			fmt.Fprintf(os.Stderr, "Still syncing: %s to settle.\n", counted(s.Waiting, "receipt"))
		}
	}
}

// withBacklog adds to the error of a sync that was cut off how much of the log is confirmed.
func withBacklog(failure error, d *device.Device) error {
	if s, err := d.Status(); err == nil && protocol.CodeOf(failure) == protocol.Unavailable && s.Confirmed < s.Saved {
		return fmt.Errorf("%w (%d of this device's %d entries are confirmed, and the next sync goes on from there)", failure, s.Confirmed, s.Saved)
	}
	return failure
}
