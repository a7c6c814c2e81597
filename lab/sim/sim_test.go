package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	cmtrand "github.com/cometbft/cometbft/libs/rand"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 6, "how many seeds to run")
	jobs  = flag.Int("jobs", min(runtime.GOMAXPROCS(0), 6), "how many seeds to run at once")
	// -logs keeps a failure's story, and -stop ends a sweep at the first failure of a kind. They
	// are off so that a test writes nothing and runs every seed. Set them for a long sweep, or
	// to hunt a planted bug.
	logs   = flag.String("logs", "", "a folder for the logs of seeds that fail, and of a seed that is run alone")
	stopAt = flag.String("stop", "", "start no more seeds once one has failed in one of these ways, such as 'fork halt'")
	// -needs makes a planted bug some ten times cheaper to find (journal/simulation.md). It is off since a sweep must run every seed.
	needs = flag.String("needs", "", "pass over seeds that do not draw all of these, such as 'seven disaster'; see the calls of drew")
)

// Each seed has a process of its own, in which this variable names it.
const seedVariable = "TALLYLINE_SIM_SEED"

// A verdict is the last line that a seed's process prints.
type verdict struct {
	Broken     string
	PassedOver bool
	Done       map[string]int
}

func TestLong_ACommitteeStaysSafeAndComesBackWhateverASeedDoesToIt(t *testing.T) {
	simulateIfAsked(t, (*world).everyFault)
	s := &sweep{t: t, binary: build(t), done: map[string]int{}}
	runtime.GOMAXPROCS(*jobs + 2) // In the edited runtime, each wait for a process keeps a processor.
	var group errgroup.Group
	group.SetLimit(*jobs)
	for seed := *first; seed < *first+*seeds && !s.stopped.Load(); seed++ {
		group.Go(func() error { return s.try(seed) })
	}
	require.NoError(t, group.Wait())
	t.Logf("%d seeds from %d ran and %d failed, at %.1f s of CPU each: %v", s.ran, *first, s.failed, s.cpu.Seconds()/float64(s.ran), s.done)
	for _, event := range []string{"relays archived", "cut syncs archived", "false cuts"} {
		if s.ran >= 6 && *needs == "" && *first == 1 && s.done[event] == 0 {
			t.Errorf("no seed had %s", event)
		}
	}
	if *seeds > 1 && !t.Failed() {
		once, _ := s.run(*first)
		again, _ := s.run(*first)
		if once != again {
			at := 0
			for at < min(len(once), len(again)) && once[at] == again[at] {
				at++
			}
			t.Errorf("a seed must repeat exactly, but after\n%s\none run has\n%.500s\nand the other\n%.500s", once[max(0, at-1000):at], once[at:], again[at:])
		}
	}
}

// simulateIfAsked runs the seed that this process was started for, if any, and then ends the process, whatever goroutines are left.
func simulateIfAsked(t *testing.T, steps Course) {
	seed, err := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	if err != nil {
		return
	}
	cryptotest.SetGlobalRandom(t, seed)
	cmtrand.Seed(int64(seed))
	synctest.Test(t, func(*testing.T) {
		go collectGarbage()
		var v verdict
		var err error
		if v.Done, err = Run(seed, steps, must(os.Getwd()), os.Stdout, passOverIfNeeded); err != nil {
			v.Broken = err.Error()
		}
		v.deliver()
	})
}

func passOverIfNeeded(circumstance string) {
	if slices.Contains(strings.Fields(*needs), circumstance) {
		verdict{PassedOver: true}.deliver()
	}
}

func (v verdict) deliver() {
	fmt.Printf("%s\n", must(json.Marshal(v)))
	syscall.Exit(0)
}

// collectGarbage does so only while all else waits, since the collector's own timing would not repeat.
func collectGarbage() {
	for range time.Tick(collectEvery) {
		synctest.Wait()
		runtime.GC()
	}
}

// A sweep runs seeds, and adds up what they did.
type sweep struct {
	t       *testing.T
	binary  string
	stopped atomic.Bool

	mu          sync.Mutex
	ran, failed int
	cpu         time.Duration
	done        map[string]int
}

func (s *sweep) try(seed uint64) error {
	log, cpu := s.run(seed)
	var v verdict
	if json.Unmarshal([]byte(log[strings.LastIndex(strings.TrimSpace(log), "\n")+1:]), &v) != nil {
		_, cause, _ := strings.Cut(log, "\npanic: ")
		v.Broken = fmt.Sprintf("crash: %.200q", cause)
	} else if v.PassedOver {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ran, s.cpu = s.ran+1, s.cpu+cpu
	for kind, count := range v.Done {
		s.done[kind] += count
	}
	if v.Broken != "" {
		s.failed++
		if kind, _, _ := strings.Cut(v.Broken, ":"); strings.Contains(*stopAt, kind) {
			s.stopped.Store(true)
		}
		s.t.Errorf("seed %d: %s", seed, v.Broken)
	}
	if *logs != "" && (v.Broken != "" || *seeds == 1) {
		return os.WriteFile(filepath.Join(*logs, fmt.Sprint(seed, ".log")), []byte(log), 0o644)
	}
	return nil
}

// spinning ends a seed in which some goroutine never waits, so that virtual time stands still.
const spinning = 10 * time.Minute

func (s *sweep) run(seed uint64) (log string, cpu time.Duration) {
	dir := s.t.TempDir()
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(s.t.Context(), spinning)
	defer cancel()
	command := exec.CommandContext(ctx, s.binary, "-test.run", s.t.Name(), "-needs", *needs)
	command.Dir, command.Env = dir, append(os.Environ(), fmt.Sprint(seedVariable, "=", seed), "GOMAXPROCS=1", "GOGC=off", "GODEBUG=asyncpreemptoff=1,gcstoptheworld=2")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		return err.Error(), 0
	}
	return string(bytes.ReplaceAll(output, []byte(dir), nil)), command.ProcessState.UserTime() + command.ProcessState.SystemTime()
}
