package rig

import (
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	surveyTimeout = 3 * time.Second
	// stepTimeout is how long the stewards wait for a draft, or for its order, before they look again at who is taking part.
	stepTimeout = 10 * time.Second
)

// recover follows the runbook: the operators of the fault's nodes freeze them, and the stewards sign until an order
// has begun the next epoch. If too few archives are intact, they accept the loss.
func (r *Rig) recover(ctx context.Context, w *witness) error {
	r.changing.Lock()
	defer r.changing.Unlock()
	began, frozenIn := time.Now(), r.epoch
	if err := r.freeze(w); err != nil {
		return err
	}
	for again := false; ; again = true {
		asking, cancel := context.WithTimeout(ctx, surveyTimeout)
		archives := steward.SurveyArchives(asking, r.transport, r.Roster)
		cancel()
		if roster := archives.Roster; roster.Epoch() > frozenIn && roster.BeginningOrder() != (protocol.ShortHash{}) {
			r.epoch = roster.Epoch()
			w.note("new_epoch", int64(r.epoch))
			w.note("recovered_after_ms", time.Since(began).Milliseconds())
			w.note("accepted_loss", int64(roster.LossesBefore(r.epoch)-roster.LossesBefore(frozenIn)))
			return nil
		}
		r.signRecovery(ctx, w, r.leftOut(w, archives, again))
		if err := throttle.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

// freeze is the operators' part. One whose disk is old must stop the node to say so.
func (r *Rig) freeze(w *witness) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.each(w.seats(), func(s *seat) error {
		node, _ := s.holder()
		if slices.ContainsFunc(r.faults, func(f workload.Fault) bool {
			return f.From <= w.fault.From && hits(&f, s.number, is(workload.OldDisk, workload.TornTail))
		}) {
			s.stop((*local.Node).Stop)
			if err := recovery.Restored(node.Home); err != nil {
				return err
			}
		}
		return recovery.Freeze(node.Home, r.epoch)
	})
	if err != nil {
		return err
	}
	return r.applyFaults()
}

// leftOut names the nodes whose operators take no part. Once the stewards have tried in vain, it adds those that are
// silent or lie, as far as there is room.
func (r *Rig) leftOut(w *witness, archives steward.Archives, triedInVain bool) (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	committee := archives.Roster.Committee()
	for _, isOut := range []func(s *seat, name string) bool{
		func(s *seat, _ string) bool { return !slices.Contains(w.seats(), s) },
		func(_ *seat, name string) bool { return triedInVain && slices.Contains(archives.Silent, name) },
		func(s *seat, _ string) bool { return triedInVain && len(r.lies(s.number)) > 0 },
	} {
		for _, s := range r.seats {
			node, _ := s.holder()
			if place := committee.Index(node.PublicKey()); place >= 0 && len(names) < committee.F() {
				if name := committee.Nodes[place].Name; isOut(s, name) && !slices.Contains(names, name) {
					names = append(names, name)
				}
			}
		}
	}
	return names
}

// signRecovery drafts, signs and submits one order. The next survey shows whether it worked.
func (r *Rig) signRecovery(ctx context.Context, w *witness, without []string) {
	drafting, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	action, roster, err := steward.PlanRecovery(drafting, r.transport, r.Roster, steward.Terms{Without: without})
	if protocol.CodeOf(err) == steward.TooFewArchives {
		action, roster, err = steward.PlanRecovery(drafting, r.transport, r.Roster, steward.Terms{Without: without, AcceptLoss: true})
	}
	if err != nil {
		return
	}
	orders := steward.Draft(action, time.Now())
	orders.Sign(r.Roster.Ledger, r.Steward)
	w.note("orders", 1)
	submitting, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, _ = steward.SubmitRecovery(submitting, r.transport, roster, orders[0])
}
