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
	"ferrowmere.coop/tallyline/internal/home"
	"ferrowmere.coop/tallyline/internal/pin"
	"ferrowmere.coop/tallyline/protocol"
)

// serveClients serves the API to devices and to browsers until ctx ends.
func (n *Node) serveClients(ctx context.Context) error {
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
	server, listen := api.NewServer(service, n.backlog, n.log), n.home.Config.Listen
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return serveOn(ctx, listen.API, func(l net.Listener) error { return server.Serve(l, pinned) })
	})
	if listen.Web != "" {
		group.Go(func() error {
			return serveOn(ctx, listen.Web, func(l net.Listener) error { return server.Serve(l, forBrowsers) })
		})
	}
	return errors.Join(group.Wait(), server.Close())
}

// backlog is the work that new callers would wait behind. A node that cannot
// serve has none: it should tell them so at once.
func (n *Node) backlog() int {
	t, err := n.serving()
	if err != nil || t.quorumInReach() != nil {
		return 0
	}
	return t.desk.backlog()
}

// serveAdmin serves the operator's port until ctx ends.
func (n *Node) serveAdmin(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { n.report(w, nil) })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		t, err := n.serving()
		if err == nil {
			err = t.quorumInReach()
		}
		n.report(w, err)
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer server.Close()
	return serveOn(ctx, n.home.Config.Listen.Admin, server.Serve)
}

func (n *Node) report(w http.ResponseWriter, problem error) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set(home.KeyHeader, n.key.String())
	if problem != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(w).Encode(n.Health()) // fails only if the caller has gone
}

// serveOn runs serve on a new listener, and closes it when ctx ends.
func serveOn(ctx context.Context, address string, serve func(net.Listener) error) error {
	// Connections are brief, so probing them would be wasted system calls.
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
	if err != nil {
		return listenError(err)
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	if err := serve(listener); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}

func listenError(err error) error {
	return protocol.Errorf(home.CannotListen, "%v; stop what holds the port, or change config.json", err)
}
