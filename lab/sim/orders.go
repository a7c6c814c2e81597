package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/protocol"
)

// handOver replaces some of the committee or all of it, and may add three nodes to a committee of four.
func (w *world) handOver(r *rand.Rand, at time.Time) {
	pause(w.ctx, time.Until(at)-2*time.Second)
	present := w.judge.roster.Committee()
	size := oneOf(r, len(present.Nodes), len(present.Nodes), len(present.Nodes), 7)
	kept := shuffled(r, present.Nodes)[oneOf(r, 0, 1, 1, 2, 2, len(present.Nodes)):]
	if oneIn(r, 2) {
		kept = those(kept, func(card protocol.Node) bool { return !w.gang.includes(card.Key) })
	}
	nodes := slices.Clone(kept)
	for len(nodes) < size {
		m := w.addMachine(r)
		check(home.WriteJSON(m.home.CharterFile(), w.founding.Charter))
		m.introduce()
		m.start()
		nodes = append(nodes, m.card)
	}
	pause(w.ctx, time.Until(at))
	w.log.Info("HANDOVER", "kept", len(kept), "of", size)
	if r := fork(r); oneIn(r, 2) {
		w.orders.Go(func() { pause(w.ctx, between(r, 0, time.Second)); w.restart(r) })
	}
	if r := fork(w.plots); oneIn(r, 6) && len(w.seatedLiars()) > 0 && !w.gang.floods {
		w.orders.Go(func() { w.ambush(r) })
	}
	for ; w.ctx.Err() == nil; pause(w.ctx, time.Second) {
		next := &protocol.Committee{Epoch: w.judge.roster.Epoch() + 1, Bylaws: w.judge.roster.Committee().Bylaws, Nodes: nodes}
		_, err := w.office.Order(w.ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}, w.steward)
		if err == nil {
			w.done["handovers"]++
			return
		}
		// A new node may be down, or a recovery may have ended the epoch first.
		w.log.Info("the handover was refused", "error", err)
		w.judge.followHandovers()
	}
}
