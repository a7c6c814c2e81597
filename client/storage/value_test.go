package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAnOlderReleaseNeverDropsWhatALaterOneStored(t *testing.T) {
	type page struct{ Lines []struct{ Amount int } }
	for record, want := range map[string]error{
		"\x01" + `{"Lines":[{"Amount":1}]}`:          nil,
		"\x01" + `{"Lines":[{"Amount":1,"Tip":2}]}`:  protocol.ErrNewer,
		"\x02" + `anything`:                          protocol.ErrNewer,
		"\x01" + `{"Lines":[{"Amount":1}]`:           device.ErrCorrupt,
		"\x01" + `{"Lines":[{"Amount":1}]} and more`: device.ErrCorrupt,
	} {
		memory := new(device.Memory)
		require.NoError(t, memory.Append([]byte(record)))
		before := memory.Bytes()
		require.Equal(t, want, NewValue[page](memory).Set(func(*page) {}), record)
		require.Equal(t, before, memory.Bytes(), record)
	}
}
