package member_test

import (
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// It stops its own process, so it must not be parallel. No call that it makes before then is answered.
func TestLong_TimeForWhichAPayerIsPausedIsNotTakenForNoSignal(t *testing.T) {
	w, stopped, resumed := newWorld(t), new(atomic.Bool), make(chan struct{})
	w.household()
	w.plays("phone pays q online")
	draft, began := fixture.Must(w.phones["tablet"].Read(w.requests["q"].Text)), time.Now()
	draft.Patience = 4 * time.Second
	nodes := w.delayed(func(protocol.Node, []byte) time.Duration {
		if !stopped.Swap(true) {
			go func() {
				defer close(resumed)
				assert.NoError(t, exec.Command("sh", "-c", "kill -STOP $0; sleep 5; kill -CONT $0", strconv.Itoa(os.Getpid())).Run())
			}()
		}
		if time.Since(began) < draft.Patience {
			return time.Hour
		}
		return 10 * time.Millisecond
	})
	err := w.payDraft(nodes, w.phones["tablet"], draft)
	<-resumed
	require.Contains(t, []protocol.Code{device.AlreadyPaid, protocol.Unavailable}, protocol.CodeOf(err))
}
