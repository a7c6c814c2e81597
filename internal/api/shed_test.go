package api

import (
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
)

type shedding struct {
	echo
	aside bool
}

func (s shedding) IsAside() bool { return s.aside }

// The crowd is some seconds' worth of turns.
func TestANodeThatIsAsideHangsUpOnTheCallersThatItHasNoTimeFor(t *testing.T) {
	const crowd = 1000
	for _, aside := range []bool{false, true} {
		listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
		server := NewServer(shedding{aside: aside}, func() time.Duration { return 0 }, slog.Default())
		defer server.Close()
		server.Refusing = func() bool { return true }
		var conns []net.Conn
		for range crowd {
			conn := fixture.Must(net.Dial("tcp", listener.Addr().String()))
			defer conn.Close()
			io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
			conns = append(conns, conn)
		}
		go server.Serve(listener, nil)
		var answered atomic.Int32
		var callers sync.WaitGroup
		for _, conn := range conns {
			callers.Go(func() {
				if reply, _ := io.ReadAll(conn); strings.Contains(string(reply), "404") {
					answered.Add(1)
				}
			})
		}
		began := time.Now()
		if callers.Wait(); !aside {
			require.EqualValues(t, crowd, answered.Load())
			continue
		}
		require.Positive(t, answered.Load())
		require.Less(t, float64(answered.Load()), 250*(1+time.Since(began).Seconds()), "it did more than a little work")
		if time.Since(began) < 3*time.Second { // A starved machine may let them in so slowly that each has its turn.
			require.Less(t, int(answered.Load()), crowd, "it held them all until their turns came")
		}
	}
}
