package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/api"
)

// A survey is what `tallyline-node status` says of the committee.
type survey struct {
	Epoch, Voting int
	WholeArchives int `json:"whole_archives"`
	WebAnswering  int `json:"web_answering"`
	Nodes         []api.Health
	Warnings      []string
}

// awaitSurvey runs `status` until it shows something.
func (w *world) awaitSurvey(what string, shows func(survey) bool) (s survey) {
	w.Helper()
	w.eventually(what, func() bool {
		out, _ := w.program("tallyline-node status --charter %s", w.CharterFile()).Output()
		s = survey{}
		return json.Unmarshal(out, &s) == nil && len(s.Nodes) > 0 && shows(s)
	})
	return s
}

func (w *world) awaitAllFrozen() survey {
	w.Helper()
	return w.awaitSurvey("all nodes to freeze", func(s survey) bool {
		return !slices.ContainsFunc(s.Nodes, func(n api.Health) bool { return n.State != api.Recovering })
	})
}

// awaitRest waits for a second in which the committee makes no block.
func (w *world) awaitRest() {
	w.Helper()
	var before uint64
	w.awaitSurvey("the idle committee to rest", func(s survey) bool {
		rested := s.Nodes[1].Applied == before
		before = s.Nodes[1].Applied
		time.Sleep(time.Second)
		return rested
	})
}

// The first epoch has the number that a record has when it names none, so the runbook is played there and after a handover.
func TestLong_TheRunbookBringsANodeBackInAnyEpoch(t *testing.T) {
	for epoch := range 2 {
		t.Run(fmt.Sprint("epoch ", epoch), func(t *testing.T) {
			w := foundedWorld(t)
			shop, node := w.openPair(), w.Nodes[0]
			run := func(command string) { w.operate(0, "tallyline-node %s", command) }
			copyDisk := func(name string) {
				node.Stop()
				w.clone("nodes/0/data", name)
				run("backup --dir nodes/0 --to " + name + ".backup")
				w.restart()
			}
			putBack := func(name string) {
				w.check(node.Wipe())
				w.clone(name, "nodes/0/data")
				run("restored --dir nodes/0")
			}
			restore := func(name string) {
				w.check(os.RemoveAll(node.Dir))
				run("restore --dir nodes/0 --from " + name + ".backup")
			}
			copyDisk("first")
			if epoch > 0 {
				w.do("periods change STEWARD --key ben.key --grant-lifetime 48h")
				w.awaitAllVoting()
			}
			copyDisk("latest")

			paid := 0
			needed := func(step string) {
				t.Log(step)
				w.launch()
				w.awaitSurvey("all to vote, with whole archives", func(s survey) bool { return s.Voting == 4 && s.WholeArchives == 4 })
				w.awaitRest()
				w.Nodes[3].Kill() // Nothing is confirmed without node 0 now.
				w.do("pay --device ada %s 1 --ref sale%d", shop, paid)
				paid++
				w.equal("payments confirmed after "+step, w.do("sync --device ada").Confirmed, paid)
				w.launch()
				w.awaitAllVoting()
			}
			for _, step := range []struct {
				name string
				do   func()
			}{
				{"a snapshot", func() { putBack("latest") }},
				{"a snapshot from the first epoch", func() { putBack("first") }},
				{"being told of a disk that was not put back", func() { run("restored --dir nodes/0") }},
				{"a snapshot, and a freeze that is undone", func() {
					putBack("latest")
					run(fmt.Sprint("freeze --dir nodes/0 ", epoch))
					w.launch()
					w.awaitSurvey("it to freeze", func(s survey) bool { return s.Nodes[0].State == api.Recovering })
					run("freeze --dir nodes/0 --undo")
				}},
				{"an empty disk", func() { w.check(node.Wipe()) }},
				{"a backup", func() { restore("latest") }},
				{"a backup from the first epoch", func() { restore("first") }},
			} {
				node.Kill()
				step.do()
				needed(step.name)
			}

			node.Kill()
			putBack("latest")
			w.recover(epoch, "order.json", "")
			needed("a recovery with one old disk")
			w.Kill()
			w.operateAll("restored --dir nodes/%d")
			w.recover(epoch+1, "loss.json", "--accept-loss --without-mirrors")
			needed("a recovery with no disk to vouch for")
			w.Stop()
			run("audit --dir nodes/0 --charter charter.json")
		})
	}
}
