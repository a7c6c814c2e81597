// Package rejoin brings a node up to date, so that it can take part in the committee.
//
// A node cannot tell whether its disk is up to date, empty, an old copy, or missing its last
// writes. So every start is the same, and so is having fallen behind. The node replays what it
// has, asks 2f peers how far the committee has got, and fetches the rest from their archives (blocks.go).
//
// If that is far, it takes a snapshot (snapshot.go), and fetches the blocks before it once it votes (history.go).
// Before those blocks it fetches the postings that devices are likely to ask about (recent.go).
package rejoin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/consensus/mempool"
	"ferrowmere.coop/tallyline/internal/node/catchup"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/node/recovery"
	"ferrowmere.coop/tallyline/internal/node/replica"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/protocol"
)

const retryEvery = 100 * time.Millisecond

// maxPatience is the longest wait for the slowest peers' news. It suits the slowest path on which a link opens.
const maxPatience = 45 * time.Second

// A Rejoiner takes a node through those steps: Load, and then CatchUp before each session.
type Rejoiner struct {
	Home    *home.Home
	Replica *replica.Replica
	Members *membership.Membership
	Prober  *membership.Prober
	Peers   *catchup.Peers
	Log     *slog.Logger
	Waiting *rate.Sometimes // keeps a long wait from filling the log
	// Contradicted reports whether the archive holds another outcome at the same height.
	Contradicted func(protocol.Outcome) bool
	// Pledged reports whether the node has signed the handover of a recovery, past which its archive must not grow.
	Pledged func() bool
	// Rush reports whether devices are syncing in great numbers, so that the work on history should give way.
	Rush func() bool
	// EagerSnapshots is node.Parts.EagerSnapshots.
	EagerSnapshots bool

	transfer atomic.Pointer[Transfer]
	hurried  atomic.Pointer[time.Time] // when the node last voted, or got nearer to that
	// excerpting keeps old blocks off the line while recent postings are coming, unless the two are sideBySide.
	excerpting, sideBySide atomic.Bool

	early    *stream       // begun while the ledger was loading
	joined   bool          // it has caught up once, since it started
	began    place         // where the last session began
	patience time.Duration // how long it last waited for the slowest peers, to get on from there
}

// A place is where a session begins.
type place struct {
	epoch  uint32
	height uint64
}

// Topics lists what the node is likely to call its peers about next. Each step of rejoining waits for the one before,
// so on a slow network most of its time would go on dialling. Any node may need news at a handover.
func (r *Rejoiner) Topics(hasVoted bool) []peer.Topic {
	topics := []peer.Topic{catchup.TopicNews}
	if hasVoted || r.Members.Retired() {
		return topics
	}
	topics = append(topics, catchup.TopicHandovers, catchup.TopicSpan)
	if r.Members.Seated() {
		topics = append(topics, consensus.ReportTopic, mempool.FetchTopic)
	}
	if r.Replica.Store.Height() == 0 {
		topics = append(topics, catchup.TopicOffer, catchup.TopicPiece)
	}
	return topics
}

// awaitVerifier waits until the node can verify an epoch's blocks, for which peers must have told it of the handover.
// It fails, and so stops the node, if this build lacks the epoch's rules.
func (r *Rejoiner) awaitVerifier(ctx context.Context, epoch uint32) (protocol.Verifier, error) {
	for {
		verifier, err := r.Members.Roster().BlockVerifier(epoch)
		if protocol.CodeOf(err) != protocol.UnknownCommittee {
			return verifier, err
		}
		r.Waiting.Do(func() { r.Log.Info("waiting to replay blocks", "epoch", epoch, "reason", err) })
		if _, err := r.Prober.StandBy(ctx); err != nil {
			return verifier, err
		}
	}
}

// Load replays the node's own archive. A block that is damaged is fetched
// again, however long that takes: the blocks after it may be the last copies.
func (r *Rejoiner) Load(ctx context.Context) error {
	start := time.Now()
	if r.Members.Seated() { // so that a node which could not take part says so at once
		if _, err := r.Members.Verifier(r.Members.Roster().Epoch()); err != nil {
			return err
		}
	}
	defer r.fetchEarly(ctx)()
	if err := r.loadOrSkip(ctx); err != nil {
		return err
	}
	r.Log.Info("replayed the archive", "height", r.Replica.Tip().Height, "took", time.Since(start))
	return r.Members.Certify(r.Replica.Store.LatestCertificate())
}

// Reindex builds the index, if Load has left it behind. The node takes part meanwhile, and learns of handovers that way.
func (r *Rejoiner) Reindex(ctx context.Context) error {
	verifiers := protocol.Verifiers(func(epoch uint32) (protocol.Verifier, error) { return r.Members.Roster().BlockVerifier(epoch) })
	afterASecond := func(ctx context.Context) { r.giveWay(ctx, time.Second) }
	return r.Replica.Store.Reindex(ctx, store.Source{Charter: r.Members.Roster().Charter, Verifiers: verifiers.ForArchive(), Fetch: r.FetchBlocks, GiveWay: afterASecond})
}

