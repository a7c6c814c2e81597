package soak

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/lab/workload"
)

func TestASeedAlwaysDrawsTheSameWorkload(t *testing.T) {
	if !reflect.DeepEqual(Draw(5, 7), Draw(5, 7)) || reflect.DeepEqual(Draw(5, 7).Events, Draw(6, 7).Events) {
		t.Error("the workload should depend on the seed, and on nothing else")
	}
}

func TestSeedsDrawEveryFaultAndNeverSpoilMoreThanF(t *testing.T) {
	drawn := map[workload.Action]bool{}
	for seed := range int64(200) {
		var w workload.Workload
		text, _ := json.Marshal(Draw(seed, 7))
		if err := json.Unmarshal(text, &w); err != nil {
			t.Fatal(err)
		}
		if _, err := workload.NewPlan(&w, 7); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		spoilt := 0
		for _, e := range w.Events {
			for _, a := range e.Do {
				drawn[a] = true
			}
			if e.Do[0].IsLie() || e.Do[0].HarmsDisk() {
				spoilt += len(e.Nodes)
			}
		}
		if spoilt > 2 {
			t.Errorf("seed %d spoils %d nodes", seed, spoilt)
		}
	}
	for _, a := range slices.Concat(lies, diskHarms, outages, []workload.Action{workload.Replace}) {
		if !drawn[a] {
			t.Errorf("no seed draws %s", a)
		}
	}
}
