package admission

import (
	"slices"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// forecasters is how many accounts make one forecast. One device's guess is often 20 s out in a rush of ten minutes, and their median about 2 s.
const forecasters = 255

// A forecast is when the last payers of a rush will have come, at the pace at which the others did. Only devices
// with no seat go by it. If it is wrong, or most members lie, each makes more connections or waits out its term.
type forecast struct {
	ends     time.Time
	accounts []protocol.AccountID
	guesses  []time.Time // towards the next
}

// hear takes in what a waiting device says of its payers, if anything.
func (f *forecast) hear(account protocol.AccountID, wait client.Wait, rushBegan time.Time) {
	if wait.Came == 0 || slices.Contains(f.accounts, account) {
		return
	}
	left := min(float64(time.Since(rushBegan))*float64(wait.Awaited)/float64(wait.Came), float64(time.Hour))
	f.accounts, f.guesses = append(f.accounts, account), append(f.guesses, time.Now().Add(time.Duration(left)))
	if len(f.guesses) == forecasters {
		slices.SortFunc(f.guesses, time.Time.Compare)
		*f = forecast{ends: f.guesses[forecasters/2]}
	}
}

// left is 0 if there is no forecast, or its time has passed.
func (f *forecast) left() time.Duration { return max(time.Until(f.ends), 0) }
