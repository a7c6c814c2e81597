package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

func TestAPackedLedgerKeepsFewPagesDecodedAndLosesNoChange(t *testing.T) {
	const devices, perBlock = 3 * shelfSize, 20
	packing, charter := Packing{Above: 100, Open: 50}, new(protocol.Charter)
	plain, packed := New(charter), packing.New(charter)
	for _, l := range []*Ledger{plain, packed} {
		for range devices {
			l.addDevice(device{}, "")
		}
		random := rand.New(rand.NewPCG(1, 1))
		for range 500 {
			l.holdPages(true)
			var rows []*device
			for range perBlock {
				rows = append(rows, l.devices.edit(protocol.DeviceID(random.IntN(devices))))
			}
			for _, d := range rows {
				d.request++
			}
			l.holdPages(false)
		}
	}
	for id, d := range plain.devices.stored {
		require.Equal(t, d, packed.devices.at(id))
	}
	decoded := 0
	for _, s := range packed.devices.shelves {
		for _, page := range s.pages {
			if page != nil && page != packed.devices.blank.pages[0] {
				decoded++
			}
		}
	}
	require.LessOrEqual(t, decoded, packing.Open)
}

func TestAPackedLedgerStaysPackedWhileItDatesEveryGrant(t *testing.T) {
	packing, most := Packing{Open: 50}, 0
	l := packing.New(new(protocol.Charter))
	for range shelfSize {
		l.undated = append(l.undated, l.addDevice(device{}, ""))
	}
	l.devices.unpacker = func(devices *table[protocol.DeviceID, device], id protocol.DeviceID) *[pageSize]device {
		most = max(most, devices.packer.opened)
		return devices.unpack(id)
	}
	l.Apply(1, 1000, nil)
	require.Equal(t, packing.Open, most)
}
