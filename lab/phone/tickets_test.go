package phone

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestATicketResumesASessionOnlyWithItsOwnNode(t *testing.T) {
	resumed, tickets := make(chan bool, 1), new(Tickets)
	node := func() protocol.Node {
		server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { resumed <- r.TLS.DidResume }))
		t.Cleanup(server.Close)
		return protocol.Node{Web: server.URL}
	}
	resumes := func(n protocol.Node) bool {
		b := NewBrowser(new(net.Dialer).DialContext)
		defer b.Close()
		b.Tickets = tickets
		reply := fixture.Must(b.carry(t.Context(), n, nil))
		defer reply.Close()
		fixture.Must(io.ReadAll(reply))
		return <-resumed
	}
	one, other := node(), node()
	require.Equal(t, []bool{false, true, false, true}, []bool{resumes(one), resumes(one), resumes(other), resumes(one)})
	tickets.Forget()
	require.False(t, resumes(one))
}
