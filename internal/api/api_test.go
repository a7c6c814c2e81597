package api

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/door"
)

// echo is a Service that gives back whatever reaches it.
type echo struct{}

func (echo) Submit(_ context.Context, command []byte) ([]byte, error) { return command, nil }
func (echo) Read(_ context.Context, query []byte) ([]byte, error)     { return query, nil }
func (echo) Certificate() ([]byte, error)                             { return nil, nil }
func (echo) Handovers(uint32) [][]byte                                { return nil }
func (echo) Health() Health                                           { return Health{} }

func FuzzNoRequestCrashesTheServer(f *testing.F) {
	for method := range wire.Status + 2 {
		f.Add(wire.Request{Method: method, Body: []byte("hi")}.Encode())
	}
	handler := newHandler(echo{})
	f.Fuzz(func(t *testing.T, body []byte) {
		conn, _ := net.Pipe()
		ctx := context.WithValue(t.Context(), placeKey{}, door.ForDevices().Admit(conn))
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, httptest.NewRequestWithContext(ctx, http.MethodPost, wire.Path, bytes.NewReader(body)))
		if _, err := wire.ReadReply(reply.Body); err != nil {
			t.Errorf("the reply cannot be read: %v", err)
		}
		_, _ = wire.ReadReply(bytes.NewReader(body)) // nor does any reply crash a device
	})
}
