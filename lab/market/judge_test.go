package market

import (
	"testing"

	"ferrowmere.coop/tallyline/protocol"
)

// A grant that was made at time 100 is read again, after its device has gone silent.
func TestOnlyAnUndatedGrantsExpiryMayMove(t *testing.T) {
	for name, c := range map[string]struct {
		firstRead protocol.Time
		escrow    protocol.Amount
		broken    bool
	}{
		"it is dated":      {100, 50, false},
		"it is renewed":    {101, 50, true},
		"its escrow grows": {100, 51, true},
	} {
		m := &member{Market: &Market{record: newRecord()}, traders: []*trader{{fate: drowns, silent: 45}}}
		m.judgeChange(
			&protocol.AccountView{Height: 46, Time: c.firstRead, Devices: []protocol.DeviceView{{Used: 100, Escrow: 50, Expires: 1100}}},
			&protocol.AccountView{Height: 47, Time: 105, Devices: []protocol.DeviceView{{Used: 100, Escrow: c.escrow, Expires: 1105}}})
		if found := m.List(); (len(found) > 0) != c.broken {
			t.Errorf("%s: the judge found %v", name, found)
		}
	}
}
