package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// simulate runs a test on a clock that jumps whenever everything waits, so that
// the waits that it asserts are exact and take no time.
func simulate(t *testing.T, test func(t *testing.T, n *network)) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.simulated = true
		test(t, n)
	})
}

var all = []int{0, 1, 2, 3, 4, 5, 6}

func TestAHealthySyncIsOneRequestToOneNode(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		n.set(manner{delay: 300 * time.Millisecond}, all...)
		payer.pay(payer, 1)
		payer.sync()
		if calls, _ := n.count(); calls != 1 {
			t.Fatalf("%d calls", calls)
		}
	})
}

func TestTwoBadNodesCostLittleTimeAndNeverAWrongAnswer(t *testing.T) {
	var earlier protocol.Confirmation
	for name, c := range map[string]struct {
		manner
		longest time.Duration
	}{
		"dead":            {dead, 0},
		"silent":          {silent, 1100 * time.Millisecond},
		"falsely busy":    {manner{err: &protocol.Error{Code: protocol.Busy, RetryAfter: time.Hour}}, 0},
		"falsely refusal": {refusing(protocol.BadSignature), 0},
		"larger grant":    {manner{confirm: func(f *protocol.Confirmation) { f.Result.Standing.Allowance *= 2 }}, 0},
		"too few votes":   {manner{confirm: func(f *protocol.Confirmation) { f.Votes = f.Votes[1:] }}, 0},
		"an old answer":   {manner{confirm: func(f *protocol.Confirmation) { *f = earlier }}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				payer, shop := n.newMember(1000), n.newMember(0)
				earlier = *n.Confirm(fixture.Must(payer.Ask(0)).Command)
				n.set(c.manner, 2, 5)
				most := 0
				for i := range 60 {
					payer.pay(shop, 1)
					start, synced := time.Now(), payer.sync()
					if took := time.Since(start); took > c.longest || synced.Confirmed != uint64(i+1) || synced.Remaining != protocol.Amount(999-i) {
						t.Fatalf("%+v after %v", synced, took)
					}
					calls, _ := n.count()
					most = max(most, calls)
				}
				if most != 3 {
					t.Fatalf("the unluckiest sync made %d calls; want one for each bad node, and one more", most)
				}
			})
		})
	}
}

func TestALongLivedClientStopsAskingADeadNodeFirst(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, c := n.newMember(1000), n.client()
		n.set(dead, 0, 1)
		for range 50 {
			fixture.Must(c.Sync(n.soon(), payer.Device, 0))
		}
		if calls, _ := n.count(); calls > 52 {
			t.Fatalf("%d calls", calls)
		}
	})
}

func TestALongLivedClientStopsAskingASilentNodeFirst(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, c, start := n.newMember(1000), n.client(), time.Now()
		n.set(silent, 0, 1)
		for range 50 {
			fixture.Must(c.Sync(n.soon(), payer.Device, 0))
		}
		if took := time.Since(start); took > 1100*time.Millisecond {
			t.Fatalf("waited %v in all", took)
		}
	})
}

func TestALongUploadIsGivenTimeBeforeItIsSentAgain(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1e9)
		for range protocol.MaxSegmentEntries {
			fixture.Must(payer.Spend(device.Bill{To: 200_000, Amount: 5000}))
		}
		n.set(manner{delay: 1200 * time.Millisecond}, all...) // 10 KB at 100 kbit/s, and three round trips
		payer.sync()
		if calls, _ := n.count(); calls != 1 {
			t.Fatalf("%d uploads", calls)
		}
	})
}

func TestOneNodeInReachIsEnough(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		n.set(dead, all[1:]...)
		n.set(manner{delay: 45 * time.Second}, 0)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		fixture.Must(n.client().Sync(ctx, payer.Device, 0))
	})
}

func TestABusyCommitteeIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		waits := map[time.Duration]bool{}
		for range 10 {
			n.set(manner{err: &protocol.Error{Code: protocol.Busy, RetryAfter: 3 * time.Second}}, all...)
			time.AfterFunc(time.Second, func() { n.set(manner{}, all...) })
			start := time.Now()
			payer.sync()
			if calls, _ := n.count(); calls != 4 || time.Since(start) < 3*time.Second {
				t.Fatalf("%d calls in %v", calls, time.Since(start))
			}
			waits[time.Since(start)] = true
		}
		if len(waits) < 10 {
			t.Fatalf("the crowd came back together: %v", waits)
		}
	})
}

func TestNoCommitteeCanKeepAClientAwayForLong(t *testing.T) {
	for _, absent := range []manner{dead, {err: &protocol.Error{Code: protocol.Busy, RetryAfter: time.Hour}}} {
		simulate(t, func(t *testing.T, n *network) {
			payer, start := n.newMember(1000), time.Now()
			n.set(absent, all...)
			time.AfterFunc(10*time.Minute, func() { n.set(manner{}, all...) })
			fixture.Must(n.client().Sync(t.Context(), payer.Device, 0))
			if calls, _ := n.count(); time.Since(start) > 10*time.Minute+15*time.Second || calls > 2000 {
				t.Fatalf("%d calls in %v", calls, time.Since(start))
			}
		})
	}
}

