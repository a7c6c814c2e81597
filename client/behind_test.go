package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Two liars and two nodes that are behind deny an enrolment, and the rest are out of reach.
func TestFourNodesThatDenyADeviceOnlyMakeItAndItsPayeeWait(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop, payer := n.newMember(0), n.newMember(1000)
		fixture.Must(shop.Receive(payer.pay(shop, 30)))
		n.set(manner{idle: true}, 0, 1, 2, 3)
		n.set(dead, 4, 5, 6)
		denying := scripted{network: n, submit: func(node protocol.Node, _ []byte, honest func() (Reply, error)) (Reply, error) {
			if n.Founding.Committee().Index(node.Key) < 4 {
				return Reply{}, protocol.UnknownDevice.Err()
			}
			return honest()
		}}
		_, err := denying.client().Sync(n.soon(), payer.Device, 0)
		fixture.WantCode(t, err, protocol.Unavailable)
		require.NotContains(t, err.Error(), protocol.UnknownDevice.Err().Error())
		settled, err := denying.client().Exchange(n.soon(), shop.Device, Plan{Why: Urgent, ReceiptsOnly: true})
		fixture.WantCode(t, err, protocol.Unavailable)
		require.Empty(t, settled.Refused)

		n.set(manner{}, all...)
		require.Len(t, shop.settle(true).Paid, 1)
	})
}

// Two liars and one node that is behind show a height from before the enrolment. The others answer after six seconds.
func TestANewDeviceIsNotToldThatItIsUnknownFromAnOldHeight(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		key := ledgertest.NewKey()
		account, _ := n.Open(1000)
		old := n.Latest()
		n.Order(NewDevice{Name: "phone"}.Action(account, protocol.PublicKeyOf(key)))
		n.set(manner{delay: 6 * time.Second}, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		err := n.client().Join(n.soon(), n.newDevice(device.Identity{Key: key}).Device, account)
		if err != nil {
			t.Errorf("a device that was added is told %s", protocol.CodeOf(err))
		}
	})
}

// The nodes that show a height from before the account was opened are the only ones to show any, at first.
func TestAMemberIsNotToldThatItsAccountIsUnknownFromAnOldHeight(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.Open(0)
		old, key := n.Latest(), ledgertest.NewKey()
		account, _ := n.Open(1000, key)
		n.set(manner{status: &old}, all...)
		fixture.WantCode(t, n.client().Join(n.soon(), n.newDevice(device.Identity{Key: key}).Device, account), protocol.Unavailable)
		fixture.WantCode(t, errOf(n.client().Reader(key).Account(n.soon(), account)), protocol.Unavailable)

		n.set(manner{delay: 6 * time.Second}, 3, 4, 5, 6)
		require.NoError(t, errOf(n.client().Reader(key).Account(n.soon(), account)))
	})
}

// No node takes over six seconds to answer, and the command line allows thirty for each wait.
func TestANewAccountsDeviceJoinsWithinTheUsualTimeoutThoughThreeNodesShowAnOldHeight(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.Open(0)
		old, key := n.Latest(), ledgertest.NewKey()
		account, _ := n.Open(1000, key)
		n.set(manner{delay: 6 * time.Second}, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		ctx, cancel := Patiently(t.Context(), 30*time.Second)
		defer cancel()
		if err := n.client().Join(ctx, n.newDevice(device.Identity{Key: key}).Device, account); err != nil {
			t.Errorf("though every node answers, joining ends as %s", protocol.CodeOf(err))
		}
	})
}

// Two liars and one node that is behind show a certificate that is five minutes old. The others answer after six seconds.
func TestAReadWaitsForSlowNodesIfTheQuickOnesShowAnOldTime(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		key := ledgertest.NewKey()
		account, _ := n.Open(1000, key)
		old := n.Latest()
		n.Pass(5 * time.Minute)
		n.Heartbeat()
		n.set(manner{delay: 6 * time.Second}, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		if _, err := n.client().Reader(key).Account(n.soon(), account); err != nil {
			t.Errorf("a member's read is refused as %s", protocol.CodeOf(err))
		}
	})
}

// dripping is a network whose first three nodes answer at once, and show the next of some old certificates each time.
type dripping struct {
	*network
	old   []protocol.Certificate
	shown *atomic.Int64
}

func (d dripping) Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error) {
	if d.Founding.Committee().Index(node.Key) > 2 {
		return d.network.Status(ctx, node, epoch)
	}
	return Status{Certificate: d.old[min(int(d.shown.Add(1)), len(d.old))-1].Encode()}, nil
}

