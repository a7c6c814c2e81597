package sales

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A thief can sign any memo, and the member's other devices then read it.
func FuzzAMemoHasOneEncodingAndItsSoundOrdersHaveDates(f *testing.F) {
	seed := List{
		{Schedule: Schedule{ID: "rent", To: 300, Amount: 12_50, Ref: "flat 2", Every: "month", First: "2027-01-31"}, zone: 3600, paid: 13, seq: 40},
		{Schedule: Schedule{ID: "milk", To: 2, Amount: 1, Every: "week", First: "2027-01-04", Last: "2027-06-28"}, zone: -7200, TakenBy: 9},
	}
	require.Equal(f, seed, DecodeList(seed.Encode()))
	f.Add(seed.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		list := DecodeList(body)
		if len(list) > 0 {
			require.Equal(t, body, list.Encode())
		}
		for _, item := range list {
			if s := (Standing{Schedule: item.Schedule, Zone: item.zone, done: item.paid}); item.Sound() {
				s.beWary()
				require.GreaterOrEqual(t, s.Unpaid(), item.First)
				require.True(t, s.Wary.Std().Before(s.Start(s.Unpaid())), "it is wary only from %v", s.Wary.Std())
			}
		}
	})
}
