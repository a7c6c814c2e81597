package admission

import (
	"container/list"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/protocol"
)

// This file decides which hand-ins get in. They have a window: only so much of them may be with consensus at once, which bounds
// what they add to the links and blocks that refills go through. The window follows how long commands take, so it
// need not know what the node is short of. Devices are told of it before they upload, but it binds those that do not listen too.
//
// Putting a device off is not free, since it comes back. If returns filled the node, the window would close, nobody would
// settle, and all would come back again. So hand-ins also have a credit beyond the window, which is about what the node would
// otherwise waste on returns. journal/one-visit.md and journal/room-for-returns.md have the measurements.

// A hand-in's weight is the bytes that are ordered for it, and about as many more as cost what its signature and its seal do.
const (
	commandWeight, sealWeight = 512, 2048

	leastWindow, firstWindow, mostWindow = 32 << 10, 128 << 10, 2 << 20
	// mostPromised is about the weight of one query's hand-ins.
	mostPromised = 72 << 10
	// askedFor is how many windows of hand-ins may be with consensus, in line or promised.
	askedFor = 1.5
	// leastTake is how many hand-ins are worth a query, unless the device has fewer.
	leastTake = 8

	// A return costs about as much as fewHandIns, so a device with no more than that is not put off.
	// One that has come back in vain earns others returnCredit. No more than mostCredit is saved up.
	fewHandIns, returnCredit, mostCredit = 3, 12 << 10, 256 << 10

	// Hand-ins may slow commands to quickEnough, or by allowedDelay, but not beyond slowest and any slack for far nodes or slow disks.
	quickEnough, allowedDelay, slowest = 230 * time.Millisecond, 50 * time.Millisecond, 600 * time.Millisecond
	// The delay is that of the quickest among so many blocks. A queue slows every block, and a dead or lying node only some.
	blocksHeeded = 8
	// usualRise is the most that one block adds to the usual delay. Otherwise a brief stall would pass for it, and open the window wide.
	usualRise = time.Millisecond
	// promiseFades is how soon room that was offered is free again, if nothing comes.
	promiseFades = 500 * time.Millisecond
	// LinePatience is how long a query's hand-ins wait for the window. After twice that, its device would send copies to other nodes.
	LinePatience = 500 * time.Millisecond

	// A device that is put off stays away until its receipts should have settled, at the pace at which its others have since the
	// shortage began. That is from leastAway to mostAhead times the shortage. If refills fill the node, it is at least crowdedAway.
	leastAway, crowdedAway, mostAhead = 3 * time.Second, 30 * time.Second, 10
	// shortageFades is how soon a shortage is forgotten while there is room.
	shortageFades = 30 * time.Second
)

// FewHandIns is how many hand-ins a device may bring, and not be put off.
const FewHandIns = fewHandIns

// A Room holds the hand-ins' window.
type Room struct {
	// backlog is how full refills make the node, with the callers at its door; slack is Load.Slack.
	backlog func() float64
	slack   func() time.Duration

	mu       sync.Mutex
	window   float64         // if there were no refills
	held     float64         // the weight that is with consensus
	waiting  float64         // and that in line
	line     list.List       // of *waiter
	promised float64         // and that which devices have been asked for
	credit   float64         // the weight that may get in beyond the window
	refills  int             // those whose devices may yet be put off for the first time
	lately   []time.Duration // how long the commands of the last blocks took
	mean     float64         // of one hand-in, lately
	pressed  bool            // the window has been the limit since it was last steered
	usual    time.Duration   // how long a command takes with few hand-ins about
	shortage time.Duration
	offered  time.Time
}

type waiter struct {
	weight float64
	in     chan struct{}
}

func newRoom(backlog func() float64, slack func() time.Duration) *Room {
	return &Room{backlog: backlog, slack: slack, window: firstWindow, mean: 4 << 10}
}

// left is the window that refills leave. It is never nothing.
func (r *Room) left() float64 {
	return max(r.window*min(2*(1-r.backlog()), 1), leastWindow)
}

// offer is Gate.Offer. It promises or earns a weight only if that counts.
func (r *Room) offer(asked, open, passedOver int, counts func(weight float64) bool) transport.Room {
	r.mu.Lock()
	defer r.mu.Unlock()
	passed := r.tick()
	window := r.left()
	// Promises alone never use the room up, or a member could keep others out by asking for room and bringing nothing.
	free := askedFor*window + r.credit - min(r.held, window) - r.waiting - min(r.promised, window+r.credit)
	take := min(int(free/r.mean), open, protocol.MaxHandIns)
	few := passedOver == 0 && open <= fewHandIns && r.held < mostWindow
	if few {
		take = open
	}
	if passedOver > 0 || take < min(open, leastTake, max(int(window/2/r.mean), 1)) {
		if r.pressed = true; r.refills > 0 {
			r.refills--
		} else if counts(returnCredit) {
			r.earn(returnCredit)
		}
		return transport.Room{PassedOver: passedOver, ComeBack: r.putOff(passed, float64(open)/float64(asked-open+1))}
	}
	if weight := min(float64(take)*r.mean, mostPromised); counts(weight) {
		if r.promised += weight; few {
			r.earn(weight)
		}
	}
	r.shortage = time.Duration(float64(r.shortage) * fade(passed, shortageFades))
	return transport.Room{Take: take}
}

