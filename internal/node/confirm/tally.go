// Package confirm turns the outcomes that nodes arrive at into certificates:
// each node signs one outcome a height, and 2f+1 matching signatures certify it.
//
// Nothing is decided here. Consensus has already agreed on the blocks, and honest
// nodes compute the same outcome from it, so one round of votes is enough, and a
// vote needs no record on disk: after any crash the node would sign the same.
// The votes exist so that a device can check a result without the engine.
package confirm

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// maxDistance is how far from its own height a tally keeps votes, either way. It
// bounds what a liar can make a node hold.
const maxDistance = 512

// maxForgeries is how many false certificates of one height a peer may have checked. It bounds what a flood costs.
const maxForgeries = 8

// A DivergedError means that 2f+1 nodes signed another outcome than this node
// computed. Its state is wrong, and it must not go on.
type DivergedError struct {
	Height uint64
}

func (e *DivergedError) Error() string {
	return fmt.Sprintf("at height %d the committee certified another outcome than this node computed; "+
		"keep its data folder for study, and start it with an empty one", e.Height)
}

// A tally counts the votes of one epoch. It does no I/O.
//
// A vote travels as a certificate with one signature. Signatures are checked
// only once enough agree to make a certificate, so the f slowest cost nothing.
type tally struct {
	roster *protocol.Roster // whose newest committee is voting
	key    ed25519.PrivateKey
	self   int

	height uint64 // of this node's last vote
	rounds map[uint64]*round
	lies   func(node int) // told who sent each vote or certificate that is found false
}

// A round is the voting at one height.
type round struct {
	own         *protocol.Certificate // this node's vote, once it is cast
	ballots     map[int]*ballot       // the first vote from each node
	certificate *protocol.Certificate
	forgeries   [protocol.MaxNodes]uint8 // how many false certificates each node has sent
	overdue     uint                     // how many calls of unanswered have found it without one
}

type ballot struct {
	outcome   protocol.Outcome
	signature protocol.Signature
	checked   bool
	forged    bool
}

func newTally(roster *protocol.Roster, key ed25519.PrivateKey, height uint64, lies func(node int)) *tally {
	self := roster.Committee().Index(protocol.PublicKeyOf(key))
	return &tally{roster: roster, key: key, self: self, height: height, rounds: map[uint64]*round{}, lies: lies}
}

// cast signs this node's outcome, and returns the vote to send. The certificate
// is nil unless this vote completes one.
func (t *tally) cast(outcome protocol.Outcome) (vote, certificate *protocol.Certificate, err error) {
	for ; t.height < outcome.Height; t.height++ {
		delete(t.rounds, t.height-maxDistance)
	}
	r := t.round(outcome.Height)
	if r == nil || r.own != nil {
		return nil, nil, fmt.Errorf("bug: a second outcome for height %d", outcome.Height)
	}
	signature := outcome.Sign(t.roster.EpochID(outcome.Epoch), t.key)
	r.own = &protocol.Certificate{Outcome: outcome, Votes: []protocol.Vote{{Node: t.self, Signature: signature}}}
	r.ballots[t.self] = &ballot{outcome: outcome, signature: signature, checked: true}
	certificate, err = t.count(r)
	return r.own, certificate, err
}

// receive takes a vote or a whole certificate from the node at a place in the
// committee. It returns a certificate the first time that it has one for a
// height at which this node has voted.
func (t *tally) receive(from int, message *protocol.Certificate) (*protocol.Certificate, error) {
	if message.Outcome.Epoch != t.roster.Epoch() {
		return nil, nil
	}
	r := t.round(message.Outcome.Height)
	switch {
	case r == nil || r.certificate != nil:
		return nil, nil
	case len(message.Votes) != 1:
		return t.adopt(r, from, message)
	case r.ballots[from] != nil || from == t.self:
		return nil, nil
	}
	r.ballots[from] = &ballot{outcome: message.Outcome, signature: message.Votes[0].Signature}
	return t.count(r)
}

// round returns the round at a height, or nil if that is beyond maxDistance.
func (t *tally) round(height uint64) *round {
	if height > t.height+maxDistance || height+maxDistance < t.height {
		return nil
	}
	if t.rounds[height] == nil {
		t.rounds[height] = &round{ballots: map[int]*ballot{}}
	}
	return t.rounds[height]
}

// adopt takes a certificate that another node has put together.
func (t *tally) adopt(r *round, from int, certificate *protocol.Certificate) (*protocol.Certificate, error) {
	if r.own == nil || r.forgeries[from] >= maxForgeries {
		return nil, nil
	}
	if t.roster.VerifyCertificate(certificate) != nil {
		r.forgeries[from]++
		t.lies(from)
		return nil, nil
	}
	return t.close(r, certificate)
}

// count looks for 2f+1 good votes for one outcome, this node's or not.
func (t *tally) count(r *round) (*protocol.Certificate, error) {
	if r.own == nil {
		return nil, nil
	}
	quorum := t.roster.Committee().Quorum()
	voters := map[protocol.Outcome][]int{}
	for _, node := range slices.Sorted(maps.Keys(r.ballots)) {
		if b := r.ballots[node]; !b.forged {
			voters[b.outcome] = append(voters[b.outcome], node)
		}
	}
	for outcome, nodes := range voters {
		if len(nodes) < quorum {
			continue
		}
		if votes := t.goodVotes(r, nodes, quorum); len(votes) == quorum {
			return t.close(r, &protocol.Certificate{Outcome: outcome, Votes: votes})
		}
	}
	return nil, nil
}

// goodVotes checks the ballots of nodes until it has found enough.
func (t *tally) goodVotes(r *round, nodes []int, enough int) (votes []protocol.Vote) {
	for _, node := range nodes {
		b := r.ballots[node]
		if !b.checked {
			b.checked = true
			b.forged = !b.outcome.SignedBy(t.roster.EpochID(b.outcome.Epoch), t.roster.Committee().Nodes[node].Key, b.signature)
		}
		if b.forged {
			t.lies(node)
		} else if votes = append(votes, protocol.Vote{Node: node, Signature: b.signature}); len(votes) == enough {
			break
		}
	}
	return votes
}

func (t *tally) close(r *round, certificate *protocol.Certificate) (*protocol.Certificate, error) {
	if certificate.Outcome != r.own.Outcome {
		return nil, &DivergedError{Height: certificate.Outcome.Height}
	}
	for node, b := range r.ballots {
		if !b.forged && b.outcome != certificate.Outcome {
			t.lies(node)
		}
	}
	r.certificate, r.ballots = certificate, nil
	return certificate, nil
}

// best returns the most that this node can show for a height: the certificate,
// its own vote, or nil.
func (t *tally) best(height uint64) *protocol.Certificate {
	switch r := t.rounds[height]; {
	case r == nil:
		return nil
	case r.certificate != nil:
		return r.certificate
	default:
		return r.own
	}
}

// unanswered returns this node's newest votes, up to a height, that have not become certificates. The longer a vote
// has waited, the less often it is returned, except for the newest. Otherwise reminders would fill a slow link just
// when a lagging node needs it to catch up.
func (t *tally) unanswered(upTo uint64, limit int) (votes []*protocol.Certificate) {
	const longestGap = 16
	newest := true
	for height := upTo; height > 0 && height+maxDistance >= t.height && len(votes) < limit; height-- {
		if r := t.rounds[height]; r != nil && r.own != nil && r.certificate == nil {
			if r.overdue++; newest || bits.OnesCount(r.overdue) == 1 || r.overdue%longestGap == 0 {
				votes = append(votes, r.own)
			}
			newest = false
		}
	}
	return votes
}
