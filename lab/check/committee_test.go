package check

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

// indexing nodes refuse every read.
type indexing struct{ clienttest.Nodes }

func (indexing) Read(ctx context.Context, _ protocol.Node, _ []byte) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, errors.New("it is building its index")
}

func TestACheckThatIsCutShortSaysWhatTheNodeLastAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgertest.New(t)
		c := Committee{Roster: l.Founding, Transport: indexing{clienttest.Nodes{Committee: l}}, Steward: l.Stewards[0], Honest: l.Founding.Committee().Nodes[:1]}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Check(ctx, record.New(record.Terms{GrantLifetime: time.Hour}).Record())
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "it is building its index")
	})
}
