package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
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
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// A failingDisk fails one write, or all from then on.
type failingDisk struct {
	device.Home
	failAt int // counts down
	failure
	reopen device.Home // After a failure a real handle reads all afresh.
	dir    string
}

type failure struct {
	unsure  bool // the disk says that the write may have taken effect
	counts  bool // and it has
	lasting bool
}

func (d *failingDisk) Lock() ([][]byte, bool, error) {
	if d.lasting && d.failAt <= 0 {
		return nil, false, errors.New("input/output error")
	}
	d.Home, d.reopen = cmp.Or(d.reopen, d.Home), nil
	return d.Home.Lock()
}

func (d *failingDisk) write(do func([]byte) error, record []byte) error {
	if d.failAt--; d.failAt != 0 {
		return do(record)
	}
	if d.reopen = folder.Open(d.dir); !d.unsure {
		return errors.New("input/output error")
	}
	err := error(protocol.Errorf(folder.MaybeSaved, "run the same command again"))
	if d.counts {
		err = errors.Join(err, do(record))
	}
	return err
}

func (d *failingDisk) Append(record []byte) error  { return d.write(d.Home.Append, record) }
func (d *failingDisk) Replace(record []byte) error { return d.write(d.Home.Replace, record) }

func TestAPaymentThatIsRepeatedUntilItSucceedsIsMadeOnceWhicheverWriteFails(t *testing.T) {
	for _, how := range []failure{{}, {lasting: true}, {unsure: true}, {unsure: true, counts: true}, {true, true, true}} {
		for failAt := 1; ; failAt++ {
			c, key, dir := ledgertest.New(t), ledgertest.NewKey(), t.TempDir()
			account, id := c.Open(100_00, key)
			shop, _ := c.Open(0, ledgertest.NewKey())
			config := device.Config{Roster: c.Founding, Now: c.Now, Light: true}
			d := fixture.Must(device.Create(folder.Open(dir), config, device.Identity{Key: key, Account: account, Device: id}))
			fixture.Must(client.New(c.Founding, clienttest.Nodes{Committee: c}, client.Options{}).Sync(t.Context(), d, 10_00))

			var disk *failingDisk
			var stdout, stderr strings.Builder
			pay := func(failAt int) int {
				disk = &failingDisk{Home: folder.Open(dir), dir: dir, failAt: math.MaxInt, failure: how}
				d := fixture.Must(device.Open(disk, config))
				disk.failAt = failAt
				cmd := &cobra.Command{Use: "pay", RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
					p := &payer{cmd: cmd, show: new(qrOptions)}
					return p.pay(d, nil, nil, func() (member.Draft, error) { return member.Draft{Bill: device.Bill{To: shop, Amount: 1_00}}, nil })
				})}
				cmd.Flags().String("device", dir, "")
				stdout.Reset()
				stderr.Reset()
				return cli.Execute(t.Context(), cmd, []string{"--json"}, &stdout, &stderr)
			}
			status, which := pay(failAt), fmt.Sprintf("write %d failed, %+v", failAt, how)
			if disk.failAt > 0 {
				require.Greater(t, failAt, 2, "both the payment and the end of its answer must have been tried")
				break
			}
			warned := stderr.String()
			if status != cli.ExitDone {
				require.Equal(t, cli.ExitDone, pay(math.MaxInt), "%s: %s", which, &stdout)
			}
			require.Len(t, fixture.Must(d.Payments()), 1, which)
			if status == cli.ExitDone && how.lasting {
				require.Contains(t, warned, "the disk failed", which)
			}
			if status == cli.ExitDone {
				require.NotContains(t, warned, "run the same command again", which)
			}
			require.Equal(t, cli.ExitDone, pay(math.MaxInt), "%s: %s", which, &stdout)
			require.Len(t, fixture.Must(d.Payments()), 2, "%s: after a success, an equal payment is a new one", which)
		}
	}
}
