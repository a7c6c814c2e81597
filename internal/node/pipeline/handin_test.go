package pipeline

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// withPayer returns a session whose ledger has confirmed the first two of a payer's spends.
func withPayer(spends int) (*Session, *fixture.Log) {
	gate, coop := admission.NewGate(), fixture.New("Test Exchange", 4)
	s := &Session{gate: gate, roster: coop.Roster, replica: replica.New(coop.Roster.Charter, nil, 0, nil)}
	s.admitter = &admission.Admitter{Gate: gate, Pending: admission.NewPending(metrics.New(), gate), Replica: s.replica, Verifier: coop.Verifier}
	now, log := coop.Roster.Charter.Founded, &fixture.Log{Coop: coop, Device: 1, Key: fixture.Key("phone")}
	for range spends {
		log.Add(fixture.Spend(1, 1))
	}
	for _, raw := range [][]byte{
		coop.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada", Limit: 1000, Recovery: fixture.Public("paper")}}}, now+1000),
		coop.Order(protocol.Action{Kind: protocol.AddDevice, Account: 1, Key: fixture.Public("phone")}, now+1000),
		log.Sync(1, 0, protocol.Request{Number: 1, Demand: protocol.Demand{Need: 1000}}),
		log.Sync(1, 2, protocol.Request{Number: 2}),
	} {
		s.replica.Look(func(l *ledger.Ledger) {
			l.Apply(l.Height()+1, now, []*protocol.Verified{fixture.Must(coop.Verifier.Verify(raw))})
		})
	}
	return s, log
}

// Whoever has had a receipt knows its device's key, and can put any number on a forgery. Allocations stand for the work, since no load changes them.
func TestAForgedHandInTakesAsMuchWorkOnEitherSideOfTheTip(t *testing.T) {
	s, log := withPayer(3)
	coop := log.Coop
	work := func(seq uint64) float64 {
		forged := log.Payment(seq-1, seq)
		forged.Sign(coop.Ledger, fixture.Key("payee"))
		forged.Key = fixture.Public("phone")
		s.replica.Look(func(l *ledger.Ledger) { require.Equal(t, seq > 2, l.Lacks(forged)) })
		command := protocol.Command{HandIn: forged}.Encode(coop.Ledger)
		return testing.AllocsPerRun(100, func() {
			_, _, err := s.admitter.Admit(t.Context(), command, &admission.Payee{Holder: ledger.Holder{Account: 2}})
			require.Equal(t, protocol.BadSignature, protocol.CodeOf(err))
		})
	}
	confirmed, beyond := work(2), work(3)
	t.Log(confirmed, beyond)
	require.InEpsilon(t, beyond, confirmed, 0.2)
}

// Nothing is sequenced here, so every hand-in that gets in keeps its place.
func TestHandInsThatHaveFilledTheRoomNeitherHoldUpARefillNorSlowTheDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spends = protocol.MaxTailEntries
		s, log := withPayer(spends)
		s.admitter.Clear = func(_ context.Context, command *protocol.Verified) (*protocol.Verified, error) { return command, nil }
		handIn := func(seq uint64) error {
			payee := &admission.Payee{Holder: ledger.Holder{Account: protocol.AccountID(seq)}, Leaves: time.Now().Add(admission.LinePatience)}
			_, _, err := s.admitter.Admit(t.Context(), protocol.Command{HandIn: log.Payment(0, seq)}.Encode(log.Coop.Ledger), payee)
			return err
		}
		seq := uint64(3)
		for ; handIn(seq) == nil; seq++ {
			require.Less(t, seq, uint64(spends), "nothing binds a device that does not listen")
		}
		require.Greater(t, seq, uint64(3))
		time.Sleep(time.Minute) // so that the payer has its allowance again
		require.Equal(t, admission.ErrNoRoom, handIn(seq))
		require.Zero(t, s.gate.Load.Fullness())

		began := time.Now()
		_, isNew, err := s.admitter.Admit(t.Context(), log.Sync(3, 3, protocol.Request{Number: 3, Demand: protocol.Demand{Need: 10}}), nil)
		require.Equal(t, []any{true, nil, time.Duration(0)}, []any{isNew, err, time.Since(began)})
	})
}

func TestAFewHandInsGetIntoAFullRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spends = protocol.MaxTailEntries
		s, log := withPayer(spends)
		s.admitter.Clear = func(_ context.Context, command *protocol.Verified) (*protocol.Verified, error) { return command, nil }
		seq := uint64(2)
		handIn := func(account protocol.AccountID, few bool) error {
			seq++
			require.Less(t, seq, uint64(spends), "the room never fills")
			payee := &admission.Payee{Holder: ledger.Holder{Account: account}, Leaves: time.Now(), Few: few}
			_, _, err := s.admitter.Admit(t.Context(), protocol.Command{HandIn: log.Payment(0, seq)}.Encode(log.Coop.Ledger), payee)
			return err
		}
		for handIn(protocol.AccountID(seq), false) == nil {
		}
		time.Sleep(time.Minute) // so that the payer has its allowance again
		require.Equal(t, admission.ErrNoRoom, handIn(1000, false))
		for range admission.FewHandIns {
			require.NoError(t, handIn(1000, true))
		}
	})
}
