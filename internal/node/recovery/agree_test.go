package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func oneBlock() *history {
	h := &history{Ledger: ledger.New(coop.Charter)}
	h.add(fund(1))
	return h
}

// orderFor is what the stewards would sign for a node, but for some change.
func orderFor(s *sitting, change func(*protocol.Action)) *protocol.Order {
	action := protocol.Action{Kind: protocol.Recover, Committee: same, Plan: &protocol.Plan{Base: s.own, Rank: 5, Tickets: []protocol.ShortHash{s.host.Ticket.id}}}
	if change != nil {
		change(&action)
	}
	return plannedOrder(coop.Ledger, coop.Order(action, 0))
}

func ranked(rank uint64) func(*protocol.Action) {
	return func(a *protocol.Action) { a.Plan.Rank = rank }
}

// motionOf has some other nodes endorse an order.
func motionOf(s *sitting, order *protocol.Order, nodes ...int) *protocol.Motion {
	applied := fixture.Must(s.carryOut(s.fork(), order))
	m := &protocol.Motion{Order: *order, Handover: *applied.Handover(protocol.Certificate{Outcome: applied.Outcome})}
	for _, node := range nodes {
		m.Endorse(coop.Ledger, fixture.NodeKey(0, node))
	}
	return m
}

func (s *sitting) tell(t *testing.T, node int, said stance) {
	s.hear(peer.ID(protocol.PublicKeyOf(fixture.NodeKey(0, node))), codec.Append(nil, said.walk))
	require.NoError(t, s.step())
}

func (s *sitting) judge(order *protocol.Order) error {
	if err := s.checkOrder(order); err != nil {
		return err
	}
	return s.consider(order)
}

func TestANodeEndorsesOnlyTheStewardsOrderForItsOwnTicketAndBlocks(t *testing.T) {
	s := sittingOf(t, oneBlock(), nil)
	for refusal, change := range map[string]func(*protocol.Action){
		"restarted since the draft":    func(a *protocol.Action) { a.Plan.Tickets[0][0]++ },
		"cannot go on from":            func(a *protocol.Action) { a.Plan.Base = protocol.Base{Outcome: coop.Ledger} },
		"the block that the order":     func(a *protocol.Action) { a.Plan.Base.Time++ },
		"other nodes or bylaws":        func(a *protocol.Action) { a.Committee = fixture.Committee(1, 7) },
		"which the order does not end": func(a *protocol.Action) { a.Committee = same.Next() },
		"rank is too high":             ranked(1 << 60),
	} {
		require.ErrorContains(t, s.judge(orderFor(s, change)), refusal)
	}
	unsigned, padded, forged := orderFor(s, nil), orderFor(s, nil), orderFor(s, nil)
	unsigned.Signatures = nil
	padded.Sign(coop.Ledger, fixture.Key("stranger"))
	forged.Signatures[0].Signature[0]++
	for _, order := range []*protocol.Order{unsigned, padded, forged} {
		require.Error(t, s.judge(order))
	}
	require.Nil(t, s.pledgeFor(0).endorsed)

	order := orderFor(s, nil)
	require.NoError(t, s.judge(order))
	require.NoError(t, s.judge(order), "again")
	require.ErrorContains(t, s.judge(orderFor(s, ranked(4))), "a higher rank")
	require.NoError(t, s.judge(orderFor(s, ranked(6))))
}

