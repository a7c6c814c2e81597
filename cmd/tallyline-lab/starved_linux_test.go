package main

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/lab/report"
)

// Seven nodes and four processes of devices share one processor, and a crowd gathers while there is no quorum.
// That may cost only time, and the report must say whose time it was.
func TestLong_AStarvedRunLosesNothingAndSaysThatItWasStarved(t *testing.T) {
	testbin.Path(t, "tallyline-lab") // built first, on all the cores
	keepToOneProcessor(t)
	var r report.Report
	if call(t, 0, &r, "run", "testdata/starved.json", "--workers=4"); t.Failed() {
		return
	}
	expect(t, "spends", counts(r.Spends), report.Spends{Saved: 610, Confirmed: 610})
	expect(t, "receipts given, settled and refused", [3]int{r.Receipts.Given, r.Receipts.Settled, r.Receipts.Refused}, [3]int{610, 610, 0})
	expect(t, "syncs", outcomes(r.Events[3].Syncs), [3]int{300, 0, 0})

	turns, _ := os.ReadFile("/proc/self/schedstat")
	counted := len(turns) > 0 && string(turns) != "0 0 0\n" // not every kernel does
	notes := strings.Join(r.Notes, "\n")
	for _, whose := range []string{"devices", "nodes"} {
		expect(t, "starved "+whose+" in "+notes, strings.Contains(notes, "short of processors: the "+whose), counted)
	}
}

// keepToOneProcessor applies to the processes that the calling goroutine starts. Its thread ends with it.
func keepToOneProcessor(t *testing.T) {
	runtime.LockOSThread()
	var allowed, one unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	require.NoError(t, unix.SchedSetaffinity(0, &one))
}
