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
