package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/protocol"
)

// draftRecovery is the stewards' part of the runbook.
func (w *world) draftRecovery(file, flags string) {
	w.Helper()
	w.do("committee recover STEWARD --draft %s %s", file, flags)
	w.equal("an order that lacks a signature", w.operate(1, "tallyline-node recover --dir nodes/0 %s", file).Error, "not_allowed")
	w.do("order sign CHARTER --key ben.key %s", file)
}

// giveToAll is the operators' part.
func (w *world) giveToAll(file, flags string) {
	w.Helper()
	for i := range w.Nodes {
		w.operate(0, "tallyline-node recover --dir nodes/%d %s %s", i, flags, file)
	}
}

// launch starts the nodes that are down, without waiting for them to serve.
func (w *world) launch() {
	for _, n := range w.Nodes {
		if n.PID() == 0 {
			w.check(n.Start())
		}
	}
}

// openPair opens two accounts with a device each, where two stewards must sign.
func (w *world) openPair() (shop string) {
	for _, name := range []string{"ada", "shop"} {
		shop = w.do("account open STEWARD --key ben.key --name %s --limit 100 --recovery %[1]s-recovery.key", name).Account
		w.do("device add CHARTER --recovery %s-recovery.key --device %[1]s", name)
		w.do("sync --device %s", name)
	}
	return shop
}

func TestTheRunbookRecoversFromLostEnginesAndThenFromLostArchives(t *testing.T) {
	w := foundedWorld(t)
	shop := w.openPair()
	w.do("pay --device ada %s 1", shop)
	w.do("sync --device ada")
	offline := w.do("pay --device ada %s 2", shop).Receipt

	w.Kill()
	for _, n := range w.Nodes {
		w.check(os.RemoveAll(n.EngineDir()))
	}
	w.launch()
	w.draftRecovery("first.json", "")
	w.says(w.text("committee recover STEWARD --draft fast.json --clocks-were-fast-by 2h"), "up to 2h0m0s ahead")
	w.giveToAll("first.json", "")
	w.awaitAllVoting()
	w.equal("the epoch", w.do("committee show CHARTER").Epoch, 1)
	w.do("receive --device shop %s", offline)
	w.do("sync --device shop --hand-in")
	w.equal("the shop's balance", w.do("balance --device shop").Balance, 300)

	w.Kill()
	w.check(w.Nodes[0].Wipe())
	w.check(w.Nodes[1].Wipe())
	w.draftRecovery("second.json", "") // with all nodes down, the stewards cannot know
	w.launch()
	w.eventually("the nodes to tell of their archives", func() bool {
		defer os.Remove(w.path("probe.json"))
		return w.try("committee recover STEWARD --draft probe.json").Error == "too_few_archives"
	})
	refusal := w.operate(1, "tallyline-node recover --dir nodes/2 second.json")
	w.equal("a recovery from two archives", refusal.Error, "too_few_archives")
	w.says(refusal.Message, "the node has the order", "confirms nothing more", "--accept-loss")
	w.draftRecovery("third.json", "--accept-loss")
	w.says(w.text("order show CHARTER third.json"), "LOSING", "n0, n1, n2, n3")
	w.giveToAll("third.json", "")
	w.awaitAllVoting()
	w.do("pay --device ada %s 4", shop)
	w.do("sync --device ada")
	w.equal("the shop's balance", w.do("balance --device shop").Balance, 700)

	w.Stop()
	w.equal("the audit", w.operate(0, "tallyline-node audit --dir nodes/0").Spends, 3)
}

