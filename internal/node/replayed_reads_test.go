package node_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/internal/node/query"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// One node of four lies. It signs its peers' answers truly and at once, so that they ask it, and sends each query that
// it is shown back to the node that was asked. The member reads one account a second, far within the allowance.
func TestLong_ALiarCannotUseUpAMembersReadsWithCopies(t *testing.T) {
	c := startCommittee(t, 4, nil)
	m := c.enrol()
	q := p.Query{Kind: p.QueryAccount, Account: m.Account, Height: fixture.Must(c.client.Recent(c.ctx)).Height}
	truth := fixture.Must(p.DecodeAnswer(fixture.Must(c.client.Reader(c.Steward).ReadSigned(c.ctx, q)).Answer)).Body

	ctx, stop := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	liar, nodes := c.Nodes[3], c.Roster.Charter.Nodes
	liar.Kill()
	mesh := fixture.Must(peer.Listen(peer.Config{Key: liar.Key, Listen: liar.Config.Listen.Peer}))
	defer func() { stop(); mesh.Close(); group.Wait() }()
	addresses := map[peer.ID]string{}
	for _, node := range nodes {
		addresses[peer.ID(node.Key)] = node.Peer
	}
	mesh.SetPeers(addresses)
	var replaying sync.Map
	mesh.Handle(query.TopicCosign, func(from peer.ID, request []byte) {
		if len(request) <= 16 {
			return
		}
		reply := slices.Clone(request[:8])
		seen, err := p.VerifyQuery(c.Roster.Ledger, request[16:])
		if err != nil { // it can neither sign nor replay this one
			mesh.Send(from, query.TopicCosigned, reply)
			return
		}
		mesh.Send(from, query.TopicCosigned, append(reply, new(seen.AnswerMessage(c.Roster.Ledger, truth).Sign(liar.Key))[:]...))
		if _, already := replaying.LoadOrStore(from, true); already {
			return
		}
		seen.HandIns = [][]byte{make([]byte, 100<<10)} // which the signature does not cover, and the member pays for
		group.Go(func() {
			transport, node := dial.New(dial.Options{}), nodes[c.Roster.Committee().Index(p.PublicKey(from))]
			defer transport.Close()
			for range throttle.Every(ctx, 20*time.Millisecond) {
				transport.Read(ctx, node, seen.Encode(c.Roster.Ledger))
			}
		})
	})

	for i := range 30 {
		brief, cancel := context.WithTimeout(c.ctx, 30*time.Second) // what the command line waits
		_, err := c.client.Reader(m.Key).Read(brief, q)
		cancel()
		require.NoError(t, err, "read %d", i+1)
		time.Sleep(time.Second)
	}
}
