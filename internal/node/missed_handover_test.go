package node_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// keepCertificates loses the votes, certificates and handovers for the node whose key is the cue, or else those for all other nodes.
func keepCertificates(config *node.Config, fromThatNode bool) {
	config.Parts.Intercept = func(to peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
		tells := topic == confirm.TopicVote || topic == confirm.TopicReminder ||
			(topic == catchup.TopicNews || topic == catchup.TopicHandovers) && len(message) > 16
		if key := cue(config.Home.Dir); tells && key != "" && (key == protocol.PublicKey(to).String()) == fromThatNode {
			return nil, 0
		}
		return message, 0
	}
}

// reaching is a transport that can connect only to some nodes.
type reaching struct {
	client.Transport
	nodes []protocol.Node
}

func (r reaching) Connect(ctx context.Context, to protocol.Node) (time.Duration, error) {
	if !slices.ContainsFunc(r.nodes, func(n protocol.Node) bool { return n.Key == to.Key }) {
		return 0, errors.New("no route")
	}
	return r.Transport.Connect(ctx, to)
}

// Four nodes hand over to the last of them, which alone gets the certificate. The other three are a quorum of the old committee.
func TestAQuorumThatLacksItsHandoversCertificateRefusesNoNewKey(t *testing.T) {
	const quirk = "keeps certificates to one node on cue"
	c := startCommittee(t, 4, map[int]string{0: quirk, 1: quirk, 2: quirk, 3: quirk})
	old, next := c.Roster.Charter.Nodes[:3], c.Roster.Charter.Nodes[3:]
	account := c.enrol().Account
	clientOf := func(nodes []protocol.Node) *client.Client {
		return client.New(c.Roster, reaching{c.transport, nodes}, client.Options{})
	}
	for i := range c.Nodes {
		c.cue(i, next[0].Key.String())
	}
	change := c.change(next)
	c.await("the handover", func() bool {
		_, _ = c.submit(3, protocol.Command{Order: change.SubmittedBy(c.Roster.Ledger, c.Steward, change.Expires)}.Encode(c.Roster.Ledger))
		return c.health(3).Epoch == 1
	})
	key, paper := fixture.Key("new phone"), fixture.Key("new paper")
	current := clientOf(next)
	added := fixture.Must(current.Order(c.ctx, protocol.Action{Kind: protocol.AddDevice, Account: account, Key: protocol.PublicKeyOf(key)}, c.Steward))
	fixture.Must(current.Order(c.ctx, protocol.Action{Kind: protocol.ReplaceRecovery, Account: account, Key: protocol.PublicKeyOf(paper)}, c.Steward))

	now := protocol.TimeOf(time.Now())
	pause := protocol.NewOrder(protocol.Action{Kind: protocol.Pause, Account: account}, now.Add(client.OrderLife))
	pause.Sign(c.Roster.Ledger, paper)
	read := func(i int, signer string, of protocol.AccountID) error {
		q := protocol.Query{Kind: protocol.QueryAccount, Account: of, Height: 1, Key: fixture.Public(signer), Node: old[i].Key, Time: now}
		return errOf(c.transport.Read(c.ctx, old[i], protocol.SignQuery(c.Roster.Ledger, fixture.Key(signer), q)))
	}
	for what, ask := range map[string]func(int) error{
		"a new device's read":        func(i int) error { return read(i, "new phone", account) },
		"a new recovery key's read":  func(i int) error { return read(i, "new paper", account) },
		"a new device's sync":        func(i int) error { return errOf(c.submit(i, c.signSync(key, added.Device, 1))) },
		"a new recovery key's order": func(i int) error { return errOf(c.submit(i, protocol.Command{Order: pause}.Encode(c.Roster.Ledger))) },
	} {
		var codes []protocol.Code
		for i := range old {
			codes = append(codes, protocol.CodeOf(ask(i)))
		}
		if !slices.Contains(codes, protocol.Unavailable) {
			t.Errorf("%s is refused by a quorum: %v", what, codes)
		}
	}

	d := fixture.Must(device.Create(new(device.Memory), device.Config{Roster: c.Roster, Light: true}, device.Identity{Key: key}))
	briefly, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if code := protocol.CodeOf(clientOf(old).Join(briefly, d, account)); code != protocol.Unavailable {
		t.Errorf("a device that was added is told %s", code)
	}
	for i := range old {
		require.Zero(t, c.health(i).Epoch, "node %d has heard of the handover", i)
	}
	fixture.WantCode(t, clientOf(next).Join(c.ctx, d, account+1), protocol.NotAllowed)
	require.NoError(t, clientOf(next).Join(c.ctx, d, account))
}

func errOf[T any](_ T, err error) error { return err }
