// Package admission decides what gets into a node, and when. It has one rule: refills go
// first, and all else waits where that costs least, until the one measure, Gate.Load, shows room for it.
//
//	new callers               in the kernel's queue   as fast as the node finishes commands
//	other callers' commands   on their connections    at the same pace
//	look-ups                  on their connections    down to half the cores as the node fills
//	hand-ins                  on their devices        as the Room has it: what refills leave, but never nothing
//
// Turning work away would cost a handshake and an upload each time. So the node refuses only what has
// waited too long, and what is beyond an account's allowance, which keeps any one member from filling it.
package admission

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ferrowmere.coop/tallyline/client/transport"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// A node is crowded if its commands under way fill it to leastCrowded, and with the callers at its door would fill it to
	// crowdedBacklog. So neither strangers at the door nor a slow committee is enough. It stays so for busyLingers.
	leastCrowded, crowdedBacklog, busyLingers = 0.25, 1.5, 300 * time.Millisecond
	// maxRepeats is how many commands that can change nothing may be under way. Anyone who has seen a
	// command can replay it, so these do not count towards the load, and hold up no caller.
	maxRepeats = 256
	// maxKeyWeight is the weight of one key's new orders that may be under way before the next is refused. An allowance
	// for each second cannot keep them from filling the blocks of a slow committee, and every sync would wait behind them.
	// It also bounds the orders that are sent again, all together. Beyond that, recalls stand for them.
	maxKeyWeight = protocol.MaxBlockCommands / 32
	// maxRecalls is how many recalls may be under way.
	maxRecalls = protocol.MaxBlockCommands / 16
	// maxUnsigned is how many bytes of answers, all callers' together, may be kept while peers sign them.
	maxUnsigned = 32 << 20
	// maxStewardReads is how many queries of one steward's key may be under way. Each holds memory and a connection.
	maxStewardReads = 32
	// slowTurn is how long a member's look-up may take, with its wait, before the node counts as busy.
	slowTurn = 250 * time.Millisecond
	// While look-ups take under quickLookUp, each core has quickTurns.
	quickLookUp, quickTurns = 5 * time.Millisecond, 3
	// turnPatience is how long a member's query waits for its turn. Its caller must still be there when it is answered.
	turnPatience = 5 * time.Second
	// pacePatience is how long a command waits on its connection to be let in. It must be answered within a proxy's minute.
	pacePatience = 30 * time.Second
	// staleAfter is how long it may wait there before the ledger is asked about it again.
	staleAfter = time.Millisecond
)

// Costs are measured in time. An allowance is one second of cost for each second that passes, and up to runAhead can be used at once.
const (
	runAhead = 5 * time.Second

	// An account may send 20 commands or 50 KB a second, or a fifth of those bytes in commands that change nothing.
	// Each goes to all the other nodes, and a member has such an allowance at each of them.
	commandCost     = 50 * time.Millisecond
	commandByteCost = 20 * time.Microsecond
	repeatByteCost  = 5 * commandByteCost
	// Beyond that, orders that are sent again share one line of 200 recalls a second, and wait in it for up to orderPatience.
	recallCost    = 5 * time.Millisecond
	orderPatience = 15 * time.Second
	// Futile syncs get 100 bytes a second, so that the stewards can stop a member who pads the archive.
	futileByteCost = 10 * time.Millisecond

	// An account may ask 50 queries a second, or have 500 KB, or a twentieth of a core. That allows for the f peers who repeat the work.
	readCost     = 20 * time.Millisecond
	readByteCost = 2 * time.Microsecond
	readTimeCost = 20
)

// A Gate holds what the package's rules need to remember. A node has one for its whole life.
type Gate struct {
	Load     throttle.Load // of the commands that have proved a key, but for hand-ins
	Queue    *throttle.Queue
	Room     *Room
	Watchers *Watchers
	Accusing *semaphore.Weighted // one accusation of a device at a time
	Unsigned *semaphore.Weighted // the bytes of answers that wait for signatures; nobody waits for this room

	queued atomic.Pointer[func() int] // see Watch
	busyAt atomic.Pointer[time.Time]

	senders *throttle.Limiter[sender]
	readers *throttle.Limiter[ledger.Holder]
	askers  *throttle.Limiter[protocol.AccountID] // for room
	parcels *throttle.Limiter[parcelKey]
	// lookUps comes before Queue, for all queries.
	lookUps    *throttle.Queue
	lookingUp  atomic.Int32
	lookUpTime atomic.Int64 // what one has lately taken, on average
	// stewards is for their queries, which may take seconds, and so take no turn that a sync waits for.
	stewards *throttle.Queue
	// recalls is the line of orders that wait for a recall to stand for them.
	recalls *throttle.Queue
	// stewardReads holds a semaphore for each key that has read as a steward.
	stewardReads sync.Map
}

