package query

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// A busy node checks the signatures of short updates together, for about half the work. See journal/cheaper-reads.md.

const (
	// mostSpendsTogether bounds the hashing that one caller's turn may do for others.
	mostSpendsTogether = 1000
	// lingerShare is the part of the mesh's linger for which a query waits for company.
	lingerShare = 3
)

// A check is of the signatures of some queries. Each of their callers waits for its own turn, and the first to get one does it.
type check struct {
	queries []*protocol.Query
	begun   atomic.Bool
	done    chan struct{}
	forged  []*protocol.Query
}

type unchecked struct {
	query *protocol.Query
	check chan *check
}

func beginCheck(all []unchecked) {
	c := &check{queries: make([]*protocol.Query, len(all)), done: make(chan struct{})}
	for i := range all {
		c.queries[i] = all[i].query
	}
	for i := range all {
		all[i].check <- c
	}
}

// takeQuery decodes a query in its caller's turn, and refuses it unless it was signed for this node to answer.
// Call release, even if it fails, once the query's memory is no longer in use.
func (s *Service) takeQuery(ctx context.Context, raw []byte) (q *protocol.Query, release func(), err error) {
	release, together := func() {}, false
	gone := s.Gate.Check(ctx, throttle.Ordinary, func() {
		if q, err = protocol.DecodeQuery(s.Ledger, raw); err != nil {
			return
		}
		if together = q.Kind == protocol.QueryUpdate && len(q.Spends) <= mostSpendsTogether && s.Mesh.Linger() > 0; !together && len(protocol.ForgedQueries(s.Ledger, q)) > 0 {
			err = protocol.ErrForgedQuery
		} else {
			release = api.Hold(ctx, decodedSize(q)) // within the turn, so that only a few are ever uncounted
		}
	})
	if err = cmp.Or(gone, err); err == nil && together {
		err = s.checkTogether(ctx, q)
	}
	if err == nil && q.Node != s.Home.PublicKey() {
		err = protocol.Errorf(protocol.Malformed, "this query was signed for another node")
	}
	return q, release, err
}

func (s *Service) checkTogether(ctx context.Context, q *protocol.Query) error {
	u := unchecked{q, make(chan *check, 1)}
	s.Cosigners.unchecked.add(u, s.Mesh.Linger()/lingerShare)
	c := <-u.check
	if gone := s.Gate.Check(ctx, throttle.Ordinary, func() {
		if !c.begun.Swap(true) {
			c.forged = protocol.ForgedQueries(s.Ledger, c.queries...)
			close(c.done)
		}
	}); gone != nil {
		return gone
	}
	if <-c.done; slices.Contains(c.forged, q) {
		return protocol.ErrForgedQuery
	}
	return nil
}
