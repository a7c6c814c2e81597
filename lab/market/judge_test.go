package market

import (
	"testing"

	"ferrowmere.coop/tallyline/protocol"
)

// A grant that was made at time 100 is read again, after its device has gone silent.
func TestOnlyAnUndatedGrantsExpiryMayMove(t *testing.T) {
	for name, c := range map[string]struct {
		firstRead, otherRead, used, expires protocol.Time
		escrow                              protocol.Amount
		broken                              bool
	}{
		"it is dated":                      {100, 105, 105, 1105, 50, false},
		"it is dated between the readings": {100, 104, 103, 1103, 50, false},
		"it is renewed":                    {101, 105, 105, 1105, 50, true},
		"it is renewed after it was dated": {100, 103, 105, 1105, 50, true},
		"it starts after it was read":      {100, 100, 106, 1106, 50, true},
		"only its expiry moves":            {100, 105, 100, 1105, 50, true},
		"it lasts longer":                  {100, 105, 105, 1106, 50, true},
		"it is dated back":                 {100, 105, 99, 1099, 50, true},
		"its escrow grows":                 {100, 105, 105, 1105, 51, true},
	} {
		m := &member{Market: &Market{record: newRecord()}, traders: []*trader{{fate: drowns, silent: 45}}}
		first := &protocol.AccountView{Height: 46, Time: c.firstRead, Devices: []protocol.DeviceView{{Used: 100, Escrow: 50, Expires: 1100}}}
		second := &protocol.AccountView{Height: 49, Time: 105, Devices: []protocol.DeviceView{{Used: c.used, Escrow: c.escrow, Expires: c.expires}}}
		m.views[1], m.views[2] = []*protocol.AccountView{first, second}, []*protocol.AccountView{{Time: c.otherRead}}
		m.judgeChange(first, second)
		if found := m.List(); (len(found) > 0) != c.broken {
			t.Errorf("%s: the judge found %v", name, found)
		}
	}
}
