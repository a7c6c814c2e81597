package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestAnInitThatFailedCanBeRunAgainAndOneThatSucceededKeepsItsKey(t *testing.T) {
	for _, unwritable := range []string{"data/new", "config.json", "card.json"} {
		flags := initFlags{dir: t.TempDir(), name: "mill", host: "mill.example.org", port: 7401}
		obstacle := filepath.Join(flags.dir, unwritable)
		require.NoError(t, os.MkdirAll(obstacle, 0o700))
		_, err := initNode(flags)
		require.Error(t, err, unwritable)

		require.NoError(t, os.Remove(obstacle))
		made, err := initNode(flags)
		require.NoError(t, err, unwritable)
		_, err = initNode(flags)
		require.Error(t, err)
		require.Equal(t, made.(initialised).Card.Key, fixture.Must(home.Open(flags.dir)).PublicKey())
	}
}
