package pipeline

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/confirm"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/metrics"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/tempo"
	"ferrowmere.coop/tallyline/protocol"
)

// How many blocks may wait before each stage.
const (
	applyQueue = 2
	saveQueue  = 64
)

// maxAhead is how many blocks a node applies beyond the highest certificate that it has stored. Peers that have
// restarted tell of their certificates only in their news, so it must be well over the gap between two pieces of news.
const maxAhead = 2 * catchup.NewsEvery

// errSessionOver means that the node must catch up again before it goes on.
var errSessionOver = errors.New("the session is over")

// A Session is one stretch of taking part in one committee: from having caught up
// until a handover, or until the node has fallen behind again.
type Session struct {
	mesh     *peer.Mesh
	replica  *replica.Replica
	members  *membership.Membership
	gate     *admission.Gate
	recovery *recovery.Recovery
	metrics  *metrics.Metrics
	lies     *metrics.Lies
	log      *slog.Logger
	tempo    *tempo.Meter

	roster    *protocol.Roster // its newest committee is this session's
	verifier  protocol.Verifier
	credulous bool
	idleGrace protocol.Period
	pause     atomic.Int64 // the ledger's, kept here so that the engine need not wait for its lock
	// floor is the highest height that the node had applied, or had seen certified, when the session began.
	floor uint64

	admitter *admission.Admitter
	pending  *admission.Pending
	clearer  *membership.Clearer
	engine   *consensus.Engine
	voter    *confirm.Voter

	news     atomic.Pointer[catchup.News] // the peers' latest
	lagging  atomic.Bool                  // it was far behind those, when the watch last looked
	evidence *protocol.Certificate        // the last proof of a rollback that went to consensus
}

// run runs the stages side by side, until the session is over or one of them fails.
func (s *Session) run(ctx context.Context) error {
	height, unconfirmed := s.replica.Height(), s.replica.Uncertified()
	blocks := make(chan verifiedBlock, applyQueue)
	unsaved := make(chan protocol.Outcome, saveQueue)
	toSign := make(chan protocol.Outcome, saveQueue)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		ahead := lead{tempo: s.tempo}
		return s.engine.Run(ctx, height, func(block consensus.Block) error {
			if s.awaitCertificates(ctx, block.Height, &ahead) {
				send(ctx, blocks, s.verify(block))
			}
			return ctx.Err()
		})
	})
	group.Go(func() error {
		for _, outcome := range unconfirmed {
			send(ctx, unsaved, outcome)
		}
		return s.apply(ctx, blocks, unsaved)
	})
	group.Go(func() error { return s.save(ctx, unsaved, toSign) })
	group.Go(func() error { return s.voter.Run(ctx, toSign, s.confirmed) })
	group.Go(func() error { return s.listen(ctx) })
	group.Go(func() error { return s.watch(ctx) })
	group.Go(func() error { return s.callForNewBlocks(ctx) })
	group.Go(func() error { return s.markIntact(ctx) })
	return group.Wait()
}

// Committee is the one that the session takes part in.
func (s *Session) Committee() *protocol.Committee { return s.roster.Committee() }

// Roster is the history of committees up to the session's.
func (s *Session) Roster() *protocol.Roster { return s.roster }

// Status is what the engine says of itself.
func (s *Session) Status() consensus.Status { return s.engine.Status() }

// Verifier checks the commands of the session's epoch, and of the archive before it.
func (s *Session) Verifier() protocol.Verifier { return s.verifier }

// Backlog is the number of pending requests.
func (s *Session) Backlog() int { return s.pending.Backlog() }

// QuorumInReach returns a refusal if too few nodes are in reach to confirm anything, so that callers do not wait in vain.
func (s *Session) QuorumInReach() error {
	committee := s.roster.Committee()
	if reached := s.engine.Peers() + 1; reached < committee.Quorum() {
		return admission.Unavailable("only %d of the committee's %d nodes are in reach of each other, and it takes %d; try again later",
			reached, len(committee.Nodes), committee.Quorum())
	}
	return nil
}

// Refusal returns what to tell a caller who is refused. A node that has applied a handover knows nothing of what the next committee
// has done, even if it never gets the certificate. Every quorum has an honest node that signed, so no quorum refuses for a committee that has ended.
func (s *Session) Refusal(err error) error {
	if _, refused := errors.AsType[*protocol.Error](err); refused && s.replica.Tip().Epoch > s.roster.Epoch() {
		return admission.ErrHandingOver
	}
	return err
}

