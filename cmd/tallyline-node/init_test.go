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

func TestAnInitThatWasKilledIsFinishedWithItsKey(t *testing.T) {
	for _, unwritten := range [][]string{{"card.json"}, {"card.json", "config.json"}} {
		flags := initFlags{dir: t.TempDir(), name: "mill", host: "mill.example.org", port: 7401}
		first := fixture.Must(initNode(flags))
		for _, name := range unwritten {
			require.NoError(t, os.Remove(filepath.Join(flags.dir, name)))
		}
		second, err := initNode(flags)
		require.NoError(t, err, unwritten)
		require.Equal(t, first, second)
		folder, isNew := fixture.Must(home.Open(flags.dir)), false
		require.FileExists(t, folder.CardFile())
		require.NoError(t, folder.IfNew(func() error { isNew = true; return nil }))
		require.True(t, isNew)
	}
}

func TestInitLeavesAloneAKeyThatMayHaveBeenUsed(t *testing.T) {
	another := fixture.Must(home.Init(t.TempDir(), home.Config{}))
	for name, use := range map[string]func(*home.Home) error{
		"it has joined": func(h *home.Home) error { return os.WriteFile(h.CharterFile(), nil, 0o600) },
		"it was wiped":  func(h *home.Home) error { return os.RemoveAll(h.DataDir()) },
		"it was copied in": func(h *home.Home) error {
			return os.Rename(filepath.Join(another.Dir, "node.key"), filepath.Join(h.Dir, "node.key"))
		},
	} {
		folder := fixture.Must(home.Init(t.TempDir(), home.Config{}))
		require.NoError(t, use(folder), name)
		flag := func() string { text, _ := os.ReadFile(filepath.Join(folder.DataDir(), "new")); return string(text) }
		before, flagBefore := fixture.Must(home.Open(folder.Dir)), flag()
		_, err := initNode(initFlags{dir: folder.Dir, name: "mill", host: "mill.example.org", port: 7401})
		fixture.WantCode(t, err, "file_exists")
		require.Equal(t, before, fixture.Must(home.Open(folder.Dir)), name)
		require.Equal(t, flagBefore, flag(), name)
	}
}
