package dial_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/protocol"
)

// serve starts a TLS server, and returns it as a node.
func serve(t *testing.T, handler http.HandlerFunc) (*httptest.Server, protocol.Node) {
	t.Helper()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	config, err := pin.Server(key)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(handler)
	server.Listener = tls.NewListener(server.Listener, config)
	server.Start()
	t.Cleanup(server.Close)
	return server, protocol.Node{API: server.Listener.Addr().String(), Key: protocol.PublicKeyOf(key)}
}

func emptyReply(w http.ResponseWriter, _ *http.Request) {
	_, _ = w.Write(wire.Reply{}.Encode())
}

// counting returns a transport, and how many connections it has opened.
func counting(t *testing.T) (*dial.Transport, *atomic.Int32) {
	dials := new(atomic.Int32)
	transport := dial.New(dial.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	t.Cleanup(transport.Close)
	return transport, dials
}

func TestAConnectionIsReusedAndReplacedOnceEitherEndDropsIt(t *testing.T) {
	server, node := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !strings.Contains(string(body), "command") {
			t.Errorf("the node was sent %q", body)
		}
		emptyReply(w, r)
	})
	transport, dials := counting(t)
	submit := func(wantDials int32) {
		t.Helper()
		if _, err := transport.Submit(t.Context(), node, []byte("command"), 0); err != nil || dials.Load() != wantDials {
			t.Fatalf("after %d connections: %v; want %d", dials.Load(), err, wantDials)
		}
	}
	submit(1)
	submit(1)
	server.CloseClientConnections()
	submit(2)
	transport.Close()
	submit(3)
}

func TestNothingIsSentToANodeWithTheWrongKey(t *testing.T) {
	_, node := serve(t, func(http.ResponseWriter, *http.Request) { t.Error("the impostor got the request") })
	node.Key[0] ^= 1
	transport, _ := counting(t)
	if _, err := transport.Submit(t.Context(), node, []byte("command"), 0); !errors.Is(err, pin.ErrWrongKey) {
		t.Fatal(err)
	}
}

func TestACallThatIsGivenUpHangsUpInMidHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	hungUp := make(chan struct{})
	go func() {
		defer close(hungUp)
		if c, err := listener.Accept(); err == nil {
			defer c.Close()
			giveUp()
			_, _ = io.Copy(io.Discard, c)
		}
	}()
	transport, _ := counting(t)
	if _, err := transport.Status(ctx, protocol.Node{API: listener.Addr().String()}, 0); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	<-hungUp
}

func TestANodeCannotMakeADeviceReadWithoutEnd(t *testing.T) {
	for name, liar := range map[string]http.HandlerFunc{
		"header": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Padding", strings.Repeat("x", 16<<10))
			emptyReply(w, r)
		},
		"body": func(w http.ResponseWriter, r *http.Request) {
			_, _ = w.Write([]byte{4, 255, 255, 255, 255})
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 1<<20))
			}
		},
	} {
		_, node := serve(t, liar)
		transport, _ := counting(t)
		if _, err := transport.Read(t.Context(), node, nil); err == nil {
			t.Errorf("an overlong %s was taken", name)
		}
	}
}

func TestACallUsesTheConnectionThatConnectMade(t *testing.T) {
	server, node := serve(t, emptyReply)
	transport, dials := counting(t)
	handshake, err := transport.Connect(t.Context(), node)
	require.NoError(t, err)
	require.Positive(t, handshake)
	_, err = transport.Status(t.Context(), node, 0)
	require.NoError(t, err)
	again, err := transport.Connect(t.Context(), node)
	require.NoError(t, err)
	require.Equal(t, []any{handshake, int32(1)}, []any{again, dials.Load()})

	server.Close()
	require.Eventually(t, func() bool {
		_, err := transport.Connect(t.Context(), node)
		return err != nil
	}, time.Minute, time.Millisecond, "a connection that the node has closed still counts")
}

// watching returns a transport, and how many of its connections are open.
func watching(t *testing.T) (*dial.Transport, *atomic.Int32) {
	open := new(atomic.Int32)
	transport := dial.New(dial.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		open.Add(1)
		return watched{conn, sync.OnceFunc(func() { open.Add(-1) })}, nil
	}})
	t.Cleanup(transport.Close)
	return transport, open
}

type watched struct {
	net.Conn
	closed func()
}

func (w watched) Close() error {
	w.closed()
	return w.Conn.Close()
}

func TestAClosedTransportLeavesNoConnectionOpenAndKeepsOnlySoMany(t *testing.T) {
	arrived, answer := make(chan struct{}), make(chan struct{})
	_, node := serve(t, func(w http.ResponseWriter, r *http.Request) {
		arrived <- struct{}{}
		<-answer
		emptyReply(w, r)
	})
	transport, open := watching(t)
	callAtOnce := func(calls int, meanwhile func()) int32 {
		var calling sync.WaitGroup
		for range calls {
			calling.Go(func() { _, _ = transport.Status(t.Context(), node, 0) })
			<-arrived
		}
		meanwhile()
		for range calls {
			answer <- struct{}{}
		}
		calling.Wait()
		return open.Load()
	}
	require.EqualValues(t, 64, callAtOnce(70, func() {}))
	require.Zero(t, callAtOnce(1, transport.Close))
	require.EqualValues(t, 1, callAtOnce(1, func() {}))
}

func TestAnHTTPErrorFailsTheCallAndEndsItsConnection(t *testing.T) {
	_, node := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusBadGateway)
		emptyReply(w, r)
	})
	transport, open := watching(t)
	_, err := transport.Status(t.Context(), node, 0)
	require.ErrorContains(t, err, "502")
	require.Zero(t, open.Load())
}