func TestNodesThatShowOneOldHeightAfterAnotherCostAReadOnlyTime(t *testing.T) {
	for _, delay := range []time.Duration{6 * time.Second, 9 * time.Second, 14 * time.Second} {
		for _, age := range []time.Duration{0, 5 * time.Minute} {
			simulate(t, func(t *testing.T, n *network) {
				var old []protocol.Certificate
				for range 40 {
					n.Heartbeat()
					old = append(old, n.Latest())
				}
				n.Pass(age)
				key := ledgertest.NewKey()
				account, _ := n.Open(1000, key)
				n.set(manner{delay: delay}, 3, 4, 5, 6)
				d := n.newDevice(device.Identity{Key: key}).Device
				for name, read := range map[string]func(context.Context, *Client) error{
					"joining": func(ctx context.Context, c *Client) error { return c.Join(ctx, d, account) },
					"a steward": func(ctx context.Context, c *Client) error {
						return errOf(c.Reader(n.Stewards[0]).Account(ctx, account))
					},
					"a named height": func(ctx context.Context, c *Client) error {
						return errOf(c.Reader(key).Read(ctx, protocol.Query{Kind: protocol.QueryAccount, Account: account, Height: n.Height()}))
					},
				} {
					began := time.Now()
					ctx, cancel := Patiently(t.Context(), 30*time.Second)
					err := read(ctx, New(n.Founding, dripping{n, old, new(atomic.Int64)}, Options{Random: n.random}))
					cancel()
					require.NoError(t, err, "%s, with a delay of %s and an age of %s", name, delay, age)
					require.Less(t, time.Since(began), 90*time.Second, name)
				}
			})
		}
	}
}

// The height that the three show is further back than nodes can answer.
func TestATillSettlesThoughTheQuickNodesShowAHeightThatIsTooFarBack(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		shop, payer := n.newMember(0), n.newMember(1000)
		fixture.Must(shop.Receive(payer.pay(shop, 30)))
		n.Heartbeat()
		old := n.Latest()
		n.Heartbeat()
		n.set(manner{delay: 6 * time.Second}, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		settled, err := New(n.Founding, forgetful{n, old.Outcome.Height}, Options{Random: n.random}).Exchange(n.soon(), shop.Device, Plan{Why: Urgent, ReceiptsOnly: true})
		require.NoError(t, err)
		require.Len(t, settled.Paid, 1)
	})
}

// forgetful is a network that can no longer answer at a height, or below it.
type forgetful struct {
	*network
	height uint64
}

func (f forgetful) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	if fixture.Must(protocol.VerifyQuery(f.Founding.Ledger, query)).Height <= f.height {
		return nil, protocol.StaleHeight.Err()
	}
	return f.network.Read(ctx, node, query)
}

// An order lasts for a day from the time that dates it, and a steward's wish for a change of committee for five minutes.
func TestAnOrderIsNotDatedByAnOldTimeThatTheQuickNodesShow(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		account, _ := n.Open(0)
		old := n.Latest()
		n.Pass(25 * time.Hour)
		n.Heartbeat()
		now := n.Latest().Outcome.Time
		time.Sleep(time.Until(now.Std()))
		n.set(manner{delay: 6 * time.Second}, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		_, err := n.client().Order(n.soon(), protocol.Action{Kind: protocol.SetLimit, Account: account, Amount: 7}, n.Stewards...)
		if err != nil {
			t.Errorf("a new order is refused as %s", protocol.CodeOf(err))
		}

		refusing := scripted{network: n, submit: func(_ protocol.Node, command []byte, _ func() (Reply, error)) (Reply, error) {
			if !fixture.Must(protocol.DecodeCommand(n.Founding.Ledger, command)).Order.Wanted(n.Founding.Committee(), now) {
				return Reply{}, protocol.NotAllowed.Err()
			}
			return Reply{}, protocol.Malformed.Err() // which ends the test
		}}
		change := protocol.NewOrder(protocol.Action{Kind: protocol.ChangeCommittee, Committee: fixture.Committee(1, 4)}, now.Add(OrderLife))
		for _, key := range n.Stewards {
			change.Sign(n.Founding.Ledger, key)
		}
		require.NoError(t, change.Check(n.Founding.Ledger))
		fixture.WantCode(t, errOf(refusing.client().SubmitOrder(n.soon(), change, n.Stewards[0])), protocol.Malformed)
	})
}

