package throttle

import (
	"math"
	"sync"
	"time"
)

const (
	// aim is how long a request should spend in a node that is fully loaded. It allows for Byzantine nodes slowing
	// consensus, and is well within the timeout of a device that has had to queue.
	aim = 800 * time.Millisecond
	// leastRoom keeps requests coming while few finish, as after a rest. Each second of slack adds slackRoom.
	leastRoom, slackRoom = 48, 200
	// memory is how quickly the rate of finishing is forgotten.
	memory = 500 * time.Millisecond
	// maxGap lets callers who ask about its health still reach a stalled node.
	maxGap = 64 * time.Millisecond
)

// A Load measures how full a node is. It compares the requests under way with the node's room, which is the number
// that it has lately been finishing within the aim. So it need not know whether the node is short of processors,
// network, disk or the other nodes' votes.
type Load struct {
	mu       sync.Mutex
	underWay int
	finished float64 // each counts for less as it recedes
	at       time.Time
	slack    time.Duration
}

// SetSlack says how much longer than usual a request takes with no load at all, as it does if the nodes are far apart
// or their disks are slow. More requests must then be under way for as many to finish.
func (l *Load) SetSlack(slack time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fade()
	l.slack = slack
}

// Slack returns what SetSlack was last given.
func (l *Load) Slack() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slack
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

// fade stretches the memory as slack stretches the aim, so the room is still what finishes within the aim.
func (l *Load) fade() {
	now, stretch := time.Now(), float64(aim+l.slack)/float64(aim)
	l.finished, l.at = l.finished*math.Exp(-float64(now.Sub(l.at))/float64(memory)/stretch), now
}

func (l *Load) measure() (fullness, room float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fade()
	room = leastRoom + slackRoom*l.slack.Seconds() + l.finished*float64(aim)/float64(memory)
	return float64(l.underWay) / room, room
}

// Fullness is 1 when the room is just used up.
func (l *Load) Fullness() float64 {
	fullness, _ := l.measure()
	return fullness
}

// Backlog is what Fullness would be if so many more requests were under way.
func (l *Load) Backlog(more int) float64 {
	fullness, room := l.measure()
	return fullness + float64(more)/room
}

// Gap is how far apart to let new callers in. A full node lets in
// as many as it finishes, and a half-full one eight times as many. The pace changes smoothly because a caller adds to
// the load only a round trip after it is let in, and an open door would admit a whole crowd meanwhile.
func (l *Load) Gap() time.Duration {
	fullness, room := l.measure()
	return time.Duration(min(fullness*fullness*fullness*float64(aim+l.Slack())/room, float64(maxGap)))
}
