package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func TestPaidVacantNumbersShareAPageOfBalances(t *testing.T) {
	w := newWorld(t)
	payer := w.open(100_00, 1)
	w.skipNumbers()
	newcomer, phone := w.open(100_00, 1), payer.phones[0]
	phone.sync(0)
	for i, id := range []p.AccountID{10, 12, 13, 70_000} {
		phone.pay(&household{id: id}, p.Amount(i+1))
	}
	equal(t, phone.sync(0), p.OK)

	for first, want := range map[p.AccountID]map[p.AccountID]p.Amount{
		0:  {0: 0, payer.id: -10, 10: 1, 12: 2, 13: 3, 70_000: 4, newcomer.id: 0},
		11: {12: 2, 13: 3, 70_000: 4, newcomer.id: 0},
	} {
		page, got := fixture.Must(w.Balances(&p.Query{Height: w.Height(), Account: first, Since: p.AcrossGaps})), map[p.AccountID]p.Amount{}
		for account, row := range page.From(first) {
			got[account] = row.Balance
		}
		require.Equal(t, want, got)
		require.Zero(t, page.Next)
	}
	unasked := fixture.Must(w.Balances(&p.Query{Height: w.Height()}))
	require.Len(t, unasked.Rows, 2, "a reader that counts rows is given no gap")
	require.EqualValues(t, 10, unasked.Next)
}
