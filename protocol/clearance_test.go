package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestAChangeOfCommitteeNeedsAQuorumsClearancesThatHaveNotLapsed(t *testing.T) {
	coop := fixture.New("Test", 7)
	order := NewOrder(Action{Kind: ChangeCommittee, Committee: fixture.Committee(1, 4)}, 1000)
	bare := Command{Order: order}.Encode(coop.Ledger)
	clear := func(epoch uint32, nodes ...int) {
		for _, i := range nodes {
			order.Clearances = append(order.Clearances, *order.Clear(coop.Ledger, fixture.NodeKey(epoch, i), 100))
		}
	}
	clear(0, 0, 1, 2, 3, 3)
	clear(1, 0)
	require.False(t, order.Passes(coop.Committee(), 100), "four nodes, one of them twice, and a stranger")
	clear(0, 4)
	require.True(t, order.Passes(coop.Committee(), 100))
	require.False(t, order.Passes(coop.Committee(), 101))

	verified, err := coop.Verifier.Verify(Command{Order: order}.Encode(coop.Ledger))
	require.NoError(t, err)
	require.Equal(t, CommandID(bare), verified.ID(), "the steward must know the result for theirs")
	require.Equal(t, order, verified.Order)
	require.False(t, order.Clearances[0].Clears(coop.Ledger, NewOrder(order.Action, 1000)), "it is for one order")
	order.Clearances[0].Until++
	require.Equal(t, BadSignature, CodeOf(order.Check(coop.Ledger)))
}

func TestOnlyAnOrderThatBringsInANewCommitteeNeedsClearing(t *testing.T) {
	passes := func(kind ActionKind, next *Committee) bool {
		return NewOrder(Action{Kind: kind, Committee: next}, 0).Passes(coop.Committee(), 0)
	}
	same := coop.Committee().Next()
	require.False(t, passes(ChangeCommittee, same) || passes(Recover, fixture.Committee(1, 7)))
	require.True(t, passes(ChangeCommittee, fixture.Committee(2, 4)) && passes(Pause, nil))
	require.True(t, (*Order)(nil).Passes(coop.Committee(), 0))
}

func TestAChangeIsWantedOnlyOnAStewardsWordThatHasNotLapsed(t *testing.T) {
	order := NewOrder(Action{Kind: ChangeCommittee, Committee: fixture.Committee(1, 4)}, 1000)
	raw := Command{Order: order.SubmittedBy(coop.Ledger, coop.Stewards[0], 100)}.Encode(coop.Ledger)
	submitted := fixture.Must(coop.Verifier.Verify(raw)).Order
	require.True(t, submitted.Wanted(coop.Committee(), 100))
	require.False(t, submitted.Wanted(coop.Committee(), 101) || order.Wanted(coop.Committee(), 0))
	require.False(t, order.SubmittedBy(coop.Ledger, fixture.Key("stranger"), 100).Wanted(coop.Committee(), 0))
}

func TestAddressesThatAreMalformedOrTakenAreRefused(t *testing.T) {
	check := func(second Node) error {
		first := Node{Name: "mill", Peer: "mill.example.org:7402", API: "[2001:db8::1]:7401", Web: "https://mill.example.org"}
		return (&Committee{Nodes: []Node{first, second}}).CheckAddresses()
	}
	require.NoError(t, check(Node{Name: "quay", Peer: "mill.example.org:7502", API: "192.0.2.7:7401", Web: "http://quay:80/api"}))
	require.NoError(t, check(Node{Name: "quay", Peer: strings.Repeat("a", 63) + ":1", API: strings.Repeat("A.", 127) + ":1"}))
	require.True(t, IsHost("quay") && !IsHost("a b"))
	for _, address := range []string{
		"", "quay", "quay:", ":7402", "quay:0", "quay:65536", "quay:x", "https://x/:7402", "[https://x/]:7402", "a b:1", "a..b:1",
		"0.0.0.0:7402", "[::]:7402", "2001:db8::2:7402", "300.1.1.1:7402", "224.0.0.1:1", "-quay:1",
		strings.Repeat("a", 64) + ":1", strings.Repeat("a.", 126) + "aa:1",
		"quay:1", "MILL.example.org.:07402", "[2001:db8:0::1]:7401", "mill.example.org:443",
	} {
		require.Equal(t, BadCommittee, CodeOf(check(Node{Name: "quay", Peer: address, API: "quay:1"})), address)
	}
	for _, web := range []string{"quay", "ftp://quay:21", "https://quay/?a", "https://", "https://https://x/:443", "https://mill.example.org:443/"} {
		require.Equal(t, BadCommittee, CodeOf(check(Node{Name: "quay", Peer: "quay:2", API: "quay:1", Web: web})), web)
	}
	for _, name := range []string{"", "Mill"} {
		require.Equal(t, BadCommittee, CodeOf(check(Node{Name: name, Peer: "quay:2", API: "quay:1"})), name)
	}
}
