package catchup

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// Rival asks the peers whether a roster's handovers since an epoch are the ones that they follow. A handover that was
// lost in a rollback verifies for ever, so a liar can show it to a node that lacks the true one.
//
// It returns the roster up to a rival handover, or nil. No more than f of the newest committee may follow all of this
// roster, and more than f nodes of one committee must follow the rival: of any since that epoch, or of one of also.
// If this roster has accepted a loss since the two part, the rival is probably what was lost. Then only the newest
// committee counts, since an earlier one may have been smaller, or have given its keys away.
func (p *Peers) Rival(ctx context.Context, roster *protocol.Roster, epoch uint32, also ...*protocol.Committee) *protocol.Roster {
	followers, rivals, agreeing := map[protocol.Hash][]protocol.PublicKey{}, []*protocol.Roster(nil), 0
	for from, handovers := range p.askAll(ctx, &p.rivalExtensions, TopicHandovers, uint64(epoch)) {
		if rival, agrees := compare(roster, epoch, handovers); agrees && roster.Committee().Index(protocol.PublicKey(from)) >= 0 {
			if agreeing++; agreeing > roster.Committee().F() {
				return nil
			}
		} else if rival != nil {
			id := rival.EpochID(rival.Epoch())
			followers[id], rivals = append(followers[id], protocol.PublicKey(from)), append(rivals, rival)
		}
	}
	committees := slices.Clone(also)
	for e := epoch; e <= roster.Epoch(); e++ {
		committees = append(committees, roster.CommitteeOf(e))
	}
	for _, rival := range rivals {
		keys := followers[rival.EpochID(rival.Epoch())]
		witnesses := committees
		if roster.LossAcceptedSince(rival.Epoch() - 1) {
			witnesses = []*protocol.Committee{roster.Committee()}
		}
		if slices.ContainsFunc(witnesses, func(c *protocol.Committee) bool { return includeAnHonestNode(keys, c) }) {
			return rival
		}
	}
	return nil
}

// compare returns the roster up to a peer's first handover that differs, if that verifies, or whether the peer has them all.
func compare(roster *protocol.Roster, epoch uint32, handovers [][]byte) (rival *protocol.Roster, agrees bool) {
	for i, ours := range roster.HandoversSince(epoch) {
		if i == len(handovers) {
			return nil, false
		}
		if theirs, err := protocol.DecodeConfirmation(handovers[i]); err != nil || theirs.Outcome != ours.Outcome {
			rival, _ = Follow(roster.Until(ours.Outcome.Epoch), handovers[i:i+1]) // nil unless it verifies
			return rival, false
		}
	}
	return nil, true
}

func includeAnHonestNode(keys []protocol.PublicKey, committee *protocol.Committee) bool {
	seated := 0
	for _, key := range keys {
		if committee.Index(key) >= 0 {
			seated++
		}
	}
	return seated > committee.F()
}
