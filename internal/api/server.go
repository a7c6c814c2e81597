package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/door"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// acceptAgainAfter is the pause after a port has failed to accept, as it does when descriptors run out.
const acceptAgainAfter = 100 * time.Millisecond

// A Server serves one Service on any number of listeners.
type Server struct {
	// Refusing, if it is set before Serve, reports whether the node can confirm nothing just now.
	Refusing func() bool

	service Service
	door    *door.Door
	gap     func() time.Duration
	log     *slog.Logger
	alive   context.Context
	stop    context.CancelFunc
	workers *throttle.Workers
	line    *line
	warned  *throttle.Limiter[string]
}

// NewServer makes a server for service, which lets commands in a gap apart: see pace.go.
func NewServer(service Service, gap func() time.Duration, log *slog.Logger) *Server {
	s := &Server{service: service, door: door.ForDevices(), gap: gap, log: log}
	s.line, s.warned = newLine(), throttle.NewLimiter[string](0)
	s.alive, s.stop = context.WithCancel(context.Background())
	s.workers = throttle.NewWorkers(s.alive)
	return s
}

// Serve answers callers on listener until Close. With no TLS configuration it
// speaks plain HTTP, which is for loopback.
func (s *Server) Serve(listener net.Listener, config *tls.Config) error {
	paced := &pacedListener{Listener: s.door.Listen(listener), gap: s.gap, refusing: s.Refusing}
	paced.shedder, _ = s.service.(Shedder)
	return s.serve(paced, config, paced)
}

// serve answers the connections of a door's listener, which pacedBy has let in unless it is nil.
func (s *Server) serve(listener net.Listener, config *tls.Config, pacedBy *pacedListener) error {
	defer listener.Close()
	defer context.AfterFunc(s.alive, func() { listener.Close() })()
	if config != nil {
		config = config.Clone()
		// Not HTTP/2: net/http lets each such connection hold most of a megabyte that the door cannot see.
		config.NextProtos = append([]string{"http/1.1"}, config.NextProtos...)
		// A reply is of no use until it is whole, and each small record would take a system call.
		config.DynamicRecordSizingDisabled = true
	}
	for {
		place, err := listener.Accept()
		switch {
		case err == nil:
			c := s.newConn(place.(*door.Conn).Requests(config))
			c.entry.ticket.Store(pacedBy)
			s.workers.Go(c.serve)
		case s.alive.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.log.Error("a port cannot accept callers", "error", err)
			_ = throttle.Sleep(s.alive, acceptAgainAfter) // the next Accept fails if the server has been closed
		}
	}
}

// Close drops every listener and connection. Callers move on to another node.
func (s *Server) Close() error {
	s.stop()
	s.door.CloseSeats()
	return nil
}

// Queued returns how many callers are waiting to be let in.
func (s *Server) Queued() int { return s.door.Queued() + int(s.line.waiting.Load()) }
