package member_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAMemberIsToldOnceOfEachSafeguardThatAnAcceptedLossHasUndone(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := newWorld(t)
		play := func(lines ...string) (said string) {
			for _, line := range lines {
				said = w.play(strings.Fields(line))
			}
			return said
		}
		play("open ana 100.00 phone stolen")
		w.backedUp = lost
		for _, a := range []protocol.Action{
			{Kind: protocol.ReportLost, Device: w.phones["stolen"].Device.Identity().Device},
			{Kind: protocol.ReplaceRecovery, Key: fixture.Public("new sheet")}, {Kind: protocol.Pause},
		} {
			a.Account = w.accounts["ana"]
			w.order(a)
		}
		want := map[bool]string{true: "undone report_lost undone replace_recovery undone pause"}[lost]
		require.Equal(t, want, play("phone syncs", "restore", "phone syncs", "phone syncs", "phone warns"))
		w.live.Order(protocol.Action{Kind: protocol.ReplaceRecovery, Account: w.accounts["ana"], Key: fixture.Public("third sheet")})
		require.Empty(t, play("phone dismisses", "phone syncs", "phone warns"))
	}
}
