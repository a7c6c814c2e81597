package api

import (
	"bufio"
	"context"
	"crypto/sha256"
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

// BenchmarkLine is refills that pass the line at a node whose processors are taken up by 200 readers. Each then wakes a goroutine, as a command wakes consensus.
func BenchmarkLine(b *testing.B) {
	server := NewServer(echo{}, func() time.Duration { return 100 * time.Microsecond }, slog.Default())
	defer server.Close()
	ctx, passed := context.WithValue(b.Context(), entryKey{}, &entry{server: server}), make(chan struct{}, 1000)
	for range 100 {
		turn := make(chan struct{})
		for _, yield := range []func(){func() { turn <- struct{}{} }, func() { <-turn }} {
			go func() {
				for ; ctx.Err() == nil; yield() {
					sha256.Sum256(make([]byte, 30_000))
				}
			}()
		}
	}
	for sender := range 1000 {
		go func() {
			for AwaitPace(ctx, sender, time.Hour) == nil {
				done := make(chan struct{})
				go func() { passed <- struct{}{}; close(done) }()
				<-done
			}
		}()
	}
	for b.Loop() {
		<-passed
	}
}