func TestTheRunbookGoesOnFromSnapshotsAndDevicesHandOverWhatWasLost(t *testing.T) {
	w := foundedWorld(t)
	shop := w.openPair()
	w.do("account open STEWARD --key ben.key --name mill --limit 100 --recovery mill-recovery.key")
	w.do("device add CHARTER --recovery mill-recovery.key --device mill")
	w.Kill()
	w.clone("nodes", "snapshot")
	w.restart()
	w.do("pay --device ada %s 1", shop)
	w.do("sync --device ada")
	w.do("sync --device mill")
	w.payMoreOftenThanItRemembers("mill", shop)
	w.do("sync --device mill")
	onLostGrant := w.do("pay --device mill %s 8", shop).Receipt
	w.do("pay --device ada %s 2", shop)

	w.Kill()
	for i, n := range w.Nodes {
		w.check(n.Wipe())
		w.clone(fmt.Sprintf("snapshot/%d/data", i), fmt.Sprintf("nodes/%d/data", i))
	}
	w.restart()
	w.says(w.refused("rolled_back", "sync --device ada").Message, "has lost what it had confirmed to this device", "tell the stewards")
	w.eventually("every node to stop", func() bool {
		out, _ := w.program("tallyline-node status --charter charter.json").Output()
		return bytes.Count(out, []byte(`"rolled_back"`)) >= len(w.Nodes)
	})
	w.refused("too_few_archives", "committee recover STEWARD --draft safe.json")
	w.draftRecovery("loss.json", "--accept-loss")
	w.giveToAll("loss.json", "--restored")
	w.awaitAllVoting()
	w.equal("the last entry confirmed", w.do("sync --device ada").Confirmed, 2)
	w.equal("the shop's balance", w.do("balance --device shop").Balance, 300)

	w.says(w.refused("stranded", "sync --device mill").Message, "it has done nothing wrong")
	w.says(w.text("status --device mill"), "has lost payments that it had confirmed", "keep it for the stewards")
	w.do("sync --device shop")
	w.says(w.refused("lost_grant", "receive --device shop %s", onLostGrant).Message, "gone on without the payer's grant", "must not pay again")
}

func TestLong_TheCommandsSayThatAnOrderToRecoverIsStale(t *testing.T) {
	w := foundedWorld(t)
	w.draftRecovery("used.json", "")
	w.giveToAll("used.json", "")
	w.eventually("the next epoch", func() bool { return w.try("committee show CHARTER").Epoch == 1 })
	w.awaitAllVoting()

	w.Kill()
	w.check(os.Remove(w.CharterFile() + cli.HandoversSuffix))
	w.says(w.text("committee recover STEWARD --key ben.key --draft stale.json"), "WARNING: too few intact nodes answered", "still in epoch 0")
	for _, flags := range []string{"", "--restored"} {
		refusal := w.operate(1, "tallyline-node recover --dir nodes/0 %s stale.json", flags)
		w.equal("a stale order", refusal.Error, "superseded")
		w.says(refusal.Message, "is stale", "draft a new order")
	}
	w.operate(0, "tallyline-node recover --dir nodes/1 used.json")

	w.restart()
	w.do("committee show CHARTER")
	w.says(w.text("order show CHARTER stale.json"), "WARNING: this order to recover is stale")
}

func TestLong_GivingAnOrderToRecoverAgainChangesNothingUnlessDataWasLost(t *testing.T) {
	w := foundedWorld(t)
	w.Kill()
	w.draftRecovery("order.json", "--accept-loss")
	w.giveToAll("order.json", "--restored")
	w.launch()
	w.awaitAllVoting()
	w.equal("the epoch", w.do("committee show CHARTER").Epoch, 1)

	w.giveToAll("order.json", "--restored")
	w.Kill()
	w.giveToAll("order.json", "")
	for _, n := range w.Nodes[:2] {
		refusal := w.operate(1, "tallyline-node recover --dir %s --restored order.json", n.Dir)
		w.equal("a stopped node may have been put back", refusal.Error, "superseded")
		_, file, _ := strings.Cut(strings.TrimSuffix(refusal.Message, " before you start the node"), "remove ")
		w.check(os.Remove(file))
	}
	w.restart()
	w.awaitAllVoting()
	w.openPair()
	w.says(w.text("order show CHARTER order.json"), "WARNING: this order has been carried out", "never this one")

	w.Kill()
	w.check(w.Nodes[0].Wipe())
	w.says(w.operate(1, "tallyline-node recover --dir nodes/0 order.json").Message, "has been through this order", "draft a new order")
}

