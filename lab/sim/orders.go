package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/recovery"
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

// disaster takes the engine's state from more than f honest nodes at once, and from up to f of them
// the archive as well. The stewards then order a recovery.
func (w *world) disaster(r *rand.Rand) {
	snapshots := map[*machine]*inode{}
	for _, m := range w.honestMembers() {
		snapshots[m] = current(m.drive.dir)
	}
	pause(w.ctx, between(r, 0, 2*time.Second))
	w.judge.followHandovers()
	w.recovering = true
	f := w.founding.Committee().F()
	victims := shuffled(r, those(w.honestMembers(), func(m *machine) bool { return !m.busy && !m.forgot }))
	victims = victims[:min(len(victims), oneOf(r, f+1, 2*f+1, 7))]
	archives := r.IntN(f+1) - len(those(w.machines, func(m *machine) bool { return m.forgot }))
	w.log.Info("DISASTER", "nodes", len(victims))
	var all sync.WaitGroup
	for i, m := range victims {
		m.busy = true
		all.Go(func() { m.suffer(r, i < archives, snapshots[m]) })
	}
	all.Wait()
	w.orders.Go(func() { w.recover(r) })
}

func (m *machine) suffer(r *rand.Rand, losesArchive bool, snapshot *inode) {
	m.awaitsOrder = oneIn(r, 3)
	switch {
	case !losesArchive:
		m.powerOff(r, powerCut)
		m.log.Info("LOSE ENGINE")
		check(os.RemoveAll(m.home.EngineDir()))
		m.drive.restore(current(m.drive.dir))
	case snapshot != nil && oneIn(r, 2):
		m.awaitsOrder = true // as the runbook says
		m.forget(r, func() { m.rollBack(snapshot) })
	default:
		m.forget(r, m.wipe)
	}
	if m.judge.excuse(m); !m.awaitsOrder {
		m.start()
	}
}

// recover orders a recovery. It may take another if an ordinary handover got the next epoch going
// before all had the order: a node that has forgotten its votes must then sit out, and counts as a fault.
func (w *world) recover(r *rand.Rand) {
	for pause(w.ctx, w.lasting(r)) {
		w.judge.followHandovers()
		epoch, order := w.judge.roster.Epoch(), w.draftRecovery()
		var operators sync.WaitGroup
		late := shuffled(r, those(w.honestMembers(), func(m *machine) bool { return !m.health().Voting }))
		if late = late[:min(len(late), len(w.seatedLiars()))]; len(order.Action.Archives) > 0 || oneIn(r, 2) {
			late = nil
		} else if len(late) > 0 {
			operators.Go(func() { w.orderLate(late, order) })
		}
		for _, m := range w.machines {
			if slices.Contains(late, m) {
				continue
			}
			delay, ignores := between(r, 0, 3*time.Second), m.liar && len(late) == 0 && oneIn(r, 2)
			if m.seated() && !ignores {
				operators.Go(func() { pause(w.ctx, delay); m.giveOrder(order) })
			} else if m.awaitsOrder {
				m.awaitsOrder = false
				m.start()
			}
		}
		operators.Wait()
		if until(w.ctx, func() bool { w.judge.followHandovers(); return w.judge.roster.Epoch() > epoch }) != nil {
			return
		}
		w.done["recoveries"]++
		height := w.judge.roster.HandoversSince(epoch)[0].Outcome.Height
		_, recovered := w.judge.honestVotes[place{epoch, height, true}]
		if recovered || !w.tooManySitOut() {
			return
		}
		w.done["second recoveries"]++
	}
}

// orderLate has some operators wait until the others have the next epoch going, with the help of the liars, who then fall silent.
func (w *world) orderLate(late []*machine, order *protocol.Order) {
	ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
	defer cancel()
	w.gang.helping = true
	if until(ctx, func() bool { return w.judge.certified[w.judge.highest].Epoch == order.Action.Committee.Epoch }) == nil {
		w.log.Info("THE LIARS FALL SILENT")
		w.gang.silent = true
		w.done["late orders"]++
	}
	w.gang.helping = false
	for _, m := range late {
		m.giveOrder(order)
	}
}

// tooManySitOut waits for the honest nodes to vote, and reports whether they cannot without the liars.
func (w *world) tooManySitOut() bool {
	ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
	defer cancel()
	idle := func() []*machine {
		return those(w.honestMembers(), func(m *machine) bool { return !m.health().Voting })
	}
	return until(ctx, func() bool { return len(idle()) == 0 }) != nil && len(idle())+len(w.seatedLiars()) > w.judge.roster.Committee().F()
}

func (w *world) seatedLiars() (names []string) {
	for _, m := range those(w.machines, func(m *machine) bool { return m.liar && m.seated() }) {
		names = append(names, m.name)
	}
	return names
}

// draftRecovery accepts loss if the honest archives that are intact are too few to do without the
// liars. None may be lost even so: f+1 honest nodes held each confirmation, and at most f have forgotten.
func (w *world) draftRecovery() *protocol.Order {
	archives := steward.Archives{Roster: w.judge.roster}
	action := must(archives.Recover())
	if intact := those(w.honestMembers(), func(m *machine) bool { return !m.forgot }); len(intact) < action.Committee.Quorum() {
		action = must(archives.AcceptLoss(w.seatedLiars()...))
	}
	w.log.Info("RECOVER", "epoch", archives.Roster.Epoch(), "archives", fmt.Sprint(action.Archives))
	order := protocol.NewOrder(action, protocol.TimeOf(time.Now().Add(time.Hour)))
	order.Sign(w.founding.Ledger, w.steward)
	return order
}

func (m *machine) giveOrder(order *protocol.Order) {
	if until(m.ctx, func() bool { return !m.busy || m.awaitsOrder }) != nil {
		return
	}
	m.busy = true
	m.log.Info("ORDER", "restored", m.forgot)
	if err := recovery.Begin(m.home, m.judge.roster, order, m.forgot); err != nil {
		m.fail(fmt.Errorf("refusal: a node did not take the order to recover: %s: %w", m.name, err))
	}
	if m.busy = false; m.awaitsOrder {
		m.awaitsOrder = false
		m.start()
	}
}
