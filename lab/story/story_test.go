package story

import (
	"flag"
	"fmt"
	"go/parser"
	"go/token"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var (
	first = flag.Uint64("first", 1, "the first story's seed")
	seeds = flag.Uint64("seeds", 200, "how many stories to play")

	villages = flag.Uint64("villages", 2, "how many seeds of the village to play")
	// -tell shows what passing stories do. It is off since that buries a failure. Turn it on
	// with one seed.
	tell = flag.Bool("tell", false, "print every story")
)

// A story keeps little and throws much away, so at the usual pace a third of its time goes on collecting garbage.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	m.Run()
}

type story struct {
	nodes int
	steps []step
}

type step struct {
	event, who int
	dice       uint64
}

// draw leaves some events out of each story and makes others common, and dwells on one
// handset for a while: that finds more than even odds do.
func draw(seed uint64) story {
	dice := rand.New(rand.NewPCG(seed, 0))
	var deck []int
	for i, e := range events {
		deck = append(deck, slices.Repeat([]int{i}, e.weight*pick(dice, 0, 1, 1, 1, 4)+max(0, e.weight-9))...)
	}
	s, who := story{nodes: pick(dice, 1, 1, 4, 7)}, 0
	for range 20 + dice.IntN(50) {
		who = pick(dice, who, dice.IntN(1000))
		s.steps = append(s.steps, step{pick(dice, deck...), who, dice.Uint64()})
	}
	return s
}

func (s story) play(t *testing.T) (w *world) {
	synctest.Test(t, func(*testing.T) {
		w = &world{happened: map[string]bool{}}
		defer w.survive(func() {})
		w.found(s.nodes)
		for _, step := range s.steps {
			handsets := w.atHand(-1)
			events[step.event].happen(w, handsets[step.who%len(handsets)], rand.New(rand.NewPCG(step.dice, 0)))
			w.pass(time.Second)
			if w.check(); w.broken != "" {
				return
			}
		}
		w.finish()
	})
	return w
}

// shrink leaves out every step that the failure does not need.
func (s story) shrink(t *testing.T, failed *world) *world {
	for _, size := range []int{16, 4, 1, 1} {
		for end := len(s.steps); end > 0; end -= size {
			shorter := story{s.nodes, slices.Delete(slices.Clone(s.steps), max(0, end-size), end)}
			if w := shorter.play(t); w.broken == failed.broken {
				s, failed = shorter, w
			}
		}
	}
	return failed
}

// mustHappen keeps a change to the system from making the stories dull unnoticed.
var mustHappen = []string{
	"an advance", "a barred device", "an expired grant", "a fork from a spend that waits",
	"a fetch that is met", "a bill that is paid in parts", "a refund", "a copy that has stopped", "credit that is given back",
	"a refill refused as lost", "a refill refused as cap_reached",
	"a receipt that is saved ", "a receipt that is pending receipt_expired", "a receipt that is pending unknown_committee",
	"a receipt that is pending wrong_till", "a receipt that is pending new_account", "a receipt that is refused already_received",
	"a receipt that ends as confirmed ", "a receipt that ends as refused bounced", "a receipt that ends as refused forked",
}

func TestEveryPromiseHoldsThroughWholeStories(t *testing.T) {
	var mu sync.Mutex
	happened, shrunk := map[string]int{}, map[string]bool{}
	t.Cleanup(func() {
		for _, what := range slices.Sorted(maps.Keys(happened)) {
			t.Logf("%6d stories had %s", happened[what], what)
		}
		for _, what := range mustHappen {
			if happened[what] == 0 && *seeds >= 200 && !t.Failed() && flag.Lookup("test.run").Value.String() == "" {
				t.Errorf("no story had %s", what)
			}
		}
	})
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := draw(seed).play(t)
			mu.Lock()
			for what, did := range w.happened {
				if did {
					happened[what]++
				}
			}
			isNew := w.broken != "" && !shrunk[w.broken]
			shrunk[w.broken] = true
			mu.Unlock()
			if isNew && !*tell {
				w = draw(seed).shrink(t, w)
			}
			if isNew || *tell {
				t.Log("\n" + strings.Join(w.transcript, "\n"))
			}
			if w.broken != "" {
				t.Errorf("broken: %s: %s", w.broken, w.how)
			}
		})
	}
}

func TestAStoryGoesOnIfWhatItWouldHonourIsHonouredAlready(t *testing.T) {
	for _, seed := range []uint64{9510178, 9510051} {
		if w := draw(seed).play(t); w.broken != "" {
			t.Errorf("seed %d: %s: %s", seed, w.broken, w.how)
		}
	}
}

