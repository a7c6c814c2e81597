package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAChangeOfCommitteeMayAddNoFault(t *testing.T) {
	present, fresh := fixture.Committee(0, 7), fixture.Committee(1, 3).Nodes
	moved := slices.Clone(present.Nodes)
	moved[6].Peer = "elsewhere:1"
	swapped := append(slices.Clone(present.Nodes[:6]), fresh[0])
	for name, c := range map[string]struct {
		nodes []protocol.Node
		unfit map[int]fitness
		want  protocol.Code
	}{
		"two that stay are silent":          {swapped, map[int]fitness{0: unreachable, 1: unreachable}, protocol.OK},
		"three that stay are silent":        {swapped, map[int]fitness{0: unreachable, 1: unreachable, 2: behind}, protocol.NodeNotReady},
		"the newcomer is silent":            {swapped, map[int]fitness{6: unreachable}, protocol.NodeNotReady},
		"the newcomer is behind":            {swapped, map[int]fitness{6: behind, 0: unreachable}, protocol.NodeCatchingUp},
		"one of three newcomers is unfit":   {slices.Concat(present.Nodes, fresh), map[int]fitness{8: behind, 9: lacksSecret}, protocol.NodeNotReady},
		"a node has not yet moved":          {moved, map[int]fitness{6: unreachable}, protocol.NodeNotReady},
		"two lack the rules":                {present.Nodes, map[int]fitness{0: lacksRules, 1: lacksRules}, protocol.OK},
		"two lack them, and one is silent":  {present.Nodes, map[int]fitness{0: lacksRules, 1: lacksRules, 2: unreachable}, protocol.NodeNotReady},
		"one that stays is given no secret": {present.Nodes, map[int]fitness{0: deniedSecret}, protocol.NodeNotReady},
		"three that stay sit out":           {swapped, map[int]fitness{0: sitsOut, 1: sitsOut, 2: sitsOut}, protocol.OK},
		"it shrinks, and one sits out":      {present.Nodes[:4], map[int]fitness{0: sitsOut}, protocol.NodeCatchingUp},
		"the newcomer lacks history":        {swapped, map[int]fitness{6: lacksHistory, 0: unreachable}, protocol.OK},
		"only four archives are whole":      {swapped, map[int]fitness{6: lacksHistory, 0: lacksHistory, 1: lacksHistory}, protocol.NodeCatchingUp},
		"only four are known to be":         {swapped, map[int]fitness{6: lacksHistory, 0: unreachable, 1: unreachable}, protocol.NodeNotReady},
		"it shrinks, and one lacks history": {present.Nodes[:4], map[int]fitness{0: lacksHistory}, protocol.NodeCatchingUp},
		"it shrinks":                        {present.Nodes[:4], nil, protocol.OK},
		"it shrinks, and one is silent":     {present.Nodes[:4], map[int]fitness{0: unreachable}, protocol.NodeNotReady},
	} {
		found := slices.Repeat([]fitness{fit}, len(c.nodes))
		for i, f := range c.unfit {
			found[i] = f
		}
		require.Equal(t, c.want, protocol.CodeOf(judge(present, &protocol.Committee{Epoch: 1, Nodes: c.nodes}, found)), name)
	}
}

func TestNewRulesNeedEveryNode(t *testing.T) {
	present := fixture.Committee(0, 7)
	next := present.Next()
	next.Rules++
	found := slices.Repeat([]fitness{fit}, 7)
	require.NoError(t, judge(present, next, found))
	for _, found[6] = range []fitness{lacksRules, unreachable} {
		require.Equal(t, protocol.NodeNotReady, protocol.CodeOf(judge(present, next, found)))
	}
	found[6] = lacksHistory
	require.ErrorContains(t, judge(present, next, found), "this change needs more whole archives", "all the others have one")
}

func TestAnOrderOfAnEpochThatIsOverInvitesNobody(t *testing.T) {
	mesh := fixture.Must(peer.Listen(peer.Config{Key: fixture.Key("node"), Listen: "127.0.0.1:0"}))
	defer mesh.Close()
	m := &Membership{mesh: mesh, following: make(chan struct{}, 1)}
	m.roster.Store(fixture.New("invitations", 4).Roster)
	for epoch, invited := range []bool{false, true} {
		next := fixture.Committee(uint32(epoch), 4)
		m.invite(next, time.Hour)
		require.Equal(t, invited, mesh.Invited(peer.ID(next.Nodes[0].Key)))
	}
}

func TestANodeThatIsBehindInvitesNobodyForLonger(t *testing.T) {
	const now, minute = protocol.Time(1_000_000_000), protocol.Period(60_000)
	order := protocol.NewOrder(protocol.Action{}, now.Add(protocol.MaxOrderLife)).SubmittedBy(protocol.Hash{}, fixture.Key("steward"), now.Add(2*minute))
	require.Equal(t, 2*time.Minute, stay(order, now))
	require.Equal(t, 5*time.Minute, stay(order, now.Add(-24*60*minute)))
}
