package node

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/pin"
	"ferrowmere.coop/tallyline/protocol"
)

// serve serves devices, browsers and the operator until ctx ends.
func (n *Node) serve(ctx context.Context) error {
	var service api.Service = n
	if n.parts.Service != nil {
		service = n.parts.Service(n)
	}
	pinned, err := pin.Server(n.home.Key)
	if err != nil {
		return err
	}
	forBrowsers, err := n.home.Config.WebCertificate.TLS(n.home.ACMEDir(), n.log)
	if err != nil {
		return err
	}
	server, admin, listen := api.NewServer(service, n.gap, n.log), n.adminServer(), n.home.Config.Listen
	devices := port{address: listen.API, serve: func(l net.Listener) error { return server.Serve(l, pinned) }}
	browsers := port{address: listen.Web, serve: func(l net.Listener) error { return server.Serve(l, forBrowsers) }}
	// The operator's port is last, so that a node never says it is ready before devices can reach it.
	err = servePorts(ctx, devices, browsers, port{address: listen.Admin, serve: admin.Serve})
	return errors.Join(err, server.Close(), admin.Close())
}

// adminServer shows the operator the node's health, metrics and profiles.
func (n *Node) adminServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { n.report(w, false) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) { n.report(w, true) })
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
}

func (n *Node) report(w http.ResponseWriter, mustBeReady bool) {
	health := n.Health()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set(home.KeyHeader, n.key.String())
	if mustBeReady && health.State != api.Ready {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(health) // fails only if the caller has gone
}

// A port is an address, which is empty if it is not wanted, and what to serve there.
type port struct {
	address string
	serve   func(net.Listener) error
}

// servePorts opens ports in order, and serves them until ctx ends or one fails.
func servePorts(ctx context.Context, ports ...port) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range ports {
		if p.address == "" {
			continue
		}
		// Connections are brief, so probing them would be wasted system calls.
		listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", p.address)
		if err != nil {
			group.Go(func() error { return listenError(err) }) // which closes the others
			break
		}
		group.Go(func() error { return p.serveOn(ctx, listener) })
	}
	return group.Wait()
}

func (p port) serveOn(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	if err := p.serve(listener); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}

func listenError(err error) error {
	return protocol.Errorf(home.CannotListen, "%v; stop what holds the port, or change config.json", err)
}
