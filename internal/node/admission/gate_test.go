package admission

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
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
	begin := func(key protocol.PublicKey) (func(), error) {
		return fixture.Must(gate.AdmitRead(ledger.Holder{}, key, 0)).Begin(t.Context())
	}
	var end func()
	var err error
	for range maxStewardReads {
		end, err = begin(eve)
		require.NoError(t, err)
	}
	_, err = begin(eve)
	require.Equal(t, protocol.Busy, protocol.CodeOf(err))
	_, err = begin(ben)
	require.NoError(t, err, "another steward has places of his own")
	end()
	_, err = begin(eve)
	require.NoError(t, err, "a read that ends gives its place back")
}

func TestANodeIsBusyOnlyWhileLookUpsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		for _, takes := range []time.Duration{slowTurn / 2, 2 * slowTurn, slowTurn / 2} {
			require.NoError(t, gate.LookUp(t.Context(), ledger.Holder{Account: 1}, protocol.PublicKey{}, nil, func() { time.Sleep(takes) }))
			require.Equal(t, takes > slowTurn, gate.Busy())
		}
	})
}

// The committee confirms nothing, and one steward sends each of seven nodes as many long orders as her allowance permits.
func TestOneKeysOrdersLeaveHalfABlockHoweverSlowTheCommitteeIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, coop := NewGate(), fixture.New("Test Exchange", 4)
		admitter := &Admitter{Gate: gate, Pending: NewPending(metrics.New(), gate)}
		send := func(by ledger.Signer) (weight int) {
			order := protocol.NewOrder(protocol.Action{Kind: protocol.SetLimits, Limits: make([]protocol.NewLimit, 3800)}, 1)
			command, from := fixture.Must(coop.Verifier.Verify(protocol.Command{Order: order}.Encode(coop.Ledger))), sender{signer: by, effect: ledger.Changes}
			if admitter.charge(command, from) != nil {
				return 0
			}
			_, _, err := admitter.Pending.add(command, time.Now(), from, nil)
			require.NoError(t, err)
			return protocol.Weight(command.Raw)
		}
		eve, ben, waiting := ledger.Signer{Account: 1}, ledger.Signer{Account: 2}, 0
		for range 20 {
			waiting += 7 * send(eve)
			time.Sleep(time.Second)
		}
		require.Less(t, waiting, protocol.MaxBlockCommands/2)
		require.Positive(t, send(ben))
		for range 3 {
			require.Positive(t, send(ledger.Signer{}), "the stewards together")
		}

		admitter.Pending.Expire(time.Now().Add(time.Second), ErrNotConfirmed)
		require.Empty(t, admitter.Pending.orders.sums)
		require.Positive(t, send(eve))
	})
}

func TestOnlyRefillsThatWaitMakeANodeCrowded(t *testing.T) {
	for name, c := range map[string]struct {
		commands, queued int
		crowded          bool
	}{
		"a steady trade":         {10, 2, false},
		"a slow committee":       {55, 0, false},
		"strangers at the door":  {5, 4000, false},
		"a crowd at the door":    {48, 4000, true},
		"a crowd that has burst": {1000, 0, true},
	} {
		gate := NewGate()
		gate.Watch(func() int { return c.queued })
		for range c.commands {
			gate.Load.Begin()
		}
		require.Equal(t, c.crowded, gate.Busy(), name)
	}
}

func TestLookUpsKeepHalfOfTheirCoresInAFullNode(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		atOnce := func(refills int) int32 {
			gate, working, done := NewGate(), new(atomic.Int32), make(chan struct{})
			defer close(done)
			for range refills {
				gate.Load.Begin()
			}
			for range 20 {
				go func() {
					_ = gate.LookUp(t.Context(), ledger.Holder{Account: 1}, protocol.PublicKey{}, nil, func() { working.Add(1); <-done })
				}()
			}
			synctest.Wait()
			return working.Load()
		}
		require.Equal(t, []int32{6, 6, 3}, []int32{atOnce(0), atOnce(20), atOnce(1000)})
	})
}

func TestLookUpsHaveMoreTurnsOnlyWhileTheyAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		turnsAfter := func(lookUps int, each time.Duration) int {
			for range lookUps {
				require.NoError(t, gate.LookUp(t.Context(), ledger.Holder{Account: 1}, protocol.PublicKey{}, nil, func() { time.Sleep(each) }))
			}
			return gate.turnsFor(6)
		}
		require.Equal(t, []int{6, 18, 6}, []int{turnsAfter(0, 0), turnsAfter(2000, time.Millisecond), turnsAfter(20, 250*time.Millisecond)})
	})
}
