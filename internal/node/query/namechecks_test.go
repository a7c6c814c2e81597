package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestEachAccountChecksAFewNamesADay(t *testing.T) {
	var checks nameChecks
	check := func(asker, payee protocol.AccountID, now protocol.Time) protocol.Code {
		return protocol.CodeOf(checks.take(&protocol.Query{Account: asker, Payee: payee, Search: "Ada Thorne"}, now))
	}
	for payee := range protocol.AccountID(checksADay) {
		require.Equal(t, protocol.OK, check(1, payee, fixture.Founded))
	}
	require.Equal(t, protocol.TooManyChecks, check(1, 99, fixture.Founded))
	require.Equal(t, protocol.OK, check(1, 2, fixture.Founded), "a retry")
	require.Equal(t, protocol.OK, check(2, 99, fixture.Founded), "another account")
	require.Equal(t, protocol.OK, check(1, 99, fixture.Founded+24*3600e3), "the next day")
}
