package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	p "ferrowmere.coop/tallyline/protocol"
)

// Three nodes must sign the same list, though one has restarted and another is a block ahead.
func TestTheListOfStoppedDevicesIsTheSameOnEveryNode(t *testing.T) {
	w, ada, first, _ := market(t)
	second := ada.phones[1]
	second.sync(0)
	lostAt := func(height uint64) []p.DeviceID {
		var view p.View
		require.NoError(t, w.Update(&p.Query{Account: ada.id, Height: height, StoppedSince: 1}, &view))
		return view.Stopped.Lost
	}
	for _, d := range []*phone{second, second, first} {
		w.restart()
		w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: d.Device})
	}
	require.Equal(t, []p.DeviceID{second.Device}, lostAt(w.Height()-1))
	require.Equal(t, []p.DeviceID{first.Device, second.Device}, lostAt(w.Height()))
}
