package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

type connected struct{ Transport }

func (connected) Connect(context.Context, protocol.Node) (time.Duration, error) { return 0, nil }

// The call is quicker than the client that has just begun it, as on a busy machine.
func TestAnAnswerThatBringsAHandoverIsNotAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var handedOver atomic.Bool
		q := question[int]{proven: true, call: func(context.Context, protocol.Node) (int, string, error) {
			handedOver.Store(true)
			return 1, "", nil
		}}
		current := func() bool {
			synctest.Wait()
			return !handedOver.Load()
		}
		_, err := askAmong(t.Context(), New(nil, connected{}, Options{}), q, fixture.Committee(0, 7), current)
		require.NoError(t, err)
	})
}
