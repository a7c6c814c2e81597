package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// These tests put this build before a committee of a later one. No version will use these tags.
var (
	skippable = protocol.Extension("").With(1001, []byte("a hint"))
	required  = protocol.Extension("").With(1002, nil)
)

// resign changes a confirmation's result, and has its committee sign that.
func (n *network) resign(f *protocol.Confirmation, change func(*protocol.Result)) {
	change(&f.Result)
	f.Outcome.Results = f.Path.Root(f.Result.Leaf())
	for i, vote := range f.Votes {
		f.Votes[i].Signature = f.Outcome.Sign(n.Roster().EpochID(f.Outcome.Epoch), fixture.NodeKey(f.Outcome.Epoch, vote.Node))
	}
}

func (n *network) later(change func(*protocol.Result)) manner {
	return manner{confirm: func(f *protocol.Confirmation) { n.resign(f, change) }}
}

func TestAnOlderDeviceSyncsPaysAndSettlesAmongLaterResults(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		payer.pay(shop, 100)
		n.set(n.later(func(r *protocol.Result) { r.Extension, r.Code = skippable, "the next verdict" }), all...)
		synced := payer.sync()
		require.Equal(t, protocol.NewerVersion, synced.Refusal)
		require.EqualValues(t, 1, synced.Confirmed)

		receipt := payer.backup().pay(shop, 200) // from the later grant, as it was stored
		require.Equal(t, device.Saved, fixture.Must(shop.Receive(receipt)).Progress)
		require.Len(t, shop.settle(true).Paid, 1)
		shop.expectBalance(300)
	})
}

func TestADeviceThatMustBeUpdatedSaysSoAndGoesOnPaying(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		payer.pay(shop, 100)
		n.set(n.later(func(r *protocol.Result) { r.Extension = required }), all...)
		c := New(n.Founding, n, Options{Lied: func(protocol.Node) { t.Error("an honest node was called a liar") }})
		_, err := c.Sync(n.soon(), payer.Device, 0)
		require.Equal(t, protocol.ErrNewer, err)
		payer.pay(shop, 900)

		n.set(manner{}, all...) // as if it had been updated
		require.EqualValues(t, 2, payer.sync().Confirmed)
		shop.expectBalance(1000)
	})
}

// rewriting is a Transport that changes the replies of some nodes.
type rewriting struct {
	*network
	nodes  int
	change func(*Reply)
}

func (r rewriting) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	reply, err := r.network.Submit(ctx, node, command, epoch)
	if r.Founding.Committee().Index(node.Key) < r.nodes {
		r.change(&reply)
	}
	return reply, err
}

func TestItTakesMoreThanFNodesToSendAMemberForAnUpdate(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		handover := protocol.Confirmation{Certificate: n.Latest()}
		handover.Votes = append([]protocol.Vote{}, handover.Votes...)
		n.resign(&handover, func(r *protocol.Result) { r.Committee, r.Extension = fixture.Committee(1, 7), required })
		for name, change := range map[string]func(*Reply){
			"a later format":   func(r *Reply) { r.Confirmation[0] = protocol.Version + 1 },
			"a later handover": func(r *Reply) { r.Handovers = [][]byte{handover.Encode()} },
		} {
			for nodes, want := range map[int]error{2: nil, 7: protocol.ErrNewer} {
				for range 10 {
					_, err := New(n.Founding, rewriting{n, nodes, change}, Options{Random: n.random}).Sync(n.soon(), payer.Device, 0)
					require.Equal(t, want, err, "%s from %d nodes", name, nodes)
				}
			}
		}
	})
}

func TestAStrangersForgeryWithALaterKindOfEntryIsRefusedWithSignal(t *testing.T) {
	n := newNetwork(t)
	payer, shop, stranger := n.newMember(1000), n.newMember(0), fixture.Key("stranger")
	r := fixture.Must(device.ParseReceipt(payer.pay(shop, 900)))
	r.Grant.Outcome.Epoch, r.Grant.Result.Standing.Key = 9, protocol.PublicKeyOf(stranger)
	r.Grant.Outcome.Results = r.Grant.Path.Root(r.Grant.Result.Leaf())
	r.Payment.Epoch, r.Payment.Entry.Extension = 9, required
	r.Payment.Sign(n.Founding.Ledger, stranger)
	require.Equal(t, device.Pending, fixture.Must(shop.Receive(device.FormatReceipt(r))).Progress)
	require.Len(t, shop.settle(true).Refused, 1)
}
