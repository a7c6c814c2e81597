package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/protocol"
)

// operateAll has every operator run a command, in which %d stands for their node.
func (w *world) operateAll(command string) {
	w.Helper()
	for i := range w.Nodes {
		w.operate(0, "tallyline-node "+command, i)
	}
}

// draftRecovery is the runbook, as far as an order that enough stewards have signed.
func (w *world) draftRecovery(epoch int, file, flags string) {
	w.Helper()
	w.operateAll("freeze --dir nodes/%d " + fmt.Sprint(epoch))
	w.launch()
	w.do("committee recover STEWARD --draft %s %s", file, flags)
	w.refused("not_allowed", "order submit CHARTER %s", file)
	w.do("order sign CHARTER --key ben.key %s", file)
}

// recover is all of it.
func (w *world) recover(epoch int, file, flags string) {
	w.Helper()
	w.draftRecovery(epoch, file, flags)
	w.equal("the epoch", w.do("order submit CHARTER %s", file).Epoch, epoch+1)
	w.awaitAllVoting()
}

// putBack kills the nodes, and gives them the disks that were cloned to "snapshot".
func (w *world) putBack() {
	w.Kill()
	for i, n := range w.Nodes {
		w.check(n.Wipe())
		w.clone(fmt.Sprintf("snapshot/%d/data", i), fmt.Sprintf("nodes/%d/data", i))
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
	w.says(w.refused("unavailable", "committee recover STEWARD --draft early.json --timeout 2s").Message, "tallyline-node freeze 0")
	w.recover(0, "first.json", "")
	w.equal("the epoch", w.do("committee show CHARTER").Epoch, 1)
	w.do("receive --device shop %s", offline)
	w.do("sync --device shop --hand-in")
	w.equal("the shop's balance", w.do("balance --device shop").Balance, 300)

	w.Kill()
	w.check(w.Nodes[0].Wipe())
	w.check(w.Nodes[1].Wipe())
	w.launch()
	w.says(w.refused("too_few_archives", "committee recover STEWARD --draft probe.json").Message, "n0, n1", "--accept-loss")
	w.operateAll("freeze --dir nodes/%d 1")
	w.says(w.refused("too_few_archives", "committee recover STEWARD --accept-loss --draft spare.json").Message, "no node names a mirror")
	w.recover(1, "second.json", "--accept-loss --without-mirrors")
	w.says(w.text("order show CHARTER second.json"), "from block ", "LOSING", "n0, n1, n2, n3")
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
	w.forgetConfirmed("mill")
	onLostGrant := w.do("pay --device mill %s 8", shop).Receipt
	w.do("pay --device ada %s 2", shop)

	w.putBack()
	w.restart()
	w.says(w.refused("rolled_back", "sync --device ada").Message, "has lost what it had confirmed to this device", "tell the stewards")
	w.eventually("every node to stop", func() bool {
		out, _ := w.program("tallyline-node status --charter charter.json").Output()
		return bytes.Count(out, []byte(`"rolled_back"`)) >= len(w.Nodes)
	})
	w.refused("too_few_archives", "committee recover STEWARD --draft safe.json")
	w.recover(0, "loss.json", "--accept-loss --without-mirrors")
	w.equal("the last entry confirmed", w.do("sync --device ada").Confirmed, 2)
	w.equal("the shop's balance", w.do("balance --device shop").Balance, 300)

	w.says(w.refused("stranded", "sync --device mill").Message, "it has done nothing wrong")
	w.says(w.text("status --device mill"), "has lost payments that it had confirmed", "keep it for the stewards")
	w.equal("a device that is still enrolled is told to be added again", strings.Contains(w.text("status --device mill"), "add it again"), false)
	w.do("sync --device shop")
	w.says(w.refused("lost_grant", "receive --device shop %s", onLostGrant).Message, "gone on without the payer's grant", "must not pay again")
}

func TestLong_TheCommandsSayWhyAnOrderToRecoverDoesNothing(t *testing.T) {
	w := foundedWorld(t)
	w.draftRecovery(0, "stale.json", "")
	w.Kill()
	w.launch()
	w.says(w.refused("unavailable", "order submit CHARTER stale.json --timeout 5s").Message, "restarted since the draft", "draft the order again")
	w.recover(0, "used.json", "")

	w.says(w.refused("superseded", "order submit CHARTER stale.json").Message, "is stale", "draft a new order")
	w.says(w.text("order show CHARTER stale.json"), "WARNING: this order to recover is stale")

	w.Kill()
	w.check(os.Remove(w.CharterFile() + cli.HandoversSuffix))
	w.says(w.refused("unavailable", "committee recover STEWARD --draft blind.json --timeout 1s").Message, "n0, n1, n2, n3: no answer")
}

func TestLong_RepeatingTheStepsOfARecoveryChangesNothing(t *testing.T) {
	w := foundedWorld(t)
	w.Kill()
	w.operateAll("restored --dir nodes/%d")
	w.recover(0, "order.json", "--accept-loss --without-mirrors")

	w.operateAll("freeze --dir nodes/%d 0")
	w.Kill()
	w.operateAll("freeze --dir nodes/%d 0")
	w.restart()
	w.equal("the epoch", w.do("order submit CHARTER order.json").Epoch, 1)
	w.awaitAllVoting()
	w.openPair()
	w.says(w.text("order show CHARTER order.json"), "WARNING: this order has been carried out")
}

func TestAnOperatorsMistakesInARecoveryAreRefusedOrCanBeUndone(t *testing.T) {
	w := foundedWorld(t)
	w.operate(2, "tallyline-node freeze --dir nodes/0")
	w.operate(2, "tallyline-node freeze --dir nodes/0 soon")
	w.says(w.operate(1, "tallyline-node freeze --dir nodes/0 1").Message, "knows of an epoch after 0")
	w.says(w.operate(1, "tallyline-node restored --dir nodes/0").Message, "is running")
	w.refused("bad_committee", "committee recover STEWARD --draft order.json --without nobody")

	w.operate(0, "tallyline-node freeze --dir nodes/0 0")
	w.eventually("the node to freeze", func() bool {
		out, _ := w.program("tallyline-node status --charter charter.json").Output()
		return bytes.Contains(out, []byte(`"recovering"`))
	})
	w.operate(0, "tallyline-node freeze --dir nodes/0 --undo")
	w.awaitAllVoting()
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

// forgetConfirmed stands in for a sync a minute later, after which a device drops its older entries.
func (w *world) forgetConfirmed(dir string) {
	d, err := device.Open(folder.Open(w.path(dir)), device.Config{Roster: w.Roster, Light: true})
	w.check(err)
	transport := dial.New(dial.Options{})
	defer transport.Close()
	_, err = client.New(w.Roster, transport, client.Options{}).Sync(w.Context(), d, 0)
	w.check(err)
}

// Ada joins after a loss is accepted, and the stewards draft an order for her, and another with no network. All the nodes then
// go back to before that recovery and make another, after which Bo gets her number.
func TestLong_DraftsFromALostRecoveryDoNotFallOnAnotherMember(t *testing.T) {
	w := foundedWorld(t)
	w.openPair()
	w.Kill()
	w.clone("nodes", "snapshot")
	recoverAndOpen := func(order, name string) string {
		w.operateAll("restored --dir nodes/%d")
		w.recover(0, order, "--accept-loss --without-mirrors")
		return w.do("account open STEWARD --key ben.key --name %s --limit 100 --recovery %[1]s.key", name).Account
	}
	ada := recoverAndOpen("first.json", "Ada")
	w.do("account limit STEWARD --draft online.json --account %s 500", ada)
	w.Kill()
	w.says(w.text("reserve fund STEWARD --draft offline.json 600"), "did not answer", "whose id begins")
	if text := w.text("order show CHARTER offline.json"); strings.Contains(text, "by another id") {
		t.Errorf("a draft of this history is disowned: %s", text)
	}

	w.putBack()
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

	w.putBack()
	w.restart()
	out, err := w.program("tallyline-node status --charter charter.json").Output()
	w.equal("status fails", err != nil, true)
	w.says(string(out), `"old_epoch"`, "do not know of the handover that began epoch 1")
	w.says(w.operate(1, "tallyline-node freeze --dir nodes/0 1").Message, "If a handover is lost")
	w.operateAll("freeze --dir nodes/%d 0")
	w.equal("whole archives", w.awaitAllFrozen().WholeArchives, 0)
	w.says(w.refused("unavailable", "committee recover STEWARD --accept-loss --draft loss.json --timeout 3s").Message, "the handover that began epoch 1 is not known", "If a handover is lost")
}

func TestLong_AStewardIsToldOfALostHandoverThatTheNodesHaveHeardOf(t *testing.T) {
	w := foundedWorld(t)
	w.Kill()
	w.clone("nodes", "snapshot")
	w.restart()
	w.do("periods change STEWARD --key ben.key --grant-lifetime 48h")
	w.equal("the epoch", w.do("committee show CHARTER").Epoch, 1)
	w.awaitAllVoting()
	w.Kill()
	for i, n := range w.Nodes {
		w.check(os.Rename(n.HandoversFile(), w.path(fmt.Sprintf("snapshot/%d/data/handovers", i))))
	}

	w.putBack()
	w.operateAll("freeze --dir nodes/%d 1")
	w.launch()
	var said string
	w.eventually("all nodes to say that they are frozen", func() bool {
		said = w.refused("unavailable", "committee recover STEWARD --accept-loss --draft loss.json --timeout 3s").Message
		t.Log(said)
		return !strings.Contains(said, "no answer") && !strings.Contains(said, "not frozen") && !strings.Contains(said, "not known")
	})
	w.says(said, "fetching blocks", "If a handover is lost")
	w.eventually("no archive to be called whole", func() bool { return w.awaitAllFrozen().WholeArchives == 0 })
}

func TestLong_AGrantLifetimeOfAMillisecondCanBePutRight(t *testing.T) {
	w := foundedWorld(t)
	w.do("periods change STEWARD --key ben.key --grant-lifetime 1ms")
	w.awaitAllVoting()
	w.do("periods change STEWARD --key ben.key --grant-lifetime 48h")
}

// Zoe's account, her device and a payment of hers are lost. Ada pays her number meanwhile, and another vacant one by mistake.
func TestLong_ALostMemberGetsHerNumbersBackWithWhatWasPaidToThem(t *testing.T) {
	w := foundedWorld(t)
	shop := w.openPair()
	w.Kill()
	w.clone("nodes", "snapshot")
	w.restart()
	open := "account open STEWARD --key ben.key --limit 100 --name "
	zoe, nobody := w.do(open+"%s --recovery zoe-recovery.key", "Zoe").Account, protocol.AccountID(500_000).String()
	w.do("device add CHARTER --recovery zoe-recovery.key --device zoe")
	w.do("sync --device zoe")
	w.do("pay --device zoe %s 3", shop)
	w.do("device add CHARTER --recovery shop-recovery.key --device till --receive-only")
	w.do("sync --device till")
	w.do("device add CHARTER --recovery shop-recovery.key --device spare")
	w.do("sync --device spare")

	w.putBack()
	w.operateAll("restored --dir nodes/%d")
	w.recover(0, "loss.json", "--accept-loss --without-mirrors")
	newcomer := w.do(open+"%s --recovery newcomer-recovery.key", "Newcomer").Account
	w.equal("the newcomer has Zoe's number", newcomer == zoe, false)
	w.do("device add CHARTER --recovery newcomer-recovery.key --device newcomer")
	w.do("sync --device newcomer")
	w.do("pay --device newcomer %s 1", shop)
	w.do("sync --device newcomer")
	w.do("pay --device ada %s 7", zoe)
	w.do("pay --device ada %s 2", nobody)
	w.do("sync --device ada")
	w.says(w.text("account list STEWARD"), zoe, nobody, "vacant")

	w.says(w.refused("unknown_account", open+"Zoe --recovery wrong.key --number %s", newcomer).Message, "left vacant")
	w.do(open+"Zoe --recovery zoe-again.key --number %s", zoe)
	w.refused("stranded", "sync --device till")
	w.do("device add CHARTER --recovery shop-recovery.key --device till")
	w.equal("what a till for staff can pay", w.do("sync --device till").Remaining, 0)
	w.refused("stranded", "sync --device spare")
	w.do("device add CHARTER --recovery shop-recovery.key --device spare")
	w.equal("a device that had never paid still can", w.do("sync --device spare").Remaining > 0, true)
	w.says(w.refused("stranded", "sync --device zoe").Message, "tallyline device add")
	advice := w.text("status --device zoe")
	w.says(advice, "Stopped: the committee has lost the records in which this device was added", "tallyline device add")
	w.equal("a device that can be added again is told to retire", strings.Contains(advice, "retire"), false)
	w.do("device add CHARTER --recovery zoe-again.key --device zoe")
	w.equal("her last entry confirmed", w.do("sync --device zoe").Confirmed, 1)
	w.equal("her balance", w.do("balance --device zoe").Balance, 400)
	w.equal("the shop's balance", w.do("balance --device shop").Balance, 400)

	w.do("cooperative pay STEWARD --key ben.key --from %s %s 2 --ref returned", nobody, w.do("balance --device ada").Account)
	w.equal("Ada's balance", w.do("balance --device ada").Balance, -700)
	w.do("export STEWARD books.journal")
	w.says(w.text("verify CHARTER books.journal"), "4 accounts") // The number that is still vacant is none.
	if hledger, err := exec.LookPath("hledger"); err == nil {
		if out, err := exec.Command(hledger, "-f", w.path("books.journal"), "check", "--strict").CombinedOutput(); err != nil {
			t.Errorf("hledger refuses the books: %s", out)
		}
	}
}

func TestLong_AThiefIsShutOutAgainOnceTheNewPhoneHasSyncedAfterALoss(t *testing.T) {
	w := foundedWorld(t)
	w.openPair()
	w.Kill()
	w.clone("nodes", "snapshot")
	w.restart()
	w.do("account replace-recovery CHARTER --recovery ada-recovery.key --new second.key")
	w.do("device add CHARTER --recovery second.key --device successor")
	w.do("device lost CHARTER --recovery second.key 1")
	w.do("sync --device successor")

	w.putBack()
	w.operateAll("restored --dir nodes/%d")
	w.recover(0, "loss.json", "--accept-loss --without-mirrors")
	w.do("balance CHARTER --recovery ada-recovery.key")
	w.refused("stranded", "sync --device successor")
	w.equal("whether the stolen sheet reads", w.try("balance CHARTER --recovery ada-recovery.key").status == 0, false)
	w.equal("why the stolen phone gets no refill", w.try("sync --device ada").NoRefill, "lost")
	w.do("device add CHARTER --recovery second.key --device successor")
	w.equal("whether the new phone has credit", w.do("sync --device successor --want 1").Remaining > 0, true)
}
