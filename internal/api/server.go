package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/door"
)

// requestTimeout is how long a caller has to finish its request: longer than a client ever waits.
const requestTimeout = 5 * time.Minute

// A Server serves one Service on any number of listeners.
type Server struct {
	// Refusing, if it is set before Serve, reports whether the node can confirm nothing just now.
	Refusing func() bool

	service Service
	http    *http.Server
	door    *door.Door
	gap     func() time.Duration
	back    *returns
	serving sync.Once
}

// NewServer makes a server for service, which lets new callers in a gap apart.
func NewServer(service Service, gap func() time.Duration, log *slog.Logger) *Server {
	// Not HTTP/2: net/http lets each such connection hold most of a megabyte that the door cannot see.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	back := newReturns()
	return &Server{service: service, back: back, door: door.ForDevices(), gap: gap, http: &http.Server{
		Handler:           newHandler(service, back),
		Protocols:         &protocols,
		MaxHeaderBytes:    2 << 10, // net/http adds 4 KiB. Clients send no cookies.
		ReadHeaderTimeout: 15 * time.Second,
		ReadTimeout:       requestTimeout,
		WriteTimeout:      requestTimeout + 2*time.Minute,
		IdleTimeout:       30 * time.Second,
		// Its own handler for OPTIONS would keep the headers while it waits for a body.
		DisableGeneralOptionsHandler: true,
		// It hears nothing of failed handshakes, so what it logs is a panic, or that the port cannot accept.
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelError),
		ConnContext: func(_ context.Context, c net.Conn) context.Context {
			// net/http does not notice the end of a connection that has sent more after its request.
			stream := c.(*door.Stream)
			return context.WithValue(context.WithValue(stream.Place.Context(), placeKey{}, stream.Place), streamKey{}, stream)
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if stream := c.(*door.Stream); state == http.StateIdle {
				stream.AwaitHeaders()
				stream.Place.Idle()
			}
		},
	}}
}

// Serve answers callers on listener until Close. With no TLS configuration it
// speaks plain HTTP, which is for loopback or for use behind a proxy.
func (s *Server) Serve(listener net.Listener, config *tls.Config) error {
	s.serving.Do(func() { go s.http.Serve(s.back) }) // until Close
	listener = &pacedListener{Listener: s.door.Listen(listener), gap: s.gap, refusing: s.Refusing}
	if config != nil {
		config = config.Clone()
		config.NextProtos = append([]string{"http/1.1"}, config.NextProtos...)
	}
	if err := s.http.Serve(streams{listener, config}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close drops every listener and connection. Callers move on to another node.
func (s *Server) Close() error {
	defer s.door.CloseSeats()
	return s.http.Close()
}

// Queued returns how many callers are waiting to be let in.
func (s *Server) Queued() int { return s.door.Queued() }

// streams gives net/http its connections with TLS and the door's accounts already beneath them.
type streams struct {
	net.Listener
	config *tls.Config
}

func (l streams) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return c.(*door.Conn).Requests(l.config), nil
}

// newHandler serves any origin. Every request carries its own signature and no cookie, so a foreign
// page gains nothing by calling it. A call needs no header, so a browser sends no preflight.
func newHandler(service Service, back *returns) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Parsed, tiny fields take many times their length. So none is kept.
		caller := &waiter{fromPage: r.Header.Get("Origin") != "", back: back}
		r.Header, r.Trailer = nil, nil
		if stream, ok := r.Context().Value(streamKey{}).(*door.Stream); ok {
			stream.DropHeaders()
			caller.stream = stream
		}
		// A ServeMux would redirect some paths, with replies several times as long as the request.
		if r.Method != http.MethodPost || r.URL.Path != wire.Path {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		setHeaders(w.Header(), caller.fromPage)
		var replied []func()
		defer func() {
			for _, release := range replied {
				release()
			}
		}()
		ctx := context.WithValue(r.Context(), repliedKey{}, &replied)
		reply := serve(ctx, service, r, caller)
		if caller.seated {
			caller.take(w)
			return
		} else if caller.taken != nil { // It found no seat, so it will be away for a while, and descriptors may be short.
			w.Header().Set("Connection", "close")
		}
		defer Hold(ctx, cap(reply))() // for as long as the caller takes to read it
		_, _ = w.Write(reply)         // fails only if the caller has gone
	})
}

func setHeaders(h http.Header, fromPage bool) {
	if h.Set("Content-Type", "application/octet-stream"); fromPage {
		h.Set("Access-Control-Allow-Origin", "*")
	}
}
