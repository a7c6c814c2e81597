package fleet

import (
	"context"
	"runtime/debug"
	"strings"
	"syscall"

	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/usage"
	"ferrowmere.coop/tallyline/protocol"
)

// When a committee stalls, every waiting device ends up with a connection to
// every node. Real devices bring their own memory; ours would take the machine
// down. So only so many have signal at once. The rest wait their turn, their
// waits still counting, and the report says how many were held back.
const (
	connectionBytes = 100 << 10 // about 75 KiB measured, with goroutines and buffers
	spareFiles      = 64
)

// ballast is never touched, so it takes no memory. It makes a small heap wait as long for its next
// collection as a large one would. Otherwise a crowd's stacks are scanned each time that the heap doubles.
//
//lint:ignore U1000 Only the collector looks at it.
var ballast []byte

const ballastBytes = 384 << 20

// A room has a place for each device that may have signal at once.
type room chan struct{}

// newRoom sizes the room of one of so many workers, and bounds its heap.
// Together they may use two thirds of the machine's memory. With only half, a third of their time at the end of the whole burst went on collecting garbage.
func newRoom(workers int, committee []protocol.Node) room {
	nodes := len(committee)
	share := usage.Memory() / int64(workers)
	debug.SetMemoryLimit(share * 2 / 3)
	if workers <= maxWorkers && share >= 8*ballastBytes {
		ballast = make([]byte, ballastBytes)
	}

	// Most devices connect to at most f+1 nodes, so a quarter of the memory is sized for that. Files are sized for a connection to every node.
	devices := share / 4 / connectionBytes / int64(nodes/3+1)
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		devices = min(devices, (int64(min(files.Cur, 1<<20))-spareFiles)/int64(nodes))
	}
	if !strings.HasPrefix(committee[0].API, "127.") { // The devices share the machine's address, and Linux is very slow to find its last ports.
		devices = min(devices, usage.Ports()/int64(workers))
	}
	return make(room, max(devices, 1))
}

// enter takes a place in the room, unless ctx ends first.
func (f *fleet) enter(ctx context.Context) (leave func()) {
	select {
	case f.room <- struct{}{}:
	default:
		f.meter.update(func(t *tally.Tally) { t.HeldBack++ })
		select {
		case f.room <- struct{}{}:
		case <-ctx.Done():
			return func() {}
		}
	}
	return func() { <-f.room }
}
