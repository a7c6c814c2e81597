package membership

import (
	"context"

	"ferrowmere.coop/tallyline/protocol"
)

// Reconsider gives up handovers that the node's archive does not bear out, if its peers follow others. It
// reports whether it has: the node must then start over, with the handovers that are on its disk.
func (m *Membership) Reconsider(ctx context.Context) (changed bool, err error) {
	roster, settled := m.Roster(), uint32(0)
	if latest := m.replica.Store.LatestCertificate(); latest != nil {
		settled = latest.Outcome.Epoch
		if next := roster.HandoversSince(settled); len(next) > 0 && next[0].Outcome == latest.Outcome {
			settled++
		}
	}
	if settled >= roster.Epoch() {
		return false, nil
	}
	var also []*protocol.Committee
	if former := m.former.Load(); former != nil {
		also = append(also, former.committee())
	}
	rival := m.peers.Rival(ctx, roster, settled, also...)
	if rival == nil {
		return false, nil
	}
	m.following <- struct{}{}
	defer func() { <-m.following }()
	return true, SaveHandovers(m.home, rival)
}
