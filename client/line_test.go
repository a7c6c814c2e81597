package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A radio is a Transport whose calls share one line, in the wire's format.
type radio struct {
	wire.Carrier
	n        *network
	kbits    atomic.Int64
	rtt      time.Duration
	cutEvery time.Duration
	// These are for the test to set.
	silently bool                              // a cut tells nobody
	old      bool                              // the nodes know no visits
	padding  int                               // bytes added to each answer to a query
	trickles map[int]time.Duration             // how much longer these nodes take over each packet of a reply
	early    func(query []byte) ([]byte, bool) // may replace an early answer

	mu        sync.Mutex
	free      [2]time.Time
	open      map[protocol.PublicKey]opened
	moved     [2]int
	methods   []wire.Method
	mostLarge int // of the large requests, how many were on their way at once
	large     int
}

type opened struct {
	handshake time.Duration
	until     time.Time
}

const up, down, packet = 0, 1, 1000

var errCut = errors.New("connection reset")

func (n *network) radio(kbits int64, rtt, cutEvery time.Duration) *radio {
	r := &radio{n: n, rtt: rtt, cutEvery: cutEvery, open: map[protocol.PublicKey]opened{}}
	r.kbits.Store(kbits)
	r.Carrier = r.carry
	return r
}

// client tries the nodes in order.
func (r *radio) client() *Client {
	return New(r.n.Founding, r, Options{Random: func(n int64) int64 { return n - 1 }})
}

func (r *radio) nextCut() time.Time {
	if r.cutEvery == 0 {
		return time.Now().Add(never * 1000)
	}
	return time.Now().Truncate(r.cutEvery).Add(r.cutEvery)
}

func (r *radio) move(ctx context.Context, way, size int, cut time.Time) error {
	for ; size > 0; size -= packet {
		r.mu.Lock()
		piece := min(size, packet)
		r.free[way] = time.Now().Add(max(time.Until(r.free[way]), 0) + time.Duration(piece)*8*ms/time.Duration(r.kbits.Load()))
		wait := time.Until(r.free[way])
		r.moved[way] += piece
		r.mu.Unlock()
		if err := throttle.Sleep(ctx, wait); err != nil {
			return err
		} else if time.Now().After(cut) && r.silently {
			<-ctx.Done()
			return ctx.Err()
		} else if time.Now().After(cut) {
			return errCut
		}
	}
	return nil
}

func (r *radio) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	r.mu.Lock()
	o, began := r.open[node.Key], time.Now()
	r.mu.Unlock()
	if began.Before(o.until) {
		return o.handshake, nil
	}
	o.until = r.nextCut()
	if err := errors.Join(throttle.Sleep(ctx, 2*r.rtt), r.move(ctx, up, 1500, o.until), r.move(ctx, down, 1500, o.until)); err != nil {
		return 0, err
	}
	o.handshake = time.Since(began)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open[node.Key] = o
	return o.handshake, nil
}

func (r *radio) count(request wire.Request, by int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if by > 0 {
		r.methods = append(r.methods, request.Method)
	}
	if len(request.Body) > 4<<10 {
		r.large += by
		r.mostLarge = max(r.mostLarge, r.large)
	}
}

