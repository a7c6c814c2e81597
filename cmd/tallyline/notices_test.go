package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// tillWithAShelf makes a folder whose shelf has an old part of a bill, and returns a receipt for part of a new one.
func tillWithAShelf(t *testing.T) (dir, receipt string) {
	c, dir := ledgertest.New(t), t.TempDir()
	nodes := client.New(c.Roster(), clienttest.Nodes{Committee: c}, client.Options{})
	open := func(storage device.Storage) *device.Device {
		id := device.Identity{Key: ledgertest.NewKey()}
		id.Account, id.Device = c.Open(100_00, id.Key)
		return fixture.Must(device.Create(storage, device.Config{Roster: c.Roster(), Now: c.Now, Light: true}, id))
	}
	till, payer := open(folder.Open(dir)), open(new(device.Memory))
	require.NoError(t, os.WriteFile(filepath.Join(dir, charterName), fixture.Must(json.Marshal(c.Roster().Charter)), 0o600))
	payHalf := func() string {
		for _, d := range []*device.Device{till, payer, till} {
			fixture.Must(nodes.Sync(t.Context(), d, 10_00))
		}
		bill := fixture.Must(device.ParseInvoice(c.Roster().Ledger, fixture.Must(till.Invoice(10_00))))
		bill.Amount /= 2
		return fixture.Must(payer.Pay(bill)).Receipt
	}
	fixture.Must(till.Receive(payHalf()))
	require.Len(t, fixture.Must(nodes.Settle(t.Context(), till, true)).Paid, 1)
	c.Pass(2 * ledgertest.Lifetime)
	receipt = payHalf()
	require.FileExists(t, filepath.Join(dir, "shelf", "bills", "log"))
	return dir, receipt
}

func TestTheCommandsGoOnAndWarnWhateverHasBecomeOfTheShelf(t *testing.T) {
	for name, lose := range map[string]func(shelf string) error{
		"whole":     nil,
		"gone":      os.RemoveAll,
		"emptied":   func(shelf string) error { return os.Truncate(filepath.Join(shelf, "bills", "log"), 0) },
		"cut short": func(shelf string) error { return os.Truncate(filepath.Join(shelf, "bills", "log"), 20) },
		"no folder": func(shelf string) error { return errors.Join(os.RemoveAll(shelf), os.WriteFile(shelf, nil, 0o600)) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, receipt := tillWithAShelf(t)
			if lose != nil {
				require.NoError(t, lose(filepath.Join(dir, "shelf")))
			}
			run := func(cmd *cobra.Command, args ...string) string {
				var out bytes.Buffer
				cmd.Flags().Bool("json", false, "")
				cmd.SetArgs(append(args, "--device", dir))
				cmd.SetOut(&out)
				cmd.SetErr(&out)
				require.NoError(t, cmd.Execute())
				return out.String()
			}
			received := run(receiveCommand(), "--json", receipt)
			require.Contains(t, received, `"due"`)
			for _, text := range []string{received, run(paymentsCommand(), "--json")} {
				require.Equal(t, lose != nil, strings.Contains(text, `"unreadable"`), text)
			}
			text := run(paymentsCommand())
			require.Equal(t, lose != nil, strings.Contains(text, "Warning: some of the folder `shelf`"), text)
		})
	}
}

// A breakingOutput takes a device's log away as soon as anything is printed.
type breakingOutput struct {
	printed bytes.Buffer
	log     string
}

func (o *breakingOutput) Write(b []byte) (int, error) {
	_ = os.Truncate(o.log, 0)
	return o.printed.Write(b)
}

func TestNoticesPrintsOneObjectThoughItCannotForgetThem(t *testing.T) {
	dir, _ := tillWithAShelf(t)
	out := &breakingOutput{log: filepath.Join(dir, "log")}
	require.Equal(t, cli.ExitFailed, cli.Execute(t.Context(), noticesCommand(), []string{"--device", dir, "--json"}, out, new(bytes.Buffer)))
	require.True(t, json.Valid(out.printed.Bytes()), out.printed.String())
}
