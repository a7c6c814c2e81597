package rig

import (
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	surveyTimeout = 3 * time.Second
	// reorderAfter is how long the stewards wait before they look again at who is taking part.
	reorderAfter = 20 * time.Second
)

// recover follows the runbook: the stewards order a recovery, the operators of the fault's nodes
// hand it over, and if too few archives are intact, the stewards accept the loss.
func (r *Rig) recover(ctx context.Context, w *witness) error {
	r.changing.Lock()
	defer r.changing.Unlock()
	began := time.Now()
	var given protocol.Action
	for ordered := began; ; {
		asking, cancel := context.WithTimeout(ctx, surveyTimeout)
		archives := steward.SurveyArchives(asking, r.transport, r.Roster)
		cancel()
		if epoch := archives.Roster.Epoch(); epoch > r.epoch {
			r.epoch = epoch
			w.note("new_epoch", int64(epoch))
			w.note("recovered_after_ms", time.Since(began).Milliseconds())
			w.note("accepted_loss", int64(min(len(given.Archives), 1)))
			return nil
		}
		action, err := archives.Recover()
		if err != nil {
			action, err = archives.AcceptLoss(archives.Silent...)
		}
		due := given.Kind == "" || len(action.Archives) > 0 && (given.Archives == nil || time.Since(ordered) > reorderAfter)
		if err == nil && due && archives.Roster.Epoch() == r.epoch {
			if err := r.handOut(w, action); err != nil {
				return err
			}
			given, ordered = action, time.Now()
		}
		if err := throttle.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

func (r *Rig) handOut(w *witness, action protocol.Action) error {
	orders := steward.Draft(action, time.Now())
	orders.Sign(r.Roster.Ledger, r.Steward)
	w.note("orders", 1)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.each(w.seats(), func(s *seat) error {
		node, _ := s.holder()
		restored := slices.ContainsFunc(r.faults, func(f workload.Fault) bool {
			return f.From <= w.fault.From && hits(&f, s.number, is(workload.OldDisk, workload.TornTail))
		})
		return recovery.Begin(node.Home, r.Roster, orders[0], restored)
	})
}