func TestRepeatingRestoredOnAStoppedNodeThatWasInTimeSaysHowToUndoIt(t *testing.T) {
	w := foundedWorld(t)
	w.Kill()
	w.draftRecovery("order.json", "--accept-loss")
	w.giveToAll("order.json", "--restored")
	timely := filepath.Join(w.Nodes[0].RecoveryDir(), "0.timely")
	w.check(os.WriteFile(timely, nil, 0o600)) // As if it had been in time, and crashed.
	warning := w.operate(0, "tallyline-node recover --dir %s --restored order.json", w.Nodes[0].Dir).Warning
	w.says(warning, "has not been put back", "rename "+timely+".doubted to "+timely)
	w.check(os.Rename(timely+".doubted", timely))
}

func (w *world) payMoreOftenThanItRemembers(dir, payee string) {
	d, err := device.Open(folder.Open(w.path(dir)), device.Config{Roster: w.Roster, Light: true})
	w.check(err)
	to, err := protocol.ParseAccount(payee)
	w.check(err)
	for range 101 {
		_, err = d.Pay(device.Bill{To: to, Amount: 1})
		w.check(err)
	}
}

// Ada joins after a loss is accepted, and the stewards draft two orders for her, one with no network. All the nodes then
// go back to before that recovery and make another, after which Bo gets her number.
func TestLong_DraftsFromALostRecoveryDoNotFallOnAnotherMember(t *testing.T) {
	w := foundedWorld(t)
	w.openPair()
	w.Kill()
	w.clone("nodes", "snapshot")
	w.draftRecovery("first.json", "--accept-loss")
	w.draftRecovery("second.json", "--accept-loss")
	recoverAndOpen := func(order, name string) string {
		w.giveToAll(order, "--restored")
		w.launch()
		w.awaitAllVoting()
		return w.do("account open STEWARD --key ben.key --name %s --limit 100 --recovery %[1]s.key", name).Account
	}
	ada := recoverAndOpen("first.json", "Ada")
	w.do("account limit STEWARD --draft online.json --account %s 500", ada)
	w.Kill()
	w.says(w.text("account limit STEWARD --draft offline.json --account %s 600", ada), "did not answer", "whose id begins")
	if text := w.text("order show CHARTER offline.json"); strings.Contains(text, "by another id") {
		t.Errorf("a draft of this history is disowned: %s", text)
	}

	for i, n := range w.Nodes {
		w.check(n.Wipe())
		w.clone(fmt.Sprintf("snapshot/%d/data", i), fmt.Sprintf("nodes/%d/data", i))
	}
	w.check(os.Remove(w.CharterFile() + cli.HandoversSuffix))
	w.equal("Bo's number", recoverAndOpen("second.json", "Bo"), ada)
	for _, draft := range []string{"online.json", "offline.json"} {
		w.says(w.text("order sign CHARTER --key ben.key %s", draft), "WARNING: this machine knows that epoch by another id")
		w.refused("superseded", "order submit CHARTER %s", draft)
	}
	w.equal("Bo's limit", w.balance("Bo").Limit, 100_00)
}

func TestLong_AStewardWhoHasSeenALostHandoverIsToldThatTheNodesLackIt(t *testing.T) {
	w := foundedWorld(t)
	w.Kill()
	w.clone("nodes", "snapshot")
	w.restart()
	w.do("periods change STEWARD --key ben.key --grant-lifetime 48h")
	w.equal("the epoch", w.do("committee show CHARTER").Epoch, 1)
	w.awaitAllVoting()
	w.equal("a warning with nothing lost", strings.Contains(w.text("committee recover STEWARD --accept-loss --draft needless.json"), "do not know of the handover"), false)

	w.Kill()
	for i, n := range w.Nodes {
		w.check(n.Wipe())
		w.clone(fmt.Sprintf("snapshot/%d/data", i), fmt.Sprintf("nodes/%d/data", i))
	}
	w.restart()
	out, err := w.program("tallyline-node status --charter charter.json").Output()
	w.equal("status fails", err != nil, true)
	w.says(string(out), `"old_epoch"`, "do not know of the handover that began epoch 1")
	w.says(w.text("committee recover STEWARD --accept-loss --draft loss.json"), "WARNING", "do not know of the handover that began epoch 1")
}

func TestLong_AGrantLifetimeOfAMillisecondCanBePutRight(t *testing.T) {
	w := foundedWorld(t)
	w.do("periods change STEWARD --key ben.key --grant-lifetime 1ms")
	w.awaitAllVoting()
	w.do("periods change STEWARD --key ben.key --grant-lifetime 48h")
}
