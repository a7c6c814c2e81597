package client_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// readHistory reads a statement with the command line's patience.
func readHistory(t *testing.T, c *Client, m member) error {
	for _, err := range c.ReaderOf(m.Device).Statement(patiently(t), protocol.Query{Account: m.account(), Height: m.n.Height()}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// readAtOnce asks for a statement in one answer, which cannot be made shorter. It gives up after an hour, whatever the progress.
func readAtOnce(t *testing.T, c *Client, m member) error {
	ctx, cancel := context.WithTimeout(patiently(t), time.Hour)
	defer cancel()
	return errOf(c.ReaderOf(m.Device).Read(ctx, protocol.Query{Kind: protocol.QueryStatement, Account: m.account(), Height: m.n.Height()}))
}

// These nodes deflate nothing, as those of release 3.0.0 do not, so the first page is several times as long as was planned.
func TestHistoryThatIsNotDeflatedGetsThroughAThinLine(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, c := n.withBacklog(600), n.radio(20, 300*ms, 0).client()
		fixture.Must(c.Sync(patiently(t), payer.Device, 0))
		if err := readHistory(t, c, payer); err != nil {
			t.Error(err)
		}
	})
}

func TestAPageThatIsFarTooLongIsGivenUpAtOnceForAShorterOne(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, good, thin := n.withBacklog(600), n.radio(100_000, ms, 0), n.radio(20, 300*ms, 0)
		payer.sync()
		require.NoError(t, readHistory(t, good.client(), payer))
		require.NoError(t, readHistory(t, thin.client(), payer))
		require.Less(t, thin.moved[down], good.moved[down]*11/10)
	})
}

// The wallet's word for Connecting blames nobody, which TestLong_AWalletSaysWhyItCannotSyncAndSavesASettingAllTheSame shows.
func TestASlowHandshakeIsNotTakenForACrowd(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		var troubles []Trouble
		options := Options{Handshake: 900 * ms, Waiting: func(why Trouble) { troubles = append(troubles, why) }}
		fixture.Must(New(n.Founding, n.radio(20, 1400*ms, 0), options).Sync(patiently(t), n.withBacklog(25).Device, 0))
		require.NotEmpty(t, troubles)
		require.Subset(t, []Trouble{Connecting, SlowLine}, troubles)
	})
}

func TestHistoryGetsThroughALineThatDropsWithoutAWord(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, r := n.withBacklog(1500), n.radio(200, 20*ms, 4*time.Second)
		payer.sync()
		r.silently = true
		if err := readHistory(t, r.client(), payer); err != nil {
			t.Error(err)
		}
	})
}

func TestAPageThatStopsIsAskedForAgainAtHalfTheLength(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, r := n.withBacklog(1500), n.radio(700, 300*ms, 0)
		payer.sync()
		var mu sync.Mutex
		var limits []int
		r.Carrier = func(ctx context.Context, node protocol.Node, raw []byte) (io.ReadCloser, error) {
			mu.Lock()
			if request := fixture.Must(wire.DecodeRequest(raw)); request.Method == wire.Read {
				limits = append(limits, fixture.Must(protocol.VerifyQuery(n.Founding.Ledger, request.Body)).Limit)
			}
			stops := len(limits) == 4 && node.Key == n.Founding.Charter.Nodes[0].Key
			mu.Unlock()
			reply, err := r.carry(ctx, node, raw)
			if stops {
				reply = io.NopCloser(io.MultiReader(io.LimitReader(reply, 25_000), readerFunc(func([]byte) (int, error) { return 0, throttle.Sleep(ctx, never) })))
			}
			return reply, err
		}
		require.NoError(t, readHistory(t, r.client(), payer))
		require.InDelta(t, limits[3]/2, limits[4], 5, "%v", limits)
	})
}

func TestPagesComeFromOneNodeThoughALapseHasFailedCallsToAll(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, r := n.withBacklog(600), n.radio(700, 300*ms, 0)
		payer.sync()
		var calls atomic.Int32
		var asked sync.Map
		r.Carrier = func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
			if call := int(calls.Add(1)); call <= len(all) {
				return nil, errCut
			} else if call > len(all)+1 { // the first answer is too long, and is not waited for
				asked.Store(node.Key, true)
			}
			return r.carry(ctx, node, request)
		}
		require.NoError(t, readHistory(t, New(n.Founding, r, Options{Random: n.random, Handshake: 650 * ms}), payer))
		nodes := 0
		for range asked.Range {
			nodes++
		}
		require.Equal(t, 1, nodes)
	})
}

func TestAnAnswerThatNoSpellCanCarryIsGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		m, r, began := n.newMember(10), n.radio(56, 300*ms, 6*time.Second), time.Now()
		r.padding, r.silently = 100_000, true
		require.ErrorContains(t, readAtOnce(t, r.client(), m), "this device's connection")
		require.Less(t, time.Since(began), 5*time.Minute)
	})
}

// The answer takes a minute, and no other node gives one.
func TestAnAnswerIsNotGivenUpWhileItsBytesAreComing(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		m, r := n.newMember(10), n.radio(10_000, 40*ms, 0)
		r.padding, r.trickles = 200_000, map[int]time.Duration{0: 300 * ms}
		r.Carrier = func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
			if n.Founding.Committee().Index(node.Key) > 0 {
				return nil, errCut
			}
			return r.carry(ctx, node, request)
		}
		require.NoError(t, readAtOnce(t, r.client(), m))
	})
}

func TestLiarsThatTrickleTheLongestAnswerHoldADeviceOnlyForAWhile(t *testing.T) {
	for name, read := range map[string]func(*testing.T, *Client, member) error{"a page": readHistory, "an answer of any size": readAtOnce} {
		for _, alone := range []bool{false, true} {
			simulate(t, func(t *testing.T, n *network) {
				m, r, began := n.newMember(10), n.radio(10_000, 40*ms, 0), time.Now()
				lie, honest := wire.Reply{Result: make([]byte, 4_000_000)}.Encode(), r.Carrier
				r.Carrier = func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
					if n.Founding.Committee().Index(node.Key) < 2 {
						return trickle(ctx, lie), nil
					} else if alone {
						return nil, errCut
					}
					return honest(ctx, node, request)
				}
				if err := read(t, r.client(), m); alone {
					fixture.WantCode(t, err, protocol.Unavailable)
					require.Less(t, time.Since(began), 10*time.Minute, name)
				} else {
					require.NoError(t, err, name)
					require.Less(t, time.Since(began), 5*time.Second, name)
				}
			})
		}
	}
}

// trickle gives a reply a little faster than the slowest line would.
func trickle(ctx context.Context, reply []byte) io.ReadCloser {
	rest := bytes.NewReader(reply)
	return io.NopCloser(readerFunc(func(into []byte) (int, error) {
		if err := throttle.Sleep(ctx, 200*ms); err != nil {
			return 0, err
		}
		return rest.Read(into[:min(len(into), 250)])
	}))
}
