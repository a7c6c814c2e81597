package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPartIsNotCountedByAScreenThatShowsNoSum(t *testing.T) {
	n := newTown(t)
	stall, pat, tom := n.member(), n.member(), n.member()
	open, bill := stall.ask(""), stall.ask("8")
	pats, toms, other, whole := pat.pay(open, 5_00), tom.pay(open, 3_00), pat.pay(stall.ask("1"), 0), tom.pay(bill, 0)
	for _, p := range []*phone{pat, tom, stall} {
		p.sync()
	}
	require.Nil(t, stall.take(pats, nil).Parts)
	require.Empty(t, stall.take(toms, nil).Pending)
	require.Nil(t, stall.take(other, bill).Parts, "it answers another request")
	require.Empty(t, stall.take(whole, bill).Pending)
}
