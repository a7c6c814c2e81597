package api

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/door"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// echo is a Service that gives back whatever reaches it.
type echo struct{}

func (echo) Submit(_ context.Context, command []byte) ([]byte, error) { return command, nil }
func (echo) Read(_ context.Context, query []byte) ([]byte, error)     { return query, nil }
func (echo) Crowded() bool                                            { return false }
func (echo) Wait(context.Context, client.Wait, Waiter) (client.Advice, error) {
	return client.Advice{}, nil
}
func (echo) Certificate() ([]byte, error) { return nil, nil }
func (echo) Handovers(uint32) [][]byte    { return nil }
func (echo) Health() Health               { return Health{} }

// A stalling Service works on each command until its caller has gone, and shows its connection.
type stalling struct {
	echo
	places chan *door.Conn
}

func (s stalling) Submit(ctx context.Context, _ []byte) ([]byte, error) {
	s.places <- placeOf(ctx)
	<-ctx.Done()
	close(s.places)
	return nil, ctx.Err()
}

func TestARequestIsDroppedWithItsConnectionThoughMoreBytesFollowIt(t *testing.T) {
	service, listener := stalling{places: make(chan *door.Conn)}, fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := NewServer(service, func() time.Duration { return 0 }, slog.Default())
	defer server.Close()
	go server.Serve(listener, nil)
	conn, body := fixture.Must(net.Dial("tcp", listener.Addr().String())), wire.Request{Method: wire.Submit}.Encode()
	defer conn.Close()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s%s", wire.Path, len(body), body, make([]byte, 10_000))
	place := <-service.places
	time.Sleep(watchAfter + 50*time.Millisecond) // for the node to read a byte of the rest, and stop watching
	place.Close()
	select {
	case <-service.places:
	case <-time.After(10 * time.Second):
		t.Fatal("the node still holds the request")
	}
}

// piped returns both ends of a connection that has no buffer, so the node's writes wait for the caller.
func piped(service Service, d *door.Door) (*conn, net.Conn) {
	node, caller := net.Pipe()
	return NewServer(service, nil, slog.Default()).newConn(d.Admit(node).Requests(nil)), caller
}

func sendCall(to io.Writer, body []byte) {
	fmt.Fprintf(to, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", wire.Path, len(body), body)
}

func TestARequestIsDroppedWhenItsCallerHangsUp(t *testing.T) {
	service := stalling{places: make(chan *door.Conn)}
	c, caller := piped(service, door.ForDevices())
	go c.serve()
	sendCall(caller, wire.Request{Method: wire.Submit}.Encode())
	<-service.places
	caller.Close()
	<-service.places
}

// A slow Service takes long enough for its caller to be watched.
type slow struct{ echo }

func (slow) Submit(ctx context.Context, command []byte) ([]byte, error) {
	time.Sleep(watchAfter + 100*time.Millisecond)
	return command, ctx.Err()
}

func TestAConnectionOutlastsASlowCall(t *testing.T) {
	listener, server := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), NewServer(slow{}, func() time.Duration { return 0 }, slog.Default())
	defer server.Close()
	go server.Serve(listener, fixture.Must(pin.Server(fixture.Key("node"))))
	conn := fixture.Must(tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true}))
	defer conn.Close()
	for i, replies := 0, bufio.NewReader(conn); i < 2; i++ {
		sendCall(conn, wire.Request{Method: wire.Submit, Body: []byte("hi")}.Encode())
		require.Equal(t, "hi", string(fixture.Must(wire.ReadReply(fixture.Must(http.ReadResponse(replies, nil)).Body)).Result))
	}
}

