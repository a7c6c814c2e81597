package api

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// BenchmarkVisit is a connection and three calls, as a wallet's sync makes them. It counts both ends.
func BenchmarkVisit(b *testing.B) {
	body := wire.Request{Method: wire.Submit, Body: make([]byte, 2000)}.Encode()
	request := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s", wire.Path, strings.Repeat("Sec-Fetch-Site: cross-site\r\n", 12), len(body), body)
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256} {
		b.Run(curve.String(), func(b *testing.B) {
			listener, server := fixture.Must(net.Listen("tcp", "127.0.0.1:0")), NewServer(echo{}, func() time.Duration { return 0 }, slog.Default())
			defer server.Close()
			go server.Serve(listener, &tls.Config{Certificates: fixture.Must(pin.Server(fixture.Key("node"))).Certificates})
			for b.Loop() {
				conn := fixture.Must(tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{curve}}))
				replies := bufio.NewReader(conn)
				for range 3 {
					io.WriteString(conn, request)
					io.Copy(io.Discard, fixture.Must(http.ReadResponse(replies, nil)).Body)
				}
				conn.Close()
			}
		})
	}
}
