package catchup

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"reflect"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// leastSaving is how many bytes a snapshot must save, since it costs the node its index for a while. It is twenty seconds of the narrowest line.
const leastSaving = 128 << 20

// ServeSnapshots has the server sign and give its checkpoints too. Only tests are eager, which offers them however little they save.
func (s *Server) ServeSnapshots(key ed25519.PrivateKey, eager bool) {
	vouch := func(ctx context.Context, wanted func(*protocol.Manifest) bool, heights ...uint64) (reply [][]byte) {
		for _, height := range heights {
			if m, err := s.store.Manifest(ctx, s.roster().Ledger, height); err == nil && wanted(m) {
				if snapshot := m.Vouch(s.roster(), key); snapshot != nil {
					reply = append(reply, snapshot.Encode())
				}
			}
		}
		return reply
	}
	s.serveTo(s.mesh, s.isReader, TopicManifest, 1, func(ctx context.Context, args []uint64) ([][]byte, error) {
		return vouch(ctx, func(*protocol.Manifest) bool { return true }, args[0]), nil
	})
	s.serveTo(s.mesh, s.isReader, TopicOffer, 1, func(ctx context.Context, args []uint64) ([][]byte, error) {
		heights, err := s.store.Checkpoints()
		// A node skips blocks only if f+1 peers have them all. Operators who empty one node after another, as soon as
		// the last votes, could otherwise leave nobody with the history.
		if err != nil || s.store.Lacking() > 0 {
			return nil, err
		}
		saves := func(height uint64, size int64) bool {
			return height > args[0] && (eager || s.store.Exceeds(args[0], height, size+leastSaving))
		}
		heights = slices.DeleteFunc(heights, func(height uint64) bool { return !saves(height, 0) })
		return vouch(ctx, func(m *protocol.Manifest) bool { return saves(m.Outcome.Height, m.Size) }, heights...), nil
	})
	s.serveTo(s.mesh, s.isReader, TopicPiece, 2, func(ctx context.Context, args []uint64) ([][]byte, error) {
		m, err := s.store.Manifest(ctx, s.roster().Ledger, args[0])
		if err != nil || args[1] >= uint64(len(m.Pieces)) {
			return nil, cmp.Or(err, errMalformed)
		}
		id := m.Hash(s.roster().Ledger)
		piece, err := s.store.Piece(m, int(args[1]), protocol.PublicKey(callerOf(ctx)))
		return [][]byte{id[:], piece}, err
	})
}

// maxOffers is more checkpoints than a node has, with one on loan to each peer.
const maxOffers = 2 * protocol.MaxNodes

// A poll gathers the newest committee's votes on manifests.
type poll struct {
	roster    *protocol.Roster
	snapshots []*protocol.Snapshot
}

// add counts one node's vote. It fails if no honest node could have sent that.
func (t *poll) add(from peer.ID, vote *protocol.Snapshot) error {
	if vote.Epoch != t.roster.Epoch() {
		return nil
	} else if len(vote.Votes) != 1 || vote.Votes[0].Node != t.roster.Committee().Index(protocol.PublicKey(from)) {
		return errMalformed
	} else if err := t.roster.VerifySnapshotVotes(vote); err != nil {
		return err
	}
	i := slices.IndexFunc(t.snapshots, func(s *protocol.Snapshot) bool { return reflect.DeepEqual(s.Manifest, vote.Manifest) })
	if i < 0 {
		t.snapshots = append(t.snapshots, vote)
	} else if at, known := slices.BinarySearchFunc(t.snapshots[i].Votes, vote.Votes[0], func(a, b protocol.Vote) int { return a.Node - b.Node }); !known {
		t.snapshots[i].Votes = slices.Insert(t.snapshots[i].Votes, at, vote.Votes[0])
	}
	return nil
}

func (t *poll) hear(from peer.ID, reply [][]byte) error {
	for _, raw := range reply[max(len(reply)-maxOffers, 0):] {
		vote, err := protocol.DecodeSnapshot(raw)
		if err == nil {
			err = t.add(from, vote)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// best returns the snapshot at a preferred height or else the highest, of those that are certified and that this build can read, or nil.
// Before an accepted loss there may be two histories, and an honest node may not have found out yet that it has the wrong one.
func (t *poll) best(preferred uint64) (best *protocol.Snapshot) {
	for _, s := range t.snapshots {
		if s.Format != ledger.CheckpointVersion || t.roster.LossAcceptedSince(s.Outcome.Epoch) || t.roster.VerifySnapshot(s) != nil {
			continue
		} else if s.Outcome.Height == preferred {
			return s
		} else if best == nil || s.Outcome.Height > best.Outcome.Height {
			best = s
		}
	}
	return best
}

// mayImprove reports whether a node has offered a higher snapshot than the best.
func (t *poll) mayImprove() bool {
	best := t.best(0)
	return slices.ContainsFunc(t.snapshots, func(s *protocol.Snapshot) bool { return best == nil || s.Outcome.Height > best.Outcome.Height })
}

// Offer returns a snapshot that f+1 nodes think worth its while for a node at a height, or nil. It prefers one that has been begun.
// Nodes often start together. So if an offer lacks votes, it goes on asking for a while, until every peer has answered.
func (p *Peers) Offer(ctx context.Context, roster *protocol.Roster, height, begun uint64) *protocol.Snapshot {
	votes, began := &poll{roster: roster}, time.Now()
	for {
		heard := p.askForOffers(ctx, votes, height)
		best := votes.best(begun)
		mayCome := best == nil && votes.mayImprove() && heard < len(p.mesh.Peers())
		if !mayCome || time.Since(began) >= callTimeout || throttle.Sleep(ctx, shortestPause) != nil {
			return best
		}
	}
}

// askForOffers adds each peer's offers to a poll, and returns how many have answered.
func (p *Peers) askForOffers(ctx context.Context, votes *poll, height uint64) (heard int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	enough, last := 2*votes.roster.Committee().F(), time.AfterFunc(fetchTimeout, cancel)
	defer last.Stop()
	for from, reply := range p.askAll(ctx, &p.offerExtensions, TopicOffer, height) {
		if err := votes.hear(from, reply); err != nil {
			p.blame(from, err)
		}
		// Liars may answer first, with nothing or with an older one. So the rest get a moment more, or their full time if a newer one lacks votes.
		if heard++; heard >= enough && !votes.mayImprove() {
			last.Reset(hedgeAfter)
		} else {
			last.Stop()
		}
	}
	if heard >= enough { // Silent liars must not lengthen the next wait.
		p.offerExtensions.Store(0)
	}
	return heard
}

// Countersign adds the votes of f peers to this node's on its own checkpoint, and reports whether it got that many.
func (p *Peers) Countersign(ctx context.Context, roster *protocol.Roster, own *protocol.Snapshot) bool {
	votes := poll{roster, []*protocol.Snapshot{own}}
	for from, reply := range p.askAll(ctx, &p.manifestExtensions, TopicManifest, own.Outcome.Height) {
		if err := votes.hear(from, reply); err != nil {
			p.blame(from, err)
		} else if len(own.Votes) > roster.Committee().F() {
			break
		}
	}
	return roster.VerifySnapshot(own) == nil
}
