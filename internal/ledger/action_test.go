package ledger

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestEveryKindOfOrderHasOneRowAndOneEffect(t *testing.T) {
	var kinds []protocol.ActionKind
	for _, spec := range protocol.ActionSpecs {
		kinds = append(kinds, spec.Kind)
	}
	require.ElementsMatch(t, kinds, slices.Collect(maps.Keys(effects)))
}

func TestAnActionWithNoEffectIsRefused(t *testing.T) {
	l := New(new(protocol.Charter))
	member := l.addAccount(account{}, "Ada")
	require.Equal(t, protocol.Malformed, l.act(&protocol.Action{Kind: "levy", Account: member}, true).Code)
}
