package pipeline

import (
	"context"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/protocol"
)

// HandIn submits those of a query's hand-ins that could confirm something. It does not report their
// results: the update shows which are paid, and the device submits any others by themselves.
func (s *Session) HandIn(ctx context.Context, reader ledger.Holder, commands [][]byte) error {
	if len(commands) == 0 {
		return nil
	}
	if err := s.QuorumInReach(); err != nil {
		return err
	}
	if s.gate.Overfull() {
		return admission.ErrBusy
	}
	var requests []*admission.Request
	for _, raw := range commands {
		if !s.isMissing(raw) {
			continue
		}
		if request, isNew, err := s.admitter.Admit(ctx, raw, &reader); err == nil {
			if requests = append(requests, request); isNew {
				s.sequence(request)
			}
		}
	}
	for _, request := range requests {
		if err := s.await(ctx, request, false); err != nil {
			return err
		}
	}
	return nil
}

// isMissing reports whether a command is a hand-in beyond its payer's tip. It checks no signature.
func (s *Session) isMissing(raw []byte) (missing bool) {
	if m, err := protocol.DecodeCommand(s.roster.Ledger, raw); err == nil && m.HandIn != nil {
		s.replica.Look(func(l *ledger.Ledger) { missing = l.Lacks(m.HandIn) })
	}
	return missing
}