// Blocks keep coming, and every one is called stale.
func TestAReadThatIsAlwaysSentOnEnds(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		defer time.Sleep(time.Minute) // for calls that were hung up on
		var mu sync.Mutex
		c := scripted{network: n, read: func(*protocol.Query) (*protocol.View, error) {
			time.Sleep(time.Second)
			mu.Lock()
			defer mu.Unlock()
			n.Heartbeat()
			return nil, protocol.StaleHeight.Err()
		}}.client()
		ctx, cancel := Patiently(t.Context(), 30*time.Second)
		defer cancel()
		fixture.WantCode(t, errOf(c.Reader(n.Stewards[0]).Overview(ctx)), protocol.Unavailable)
	})
}

func TestAStewardIsNotToldThatANewAccountIsUnknownFromAnOldHeight(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.Open(0)
		old := n.Latest()
		account, _ := n.Open(1000)
		n.set(manner{delay: 6 * time.Second}, all...)
		n.set(manner{status: &old}, 0, 1, 2)
		read := func(account protocol.AccountID) error {
			return errOf(n.client().Reader(n.Stewards[0]).Account(n.soon(), account))
		}
		require.NoError(t, read(account))
		fixture.WantCode(t, read(account+1), protocol.UnknownAccount)
		n.set(manner{}, 3, 4, 5, 6)
		require.NoError(t, read(account))
	})
}

// Three honest nodes have not had the certificate of a handover, and two liars keep it from them. They are all that the till can reach.
func TestNodesThatHaveMissedAHandoverCannotHaveARealReceiptRefused(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		behind := newNetwork(t)
		behind.simulated = true
		behind.set(dead, 5, 6)
		shop := behind.newMember(0)
		n.Open(0, shop.Identity().Key)
		n.HandOver()
		n.Pass(2 * ledgertest.Lifetime) // so that receipts no longer carry the handover
		receipt := n.newMember(1000).pay(shop, 30)
		fixture.WantCode(t, fixture.Must(shop.Receive(receipt)).Doubt(), protocol.UnknownCommittee)

		// Having signed the handover, they confirm nothing more.
		retired := scripted{network: behind, submit: func(_ protocol.Node, _ []byte, honest func() (Reply, error)) (Reply, error) {
			if _, err := honest(); err != nil {
				return Reply{}, err
			}
			return Reply{}, protocol.Unavailable.Err()
		}}
		fixture.WantCode(t, retired.client().Retire(behind.soon(), shop.Device), protocol.Unavailable)
		if len(fixture.Must(shop.Unsettled())) == 0 {
			t.Errorf("the till has given up a real receipt: %v", fixture.Must(shop.Notices()))
		}
		require.Len(t, fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Why: Urgent, ReceiptsOnly: true})).Paid, 1)
	})
}

// A device that was added after a handover can reach five old nodes: two liars, two that have missed the handover, and one that signed it.
// That one has gone on to the next committee, but is cut off from it, and slow to say how far it has got.
func TestNodesThatHaveMissedAHandoverCannotTellANewDeviceThatItWasNotAdded(t *testing.T) {
	for _, delay := range []time.Duration{6 * time.Second, time.Hour} {
		simulate(t, func(t *testing.T, n *network) {
			behind, key := newNetwork(t), ledgertest.NewKey()
			behind.simulated = true
			behind.set(dead, 5, 6)
			behind.Open(0)
			account, _ := n.Open(0)
			n.HandOver()
			n.Order(NewDevice{Name: "phone"}.Action(account, protocol.PublicKeyOf(key)))
			c := New(n.Founding, movedOn{behind, n, delay}, Options{Random: n.random})
			err := c.Join(behind.soon(), behind.newDevice(device.Identity{Key: key}).Device, account)
			if code := protocol.CodeOf(err); code != protocol.Unavailable {
				t.Errorf("a device that was added is told %s", code)
			}
		})
	}
}

// movedOn is a network whose first node knows the handovers of another, and tells of them late.
type movedOn struct {
	*network
	next  *network
	delay time.Duration
}

func (m movedOn) Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error) {
	if m.Founding.Committee().Index(node.Key) != 0 {
		return m.network.Status(ctx, node, epoch)
	}
	delay, cancel := context.WithTimeout(ctx, m.delay)
	defer cancel()
	if <-delay.Done(); ctx.Err() != nil {
		return Status{}, ctx.Err()
	}
	return Status{Certificate: new(m.Latest()).Encode(), Handovers: [][]byte{m.next.Roster().HandoversSince(0)[0].Encode()}}, nil
}

