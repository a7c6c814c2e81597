package node_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// deniesHistory is eager, and tells a node that is being rebuilt that nobody has ever paid.
	deniesHistory = "denies all history"
	// recentOnly is the cue on which a node withoutHistory asks for excerpts of the index, but still for no old blocks.
	recentOnly = "recent history only"
)

func denyHistory(config *node.Config) {
	config.Parts.EagerSnapshots = true
	config.Parts.Intercept = func(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		if topic != catchup.TopicExcerpt && topic != catchup.TopicExcerptDigest || len(message) <= 24 || message[0] != 0 {
			return message, 0
		}
		parts := fixture.Must(catchup.Unpack(message[1:]))
		if parts[1] = []byte{0}; topic == catchup.TopicExcerptDigest {
			parts[1] = new(protocol.HashOf(parts[1]))[:]
		}
		return append([]byte{0}, catchup.Pack(parts)...), 0
	}
}

// askForNoExcerpt turns a question about an excerpt into one that no peer can answer.
func askForNoExcerpt(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if topic == catchup.TopicExcerptDigest && len(message) == 16 {
		return bytes.Repeat([]byte{0xff}, 16), 0
	}
	return message, 0
}

func (c *committee) servesSyncs(i int) bool {
	response, err := http.Get(c.Nodes[i].AdminURL() + "/readyz?for=syncs")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// sell has one member pay another and sync. It returns the spend, and a height before it was confirmed.
func (c *committee) sell(payer, shop *member) (_ []protocol.SpendID, before uint64) {
	require.NoError(c.t, payer.sync(c.ctx))
	before = payer.device.Certificate().Outcome.Height
	require.NoError(c.t, payer.pay(shop, 7))
	require.NoError(c.t, payer.sync(c.ctx))
	return []protocol.SpendID{{Device: payer.Device, Seq: fixture.Must(payer.device.Status()).Confirmed}}, before
}

func TestLong_AnEmptiedNodeServesSyncsBeforeItHasItsArchiveThoughTwoNodesLie(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{0: eager, 1: deniesHistory, 2: deniesHistory, 3: eager, 4: eager, 5: eager, 6: eager})
	payer, shop, stranger := c.enrol(), c.enrol(), c.enrol()
	oldSale, longAgo := c.sell(payer, shop)
	c.trade()
	c.awaitHeight("more blocks than a node just fetches", 2*catchup.NewsEvery+1, func() uint64 { return c.health(0).Certified })
	c.awaitSyncs(2 * checkpointWork)
	c.empty(0)
	require.True(t, c.votes(0))
	refuses := func(q protocol.Query) {
		q.Account, q.Height = shop.Account, c.health(0).Certified
		_, err := c.transport.Read(c.ctx, c.Roster.Charter.Nodes[0], c.query(0, c.Steward, q))
		fixture.WantCode(t, err, protocol.Unavailable)
	}
	tells := func(sale []protocol.SpendID, since uint64, lines int) {
		u := c.update(0, shop, protocol.Query{Spends: sale, Newest: true, Since: since, Limit: 10})
		require.Equal(t, []protocol.Fate{protocol.Credited}, u.Fates)
		require.Len(t, u.News, lines)
	}

	// It tells what has happened since its snapshot. A device that needs more gets that from another node.
	newSale, lately := c.sell(payer, shop)
	tells(newSale, lately, 1)
	refuses(protocol.Query{Kind: protocol.QueryUpdate, Spends: oldSale})
	refuses(protocol.Query{Kind: protocol.QueryUpdate, Spends: oldSale, Alone: true})
	refuses(protocol.Query{Kind: protocol.QueryUpdate, Newest: true, Since: longAgo, Limit: 10})
	refuses(protocol.Query{Kind: protocol.QueryStatement})
	require.False(t, c.servesSyncs(0))
	// A stranger is answered alike about an old spend and one that is yet to be made, or it could find out how long the payer's log was.
	for _, seq := range []uint64{oldSale[0].Seq, 99} {
		q := protocol.Query{Spends: []protocol.SpendID{{Device: payer.Device, Seq: seq}}}
		require.Equal(t, []protocol.Fate{protocol.Unconfirmed}, c.update(0, stranger, q).Fates)
	}
	through := client.New(c.Roster, shop.trace.Tap(c.Roster, c.transport), client.Options{First: c.Roster.Charter.Nodes[0], Patience: time.Hour})
	require.Len(t, fixture.Must(through.Exchange(c.ctx, shop.device, client.Plan{ReceiptsOnly: true, Lines: 10})).News, 2)

	c.cue(0, recentOnly)
	for range 2 {
		c.await("the recent history", func() bool { return c.servesSyncs(0) })
		tells(oldSale, longAgo, 2)
		require.Equal(t, c.statementFrom(3, shop.Account), c.statementFrom(0, shop.Account))
		refuses(protocol.Query{Kind: protocol.QueryJournal})
		require.False(t, c.isReady(0), "a script would empty the next node")
		require.NotZero(t, c.health(0).Lacking)
		c.Nodes[0].Kill()
		c.start(0)
	}
	c.becomeWhole(0)
	c.dependOn(1, 2)
	c.judge()
	c.auditStopped(0)
}
