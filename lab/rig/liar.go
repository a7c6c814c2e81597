package rig

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/testkit/slowdisk"
	"ferrowmere.coop/tallyline/lab/workload"
)

// The rig and a lying node talk through files in the node's folder, so a
// liar that is killed and started again takes up its lies where it left off.
const (
	ordersFile = "lies.json"      // which lies to tell now
	countsFile = "lies-sent.json" // how many of each kind were told
	delayFile  = "slow-disk.json" // what to add to each fsync now
	pollEvery  = 20 * time.Millisecond
)

// slowFsyncs is counted beside the lies.
const slowFsyncs = "slow_fsyncs"

// A Liar is a node that lies when told to.
type Liar interface {
	Run(ctx context.Context) error
	Set(lies []string)
	Counts() map[string]uint64
}

// ServeLiar runs the liar whose folder is dir, under the orders of the rig that started it.
// It replaces the whole process's file system with one that the rig can slow.
func ServeLiar(ctx context.Context, dir string, liar Liar) error {
	slow := slowdisk.Wrap(disk.OS)
	disk.OS = slow
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for telling := []string(nil); throttle.Sleep(ctx, pollEvery) == nil; {
			var lies []string
			if readJSON(filepath.Join(dir, ordersFile), &lies) == nil && !slices.Equal(lies, telling) {
				telling = lies
				liar.Set(lies)
			}
			var delay time.Duration
			if readJSON(filepath.Join(dir, delayFile), &delay) == nil {
				slow.SetDelay(delay)
			}
			counts := liar.Counts()
			counts[slowFsyncs] = uint64(slow.Delayed())
			_ = writeJSON(filepath.Join(dir, countsFile), counts) // the report will show that none were told
		}
	}()
	return liar.Run(ctx)
}

// castLiars has each node that will lie run as a liar from the start, knowing its accomplices.
// One whose disk will be slow runs the same program, which is honest unless it is told to lie.
func (r *Rig) castLiars() {
	for _, s := range r.subjectTo(is(workload.SlowDisk)) {
		s.node.Command = r.spec.LiarCommand
	}
	liars := r.subjectTo(workload.Action.IsLie)
	for _, s := range liars {
		s.node.Command = slices.Clone(r.spec.LiarCommand)
		for _, other := range liars {
			if other != s {
				s.node.Command = append(s.node.Command, "--accomplice", other.node.Dir)
			}
		}
	}
}

func (s *seat) setLies(lies []string) error {
	if slices.Equal(lies, s.lies) {
		return nil
	}
	s.lies = lies
	node, _ := s.holder()
	return writeJSON(filepath.Join(node.Dir, ordersFile), lies)
}

func (s *seat) setDiskDelay(delay time.Duration) error {
	if delay == s.diskDelay {
		return nil
	}
	s.diskDelay = delay
	node, _ := s.holder()
	return writeJSON(filepath.Join(node.Dir, delayFile), delay)
}

func (s *seat) liesSent() (counts map[string]int64) {
	node, _ := s.holder()
	_ = readJSON(filepath.Join(node.Dir, countsFile), &counts) // absent if it has only just started
	return counts
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// writeJSON replaces a file all at once, but does not sync it: that would slow the node's own disk.
func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
