package node_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// neverReindex stands for an archive of many years: building the index gets no further than saying that it begins.
// Nor does the node get any excerpts, so it has only what follows its checkpoint.
func neverReindex(config *node.Config) {
	config.Parts.Intercept = askForNoExcerpt
	config.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.MessageKey && strings.HasPrefix(a.Value.String(), "indexing the archive") {
			select {}
		}
		return a
	}}))
}

func TestLong_NodesThatLostTheirIndexTakeSyncsAndRefuseOnlyWhatNeedsIt(t *testing.T) {
	c := startCommittee(t, 4, nil)
	shop, cheat := c.enrol(), c.enrol()
	storage, config := new(device.Memory), device.Config{Roster: c.Roster, Light: true}
	cheat.device = fixture.Must(device.Create(storage, config, cheat.Identity))
	require.NoError(t, cheat.sync(c.ctx))
	twin := fixture.Must(device.Open(storage.Clone(), config))
	fixture.Must(twin.Spend(device.Bill{To: protocol.Reserve, Amount: 2}))
	fork := c.handIn(twin, 1)
	for range 2 {
		require.NoError(t, cheat.pay(shop, 1))
	}
	require.NoError(t, cheat.sync(c.ctx))
	c.trade()
	read := func(i int, q protocol.Query) error {
		q.Account, q.Height = cheat.Account, c.health(i).Certified
		_, err := c.transport.Read(c.ctx, c.Roster.Charter.Nodes[i], c.query(i, c.Steward, q))
		return err
	}

	for i, n := range c.Nodes[:3] {
		c.awaitCheckpoint(i)
		n.Kill()
		require.NoError(t, os.Remove(filepath.Join(n.StoreDir(), "history/SEAL")))
		n.Env = []string{quirkVariable + "=never reindexes"}
		c.start(i)
		require.NoError(t, n.WaitStarted(c.ctx))
		c.await("it to take part", func() bool { return c.health(i).State == api.Ready })
		ready := fixture.Must(http.Get(n.AdminURL() + "/readyz"))
		require.NoError(t, ready.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, ready.StatusCode, "a script would take the next node down")
	}
	c.awaitSyncs(300)
	require.NoError(t, read(0, protocol.Query{Kind: protocol.QueryAccount}))
	for i := range c.Nodes { // The last has its index, but nobody to sign with it.
		fixture.WantCode(t, read(i, protocol.Query{Kind: protocol.QueryStatement}), protocol.Unavailable)
	}
	old := []protocol.SpendID{{Device: cheat.Device, Seq: 1}}
	for i := range c.Nodes { // Those without the spend would all guess alike that it paid somebody else.
		_, err := c.transport.Read(c.ctx, c.Roster.Charter.Nodes[i], c.query(i, shop.Key, protocol.Query{Kind: protocol.QueryUpdate, Account: shop.Account, Spends: old}))
		fixture.WantCode(t, err, protocol.Unavailable)
	}
	sale, before := c.sell(c.enrol(), shop)
	told := c.update(3, shop, protocol.Query{Spends: sale, Newest: true, Since: before, Limit: 10}) // They do sign for what they have.
	require.Equal(t, []protocol.Fate{protocol.Credited}, told.Fates)
	_, err := c.submit(0, fork)
	fixture.WantCode(t, err, protocol.Unavailable) // An answer would say that it is no fork.

	for i, n := range c.Nodes[:3] {
		n.Kill()
		n.Env = nil
		c.revive(i)
		c.await("the index", func() bool { return strings.Contains(c.log(i), "indexed the archive") })
	}
	c.dependOn(3)
	c.judge()
	fixture.Must(c.submit(0, fork))
	require.Equal(t, protocol.Forked, fixture.Must(c.fresh().Reader(c.Steward).Proof(c.ctx, cheat.Device)).Reason)
}
