package rig

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/lab/report"
	"ferrowmere.coop/tallyline/lab/usage"
	"ferrowmere.coop/tallyline/protocol"
)

// A seat is one place in the committee, and the node that holds it.
type seat struct {
	number    int
	log       *slog.Logger
	lies      []string      // what it was last told to tell; guarded by the rig's lock
	diskDelay time.Duration // likewise

	mu     sync.Mutex
	node   *local.Node
	card   protocol.Node
	life   *life // nil while the rig keeps the node down
	deaths []string

	cpuBefore   time.Duration // what to leave out of the node's CPU time
	starved     time.Duration // of the processes that have ended, less what came before time 0
	peakRSS     int64         // of the processes that have ended
	diskAtStart int64
}

// A life is one run of a node's process.
type life struct{ pid int }

// holder returns the seat's node, which a change of committee may replace.
func (s *seat) holder() (*local.Node, protocol.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.node, s.card
}

func (s *seat) start() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life != nil {
		return nil
	}
	if err := s.node.Start(); err != nil {
		return err
	}
	s.life = &life{s.node.PID()}
	go s.watch(s.life, s.node, s.node.Exited())
	return nil
}

// watch notes a process that ends while it is still wanted.
func (s *seat) watch(l *life, node *local.Node, exited <-chan struct{}) {
	<-exited
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life == l {
		s.deaths = append(s.deaths, fmt.Sprintf("node %d stopped by itself: %s", s.number, lastWords(node.LogFile())))
		s.log.Error(s.deaths[len(s.deaths)-1])
	}
}

// lastWords is the first line of a log's panic, or else its last line.
func lastWords(logFile string) []byte {
	log, _ := os.ReadFile(logFile)
	log = bytes.TrimSpace(log)
	start := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	if start < 0 {
		start = bytes.LastIndexByte(log, '\n')
	}
	line, _, _ := bytes.Cut(log[start+1:], []byte("\n"))
	return line
}

// stop ends the node in the given way, and reports whether it was running.
func (s *seat) stop(how func(*local.Node)) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life == nil {
		return false
	}
	s.peakRSS = max(s.peakRSS, usage.Of(s.life.pid).PeakRSS)
	s.starved += usage.Starved(s.life.pid)
	s.life = nil
	how(s.node)
	return true
}

func (s *seat) cpu() time.Duration { return s.node.PastCPU() + usage.Of(s.node.PID()).CPU }

func (s *seat) resetUsage() {
	s.mu.Lock()
	defer s.mu.Unlock()
	usage.ResetPeak(s.node.PID())
	s.starved = -usage.Starved(s.node.PID())
	s.cpuBefore, s.diskAtStart = s.cpu(), usage.Disk(s.node.DataDir())
}

func (s *seat) usage() report.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return report.Node{
		CPU:     report.Round(s.cpu() - s.cpuBefore),
		Starved: report.Round(max(s.starved+usage.Starved(s.node.PID()), 0)),
		PeakRSS: max(s.peakRSS, usage.Of(s.node.PID()).PeakRSS),
		Disk:    usage.Disk(s.node.DataDir()), DiskAtStart: s.diskAtStart,
	}
}
