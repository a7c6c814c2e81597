package query

import (
	"cmp"
	"context"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// lobbyEvery is how often the lobby hears how the node stands.
const lobbyEvery = 100 * time.Millisecond

// Wait seats a device in the lobby, or advises it at once. Its query only proves its key.
func (s *Service) Wait(ctx context.Context, wait client.Wait, caller api.Waiter) (_ client.Advice, err error) {
	defer func() { s.Metrics.CountRequest("wait", err) }()
	if _, err := s.Serving(); err != nil {
		return client.Advice{}, err
	}
	var q *protocol.Query
	if gone := s.Gate.Check(ctx, throttle.Ordinary, func() { q, err = s.verifyQuery(wait.Query) }); gone != nil || err != nil {
		return client.Advice{}, cmp.Or(gone, err)
	}
	reader, err := s.readerOf(q)
	if err != nil {
		return client.Advice{}, err
	} else if reader.IsSteward() {
		return client.Advice{}, protocol.Errorf(protocol.NotAllowed, "only a member's key may wait to read")
	}
	if err := s.Gate.AdmitRead(reader, len(wait.Query)); err != nil {
		return client.Advice{}, err
	}
	return s.Gate.Lobby.Enter(reader.Account, q.Key, wait, caller), nil
}

// KeepLobby tells the lobby how the node stands, until ctx ends. A rush ends only in a block, and
// devices that wait make none. So when the rush is due to end, KeepLobby calls makeBlock.
func (s *Service) KeepLobby(ctx context.Context, makeBlock func()) error {
	var (
		height, calmFrom uint64 // calmFrom is the first height that this loop saw after the last rush
		reached          time.Time
		rush, overdue    bool
	)
	for range throttle.Every(ctx, lobbyEvery) {
		s.Replica.Look(func(l *ledger.Ledger) {
			if l.Height() != height {
				height, reached = l.Height(), time.Now()
			}
			if rush {
				calmFrom = height
			}
			rush = l.Rush()
			overdue = rush && !l.RushLasts(protocol.PeriodOf(time.Since(reached)))
		})
		s.Gate.Lobby.Note(s.Gate.Crowded(), rush || s.Replica.Certified() < calmFrom) // An update is of a certified height.
		if overdue && s.Gate.Lobby.Seated() > 0 {
			makeBlock()
		}
	}
	return ctx.Err()
}
