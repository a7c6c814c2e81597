package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A verdict is what became of a mutant. Only killed counts for the tests.
type verdict string

const (
	killed    verdict = "killed"    // a test failed, twice running
	survived  verdict = "survived"  // every test that reaches it passed
	uncovered verdict = "uncovered" // no test reaches it
	stalled   verdict = "stalled"   // a test ran out of time, which a busy machine could have caused
)

// A test is one test function, with what it does when no mutant is on.
type test struct {
	name    string
	cpu     time.Duration
	reaches []int
}

// A suite is a package's compiled tests.
type suite struct {
	dir, binary string
	jobs        int
}

// run runs one test with one mutant on. An endless loop is told by the processor time
// that it takes, which does not depend on how busy the machine is.
func (s *suite) run(t *test, id int) (v verdict, output []byte, cpu time.Duration) {
	limit := 3*time.Second + 5*t.cpu
	ctx, cancel := context.WithTimeout(context.Background(), 5*limit)
	defer cancel()
	script := fmt.Sprintf(`ulimit -t %d; ulimit -d 2000000; exec "$0" -test.failfast -test.run '^%s$'`, limit/time.Second, t.name)
	cmd := exec.CommandContext(ctx, "sh", "-c", script, s.binary)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "GOMAXPROCS=2", fmt.Sprint("MUTANT=", id))
	output, err := cmd.CombinedOutput()
	switch {
	case ctx.Err() != nil || cmd.ProcessState == nil:
		return stalled, output, 0
	case err != nil:
		return killed, output, 0
	}
	return survived, output, cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
}

var reached = regexp.MustCompile(`reached mutant (\d+)\n`)

// trace runs each test with no mutant on, and tells each mutant which tests reach it.
func (s *suite) trace(mutants []*mutant, skip *regexp.Regexp) error {
	list := exec.Command(s.binary, "-test.list", "^(Test|Fuzz|Example)")
	list.Dir = s.dir
	names, err := list.Output()
	if err != nil {
		return err
	}
	var tests []*test
	var group errgroup.Group
	group.SetLimit(s.jobs)
	for _, name := range slices.DeleteFunc(strings.Fields(string(names)), skip.MatchString) {
		t := &test{name: name, cpu: time.Minute}
		tests = append(tests, t)
		group.Go(func() error {
			v, output, cpu := s.run(t, 0)
			if t.cpu = cpu; v != survived {
				return fmt.Errorf("%s does not pass with no mutant:\n%s", name, reached.ReplaceAll(output, nil))
			}
			for _, match := range reached.FindAllSubmatch(output, -1) {
				id, _ := strconv.Atoi(string(match[1]))
				t.reaches = append(t.reaches, id)
			}
			return nil
		})
	}
	err = group.Wait()
	slices.SortFunc(tests, func(a, b *test) int { return cmp.Compare(a.cpu, b.cpu) })
	for _, t := range tests {
		for _, id := range t.reaches {
			mutants[id-1].tests = append(mutants[id-1].tests, t)
		}
	}
	return err
}

func (s *suite) judge(m *mutant, id int) verdict {
	if len(m.tests) == 0 {
		return uncovered
	}
	result, stalls := survived, 0
	for _, t := range m.tests {
		v, _, _ := s.run(t, id)
		if v == killed {
			v, _, _ = s.run(t, id)
		}
		switch v {
		case killed:
			return killed
		case stalled:
			if result, stalls = stalled, stalls+1; stalls == 3 {
				return stalled
			}
		}
	}
	return result
}
