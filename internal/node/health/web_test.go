package health

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAWebAddressCountsOnlyIfItsOwnNodeAnswersThere(t *testing.T) {
	own, other := fixture.Public("own"), fixture.Public("other")
	for _, c := range []struct {
		health api.Health
		counts bool
	}{
		{api.Health{State: api.Ready, Key: own}, true},
		{api.Health{State: api.CatchingUp, Key: own}, true},
		{api.Health{State: api.Ready}, true},
		{api.Health{State: api.Ready, Key: other}, false},
		{api.Health{State: api.Retired}, false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Write(wire.Reply{Health: fixture.Must(json.Marshal(c.health))}.Encode())
		}))
		err := CallWeb(t.Context(), protocol.Node{Key: own, Web: server.URL}, 0)
		server.Close()
		require.Equal(t, c.counts, err == nil, "%+v: %v", c.health, err)
	}
}
