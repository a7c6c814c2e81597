package health

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/api"
)

func TestEachChangeOfHealthIsLoggedOnceAndFlappingEndsOnATrueLine(t *testing.T) {
	var text strings.Builder
	log, now := newHealthLog(slog.New(slog.NewTextHandler(&text, nil))), time.Now()
	well, cutOff := api.Health{State: api.Ready}, api.Health{State: api.NoQuorum}
	for _, step := range []struct {
		health api.Health
		line   string
	}{
		{api.Health{State: api.Ready, Unreachable: []string{"b"}}, "some peers cannot be reached"},
		{well, "all peers are in reach"},
		{api.Health{State: api.Ready, ClockSkew: 60_000}, "clock is off"},
		{well, "clock agrees"},
		{cutOff, "lost the quorum"},
		{well, "regained the quorum"},
	} {
		text.Reset()
		log.note(step.health, now)
		log.note(step.health, now)
		require.Equal(t, 1, strings.Count(text.String(), "\n"), text.String())
		require.Contains(t, text.String(), step.line)
	}
	for range 100 {
		log.note(well, now)
		log.note(cutOff, now)
	}
	log.note(cutOff, now.Add(time.Minute))
	lines := strings.Split(strings.TrimSpace(text.String()), "\n")
	require.Less(t, len(lines), 12)
	require.Contains(t, lines[len(lines)-1], "lost the quorum")
}
