package phone

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestABrowserGreetsANodeOnceOnOneHybridConnection(t *testing.T) {
	type call struct {
		from, origin string
		curve        tls.CurveID
		empty        bool
	}
	calls := make(chan call, 3)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls <- call{r.RemoteAddr, r.Header.Get("Origin"), r.TLS.CurveID, len(fixture.Must(io.ReadAll(r.Body))) == 0}
		fixture.Must(w.Write(wire.Reply{}.Encode()))
	}))
	defer server.Close()
	b, node := NewBrowser(new(net.Dialer).DialContext), protocol.Node{Web: server.URL}
	defer b.Close()
	fixture.Must(b.Connect(t.Context(), node))
	fixture.Must(b.Connect(t.Context(), node))
	fixture.Must(b.Read(t.Context(), node, nil))

	greeting := <-calls
	require.Equal(t, call{greeting.from, "https://wallet.example", tls.X25519MLKEM768, true}, greeting)
	require.Equal(t, call{greeting.from, greeting.origin, greeting.curve, false}, <-calls)
}
