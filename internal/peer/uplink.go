package peer

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

const (
	// quantum is the bytes that a link sends for each turn that it gets.
	quantum = 8 << 10

	// A flow's window, in quanta. Replies have less, since a liar can ask for as many as it likes.
	messageWindow = 4
	replyWindow   = 2
	maxNonces     = messageWindow + replyWindow

	// The spare rate, in bytes a second.
	leastSpare = 128 << 10
	firstSpare = 3 << 20
	mostSpare  = 1 << 30
	// mostLate is how much of its time a busy node may make up for at once.
	mostLate = 50 * time.Millisecond
	// liarsSpare is for the replies to all known liars together. A node that was merely broken still gets that from each peer.
	liarsSpare = 2 << 20

	// Windows of messages suit round trips of up to nearTrip, and stretch in proportion beyond it. Only distance counts:
	// a queue would stretch them, and so lengthen itself.
	nearTrip, mostStretch = 50 * time.Millisecond, 8

	// They also widen, up to mostWidening times, until all together hold provenFor of the best rate at which peers have lately
	// acknowledged bytes. A node that is short of processors answers late, which leaves its windows full for longer, but a thin
	// line can never show such a rate. The rate is taken over at least provenOver, and halves in provenFades.
	mostWidening, provenFor, provenOver, provenFades = 16, 100 * time.Millisecond, 200 * time.Millisecond, 30 * time.Second

	// Probes stop once the spare rate has gone unused for dozeAfter round trips. After restAfter, their links close.
	dozeAfter, restAfter = 4, 5 * time.Second
)

// An uplink keeps the queue in the node's modem short. All links share that queue, and a vote waits behind
// whatever is in it; left to itself, TCP would fill it. So bulk waits here instead, and leaves in two ways.
//
// Each flow may always have a small window unacknowledged. That needs no estimate of anything, is enough
// on a short or a thin line, and queues little whatever the peers do.
//
// A long, fat line needs more. What the windows leave unused is handed out in turns, at a rate that
// rises while probes find no queue and falls when they do, in the manner of LEDBAT (RFC 6817).
type uplink struct {
	mesh  *Mesh
	spare chan bool // each false is a quantum, outside any window
	pace  *rate.Limiter

	caught atomic.Pointer[func(ID) bool]
	liars  *rate.Limiter

	wanted chan struct{} // holds a token once a spare quantum has been taken
	taken  atomic.Int64  // spare bytes, since the rate was last set
	// stretch is how many times nearTrip the round trip to a quorum was, when the windows were last too small.
	stretch atomic.Int64

	proven proven

	flows sync.Map // of *flow, by flowKey
}

// A flow is the traffic to one peer on one topic, or all the replies to that peer. Its links share one window, so
// opening more of them gains the peer nothing.
type flow struct {
	turn   chan struct{} // taken by the one link that is asking for a quantum
	window chan bool     // a true for each free place
}

type flowKey struct {
	route
	inbound bool
}

func (s *flow) release() { s.window <- true }

func startUplink(m *Mesh) *uplink {
	u := &uplink{mesh: m, spare: make(chan bool), pace: rate.NewLimiter(0, 0), wanted: make(chan struct{}, 1)}
	u.liars = rate.NewLimiter(liarsSpare, 32*quantum)
	u.setRate(firstSpare, 0)
	u.stretch.Store(1)
	m.acceptors[probeTopic], m.acceptors[oldProbeTopic] = answerProbes, answerProbes
	m.running.Go(func() { u.handOut(m.ctx) })
	m.running.Go(func() {
		for m.ctx.Err() == nil {
			select {
			case <-u.wanted:
				u.govern(m.ctx)
			case <-m.ctx.Done():
			}
		}
	})
	return u
}

func (u *uplink) flowOf(l *Link, reply bool) *flow {
	key, places := flowKey{route{l.Peer, l.topic}, l.inbound}, messageWindow
	if reply {
		key.topic, places = "", replyWindow
	}
	s, ok := u.flows.Load(key)
	if !ok {
		fresh := &flow{turn: make(chan struct{}, 1), window: make(chan bool, places)}
		for raise(fresh.turn); len(fresh.window) < places; {
			fresh.release()
		}
		s, _ = u.flows.LoadOrStore(key, fresh)
	}
	return s.(*flow)
}

// SetCaught tells the mesh how to know a peer that has lied. Replies to such peers cannot fill the uplink.
func (m *Mesh) SetCaught(caught func(ID) bool) { m.uplink.caught.Store(&caught) }

// spareFor returns where a link may get its next quantum from, beyond its window, or nil.
func (u *uplink) spareFor(to ID, reply bool) <-chan bool {
	if caught := u.caught.Load(); reply && caught != nil && (*caught)(to) && !u.liars.AllowN(time.Now(), quantum) {
		return nil
	}
	return u.spare
}

