package member_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAStewardsProgramHoldsAClaimToItsSaleAndItsName(t *testing.T) {
	for name, steps := range map[string][]string{"version 4": {"rules 4 restorable"}, "the newest": nil} {
		t.Run(name, func(t *testing.T) {
			w := waitsBehindAGap(t, steps...)
			sale, c := w.receipts["r"].Payment, w.client()
			charge := func(amount protocol.Amount) *protocol.Action {
				return &protocol.Action{
					Kind: protocol.ChargePayer, Account: w.accounts["ana"], To: w.accounts["shop"], Amount: amount,
					Spend: sale.ID(), Sale: sale.Entry.ShortHash().For(protocol.ForStaff), Proof: sale.Proof(),
				}
			}
			check := func(amount protocol.Amount) error {
				return steward.CheckClaim(t.Context(), c.Reader(w.live.Stewards[0]), charge(amount))
			}
			require.ErrorContains(t, check(10_01), "for 10.00")
			require.ErrorContains(t, steward.Draft(*charge(10_01), time.Now()).Check(c.Roster().Ledger), "for 10.00")

			w.live.Order(*charge(4_00))
			fixture.WantCode(t, check(6_00), protocol.NameUsed)
			w.plays("stall syncs")
			require.NoError(t, check(4_00))
			require.Equal(t, protocol.Repeated, w.live.Try(*charge(4_00)).Code)
		})
	}
}
