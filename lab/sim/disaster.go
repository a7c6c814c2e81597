package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/protocol"
)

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
		m.forget(r, func() { m.rollBack(snapshot) })
		check(recovery.Restored(m.home))
	default:
		m.forget(r, m.wipe)
	}
	m.undeclared = false
	if m.judge.excuse(m); !m.awaitsOrder {
		m.start()
	}
}

// A draft is an order to recover, and the processes whose tickets it names.
type draft struct {
	*protocol.Order
	named []*process
}

// recover follows the runbook, whose one remedy is to freeze and sign again. That may be needed even after an order has
// begun an epoch, but only if it did not name every honest node: one that has forgotten its votes then sits out.
func (w *world) recover(r *rand.Rand) {
	pause(w.ctx, w.lasting(r))
	var drafts []draft
	for first := true; w.ctx.Err() == nil; first = false {
		w.judge.followHandovers()
		epoch := w.judge.roster.Epoch()
		w.freezeAll(r, epoch)
		drafts = append(drafts, w.signRecovery(r, first, drafts)...)
		w.judge.followHandovers()
		roster := w.judge.roster
		won := slices.IndexFunc(drafts, func(d draft) bool {
			return slices.ContainsFunc(roster.HandoversSince(epoch), func(h protocol.Confirmation) bool { return h.Result.Command == d.ID(roster.Ledger).ShortHash() })
		})
		if won < 0 {
			w.done["orders signed again"]++
			continue
		}
		w.done["recoveries"]++
		unnamed := func(m *machine) bool { return !slices.Contains(drafts[won].named, m.process) }
		if !w.tooManySitOut() {
			return
		} else if !slices.ContainsFunc(w.honestMembers(), unnamed) {
			w.finishSubmitting(drafts[won].Order)
			return
		}
		w.done["second recoveries"]++
	}
}

// finishSubmitting lets `order submit` run to its end, as the runbook does. signRecovery cuts it off once any node has the
// handover, even a liar, so that the nodes must finish alone. They cannot if one is bound by a rival of a higher rank.
func (w *world) finishSubmitting(won *protocol.Order) {
	roster := w.judge.roster
	bound := func(m *machine) bool {
		health := m.health()
		if health.Frozen == nil || health.Frozen.Promised == nil || health.Epoch >= roster.Epoch() {
			return false
		}
		promised := must(protocol.DecodeCommand(roster.Ledger, health.Frozen.Promised)).Order
		return promised.CompareRank(won) > 0 && !roster.BegunBy(promised)
	}
	if slices.ContainsFunc(w.honestMembers(), bound) {
		_, err := steward.SubmitRecovery(w.ctx, transport{w}, roster, won)
		w.log.Info("SUBMIT TO THE END", "error", err)
		w.done["handovers brought by the stewards"]++
	}
}

// freezeAll has each operator freeze their node, in their own time.
func (w *world) freezeAll(r *rand.Rand, epoch uint32) {
	var operators sync.WaitGroup
	for _, m := range w.machines {
		delay := between(r, 0, 3*time.Second)
		if m.health().Frozen != nil {
			delay = 0
		}
		operators.Go(func() { pause(w.ctx, delay); m.freezeNode(r, epoch) })
	}
	operators.Wait()
}

func (m *machine) freezeNode(r *rand.Rand, epoch uint32) {
	if m.seated() && until(m.ctx, func() bool { return !m.busy || m.awaitsOrder }) == nil {
		if m.busy = true; m.forgot && m.undeclared { // Its disk was harmed before the disaster.
			m.powerOff(r, orderly)
			check(recovery.Restored(m.home))
			m.undeclared, m.awaitsOrder = false, true
		}
		m.log.Info("FREEZE THE NODE", "epoch", epoch)
		if err := recovery.Freeze(m.home, epoch); err != nil {
			m.fail(fmt.Errorf("refusal: a node could not be frozen: %s: %w", m.name, err))
		}
		m.busy = false
	}
	if m.awaitsOrder {
		m.awaitsOrder = false
		m.start()
	}
}

// freezeOutgoing freezes the nodes that left after an epoch, if the drafter has asked for that.
func (w *world) freezeOutgoing(advice error, epoch uint32) {
	if !strings.Contains(advice.Error(), fmt.Sprintf("after `tallyline-node freeze %d`", epoch)) {
		return
	}
	for _, m := range w.machines {
		if !m.busy && !m.seated() && w.judge.roster.CommitteeOf(epoch).Index(m.card.Key) >= 0 {
			m.log.Info("FREEZE THE NODE", "epoch", epoch)
			check(recovery.Freeze(m.home, epoch))
		}
	}
}

