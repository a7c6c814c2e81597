package steward_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestSpacesAroundAReferenceDoNotMakeItAnother(t *testing.T) {
	for _, kind := range []protocol.ActionKind{protocol.PayOut, protocol.WriteOff, protocol.SetLevy} {
		a := protocol.Action{Kind: kind, Amount: 1, AtOnce: kind == protocol.SetLevy, Ref: " inv7 "}
		require.NoError(t, steward.Name(&a, time.Time{}))
		require.Equal(t, "inv7", a.Ref)
	}
	fixture.WantCode(t, steward.Name(&protocol.Action{Kind: protocol.PayOut, Ref: " "}, time.Time{}), "no_reference")
}

func TestAReferenceWithAnInvisibleCharacterIsRefused(t *testing.T) {
	for _, ref := range []string{"inv7\u200b", "\ufeffinv7", "inv\u00a07", "inv7\ufe0f", "inv7\u3164"} {
		fixture.WantCode(t, steward.Name(&protocol.Action{Kind: protocol.PayOut, Ref: ref}, time.Time{}), "no_reference")
	}
	require.NoError(t, steward.Name(&protocol.Action{Kind: protocol.PayOut, Ref: "Café n° 7"}, time.Time{}))
}
