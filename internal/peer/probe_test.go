package peer

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// probed returns a node's probes of one peer.
func probed(t *testing.T) (_ *probes, other *Mesh) {
	node, other := listen(t, Config{}), listen(t, Config{})
	node.SetPeers(map[ID]string{other.Self(): other.Address()})
	other.SetPeers(map[ID]string{node.Self(): node.Address()})
	return &probes{mesh: node, peers: map[ID]*probe{}}, other
}

// nextTrip waits for one more probe to be answered, and returns its time on the line.
func (p *probes) nextTrip(t *testing.T, to ID) (trip time.Duration) {
	p.mu.Lock()
	if r := p.peers[to]; r != nil {
		r.last = 0
	}
	p.mu.Unlock()
	for began := time.Now(); trip == 0; time.Sleep(time.Millisecond) {
		require.Less(t, time.Since(began), time.Minute, "no probe was answered")
		p.send(t.Context())
		p.mu.Lock()
		trip = p.peers[to].last
		p.mu.Unlock()
	}
	return trip
}

// Both nodes have one processor, on which other work takes 10 ms at a time. The line between them has no delay at all.
func TestBusyProcessorsAreNotTakenForAQueueOnTheLine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says when a packet arrived")
	}
	p, other := probed(t)
	p.nextTrip(t, other.Self())
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	var busy sync.WaitGroup
	defer busy.Wait()
	defer done.Store(true)
	for range 3 {
		busy.Go(func() {
			for !done.Load() {
			}
		})
	}
	var trips []time.Duration
	for range 9 {
		trips = append(trips, p.nextTrip(t, other.Self()))
	}
	slices.Sort(trips)
	require.Less(t, trips[len(trips)/3], targetQueue, "of %v", trips)
}

func TestANodeOfAnEarlierReleaseIsProbedAndAnswered(t *testing.T) {
	p, old := probed(t)
	old.Accept(probeTopic, nil)
	p.nextTrip(t, old.Self())

	link := old.Dial(p.mesh.Self(), oldProbeTopic)
	link.Send([]byte{})
	answer, err := link.Receive(t.Context())
	require.NoError(t, err)
	require.Empty(t, answer)
}

func TestAPeerCannotClaimToHaveHeldAProbeForLongerThanItTook(t *testing.T) {
	p, r := new(probes), new(probe)
	p.note(r, 30*time.Millisecond, 0, time.Hour)
	require.Equal(t, 30*time.Millisecond, r.shortest)
	require.Zero(t, r.held)
}

func TestABusyNodeSendsItsRateInTheTurnsThatItGets(t *testing.T) {
	const perSecond, late = 10 << 20, 30 * time.Millisecond
	u := listen(t, Config{}).uplink
	u.setRate(perSecond, late)
	require.GreaterOrEqual(t, float64(u.pace.Burst()), perSecond*late.Seconds())
	u.setRate(perSecond, time.Hour)
	require.LessOrEqual(t, float64(u.pace.Burst()), perSecond*(paceSlack+mostLate).Seconds())
}