// signRecovery has the stewards draft and submit an order, and returns all that they signed. They accept a loss if the
// honest archives that are intact are too few to do without the liars. None may be lost even so: f+1 honest nodes held
// each confirmation, and at most f have forgotten. The first time, they may not know who lies, and may make mistakes.
func (w *world) signRecovery(r *rand.Rand, first bool, earlier []draft) (drafts []draft) {
	terms := steward.Terms{Without: w.seatedLiars()}
	intact := those(w.honestMembers(), func(m *machine) bool { return !m.forgot })
	if terms.AcceptLoss = len(intact) < w.judge.roster.Committee().Quorum(); first && (oneIn(r, 2) || w.splitsSigners()) {
		terms.Without = nil
	}
	ctx, cancel := context.WithTimeout(w.ctx, 15*time.Second+40*w.network.slowness)
	defer cancel()
	epoch := w.judge.roster.Epoch()
	go func() { // An earlier order may yet win.
		_ = until(ctx, func() bool { w.judge.followHandovers(); return w.judge.roster.Epoch() > epoch })
		cancel()
	}()
	action, roster, err := steward.PlanRecovery(ctx, transport{w}, w.judge.roster, terms)
	lossIsOwed := slices.ContainsFunc(earlier, func(d draft) bool { return len(d.Action.Archives) > 0 && d.Action.Plan.Base.Ends })
	if protocol.CodeOf(err) == steward.TooFewArchives && lossIsOwed { // That order only finished a handover.
		terms.AcceptLoss = true
		action, roster, err = steward.PlanRecovery(ctx, transport{w}, w.judge.roster, terms)
	}
	if err != nil {
		w.log.Info("NO DRAFT", "error", err)
		w.freezeOutgoing(err, epoch-1)
		pause(w.ctx, time.Second)
		return nil
	}
	actions := []protocol.Action{action}
	split := first && w.splitsSigners() && namesAllWithNoLoss(action) && len(w.seatedLiars()) == roster.Committee().F()
	if split {
		actions = append(actions, outranking(action, 1))
	} else if first && oneIn(r, 2) {
		actions = append(actions, w.rivalOf(r, action))
		w.done["rival orders"]++
	}
	var named []*process
	for _, m := range w.machines {
		if frozen := m.health().Frozen; frozen != nil && slices.Contains(action.Plan.Tickets, frozen.Ticket) {
			named = append(named, m.process)
		}
	}
	for _, action := range actions {
		w.log.Info("RECOVER", "epoch", roster.Epoch(), "rank", action.Plan.Rank, "base", action.Plan.Base.Height, "ends", action.Plan.Base.Ends, "archives", fmt.Sprint(action.Archives))
		order := protocol.NewOrder(action, protocol.TimeOf(time.Now().Add(time.Hour)))
		order.Sign(w.founding.Ledger, w.steward)
		drafts = append(drafts, draft{order, named})
	}
	if action.Plan.Base.Ends {
		w.done["handovers finished by order"]++
	}
	var stewards sync.WaitGroup
	if split {
		w.splitSigners(ctx, r, drafts[0].Order, drafts[1].Order)
	} else if first {
		stewards.Go(func() { w.hinderRecovery(fork(r), action) })
	}
	for _, d := range slices.Concat(drafts, earlier) {
		delay := between(r, 0, oneOf(r, 50*time.Millisecond, time.Second))
		stewards.Go(func() {
			pause(ctx, delay)
			if _, err := steward.SubmitRecovery(ctx, transport{w}, roster, d.Order); err != nil {
				w.log.Info("an order to recover did not win", "rank", d.Action.Plan.Rank, "error", err)
			}
		})
	}
	stewards.Wait()
	return drafts
}

func outranking(action protocol.Action, by uint64) protocol.Action {
	action.Plan = new(*action.Plan)
	action.Plan.Rank += by
	return action
}

func namesAllWithNoLoss(action protocol.Action) bool {
	return len(action.Archives) == 0 && len(action.Plan.Tickets) == len(action.Committee.Nodes)
}

// rivalOf is what a second drafter might get the stewards to sign: the same again, or a plain order from the shortest archive.
func (w *world) rivalOf(r *rand.Rand, action protocol.Action) protocol.Action {
	if action = outranking(action, uint64(r.IntN(2))); oneIn(r, 2) {
		return action
	}
	action.Archives = nil
	for _, m := range w.machines {
		if frozen := m.health().Frozen; frozen != nil && len(frozen.Bases) > 0 && frozen.Bases[0].Height < action.Plan.Base.Height {
			action.Plan.Base = frozen.Bases[0]
		}
	}
	return action
}

// hinderRecovery strikes just as an order is submitted.
func (w *world) hinderRecovery(r *rand.Rand, action protocol.Action) {
	switch {
	case namesAllWithNoLoss(action) && len(w.seatedLiars()) > 0:
		w.keepAway(r, action.Committee.Epoch)
	case oneIn(r, 2):
		w.storm(r)
	}
}

// keepAway cuts some nodes off until the others have the next epoch going, with the help of the liars, who then fall silent.
func (w *world) keepAway(r *rand.Rand, epoch uint32) {
	late := shuffled(r, those(w.honestMembers(), func(m *machine) bool { return !m.busy }))
	late = late[:min(len(late), len(w.seatedLiars()))]
	for _, m := range late {
		m.busy, m.host.frozen = true, true
	}
	ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
	defer cancel()
	w.gang.helping = true
	if until(ctx, func() bool { return w.judge.certified[w.judge.highest].Epoch == epoch }) == nil {
		w.log.Info("THE LIARS FALL SILENT")
		w.gang.silent = true
		w.done["late nodes"]++
	}
	w.gang.helping = false
	for _, m := range late {
		m.busy, m.host.frozen = false, false
	}
	w.network.changed.fire()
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
