package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheLagIsTheAgeOfTheOldestBlockThatAMirrorLacks(t *testing.T) {
	var l lag
	second := func(n int) time.Time { return time.Unix(int64(n), 0) }
	for n := range 5000 {
		l.nodeHas(uint64(10*n), second(n))
	}
	require.Len(t, l.lacking, maxSightings)
	require.Equal(t, 4999*time.Second, l.at(second(5000)))
	l.mirrorHas(995)
	require.Equal(t, 4900*time.Second, l.at(second(5000)))
	l.mirrorHas(49_989)
	require.Positive(t, l.at(second(5000)))
	l.mirrorHas(49_990)
	l.nodeHas(49_990, second(5000))
	require.Zero(t, l.at(second(9000)), "an idle ledger leaves no mirror behind")
}
