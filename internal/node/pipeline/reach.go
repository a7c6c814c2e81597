package pipeline

import (
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/peer"
)

var errCutOff = admission.Unavailable("this node is cut off from the rest of the committee; try another")

// SignersInReach returns a refusal if the node is linked to too few peers to have an answer signed.
func (s *Session) SignersInReach() error {
	committee, linked := s.roster.Committee(), 0
	for _, node := range committee.Nodes {
		if s.mesh.IsLinked(peer.ID(node.Key)) {
			linked++
		}
	}
	if linked < committee.F() {
		return errCutOff
	}
	return nil
}

// IsAside reports whether the node is starting, behind or cut off, so that its callers are better served by another.
// A node that is frozen, has retired or has yet to be seated is not: callers come to it for what it alone can say.
func (p *Pipeline) IsAside() bool {
	s, err := p.Serving()
	if err != nil {
		return err == admission.ErrCatchingUp && p.Members.Seated()
	}
	return s.SignersInReach() != nil
}
