package client_test

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A fuse blows at one step, counting from 1.
type fuse struct{ left atomic.Int64 }

func (f *fuse) step() bool  { return f.left.Add(-1) == 0 }
func (f *fuse) blown() bool { return f.left.Load() <= 0 }

var errDisk = errors.New("the disk has failed")

// A failing storage fails one operation.
type failing struct {
	*device.Memory
	*fuse
}

func (f failing) Lock() ([][]byte, bool, error) {
	if f.step() {
		return nil, false, errDisk
	}
	return f.Memory.Lock()
}

// busyShop returns a device that keeps a receipt for 50, must give some of its grant back,
// and has made a payment of 1 that may have bounced.
func busyShop(n *network, f *fuse) member {
	shop, payer := n.newMember(1000), n.newMember(50)
	fixture.Must(shop.Receive(payer.pay(shop, 50)))
	fixture.Must(shop.Spend(device.Bill{To: payer.account() + 1, Amount: 1}))
	n.Open(0)
	shop.rank(protocol.CapDevice, 300)
	config := n.config()
	config.Recent = 10
	shop.Device = fixture.Must(device.Open(failing{shop.memory.Clone(), f}, config))
	fixture.Must(shop.Adopt(n.Confirm(fixture.Must(shop.Report()).Command)))
	return shop
}

var workflows = map[string]func(context.Context, *Client, *device.Device) error{
	"reconnect": func(ctx context.Context, c *Client, d *device.Device) error {
		refilled := false
		r, err := c.Exchange(ctx, d, Plan{Why: Urgent, Lines: 5, Refilled: func(Synced) { refilled = true }})
		if refilled && err != errDisk && r.Synced.Device == 0 {
			return errors.New("it has dropped what it had learnt")
		}
		return err
	},
	"settle": func(ctx context.Context, c *Client, d *device.Device) error {
		return errOf(c.Exchange(ctx, d, Plan{Why: Urgent, ReceiptsOnly: true}))
	},
	"fetch": func(ctx context.Context, c *Client, d *device.Device) error {
		_, err := c.Fetch(ctx, d, 5000)
		return cmp.Or(err, errOf(c.Exchange(ctx, d, Plan{ReceiptsOnly: true})))
	},
	"retire": func(ctx context.Context, c *Client, d *device.Device) error { return c.Retire(ctx, d) },
}

func TestLong_AWorkflowThatFailsAtAnyStepSaysSoAndCanBeRepeated(t *testing.T) {
	for name, workflow := range workflows {
		for _, cause := range []error{errDisk, context.Canceled} {
			for step, reached := int64(1), true; reached; step++ {
				n := &network{Committee: ledgertest.Found(ledgertest.Options{Nodes: 1}), t: t, manners: map[int]manner{}, rng: newRandom()}
				var disk, signal fuse
				shop := busyShop(n, &disk)
				ctx, cut := context.WithCancel(n.soon())
				c := New(n.Founding, clienttest.Nodes{Committee: n.Committee, Link: func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
					if signal.step() {
						cut()
					} else {
						deliver()
					}
					return ctx.Err()
				}}, Options{})
				f := map[error]*fuse{errDisk: &disk, context.Canceled: &signal}[cause]
				f.left.Store(step)
				err := workflow(ctx, c, shop.Device)
				if reached = f.blown(); reached {
					require.ErrorIs(t, err, cause, "%s, at step %d", name, step)
				} else {
					require.NoError(t, err, name)
				}
				f.left.Store(0)
				require.True(t, fixture.Must(shop.Status()).Stopped != protocol.Lost || n.Account(shop.account()).Devices[0].Lost, "it stopped, but kept its place")
				require.NoError(t, workflow(n.soon(), n.client(), shop.Device), "%s, after step %d", name, step)
				shop.expectBalance(49)
				require.Empty(t, fixture.Must(shop.Unsettled()))
				require.Empty(t, fixture.Must(shop.Unsure()))
				cut()
			}
		}
	}
}

func TestAMemberWhoLosesSignalWhileGivingAGrantBackIsToldWhetherTheDeviceStillPays(t *testing.T) {
	told := map[bool]int{}
	for _, delivered := range []bool{false, true} {
		for step := int64(1); ; step++ {
			n := &network{Committee: ledgertest.Found(ledgertest.Options{Nodes: 1}), t: t, manners: map[int]manner{}, rng: newRandom()}
			phone, signal := n.newMember(1000), new(fuse)
			signal.left.Store(step)
			ctx, cut := context.WithCancel(n.soon())
			_, err := New(n.Founding, clienttest.Nodes{Committee: n.Committee, Link: func(_ context.Context, _ protocol.Node, _ []byte, deliver func()) error {
				if !signal.step() || delivered {
					deliver()
				}
				if signal.blown() {
					cut()
				}
				return ctx.Err()
			}}, Options{}).GiveBack(ctx, phone.Device)
			if cut(); err == nil {
				break
			}
			remaining := fixture.Must(phone.backup().Status()).Remaining
			require.ErrorContains(t, err, map[bool]string{true: "can still pay", false: "has stopped paying"}[remaining > 0])
			require.LessOrEqual(t, remaining, n.Account(phone.account()).Escrow)
			told[remaining > 0]++
			fixture.Must(n.client().GiveBack(n.soon(), phone.Device))
			require.Zero(t, n.Account(phone.account()).Escrow)
		}
	}
	require.Len(t, told, 2)
}
