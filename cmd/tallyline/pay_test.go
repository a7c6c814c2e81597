package main

import (
	"context"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
)

// overtaken is a storage at which another process takes a turn, after the first write.
type overtaken struct {
	device.Home
	wrote bool
	other func()
}

func (s *overtaken) Append(record []byte) error {
	s.wrote = true
	return s.Home.Append(record)
}

func (s *overtaken) Lock() ([][]byte, bool, error) {
	if other := s.other; s.wrote && other != nil {
		s.other = nil
		other()
	}
	return s.Home.Lock()
}

// The command itself reaches no node, since these have no addresses.
func TestAPaymentWhoseFetchTimesOutIsMadeFromAnotherSyncUnlessItWasInterrupted(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		c, key, dir := ledgertest.New(t), ledgertest.NewKey(), t.TempDir()
		account, id := c.Open(100_00, key)
		shop, _ := c.Open(0, ledgertest.NewKey())
		config := device.Config{Roster: c.Founding, Now: c.Now, Light: true}
		syncing := fixture.Must(device.Create(folder.Open(dir), config, device.Identity{Key: key, Account: account, Device: id}))
		online := client.New(c.Founding, clienttest.Nodes{Committee: c}, client.Options{})
		fixture.Must(online.Sync(t.Context(), syncing, 1_00))

		ctx, interrupt := context.WithCancel(t.Context())
		paying := fixture.Must(device.Open(&overtaken{Home: folder.Open(dir), other: func() {
			if fixture.Must(online.Sync(t.Context(), syncing, 100_00)); interrupted {
				interrupt()
			}
		}}, config))
		cmd := new(cobra.Command)
		cmd.Flags().String("device", "", "")
		cmd.SetContext(ctx)
		p := &payer{cmd: cmd, fetch: true, timeout: cli.Duration(time.Millisecond)}
		_, err := p.save(paying, device.Name{Text: "eggs"}, func() (member.Draft, error) {
			return member.Draft{Bill: device.Bill{To: shop, Amount: 50_00}}, nil
		})
		interrupt()
		require.Equal(t, interrupted, err != nil, "%v", err)
		require.Equal(t, interrupted, len(fixture.Must(paying.Payments())) == 0)
	}
}
