package client_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A lapsing line has no signal for a while after each of its radio's cuts, and tells nobody. Unlike
// the radio, it takes a connection from before a lapse to be open until a call on it is given up.
type lapsing struct {
	wire.Carrier
	radio *radio
	lapse time.Duration
	pool  sync.Map // an opened for each node's key
}

func (n *network) lapsing(kbits int64, rtt, signal, lapse time.Duration) *lapsing {
	l := &lapsing{radio: n.radio(kbits, rtt, signal+lapse), lapse: lapse}
	l.Carrier, l.radio.silently = l.carry, true
	return l
}

// Connect tries again after 1, 3 and 7 s and so on, as TCP does.
func (l *lapsing) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	if o, ok := l.pool.Load(node.Key); ok {
		return o.(opened).handshake, nil
	}
	began := time.Now()
	for wait := time.Second; time.Until(l.radio.nextCut()) > l.radio.cutEvery-l.lapse; wait *= 2 {
		if err := throttle.Sleep(ctx, wait); err != nil {
			return 0, err
		}
	}
	until := l.radio.nextCut()
	err := errors.Join(throttle.Sleep(ctx, 2*l.radio.rtt), l.radio.move(ctx, up, 1500, until), l.radio.move(ctx, down, 1500, until))
	if err == nil {
		l.pool.Store(node.Key, opened{time.Since(began), until})
	}
	return time.Since(began), err
}

func (l *lapsing) carry(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
	if _, err := l.Connect(ctx, node); err != nil {
		return nil, err
	}
	o, _ := l.pool.LoadAndDelete(node.Key)
	if o == nil || time.Now().After(o.(opened).until) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	reply, err := l.radio.carry(ctx, node, request)
	return io.NopCloser(readerFunc(func(into []byte) (int, error) {
		n, err := reply.Read(into)
		if err == io.EOF {
			l.pool.Store(node.Key, o)
		}
		return n, err
	})), err
}

// client tries the nodes in an order that the network's seed decides.
func (l *lapsing) client() *Client {
	return New(l.radio.n.Founding, l, Options{Random: l.radio.n.random})
}

// awaitSpell sleeps until signal has been back for so long.
func (l *lapsing) awaitSpell(into time.Duration) {
	time.Sleep(time.Until(l.radio.nextCut()) + l.lapse + into)
}

// Each run begins at another moment of the spell. None begins so late that its first handshakes are all cut off.
func TestLongJobsGetThroughALineThatLapsesWithoutAWord(t *testing.T) {
	for _, c := range []struct {
		kbits              int64
		rtt, signal, lapse time.Duration
	}{
		{200, 20 * ms, 4 * time.Second, 6 * time.Second},
		{700, 100 * ms, 3 * time.Second, 7 * time.Second},
		{56, 300 * ms, 6 * time.Second, 0},
	} {
		simulate(t, func(t *testing.T, n *network) {
			for into := time.Duration(0); into < c.signal/2; into += c.signal / 7 {
				payer, l := n.withBacklog(1500), n.lapsing(c.kbits, c.rtt, c.signal, c.lapse)
				l.awaitSpell(into)
				require.NoError(t, errOf(l.client().Sync(patiently(t), payer.Device, 0)), "%+v, from %v", c, into)
				l.awaitSpell(into)
				require.NoError(t, readHistory(t, l.client(), payer), "%+v, from %v", c, into)
			}
		})
	}
}

// The first page is too long, and signal lapses while the device shakes hands with f+1 nodes to ask for a shorter one.
func TestAJobGoesOnThoughALapseEndsAllItsHandshakes(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, l := n.withBacklog(600), n.lapsing(200, 300*ms, 4*time.Second, 6*time.Second)
		payer.sync()
		l.awaitSpell(2600 * ms)
		require.NoError(t, readHistory(t, l.client(), payer))
	})
}

func TestADeviceThatNoNodeHasAnsweredDoesNotBlameTheCommittee(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, l := n.newMember(10), n.lapsing(200, 20*ms, time.Second, time.Hour)
		l.awaitSpell(2 * time.Second)
		err := errOf(l.client().Sync(patiently(t), payer.Device, 0))
		require.ErrorContains(t, err, "signal")
		require.NotContains(t, err.Error(), "committee")
	})
}
