package member_test

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
)

func TestATillThatDrawsTheSameNumberTwiceStillMakesTwoRequests(t *testing.T) {
	till := newWorld(t).shop()
	ask := func() string {
		cryptotest.SetGlobalRandom(t, 1)
		return fixture.Must(till.Request(member.Asking{Amount: 1_00})).Reference
	}
	require.NotEqual(t, ask(), ask())
	invoice := func() string {
		cryptotest.SetGlobalRandom(t, 2)
		return fixture.Must(till.Device.Invoice(1_00))
	}
	require.NotEqual(t, invoice(), invoice())
}
