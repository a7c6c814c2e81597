package workload

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func parse(text string) (*Plan, error) {
	w := new(Workload)
	if err := json.Unmarshal([]byte(text), w); err != nil {
		return nil, err
	}
	return NewPlan(w, 7)
}

func mustParse(t *testing.T, text string) *Plan {
	t.Helper()
	p, err := parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestEveryShippedWorkloadLoadsAndSurvivesBeingWrittenOut(t *testing.T) {
	paths, _ := filepath.Glob("../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("no workloads found")
	}
	for _, path := range paths {
		w, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		w.Scale = 0.01
		text, _ := json.Marshal(w)
		again, _ := json.Marshal(mustParse(t, string(text)).Workload)
		if string(text) != string(again) {
			t.Errorf("%s changed:\n%s\n%s", path, text, again)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	event := func(e string) string { return `{"groups": {"a": {}}, "events": [` + e + `]}` }
	for text, want := range map[string]string{
		`{"groups": {}}`: `needs "groups" and "events"`,
		`{"Seed": 2, "groups": {}, "events": []}`:         `unknown key "Seed"`,
		`{"groups": {"a": {}, "a": {}}, "events": []}`:    "given twice",
		`{"groups": {"a": {"devices": 6}}, "events": []}`: "devices must be",
		`{"groups": {"a": {"limit": 6}}, "events": []}`:   `unknown key "limit"`,
		event(`{}`):                                        "at least one action",
		event(`{"do": ["dance"]}`):                         "unknown action",
		event(`{"do": ["sync", "kill"], "at": 1}`):         "cannot share",
		event(`{"do": ["kill"]}`):                          `constant "at"`,
		event(`{"do": ["kill"], "at": [1, 2]}`):            `constant "at"`,
		event(`{"do": ["kill"], "at": 1, "who": ["a"]}`):   `unknown key "who"`,
		event(`{"do": ["kill"], "at": 1, "nodes": [7]}`):   "nodes must be",
		event(`{"do": ["sync"], "who": ["b"]}`):            `no group "b"`,
		event(`{"do": ["spend"], "amount": [5, 1]}`):       "a draw is",
		event(`{"do": ["spend"], "amount": [1, 2, 3, 4]}`): "a draw is",
		event(`{"do": ["spend"], "to": []}`):               "no account to pay",
	} {
		if _, err := parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestScaleRoundsUpButNotForFloatingPointDust(t *testing.T) {
	p := mustParse(t, `{"scale": 0.07, "groups": {"a": {"accounts": 20000}, "b": {}}, "events": []}`)
	if p.Accounts != 1401 {
		t.Errorf("%d accounts, want 1400 and 1", p.Accounts)
	}
}

func TestTimeScaleLeavesLinksAndADevicesForAlone(t *testing.T) {
	p := mustParse(t, `{"time_scale": 0.5, "grant_lifetime": 10,
		"groups": {"a": {"clock_offset": -8, "rtt_ms": 50}},
		"events": [{"do": ["sync"], "at": 4, "times": 3, "every": 10, "for": 3},
		           {"do": ["kill"], "at": 2, "for": 2, "times": 2, "every": 21, "nodes": [3]}]}`)
	signal, _ := p.SignalFor(Step{})
	got := []time.Duration{p.Lifetime(), p.Traits(Device{}).ClockOffset, p.Traits(Device{}).RTT, signal, p.End()}
	for _, f := range p.Faults() {
		got = append(got, f.From, f.To)
	}
	want := []time.Duration{5000, -4000, 50, 3000, 12000, 1000, 2000, 11500, 12000}
	for i := range want {
		want[i] *= time.Millisecond
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestWholeDrawsReachBothEndsAndCrowdTowardsLo(t *testing.T) {
	s, counts := stream(1), map[int64]int{}
	for range 40000 {
		counts[Draw{1, 4, 2}.whole(s.uniform())]++
	}
	// P(1) = sqrt(1/4), and P(4) = 1 - sqrt(3/4).
	if len(counts) != 4 || counts[1]/1000 < 19 || counts[1]/1000 > 20 || counts[4]/1000 != 5 {
		t.Errorf("counts %v", counts)
	}
}

func TestPayeesAreNumberedInListOrderAndNobodyPaysThemselves(t *testing.T) {
	p := mustParse(t, `{"groups": {"z": {"accounts": 2}, "a": {"accounts": 2}}, "events": [
		{"do": ["spend"], "skew": 1e9}, {"do": ["spend"], "skew": 1e9, "to": ["a", "z"]}, {"do": ["spend"], "skew": 1e-9}]}`)
	for _, c := range []struct{ event, payer, payee int }{{0, 3, 0}, {0, 0, 1}, {1, 0, 2}, {1, 2, 3}, {2, 0, 3}, {2, 3, 0}} {
		got := p.Payments(Step{Device: Device{Account: c.payer}, Event: c.event})
		if len(got) != 1 || got[0] != (Payment{c.payee, 1}) {
			t.Errorf("%+v: paid %v", c, got)
		}
	}
}

func TestDrawsDependOnTheSeedAndNotOnTheOrderOfAsking(t *testing.T) {
	const text = `{"groups": {"a": {"accounts": 50}}, "events": [{"do": ["spend"], "spends": 20, "amount": [1, 99]}]}`
	one, other := mustParse(t, text), mustParse(t, text)
	second := other.Payments(Step{Round: 1})
	if !reflect.DeepEqual(one.Payments(Step{}), other.Payments(Step{})) || reflect.DeepEqual(one.Payments(Step{}), second) {
		t.Error("a round's payments should be its own, whatever was drawn before")
	}
	other.Seed++
	if reflect.DeepEqual(one.Payments(Step{}), other.Payments(Step{})) {
		t.Error("another seed drew the same payments")
	}
}

func TestTogetherGivesAnAccountsDevicesTheSameTimes(t *testing.T) {
	p := mustParse(t, `{"groups": {"a": {"devices": 2}}, "events": [
		{"do": ["sync"], "at": [0, 9], "times": 2, "every": [1, 9], "together": true},
		{"do": ["sync"], "at": [0, 9], "times": 2, "every": [1, 9]}]}`)
	for event, same := range []bool{true, false} {
		a, _ := p.NextRound(p.FirstRound(event, Device{Slot: 0}))
		b, _ := p.NextRound(p.FirstRound(event, Device{Slot: 1}))
		if (a.Due == b.Due) != same {
			t.Errorf("event %d: due at %v and %v", event, a.Due, b.Due)
		}
	}
}

func TestReceiptsAreDrawnOnlyIfTheSeedAloneDecidesThem(t *testing.T) {
	for events, want := range map[string]bool{
		`{"do": ["sync"]}, {"do": ["pay"]}, {"do": ["pay", "lose"]}, {"do": ["spend", "sync"], "at": 0}`: true,
		`{"do": ["sync"]}, {"do": ["spend"]}`:                                     false,
		`{"do": ["sync"]}, {"do": ["spend"]}, {"do": ["pay"]}`:                    false,
		`{"do": ["sync"]}, {"do": ["pay"]}, {"do": ["sync"]}, {"do": ["pay"]}`:    false,
		`{"do": ["sync", "pay"], "times": 2}`:                                     false,
		`{"do": ["sync"]}, {"do": ["pay"]}, {"do": ["pay"], "at": 0}`:             false,
		`{"do": ["sync"]}, {"do": ["pay"]}, {"do": ["restore", "sync"], "at": 0}`: false,
	} {
		if got := mustParse(t, `{"groups": {"a": {"accounts": 2}}, "events": [`+events+`]}`).Predictable(); got != want {
			t.Errorf("%s: %v", events, got)
		}
	}
}
