package pipeline

import (
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/protocol"
)

// HandIn submits those of a query's hand-ins that could confirm something. It does not report their results: the update
// shows which are paid, and the device submits any others by themselves. If the room runs out, it passes over the rest
// and says how many they are.
func (s *Session) HandIn(ctx context.Context, reader ledger.Holder, commands [][]byte) (passedOver int, _ error) {
	if len(commands) == 0 {
		return 0, nil
	}
	if err := s.QuorumInReach(); err != nil {
		return 0, err
	}
	payee := &admission.Payee{Holder: reader, Leaves: time.Now().Add(admission.LinePatience), Few: len(commands) <= admission.FewHandIns}
	var requests []*admission.Request
	for i, raw := range commands {
		if m, err := protocol.DecodeCommand(s.roster.Ledger, raw); err != nil || m.HandIn == nil {
			continue
		}
		request, isNew, err := s.admitter.Admit(ctx, raw, payee)
		if err == admission.ErrNoRoom {
			passedOver = len(commands) - i
			break
		} else if err != nil {
			continue
		}
		if requests = append(requests, request); isNew {
			s.sequence(request)
		}
	}
	for _, request := range requests {
		if err := s.await(ctx, request, false); err != nil {
			return 0, err
		}
	}
	return passedOver, nil
}
