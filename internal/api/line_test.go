package api

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

const fullGap = 64 * time.Millisecond

// A full Service takes each command for a refill, whose bytes name its sender.
type full struct{ echo }

func (full) Submit(ctx context.Context, command []byte) ([]byte, error) {
	return command, AwaitPace(ctx, string(command), time.Hour)
}

// A pipes is a port whose callers have no buffers, so that its tests can use virtual time.
type pipes struct {
	net.Listener
	callers chan net.Conn
	closed  context.Context
	server  *Server
}

func servePipes(t *testing.T) *pipes {
	p := &pipes{callers: make(chan net.Conn, 10_000), server: NewServer(full{}, func() time.Duration { return fullGap }, slog.Default())}
	p.closed = p.server.alive
	go p.server.Serve(p, nil)
	t.Cleanup(func() {
		p.server.Close()
		time.Sleep(fullGap)
	})
	return p
}

func (p *pipes) Close() error { return nil }

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.callers:
		return c, nil
	case <-p.closed.Done():
		return nil, net.ErrClosed
	}
}

// dial joins the port's queue, and returns a way to make calls.
func (p *pipes) dial() func(wire.Method, string) {
	node, caller := net.Pipe()
	p.callers <- node
	replies := bufio.NewReader(caller)
	return func(method wire.Method, body string) {
		sendCall(caller, wire.Request{Method: method, Body: []byte(body)}.Encode())
		reply := fixture.Must(http.ReadResponse(replies, nil))
		fixture.Must(wire.ReadReply(reply.Body))
		reply.Body.Close()
	}
}

func TestEachRefillPassesThePaceOnceOnANewConnectionOrAnOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := servePipes(t), time.Now()
		var call func(wire.Method, string)
		for range 100 {
			call = p.dial()
			call(wire.Submit, "a refill")
		}
		require.InDelta(t, 100, float64(time.Since(began)/fullGap), 2)
		for range 100 {
			call(wire.Submit, "a refill")
		}
		require.InDelta(t, 200, float64(time.Since(began)/fullGap), 4)
	})
}

func TestCallersWhoOnlyReadTakeNoneOfARefillsPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := servePipes(t), time.Now()
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 500 {
			call := p.dial()
			readers.Go(func() { call(wire.Read, "a query") })
		}
		p.dial()(wire.Submit, "a refill")
		require.Less(t, time.Since(began), 30*fullGap) // Otherwise it would take 500.
	})
}

func TestOneSendersCommandsHoldUpNeitherAnothersNorAnyRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := servePipes(t)
		var calls []func(wire.Method, string)
		for range 101 {
			calls = append(calls, p.dial())
			calls[len(calls)-1](wire.Submit, "which uses the ticket")
		}
		var flood sync.WaitGroup
		var done atomic.Int32
		for _, call := range calls[1:] {
			flood.Go(func() { call(wire.Submit, "greedy"); done.Add(1) })
		}
		synctest.Wait()
		require.EqualValues(t, 100-done.Load(), p.server.Queued())
		began := time.Now()
		calls[0](wire.Read, "a query")
		require.Zero(t, time.Since(began))
		calls[0](wire.Submit, "modest")
		require.LessOrEqual(t, time.Since(began), 3*fullGap)
		flood.Wait()
	})
}
