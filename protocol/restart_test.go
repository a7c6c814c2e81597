package protocol_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func plannedOrder(rank uint64) *Order {
	plan := &Plan{Base: Base{Height: 8, Time: fixture.Founded, Outcome: Hash{1}}, Rank: rank, Tickets: []ShortHash{{2}, {3}}}
	return NewOrder(Action{Kind: Recover, Committee: coop.Committee().Next(), Plan: plan}, 0)
}

func TestAPlanIsSignedAndShownToItsSigners(t *testing.T) {
	order := plannedOrder(1)
	order.Sign(coop.Ledger, coop.Stewards[0])
	raw := Command{Order: order}.Encode(coop.Ledger)
	require.Equal(t, order.Action.Plan, fixture.Must(coop.Verifier.Verify(raw)).Order.Action.Plan)
	var read Order
	require.NoError(t, json.Unmarshal(fixture.Must(json.Marshal(order)), &read))
	require.NoError(t, read.Check(coop.Ledger))
	require.Contains(t, order.Action.Describe().String(), "from block 8 of ")

	// The same bytes, in a file that shows no plan.
	start := bytes.LastIndex(raw, []byte("plan"))
	read.Action.Plan, read.Action.Handover = nil, raw[start:start+int(raw[start-1])]
	require.Equal(t, order.ID(coop.Ledger), read.ID(coop.Ledger))
	fixture.WantCode(t, read.Check(coop.Ledger), Malformed)

	order.Action.Plan.Tickets[1][0]++
	fixture.WantCode(t, order.Check(coop.Ledger), BadSignature)
}

func TestConsensusCarriesOutAnOrderToRecoverOnlyUnderTheFirstRules(t *testing.T) {
	for rules, passes := range map[int]bool{1: true, 2: false} {
		present := fixture.NewUnder(rules, "Test Exchange", 7).Committee()
		require.Equal(t, passes, NewOrder(Action{Kind: Recover, Committee: present.Next()}, 0).Passes(present, 0))
	}
}

func TestNoTwoOrdersToRecoverHaveTheSameRank(t *testing.T) {
	low, twin, high := plannedOrder(1), plannedOrder(1), plannedOrder(2)
	signed := *low
	signed.Sign(coop.Ledger, coop.Stewards[0])
	require.Zero(t, low.CompareRank(low))
	require.Equal(t, -1, low.CompareRank(twin)*twin.CompareRank(low))
	require.Positive(t, signed.CompareRank(low), "or taking a signature off would make a rival")
	require.Positive(t, high.CompareRank(&signed))
}

func TestAMotionCountsOnlyFromNodesInTheirOwnEpoch(t *testing.T) {
	move := func(epoch uint32, signer int) *Motion {
		m := &Motion{Order: *plannedOrder(1), Handover: Confirmation{Certificate: Certificate{Outcome: Outcome{Epoch: epoch, Height: 9}}}}
		m.Endorse(coop.Ledger, fixture.NodeKey(0, signer))
		return m
	}
	good, outranked, altered, doubled := new(Motion), move(0, 6), move(0, 6), move(0, 6)
	require.NoError(t, codec.Decode(codec.Append(nil, move(0, 6).Walk), good.Walk))
	outranked.Order.Action.Plan.Rank++
	altered.Handover.Result.Command, doubled.Endorsements = ShortHash{1}, slices.Repeat(doubled.Endorsements, 2)
	for m, code := range map[*Motion]Code{good: OK, move(1, 6): BadProof, move(0, 7): BadProof, outranked: BadSignature, altered: BadSignature, doubled: BadSignature} {
		fixture.WantCode(t, coop.VerifyMotion(m), code)
	}
	good.Order.Action.Plan = nil
	require.Error(t, codec.Decode(codec.Append(nil, good.Walk), new(Motion).Walk))
}

func TestAMotionIsCarriedByAQuorumThatHasEveryArchiveInIt(t *testing.T) {
	m := &Motion{Order: *plannedOrder(1)}
	for i := range 5 {
		require.False(t, m.Carried(coop.Committee()))
		m.Endorse(coop.Ledger, fixture.NodeKey(0, i))
	}
	for place, carried := range map[int]bool{4: true, 5: false, 7: false} {
		m.Order.Action.Archives = []int{0, place}
		require.Equal(t, carried, m.Carried(coop.Committee()))
	}
}
