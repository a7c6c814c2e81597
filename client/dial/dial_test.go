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
	"sync/atomic"
	"testing"

	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/pin"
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
