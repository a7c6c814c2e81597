// Testtimes reads the output of `go test -json`, and prints what `go test` would have. At the end it lists
// the slowest packages and tests, the waits that came near their limits, and what failed. Other lines pass through.
package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/internal/testkit/timing"
)

// An event is one line of `go test -json`.
type event struct {
	Action, Package, Test, Output, Key, Value string
	Elapsed                                   float64
}

// A result is what is known of one test, or of a package apart from its tests.
type result struct {
	pkg, test, verdict string
	seconds            float64
	output             []string
}

func (r *result) String() string { return strings.TrimSpace(r.pkg + " " + r.test) }

type report struct {
	out                     io.Writer
	running                 map[[2]string]*result
	begun                   map[string][]*result // each package's tests, in order
	packages, tests, failed []*result
	longWaits               []string
}

func main() {
	if passed, err := run(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	} else if !passed {
		os.Exit(1)
	}
}

func run(in io.Reader, out io.Writer) (passed bool, _ error) {
	r := &report{out: out, running: map[[2]string]*result{}, begun: map[string][]*result{}}
	lines := bufio.NewScanner(in)
	lines.Buffer(nil, 64<<20)
	for lines.Scan() {
		if e := new(event); json.Unmarshal(lines.Bytes(), e) == nil && e.Action != "" {
			r.take(e)
		} else {
			fmt.Fprintln(out, lines.Text())
		}
	}
	r.sumUp()
	return len(r.failed) == 0, lines.Err()
}

func (r *report) take(e *event) {
	if e.Package == "" { // the compiler's
		fmt.Fprint(r.out, e.Output)
		return
	}
	key := [2]string{e.Package, e.Test}
	of := r.running[key]
	if of == nil {
		of = &result{pkg: e.Package, test: e.Test}
		if r.running[key] = of; e.Test != "" {
			r.begun[e.Package] = append(r.begun[e.Package], of)
		}
	}
	switch e.Action {
	case "output":
		if !strings.HasPrefix(e.Output, "=== ") && e.Output != "PASS\n" {
			of.output = append(of.output, e.Output)
		}
	case "attr":
		if queued, err := time.ParseDuration(e.Value); err == nil && e.Key == timing.Queued {
			of.seconds -= queued.Seconds()
		} else if e.Key == timing.LongWait {
			r.longWaits = append(r.longWaits, fmt.Sprintf("%s: %s", of, e.Value))
		}
	case "pass", "fail", "skip":
		if of.verdict, of.seconds = e.Action, of.seconds+e.Elapsed; e.Test == "" {
			r.endPackage(of)
		}
	}
}

// endPackage prints what its tests said that failed, or never ended, and then its own lines.
func (r *report) endPackage(pkg *result) {
	for _, of := range append(r.begun[pkg.pkg], pkg) {
		if of == pkg || of.verdict == "fail" || of.verdict == "" {
			fmt.Fprint(r.out, strings.Join(of.output, ""))
		}
		if of.verdict == "fail" {
			r.failed = append(r.failed, of)
		} else {
			of.output = nil
		}
		delete(r.running, [2]string{of.pkg, of.test})
	}
	r.packages, r.tests = append(r.packages, pkg), append(r.tests, r.begun[pkg.pkg]...)
	delete(r.begun, pkg.pkg)
}

func (r *report) sumUp() {
	slowest := func(title string, results []*result, most int) {
		fmt.Fprintf(r.out, "\nThe slowest %s:\n", title)
		slices.SortStableFunc(results, func(a, b *result) int { return cmp.Compare(b.seconds, a.seconds) })
		for _, of := range results[:min(most, len(results))] {
			fmt.Fprintf(r.out, "%6.0f s  %s\n", of.seconds, of)
		}
	}
	slowest("packages", r.packages, 6)
	slowest("tests, less their wait for a turn", r.tests, 25)
	if len(r.longWaits) > 0 {
		fmt.Fprintf(r.out, "\nWaits that used over a third of their limit:\n%s\n", strings.Join(r.longWaits, "\n"))
	}
	for _, of := range r.failed { // last, since often only the end of a log is read
		fmt.Fprintf(r.out, "\nFAILED: %s\n%s", of, strings.Join(of.output[:min(12, len(of.output))], ""))
	}
}
