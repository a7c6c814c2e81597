package admission

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

func TestWhatChangesNothingGetsFewerBytesAndLeavesPlacesForRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitter, command := &Admitter{Gate: NewGate(), Pending: new(Pending)}, new(protocol.Verified)
		command.Raw = make([]byte, 10_000)
		admitted := func(account protocol.AccountID, effect ledger.Effect) (n int) {
			for admitter.charge(command, sender{holder: ledger.Holder{Account: account}, effect: effect}) == nil {
				n++
			}
			return n
		}
		require.Equal(t, []int{21, 5, 5}, []int{admitted(1, ledger.Changes), admitted(1, ledger.Retries), admitted(1, ledger.Repeats)})
		admitter.Pending.repeats.Store(maxRepeats / 2)
		require.Equal(t, []int{21, 5, 0}, []int{admitted(2, ledger.Changes), admitted(2, ledger.Retries), admitted(2, ledger.Repeats)})
		admitter.Pending.repeats.Store(maxRepeats)
		require.Equal(t, []int{21, 0}, []int{admitted(3, ledger.Changes), admitted(3, ledger.Retries)})
	})
}
