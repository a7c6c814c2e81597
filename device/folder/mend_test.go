package folder

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// A busyTill has twelve receipts to hand in. Only its table is in a folder, so that each trial can start from the same log.
type busyTill struct {
	*device.Device
	reopen func() *device.Device
	path   string
	table  []byte // the file, before any damage
	next   string // a receipt that it takes afterwards
	want   [][]byte
}

type splitHome struct {
	device.Storage
	store ordered.Store
}

func (h splitHome) Store() ordered.Store { return h.store }

func newBusyTill(t *testing.T) *busyTill {
	c, dir, log := ledgertest.New(t), t.TempDir(), new(device.Memory)
	config := device.Config{Roster: c.Founding.Remembering(), Now: c.Now}
	home := func(log *device.Memory) device.Home { return splitHome{log, Open(dir).Store()} }
	open := func(home device.Home) *device.Device {
		id := device.Identity{Key: ledgertest.NewKey()}
		id.Account, id.Device = c.Open(1000, id.Key)
		d := fixture.Must(device.Create(home, config, id))
		fixture.Must(d.Adopt(c.Confirm(fixture.Must(d.Ask(1000)).Command)))
		return d
	}
	till, payer := &busyTill{Device: open(home(log)), path: filepath.Join(dir, TableName)}, open(new(device.Memory))
	for range 13 {
		before := log.Clone()
		till.reopen = func() *device.Device { return fixture.Must(device.Open(home(before.Clone()), config)) }
		till.table, till.next = fixture.Must(os.ReadFile(till.path)), fixture.Must(payer.Pay(device.Bill{To: till.Identity().Account, Amount: 1})).Receipt
		fixture.Must(till.Receive(till.next))
	}
	till.want = fixture.Must(till.handIns())
	require.Len(t, till.want, 13)
	return till
}

func (b *busyTill) handIns() (commands [][]byte, _ error) {
	questions, err := b.Unsettled()
	for _, q := range questions {
		_, command, err := b.HandIns(q)
		if err != nil {
			return nil, err
		} else if len(command) > 0 {
			commands = append(commands, command)
		}
	}
	return commands, err
}

// outlasts damages the table as it first was.
func (b *busyTill) outlasts(t *testing.T, what string, damage func(table []byte)) {
	table := bytes.Clone(b.table)
	damage(table)
	require.NoError(t, os.WriteFile(b.path, table, 0o600))
	b.Device = b.reopen()
	if _, err := b.Receive(b.next); err != nil {
		t.Errorf("after damage to %s, it takes no receipt: %v", what, err)
	} else if got, err := b.handIns(); !bytes.Equal(bytes.Join(got, nil), bytes.Join(b.want, nil)) {
		t.Errorf("after damage to %s, it has %d receipts to hand in: %v", what, len(got), err)
	}
}

func TestATillKeepsItsReceiptsThoughTheHeadOfEveryPageOfItsTableIsDamaged(t *testing.T) {
	till := newBusyTill(t)
	till.outlasts(t, "every page", func(table []byte) {
		for page := 0; page < len(table); page += os.Getpagesize() {
			table[page] ^= 0xff
		}
	})
	require.Contains(t, fixture.Must(till.Notices()), device.Notice{Kind: device.ListUnreadable})
}

func TestATillKeepsItsReceiptsThoughAnyPageOfItsTableIsWiped(t *testing.T) {
	till := newBusyTill(t)
	for page := 0; page < len(till.table); page += os.Getpagesize() {
		till.outlasts(t, fmt.Sprint("the page at ", page), func(table []byte) { clear(table[page:][:os.Getpagesize()]) })
	}
}
