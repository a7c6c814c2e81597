package rejoin

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/catchup"
)

func TestANodeLogsThatItHasCaughtUpOnlyOnceItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, log := newScene(t, time.Millisecond), new(strings.Builder)
		s.Log = slog.New(slog.NewTextHandler(log, nil))
		news := catchup.News{Roster: s.coop.Roster, Certificate: new(s.coop.Certify(s.applied[2].Outcome, 5))}

		require.NoError(t, s.replayUpTo(t.Context(), news)) // The peers serve only the first of its three blocks.
		require.EqualValues(t, 1, s.Replica.Height())
		require.NotContains(t, log.String(), "caught up")

		s.certified[1].Store(3)
		require.NoError(t, s.replayUpTo(t.Context(), news))
		require.Contains(t, log.String(), `msg="caught up" height=3`)
	})
}
