package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/protocol"
)

var fullTail = &protocol.Verified{Raw: make([]byte, 6<<10)}

func roomAt(backlog float64) *Room {
	return newRoom(func() float64 { return backlog }, func() time.Duration { return 0 })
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
		require.Positive(t, roomAt(50).Offer(500, false).Take)
	})
}

func TestAFullRoomSaysSoBeforeTheUploadAndServesWhoeverKeepsTheirTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roomAt(0)
		leave := fill(t, r)
		room := r.Offer(500, false)
		for ; room.Take > 0; room = r.Offer(500, false) {
		}
		require.InDelta(t, leastAway, room.ComeBack.Std(), float64(leastAway/2))
		require.Positive(t, r.Offer(500, true).Take)
		for _, out := range leave {
			out()
		}
		require.Zero(t, r.held+r.waiting)
	})
}

func TestTheLongerAShortageTheLaterDevicesComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roomAt(0)
		for range 60 {
			time.Sleep(time.Second)
			r.PutOff()
		}
		require.InDelta(t, mostAway, r.PutOff().ComeBack.Std(), float64(mostAway/2))
		time.Sleep(5 * time.Minute)
		require.InDelta(t, leastAway, r.PutOff().ComeBack.Std(), float64(leastAway/2))
	})
}

func TestAskingForRoomAndBringingNothingKeepsNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := roomAt(0)
		for range 1000 {
			require.Positive(t, r.Offer(protocol.MaxUpdateSpends, false).Take)
		}
	})
}

func TestTheWindowGrowsOnlyWhileItIsUsedAndCommandsAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 150 * time.Millisecond
		r := roomAt(0)
		for range 50 {
			r.steer(usual)
		}
		require.EqualValues(t, firstWindow, r.window)
		for range 10 {
			fill(t, r)
			r.steer(usual)
		}
		require.Greater(t, r.window, 3.0*firstWindow)
		for range 50 {
			r.steer(usual + 3*allowedDelay)
		}
		require.EqualValues(t, leastWindow, r.window)
	})
}
