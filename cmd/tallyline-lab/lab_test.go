package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/internal/testkit/timing"
	"ferrowmere.coop/tallyline/lab"
	"ferrowmere.coop/tallyline/lab/proxy"
	"ferrowmere.coop/tallyline/lab/report"
)

func TestMain(m *testing.M) { testbin.Main(m) }

// machine lets one committee run for every eight cores.
var machine = make(chan struct{}, max(runtime.GOMAXPROCS(0)/8, 1))

// takeTurn runs a test beside as many others as the machine has room for.
func takeTurn(t *testing.T) {
	t.Parallel()
	timing.TakeTurn(t, machine)
}

// call runs the program with --json, reads what it prints into result, and checks its exit status.
func call(t *testing.T, status int, result any, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), testbin.Path(t, "tallyline-lab"), append(args, "--json")...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, _ := cmd.Output()
	if err := json.Unmarshal(out, result); err != nil || cmd.ProcessState.ExitCode() != status {
		t.Errorf("%s: %v, want %d\n%s%s", args, cmd.ProcessState, status, out, &stderr)
	}
}

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: %+v, want %+v", what, got, want)
	}
}

func counts(s report.Spends) report.Spends {
	s.MeanBytes = 0
	return s
}

func outcomes(s report.Syncs) [3]int { return [3]int{s.Done, s.Cut, s.Unfinished} }

func TestLong_EachDeviceActionIsCountedAsItsWorkloadSays(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"--workers=2", "--processes"} {
		t.Run(mode, func(t *testing.T) {
			takeTurn(t)
			var r report.Report
			call(t, 0, &r, "run", "testdata/actions.json", "--nodes", "4", mode)
			if t.Failed() {
				return
			}
			e := r.Events
			expect(t, "before any grant", counts(e[0].Spends), report.Spends{Refused: 6, RefusedAffordable: 6})
			expect(t, "set-up's syncs", outcomes(e[1].Syncs), [3]int{10, 0, 0})
			expect(t, "crashed and replayed", counts(e[2].Spends), report.Spends{Saved: 24, Confirmed: 24})
			expect(t, "their syncs and replays", outcomes(e[2].Syncs), [3]int{16, 0, 0})
			expect(t, "signal too short to connect", outcomes(e[3].Syncs), [3]int{0, 2, 0})
			expect(t, "left to the closing syncs", counts(e[3].Spends), report.Spends{Saved: 2, Confirmed: 2})
			expect(t, "closing syncs", r.ClosingSyncs.Done, 2)
			expect(t, "lost", counts(e[4].Spends), report.Spends{Saved: 1})
			expect(t, "a lost device's syncs", e[4].Syncs, report.Syncs{})
			expect(t, "restored", counts(e[5].Spends), report.Spends{Saved: 2, Confirmed: 1})
			expect(t, "beyond the limit", counts(e[6].Spends), report.Spends{Refused: 1})
			expect(t, "after a surrender", counts(e[7].Spends), report.Spends{Refused: 1, RefusedAffordable: 1})
			if wait := e[2].Wait.P50; wait < 100 {
				t.Errorf("a sync on a fresh connection, 100 ms away, took %v ms", wait)
			}
			if len(r.Nodes) != 4 || r.Nodes[0].Disk == 0 || r.Syncs.BytesUp == 0 {
				t.Errorf("nodes %+v, syncs %+v", r.Nodes, r.Syncs)
			}
		})
	}
}

func TestLong_DrawnAndRealReceiptsAllSettleThoughSomePayersNeverReturn(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"--real-receipts=false", "--real-receipts"} {
		t.Run(mode, func(t *testing.T) {
			takeTurn(t)
			var r report.Report
			if call(t, 0, &r, "run", "testdata/receipts.json", "--nodes", "4", "--workers=3", mode); t.Failed() {
				return
			}
			expect(t, "spends", counts(r.Spends), report.Spends{Saved: 72, Confirmed: 72})
			expect(t, "given and settled by the workload's syncs", [2]int{r.Receipts.Given, r.Events[3].Receipts.Settled}, [2]int{72, 72})
			if r.Receipts.HandedIn == 0 || r.Informed.P50 < r.Wait.P50 || r.Syncs.Connections < 1 {
				t.Errorf("receipts %+v, informed %+v, wait %+v, syncs %+v", r.Receipts, r.Informed, r.Wait, r.Syncs)
			}
			if r.Settled != r.Events[3].Settled || r.Settled.P50 <= 0 || r.Settled.Max == report.Infinite || r.OneVisit == 0 {
				t.Errorf("settled %+v, and in the event %+v; %v in one visit", r.Settled, r.Events[3].Settled, r.OneVisit)
			}
		})
	}
}

