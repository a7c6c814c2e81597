package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/workload"
)

// twoTraders has two accounts with a limit of 10, each trying three spends of 4 to the other.
func twoTraders(t *testing.T) (*workload.Plan, *tally.Tally) {
	var w workload.Workload
	err := json.Unmarshal([]byte(`{"groups": {"a": {"accounts": 2, "credit_limit": 10}},
		"events": [{"do": ["spend", "sync"], "at": 0, "spends": 3, "amount": 4}]}`), &w)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := workload.NewPlan(&w, 7)
	if err != nil {
		t.Fatal(err)
	}
	return plan, tally.New(1)
}

func by(account int) workload.Step {
	return workload.Step{Device: workload.Device{Number: account, Account: account}}
}

func tipAt(seq uint64) func(workload.Device) uint64 {
	return func(workload.Device) uint64 { return seq }
}

func TestARefusalIsAffordableOnlyIfLimitAndIncomeSoFarCoverIt(t *testing.T) {
	plan, measured := twoTraders(t)
	measured.Tries = []tally.Try{
		{Step: by(0), At: 3, Refused: []int32{0, 1, 2}},                              // it has 10 - 8 + 4
		{Step: by(0), At: 1, Saved: 2, FirstSeq: 1, LastSeq: 2, Refused: []int32{2}}, // it has 10 - 8
		{Step: by(1), At: 2, Saved: 1, FirstSeq: 1, LastSeq: 1, Refused: []int32{1, 2}},
	}
	want := Spends{Saved: 3, Refused: 6, RefusedAffordable: 5, Confirmed: 2}
	if got := New("", plan, measured, tipAt(1)).Spends; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestASequenceNumberUsedTwiceIsConfirmedOnce(t *testing.T) {
	plan, measured := twoTraders(t)
	measured.Tries = []tally.Try{{At: 1, Saved: 3, FirstSeq: 1, LastSeq: 3}, {At: 2, Saved: 3, FirstSeq: 1, LastSeq: 3}}
	if got := New("", plan, measured, tipAt(3)).Spends.Confirmed; got != 3 {
		t.Errorf("%d confirmed", got)
	}
}

func TestAnUnfinishedSyncWaitsForEver(t *testing.T) {
	plan, measured := twoTraders(t)
	for ms := range int32(99) {
		measured.Waits = append(measured.Waits, tally.Wait{Ticks: 100 * (ms + 1)})
	}
	measured.Waits = append(measured.Waits, tally.Wait{Ticks: tally.Forever})
	r := New("", plan, measured, tipAt(0))
	if want := (Wait{50, 99, Infinite}); r.Wait != want || r.Events[0].Wait != want {
		t.Errorf("got %+v, want %+v", r.Wait, want)
	}
	if _, err := json.Marshal(r); err != nil {
		t.Error(err)
	}
}

func TestThePageMarksFaultsAndFetchesNothing(t *testing.T) {
	plan, measured := twoTraders(t)
	measured.Waits = []tally.Wait{{DueMS: 0, Ticks: 500, Spends: 3}, {DueMS: 9000, Ticks: tally.Forever}}
	r := New("", plan, measured, tipAt(0))
	r.Faults = []Fault{{Do: []workload.Action{workload.Kill}, Nodes: []int{5}, From: 1, To: 2}}
	var page strings.Builder
	if err := r.WritePage(&page); err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]bool{"<polyline": true, "[kill] [5]": true, "http": false, "NaN": false, "ZgotmplZ": false} {
		if strings.Contains(page.String(), text) != want {
			t.Errorf("the page has %q: %v", text, !want)
		}
	}
}

func TestACrowdThatComesTwiceAsFastAsItIsServedShowsBothRates(t *testing.T) {
	plan, measured := twoTraders(t)
	for i := range int32(1000) {
		measured.Waits = append(measured.Waits, tally.Wait{DueMS: i, Ticks: 100 * i})
	}
	if got := New("", plan, measured, tipAt(0)).Rate; got != (Rate{Offered: 1000, Finished: 500}) {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyThoseWhoWaitedLongerThanTheyRanAreCalledStarved(t *testing.T) {
	for want, c := range map[string]struct{ devices, nodes float64 }{
		"": {100, 100},
		"the devices ran for 100 s, and waited 101 s": {101, 0},
		"the nodes ran for 200 s, and waited 202 s":   {0, 101},
	} {
		plan, part := twoTraders(t)
		part.CPU, part.Starved = 100*time.Second, time.Duration(c.devices)*time.Second
		measured := tally.New(1)
		measured.Add(part)
		r := New("", plan, measured, tipAt(0))
		r.SetNodes([]Node{{CPU: 100, Starved: c.nodes}, {CPU: 100, Starved: c.nodes}}, 1)
		notes := strings.Join(r.Notes, "\n")
		if !strings.Contains(notes, want) || strings.Count(notes, "short of processors") != min(len(want), 1) {
			t.Errorf("%+v: %s", c, notes)
		}
	}
}

func TestADeviceWhoseReceiptsNeverSettleTakesForEver(t *testing.T) {
	plan, measured := twoTraders(t)
	for ms := range int32(99) {
		measured.Settles = append(measured.Settles, tally.Settle{Ticks: 100 * (ms + 1), OneVisit: ms < 25})
	}
	measured.Add(&tally.Tally{Settles: []tally.Settle{{Ticks: tally.Forever}}})
	text, err := json.Marshal(New("", plan, measured, tipAt(0)))
	if want := `"settled_ms":{"p50":50,"p99":99,"max":1e+308},"settled_in_one_visit":0.25`; err != nil || strings.Count(string(text), want) != 2 {
		t.Errorf("%v; want %s at the top and in the event of %s", err, want, text)
	}
}
