package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxConnections is for each listener.
	maxConnections = 6144
	// sourceShare is how many of them one address can count on.
	sourceShare = 32
	// connectionGrace is how long a caller has to send its request when the
	// node is full: enough for a 500-spend sync at 300 ms and 100 kbit/s.
	connectionGrace = 2 * time.Second
	// requestTimeout is how long it has otherwise.
	requestTimeout = time.Minute
	// ownBodyBytes is how much any request may hold. What larger ones hold
	// beyond it comes out of sharedBodyBytes, so they cannot crowd out syncs.
	ownBodyBytes    = 16 << 10
	sharedBodyBytes = 128 << 20
)

// A Server serves one Service on any number of listeners.
type Server struct {
	http    *http.Server
	backlog func() int
}

// NewServer makes a server for service, whose backlog is the commands under way.
func NewServer(service Service, backlog func() int, log *slog.Logger) *Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &Server{backlog: backlog, http: &http.Server{
		Handler:           boundBodies(newHandler(service)),
		Protocols:         &protocols,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 8, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10},
		MaxHeaderBytes:    8 << 10,
		ReadHeaderTimeout: requestTimeout / 4,
		ReadTimeout:       requestTimeout,
		WriteTimeout:      2 * requestTimeout,
		IdleTimeout:       requestTimeout / 2,
		// Devices lose signal in mid-handshake all day long.
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, underlying(c))
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				underlying(c).served()
			}
		},
	}}
}

// Serve answers callers on listener until Close. With no TLS configuration it
// speaks plain HTTP, which is for loopback or for use behind a proxy.
func (s *Server) Serve(listener net.Listener, config *tls.Config) error {
	listener = &pacedListener{Listener: newDoor(listener, maxConnections, sourceShare, connectionGrace), backlog: s.backlog}
	if config != nil {
		config = config.Clone()
		config.NextProtos = append([]string{"h2", "http/1.1"}, config.NextProtos...)
		listener = tls.NewListener(listener, config)
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close drops every listener and connection. Callers move on to another node.
func (s *Server) Close() error { return s.http.Close() }

func underlying(c net.Conn) *conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return c.(*conn)
}

// boundBodies limits the memory that all requests' bodies hold together.
func boundBodies(next http.Handler) http.Handler {
	shared := semaphore.NewWeighted(sharedBodyBytes)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := &meteredBody{ReadCloser: http.MaxBytesReader(w, r.Body, maxMessage), shared: shared}
		defer func() { shared.Release(body.taken) }()
		metered := *r
		metered.Body = body
		next.ServeHTTP(w, &metered)
	})
}

var errNoMemory = errors.New("too many large requests are under way; try again shortly")

// A meteredBody pays for bytes as they arrive rather than as they are
// announced, so a caller cannot reserve memory that it never fills.
type meteredBody struct {
	io.ReadCloser
	shared      *semaphore.Weighted
	read, taken int64
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += int64(n)
	if owed := b.read - ownBodyBytes - b.taken; owed > 0 {
		if !b.shared.TryAcquire(owed) {
			return n, errNoMemory
		}
		b.taken += owed
	}
	return n, err
}
