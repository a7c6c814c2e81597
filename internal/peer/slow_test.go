package peer

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
)

// A longCable delays all that it carries, and a dial by a round trip.
type longCable struct {
	*cable
	oneWay atomic.Int64
}

func (c *longCable) Listen(string) (net.Listener, error) { return dialOnly{}.Listen("") }

func (c *longCable) Dial(ctx context.Context, _ string) (net.Conn, error) {
	select {
	case <-time.After(2 * time.Duration(c.oneWay.Load())):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	go c.pass(nearInside, farInside)
	go c.pass(farInside, nearInside)
	c.calls <- far
	return near, nil
}

func (c *longCable) pass(from, to net.Conn) {
	passed := make(chan struct{})
	close(passed)
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		data, before, done := slices.Clone(buffer[:n]), passed, make(chan struct{})
		time.AfterFunc(time.Duration(c.oneWay.Load()), func() {
			defer close(done)
			if <-before; c.cut.Load() {
				return // not even a close gets across
			} else if err != nil {
				to.Close()
			} else {
				to.Write(data)
			}
		})
		if passed = done; err != nil {
			return
		}
	}
}

// overALongCable links two meshes, and then makes the path between them slow.
func overALongCable(t *testing.T, oneWay time.Duration) (a, b *Mesh, c *longCable) {
	c = &longCable{cable: &cable{calls: make(chan net.Conn, 16)}}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still on its way
	a, b = listen(t, Config{Network: c}), listen(t, Config{Network: c.cable})
	a.SetPeers(map[ID]string{b.Self(): b.Address()})
	b.SetPeers(map[ID]string{a.Self(): ""})
	require.NoError(t, echo(t, a, b, []byte{1}))
	c.oneWay.Store(int64(oneWay))
	time.Sleep(time.Minute)
	return a, b, c
}

func TestLinksLastOnAPathThatHasBecomeSlowAndStillEndWhenItIsCut(t *testing.T) {
	for _, oneWay := range []time.Duration{2 * time.Second, 3 * time.Second, 4500 * time.Millisecond} {
		t.Run(oneWay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, b, c := overALongCable(t, oneWay)
				var got atomic.Int64
				b.Handle("count", func(ID, []byte) { got.Add(1) })
				link := a.Dial(b.Self(), "count")
				for i := range 20 {
					link.Send([]byte{1})
					time.Sleep(time.Duration(i) * 1100 * time.Millisecond)
				}
				require.NoError(t, link.Err())
				require.EqualValues(t, 20, got.Load())
				require.True(t, a.Reaches(b.Self()))

				c.cut.Store(true)
				time.Sleep(3*oneWay + pingPeer + maxSilence + checkEvery)
				require.ErrorIs(t, link.Err(), errSilent)
				require.False(t, a.Reaches(b.Self()))
			})
		})
	}
}

func TestALinkOpensOverAPathOfSixSecondsEachWay(t *testing.T) { linkOpens(t, 6*time.Second) }

func TestALinkOpensOverAPathOfElevenSecondsEachWay(t *testing.T) {
	if knownbug.Shown(t, 972, "no link opened") {
		return
	}
	linkOpens(t, 11*time.Second)
}

func linkOpens(t *testing.T, oneWay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		a, b, _ := overALongCable(t, oneWay)
		for range 20 {
			if echo(t, a, b, []byte{1}) == nil {
				return
			}
		}
		t.Fatal("no link opened")
	})
}

func TestADialWaitsLongerOnlyWhileItsAddressIsKnownToBeSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const never, slow = time.Hour, 16 * time.Second
		a, b, c := overALongCable(t, 0)
		for i, dial := range []struct{ trip, takes time.Duration }{
			{never, usualDial}, {never, usualDial},
			{slow, usualDial}, {slow, slow}, {never, MaxTrip}, {never, usualDial},
			{slow, usualDial}, {time.Second, time.Second}, {never, usualDial},
		} {
			c.oneWay.Store(int64(dial.trip / 2))
			began := time.Now()
			conn, err := a.dialSocket(t.Context(), b.Address())
			if err == nil {
				conn.Close()
			}
			require.Equal(t, dial.takes, time.Since(began), "dial %d", i)
			require.Equal(t, dial.takes == dial.trip, err == nil, "dial %d", i)
			time.Sleep(time.Minute)
		}
	})
}

func TestASlowAddressIsMeasuredThoughItsCallerGivesUpFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, _ := overALongCable(t, 8*time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), usualDial-time.Second)
		defer cancel()
		_, err := a.dialSocket(ctx, b.Address())
		require.Error(t, err)
		time.Sleep(time.Minute)
		require.Equal(t, 16*time.Second, a.TripTo(b.Address()))
	})
}

func TestAPacedReplyKeepsItsPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, _ := overALongCable(t, 10*time.Millisecond)
		b.Serve("paced", func(ctx context.Context, _ ID, _ []byte) ([]byte, error) {
			PaceReply(ctx, 100<<10)
			return make([]byte, 1000<<10), nil
		})
		began := time.Now()
		if _, err := a.Call(t.Context(), b.Self(), "paced", []byte{1}); err != nil || time.Since(began).Round(time.Second) != 10*time.Second {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}

func TestACallOnASpareLinkTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 2 * time.Second
		a, b, _ := overALongCable(t, trip/2)
		tripsToCall := func(topic Topic) time.Duration {
			began := time.Now()
			_, err := a.Call(t.Context(), b.Self(), topic, []byte{1})
			require.NoError(t, err)
			return time.Since(began) / trip
		}
		for _, topic := range []Topic{"first", "kept", "dropped"} {
			b.Serve(topic, func(context.Context, ID, []byte) ([]byte, error) { return nil, nil })
		}
		require.EqualValues(t, 3, tripsToCall("first"))
		a.KeepSpares("kept", "dropped")
		time.Sleep(3 * trip)
		a.KeepSpares("kept")
		require.EqualValues(t, 1, tripsToCall("kept"))
		require.EqualValues(t, 3, tripsToCall("dropped"))
	})
}
