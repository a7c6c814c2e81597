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

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// tillWithATable makes a folder whose table has an old part of a bill, and returns a receipt for part of a new one.
func tillWithATable(t *testing.T) (dir, receipt string) {
	c, dir := ledgertest.New(t), t.TempDir()
	nodes := client.New(c.Roster(), clienttest.Nodes{Committee: c}, client.Options{})
	open := func(storage device.Home) *device.Device {
		id := device.Identity{Key: ledgertest.NewKey()}
		id.Account, id.Device = c.Open(100_00, id.Key)
		return fixture.Must(device.Create(storage, device.Config{Roster: c.Roster(), Now: c.Now, Light: true, Window: 10}, id))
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
	require.Len(t, fixture.Must(nodes.Exchange(t.Context(), till, client.Plan{Why: client.Urgent, ReceiptsOnly: true})).Paid, 1)
	c.Pass(2 * ledgertest.Lifetime)
	receipt = payHalf()
	require.FileExists(t, filepath.Join(dir, folder.TableName))
	return dir, receipt
}

func TestTheCommandsGoOnAndWarnWhateverHasBecomeOfTheTable(t *testing.T) {
	for name, lose := range map[string]func(table string) error{
		"whole":     nil,
		"gone":      os.RemoveAll,
		"emptied":   func(table string) error { return os.Truncate(table, 0) },
		"cut short": func(table string) error { return os.Truncate(table, 20) },
		"no file":   func(table string) error { return errors.Join(os.Remove(table), os.Mkdir(table, 0o700)) },
		"rubbish":   func(table string) error { return os.WriteFile(table, bytes.Repeat([]byte("rubbish"), 10_000), 0o600) },
	} {
		for _, twinGone := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				dir, receipt := tillWithATable(t)
				if lose != nil {
					require.NoError(t, lose(filepath.Join(dir, folder.TableName)))
				}
				if twinGone {
					require.NoError(t, os.Remove(filepath.Join(dir, folder.TwinName)))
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
					require.Equal(t, lose != nil && twinGone, strings.Contains(text, `"unreadable"`), text)
				}
				text := run(paymentsCommand())
				require.Equal(t, lose != nil && twinGone, strings.Contains(text, "Warning: this device's files `sales.db` and `sales.twin`"), text)
			})
		}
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
	dir, _ := tillWithATable(t)
	out := &breakingOutput{log: filepath.Join(dir, "log")}
	require.Equal(t, cli.ExitFailed, cli.Execute(t.Context(), noticesCommand(), []string{"--device", dir, "--json"}, out, new(bytes.Buffer)))
	require.True(t, json.Valid(out.printed.Bytes()), out.printed.String())
}

func TestTheNoticeOfAnUndoneCapAllowsThatTheMemberRaisedIt(t *testing.T) {
	var said strings.Builder
	notices{Notices: []device.Notice{{Kind: device.OrderUndone, Why: protocol.Code(protocol.CapDevice)}}}.print(&said)
	require.Contains(t, said.String(), "has lost records, and a device can pay more than its earlier cap. Unless you have raised that since, cap it again.")
}
