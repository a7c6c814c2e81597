package api

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// A seating Service seats every caller that waits, and passes it on.
type seating struct {
	echo
	address string
	server  *Server
	seated  chan Waiter
}

func (s *seating) Wait(_ context.Context, _ client.Wait, caller Waiter) (client.Advice, error) {
	if caller.Sit() {
		s.seated <- caller
	}
	return client.Advice{}, nil
}

func newSeating(t testing.TB) *seating {
	listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	s := &seating{address: listener.Addr().String(), seated: make(chan Waiter)}
	s.server = NewServer(s, func() time.Duration { return 0 }, slog.Default())
	t.Cleanup(func() { s.server.Close() })
	go s.server.Serve(listener, fixture.Must(pin.Server(fixture.Key("node"))))
	return s
}

func (s *seating) dial(t testing.TB) *tls.Conn {
	conn := fixture.Must(tls.Dial("tcp", s.address, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}))
	t.Cleanup(closer(conn.NetConn()))
	return conn
}

func closer(c io.Closer) func() { return func() { c.Close() } }

func post(conn net.Conn, request wire.Request, andThen string) {
	body := request.Encode()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nOrigin: y\r\nContent-Length: %d\r\n\r\n%s%s", wire.Path, len(body), body, andThen)
}

func hear(t testing.TB, conn net.Conn) []byte {
	response := fixture.Must(http.ReadResponse(bufio.NewReader(conn), nil))
	defer response.Body.Close()
	require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"))
	return fixture.Must(wire.ReadReply(response.Body)).Result
}

var aWait = wire.Request{Method: wire.Wait, Body: wire.EncodeWait(client.Wait{Query: []byte("a query")})}

func TestAConnectionThatHasWaitedCarriesMoreCalls(t *testing.T) {
	s := newSeating(t)
	conn, advice := s.dial(t), client.Advice{Word: client.NotYet}
	for range 3 {
		post(conn, aWait, "")
		require.True(t, (<-s.seated).Tell(advice))
		require.Equal(t, wire.EncodeAdvice(advice), hear(t, conn))
		post(conn, wire.Request{Method: wire.Read, Body: []byte("a query")}, "")
		require.Equal(t, "a query", string(hear(t, conn)))
	}
}

func TestAnEarlierReleaseThatWaitsForItsPayersIsToldToReadAtOnce(t *testing.T) {
	conn := newSeating(t).dial(t)
	for _, body := range []string{
		"000000c3500000000000000000aa",                 // for its turn
		"010000c3500000000000000007aa",                 // for the end of a rush
		"810000c35000000000000000070000000200000003aa", // the same, with counts of its payers
		"830000c35000000000000000000000000000000000aa", // for an idle node
	} {
		post(conn, wire.Request{Method: wire.Wait, Body: fixture.Must(hex.DecodeString(body))}, "")
		require.Equal(t, wire.EncodeAdvice(client.Advice{Word: client.ReadNow}), hear(t, conn), body)
	}
}

func TestASeatIsLostByTalkingOutOfTurnAndWhenTheServerCloses(t *testing.T) {
	s := newSeating(t)
	for _, andThen := range []string{"GET / HTTP/1.1\r\n", ""} {
		conn := s.dial(t)
		post(conn, aWait, andThen)
		caller := <-s.seated
		if andThen == "" {
			s.server.Close()
		}
		reply, _ := io.ReadAll(conn)
		require.Empty(t, reply)
		require.False(t, caller.Tell(client.Advice{}))
	}
}

// Each caller first sends a full log. The memory includes about 300 bytes for the caller's own socket.
func BenchmarkSeat(b *testing.B) {
	live := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	const callers = 2000
	for b.Loop() {
		s, before := newSeating(b), live()
		var waiters []Waiter
		for range callers {
			conn := s.dial(b)
			post(conn, wire.Request{Method: wire.Status, Body: make([]byte, 13_000)}, "")
			hear(b, conn)
			post(conn, aWait, "")
			waiters = append(waiters, <-s.seated)
		}
		b.ReportMetric((live()-before)/callers, "B/seat")
		runtime.KeepAlive(waiters)
		s.server.Close()
	}
}
