package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReceiptsAreMadeBeforehandForTheTakersThatComeFirst(t *testing.T) {
	due := []time.Duration{0, 1, 2, 3, 4, 5, 6} // so a device's number is its turn
	require.Equal(t, []int{5, 3, 2, 0}, likelyHandIns([]int{0, 3, 2, 1, 6, 4}, due, 5))
	require.Empty(t, likelyHandIns([]int{1, 2, 3}, due, 0), "the payer comes before them all")
	require.Equal(t, []int{40, 39}, likelyHandIns(append([]int{0}, slices.Repeat([]int{3}, 40)...), due, 5), "the first is too far back")
}
