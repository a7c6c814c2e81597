package e2e

import (
	"os"
	"os/exec"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/protocol"
)

// Release 1.0.0 carries out one recovery in its own way, and is upgraded in the middle of another.
func TestLong_RecoveriesOfTheFirstReleaseAreReplayedAndFinished(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: func(c *protocol.Charter) { c.Rules = 1 }})
	old, oldNode, newNode := w.withFirstRelease(), w.buildRelease(firstRelease, "tallyline-node"), w.Nodes[0].Command[0]
	w.Kill()
	for _, n := range w.Nodes {
		w.check(n.Wipe())
		n.Command[0] = oldNode
	}
	order := func(nodes []*local.Node, file, flags string) {
		w.launch()
		for _, n := range w.Nodes {
			w.check(n.WaitStarted(w.Context()))
		}
		old.do("committee recover STEWARD --draft %s %s", file, flags)
		for _, n := range nodes {
			if out, err := exec.Command(oldNode, "recover", "--dir", n.Dir, w.path(file)).CombinedOutput(); err != nil {
				w.Fatalf("%s", out)
			}
		}
	}
	order(w.Nodes, "first.json", "--accept-loss")
	w.awaitAllVoting()
	shop := old.member("shop", "0", "till")
	old.member("farm", "100", "phone")
	pay := func() {
		old.do("pay --device phone %s 7", shop)
		old.do("sync --device phone")
	}
	pay()

	w.Kill()
	for _, n := range w.Nodes {
		w.check(os.RemoveAll(n.EngineDir()))
	}
	order(w.Nodes[:2], "second.json", "")
	w.Kill()
	w.check(w.Nodes[3].Wipe())
	for _, n := range w.Nodes {
		n.Command[0] = newNode
	}
	w.launch()
	for _, n := range w.Nodes {
		w.check(n.WaitStarted(w.Context()))
		w.operate(0, "tallyline-node freeze --dir %s 1", n.Dir)
	}
	w.refused("superseded", "order submit CHARTER second.json")
	w.do("committee recover STEWARD --draft third.json")
	w.equal("the epoch", w.do("order submit CHARTER third.json").Epoch, 2)
	w.awaitAllVoting()
	w.Nodes[0].Kill() // The emptied node is needed now.
	pay()
	w.equal("the shop's balance", old.do("balance --device till").Balance, 14_00)
	w.Stop()
	w.equal("the spends that it replays", w.operate(0, "tallyline-node audit --dir %s", w.Nodes[3].Dir).Spends, 2)
}
