package liar

import (
	"context"

	"ferrowmere.coop/tallyline/lab/workload"
	"ferrowmere.coop/tallyline/protocol"
)

// deliver says that it has taken a step which it has not, vouches for any reply, and spoils its own in a way that a carrier cannot see.
func (s *service) deliver(ctx context.Context, raw []byte) ([]byte, error) {
	l, ledger := s.liar, s.Roster().Ledger
	d, err := protocol.DecodeDelivery(ledger, raw)
	if err != nil || !l.tells(workload.LieJunk) && !l.tells(workload.LieYes) && !l.tells(workload.LieSplit) {
		return s.Node.Read(ctx, raw)
	}
	if l.count("false_answers", 1); d.Step != protocol.StepReply {
		return []byte(protocol.StepDone), nil
	}
	if raw, err = s.Node.Read(ctx, raw); err != nil {
		return nil, err
	}
	reply, err := protocol.DecodeEnvelope(ledger, raw)
	if err != nil {
		return nil, err
	}
	reply.Sections[0] = garble(reply.Sections[0])
	return reply.Encode(ledger), nil
}
