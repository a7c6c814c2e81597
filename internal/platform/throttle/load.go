package throttle

import (
	"math"
	"sync"
	"time"
)

const (
	// aim is how long a request should spend in a node that is flat out. It leaves consensus
	// room for liars to slow it, and is well within the patience of a device that has had to queue.
	aim = 800 * time.Millisecond
	// leastRoom keeps requests coming while few finish: after a rest, or while the nodes are far apart.
	leastRoom = 48
	// memory is how quickly the rate of finishing is forgotten.
	memory = 500 * time.Millisecond
	// maxGap keeps a node that is stalled within reach of those who ask how it is.
	maxGap = 64 * time.Millisecond
)

// A Load measures how full a node is: the requests under way, against its room, which is as many as it has
// lately been finishing within the aim. So it need not know whether the processors, the line, the disk or
// the other nodes are what it is short of.
type Load struct {
	mu       sync.Mutex
	underWay int
	finished float64 // each counts for less as it recedes
	at       time.Time
}

// Begin counts a request until it ends. Only one that was served makes room for more.
func (l *Load) Begin() (end func(served bool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.underWay++
	return l.end
}

func (l *Load) end(served bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.underWay--
	if l.fade(); served {
		l.finished++
	}
}

func (l *Load) fade() {
	now := time.Now()
	l.finished, l.at = l.finished*math.Exp(-float64(now.Sub(l.at))/float64(memory)), now
}

func (l *Load) measure() (fullness, room float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fade()
	room = leastRoom + l.finished*float64(aim)/float64(memory)
	return float64(l.underWay) / room, room
}

// Fullness is 1 when the room is just used up.
func (l *Load) Fullness() float64 {
	fullness, _ := l.measure()
	return fullness
}

// Gap is how far apart to let new callers in, taking the node to be no less full than least. A full node
// lets in as many as it finishes; one half as full, eight times as many. The pace changes smoothly, since
// a caller counts only a round trip after it is let in: an open door would admit a whole crowd meanwhile.
func (l *Load) Gap(least float64) time.Duration {
	fullness, room := l.measure()
	fullness = max(fullness, least)
	return time.Duration(min(fullness*fullness*fullness*float64(aim)/room, float64(maxGap)))
}