// placeSize is how many bytes a place in a window of messages to a peer stands for.
func (u *uplink) placeSize(to *peerLiveness) int {
	return quantum * int(max(min(u.stretch.Load(), stretchOf(to.trips.distance())), u.proven.widening.Load()))
}

// proven is the best rate that the uplink has lately been seen to carry.
type proven struct {
	widening atomic.Int64

	mu    sync.Mutex
	since time.Time
	bytes int
	best  float64 // a second
}

// acknowledged counts bytes that a peer has read.
func (u *uplink) acknowledged(bytes int) {
	p := &u.proven
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytes += bytes
	if over := time.Since(p.since); over >= provenOver {
		p.best = max(p.best*math.Exp2(-float64(over)/float64(provenFades)), float64(p.bytes)/over.Seconds())
		p.since, p.bytes = time.Now(), 0
		windows := messageWindow * quantum * max(len(u.mesh.seatedPeers()), 1)
		p.widening.Store(min(int64(p.best*provenFor.Seconds())/int64(windows), mostWidening))
	}
}

func stretchOf(trip time.Duration) int64 { return int64(min(max(trip/nearTrip, 1), mostStretch)) }

// handOut offers spare quanta. Waiters on a channel are served in order, so the flows take turns.
func (u *uplink) handOut(ctx context.Context) {
	for {
		select {
		case u.spare <- false:
		case <-ctx.Done():
			return
		}
		u.taken.Add(quantum)
		raise(u.wanted)
		if wait := u.pace.ReserveN(time.Now(), quantum).Delay(); wait > 0 {
			throttle.Sleep(ctx, wait)
		}
	}
}

// setRate lets some milliseconds' worth leave at once, as timers are coarse. A node that gets to its work late may send that much
// more, or it would lose its rate for as long as it waited.
func (u *uplink) setRate(perSecond float64, late time.Duration) {
	perSecond = min(max(perSecond, leastSpare), mostSpare)
	u.pace.SetLimit(rate.Limit(perSecond))
	u.pace.SetBurst(max(int(perSecond*(paceSlack+min(late, mostLate)).Seconds()), quantum))
}

// govern sets the spare rate, once a round trip, for as long as it is in use.
func (u *uplink) govern(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// A fat line need not be found out again. On a thin one, the queue may have been somebody else's.
	defer func() { u.setRate(max(float64(u.pace.Limit()), firstSpare), 0) }()
	probes, control := &probes{mesh: u.mesh, peers: map[ID]*probe{}}, controller{}
	for lastUsed := time.Now(); time.Since(lastUsed) < restAfter; {
		if time.Since(lastUsed) > dozeAfter*probes.roundTrip() && !u.awaitUse(ctx, restAfter-time.Since(lastUsed)) {
			return
		}
		probes.send(ctx)
		u.stretch.Store(stretchOf(u.mesh.atQuorum(append(u.mesh.seatedPeers(), u.mesh.Self()), (*tripTimer).distance)))
		began := time.Now()
		if throttle.Sleep(ctx, probes.roundTrip()) != nil {
			return
		}
		used := float64(u.taken.Swap(0)) / time.Since(began).Seconds()
		if used > 0 {
			lastUsed = time.Now()
		}
		if queue, known := probes.queue(); known && used > 0 {
			// A rate that is not being used has not been put to the test, and so must not grow.
			current, change := float64(u.pace.Limit()), control.change(queue)
			if used <= current/2 {
				change = min(change, 1)
			}
			u.setRate(current*change, probes.lateness())
		}
	}
	select {
	case <-u.wanted:
	default:
	}
}

// awaitUse reports whether the spare rate is used within some time.
func (u *uplink) awaitUse(ctx context.Context, patience time.Duration) bool {
	for giveUp := time.After(patience); u.taken.Load() == 0; {
		select {
		case <-u.wanted:
		case <-giveUp:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// A controller steers the queue towards its target.
type controller struct {
	last      time.Duration
	converged bool // it has met a queue, and so is near the line's rate
}

// change is what to multiply the rate by. It looks a few round trips ahead, as PIE does (RFC 8033):
// going by the queue alone, the rate would still be falling long after the queue had begun to drain.
func (c *controller) change(queue time.Duration) float64 {
	expected := queue + 3*(queue-c.last)
	c.last, c.converged = queue, c.converged || queue > targetQueue/2
	switch {
	case !c.converged:
		return 1.3
	case max(queue, expected) < targetQueue/4:
		return 1.1
	}
	return min(max(1+0.05*float64(targetQueue-expected)/float64(targetQueue), 0.7), 1.05)
}
