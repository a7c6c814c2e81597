package device

import (
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// checkLasts is how long a device may pay on what it has found out about a request. It is half of the two minutes after which a sync can end its pledge.
const checkLasts = time.Minute

// ErrCheckLapsed refuses a payment whose Bill.Checked is too long ago.
var ErrCheckLapsed = protocol.Errorf(protocol.Unavailable, "nothing was paid: the device was held up after it had checked this request; try again")

// Elapsed returns the time between two readings of the clock. It goes by the date too, since the monotonic clock may stop while a machine sleeps.
func Elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

func (b Bill) checkHasLapsed() bool {
	return !b.Checked.IsZero() && Elapsed(b.Checked, time.Now()) > checkLasts
}
