package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// A naming Service answers with the caller's address.
type naming struct{ echo }

func (naming) Read(ctx context.Context, _ []byte) ([]byte, error) {
	return fmt.Append(nil, Caller(ctx)[1]), nil
}

func TestOnlyATrustedProxysOwnWordNamesACaller(t *testing.T) {
	log := make(lines, 10)
	server := NewServer(naming{}, func() time.Duration { return 0 }, slog.New(slog.NewTextHandler(log, nil)))
	defer server.Close()
	dial := func(serve func(net.Listener) error) (ask func(fields string) string) {
		listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
		go serve(listener)
		conn := fixture.Must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(closer(conn))
		replies, body := bufio.NewReader(conn), wire.Request{Method: wire.Read}.Encode()
		return func(fields string) string {
			fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s", wire.Path, fields, len(body), body)
			reply, err := http.ReadResponse(replies, nil)
			if err != nil {
				return "no reply"
			} else if reply.StatusCode != http.StatusOK {
				return reply.Status
			}
			defer io.Copy(io.Discard, reply.Body)
			return string(fixture.Must(wire.ReadReply(reply.Body)).Result)
		}
	}
	proxy := func(trusted bool) func(string) string {
		return dial(func(l net.Listener) error {
			return server.ServeProxies(l, nil, func(netip.Addr) bool { return trusted })
		})
	}
	const forged = "X-Forwarded-For: 198.51.100.1\r\n"
	require.Equal(t, "127.0.0.1/32", dial(func(l net.Listener) error { return server.Serve(l, nil) })(forged))
	require.Equal(t, "no reply", proxy(false)(forged))
	require.Contains(t, <-log, "trusted_proxies")

	ask := proxy(true)
	for fields, want := range map[string]string{
		"X-Forwarded-For: 192.0.2.1\r\n":                              "192.0.2.1/32",
		forged + "X-Forwarded-For: 192.0.2.2\r\n":                     "192.0.2.2/32",
		"x-forwarded-for: 198.51.100.1, 192.0.2.3\r\n":                "192.0.2.3/32",
		"X-Forwarded-For: ::ffff:192.0.2.4\r\nX-Real-Ip: 1.1.1.1\r\n": "192.0.2.4/32",
		"X-Forwarded-For: 2001:db8::1\r\n":                            "2001:db8::/64",
	} {
		require.Equal(t, want, ask(fields))
	}
	for _, fields := range []string{"", "X-Forwarded-For: unknown\r\n", forged + "X-Forwarded-For:\r\n"} {
		require.Equal(t, "400 Bad Request", proxy(true)(fields))
	}
	require.Contains(t, <-log, "X-Forwarded-For")
	require.Empty(t, log, "each warning comes once")
}

// A distant connection comes from a network of its own.
type distant struct {
	net.Conn
	number int
}

func (d distant) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(byte(d.number>>8), byte(d.number), 0, 1)}
}

func TestAProxysConnectionOutlastsACallerWhoIsTurnedAway(t *testing.T) {
	server, listener := NewServer(echo{}, nil, slog.Default()), fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	var last io.Closer
	for n := 0; ; n++ {
		node, _ := net.Pipe()
		place := server.door.Admit(distant{node, n})
		if place == nil {
			break
		}
		place.Serving()
		last = place
	}
	go server.ServeProxies(listener, nil, netip.Addr.IsLoopback)
	conn := fixture.Must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	replies, body := bufio.NewReader(conn), wire.Request{Method: wire.Submit, Body: make([]byte, 30_000)}.Encode()
	ask := func() int {
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nX-Forwarded-For: 192.0.2.1\r\nContent-Length: %d\r\n\r\n%s", wire.Path, len(body), body)
		return fixture.Must(http.ReadResponse(replies, nil)).StatusCode
	}
	require.Equal(t, http.StatusServiceUnavailable, ask())
	last.Close()
	require.Equal(t, http.StatusOK, ask())
}
