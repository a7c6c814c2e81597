package folder

import (
	"fmt"
	"time"
)

// A trace is an empty file whose name holds a count and the stamp of a marker. It is renamed once a newer marker is durable.
// A backup that is written over the folder brings back its own log and trace, but does not remove the later trace.
// A log that is put back alone has a stamp which precedes the trace's.
//
// A trace never names a marker that a power cut could take away. So it needs no sync, and no rename that is lost, fails
// or leaves both names can make the folder look overwritten.
type trace struct {
	count int64
	stamp uint64
}

const traceFormat = "written-%d-%x"

func (t trace) name() string { return fmt.Sprintf(traceFormat, t.count, t.stamp) }

// traces returns the folder's latest trace, and the one that names the log's marker. Each is zero if there is none.
func (s *Storage) traces() (latest, own trace, err error) {
	names, err := s.disk.Names()
	for _, name := range names {
		var t trace
		if _, err := fmt.Sscanf(name, traceFormat, &t.count, &t.stamp); err != nil || t.name() != name {
			continue
		}
		if t.count > latest.count {
			latest = t
		}
		if t.stamp == s.seen.stamp && t.count > own.count {
			own = t
		}
	}
	return latest, own, err
}

// overwritten reports whether the log is back at a marker that the folder had left behind.
func (s *Storage) overwritten() (bool, error) {
	latest, own, err := s.traces()
	return own.count != 0 && own.count < latest.count || s.seen.precedes(latest.stamp), err
}

// leaveTrace ignores failures, since the records are safe without it. The next Unlock tries again.
func (s *Storage) leaveTrace() {
	if s.seen == (marker{}) {
		return
	}
	latest, own, err := s.traces()
	if err != nil || own.count != 0 || s.seen.precedes(latest.stamp) {
		return
	}
	// With the time, the count goes on rising after a trace is deleted, so that putting that one back does no harm.
	next := trace{max(latest.count+1, time.Now().UnixNano()), s.seen.stamp}.name()
	if latest.count != 0 {
		_ = s.disk.Rename(latest.name(), next)
	} else if f, err := s.disk.Create(next); err == nil {
		_ = f.Close()
	}
}
