package replica

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Under earlier rules the heights must stay as they were, or nodes of two releases could sign no snapshot together.
func TestACheckpointFollowsAnAcceptedLossUnderTheFifthRules(t *testing.T) {
	for _, test := range []struct {
		rules    int
		archives []int
		want     []uint64
	}{{5, []int{0, 1, 2}, []uint64{2}}, {5, nil, nil}, {4, []int{0, 1, 2}, nil}} {
		coop, log := fixture.NewUnder(test.rules, "replica", 4), slog.New(slog.DiscardHandler)
		r := New(coop.Charter, fixture.Must(store.Open("/store", store.Options{FS: vfs.NewMem(), Log: log})), 100, log)
		require.NoError(t, r.Load(t.Context(), store.Source{Charter: coop.Charter, Verifiers: coop.Verifiers}))
		order := coop.Order(protocol.Action{Kind: protocol.Recover, Committee: coop.Committee().Next(), Archives: test.archives, Plan: &protocol.Plan{Base: protocol.Base{Outcome: r.Tip().Outcome, Time: r.Tip().Time}}}, 0)
		require.NotNil(t, fixture.Must(r.Apply(1, coop.Charter.Founded, coop.Verifier.VerifyAll([][]byte{order}))).Committee)
		var last *ledger.Applied
		for r.Height() < 5 {
			last = fixture.Must(r.Apply(r.Height()+1, coop.Charter.Founded, nil))
		}
		require.NoError(t, errors.Join(r.Certify(new(coop.Certify(last.Outcome, 3))), r.Close()))
		require.ElementsMatch(t, test.want, fixture.Must(r.Store.Checkpoints()), "%+v", test)
	}
}