// NewGate returns a gate with nothing under way.
func NewGate() *Gate {
	cores := max(runtime.GOMAXPROCS(0)*3/4, 2) // The rest are left for consensus and for connections.
	g := &Gate{
		Watchers: NewWatchers(),
		Accusing: semaphore.NewWeighted(1),
		Unsigned: semaphore.NewWeighted(maxUnsigned),
		senders:  throttle.NewLimiter[sender](runAhead),
		readers:  throttle.NewLimiter[ledger.Holder](runAhead),
		askers:   throttle.NewLimiter[protocol.AccountID](runAhead),
		parcels:  throttle.NewLimiter[parcelKey](runAhead),
		stewards: throttle.NewQueue(max(runtime.GOMAXPROCS(0)/4, 1)),
		recalls:  throttle.NewQueue(1),
	}
	g.Room = newRoom(g.backlog, g.Load.Slack)
	// Look-ups leave a turn for checking orders and hand-ins, however long they take.
	g.Queue = throttle.NewElasticQueue(func() int { return max(g.turnsFor(cores), int(g.lookingUp.Load())+1) })
	// A node is also full while it only waits for slow peers, and each refill is followed by three look-ups. So they keep half of the cores.
	g.lookUps = throttle.NewElasticQueue(func() int {
		return g.turnsFor(int(math.Ceil(float64(cores) * min(max(2*(1-g.Load.Fullness()), 0.5), 1))))
	})
	g.lookUpTime.Store(int64(2 * quickLookUp))
	return g
}

// turnsFor is how many turns keep some cores working. On a busy node a turn stands idle while it passes to the next
// goroutine, for longer than a quick look-up takes. So there are more of them, for as long as look-ups are quick.
func (g *Gate) turnsFor(cores int) int {
	if time.Duration(g.lookUpTime.Load()) < quickLookUp {
		return quickTurns * cores
	}
	return cores
}

// Check runs verify, which checks a caller's signature, in its turn. The caller has not yet
// proved an account, so it takes turns by network, address and connection.
func (g *Gate) Check(ctx context.Context, priority throttle.Priority, verify func()) error {
	return g.Queue.Do(ctx, priority, append(api.Caller(ctx), "strangers"), verify)
}

// awaitPace holds back a command that will add to the load, and reports whether it had to wait.
func awaitPace(ctx context.Context, from sender) (waited bool, err error) {
	began := time.Now()
	if from.handIn || from.idle() {
		return false, nil
	} else if api.AwaitPace(ctx, from, pacePatience) != nil {
		return false, cmp.Or[error](ctx.Err(), ErrBusy)
	}
	return time.Since(began) > staleAfter, nil
}

// Offer tells a device how many to hand in now, or else when to come back. It has asked about some receipts, of which some are open.
// If some of its hand-ins have just been passed over, there is no room.
//
// Asking costs a member almost nothing, so what the room promises it or earns by it counts only as far as the bytes that it may send.
func (g *Gate) Offer(asker protocol.AccountID, asked, open, passedOver int) transport.Room {
	return g.Room.offer(asked, open, passedOver, g.counts(asker))
}

// counts bounds the room that one account can reserve, earn or take beyond the window.
func (g *Gate) counts(asker protocol.AccountID) func(weight float64) bool {
	return func(weight float64) bool {
		return g.askers.Take(asker, time.Duration(weight)*commandByteCost, time.Now()) == 0
	}
}

// LookUp runs work, which answers a query signed by key, in the turn of its groups. Stewards read whole books, so they
// have no allowance. But together they get only a quarter of the cores, which their keys share evenly.
func (g *Gate) LookUp(ctx context.Context, reader ledger.Holder, key protocol.PublicKey, groups []any, work func()) error {
	if reader.IsSteward() {
		return g.stewards.Do(ctx, throttle.Ordinary, append(groups, key), work)
	}
	waiting, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	defer time.AfterFunc(slowTurn, func() { g.busyAt.Store(new(time.Now())) }).Stop()
	if g.lookUp(waiting, groups, work) != nil {
		return cmp.Or(ctx.Err(), errReadsWait)
	}
	return nil
}

func (g *Gate) lookUp(ctx context.Context, groups []any, work func()) (err error) {
	gone := g.lookUps.Do(ctx, throttle.Ordinary, groups, func() {
		g.lookingUp.Add(1)
		defer g.lookingUp.Add(-1)
		err = g.Queue.Do(ctx, throttle.Ordinary, groups, func() {
			began := time.Now()
			work()
			g.lookUpTime.Add((int64(time.Since(began)) - g.lookUpTime.Load()) / 1024)
		})
	})
	return cmp.Or(gone, err)
}

// Watch gives the gate a count of the callers that wait to be let in.
func (g *Gate) Watch(queued func() int) { g.queued.Store(&queued) }

// Busy reports whether the node has more refills to do than it can finish in a second or so, or look-ups are waiting.
func (g *Gate) Busy() bool {
	if g.backlog() > crowdedBacklog {
		g.busyAt.Store(new(time.Now()))
	}
	at := g.busyAt.Load()
	return at != nil && time.Since(*at) < busyLingers
}

// backlog is how full refills make the node. Callers at the door count only once it is partly full, since they may be strangers.
func (g *Gate) backlog() float64 {
	if queued := g.queued.Load(); queued != nil && g.Load.Fullness() > leastCrowded {
		return g.Load.Backlog((*queued)())
	}
	return g.Load.Fullness()
}
