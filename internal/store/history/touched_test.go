package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestEveryAccountWithANewLineIsTouchedOrTheIndexSaysThatItCannotTell(t *testing.T) {
	m := newModel(rand.New(rand.NewPCG(5, 6)), 60)
	x := m.open(t, vfs.NewMem(), 200)
	defer x.Close()
	told := map[bool]int{}
	for from := x.Mark(); from.Height() < 60; from = x.Mark() {
		require.NoError(t, m.addTo(x, int(from.Height())+2))
		require.NoError(t, x.Await(t.Context(), from.Height()+2))
		if from.Height()%10 == 0 {
			require.NoError(t, x.Flush())
		}
		touched := map[protocol.AccountID]bool{}
		whole := x.Touched(from, x.Mark(), func(account protocol.AccountID) { touched[account] = true })
		told[whole]++
		for account, lines := range m.statements {
			if whole && slices.ContainsFunc(lines, func(l protocol.Line) bool { return l.Height > from.Height() && l.Height <= x.Height() }) {
				require.True(t, touched[account], "account %d after height %d", account, from.Height())
			}
		}
	}
	require.True(t, told[true] > 0 && told[false] > 0, told)
}