func (r *radio) carry(ctx context.Context, node protocol.Node, raw []byte) (io.ReadCloser, error) {
	request, cut := fixture.Must(wire.DecodeRequest(raw)), r.nextCut()
	r.count(request, 1)
	err := r.move(ctx, up, len(raw), cut)
	if r.count(request, -1); err != nil {
		return nil, err
	}
	reply := bytes.NewReader(r.serve(ctx, node, request))
	delay := r.trickles[r.n.Founding.Committee().Index(node.Key)]
	return io.NopCloser(readerFunc(func(into []byte) (int, error) {
		n, err := reply.Read(into[:min(len(into), packet)])
		if lost := errors.Join(r.move(ctx, down, n, cut), throttle.Sleep(ctx, delay)); lost != nil {
			return 0, lost
		}
		return n, err
	})), throttle.Sleep(ctx, r.rtt)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(into []byte) (int, error) { return f(into) }

func (r *radio) serve(ctx context.Context, node protocol.Node, request wire.Request) []byte {
	encode := func(reply wire.Reply, err error) []byte {
		reply.Refusal, _ = errors.AsType[*protocol.Error](err)
		return reply.Encode()
	}
	switch request.Method {
	case wire.Status:
		status, err := r.n.Status(ctx, node, request.Epoch)
		return encode(wire.Reply{Result: status.Certificate}, err)
	case wire.Read:
		answer, err := r.n.Read(ctx, node, request.Body)
		unknownFrame := append([]byte{99, byte(r.padding >> 24), byte(r.padding >> 16), byte(r.padding >> 8), byte(r.padding)}, make([]byte, r.padding)...)
		return append(unknownFrame, encode(wire.Reply{Result: answer}, err)...)
	case wire.Submit:
		reply, err := r.n.Submit(ctx, node, request.Body, request.Epoch)
		return encode(wire.Reply{Result: reply.Confirmation}, err)
	}
	if r.old {
		return encode(wire.Reply{}, protocol.Malformed.Err())
	}
	command, query, _ := wire.DecodeVisit(request.Body)
	var answer []byte
	replaced := false
	if r.early != nil {
		answer, replaced = r.early(query)
	}
	reply, err := r.n.Submit(ctx, node, command, request.Epoch)
	first := encode(wire.Reply{Result: reply.Confirmation, Follows: true}, err)
	if !replaced {
		answer = r.serve(ctx, node, wire.Request{Method: wire.Read, Body: query})
	}
	return append(first, answer...)
}

// withBacklog returns a device that has saved so many payments, of about 30 bytes each.
func (n *network) withBacklog(payments int) member {
	payer, payee := n.newMember(1_000_000), n.newMember(0)
	for i := range payments {
		fixture.Must(payer.Spend(device.Bill{To: payee.account(), Amount: 1, Ref: protocol.HashOf(fmt.Append(nil, i)).String()[:40]}))
	}
	return payer
}

// patiently is the command line's default timeout.
func patiently(t *testing.T) context.Context {
	ctx, cancel := Patiently(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestABacklogGetsThroughALineThatKeepsDropping(t *testing.T) {
	for _, spell := range []time.Duration{6 * time.Second, 2500 * ms} {
		simulate(t, func(t *testing.T, n *network) {
			payer, r := n.withBacklog(4000), n.radio(56, 300*ms, spell)
			var steps []uint64
			done := fixture.Must(r.client().Exchange(patiently(t), payer.Device, Plan{Why: Urgent, Behind: func(s device.Status) { steps = append(steps, s.Confirmed) }}))
			require.EqualValues(t, 4000, done.Synced.Confirmed)
			require.Greater(t, len(steps), 4)
			require.IsIncreasing(t, steps)
			require.Equal(t, 1, r.mostLarge)
		})
	}
}

func TestABacklogTakesLittleLongerThanItsBytes(t *testing.T) {
	for _, c := range []struct {
		kbits    int64
		rtt      time.Duration
		commands int
	}{{20_000, 40 * ms, 3}, {200, 0, 3}, {20, 1400 * ms, 8}} {
		simulate(t, func(t *testing.T, n *network) {
			payer, r, began := n.withBacklog(4000), n.radio(c.kbits, c.rtt, 0), time.Now()
			fixture.Must(r.client().Sync(patiently(t), payer.Device, 0))
			require.LessOrEqual(t, len(r.methods), c.commands+2, "with the statuses that gauge the line")
			require.LessOrEqual(t, len(slices.DeleteFunc(r.methods, func(m wire.Method) bool { return m == wire.Status })), c.commands)
			require.Less(t, time.Since(began), time.Duration(r.moved[up])*12*ms/time.Duration(c.kbits)+time.Second)
			require.Equal(t, 1, r.mostLarge)
		})
	}
}

func TestAnUploadIsLeftAloneWhenTheLineSlowsDown(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, r := n.withBacklog(1500), n.radio(10_000, 40*ms, 0)
		c := r.client()
		fixture.Must(c.Recent(n.soon())) // which leaves quick connections to several nodes
		r.kbits.Store(10)
		fixture.Must(c.Sync(patiently(t), payer.Device, 0))
		require.Equal(t, 1, r.mostLarge)
	})
}

func TestSilentNodesHoldAnUploadUpOnlyBriefly(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, r, began := n.withBacklog(1500), n.radio(10_000, 40*ms, 0), time.Now()
		n.set(silent, 0, 1)
		fixture.Must(r.client().Sync(patiently(t), payer.Device, 0))
		require.Less(t, time.Since(began), 3*time.Second)
		require.Equal(t, 1, r.mostLarge)
	})
}

func TestALongAnswerIsFetchedOnceUnlessItsNodeTricklesIt(t *testing.T) {
	for name, c := range map[string]struct {
		kbits    int64
		trickles map[int]time.Duration
		within   time.Duration
	}{
		"a slow line":     {20, nil, 30 * time.Second},
		"two slow liars":  {10_000, map[int]time.Duration{0: 100 * ms, 1: 100 * ms}, 4 * time.Second},
		"a silent second": {10_000, map[int]time.Duration{0: 10 * time.Second}, 2 * time.Second},
	} {
		simulate(t, func(t *testing.T, n *network) {
			m, r := n.newMember(10), n.radio(c.kbits, 40*ms, 0)
			r.padding, r.trickles = 60_000, c.trickles
			ctx, cancel := Patiently(t.Context(), 5*time.Second)
			defer cancel()
			began := time.Now()
			fixture.Must(r.client().ReaderOf(m.Device).Read(ctx, protocol.Query{Kind: protocol.QueryStatement, Account: m.account(), Height: n.Height()}))
			require.Less(t, time.Since(began), c.within, name)
			require.True(t, c.trickles != nil || r.moved[down] < 70_000, "%s: %d bytes", name, r.moved[down])
		})
	}
}

