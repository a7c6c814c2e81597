package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestASeatKeepsLittleOfWhatItsCallerSent(t *testing.T) {
	large := protocol.Query{Kind: protocol.QueryUpdate, Account: 1, Limit: 2000, Named: true, HandIns: [][]byte{make([]byte, 1<<17)}, Cursor: []byte{1}}
	require.Equal(t, protocol.Query{Kind: protocol.QueryUpdate, Account: 1, Newest: true, Limit: 1}, *fixture.Must(watchOf(&large)))
	large.Spends = make([]protocol.SpendID, 1)
	_, err := watchOf(&large)
	fixture.WantCode(t, err, protocol.Malformed)
}
