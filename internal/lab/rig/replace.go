package rig

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/lab/fleet"
	"ferrowmere.coop/tallyline/internal/local"
	"ferrowmere.coop/tallyline/protocol"
)

// replace changes the committee: each of the fault's seats goes to a new node
// with new keys and an empty disk. The old nodes run on, retired, as they
// should until devices have heard of the change.
func (r *Rig) replace(ctx context.Context, w *witness, order fleet.Steward) error {
	r.changing.Lock()
	defer r.changing.Unlock()
	next := &protocol.Committee{Epoch: r.epoch + 1}
	for _, s := range r.seats {
		_, card := s.holder()
		next.Nodes = append(next.Nodes, card)
	}
	newcomers := map[*seat]*local.Node{}
	for _, s := range w.seats() {
		card, err := r.AddNode()
		if err != nil {
			return err
		}
		next.Nodes[s.number], newcomers[s] = card, r.Nodes[len(r.Nodes)-1]
		if err := newcomers[s].Start(); err != nil {
			return err
		}
	}
	asked := time.Now()
	if _, err := order(ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: next}); err != nil {
		return err
	}
	r.epoch = next.Epoch
	w.note("new_epoch", int64(next.Epoch))
	w.note("handover_after_ms", time.Since(asked).Milliseconds())

	r.mu.Lock()
	defer r.mu.Unlock()
	for s, node := range newcomers {
		s.handTo(node, next.Nodes[s.number])
	}
	return r.settle()
}

func (s *seat) handTo(node *local.Node, card protocol.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.node.Resume()
	s.cpuBefore -= s.cpu()
	s.node, s.card, s.life = node, card, nil
}