func TestNoBytesOfAnOddRequestAreTakenForTheNext(t *testing.T) {
	const next = "GET / HTTP/1.1\r\nHost: x\r\n\r\n"
	call, huge := "POST "+wire.Path+" HTTP/1.1\r\n", strings.Repeat(next, wire.MaxRequestBytes/10)
	for request, want := range map[string]string{
		call + "Content-Length : 27\r\n\r\n":                                "400 Bad Request",
		"POST / HTTP/1.1\r\nContent-Length: 27\r\n\r\n":                     "404 Not Found",
		"POST " + wire.Path + " HTTP/1.0\r\n\r\n":                           "malformed",
		call + fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(huge), huge): "too_large",
		call + "Content-Length: 0\r\nContent-Length: 27\r\n\r\n":            "",
		call + strings.Repeat("A: b\r\n", 2000) + "\r\n":                    "",
	} {
		c, caller := piped(echo{}, door.ForDevices())
		go c.serve()
		go io.WriteString(caller, request+next)
		replies := string(fixture.Must(io.ReadAll(caller)))
		require.Contains(t, replies, want)
		require.Equal(t, min(len(want), 1), strings.Count(replies, "HTTP/1.1"))
	}
}

func FuzzNoRequestCrashesTheServer(f *testing.F) {
	for method := range wire.Wait + 2 {
		f.Add(wire.Request{Method: method, Body: []byte("hi")}.Encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		c, caller := piped(echo{}, door.ForDevices())
		defer caller.Close()
		go c.serve()
		go func() {
			sendCall(caller, body)
			caller.Write(body) // as the next request
		}()
		if _, err := wire.ReadReply(fixture.Must(http.ReadResponse(bufio.NewReader(caller), nil)).Body); err != nil {
			t.Errorf("the reply cannot be read: %v", err)
		}
		_, _ = wire.ReadReply(bytes.NewReader(body)) // nor does any reply crash a device
	})
}

// An outdated Service is in epoch 0, whose rules have no command that it is sent.
type outdated struct{ echo }

func (outdated) Submit(context.Context, []byte) ([]byte, error) { return nil, protocol.ErrNewer }

func TestANodeThatIsBehindItsCallerDoesNotCallACommandTooNew(t *testing.T) {
	conn, _ := net.Pipe()
	ctx := context.WithValue(t.Context(), placeKey{}, door.ForDevices().Admit(conn))
	for epoch, want := range []protocol.Code{protocol.NewerVersion, protocol.Unavailable} {
		reply := answer(ctx, outdated{}, wire.Request{Method: wire.Submit, Epoch: uint32(epoch)}, nil)
		require.Equal(t, want, fixture.Must(wire.ReadReply(bytes.NewReader(reply))).Refusal.Code)
	}
}

func TestHTTP2IsNotSpoken(t *testing.T) {
	listener, server := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), NewServer(echo{}, func() time.Duration { return 0 }, slog.Default())
	defer server.Close()
	go server.Serve(listener, fixture.Must(pin.Server(fixture.Key("node"))))
	conn := fixture.Must(tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"}}))
	defer conn.Close()
	if got := conn.ConnectionState().NegotiatedProtocol; got != "http/1.1" {
		t.Errorf("the node chose %q", got)
	}
}

func TestRequestsThatProveNoKeyTakeTurns(t *testing.T) {
	status := wire.Request{Method: wire.Status}.Encode()
	for name, request := range map[string]string{
		"a status":         fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", wire.Path, len(status), status),
		"an unclean path":  "GET //a/../b HTTP/1.1\r\nHost: x\r\n\r\n",
		"one for net/http": "OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, server := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), NewServer(echo{}, func() time.Duration { return 0 }, slog.Default())
			defer server.Close()
			go server.Serve(listener, nil)
			conn, began := fixture.Must(net.Dial("tcp", listener.Addr().String())), time.Now()
			defer conn.Close()
			go io.WriteString(conn, strings.Repeat(request, 1000))
			for i, replies := 0, bufio.NewReader(conn); i < 1000; i++ {
				reply := fixture.Must(http.ReadResponse(replies, nil))
				require.Empty(t, reply.Header.Get("Location"))
				reply.Body.Close()
			}
			require.Greater(t, time.Since(began), 900*time.Millisecond)
		})
	}
}

