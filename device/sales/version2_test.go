package sales

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

func TestABillOfVersionTwoThatKeepsAPartIsNotCalledRefunded(t *testing.T) {
	old := Issued{State: IsConfirmed, Asked: 10_00, Payments: []Transfer{
		{ID: "1:1", State: IsConfirmed, Amount: 6_00}, {ID: "2:1", State: IsConfirmed, Amount: 10_00, Refunded: 10_00},
	}}
	var b Issued
	decode(codec.Append(nil, old.readVersion2), b.readVersion2)
	b.addUp()
	require.Equal(t, IsPartial, b.State)
	require.EqualValues(t, 4_00, b.Due)
}