func TestADeviceBlamesItsOwnLine(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, r := n.withBacklog(1500), n.radio(20, 40*ms, 0)
		var troubles []Trouble
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := New(n.Founding, r, Options{Handshake: time.Second, Waiting: func(why Trouble) { troubles = append(troubles, why) }}).Sync(ctx, payer.Device, 0)
		require.ErrorContains(t, err, "this device's connection")
		require.Subset(t, []Trouble{SlowLine}, troubles)
	})
}

func TestOneRequestCarriesASyncAndItsQuestion(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*radio)
		want    []wire.Method
	}{
		"as usual":         {func(*radio) {}, []wire.Method{wire.Visit}},
		"at an older node": {func(r *radio) { r.old = true }, []wire.Method{wire.Visit, wire.Submit, wire.Read}},
		"with a wrong clock": {func(r *radio) {
			r.early = func([]byte) ([]byte, bool) {
				return wire.Reply{Refusal: &protocol.Error{Code: protocol.StaleHeight}}.Encode(), true
			}
		}, []wire.Method{wire.Visit, wire.Read}},
		"if the node breaks off": {func(r *radio) { r.early = func([]byte) ([]byte, bool) { return nil, true } }, []wire.Method{wire.Visit, wire.Read}},
		"if it answers as of before the sync": {func(r *radio) {
			r.early = func(query []byte) ([]byte, bool) {
				return r.serve(context.Background(), r.n.Founding.Charter.Nodes[0], wire.Request{Method: wire.Read, Body: query}), true
			}
		}, []wire.Method{wire.Visit, wire.Read}},
	} {
		simulate(t, func(t *testing.T, n *network) {
			shop, payer, r := n.newMember(100), n.newMember(100), n.radio(700, 20*ms, 0)
			fixture.Must(shop.Receive(payer.pay(shop, 30)))
			payer.sync()
			shop.pay(payer, 7)
			c.prepare(r)
			got := fixture.Must(r.client().Exchange(n.soon(), shop.Device, Plan{Lines: 10}))
			require.Equal(t, c.want, r.methods, name)
			require.EqualValues(t, 23, got.Account.Balance, name)
			require.Len(t, got.Paid, 1, name)
			require.Len(t, got.News, 2, name)
		})
	}
}

func TestABrowserThatKnowsItsLineSendsNoEmptyCall(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, r, calls := n.newMember(100), n.radio(700, 300*ms, 0), 0
		browser := wire.NewBrowser(func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
			calls++
			require.NotEmpty(t, request)
			return r.carry(ctx, node, request)
		}, "")
		fixture.Must(New(n.Founding, browser, Options{Handshake: time.Second, Cold: browser.Cold}).Exchange(n.soon(), payer.Device, Plan{Lines: 10}))
		require.Equal(t, 1, calls)
	})
}

func TestASlowBrowserWithNoSignalSoonSaysSo(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, experience := n.newMember(100), new(Experience)
		fixture.Must(New(n.Founding, n, Options{Experience: experience}).Exchange(n.soon(), payer.Device, Plan{}))
		browser := wire.NewBrowser(func(ctx context.Context, _ protocol.Node, request []byte) (io.ReadCloser, error) {
			if len(request) > 0 { // as if it had taken so long to sign
				time.Sleep(100 * ms)
			}
			return nil, errCut
		}, "")
		ctx, giveUp := context.WithCancel(n.soon())
		began, options := time.Now(), Options{Handshake: 50 * ms, Cold: browser.Cold, Experience: experience}
		options.Waiting = func(trouble Trouble) {
			if trouble == Unreachable {
				giveUp()
			}
		}
		_, err := New(n.Founding, browser, options).Exchange(ctx, payer.Device, Plan{})
		require.Error(t, err)
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestALiarGainsLittleByAnnouncingALongAnswer(t *testing.T) {
	for padding, delay := range map[int]time.Duration{8 << 20: 250 * ms, 16_000: never} {
		simulate(t, func(t *testing.T, n *network) {
			m, r, began := n.newMember(10), n.radio(700, 300*ms, 0), time.Now()
			honest := r.Carrier
			r.Carrier = func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
				if node.Key != n.Founding.Charter.Nodes[0].Key {
					return honest(ctx, node, request)
				}
				lie := bytes.NewReader(wire.Reply{Result: make([]byte, padding)}.Encode())
				return io.NopCloser(readerFunc(func(into []byte) (int, error) {
					if lie.Len() < padding && throttle.Sleep(ctx, delay) != nil {
						return 0, ctx.Err()
					}
					return lie.Read(into[:min(len(into), packet)])
				})), nil
			}
			fixture.Must(r.client().ReaderOf(m.Device).Read(n.soon(), protocol.Query{Kind: protocol.QueryAccount, Account: m.account(), Height: n.Height()}))
			require.Less(t, time.Since(began), 4*time.Second)
		})
	}
}

func TestABacklogGetsThroughALineThatDropsWithoutAWord(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		payer, r := n.withBacklog(4000), n.radio(200, 300*ms, 4*time.Second)
		r.silently = true
		require.EqualValues(t, 4000, fixture.Must(r.client().Sync(patiently(t), payer.Device, 0)).Confirmed)
	})
}
