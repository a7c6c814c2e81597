package node_test

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Salted queries and those of older devices come at once, until some answers have been signed in batches. One node of four spoils all that it signs.
func TestEveryAnswerOfACrowdVerifiesAndOnlySaltedOnesComeFromBatches(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{3: "signs false updates"})
	members := []*member{c.enrol(), c.enrol(), c.enrol()}
	c.update(0, members[2], protocol.Query{})
	height := fixture.Must(c.client.Recent(c.ctx)).Height
	var batched atomic.Int32
	c.await("answers from batches", func() bool {
		var crowd sync.WaitGroup
		for i := range 24 {
			m := members[i%len(members)]
			q := protocol.Query{Kind: protocol.QueryUpdate, Account: m.Account, Height: height}
			if i%4 > 0 {
				rand.Read(q.Salt[:])
			}
			query := c.query(0, m.Key, q)
			crowd.Go(func() {
				raw, err := c.transport.Read(c.ctx, c.Roster.Committee().Nodes[0], query)
				if err != nil { // The member has had its share, or a peer is behind.
					return
				}
				u, err := c.Roster.VerifyUpdate(fixture.Must(protocol.VerifyQuery(c.Roster.Ledger, query)), raw)
				if assert.NoError(t, err) && assert.Equal(t, m.Account, u.Account.Account) &&
					slices.ContainsFunc(fixture.Must(protocol.DecodeAnswer(raw)).Votes, func(v protocol.Vote) bool { return v.Path != nil }) {
					batched.Add(1)
					assert.True(t, q.IsSalted())
				}
			})
		}
		crowd.Wait()
		return batched.Load() >= 40
	})
}

// A batch's signature leaves with any of its answers, so it would give away that of a guess. And if only guesses had no path, that would show a stranger which spends are old.
func TestLong_ANodeThatMayGuessSignsEachOfItsAnswersAlone(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{0: eager, 1: eager, 2: eager, 3: eager})
	payer, shop, stranger := c.enrol(), c.enrol(), c.enrol()
	oldSale, _ := c.sell(payer, shop)
	c.trade()
	c.awaitHeight("more blocks than a node just fetches", 2*catchup.NewsEvery+1, func() uint64 { return c.health(0).Certified })
	c.awaitSyncs(2 * checkpointWork)
	c.empty(0)
	c.update(0, stranger, protocol.Query{Spends: oldSale})
	height := c.health(0).Certified
	var answered atomic.Int32
	c.await("answers to a crowd", func() bool {
		var crowd sync.WaitGroup
		for i := range 16 {
			q := protocol.Query{Kind: protocol.QueryUpdate, Account: stranger.Account, Height: height, Spends: oldSale[:i%2]}
			rand.Read(q.Salt[:])
			query := c.query(0, stranger.Key, q)
			crowd.Go(func() {
				if raw, err := c.transport.Read(c.ctx, c.Roster.Committee().Nodes[0], query); err == nil {
					own := fixture.Must(protocol.DecodeAnswer(raw)).Votes[0]
					assert.Equal(t, protocol.Vote{Signature: own.Signature}, own)
					answered.Add(1)
				}
			})
		}
		crowd.Wait()
		return answered.Load() >= 60
	})
	assert.False(t, c.servesSyncs(0), "it no longer had to guess")
}
