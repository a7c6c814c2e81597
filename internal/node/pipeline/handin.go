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
	if err := s.gate.AwaitRoom(ctx); err != nil {
		return err
	}
	for _, request := range s.admitHandIns(ctx, reader, commands) {
		if err := s.await(ctx, request, false); err != nil {
			return err
		}
	}
	return nil
}

// admitHandIns sequences the hand-ins that are admitted, and returns their requests.
func (s *Session) admitHandIns(ctx context.Context, reader ledger.Holder, commands [][]byte) (requests []*admission.Request) {
	for _, raw := range commands {
		if m, err := protocol.DecodeCommand(s.roster.Ledger, raw); err != nil || m.HandIn == nil {
			continue
		}
		if request, isNew, err := s.admitter.Admit(ctx, raw, &reader); err == nil {
			if requests = append(requests, request); isNew {
				s.sequence(request)
			}
		}
	}
	return requests
}
