// Under the race detector, the standard library allocates each time that it saves a hash's state.

//go:build !race

package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestVerifyingAllocatesNothingForEachEntry(t *testing.T) {
	log := logOfPayments(500)
	for _, raw := range [][]byte{log.Sync(1, 500, Request{Number: 1}), log.PackedSync(1, 500, Request{Number: 1})} {
		require.Less(t, testing.AllocsPerRun(10, func() { fixture.Must(version2().Verify(raw)) }), 50.0)
	}
}
