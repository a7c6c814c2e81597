package client_test

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A logbook notes which nodes a client calls. The client tries them in order.
type logbook struct {
	*network
	unreachable map[int]bool

	noting sync.Mutex
	called []int
	open   int // connections that are in use
}

func (l *logbook) client(options Options) *Client {
	options.Random = func(n int64) int64 { return n - 1 }
	return New(l.Founding, l, options)
}

func (l *logbook) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	l.noting.Lock()
	defer l.noting.Unlock()
	i := l.Founding.Committee().Index(node.Key)
	if l.called = append(l.called, i); l.unreachable[i] {
		return 0, errors.New("no route")
	}
	return 0, nil
}

func (l *logbook) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	count := func(by int) {
		l.noting.Lock()
		defer l.noting.Unlock()
		l.open += by
	}
	count(+1)
	defer count(-1)
	return l.network.Submit(ctx, node, command, epoch)
}

// take returns the nodes called since it was last called.
func (l *logbook) take() (called []int) {
	synctest.Wait()
	l.noting.Lock()
	defer l.noting.Unlock()
	called, l.called = l.called, nil
	return called
}

func TestAClientKeepsToTheNodeThatServedItAndAsksFailedAndSlowOnesLast(t *testing.T) {
	for name, c := range map[string]struct {
		first       manner
		unreachable bool
		next        int // once the one that served has failed too
	}{
		"cannot be reached": {manner{}, true, 2},
		"fails":             {dead, false, 2},
		"is slow":           {silent, false, 2},
		"is only busy":      {refusing(protocol.Busy), false, 0},
	} {
		simulate(t, func(t *testing.T, n *network) {
			payer, l := n.newMember(10), &logbook{network: n, unreachable: map[int]bool{0: c.unreachable}}
			n.set(c.first, 0)
			n.set(manner{delay: ms}, 1)
			n.set(manner{delay: 2 * ms}, 2)
			client := l.client(Options{})
			fixture.Must(client.Sync(n.soon(), payer.Device, 0))
			l.take()
			require.Zero(t, l.open, "%s: a call was left open", name)
			require.Equal(t, n.Founding.Charter.Nodes[1], client.Served(), name)

			n.set(manner{}, all...)
			n.set(dead, 1)
			clear(l.unreachable)
			fixture.Must(client.Sync(n.soon(), payer.Device, 0))
			require.Equal(t, []int{1, c.next}, l.take(), name)
		})
	}
}

func TestOnlyAnAnswerThatProvesItselfWinsANodeTheNextCall(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		c := n.client()
		fixture.Must(c.Recent(n.soon()))
		n.set(refusing(protocol.Malformed), all...)
		fixture.WantCode(t, errOf(c.Submit(n.soon(), nil)), protocol.Malformed)
		require.Zero(t, c.Served())
	})
}

func TestANodeThatHasTheQuestionIsNotAskedAgainWhileOthersAre(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, l := n.newMember(10), &logbook{network: n}
		n.set(dead, all...)
		n.set(manner{delay: 10 * time.Second}, 3)
		fixture.Must(l.client(Options{}).Sync(n.soon(), payer.Device, 0))
		times := map[int]int{}
		for _, node := range l.take() {
			times[node]++
		}
		require.Equal(t, 1, times[3])
		require.Greater(t, times[0], 3)
	})
}

func TestRestsDoubleUpToACapAndEachEndsWithOneCallToANewNode(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, l := n.newMember(10), &logbook{network: n}
		n.set(refusing(protocol.Busy), all...)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go l.client(Options{}).Sync(ctx, payer.Device, 0)
		require.Equal(t, []int{0, 1, 2}, l.take())
		for i, rest := range []time.Duration{500 * ms, 1000 * ms, 2000 * ms, 4000 * ms, 4000 * ms} {
			time.Sleep(rest - ms)
			require.Empty(t, l.take())
			time.Sleep(ms)
			require.Equal(t, []int{(3 + i) % 7}, l.take())
		}
	})
}

func TestOnlyTheLatestRefusalsSetTheRestAndOnlyThoseThatPutTheClientOff(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, l, start := n.newMember(10), &logbook{network: n}, time.Now()
		n.set(refusing(protocol.UnknownDevice), 0, 1, 2, 3)
		fixture.Must(l.client(Options{}).Sync(n.soon(), payer.Device, 0))
		require.Zero(t, time.Since(start))

		n.set(refusing(protocol.Busy), 0)
		n.set(manner{err: &protocol.Error{Code: protocol.Busy, RetryAfter: 5 * time.Second}}, 1, 2, 3)
		fixture.Must(l.client(Options{}).Sync(n.soon(), payer.Device, 0))
		require.Equal(t, 6*time.Second, time.Since(start).Round(ms), "half a second, then the five that three nodes asked for, and their spread")
	})
}

func TestARefusalByACommitteeThatHasRetiredIsNotBelieved(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, refusals := n.newMember(10), 0
		n.HandOver()
		retired := scripted{network: n, submit: func(node protocol.Node, _ []byte, honest func() (Reply, error)) (Reply, error) {
			reply, err := honest()
			if n.Founding.Committee().Index(node.Key) < 0 {
				return reply, err
			} else if refusals++; refusals < 3 {
				reply.Handovers = nil
			}
			return reply, protocol.Malformed.Err()
		}}
		fixture.Must(retired.client().Sync(n.soon(), payer.Device, 0))
	})
}

func TestTheNewestHeightIsAskedOfEveryNodeBeforeFewerWillDo(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		l := &logbook{network: n}
		n.set(dead, 3, 4)
		n.set(manner{delay: 10 * ms}, 5, 6)
		start := time.Now()
		fixture.Must(l.client(Options{}).Recent(n.soon()))
		require.Equal(t, 10*ms, time.Since(start))
	})
}

func TestTwoLiarsCannotMakeAClientSayThatTheCommitteeIsBusy(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, l := n.newMember(10), &logbook{network: n}
		n.set(silent, all...)
		n.set(refusing(protocol.Busy), 0, 1)
		var said Trouble
		_, _ = l.client(Options{Waiting: func(trouble Trouble) { said = cmp.Or(said, trouble) }}).Sync(n.soon(), payer.Device, 0)
		require.Equal(t, NotAnswering, said)
	})
}