func TestTheReportShowsThatEachFaultHappened(t *testing.T) {
	takeTurn(t)
	var r report.Report
	call(t, 0, &r, "run", "testdata/faults.json")
	for i, key := range []string{"sends_blocked", "nodes_not_answering", "bytes_wiped", "killed"} {
		if i >= len(r.Faults) || r.Faults[i].Evidence[key] == 0 {
			t.Fatalf("fault %d has no %s: %+v", i, key, r.Faults)
		}
	}
	// Three nodes were cut off for two seconds, and four are no quorum.
	if r.Wait.Max < 1000 {
		t.Errorf("no sync waited for the partition to end: %+v", r.Wait)
	}
	expect(t, "confirmed", r.Spends.Confirmed, r.Spends.Saved)
}

func TestLong_BehindAProxyNodesFailAndEveryPromiseIsKept(t *testing.T) {
	t.Parallel()
	for _, program := range proxy.Programs {
		t.Run(program, func(t *testing.T) {
			testbin.Need(t, program, "/usr/sbin/"+program)
			takeTurn(t)
			var r report.Report
			call(t, 0, &r, "run", "testdata/faults.json", "--proxy", program)
			expect(t, "confirmed", r.Spends.Confirmed, r.Spends.Saved)
			if len(r.Faults) < 4 || !slices.ContainsFunc(r.Nodes, func(n report.Node) bool { return n.ProxyCPU > 0 }) {
				t.Errorf("faults %+v, nodes %+v", r.Faults, r.Nodes)
			}
		})
	}
}

func TestLong_TheStewardsRecoverWithALossAndThenWithoutOne(t *testing.T) {
	takeTurn(t)
	var r report.Report
	if call(t, 0, &r, "run", "../../workloads/recovery.json", "--scale", "0.02"); t.Failed() {
		return
	}
	for i, loss := range []int64{1, 0} {
		evidence := r.Faults[2*i+1].Evidence
		expect(t, "the epoch and the losses", [2]int64{evidence["new_epoch"], evidence["accepted_loss"]}, [2]int64{int64(i + 1), loss})
	}
	expect(t, "confirmed", r.Spends.Confirmed, r.Spends.Saved)
}

func TestLong_ASoakKeepsEveryPromise(t *testing.T) {
	takeTurn(t)
	call(t, 0, new(soakResult), "soak", "--seed", "1")
}

func TestLong_ReceiptsOrdersAndReadsHoldWhileNodesFailAndLie(t *testing.T) {
	takeTurn(t)
	var r lab.MarketReport
	call(t, 0, &r, "market", "--accounts", "30",
		"--fault", `{"do": ["lie-junk", "lie-split"], "at": 0, "nodes": [0]}`,
		"--fault", `{"do": ["wipe"], "at": 4, "for": 1, "nodes": [1]}`,
		"--fault", `{"do": ["pause"], "at": 9, "for": 2, "nodes": [2, 3]}`,
		"--fault", `{"do": ["kill"], "at": 14, "for": 1}`)
	for _, what := range []string{"receipts_confirmed_from_the_drowned", "refunds", "requests_forbidden", "statements_read", "lies_rejected", "clocks_set_wrong", "receipts_for_unopened_accounts"} {
		if !t.Failed() && r.Counts[what] == 0 {
			t.Errorf("the market had no %s: %v", what, r.Counts)
		}
	}
}

