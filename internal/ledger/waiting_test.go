package ledger_test

import (
	"testing"

	p "ferrowmere.coop/tallyline/protocol"
)

func TestAnyOtherEntryInTheWaitingRunIsAFork(t *testing.T) {
	for _, c := range []struct{ shared, last uint64 }{{0, 1}, {1, 2}, {2, 3}, {2, 4}, {1, 4}} {
		w, ada, d, shop := released(t)
		twin := d.backup()
		ada.phones[1].sync(850)
		for seq := range uint64(4) {
			d.pay(shop, 100)
			if twin.pay(shop, 100); seq == c.shared {
				twin.Entries[seq].Amount = 1
			}
		}
		for _, last := range []uint64{2, 3, 2} { // the first is paid at once
			equal(t, w.apply(d.HandIn(0, last)).Code, p.NoCredit)
		}
		w.restart()
		equal(t, w.apply(twin.HandIn(0, c.last)).Code, p.Forked)
		w.apply(ada.phones[1].releasing(1, 0))
		equal(t, w.apply(d.HandIn(0, 2)).Code, p.OK) // each payee is paid without the others
		equal(t, w.apply(twin.HandIn(0, 4)).Code, p.Forked)
		equal(t, w.apply(d.HandIn(0, 4)).Code, p.OK)
		equal(t, w.view(ada.id).Balance, -400)
	}
}

func TestAWaitingRunIsRememberedAsFarAsAReceiptReaches(t *testing.T) {
	w, ada, d, shop := released(t)
	ada.phones[1].sync(1000)
	for range p.MaxTailEntries {
		d.pay(shop, 1)
	}
	twin := d.backup()
	d.pay(shop, 1)
	d.pay(shop, 1)
	twin.pay(shop, 2)
	for _, changes := range []int{1, 0} {
		equal(t, w.apply(d.Sync(1, d.Last(), p.Request{})).Code, p.NoCredit)
		equal(t, len(w.last.Block.Commands), changes)
	}
	equal(t, w.apply(twin.HandIn(0, twin.Last())).Code, p.Forked)
}

func TestABackupThatLacksAWaitingSpendWinsNothing(t *testing.T) {
	w, ada, d, shop := released(t)
	twin := d.backup()
	ada.phones[1].sync(500)
	d.pay(shop, 600)
	w.apply(d.HandIn(0, 1))
	equal(t, twin.sync(100), p.StaleRequest)
}

func TestASpendStaysRememberedWhenSeveralBeforeItAreConfirmedAtOnce(t *testing.T) {
	w, ada, d, shop := released(t)
	sibling := ada.phones[1]
	sibling.sync(1000)
	for _, amount := range []p.Amount{100, 100, 500} {
		d.pay(shop, amount)
	}
	equal(t, w.apply(d.HandIn(0, 3)).Code, p.NoCredit)
	sibling.surrender()
	sibling.sync(1)
	equal(t, w.apply(d.HandIn(0, 2)).Code, p.OK)
	equal(t, w.apply(d.HandIn(0, 3)).Code, p.OK)
}
