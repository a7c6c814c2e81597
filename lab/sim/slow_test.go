package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The seed draws seven nodes and no liar. If that changes, liars are the first to be switched off, since their links are never slow.
func TestLong_ABareQuorumConfirmsThoughEveryMessageTakesEightSeconds(t *testing.T) {
	simulateIfAsked(t, func(w *world) []func() {
		f := w.founding.Committee().F()
		machines := slices.Concat(those(w.machines, func(m *machine) bool { return m.liar }), w.honestMembers())
		straggler := machines[len(machines)-1]
		slowDown := func() {
			for _, m := range append([]*machine{straggler}, machines[:f-1]...) {
				m.powerOff(w.random, powerCut)
			}
			w.network.slowness = 8 * time.Second
		}
		needTheStraggler := func() {
			machines[f-1].powerOff(w.random, powerCut)
			straggler.start()
		}
		confirm := func() { w.within("confirm an order", w.orderSomething) }
		return []func(){w.enrol, slowDown, confirm, confirm, needTheStraggler, confirm, confirm}
	})
	require.NoError(t, (&sweep{t: t, binary: build(t), done: map[string]int{}}).try(1))
}
