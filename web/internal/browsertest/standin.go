package browsertest

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web"
)

// A StandIn serves the wallet, and answers for all the nodes of a ledger in this process, whose web addresses must be empty.
type StandIn struct {
	Origin string
	Routes *http.ServeMux
	// NoSignal cuts off the nodes, but not the site.
	NoSignal atomic.Bool
}

const shiftedClock = `{
	const Real = Date, ahead = %d;
	globalThis.Date = class extends Real {
		constructor(...given) { super(...(given.length ? given : [Real.now() + ahead])); }
		static now() { return Real.now() + ahead; }
	};
}
`

// NewStandIn starts one. If now is not nil, its pages keep that time, and it serves no service worker.
func NewStandIn(t testing.TB, roster *protocol.Roster, nodes client.Transport, now func() time.Time) *StandIn {
	site, err := web.New(roster)
	require.NoError(t, err)
	s, files, routes := new(StandIn), site.Handler(), http.NewServeMux()
	withClock := func(w http.ResponseWriter, r *http.Request) {
		file := httptest.NewRecorder()
		files.ServeHTTP(file, httptest.NewRequest(http.MethodGet, r.URL.Path, nil))
		w.Header().Set("Content-Type", "text/javascript")
		w.Header().Set("Cache-Control", "no-store")
		fmt.Fprintf(w, shiftedClock+"%s", time.Until(now()).Milliseconds(), file.Body)
	}
	routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding") // under the race detector, compressing the program takes minutes
		files.ServeHTTP(w, r)
	})
	if s.Routes = routes; now != nil {
		routes.HandleFunc("/sw.js", http.NotFound)
		routes.HandleFunc("/common/core.js", withClock)
		routes.HandleFunc("/common/worker.js", withClock)
	}
	routes.HandleFunc(wire.Path, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, err := wire.DecodeRequest(body)
		if s.NoSignal.Load() {
			panic(http.ErrAbortHandler)
		}
		request = request.WithoutQuery()
		var reply wire.Reply
		switch node := roster.Committee().Nodes[0]; {
		case err != nil:
		case request.Method == wire.Submit:
			var answer client.Reply
			answer, err = nodes.Submit(r.Context(), node, request.Body, request.Epoch)
			reply.Result = answer.Confirmation
		case request.Method == wire.Read:
			reply.Result, err = nodes.Read(r.Context(), node, request.Body)
		case request.Method == wire.Status:
			var status client.Status
			status, err = nodes.Status(r.Context(), node, request.Epoch)
			reply.Result = status.Certificate
		}
		if err != nil && !errors.As(err, &reply.Refusal) {
			reply.Refusal = &protocol.Error{Code: protocol.Unavailable}
		}
		w.Write(reply.Encode())
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	s.Origin = server.URL
	return s
}