// enrolOnACommittee returns the enrolment's file, and the flag for the steward's key.
func enrolOnACommittee(t *testing.T, dir, workload string) (enrolment, key string) {
	committee, err := local.Create(local.Spec{Dir: dir, Binary: testbin.Path(t, "tallyline-node"), Nodes: 4, GrantLifetime: 24 * time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { committee.Close() })
	if err := committee.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	enrolment, key = filepath.Join(dir, "enrolment.json"), "--key="+committee.StewardFile()
	call(t, 0, new(written), "enrol", workload, "--charter", committee.CharterFile(), key, "--out", enrolment)
	return enrolment, key
}

func TestShardsAreCheckedTogetherAndOnlyIfNoneIsMissing(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	enrolment, key := enrolOnACommittee(t, dir, "testdata/shards.json")

	start, records := fmt.Sprint(time.Now().Unix()+2), make([]string, 3)
	var shards sync.WaitGroup
	for i := range records {
		records[i] = filepath.Join(dir, fmt.Sprint(i, ".record"))
		shards.Go(func() {
			call(t, 0, new(written), "shard", enrolment, "--index", strconv.Itoa(i), "--of", "3", "--start", start, "--out", records[i])
		})
	}
	shards.Wait()

	var r report.Report
	call(t, 0, &r, append([]string{"check", key, enrolment}, records...)...)
	expect(t, "spends", counts(r.Spends), report.Spends{Saved: 1800, Confirmed: 1800})
	if mean := r.Spends.MeanBytes; mean < 20 || mean > 30 {
		t.Errorf("a spend took %.1f bytes, where typed ones take about 13 and requested ones over 30", mean)
	}
	expect(t, "receipts, most of them from another shard", r.Receipts.Settled, 450)
	var failure struct{ Message string }
	call(t, 1, &failure, "check", key, enrolment, records[0], records[1])
	if !strings.Contains(failure.Message, "300 of the workload's 450 devices") {
		t.Errorf("with a shard missing: %s", failure.Message)
	}
	call(t, 0, &r, "check", "--partial", key, enrolment, records[0], records[1])
	expect(t, "devices that were judged, and missing", [2]int{r.Devices, r.Missing}, [2]int{300, 150})
}

func TestLong_AGatheringGoesOnWithoutALateShardAndTheRestAreJudged(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	enrolment, key := enrolOnACommittee(t, dir, "testdata/receipts.json")
	port, release, err := local.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	address, records := net.JoinHostPort("127.0.0.1", strconv.Itoa(port)), filepath.Join(dir, "records")
	shard := func(status int, i string) {
		call(t, status, new(any), "shard", "http://"+address, "--index", i, "--of", "3", "--processes", filepath.Join(dir, "devices"), "--out", filepath.Join(dir, i))
	}
	var all sync.WaitGroup
	all.Go(func() { shard(0, "0") }) // before there is a gathering to reach
	all.Go(func() { shard(0, "1") })

	gather := exec.CommandContext(t.Context(), testbin.Path(t, "tallyline-lab"), "gather", enrolment, "--of", "3", "--listen", address, "--stragglers", "1ms", "--out", records)
	said, _ := gather.StdoutPipe()
	gather.Stderr = gather.Stdout
	if err := gather.Start(); err != nil {
		t.Fatal(err)
	}
	var last string
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if last = lines.Text(); strings.Contains(last, "time 0\"") {
			call(t, 1, new(any), "shard", "http://"+address, "--index", "2", "--of", "4", "--out", filepath.Join(dir, "wrong"))
			all.Go(func() { shard(1, "2") })
		}
	}
	all.Wait()
	if err := gather.Wait(); err != nil || !strings.HasSuffix(last, "left out: [2]. Others that sent no record: [].") {
		t.Fatal(err, last)
	}
	files, _ := filepath.Glob(filepath.Join(records, "*.record"))
	var r report.Report
	call(t, 0, &r, append([]string{"check", "--partial", key, enrolment}, files...)...)
	expect(t, "some receipts settled, and some went to the missing", r.Receipts.Settled > 0 && r.Receipts.Settled < r.Receipts.Given && r.Missing > 0, true)
	expect(t, "devices with no process of their own", r.Devices-r.Load.Alone, 2)
}

func TestABadWorkloadIsNamedBeforeAnythingStarts(t *testing.T) {
	var failure struct{ Error string }
	call(t, 1, &failure, "run", "testdata/faults.json", "--nodes", "4")
	expect(t, "a fault of node 6", failure.Error, "bad_workload")
}

// Each node has one core, and is offered several times what it can do. However slow the machine, that may cost
// only time: a device that sends its log again, or keeps on connecting, makes the next one wait longer still.
func TestLong_ACrowdWaitsItsTurnAndAddsNoWork(t *testing.T) {
	testbin.Path(t, "tallyline-lab") // built first, on all the cores
	t.Setenv("GOMAXPROCS", "1")
	var r report.Report
	call(t, 0, &r, "run", "testdata/crowd.json")
	const once = 4300 // bytes up, for a device that comes alone
	if r.Syncs.Connections > 5 || r.Syncs.BytesUp > 3*once {
		t.Errorf("each device made %.1f connections, and sent %d bytes", r.Syncs.Connections, r.Syncs.BytesUp)
	}
}
