package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// Rival orders can both be carried, but devices can follow only one handover. So an endorsement is not yet a vote on
// the handover. A node signs that only once the motion is carried, if it has endorsed none that ranks higher, and from
// then on endorses no other way to end the epoch. If a handover is complete, any 2f+1 endorsers of a higher order
// therefore include an honest node that insists on it.

// TopicStance carries a frozen node's stance, again and again.
const TopicStance peer.Topic = "frozen/stance"

// A stance is all that a node has to tell its peers. Any of its parts may be nil.
type stance struct {
	endorsed *protocol.Motion      // with its own endorsement alone
	carried  *protocol.Motion      // of the highest rank that it knows
	vote     *protocol.Certificate // its own, on a handover

	encoded []byte
}

func (t *stance) walk(c *codec.Codec) {
	codec.Optional(c, &t.endorsed, (*protocol.Motion).Walk)
	codec.Optional(c, &t.carried, (*protocol.Motion).Walk)
	var vote []byte
	if t.vote != nil {
		vote = t.vote.Encode()
	}
	if c.Bytes(&vote, protocol.MaxCommandBytes); c.Reading() && len(vote) > 0 {
		var err error
		t.vote, err = protocol.DecodeCertificate(vote)
		c.Require(err == nil && len(t.vote.Votes) == 1, "that is not a vote")
	}
}

// VoteIn returns the vote on a handover that a message on TopicStance carries, or nil.
func VoteIn(message []byte) *protocol.Certificate {
	var t stance
	if codec.Decode(message, t.walk) != nil {
		return nil
	}
	return t.vote
}

// hear keeps a peer's stance, if all that it says is signed as it should be.
func (s *sitting) hear(from peer.ID, message []byte) {
	committee, key := s.roster.Committee(), protocol.PublicKey(from)
	place, t := committee.Index(key), stance{encoded: message}
	if place < 0 || bytes.Equal(s.stances()[place].encoded, message) || codec.Decode(message, t.walk) != nil {
		return
	}
	if m := t.endorsed; m != nil && (len(m.Endorsements) != 1 || m.Endorsements[0].Key != key || s.checkOrder(&m.Order) != nil || s.roster.VerifyMotion(m) != nil) ||
		t.carried != nil && (s.roster.VerifyMotion(t.carried) != nil || !t.carried.Carried(committee)) ||
		t.vote != nil && (t.vote.Votes[0].Node != place || !t.vote.Outcome.SignedBy(s.roster.EpochID(committee.Epoch), key, t.vote.Votes[0].Signature)) {
		return
	}
	s.note(place, t)
}

// note takes in a node's stance, and any motion that it carries.
func (s *sitting) note(place int, t stance) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard[place], s.carried = t, higher(s.carried, t.carried)
	if t.endorsed == nil {
		return
	}
	joint, id := &protocol.Motion{Order: t.endorsed.Order, Handover: t.endorsed.Handover}, t.endorsed.ID()
	for _, other := range s.heard {
		if other.endorsed != nil && other.endorsed.ID() == id {
			joint.Endorsements = append(joint.Endorsements, other.endorsed.Endorsements...)
		}
	}
	if joint.Carried(s.roster.Committee()) {
		s.carried = higher(s.carried, joint)
	}
}

func (s *sitting) stances() []stance {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.heard)
}

// agree endorses, signs and tells the peers, until the epoch is over or the node is thawed. It alone changes the pledge.
func (s *sitting) agree(ctx context.Context) error {
	s.host.Mesh.Handle(TopicStance, func(from peer.ID, message []byte) {
		s.hear(from, message)
		throttle.Sleep(ctx, retryEvery/4)
	})
	defer s.host.Mesh.Accept(TopicStance, nil)
	ticker := time.NewTicker(retryEvery)
	defer ticker.Stop()
	for s.Frozen() && s.host.Roster().Epoch() == s.roster.Epoch() {
		var err error
		select {
		case given := <-s.orders:
			err = s.consider(given.order)
			given.verdict <- err
		case <-ticker.C:
			err = s.step()
		case <-ctx.Done():
			err = ctx.Err()
		}
		if isFailure(err) {
			return err
		}
	}
	return errSittingOver
}

// isFailure tells the node's own trouble from its refusal of an order.
func isFailure(err error) bool {
	_, refusal := errors.AsType[*protocol.Error](err)
	return err != nil && !refusal
}

// step does whatever the peers' stances now allow.
func (s *sitting) step() error {
	for _, t := range s.stances() { // The stewards' machine may not reach every node.
		if t.endorsed == nil || time.Since(s.refused[t.endorsed.Order.ID(s.roster.Ledger)]) < time.Second {
			continue
		}
		if err := s.consider(&t.endorsed.Order); isFailure(err) {
			return err
		} else if err != nil {
			s.refused[t.endorsed.Order.ID(s.roster.Ledger)] = time.Now()
		}
	}
	_, carried := s.bases()
	if err := s.sign(carried); err != nil {
		return err
	}
	committee, p := s.roster.Committee(), s.pledgeFor(s.roster.Epoch())
	place, own := committee.Index(s.host.Home.PublicKey()), stance{endorsed: p.endorsed, carried: carried}
	if p.signed != nil {
		outcome := p.signed.Handover.Outcome
		own.vote = &protocol.Certificate{Outcome: outcome, Votes: []protocol.Vote{{Node: place, Signature: outcome.Sign(s.roster.EpochID(committee.Epoch), s.host.Home.Key)}}}
	}
	if s.note(place, own); own.endorsed != nil || own.carried != nil {
		message := codec.Append(nil, own.walk)
		for _, node := range slices.Delete(slices.Clone(committee.Nodes), place, place+1) {
			s.host.Mesh.Send(peer.ID(node.Key), TopicStance, message)
		}
	}
	return s.count(carried)
}

// sign pledges the node's vote to a carried motion's handover, if it may. A node that has lost its disk may have
// signed another, so it needs an order that has named it since.
func (s *sitting) sign(m *protocol.Motion) error {
	p := s.pledgeFor(s.roster.Epoch())
	if m == nil || higher(p.signed, m) == p.signed || higher(m, p.endorsed) != m || s.host.Tip().Certified >= m.Handover.Outcome.Height ||
		!s.Intact() && !slices.Contains(p.named, m.Order.ID(s.roster.Ledger).ShortHash()) {
		return nil
	}
	// Honest endorsers have its blocks. The more nodes that do, the better.
	if base := m.Order.Action.Plan.Base; !s.holds(m.Base(s.roster.Ledger)) && (base == s.own || s.hasTail(base)) {
		if _, err := s.keepHistory(&m.Order); err != nil {
			return err
		}
	}
	p.signed = m
	if err := s.savePledge(p); err != nil {
		return err
	}
	s.host.Log.Info("signing the handover of a recovery", "height", m.Handover.Outcome.Height)
	return nil
}

// count follows a carried motion's handover once 2f+1 nodes have signed it.
func (s *sitting) count(m *protocol.Motion) error {
	if m == nil {
		return nil
	}
	handover := m.Handover
	handover.Votes = nil
	for _, t := range s.stances() {
		if t.vote != nil && t.vote.Outcome == handover.Outcome {
			handover.Votes = append(handover.Votes, t.vote.Votes...)
		}
	}
	quorum := s.roster.Committee().Quorum()
	if len(handover.Votes) < quorum {
		return nil
	}
	handover.Votes = handover.Votes[:quorum]
	return cmp.Or(s.host.Follow(handover), errSittingOver)
}
