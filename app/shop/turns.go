package shop

import (
	"time"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// mostInATurn bounds how long one turn keeps other programs from the device.
	mostInATurn = 256
	// longestDelay is how long a job that nobody waits for waits for another to share its turn.
	longestDelay = 20 * time.Millisecond
)

// turns gives all the jobs that are waiting one turn at the device, so that they share its writes to the disk.
type turns struct {
	jobs  chan job
	ended chan struct{}
}

type job struct {
	work   func(member.Account) // as for device.Together
	saved  func()
	urgent bool
}

func newTurns() turns { return turns{make(chan job, mostInATurn), make(chan struct{})} }

func (t turns) run(d *device.Device, stop <-chan struct{}) {
	defer close(t.ended)
	for group := t.gather(stop); len(group) > 0; group = t.gather(stop) {
		d.Together(func(d *device.Device) {
			for _, j := range group {
				j.work(member.Account{Device: d})
			}
		})
		for _, j := range group {
			if j.saved != nil {
				j.saved()
			}
		}
	}
}

// gather returns no job only once it is time to stop.
func (t turns) gather(stop <-chan struct{}) (group []job) {
	var late <-chan time.Time
	for due := false; len(group) < mostInATurn && (!due || len(t.jobs) > 0); {
		select {
		case j := <-t.jobs:
			if group, due = append(group, j), due || j.urgent; late == nil {
				late = time.After(longestDelay)
			}
		case <-late:
			due = true
		case <-stop:
			due = true
		}
	}
	return group
}

func (t turns) add(j job) {
	select {
	case t.jobs <- j:
	case <-t.ended:
	}
}

// later does some work soon, and then calls saved unless that is nil.
func (t turns) later(work func(member.Account), saved func()) { t.add(job{work, saved, false}) }

// inTurn returns the result of some work, once it is durable.
func inTurn[T any](t turns, work func(member.Account) (T, error)) (result T, err error) {
	saved := make(chan struct{})
	err = protocol.Errorf(protocol.Unavailable, "the service is stopping; ask again once it is back")
	t.add(job{func(a member.Account) { result, err = work(a) }, func() { close(saved) }, true})
	select {
	case <-saved:
	case <-t.ended:
	}
	return result, err
}