func TestANodeSignsAHandoverOnlyOnceItsMotionIsCarried(t *testing.T) {
	named := []int{0, 1, 2, 3, 4, 5}
	for name, test := range map[string]struct {
		archives, endorsers, others []int
		signs                       bool
	}{
		"five":                       {nil, []int{1, 2, 3, 4}, nil, true},
		"four, one of them twice":    {nil, []int{1, 2, 3, 3}, nil, false},
		"a fifth for another":        {nil, []int{1, 2, 3}, []int{4}, false},
		"a fifth who is a stranger":  {nil, []int{1, 2, 3, 7}, nil, false},
		"five others, for a lower":   {nil, nil, []int{1, 2, 3, 4, 5}, false},
		"six, but not all the named": {named, []int{1, 2, 3, 4, 6}, nil, false},
		"all the named":              {named, []int{1, 2, 3, 4, 5}, nil, true},
	} {
		s := sittingOf(t, oneBlock(), nil)
		order, lower := orderFor(s, func(a *protocol.Action) { a.Archives = test.archives }), orderFor(s, ranked(4))
		require.NoError(t, errors.Join(s.checkOrder(lower), s.judge(order), s.step()))
		for _, node := range test.endorsers {
			s.tell(t, node, stance{endorsed: motionOf(s, order, node)})
		}
		for _, node := range test.others {
			s.tell(t, node, stance{endorsed: motionOf(s, lower, node)})
		}
		s.tell(t, 5, stance{endorsed: motionOf(s, order, 1)})         // in another's name
		s.tell(t, 5, stance{carried: motionOf(s, order, 1, 2, 3, 5)}) // by too few
		require.Equal(t, test.signs, s.pledgeFor(0).signed != nil, name)
	}
}

func TestANodeThatHasSignedAHandoverEndorsesNoOtherEvenAfterACrash(t *testing.T) {
	own, dir := oneBlock(), t.TempDir()
	s := fixture.Must(openNode(t, dir, own, nil).newSitting(coop.Roster))
	carried := motionOf(s, orderFor(s, nil), 1, 2, 3, 4, 5)
	s.tell(t, 1, stance{carried: carried})

	s = fixture.Must(openNode(t, dir, own, nil).newSitting(coop.Roster))
	require.True(t, s.Frozen())
	require.ErrorContains(t, s.judge(orderFor(s, ranked(6))), "cannot go on from")
	require.NoError(t, s.judge(orderFor(s, func(a *protocol.Action) { a.Plan.Rank, a.Plan.Base = 6, carried.Base(coop.Ledger) })))
	require.Equal(t, carried.Handover.Outcome, s.pledgeFor(0).endorsed.Handover.Outcome)
}

// A liar has kept a motion that was carried, and then outranked. The node may have signed the other one's handover.
func TestANodeThatHasLostItsDiskSignsNoMotionFromBefore(t *testing.T) {
	own := oneBlock()
	before, s := sittingOf(t, own, nil), sittingOf(t, own, nil)
	require.NoError(t, s.host.Store.UnmarkIntact())
	s.tell(t, 1, stance{carried: motionOf(before, orderFor(before, nil), 0, 1, 2, 3, 4)})
	require.Nil(t, s.pledgeFor(0).signed)
}

func TestADamagedPledgeCountsAsALostDisk(t *testing.T) {
	dir := t.TempDir()
	r := openNode(t, dir, nil, nil)
	require.NoError(t, r.savePledge(pledge{}))
	require.NoError(t, os.Truncate(pledgePath(r.host.Home), 14))
	require.False(t, openNode(t, dir, nil, nil).Intact())
}

func TestAnOrderThatTheFirstReleaseLeftKeepsItsNodeFrozen(t *testing.T) {
	for name, intact := range map[string]bool{"plain": true, "restored": false} {
		h := home.At(t.TempDir())
		require.NoError(t, os.CopyFS(h.RecoveryDir(), os.DirFS(filepath.Join("testdata", name))))
		require.Equal(t, intact, openNode(t, h.Dir, nil, nil).Intact())
		require.True(t, fixture.Must(Thaw(h, coop.Roster)), "it has promised to confirm nothing more")
		require.True(t, openNode(t, h.Dir, nil, nil).Frozen())
		require.Equal(t, []string{"pledge"}, fixture.Must(disk.OS.List(h.RecoveryDir())))
	}
}

func TestANodeThatIsBoundKeepsItsFreeze(t *testing.T) {
	r := openNode(t, t.TempDir(), nil, nil)
	require.NoError(t, errors.Join(Freeze(r.host.Home, 0), r.savePledge(pledge{})))
	require.True(t, fixture.Must(Thaw(r.host.Home, coop.Roster)))
	require.FileExists(t, freezePath(r.host.Home), "it must outlast a change of committee")
}