func (r *Room) earn(weight float64) {
	r.credit = min(r.credit+weight, mostCredit)
	r.letIn()
}

// putOff returns a time to stay away, spread so that a crowd does not return as one. ahead is the device's open receipts for each that has settled.
func (r *Room) putOff(passed time.Duration, ahead float64) time.Duration {
	if passed > leastAway {
		r.shortage = time.Duration(float64(r.shortage) * fade(passed, shortageFades))
	} else {
		r.shortage = min(r.shortage+passed, 2*transport.LongestRushWait)
	}
	least := leastAway
	if r.backlog() > 1 {
		least = crowdedAway
	}
	// The pace is taken to quicken, since coming back late costs the device more than coming early costs the node.
	away := max(min(time.Duration(float64(r.shortage)*min(0.8*ahead, mostAhead)), transport.LongestRushWait*6/7), least)
	return away*5/6 + rand.N(away/3)
}

func (r *Room) tick() (passed time.Duration) {
	now := time.Now()
	passed, r.offered = now.Sub(r.offered), now
	r.promised *= fade(passed, promiseFades)
	return passed
}

func fade(passed, over time.Duration) float64 { return math.Exp(-float64(passed) / float64(over)) }

// enter waits until the window has a place for a hand-in, which it holds until leave is called. Callers are served in order.
func (r *Room) enter(ctx context.Context, command *protocol.Verified) (leave func(), _ error) {
	w := &waiter{weightOf(command), make(chan struct{})}
	r.mu.Lock()
	place := r.line.PushBack(w)
	r.waiting, r.promised, r.mean = r.waiting+w.weight, max(r.promised-w.weight, 0), r.mean+(w.weight-r.mean)/64
	r.letIn()
	r.mu.Unlock()
	select {
	case <-w.in:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-w.in:
		return func() { r.leave(w.weight) }, nil
	default:
		r.waiting -= w.weight
		r.line.Remove(place)
		return nil, ErrNoRoom
	}
}

// squeeze gives a place beyond the window to one of a few hand-ins that have waited in vain, since those ahead in
// the line may have used the credit that they earned. Their device's return would cost as much.
func (r *Room) squeeze(command *protocol.Verified, counts func(weight float64) bool) (leave func(), _ error) {
	weight := weightOf(command)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held >= mostWindow || !counts(weight) {
		return nil, ErrNoRoom
	}
	r.held += weight
	return func() { r.leave(weight) }, nil
}

func weightOf(command *protocol.Verified) float64 {
	return float64(len(command.Raw) + commandWeight + sealWeight*len(command.TailKeys))
}

func (r *Room) leave(weight float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held -= weight
	r.letIn()
}

func (r *Room) letIn() {
	if r.line.Len() == 0 {
		return
	}
	for window := r.left(); r.line.Len() > 0 && (r.held < window || r.credit > 0 && r.held < mostWindow); {
		w := r.line.Remove(r.line.Front()).(*waiter)
		if r.held >= window {
			r.credit -= w.weight
		}
		r.waiting, r.held = r.waiting-w.weight, r.held+w.weight
		close(w.in)
	}
	r.pressed = r.pressed || r.line.Len() > 0
}

// steer moves the window, given how long this node's commands of one block took, and how many of them were refills.
func (r *Room) steer(took time.Duration, refills int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refills = r.refills/2 + refills // A device asks its question soon after its refill, or not at all.
	r.lately = append(r.lately[max(len(r.lately)+1-blocksHeeded, 0):], took)
	took = slices.Min(r.lately)
	if r.usual == 0 {
		r.usual = took
	} else if took < r.usual { // so that an earlier crowd is soon forgotten
		r.usual += (took - r.usual) / 4
	} else if r.held <= 2*leastWindow {
		r.usual += min((took-r.usual)/16, usualRise)
	}
	aim := min(max(r.usual+allowedDelay, quickEnough), slowest+r.slack())
	// A window that is not being used has not been put to the test, and so must not grow.
	if change := 1 + min(max(float64(aim-took)/float64(aim)/2, -0.2), 0.05); change < 1 && r.held > leastWindow || change > 1 && r.pressed {
		r.window = min(max(r.window*change, leastWindow), mostWindow)
	}
	r.pressed = false
	r.letIn()
}
