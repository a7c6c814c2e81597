// Command mutate plants small bugs in a package, one at a time, and lists those that the
// package's own tests miss. journal/mutation-testing.md says how it counts.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

func main() {
	jobs := flag.Int("jobs", runtime.NumCPU(), "how many tests to run at once")
	skip := flag.String("skip", "^$", "leave out the tests whose names match")
	least := flag.Float64("least", 90, "fail unless this percentage is killed")
	flag.Parse()
	log.SetFlags(0)
	status := 0
	for _, target := range flag.Args() {
		mutants, err := mutate(filepath.Clean(target), *jobs, regexp.MustCompile(*skip))
		if err != nil {
			log.Fatal(err)
		}
		if report(os.Stdout, target, mutants) < *least {
			status = 1
		}
	}
	os.Exit(status)
}

// mutate judges the mutants of a package's folder, or of one file.
func mutate(target string, jobs int, skip *regexp.Regexp) (judged []*mutant, err error) {
	s := &suite{dir: target, jobs: jobs}
	if strings.HasSuffix(target, ".go") {
		s.dir = filepath.Dir(target)
	}
	scratch, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	var mutants []*mutant
	if s.binary, mutants, err = build(s.dir, scratch); err != nil {
		return nil, err
	}
	if err := s.trace(mutants, skip); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(jobs)
	for i, m := range mutants {
		if target == s.dir || target == m.at.Filename {
			judged = append(judged, m)
			group.Go(func() error { m.verdict = s.judge(m, i+1); return nil })
		}
	}
	return judged, group.Wait()
}

// report lists the mutants that were not killed, and returns the percentage that were.
func report(w io.Writer, target string, mutants []*mutant) float64 {
	slices.SortStableFunc(mutants, func(a, b *mutant) int {
		return cmp.Or(cmp.Compare(a.at.Filename, b.at.Filename), cmp.Compare(a.at.Offset, b.at.Offset))
	})
	count := map[verdict]int{}
	for _, m := range mutants {
		if count[m.verdict]++; m.verdict != killed {
			fmt.Fprintf(w, "%s:%d: %s: `%.70s` %s\n", m.at.Filename, m.at.Line, m.verdict, m.was, m.is)
		}
	}
	share := 100 * float64(count[killed]) / float64(max(len(mutants), 1))
	fmt.Fprintf(w, "%s: %.1f%% killed, %d of %d; %d survived, %d uncovered, %d stalled\n",
		target, share, count[killed], len(mutants), count[survived], count[uncovered], count[stalled])
	return share
}