func TestRepliesThatAreNotReadCountAgainstTheDoorsMemory(t *testing.T) {
	c, _ := piped(echo{}, door.ForHandshakes(4)) // which has no memory to give
	require.Error(t, c.answer(&waiter{conn: c, call: &call{status: http.StatusOK}}))
	require.Error(t, c.stream.Place.Context().Err())
}

func TestARequestThatWaitsKeepsNoFields(t *testing.T) {
	body := wire.Request{Method: wire.Submit}.Encode()
	request := fixture.Must(http.ReadRequest(bufio.NewReader(strings.NewReader(fmt.Sprintf(
		"POST %s HTTP/1.1\r\nOrigin: x\r\nTransfer-Encoding: chunked\r\nTrailer: A\r\n\r\n%x\r\n%s\r\n0\r\nB: b\r\n\r\n", wire.Path, len(body), body)))))
	c, caller := piped(echo{}, door.ForDevices())
	call := fixture.Must(c.read(request))
	require.Nil(t, request.Header)
	require.Nil(t, request.Trailer)
	go c.send(call, nil, false)
	require.Equal(t, "*", fixture.Must(http.ReadResponse(bufio.NewReader(caller), nil)).Header.Get("Access-Control-Allow-Origin"))
}

// A releasing Service has something to give back once its reply has gone.
type releasing struct {
	echo
	released chan struct{}
}

func (s releasing) Read(ctx context.Context, _ []byte) ([]byte, error) {
	OnceReplied(ctx, func() { close(s.released) })
	return nil, nil
}

func TestWhatIsHeldForAReplyIsReleasedOnlyOnceTheCallerHasItOrHasGone(t *testing.T) {
	service := releasing{released: make(chan struct{})}
	c, caller := piped(service, door.ForDevices())
	go c.serve()
	sendCall(caller, wire.Request{Method: wire.Read}.Encode())
	fixture.Must(caller.Read(make([]byte, 1)))
	select {
	case <-service.released:
		t.Fatal("it was released before the reply had gone")
	default:
	}
	c.stream.Place.Close()
	<-service.released
}

type panicking struct{ echo }

func (panicking) Read(context.Context, []byte) ([]byte, error) { panic("planted") }

type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

// Devices lose signal in mid-handshake all day long, and strangers send anything.
func TestAPanicIsLoggedAsAnErrorAndAFailedHandshakeIsNot(t *testing.T) {
	log, listener := make(lines, 10), fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := NewServer(panicking{}, func() time.Duration { return 0 }, slog.New(slog.NewTextHandler(log, nil)))
	defer server.Close()
	go server.Serve(listener, fixture.Must(pin.Server(fixture.Key("node"))))
	stranger := fixture.Must(net.Dial("tcp", listener.Addr().String()))
	defer stranger.Close()
	io.WriteString(stranger, "this is no greeting")
	io.Copy(io.Discard, stranger)
	require.Empty(t, log)

	conn, body := fixture.Must(tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})), wire.Request{Method: wire.Read}.Encode()
	defer conn.Close()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", wire.Path, len(body), body)
	io.Copy(io.Discard, conn)
	require.Len(t, log, 1)
	require.Regexp(t, "level=ERROR.*http: panic serving.*planted", <-log) // which is what local.Node.Panicked looks for
}

func TestANodeThatCanConfirmNothingLetsCallersBeginOnlyInTurn(t *testing.T) {
	listener, server := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), NewServer(echo{}, func() time.Duration { return time.Hour }, slog.Default())
	defer server.Close()
	server.Refusing = func() bool { return true }
	go server.Serve(listener, nil)
	began := time.Now()
	for range 1000 {
		conn := fixture.Must(net.Dial("tcp", listener.Addr().String()))
		io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		require.Contains(t, string(fixture.Must(io.ReadAll(conn))), "404")
		conn.Close()
	}
	require.Greater(t, time.Since(began), 900*time.Millisecond)
}
