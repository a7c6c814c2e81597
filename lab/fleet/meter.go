package fleet

import (
	"regexp"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// maxTroubles bounds how many different errors a tally names.
const maxTroubles = 20

// A meter fills a tally. It is safe for concurrent use.
type meter struct {
	mu    sync.Mutex
	tally *tally.Tally
	seen  map[[2]int]bool // the (event, device) pairs that had signal; event -1 is any timed one
}

func newMeter(plan *workload.Plan) *meter {
	return &meter{tally: tally.New(len(plan.Events)), seen: map[[2]int]bool{}}
}

func (m *meter) update(change func(t *tally.Tally)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(m.tally)
}

func (m *meter) began(late time.Duration) {
	m.update(func(t *tally.Tally) { t.Late[int(late/tally.Tick)]++ })
}

func (m *meter) tried(try tally.Try) {
	m.update(func(t *tally.Tally) { t.Tries = append(t.Tries, try) })
}

func (m *meter) waited(w tally.Wait) {
	m.update(func(t *tally.Tally) { t.Waits = append(t.Waits, w) })
}

func (m *meter) settled(ended []tally.Settle) {
	if len(ended) > 0 {
		m.update(func(t *tally.Tally) { t.Settles = append(t.Settles, ended...) })
	}
}

func (m *meter) liedTo(protocol.Node) { m.update(func(t *tally.Tally) { t.LiesCaught++ }) }

func (m *meter) add(event int, more tally.Traffic) {
	m.update(func(t *tally.Tally) { t.Events[event].Add(more) })
}

func (m *meter) ended(at workload.Step, timed bool, outcome tally.Outcome, stuck bool) {
	m.update(func(t *tally.Tally) {
		t.Events[at.Event].Outcomes[outcome]++
		if m.first(at.Event, at.Number) {
			t.Events[at.Event].Devices++
		}
		if timed && m.first(-1, at.Number) {
			t.TimedDevices++
		}
		if stuck {
			t.Stuck++
		}
	})
}

func (m *meter) first(event, device int) bool {
	seen := m.seen[[2]int{event, device}]
	m.seen[[2]int{event, device}] = true
	return !seen
}

var numbers = regexp.MustCompile(`[0-9][0-9.:]*`)

// trouble counts an error, with its numbers blanked so that like ones fall together.
func (m *meter) trouble(err error) {
	text := numbers.ReplaceAllString(err.Error(), "#")
	m.update(func(t *tally.Tally) {
		if t.Troubles[text] == 0 && len(t.Troubles) >= maxTroubles {
			text = "others"
		}
		t.Troubles[text]++
	})
}

func (m *meter) worstTrouble() (worst string) {
	m.update(func(t *tally.Tally) {
		for text, n := range t.Troubles {
			if n > t.Troubles[worst] {
				worst = text
			}
		}
	})
	return worst
}
