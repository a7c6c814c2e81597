package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClaimNumbersAreReadOnlyWholeAndInARow(t *testing.T) {
	claim := func(device DeviceID, seq uint64) string {
		return ClaimName(SpendID{device, seq}, ShortHash{1, byte(seq)})
	}
	first, sales, err := ParseSales(claim(7, 3) + ", " + claim(7, 4))
	require.NoError(t, err)
	require.Equal(t, SpendID{7, 3}, first)
	require.Equal(t, []ShortHash{{1, 3}, {1, 4}}, sales)

	var many []string
	for seq := range uint64(MaxSales + 1) {
		many = append(many, claim(7, seq+1))
	}
	for _, bad := range []string{"", "7:3", claim(7, 3) + ",", claim(7, 3) + ",7:4", claim(7, 3) + "," + claim(7, 5), claim(7, 3) + "," + claim(8, 4), claim(7, 3) + "0", strings.Join(many, ",")} {
		_, _, err := ParseSales(bad)
		require.Error(t, err, bad)
	}
}
