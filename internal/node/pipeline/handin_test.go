package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Whoever has had a receipt knows its device's key, and can put any number on a forgery. Allocations stand for the work, since no load changes them.
func TestAForgedHandInTakesAsMuchWorkOnEitherSideOfTheTip(t *testing.T) {
	gate, coop := admission.NewGate(), fixture.New("Test Exchange", 4)
	s := &Session{gate: gate, roster: coop.Roster, replica: replica.New(coop.Roster.Charter, nil, 0, nil)}
	s.admitter = &admission.Admitter{Gate: gate, Pending: admission.NewPending(metrics.New(), gate), Replica: s.replica, Verifier: coop.Verifier}
	now, log := coop.Roster.Charter.Founded, &fixture.Log{Coop: coop, Device: 1, Key: fixture.Key("phone")}
	log.Add(fixture.Spend(1, 1), fixture.Spend(1, 1), fixture.Spend(1, 1))
	for _, raw := range [][]byte{
		coop.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{Name: "Ada", Limit: 100, Recovery: fixture.Public("paper")}}}, now+1000),
		coop.Order(protocol.Action{Kind: protocol.AddDevice, Account: 1, Key: fixture.Public("phone")}, now+1000),
		log.Sync(1, 0, protocol.Request{Number: 1, Demand: protocol.Demand{Need: 10}}),
		log.Sync(1, 2, protocol.Request{Number: 2}),
	} {
		s.replica.Look(func(l *ledger.Ledger) {
			l.Apply(l.Height()+1, now, []*protocol.Verified{fixture.Must(coop.Verifier.Verify(raw))})
		})
	}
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
