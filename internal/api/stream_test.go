package api

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/door"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

// A scripted connection sends some bytes, and keeps all that it is sent.
type scripted struct {
	net.Conn
	sends io.Reader
	got   bytes.Buffer
}

func (s *scripted) Read(p []byte) (int, error)  { return s.sends.Read(p) }
func (s *scripted) Write(p []byte) (int, error) { return s.got.Write(p) }

// The server recovers from a panic, so only its log shows one.
func FuzzAnyStreamGetsWholeRepliesAndCausesNoPanic(f *testing.F) {
	call := "POST " + wire.Path + " HTTP/1.1\r\nHost: x\r\n"
	f.Add(call + "Origin: y\r\nContent-Length: 2\r\n\r\nhi" + call + "Connection: close\r\n\r\n")
	f.Add(call + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\nTrailer: A\r\n\r\n2;x=y\r\nhi\r\n0\r\nA: b\r\n\r\n" + call + "\r\n")
	f.Add("HEAD / HTTP/1.1\r\n\r\nOPTIONS * HTTP/1.1\r\n\r\nCONNECT x:1 HTTP/1.1\r\n\r\nPRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	f.Fuzz(func(t *testing.T, stream string) {
		synctest.Test(t, func(t *testing.T) {
			var log bytes.Buffer
			end, _ := net.Pipe()
			caller, server := &scripted{Conn: end, sends: strings.NewReader(stream)}, NewServer(echo{}, nil, slog.New(slog.NewTextHandler(&log, nil)))
			defer server.Close()
			place := door.ForDevices().Admit(caller)
			server.newConn(place.Requests(nil)).serve()
			require.Empty(t, log.String())
			require.Error(t, place.Context().Err(), "the place was not given up")
			for replies := bufio.NewReader(&caller.got); replies.Buffered()+caller.got.Len() > 0; {
				response := fixture.Must(http.ReadResponse(replies, nil))
				if body := fixture.Must(io.ReadAll(response.Body)); response.StatusCode == http.StatusOK {
					fixture.Must(wire.ReadReply(bytes.NewReader(body)))
				}
			}
		})
	})
}
