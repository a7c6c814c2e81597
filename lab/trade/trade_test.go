package trade

import (
	"bytes"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestFewAffordablePaymentsAreRefusedOnAnyNumberOfCores(t *testing.T) {
	text, payments := Generate(450, 20, 1)
	trace := fixture.Must(ReadTrace(bytes.NewReader(text)))
	o := Options{Seed: 1, CushionDays: 15}
	inHand := fixture.Must(Replay(t.Context(), trace, o))
	require.Empty(t, inHand.BrokenPromises)
	require.Equal(t, payments, inHand.Affordable+inHand.Unaffordable+inHand.NoDevice)
	require.Less(t, inHand.Refused.All, 0.14) // an even split refuses twice that
	require.Less(t, inHand.Refused.Town, inHand.Refused.Market)

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	require.Equal(t, inHand.Refused, fixture.Must(Replay(t.Context(), trace, o)).Refused)
	o.Switch = 1
	require.Less(t, fixture.Must(Replay(t.Context(), trace, o)).Refused.All, inHand.Refused.All)
}

func TestABadTraceIsRefusedWithItsLine(t *testing.T) {
	const header = "time,payer,payee,amount\n"
	for text, want := range map[string]string{
		"1,a,b,2\n":                     "line 1",
		header:                          "no payments",
		header + "5,a,b,2\n4,a,b,2\n":   "line 3: the time is before",
		header + "1799000000,a,b,2\n":   "line 2: the time",
		header + "5,a,b,2\n5,a,b,0\n":   "line 3: the amount",
		header + "5,a,b,2\n5,a,b,1.234": "line 3: the amount",
		header + "5,a,b\n":              "line 2",
	} {
		_, err := ReadTrace(strings.NewReader(text))
		require.ErrorContains(t, err, want)
	}
}
