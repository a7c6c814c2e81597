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
