package membership

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

func TestOnlyNewRulesWaitForAnIndex(t *testing.T) {
	dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, os.CopyFS(dir, os.DirFS("../../../testdata/frozen/version4/node")))
	require.NoError(t, os.Chmod(filepath.Join(dir, "node.key"), 0o600))
	folder := fixture.Must(home.Open(dir))
	require.NoError(t, os.RemoveAll(filepath.Join(folder.StoreDir(), "history")))
	roster := fixture.Must(LoadRoster(folder))
	r := replica.New(roster.Charter, fixture.Must(store.Open(folder.StoreDir(), store.Options{Log: quiet})), 0, quiet)
	defer r.Close()
	p := &Prober{members: New(folder, roster, r, quiet), replica: r, hasVoted: func() bool { return true }}
	from := store.Source{Charter: roster.Charter, Verifiers: p.members.Verifier}
	require.NoError(t, r.Load(t.Context(), from))
	p.SetCaughtUp(true)

	asked := question{rules: roster.Committee().Rules, boxKey: folder.BoxSecret().Public()}
	require.Equal(t, fit, p.fitness(asked), "a steward can be removed meanwhile")
	asked.rules++
	require.Equal(t, lacksHistory, p.fitness(asked))
	require.NoError(t, r.Store.Reindex(t.Context(), from))
	require.Equal(t, fit, p.fitness(asked))
}
