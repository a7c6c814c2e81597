package api

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// serveWeb serves with a configuration like the web port's under ACME, and returns the address.
func serveWeb(t *testing.T, refusing bool) string {
	listener, server := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), NewServer(echo{}, func() time.Duration { return 0 }, slog.Default())
	t.Cleanup(func() { server.Close() })
	server.Refusing = func() bool { return refusing }
	go server.Serve(listener, &tls.Config{Certificates: fixture.Must(pin.Server(fixture.Key("node"))).Certificates, NextProtos: []string{"acme-tls/1"}})
	return listener.Addr().String()
}

// An authority shakes hands and sends no request. A new node needs its certificate before it has a seat.
func TestAnAuthoritysChallengeIsAnswered(t *testing.T) {
	for _, refusing := range []bool{false, true} {
		conn := fixture.Must(tls.Dial("tcp", serveWeb(t, refusing), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"acme-tls/1"}}))
		require.Equal(t, "acme-tls/1", conn.ConnectionState().NegotiatedProtocol)
		conn.Close()
	}
}

// A dribbling connection sends a few bytes at a time.
type dribbling struct{ net.Conn }

func (d dribbling) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, 333) {
		if _, err := d.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func TestTheLargestRequestsArriveInTheLongestRecordsHoweverThoseAreSplit(t *testing.T) {
	address, command := serveWeb(t, false), bytes.Repeat([]byte("x"), protocol.MaxCommandBytes)
	body := wire.Request{Method: wire.Submit, Body: command}.Encode()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		conn := tls.Client(dribbling{fixture.Must(net.Dial("tcp", address))}, &tls.Config{InsecureSkipVerify: true, MaxVersion: version, DynamicRecordSizingDisabled: true})
		defer conn.Close()
		replies := bufio.NewReader(conn)
		for range 3 {
			fixture.Must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", wire.Path, len(body), body))
			response := fixture.Must(http.ReadResponse(replies, nil))
			require.True(t, bytes.Equal(command, fixture.Must(wire.ReadReply(response.Body)).Result))
			response.Body.Close()
		}
	}
}