func TestWithNoQuorumASyncFailsClearlyAndPayingGoesOn(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, shop := n.newMember(1000), n.newMember(0)
		n.set(silent, all...)
		n.set(dead, 0, 1, 2)
		payer.pay(shop, 1)
		time.AfterFunc(time.Second, func() { payer.pay(shop, 2) })
		_, err := n.client().Sync(n.soon(), payer.Device, 0)
		fixture.WantCode(t, err, protocol.Unavailable)
		if calls, _ := n.count(); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "3 of the committee's 7") || calls > 100 {
			t.Fatalf("after %d calls: %v", calls, err)
		}
		n.set(manner{}, all...)
		payer.sync()
		shop.expectBalance(3)
	})
}

func TestARefusalIsBelievedOnlyWhenItMustBeTrue(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		// Two liars, and two honest nodes that have not seen the enrolment yet.
		n.set(refusing(protocol.UnknownDevice), 0, 1, 2, 3)
		n.set(manner{delay: 5 * time.Second}, 4, 5, 6)
		payer.sync()

		n.set(manner{}, all...)
		n.set(refusing(protocol.UnknownDevice), 0, 1)
		stranger := n.newDevice(device.Identity{Key: ledgertest.NewKey(), Account: 1, Device: 1})
		for range 10 {
			if _, err := n.client().Sync(n.soon(), stranger.Device, 0); err == nil || err.Error() != protocol.UnknownDevice.Err().Error() {
				t.Fatalf("a stranger was told: %v", err)
			}
		}
		n.set(dead, 0, 1, 2, 3)
		_, err := n.client().Submit(n.soon(), []byte("rubbish"))
		fixture.WantCode(t, err, protocol.NewerVersion)
	})
}

func TestADeviceFollowsHandoversAndRemembersThem(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer := n.newMember(1000)
		n.HandOver()
		n.HandOver()
		fixture.Must(n.client().Reader(n.Stewards[0]).Account(n.soon(), payer.account()))
		payer.sync()
		n.count()
		payer.backup().sync()
		if calls, _ := n.count(); calls != 1 {
			t.Fatalf("%d calls after a restart", calls)
		}
	})
}

func TestAStalledCommitteeIsNotBuriedInCopies(t *testing.T) {
	for _, stalled := range []manner{silent, refusing(protocol.Unavailable), refusing(protocol.Busy)} {
		simulate(t, func(t *testing.T, n *network) {
			payer := n.newMember(1000)
			n.set(stalled, all...)
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, err := n.client().Sync(ctx, payer.Device, 0)
			if _, uploads := n.count(); err == nil || uploads > 12 || stalled.err == nil && uploads != 3 {
				t.Fatalf("%d uploads, and then: %v", uploads, err)
			}
		})
	}
}

func TestALiarGetsOneFalseHandoverCheckedAndKnownOnesArePassedOver(t *testing.T) {
	for lies, want := range map[bool]uint32{false: 3, true: 1} {
		simulate(t, func(t *testing.T, n *network) {
			for range 3 {
				n.HandOver()
			}
			all := n.Roster().HandoversSince(0)
			handovers, forged := [][]byte{all[0].Encode(), all[1].Encode(), all[2].Encode()}, all[1]
			if forged.Votes = nil; lies {
				handovers = slices.Insert(handovers, 1, forged.Encode())
			}
			c := client.New(fixture.Must(n.Founding.Follow(all[0])), scripted{network: n, submit: func(protocol.Node, []byte, func() (client.Reply, error)) (client.Reply, error) {
				return client.Reply{Handovers: handovers}, protocol.Malformed.Err()
			}}, client.Options{})
			if _, err := c.Submit(n.soon(), nil); err == nil || c.Roster().Epoch() != want {
				t.Fatalf("it knows epoch %d (%v)", c.Roster().Epoch(), err)
			}
		})
	}
}

func TestTheNewestHeightIsAskedOfAQuorumForAsLongAsPatienceLasts(t *testing.T) {
	for name, c := range map[string]struct {
		rest manner
		took time.Duration
	}{
		"the rest are a little slow": {manner{delay: time.Second}, time.Second},
		"the rest are silent":        {silent, 5 * time.Second},
		"the rest are slow":          {manner{delay: 4 * time.Second}, 4 * time.Second},
		"the rest are dead":          {dead, 0},
	} {
		simulate(t, func(t *testing.T, n *network) {
			n.set(c.rest, all[3:]...)
			// The nodes that answer at once are asked first. The link adds 150 ms to the patience.
			asker, start := client.New(n.Founding, n, client.Options{Patience: 1850 * time.Millisecond, Random: func(n int64) int64 { return n - 1 }}), time.Now()
			if fixture.Must(asker.Recent(n.soon())); time.Since(start) != c.took {
				t.Errorf("%s: it took %v", name, time.Since(start))
			}
		})
	}
}
