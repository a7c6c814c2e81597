package rig

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/lab/fleet"
	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// makeNewcomers makes the folders of the nodes that will join later. They are
// made now so that the others can be given wires to them.
func (r *Rig) makeNewcomers() (all []occupant, err error) {
	r.newcomers = map[*workload.Fault][]occupant{}
	for i := range r.faults {
		for _, s := range r.seats {
			if f := &r.faults[i]; hits(f, s.number, is(workload.Replace)) {
				card, err := r.AddNode()
				if err != nil {
					return nil, err
				}
				overTLS(&card)
				m := occupant{s.number, r.Nodes[len(r.Nodes)-1], card}
				all, r.newcomers[f] = append(all, m), append(r.newcomers[f], m)
			}
		}
	}
	return all, nil
}

// replace changes the committee: each of the fault's seats goes to a new node
// with new keys and an empty disk. The old nodes run on, retired, as they
// should until devices have heard of the change.
func (r *Rig) replace(ctx context.Context, w *witness, order fleet.Steward) error {
	r.changing.Lock()
	defer r.changing.Unlock()
	next := &protocol.Committee{Epoch: r.epoch + 1, Bylaws: r.Roster.Charter.Bylaws}
	for _, s := range r.seats {
		_, card := s.holder()
		next.Nodes = append(next.Nodes, card)
	}
	for _, m := range r.newcomers[w.fault] {
		next.Nodes[m.seat] = m.card
		if err := m.node.Start(); err != nil {
			return err
		}
		if err := m.node.WaitStarted(ctx); err != nil {
			return err
		}
	}
	asked := time.Now()
	for {
		_, err := order(ctx, protocol.Action{Kind: protocol.ChangeCommittee, Committee: next})
		if err == nil {
			break
		} else if protocol.CodeOf(err) != protocol.NodeNotReady {
			return err
		}
		w.note("refusals", 1) // Another fault may have cut the newcomer off.
	}
	r.epoch = next.Epoch
	w.note("new_epoch", int64(next.Epoch))
	w.note("handover_after_ms", time.Since(asked).Milliseconds())

	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.newcomers[w.fault] {
		r.seats[m.seat].handTo(m.node, m.card)
	}
	return r.applyFaults()
}

func (s *seat) handTo(node *local.Node, card protocol.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.node.Resume()
	s.cpuBefore -= s.cpu()
	s.node, s.card, s.life = node, card, nil
}
