package ledger_test

import (
	"testing"

	p "ferrowmere.coop/tallyline/protocol"
)

func TestManyPayersMakeARushThatEndsSecondsAfterTheLast(t *testing.T) {
	w := newWorld(t)
	shop := w.open(0, 0)
	payer := func(spends int) *phone {
		d := w.open(1e6, 1).phones[0]
		d.sync(1e6)
		for range spends {
			d.pay(shop, 1)
		}
		return d
	}
	logs := func(payers, spends int, command func(*phone) []byte) (commands [][]byte) {
		for range payers {
			commands = append(commands, command(payer(spends)))
		}
		w.wait(2000)
		return commands
	}
	sync := func(d *phone) []byte { return d.request(0) }
	w.apply(logs(20, 500, func(d *phone) []byte { return d.HandIn(0, 500) })...)
	equal(t, w.Rush(), false) // or payees would stop each other
	w.apply(logs(4, p.MaxSegmentEntries, sync)...)
	equal(t, w.Rush(), false)

	w.apply(logs(200, 500, sync)...)
	w.restart()
	w.wait(3000)
	equal(t, w.Rush(), true)
	w.wait(1500)
	equal(t, w.Rush(), false)
}

func TestOneMemberCannotMakeARush(t *testing.T) {
	w := newWorld(t)
	shop, cheat := w.open(0, 0), w.open(1e6, 5)
	for range 20 {
		for _, d := range cheat.phones {
			d.sync(1e5)
			equal(t, w.Rush(), false)
			for range 500 {
				d.pay(shop, 1)
			}
		}
		w.wait(250)
	}
}