func (r *Rejoiner) awaitBlocks(ctx context.Context, height uint64) ([][]byte, error) {
	for range throttle.Every(ctx, retryEvery) {
		blocks, err := r.FetchBlocks(ctx, height)
		if err == nil {
			return blocks, nil
		}
		r.Waiting.Do(func() { r.Log.Warn("cannot mend the archive yet", "height", height, "error", err) })
		if _, err := r.HearFromEnough(ctx); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// FetchBlocks fetches blocks that f+1 peers agree on, from a height on, to mend the archive.
func (r *Rejoiner) FetchBlocks(ctx context.Context, height uint64) ([][]byte, error) {
	return r.Peers.Blocks(ctx, r.Members.Roster().Committee(), height)
}

// HearFromEnough waits until 2f other nodes of the newest committee have answered. It fails if this build lacks its rules.
func (r *Rejoiner) HearFromEnough(ctx context.Context) (news catchup.News, err error) {
	defer time.AfterFunc(time.Second, func() { r.Log.Info("waiting to hear from enough of the committee") }).Stop()
	for err == nil && !news.Enough {
		if roster := r.Members.Roster(); roster.Outdated() { // This build may be unable to read any more news.
			_, err = roster.BlockVerifier(roster.Epoch())
		}
		if err = cmp.Or(err, r.archiveHandovers()); err == nil {
			news, err = r.Members.Hear(ctx, r.Members.Roster(), func(news catchup.News) bool { return news.Enough })
		}
	}
	return news, err
}

// CatchUp returns once the node can start a session in the newest committee, with
// the height below which it must not answer clients.
func (r *Rejoiner) CatchUp(ctx context.Context) (floor uint64, err error) {
	for range throttle.Every(ctx, retryEvery) {
		news, err := r.fetchNews(ctx)
		if err != nil {
			return 0, err
		}
		if r.Members.Roster().Epoch() > news.Roster.Epoch() || !r.Members.Seated() {
			continue
		}
		// If the peers have not served every certified block, the engine brings the rest, and the floor keeps clients waiting until then.
		floor = max(floor, news.Height())
		tip, epoch := r.Replica.Tip(), r.Members.Roster().Epoch()
		if tip.Epoch == epoch || tip.LastEpoch == epoch {
			if here := (place{epoch, tip.Height}); here != r.began {
				r.began, r.patience = here, 0
			}
			r.joined = true
			return max(floor, tip.Height), nil
		}
	}
	return 0, ctx.Err()
}

// fetchNews learns how far the committee has got, and fetches up to there. A node with no
// seat does that only when it is probed, and otherwise just passes on handovers.
func (r *Rejoiner) fetchNews(ctx context.Context) (news catchup.News, err error) {
	for probed := false; !probed; {
		if err := r.archiveHandovers(); err != nil {
			return news, err
		} else if r.Members.Seated() {
			break
		}
		if r.Members.Retired() {
			r.Waiting.Do(func() { r.Log.Info("this node has left the committee, and only passes on handovers") })
		} else {
			r.Waiting.Do(func() { r.Log.Info("waiting for the stewards to add this node to the committee") })
		}
		if probed, err = r.Prober.StandBy(ctx); err != nil {
			return news, err
		}
	}
	if news, err = r.HearFromEnough(ctx); err == nil && !r.joined {
		err = r.Reconsider(ctx) // Once it has a handover's block, it is too late.
	}
	if err == nil {
		news, err = r.hearFromSlowest(ctx, news)
	}
	if err == nil {
		err = r.FetchUpTo(ctx, news)
	}
	r.Prober.SetCaughtUp(err == nil)
	return news, err
}

// hearFromSlowest waits for better news if the next session would begin where the last one did, and so end as it did.
// One honest peer can end a session by having moved on, and liars can see to it that the first 2f answers are others'.
// That peer may since have failed, so the wait has a limit, which doubles for as long as the node gets no further.
func (r *Rejoiner) hearFromSlowest(ctx context.Context, news catchup.News) (catchup.News, error) {
	height := r.Replica.Height()
	if !r.joined || r.began != (place{news.Roster.Epoch(), height}) || news.Height() > height {
		return news, nil
	}
	r.patience = min(max(2*r.patience, retryEvery), maxPatience)
	patiently, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	later, err := r.Members.Hear(patiently, news.Roster, func(news catchup.News) bool { return news.Height() > height })
	if errors.Is(err, context.DeadlineExceeded) {
		err = ctx.Err()
	}
	if later.Height() > height && later.Roster.Epoch() == news.Roster.Epoch() { // After a handover, CatchUp asks the new committee.
		news.Certificate = later.Certificate
	}
	return news, err
}

// Reconsider has the node start over if it has been shown a handover that its peers gave up.
func (r *Rejoiner) Reconsider(ctx context.Context) error {
	if changed, err := r.Members.Reconsider(ctx); err != nil || !changed {
		return err
	}
	return fmt.Errorf("%w: it was shown a handover that was lost, and its peers follow another", recovery.ErrStartOver)
}

// Replay adds certified blocks to the replica.
func (r *Rejoiner) Replay(ctx context.Context, span *catchup.Span) error {
	if err := r.Replica.Replay(ctx, protocol.Verifiers(r.Members.Roster().BlockVerifier).ForArchive(), span); err != nil {
		return err
	}
	return r.Members.Certify(span.Certificate)
}

// archiveHandovers keeps the certificate of each handover whose block the node has. An audit
// needs them all, and a peer may have served a span that runs past one.
func (r *Rejoiner) archiveHandovers() (err error) {
	for _, handover := range r.Members.Roster().HandoversSince(0) {
		if handover.Outcome.Height > r.Replica.Certified() {
			err = r.Members.Certify(&handover.Certificate)
		} else if r.Contradicted(handover.Outcome) {
			err = fmt.Errorf("the handover in block %d contradicts this node's archive. If the other nodes are at work, empty this one. "+
				"If not, %w", handover.Outcome.Height, recovery.ErrHandoverLost)
		} else {
			err = r.Replica.Store.Certify(&handover.Certificate, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
