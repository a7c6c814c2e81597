package timing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLastMinutesOfAMonthAreWaitedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newYear := time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)
		for _, left := range []struct{ before, after time.Duration }{{24*time.Hour + time.Minute, 24*time.Hour + time.Minute}, {time.Hour, time.Hour}, {time.Minute, 0}, {0, 0}} {
			time.Sleep(time.Until(newYear) - left.before)
			AvoidMonthsEnd()
			require.Equal(t, left.after, time.Until(newYear))
		}
	})
}
