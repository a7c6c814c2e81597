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

func TestAStewardHasOnlySoManyReadsUnderWay(t *testing.T) {
	gate, eve, ben := NewGate(), protocol.PublicKey{1}, protocol.PublicKey{2}
	var end func()
	var err error
	for range maxStewardReads {
		end, err = gate.BeginStewardRead(eve)
		require.NoError(t, err)
	}
	_, err = gate.BeginStewardRead(eve)
	require.Equal(t, protocol.Busy, protocol.CodeOf(err))
	_, err = gate.BeginStewardRead(ben)
	require.NoError(t, err, "another steward has places of his own")
	end()
	_, err = gate.BeginStewardRead(eve)
	require.NoError(t, err, "a read that ends gives its place back")
}
