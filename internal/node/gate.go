package node

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
)

// This file decides what gets in, and when. There are three rules:
//
//   - New callers are let in as fast as the node finishes requests, so a crowd waits in the
//     kernel's queue, where it costs nothing. Turning it away would cost a handshake and an upload each.
//   - All work for callers and peers takes its turn in one queue, refills first.
//   - Each account has an allowance, so that no member can fill the node.

const (
	// overfull is the fullness beyond which hand-ins that come with a query are left for later.
	overfull = 2
	// maxRepeats is how many commands that can change nothing may be under way. Anyone who has seen a
	// command can replay it, so these do not count towards the load, and hold up no caller.
	maxRepeats = 256
)

// An allowance is a second of cost in each second.
const (
	runAhead = 5 * time.Second

	// An account may send 20 commands or 50 KB a second, or a fifth of those bytes in commands that change nothing.
	// Each goes to all the other nodes, and a member has such an allowance at each of them.
	commandCost     = 50 * time.Millisecond
	commandByteCost = 20 * time.Microsecond
	repeatByteCost  = 5 * commandByteCost
	// Futile syncs get 100 bytes a second, so that the stewards can stop a member who pads the archive.
	futileByteCost = 10 * time.Millisecond

	// An account may ask 50 queries a second, or have 500 KB, or a twentieth of a core. That allows for the f peers who repeat the work.
	readCost     = 20 * time.Millisecond
	readByteCost = 2 * time.Microsecond
	readTimeCost = 20
)

// A gate holds what those rules need to remember.
type gate struct {
	load    throttle.Load // of the commands and queries that have proved a key
	queue   *throttle.Queue
	senders *throttle.Limiter[sender]
	readers *throttle.Limiter[ledger.Holder]

	accusing *semaphore.Weighted
}

func newGate() *gate {
	return &gate{
		// The rest of the cores are left for consensus and for connections.
		queue:   throttle.NewQueue(max(runtime.GOMAXPROCS(0)*3/4, 2)),
		senders: throttle.NewLimiter[sender](runAhead),
		readers: throttle.NewLimiter[ledger.Holder](runAhead),

		accusing: semaphore.NewWeighted(1),
	}
}

// gap is how far apart new callers are let in. A node that can confirm nothing has nothing under way,
// yet it counts as full: refusing a crowd at full speed would leave no room for its way back.
func (n *Node) gap() time.Duration {
	if t, err := n.serving(); err != nil || t.quorumInReach() != nil {
		return n.gate.load.Gap(1)
	}
	return n.gate.load.Gap(0)
}

// check checks a caller's signature in its turn. Until then it is a stranger,
// so it takes turns by network, address and connection.
func (n *Node) check(ctx context.Context, priority throttle.Priority, verify func()) error {
	return n.gate.queue.Do(ctx, priority, append(api.Caller(ctx), "strangers"), verify)
}

// takeRead refuses a reader who has had its share. Stewards have no account, and no limit.
func (g *gate) takeRead(reader ledger.Holder, cost time.Duration) error {
	if reader == (ledger.Holder{}) {
		return nil
	}
	return tooOften(g.readers.Take(reader, cost, time.Now()))
}
