package e2e

import (
	"encoding/csv"
	"slices"
	"strings"
	"sync"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
)

func TestFiveDevicesNeverExceedOneLimitAndEverySpendIsConfirmedOnce(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	devices := []string{"a", "b", "c", "d", "e"}
	farm := w.member("farm", "100.00", devices...)
	shop := w.member("shop", "0", "till")

	var saved []entry
	for range 2 { // the second round drains whatever the first one's syncs refilled
		w.Kill()
		for _, dir := range devices {
			saved = append(saved, w.drain(dir, farm, shop)...)
		}
		w.restart()
		for _, dir := range slices.Concat(devices, devices, devices) {
			w.do("sync --device %s --want 100.00", dir)
		}
	}

	spent := 0
	for _, e := range saved {
		spent += e.Amount
	}
	w.equal("spent together", spent, 100_00)
	w.equal("the payer's balance", w.balance("farm").Balance, -spent)
	w.equal("the payee's balance", w.balance("shop").Balance, spent)
	w.allNodesReport("a", saved)
	w.allNodesReport("till", saved)
}

// drain pays from a device until it refuses even the smallest amount.
func (w *world) drain(dir, from, to string) (saved []entry) {
	device := w.do("status --device %s", dir).Device
	for _, amount := range []int{7_00, 1_00, 10, 1} {
		for len(saved) < 200 {
			r := w.try("pay --device %s %s %d.%02d", dir, to, amount/100, amount%100)
			if r.status != 0 {
				w.equal("the refusal", r.Error, "over_grant")
				break
			}
			saved = append(saved, entry{Kind: "spend", From: from, To: to, Amount: amount, Device: device, Seq: r.Seq})
		}
	}
	return saved
}

// allNodesReport checks that every node tells one history: the saved spends,
// each once, in their devices' order.
func (w *world) allNodesReport(dir string, saved []entry) {
	w.Helper()
	byDevice := func(entries []entry) []entry {
		return slices.SortedStableFunc(slices.Values(entries), func(a, b entry) int { return a.Device - b.Device })
	}
	agreed := w.do("statement --device %s", dir).Entries
	w.equal("the statement", byDevice(agreed), byDevice(saved))
	for i := range w.Nodes {
		w.equal("one node's statement", w.do("statement --device %s --node %d", dir, i).Entries, agreed)
	}
}

func TestTwoDeadNodesStopNothingAndThreeLoseNothing(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	farm := w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0")
	var saved []entry
	pay := func() {
		seq := w.do("pay --device phone %s 1.00", shop).Seq
		saved = append(saved, entry{Kind: "spend", From: farm, To: shop, Amount: 1_00, Device: 1, Seq: seq})
	}

	w.Nodes[0].Kill()
	w.Nodes[1].Kill()
	pay()
	w.equal("confirmed with five nodes", w.do("sync --device phone").Confirmed, 1)

	w.Nodes[2].Kill()
	pay()
	w.says(w.refused("unavailable", "sync --device phone --timeout 2s").Message, "try again")
	pay()
	w.equal("confirmed with four nodes", w.do("status --device phone").Confirmed, 1)

	w.restart()
	w.equal("confirmed afterwards", w.do("sync --device phone").Confirmed, 3)
	w.allNodesReport("phone", saved)
}

func TestProcessesThatShareAFolderPayDuringSyncsAndNeverFork(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0")
	seqs := make([]int, 20)
	var running sync.WaitGroup
	for i := range seqs {
		running.Go(func() { seqs[i] = w.try("pay --device phone %s 1.00", shop).Seq })
		if i%7 == 0 {
			running.Go(func() { w.equal("a sync's error", w.try("sync --device phone").Error, "") })
		}
	}
	running.Wait()

	w.equal("a refusal", w.do("sync --device phone").NoRefill, "")
	var confirmed []int
	for _, e := range w.do("statement --device phone").Entries {
		confirmed = append(confirmed, e.Seq)
	}
	w.equal("the confirmed spends", confirmed, slices.Sorted(slices.Values(seqs)))
	w.equal("the payee's balance", w.balance("shop").Balance, 20_00)
}

func TestSurrenderLetsASiblingHaveEverything(t *testing.T) {
	w := sharedWorld(t)
	w.member("farm", "100.00", "phone", "tablet")
	shop := w.member("shop", "0")
	w.do("pay --device phone %s 10.00", shop)

	w.equal("remaining after a surrender", w.do("surrender --device phone").Remaining, 0)
	w.refused("over_grant", "pay --device phone %s 0.01", shop)
	w.equal("the sibling's grant", w.do("sync --device tablet --want 90.00").Remaining, 90_00)
}

func TestStatementPagesAndExports(t *testing.T) {
	w := sharedWorld(t)
	farm := w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0", "till")
	for _, ref := range []string{"eggs", "hay,straw", "=1+1"} {
		w.do("pay --device phone %s 2.50 --ref %s", shop, ref)
	}
	w.do("sync --device phone")

	newest := w.do("statement --device till --newest --limit 2").Entries
	if len(newest) != 2 || newest[0].Ref != "=1+1" || newest[1].Ref != "hay,straw" {
		t.Errorf("the newest two are %v", newest)
	}
	rows, err := csv.NewReader(strings.NewReader(w.text("statement --device till --csv"))).ReadAll()
	if err != nil || len(rows) != 4 {
		t.Fatalf("the CSV has %d rows: %v", len(rows), err)
	}
	w.equal("the second row", rows[2][1:6], []string{"spend", farm, shop, "2.50", "hay,straw"})
}
