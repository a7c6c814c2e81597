package sheet

import (
	"sort"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// DayStart returns when the reader's own calendar reaches the day that is some days after a date like 2027-01-31.
// It searches for that moment, since a day on which the clocks change may have no midnight, or two.
func DayStart(date string, days int) (protocol.Time, error) {
	day, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return 0, protocol.Errorf(protocol.Malformed, "write a date like 2027-01-31")
	}
	const reach = 48 * 60 * 60 // in seconds, and beyond any zone's offset
	midnight := day.AddDate(0, 0, days).Unix()
	start := midnight - reach + int64(sort.Search(2*reach, func(i int) bool {
		at := midnight - reach + int64(i)
		_, offset := Local(time.Unix(at, 0)).Zone()
		return at+int64(offset) >= midnight
	}))
	return max(1, protocol.TimeOf(time.Unix(start, 0))), nil // 0 would leave a period open
}
