package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"
)

// callerField is where a proxy names its caller.
const callerField = "X-Forwarded-For"

// ServeProxies is Serve for a port that only trusted proxies may call. Their connections are not paced, but the commands on them are.
// On no other port does a request say who sent it.
func (s *Server) ServeProxies(listener net.Listener, config *tls.Config, trusts func(netip.Addr) bool) error {
	return s.serve(s.door.ListenToProxies(listener, func(address netip.Addr) bool {
		trusted := trusts(address)
		if !trusted {
			s.warn("hung up on a caller at the port for proxies, since it is not in trusted_proxies", "address", address)
		}
		return trusted
	}), config, nil)
}

// admitCaller finds a place for the caller of a request that a proxy has sent, or returns the status with which to refuse it.
//
// It believes only the last address, since a proxy adds its own word after whatever the caller wrote. It refuses a request
// that has none, or a proxy that passed on its callers' forgeries untouched would seem to work.
func (c *conn) admitCaller(header http.Header) (refusal int) {
	said := strings.Join(header[callerField], ",")
	address, err := netip.ParseAddr(strings.TrimSpace(said[strings.LastIndexByte(said, ',')+1:]))
	if err != nil {
		c.server.warn("refused a request from a proxy, which must put its caller's address last in "+callerField, "proxy", c.stream.RemoteAddr())
		return http.StatusBadRequest
	} else if !c.stream.Place.CallFrom(address.Unmap().WithZone("")) {
		return http.StatusServiceUnavailable
	}
	return 0
}

// warn logs a message, but only once a minute.
func (s *Server) warn(message string, args ...any) {
	if s.warned.Take(message, time.Minute, time.Now()) == 0 {
		s.log.Warn(message, args...)
	}
}