// A sync cuts a grant to a new cap, and its signal ends before the renewal comes. The grant keeps its old expiry.
func TestAGrantThatIsCutAndNotRenewedIsJudgedByItsOwnDate(t *testing.T) {
	for _, c := range []struct{ before, offset, after time.Duration }{{8 * day, 0, 8 * day}, {0, -20 * day, 17 * day}} {
		synctest.Test(t, func(t *testing.T) {
			w := &world{happened: map[string]bool{}}
			w.found(1)
			h := w.handsets[0]
			w.pass(c.before)
			w.beat()
			h.setClock(c.offset)
			w.glance(h, nil)
			w.setCap(h, 1)
			v := w.visit(h, trip{mishap: signalEnds, at: 3})
			w.pass(c.after)
			if w.check(); !v.onlyCut || w.broken != "" {
				t.Errorf("%s\nbroken: %s: %s", strings.Join(w.transcript, "\n"), w.broken, w.how)
			}
		})
	}
}

// Each of these phones has a slow clock and a grant from a stale block, and is shown a time by which the ledger has ended that grant.
func TestAReceiptMayEndAGrantWhoseDatesAreBothEarly(t *testing.T) {
	for _, seed := range []uint64{9949008, 9940672} {
		if w := draw(seed).play(t); w.broken != "" {
			t.Errorf("seed %d: %s: %s", seed, w.broken, w.how)
		}
	}
}

// A copy uses two numbers in one visit, so its original's second request has one of them, and wins nothing new.
func TestARequestWithACopysNumberIsNoWin(t *testing.T) {
	if w := draw(9992868).play(t); w.broken != "" {
		t.Errorf("broken: %s: %s", w.broken, w.how)
	}
}

// A copy wins 400 with request 2. Its original takes back a request 2 of its own and keeps 300, so the copy may pay no more.
func TestACopyLosesOnlyWhatItsOriginalHasWithdrawn(t *testing.T) {
	if w := draw(7401598).play(t); w.broken != "" {
		t.Errorf("broken: %s: %s", w.broken, w.how)
	}
}

func TestADeviceWarnsInTheStoryWhereItDidNot(t *testing.T) {
	if w := draw(9832670).play(t); w.broken != "" {
		t.Errorf("broken: %s: %s", w.broken, w.how)
	}
}

func TestTheModelKeepsASettingOnlyIfTheWriteThatLostPowerDid(t *testing.T) {
	for luck, want := range []int64{50, 300} { // the write is kept, and is not
		synctest.Test(t, func(t *testing.T) {
			w := &world{happened: map[string]bool{}}
			w.found(1)
			h := w.handsets[0]
			v := w.visit(h, trip{want: 50, mishap: powerFails, luck: int64(luck)})
			w.visit(h, trip{})
			if v.err == nil || h.wants != want || h.seen.want != want || w.broken != "" {
				t.Errorf("after %v, the model has %d and the ledger %d, not %d; broken: %s", v.err, h.wants, h.seen.want, want, w.how)
			}
		})
	}
}

func TestTheStoriesThatFoundBugsNowHold(t *testing.T) {
	for bug, seed := range map[int]uint64{982: 9861315, 983: 9858943} {
		if w := draw(seed).play(t); w.broken != "" {
			t.Errorf("bug %d, story %d: broken: %s: %s", bug, seed, w.broken, w.how)
		}
	}
}

func TestASeedRepeatsItsStory(t *testing.T) {
	for seed := range uint64(10) {
		if a, b := draw(seed).play(t), draw(seed).play(t); !slices.Equal(a.transcript, b.transcript) {
			t.Errorf("seed %d told two stories:\n%s\n\n%s", seed, strings.Join(a.transcript, "\n"), strings.Join(b.transcript, "\n"))
		}
	}
}

func TestTheModelUsesNoneOfTheSystem(t *testing.T) {
	for _, name := range []string{"model_test.go", "audit_test.go", "phone_test.go"} {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			if strings.Contains(spec.Path.Value, ".") {
				t.Errorf("%s imports %s", name, spec.Path.Value)
			}
		}
	}
}

// The model once called each of these broken, though the system was right: see bugs 605, 341, 391 and 984.
func TestTheModelJudgesRightlyTheStoriesThatMisledIt(t *testing.T) {
	for _, seed := range []uint64{9205272, 4100458, 9500455, 9857740} {
		if w := draw(seed).play(t); w.broken != "" {
			t.Errorf("story %d: broken: %s: %s", seed, w.broken, w.how)
		}
	}
}
