package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

var fullTail = &protocol.Verified{Raw: make([]byte, 6<<10)}

func roomAt(backlog float64) *Room {
	return newRoom(func() float64 { return backlog }, func() time.Duration { return 0 })
}

// Offer is to a member who has not asked before.
func (r *Room) Offer(asked, open, passedOver int) transport.Room {
	return r.offer(asked, open, passedOver, func(float64) bool { return true })
}

// fill enters hand-ins until one is turned away, and returns the others' ways out.
func fill(t *testing.T, r *Room) (leave []func()) {
	for {
		ctx, cancel := context.WithTimeout(t.Context(), LinePatience)
		out, err := r.enter(ctx, fullTail)
		if cancel(); err != nil {
			require.Equal(t, ErrNoRoom, err)
			return leave
		}
		leave = append(leave, out)
	}
}

func TestHandInsTakeWhatRefillsLeaveButNeverNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle, half, jammed := len(fill(t, roomAt(0))), len(fill(t, roomAt(0.75))), len(fill(t, roomAt(50)))
		require.True(t, idle > half && half > jammed && jammed > 0, "%d, %d and %d", idle, half, jammed)
		require.Positive(t, roomAt(50).Offer(500, 500, 0).Take)
	})
}

func TestAFullRoomSaysSoBeforeTheUploadAndHasRoomAgainAtTheTimeThatItGave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roomAt(0)
		leave := fill(t, r)
		room := r.Offer(500, 500, 0)
		for offers := 0; room.Take > 0; room = r.Offer(500, 500, 0) {
			offers++
			require.Less(t, offers, 100, "it promises room that it does not have")
		}
		require.True(t, time.Second <= room.ComeBack && room.ComeBack <= transport.LongestRushWait, room.ComeBack)
		for _, out := range leave {
			out()
		}
		require.Zero(t, r.held+r.waiting)
		time.Sleep(room.ComeBack)
		require.Positive(t, r.Offer(500, 500, 0).Take)
	})
}

func TestADeviceIsToldHowManyOfItsHandInsWerePassedOverAndIsAskedForNoMore(t *testing.T) {
	room := roomAt(0).Offer(500, 500, 3)
	require.Equal(t, []any{3, 0, true}, []any{room.PassedOver, room.Take, room.ComeBack > 0})
}

func TestTheWindowBindsDevicesThatDoNotListenAndServesThemInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, in := roomAt(50), make(chan int, 100)
		leave := fill(t, r)
		require.LessOrEqual(t, (len(leave)-1)*len(fullTail.Raw), leastWindow)
		for i := range cap(in) {
			go func() {
				if out, err := r.enter(t.Context(), fullTail); err == nil {
					in <- i
					time.Sleep(time.Second)
					out()
				}
			}()
			synctest.Wait()
		}
		require.Empty(t, in)
		leave[0]()
		for i := range cap(in) {
			require.Equal(t, i, <-in)
		}
		time.Sleep(time.Second)
	})
}

func TestAHandInThatIsLargerThanTheWindowStillGetsIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), LinePatience)
		defer cancel()
		_, err := roomAt(50).enter(ctx, &protocol.Verified{Raw: make([]byte, 2*leastWindow)})
		require.NoError(t, err)
	})
}

func TestTheLongerAShortageTheLaterDevicesComeBackAndNotAllAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roomAt(0)
		putOff := func() (median time.Duration) {
			times := make([]time.Duration, 1000)
			for i := range times {
				times[i] = r.Offer(500, 500, 1).ComeBack
			}
			slices.Sort(times)
			require.Greater(t, times[900]-times[100], times[500]/4, "they would come back as a crowd")
			require.LessOrEqual(t, times[500], transport.LongestRushWait)
			return times[500]
		}
		first := putOff()
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			r.Offer(500, 500, 1)
		}
		require.Greater(t, putOff(), 2*first)
		time.Sleep(5 * time.Minute)
		require.InEpsilon(t, first, putOff(), 0.2)
	})
}

func TestAskingForRoomAndBringingNothingKeepsNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roomAt(0)
		for range 1000 {
			require.Positive(t, r.Offer(protocol.MaxUpdateSpends, protocol.MaxUpdateSpends, 0).Take)
		}
	})
}

func TestTheWindowGrowsOnlyWhileItIsUsedAndCommandsAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 150 * time.Millisecond
		r := roomAt(0)
		for range 50 {
			r.steer(usual, 0)
		}
		require.EqualValues(t, firstWindow, r.window)
		for range 25 {
			fill(t, r)
			r.steer(usual, 0)
		}
		require.Greater(t, r.window, 3.0*firstWindow)
		for range 50 {
			r.steer(usual+3*allowedDelay, 0)
		}
		require.EqualValues(t, leastWindow, r.window)
	})
}

func TestAStallDoesNotPassForTheUsualDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 150 * time.Millisecond
		r := roomAt(0)
		r.steer(usual, 0)
		for range 20 {
			r.steer(4*usual, 0)
		}
		for range 20 {
			fill(t, r)
			r.steer(usual+2*allowedDelay, 0)
		}
		require.Less(t, r.window, 1.0*firstWindow)
	})
}

func TestSlowBlocksAmongQuickOnesDoNotCloseTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 150 * time.Millisecond
		r := roomAt(0)
		for block := range 70 { // Two of seven nodes are dead or slow.
			fill(t, r)
			r.steer(usual+time.Duration(block%7/5)*400*time.Millisecond, 0)
		}
		require.Greater(t, r.window, 3.0*firstWindow)
	})
}

// handIns has a crowd of devices ask a node that refills have filled, and counts the hand-ins that get in while no block is made.
func handIns(t *testing.T, r *Room, devices, open int) (in int) {
	fill(t, r)
	for range devices {
		for left := r.Offer(open, open, 0).Take; left > 0; left-- {
			ctx, cancel := context.WithTimeout(t.Context(), LinePatience)
			_, err := r.enter(ctx, fullTail)
			if cancel(); err != nil {
				r.Offer(open, open, left)
				break
			}
			in++
		}
	}
	return in
}

func TestDevicesThatComeBackInVainMakeRoomForHandInsButRefillsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.InDelta(t, 150, handIns(t, roomAt(50), 100, 20), 50)
		refilling := roomAt(50)
		refilling.steer(time.Second, 100)
		require.Less(t, handIns(t, refilling, 100, 20), 5)
	})
}

func TestADeviceWithFewReceiptsIsNotPutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roomAt(50)
		r.steer(time.Second, 1000)
		require.GreaterOrEqual(t, handIns(t, r, 100, fewHandIns), 100*fewHandIns*9/10)
	})
}

func TestWhatIsSqueezedInIsBoundedForEachAccountAndForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		var leave []func()
		squeeze := func(account protocol.AccountID) (in int) {
			for ; ; in++ {
				out, err := g.Room.squeeze(fullTail, g.counts(account))
				if err != nil {
					return in
				}
				leave = append(leave, out)
			}
		}
		require.GreaterOrEqual(t, squeeze(1), fewHandIns)
		require.Less(t, g.Room.held, float64(mostWindow/2))
		for account := protocol.AccountID(2); squeeze(account) > 0; account++ {
			require.Less(t, g.Room.held, float64(mostWindow+2*len(fullTail.Raw)))
		}
		for _, out := range leave {
			out()
		}
		require.Zero(t, g.Room.held)
	})
}

func TestNoCreditTakesHandInsBeyondTheLargestWindow(t *testing.T) {
	for _, open := range []int{1, 500} {
		synctest.Test(t, func(t *testing.T) {
			r := roomAt(50)
			handIns(t, r, 2000, open)
			require.InDelta(t, mostWindow, r.held, float64(2*len(fullTail.Raw)))
		})
	}
}

func TestADeviceComesBackSoonerIfMostOfItsReceiptsHaveSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roomAt(0)
		for range 400 {
			time.Sleep(100 * time.Millisecond)
			r.Offer(500, 500, 1)
		}
		require.Greater(t, r.Offer(500, 250, 1).ComeBack, 25*time.Second)
		require.Less(t, r.Offer(500, 50, 1).ComeBack, 5*time.Second)
	})
}

// A member may ask 50 queries a second, about receipts that it has made up.
func TestOneMemberThatOnlyAsksNeitherKeepsAShopOutNorOpensTheWindow(t *testing.T) {
	// play returns how many hand-ins a shop gets in, in 20 s, at a node that refills have filled. A hand-in always waits for a block.
	play := func(membersReceipts int) (in int) {
		synctest.Test(t, func(t *testing.T) {
			g := NewGate()
			g.Room = roomAt(50)
			fixture.Must(g.Room.enter(t.Context(), fullTail))
			for tick := range 1000 {
				if time.Sleep(readCost); membersReceipts > 0 {
					g.Offer(1, membersReceipts, membersReceipts, 0)
				}
				if tick%25 != 24 {
					continue
				}
				var leave []func()
				gone, cancel := context.WithCancel(t.Context())
				cancel()
				for range g.Offer(protocol.AccountID(tick), 500, 500, 0).Take {
					if out, err := g.Room.enter(gone, fullTail); err == nil {
						leave = append(leave, out)
					}
				}
				for _, out := range leave {
					in++
					out()
				}
			}
		})
		return in
	}
	alone := play(0)
	for _, receipts := range []int{1, fewHandIns, 500} {
		// Its own allowance would pay for about as many hand-ins again.
		in := play(receipts)
		require.True(t, alone/2 < in && in < 3*alone, "%d hand-ins in place of %d, when it asks about %d", in, alone, receipts)
	}
}