func TestAForgedReceiptIsGivenUpByADeviceThatIsRetiredOrLost(t *testing.T) {
	for _, lost := range []bool{false, true} {
		simulate(t, func(t *testing.T, n *network) {
			shop := n.newMember(0)
			for range 3 {
				forged, key := fixture.Must(device.ParseReceipt(n.newMember(1000).pay(shop, 30))), ledgertest.NewKey()
				forged.Grant.Outcome.Epoch, forged.Payment.Epoch = 1, 1
				forged.Grant.Result.Standing.Key = protocol.PublicKeyOf(key)
				forged.Grant.Outcome.Results = forged.Grant.Path.Root(forged.Grant.Result.Leaf())
				forged.Payment.Sign(n.Founding.Ledger, key)
				fixture.WantCode(t, fixture.Must(shop.Receive(device.FormatReceipt(forged))).Doubt(), protocol.UnknownCommittee)
			}
			if id := shop.Identity(); lost {
				n.Order(protocol.Action{Kind: protocol.ReportLost, Account: id.Account, Device: id.Device})
				require.Equal(t, protocol.Lost, shop.sync().Stopped)
			}
			n.set(manner{delay: 50 * time.Millisecond}, all...) // so that the hand-ins overlap
			require.NoError(t, n.client().Retire(n.soon(), shop.Device))
			kept := fixture.Must(shop.Receipts())
			require.Len(t, kept, 3)
			for _, r := range kept {
				require.Equal(t, device.Refused, r.Progress)
				require.Equal(t, protocol.UnknownDevice, r.Why)
			}
		})
	}
}

// To a till that has missed a handover, a real receipt looks forged, so the till's report goes first.
func TestAReportThatIsRefusedCostsNoRealReceipt(t *testing.T) {
	for _, code := range []protocol.Code{protocol.Busy, protocol.UnknownDevice, protocol.Malformed} {
		t.Run(string(code), func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				behind := newNetwork(t)
				behind.simulated = true
				behind.set(dead, 5, 6)
				shop := behind.newMember(0)
				n.Open(0, shop.Identity().Key)
				n.HandOver()
				n.Pass(2 * ledgertest.Lifetime) // so that receipts no longer carry the handover
				fixture.Must(shop.Receive(n.newMember(1000).pay(shop, 30)))
				require.True(t, fixture.Must(shop.Unsettled())[0].Forged(shop.Roster()))

				retired := scripted{network: behind, submit: func(_ protocol.Node, raw []byte, honest func() (Reply, error)) (Reply, error) {
					if command, err := protocol.DecodeCommand(n.Founding.Ledger, raw); err == nil && command.HandIn != nil {
						return honest()
					}
					return Reply{}, code.Err()
				}}
				_, err := retired.client().Exchange(behind.soon(), shop.Device, Plan{Why: Urgent, ReceiptsOnly: true})
				fixture.WantCode(t, err, protocol.Unavailable)
				require.Len(t, fixture.Must(n.client().Exchange(n.soon(), shop.Device, Plan{Why: Urgent, ReceiptsOnly: true})).Paid, 1)
			})
		})
	}
}

// The ledger goes on, but this reader hears nothing from three nodes. The console allows 20 s for each wait.
func TestALaterPageMovesOnFromAnOldHeightThoughThreeNodesAreSilent(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		account, _ := n.Open(0)
		old := n.Height()
		n.Heartbeat()
		n.set(silent, 4, 5, 6)
		ctx, cancel := Patiently(t.Context(), 20*time.Second)
		defer cancel()
		reader := New(n.Founding, forgetful{n, old}, Options{Random: n.random}).Reader(n.Stewards[0])
		require.NoError(t, errOf(reader.Overview(ctx)))
		require.NoError(t, errOf(collect(reader.Statement(ctx, protocol.Query{Account: account, Height: old}))))
	})
}

// The console allows 20 s for each wait. Its clock is an hour ahead, and it hears nothing from three nodes.
func TestAChangeOfCommitteeIsSentThoughDatingItTakesAWholeTimeout(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		defer time.Sleep(time.Minute) // for calls that were hung up on
		n.Heartbeat()
		now := n.Latest().Outcome.Time
		time.Sleep(time.Until(now.Std()) + time.Hour)
		n.set(silent, 4, 5, 6)
		change := protocol.NewOrder(protocol.Action{Kind: protocol.ChangeCommittee, Committee: fixture.Committee(1, 4)}, now.Add(OrderLife))
		for _, key := range n.Stewards {
			change.Sign(n.Founding.Ledger, key)
		}
		c := scripted{network: n, submit: func(protocol.Node, []byte, func() (Reply, error)) (Reply, error) {
			time.Sleep(time.Second)
			return Reply{}, protocol.Malformed.Err() // which ends the test
		}}.client()
		ctx, cancel := Patiently(t.Context(), 20*time.Second)
		defer cancel()
		fixture.WantCode(t, errOf(c.SubmitOrder(ctx, change, n.Stewards[0])), protocol.Malformed)
	})
}
