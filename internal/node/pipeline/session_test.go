package pipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The committee makes 40 blocks a second. The engine waits 2 s for a silent peer, and then takes 60 a second.
func TestANewSessionOutlastsItsWaitForASilentPeer(t *testing.T) {
	for age := time.Duration(0); age < time.Minute; age += watchEvery {
		committee := uint64(40 * age.Seconds())
		height := min(committee, uint64(60*max(0, age.Seconds()-2)))
		require.False(t, hasFallenBehind(height, committee, age), "after %v", age)
	}
	require.True(t, hasFallenBehind(0, 33, joinPatience+watchEvery), "one that never joins must still end")
}
