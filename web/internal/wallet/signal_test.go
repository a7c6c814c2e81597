package wallet

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAJobGoesOnForAsLongAsTheCommitteeAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		phone := newTown(t).member()
		syncAfter := func(limit time.Duration, waits ...time.Duration) error {
			return phone.online(t.Context(), limit, func(ctx context.Context, c *client.Client) (err error) {
				for _, wait := range waits {
					time.Sleep(wait)
					if _, err = c.Sync(ctx, phone.device, 0); err != nil {
						break
					}
				}
				return err
			})
		}
		require.NoError(t, syncAfter(patience, patience*3/4, patience*3/4))
		fixture.WantCode(t, syncAfter(patience, 0, patience+time.Second), protocol.Unavailable)
		fixture.WantCode(t, syncAfter(client.FetchTimeout, client.FetchTimeout*3/4, client.FetchTimeout*3/4), protocol.Unavailable)
	})
}

// A ruralLink takes two seconds to connect, and counts the nodes that are called.
type ruralLink struct {
	client.Transport
	timed  time.Duration
	called sync.Map
}

func (l *ruralLink) Handshake() time.Duration { return l.timed }

func (l *ruralLink) Connect(_ context.Context, node protocol.Node) (time.Duration, error) {
	if _, open := l.called.LoadOrStore(node.Key, true); !open {
		time.Sleep(2 * time.Second)
	}
	return 2 * time.Second, nil
}

func TestAWalletThatIsOpenedAgainStillKnowsHowSlowItsLinkIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		phone := newTown(t).member()
		nodes := phone.config.Transport
		for _, timed := range []time.Duration{2 * time.Second, 0} {
			link, called := &ruralLink{Transport: nodes, timed: timed}, 0
			phone.config.Transport = link
			phone.sync()
			for range link.called.Range {
				called++
			}
			require.Equal(t, 1, called)
		}
	})
}

// A jammedLink hangs up on each call after a second, until it is clear.
type jammedLink struct {
	client.Transport
	clear atomic.Bool
	dials atomic.Int32
}

func (l *jammedLink) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	if l.clear.Load() {
		return l.Transport.Connect(ctx, node)
	}
	l.dials.Add(1)
	return 0, errors.Join(errNoSignal, throttle.Sleep(ctx, time.Second))
}

func TestInAJamAWalletCallsSeldomOverManySyncsButItsMemberNeedNotWait(t *testing.T) {
	for seed := range uint64(20) {
		waitOutAJam(t, seed)
	}
}

func waitOutAJam(t *testing.T, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		phone := newTown(t).member()
		phone.config.Random = rand.New(rand.NewPCG(seed, 0)).Int64N
		link, began := &jammedLink{Transport: phone.config.Transport}, time.Now()
		phone.config.Transport = link
		time.AfterFunc(9*time.Minute, func() {
			link.clear.Store(true)
			fixture.Must(phone.Hurry(t.Context(), None{}))
		})
		for err := errNoSignal; err != nil; {
			_, err = phone.Sync(t.Context(), SyncWish{})
		}
		require.LessOrEqual(t, time.Since(began), 9*time.Minute+time.Second)
		require.Less(t, link.dials.Load(), int32(22))
	})
}
