package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// A busy machine only adds to a time, so the least of many tries is the work itself.
func TestAStrangerCannotTimeASpendByShowingAFalseReceipt(t *testing.T) {
	w, _, d, shop := market(t)
	d.pay(shop, 10)
	d.sync(1000)
	stranger, shown := w.open(0, 1), d.Payment(0, 1).Shown()
	took := func(seq uint64) time.Duration {
		q := &p.Query{
			Kind: p.QuerySpends, Account: stranger.id, Key: p.PublicKeyOf(stranger.phones[0].Key),
			Spends: []p.SpendID{{Device: d.Device, Seq: seq}}, ShortHashes: []p.ShortHash{{1}}, Shown: []p.Shown{shown},
		}
		screen, views := w.ScreenFor(q), fixture.Must(w.Spends(w.Height(), q.Spends))
		require.Equal(t, seq == 1, views[0].Confirmed)
		began := time.Now()
		screen.Apply(q, &p.View{Spends: views})
		took := time.Since(began)
		require.False(t, views[0].Confirmed)
		return took
	}
	confirmed, beyond := time.Hour, time.Hour
	for range 200 {
		confirmed, beyond = min(confirmed, took(1)), min(beyond, took(2))
	}
	t.Log(confirmed, beyond)
	require.Less(t, confirmed, 10*beyond)
}
