package node_test

import (
	"cmp"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// update asks one node for an update, until it has one to give.
func (c *committee) update(node int, m *member, q protocol.Query) *protocol.Update {
	q.Kind, q.Account, q.Height = protocol.QueryUpdate, m.Account, fixture.Must(c.client.Recent(c.ctx)).Height
	query := c.query(node, m.Key, q)
	var raw []byte
	c.await("an update", func() bool {
		var err error
		raw, err = c.transport.Read(c.ctx, c.Roster.Committee().Nodes[node], query)
		return err == nil
	})
	return fixture.Must(c.Roster.VerifyUpdate(fixture.Must(protocol.VerifyQuery(c.Roster.Ledger, query)), raw))
}

// query signs a query for one node. It is dated now, unless it has a time.
func (c *committee) query(node int, key ed25519.PrivateKey, q protocol.Query) []byte {
	q.Node, q.Time = c.Roster.Committee().Nodes[node].Key, cmp.Or(q.Time, protocol.TimeOf(time.Now()))
	return protocol.SignQuery(c.Roster.Ledger, key, q)
}

func TestAQueryThatANodeHasSeenIsNoGoodElsewhereOrLater(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	fixture.Must(c.client.Sync(c.ctx, m.device, 0))
	c.update(0, m, protocol.Query{})
	q, nodes := protocol.Query{Kind: protocol.QueryUpdate, Account: m.Account, Height: c.client.Newest().Height}, c.Roster.Committee().Nodes
	_, err := c.transport.Read(c.ctx, nodes[0], c.query(1, m.Key, q))
	fixture.WantCode(t, err, protocol.Malformed)
	for _, off := range []protocol.Period{-protocol.QueryLifetime - 1, 10 * protocol.QueryLifetime} {
		q.Time = c.client.Newest().Time.Add(off)
		_, err = c.transport.Read(c.ctx, nodes[0], c.query(0, m.Key, q))
		fixture.WantCode(t, err, protocol.StaleHeight)
	}
}

func TestAMemberGetsNoMoreReadsByAddingKeys(t *testing.T) {
	c := startCommittee(t, 1, nil)
	m, neighbour, spare := c.enrol(), c.enrol(), fixture.Key("spare")
	fixture.Must(c.client.Order(c.ctx, protocol.Action{Kind: protocol.AddDevice, Account: m.Account, Key: protocol.PublicKeyOf(spare)}, fixture.Key("member 0's paper")))
	// Its padding alone is worth half a second of the allowance.
	q := protocol.Query{Kind: protocol.QueryUpdate, Account: m.Account, HandIns: [][]byte{make([]byte, 250<<10)}}
	refused := func(key ed25519.PrivateKey) bool {
		_, err := c.transport.Read(c.ctx, c.Roster.Committee().Nodes[0], c.query(0, key, q))
		return protocol.CodeOf(err) == protocol.Busy
	}
	tries := 0
	c.await("a key that has hardly asked to be refused", func() bool {
		c.await("the first key to be refused", func() bool { return refused(m.Key) })
		tries++
		require.Less(t, tries, 8, "the spare has an allowance of its own")
		return refused(spare)
	})
	q.Account = neighbour.Account
	require.False(t, refused(neighbour.Key))
}

func TestOneNodeProvesAnUpdateThoughTwoPeersSignFalselyOrNotAtAll(t *testing.T) {
	c := startCommittee(t, 7, map[int]string{1: "signs false updates", 2: "signs no updates"})
	shop, prompt, gone := c.enrol(), c.enrol(), c.enrol()
	var q protocol.Query
	for _, payer := range []*member{prompt, gone} {
		fixture.Must(c.client.Sync(c.ctx, payer.device, 0))
		r := fixture.Must(shop.device.Receive(fixture.Must(payer.device.Pay(device.Bill{To: shop.Account, Amount: 5})).Receipt))
		q.Spends = append(q.Spends, r.SpendID)
	}
	fixture.Must(c.client.Sync(c.ctx, prompt.device, 0))
	for range 6 { // it asks its peers in turn
		require.Equal(t, []protocol.Fate{protocol.Credited, protocol.Unconfirmed}, c.update(0, shop, q).Fates)
	}

	for _, claim := range fixture.Must(shop.device.Unsettled()) {
		q.HandIns = append(q.HandIns, fixture.Must(shop.device.HandIn(claim)), []byte("rubbish"))
	}
	q.Limit, q.Newest = 5, true
	u := c.update(0, shop, q)
	require.Equal(t, []any{[]protocol.Fate{protocol.Credited, protocol.Credited}, protocol.Amount(10), 2}, []any{u.Fates, u.Account.Balance, len(u.News)})
	q.Since = u.News[1].Height
	require.Equal(t, u.News[:1], c.update(3, shop, q).News)
}

func TestALostDeviceGetsNoUpdateAndStillSettlesItsReceipts(t *testing.T) {
	c := startCommittee(t, 4, nil)
	shop, payer := c.enrol(), c.enrol()
	fixture.Must(c.client.Sync(c.ctx, payer.device, 0))
	fixture.Must(shop.device.Receive(fixture.Must(payer.device.Pay(device.Bill{To: shop.Account, Amount: 5})).Receipt))
	fixture.Must(c.client.Order(c.ctx, protocol.Action{Kind: protocol.ReportLost, Account: shop.Account, Device: shop.Device}, shop.Key))

	q := protocol.Query{Kind: protocol.QueryUpdate, Account: shop.Account, Height: c.client.Newest().Height}
	_, err := c.client.Reader(shop.Key).From(0).Read(c.ctx, q)
	fixture.WantCode(t, err, protocol.NotAllowed)
	r := fixture.Must(c.client.Exchange(c.ctx, shop.device, client.Plan{Lines: 5}))
	require.Equal(t, []any{1, 0, true}, []any{len(r.Settled.Paid), len(r.News), r.Account == nil})
}
