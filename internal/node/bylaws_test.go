package node_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func (c *committee) amendment(a steward.Amendment) protocol.Action {
	return fixture.Must(a.Action(c.client.Roster().Committee()))
}

// amend has the steward change the bylaws, with any newcomers' keys, and waits for syncs under the new ones.
func (c *committee) amend(a steward.Amendment, newcomers ...ed25519.PrivateKey) {
	c.t.Helper()
	_, err := c.client.Order(c.ctx, c.amendment(a), append(newcomers, c.Steward)...)
	require.NoError(c.t, err)
	c.awaitSyncs(50)
}

// receipt has a member pay, after another spend that only the receipt's tail tells of, and returns the hand-in.
func (c *committee) receipt(from, to *member) []byte {
	require.NoError(c.t, from.pay(to, 1))
	require.NoError(c.t, from.pay(to, 2))
	text := fixture.Must(from.device.Receipt(fixture.Must(from.device.Status()).Confirmed + 2))
	return protocol.Command{HandIn: &fixture.Must(device.ParseReceipt(text)).Payment}.Encode(c.Roster.Ledger)
}

func TestLong_EveryBylawChangesUnderLoadWithANodeDownAndADeviceOffline(t *testing.T) {
	c := startCommittee(t, 7, nil)
	offline, later, shop := c.enrol(), c.enrol(), c.enrol()
	require.NoError(t, offline.sync(c.ctx))
	c.trade()
	c.Nodes[0].Kill()

	founder, dara := c.Steward, fixture.Key("dara")
	c.amend(steward.Amendment{NewSecret: true})
	require.NoError(t, later.sync(c.ctx))
	c.amend(steward.Amendment{Add: []protocol.Steward{fixture.Steward("dara")}, Remove: []string{"steward"}}, dara)
	c.Steward = dara
	c.amend(steward.Amendment{GrantLifetime: protocol.PeriodOf(time.Hour), ClaimWindow: protocol.PeriodOf(time.Hour)})
	c.amend(steward.Amendment{NewSecret: true})
	_, err := c.client.Order(c.ctx, protocol.Action{Kind: protocol.Suspend, Account: shop.Account}, founder)
	fixture.WantCode(t, err, protocol.NotAllowed)
	_, err = c.client.Reader(founder).Account(c.ctx, shop.Account)
	fixture.WantCode(t, err, protocol.NotAllowed)
	for _, payer := range []*member{offline, later} { // under the first secret, and the second
		tip := func() uint64 {
			return fixture.Must(c.client.Reader(dara).Account(c.ctx, payer.Account)).Devices[0].Tip
		}
		require.Zero(t, tip())
		// A client that waits sends its command to more nodes, and may then be given the verdict on the second copy.
		verdict := fixture.Must(c.client.Submit(c.ctx, c.receipt(payer, shop))).Result.Code
		require.Contains(t, []protocol.Code{protocol.OK, protocol.AlreadyConfirmed}, verdict)
		require.EqualValues(t, 2, tip())
	}

	// Three nodes must now replay those receipts: the one that was down, a new one, and one that has lost its handovers.
	nodes := c.client.Roster().Committee().Next().Nodes
	nodes[1] = c.newcomer()
	_, err = c.client.SubmitOrder(c.ctx, c.change(nodes), c.Steward)
	require.ErrorContains(t, err, "cannot open the secret on its card, or lacks one")
	nodes[1].SealSecret = fixture.Must(c.client.Roster().Secrets(c.Nodes[2].BoxSecret()).WrapFor(nodes[1].BoxKey))
	c.handOver(nodes)
	c.revive(0)
	c.Nodes[2].Kill()
	require.NoError(t, os.Remove(c.Nodes[2].HandoversFile()))
	c.revive(2)
	c.dependOn(1, 3, 4)
	c.judge()
}

func TestANewSecretMustReachEvenANodeThatIsDown(t *testing.T) {
	c := startCommittee(t, 4, nil)
	c.Nodes[3].Kill()
	action := c.amendment(steward.Amendment{NewSecret: true})
	action.Committee.Nodes[3].SealSecret[40] ^= 1
	_, err := c.client.Order(c.ctx, action, c.Steward)
	require.ErrorContains(t, err, `"node3" cannot open the secret`)
}

// claimAnyRules answers every probe as a node would that is fit.
func claimAnyRules(_ peer.ID, topic peer.Topic, message []byte) ([]byte, time.Duration) {
	if topic == membership.TopicProbe && len(message) == 2 {
		return []byte{0, 1}, 0
	}
	return message, 0
}

// avoiding is a transport that cannot reach one node.
type avoiding struct {
	client.Transport
	node protocol.PublicKey
}

func (a avoiding) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	if node.Key == a.node {
		return 0, errors.New("out of reach")
	}
	return a.Transport.Connect(ctx, node)
}

// Two nodes stand in for upgraded ones. Each still counts itself as lacking the rules, so each words its refusal
// in its own way. A client repeats only words that two nodes use, so the steward's hears from just one of those.
func TestRulesThatTooFewSupportAreRefused(t *testing.T) {
	c := startCommittee(t, 4, map[int]string{0: "claims any rules", 1: "claims any rules"})
	c.trade()
	stewards := client.New(c.Roster, avoiding{c.transport, c.Roster.Committee().Nodes[0].Key}, client.Options{})
	_, err := stewards.Order(c.ctx, c.amendment(steward.Amendment{Rules: protocol.NewestRules + 1}), c.Steward)
	require.ErrorContains(t, err, `"node3" runs a build that does not support those rules`)
	c.judge()
	require.Zero(t, c.client.Roster().Epoch())
	require.Zero(t, stewards.Roster().Epoch())
}

func TestANodeThatLacksTheRulesStopsAndSaysWhy(t *testing.T) {
	const claims = "believes that it has any rules"
	c := startCommittee(t, 4, map[int]string{0: claims, 1: claims, 2: claims, 3: claims})
	order := protocol.NewOrder(c.amendment(steward.Amendment{Rules: protocol.NewestRules + 1}), protocol.TimeOf(time.Now().Add(time.Hour)))
	order.Sign(c.Roster.Ledger, c.Steward)
	go c.client.SubmitOrder(c.ctx, order, c.Steward) // No block follows, so it never returns.

	stopped := func() int {
		return slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool {
			return strings.Count(c.log(i), "stopped: the stewards have moved the ledger to version") > 0
		})
	}
	c.await("a node to stop", func() bool { return stopped() >= 0 })
	first := stopped()
	c.Kill()
	require.NoError(t, c.Nodes[first].Start())
	c.await("it to stop again, with no peer", func() bool { return strings.Count(c.log(first), "upgrade it") == 2 })
}

func TestRemovedStewardsCannotHaveANodeLeaveItsEpoch(t *testing.T) {
	c := startCommittee(t, 4, nil)
	dara := fixture.Key("dara")
	_, err := c.client.Order(c.ctx, c.amendment(steward.Amendment{Add: []protocol.Steward{fixture.Steward("dara")}, Remove: []string{"steward"}}), c.Steward, dara)
	require.NoError(t, err)
	c.freeze(0, 1, 2, 3)
	order := c.draft(keepingAll)
	fixture.WantCode(t, c.give(0, order), protocol.NotAllowed)
	require.Empty(t, c.health(0).Frozen.Promised)

	order.Signatures = nil
	order.Sign(c.Roster.Ledger, dara)
	c.carryOut(order)
	c.await("the new steward's recovery", func() bool { seen, _ := c.client.Recent(c.ctx); return seen.Epoch == 2 })
}