// hasCaughtUp reports whether the node holds a certificate as high as any that a client can have had before the session.
// The peers' certificates do not show that height, since a crash loses the newest. Their decided blocks do: of the 2f+1
// nodes that signed, an honest one is among any 2f peers. That fails if more than f nodes have lost their disks, so a
// node that knows that it has lost blocks also waits until it has voted again. One that is still far behind the news has not caught up either.
func (s *Session) hasCaughtUp() bool {
	proved, joined := s.engine.Proved()
	return joined && s.replica.Certified() >= max(s.floor, proved) && s.replica.Store.Intact() && !s.lagging.Load()
}

// HasVoted reports whether the node votes, in a committee that has since certified a block. Peers
// in reach prove nothing: they may be sitting out, or unable to agree with this node.
func (s *Session) HasVoted() bool {
	return s.engine.Status().Voting && s.hasCaughtUp() && s.replica.Certified() > s.floor
}

// watchEvery is how often a node looks at its own progress. It sends nothing.
const watchEvery = 500 * time.Millisecond

// listen notes how far the peers have got, and ends the session at a handover.
func (s *Session) listen(ctx context.Context) error {
	news, err := s.members.Hear(ctx, s.roster, func(news catchup.News) bool {
		s.news.Store(&news)
		return false
	})
	if err != nil {
		return err
	}
	s.pending.Answer(&news.Roster.HandoversSince(s.roster.Epoch())[0].Certificate)
	return errSessionOver
}

// watch ends the session if the committee has moved on without this node, as it does while
// a node is paused or cut off. Archives are a quicker way than the engine to cover that.
func (s *Session) watch(ctx context.Context) error {
	var seen uint64
	since, wasJoined := time.Now(), false
	for range throttle.Every(ctx, watchEvery) {
		if s.recovery.Frozen() {
			return errSessionOver
		}
		s.sequenceEvidence()
		s.gate.Load.SetSlack(s.tempo.Limits().Slack)
		s.pending.Expire(time.Now().Add(-s.tempo.Limits().Submit), admission.ErrNotConfirmed)
		if !s.HasVoted() {
			s.engine.Hurry() // or an idle committee would keep it waiting for a heartbeat
		}
		if _, joined := s.engine.Proved(); joined && !wasJoined {
			since, wasJoined = time.Now().Add(s.tempo.Limits().Level), true
		}
		height := s.replica.Tip().Height
		s.lagging.Store(isFarBehind(height, seen))
		if hasFallenBehind(height, seen, time.Since(since)) {
			s.log.Warn("fallen behind", "height", height, "committee", seen)
			return errSessionOver
		}
		seen = s.news.Load().Height()
	}
	return ctx.Err()
}

// joinPatience is how long a new session has to join, and then to draw level. The engine takes no block while it waits for a
// silent peer, and every session waits afresh. So a busy committee would be too far ahead of each one, for ever.
const joinPatience = 10 * time.Second

// hasFallenBehind reports whether a session should leave it to the archives to reach the committee's height. Its age counts from its start, and again from its joining.
func hasFallenBehind(height, committee uint64, age time.Duration) bool {
	return age > joinPatience && isFarBehind(height, committee)
}

func isFarBehind(height, committee uint64) bool { return height+catchup.NewsEvery < committee }

// sequenceEvidence has the committee put a client's proof of a rollback in a block, once.
func (s *Session) sequenceEvidence() {
	if c := s.recovery.ToSequence(); c != nil && c != s.evidence && s.engine.Submit(c.Evidence(s.roster.Ledger)) == nil {
		s.evidence = c
	}
}

// markIntact waits for the archive to hold all that any earlier run of this node can have signed
// for. The engine votes only once it is past those heights.
func (s *Session) markIntact(ctx context.Context) error {
	horizon := ^uint64(0)
	for range throttle.Every(ctx, 100*time.Millisecond) {
		if status := s.engine.Status(); status.Voting {
			horizon = min(horizon, status.Height)
		}
		if s.replica.Store.Intact() || s.replica.Store.Height() >= horizon {
			return s.replica.Store.MarkIntact()
		}
	}
	return ctx.Err()
}
