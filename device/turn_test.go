package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestATurnKeepsItsDateUntilARollbackUndoesTheLoss(t *testing.T) {
	_, _, till := newPair(t)
	for _, step := range []struct {
		what   string
		height uint64
		at     protocol.Time
		lost   bool
		want   Turn
	}{
		{"the older device is in use", 10, 100, false, Turn{}},
		{"it is lost", 20, 200, true, Turn{true, 200}},
		{"a slow tab brings an older view", 15, 150, false, Turn{true, 200}},
		{"a later view", 30, 300, true, Turn{true, 200}},
		{"a rollback undoes the loss", 12, 400, false, Turn{}},
		{"it is lost again", 13, 500, true, Turn{true, 500}},
	} {
		devices := []protocol.DeviceView{{Device: till.Identity().Device - 1, Lost: step.lost}, {Device: till.Identity().Device}}
		err := till.KeepAccount(&protocol.AccountView{Height: step.height, Time: step.at, Devices: devices})
		require.NoError(t, err)
		require.Equal(t, []Turn{step.want, step.want}, []Turn{till.ownTurns().Takes, till.ownTurns().Refunds}, step.what)
		till.restart()
		require.NoError(t, till.compact())
		till.restart()
	}
}
