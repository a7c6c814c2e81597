package client

import (
	"errors"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A reply is what came of one call to one node.
type reply[T any] struct {
	call   *call
	node   int
	answer T
	digest string
	err    error
}

// refusal returns the node's refusal, or nil if it answered or was not reached.
func (r *reply[T]) refusal() *protocol.Error {
	refusal, _ := errors.AsType[*protocol.Error](r.err)
	return refusal
}

// counts reports whether the reply is the node's word on the question, and not
// only a sign that it cannot answer now.
func (r *reply[T]) counts() bool {
	refusal := r.refusal()
	return r.err == nil || refusal != nil && !slices.Contains([]protocol.Code{protocol.Busy, protocol.Unavailable, protocol.NotCleared}, refusal.Code)
}

func (r *reply[T]) agrees(other *reply[T]) bool {
	return other != nil && other.counts() && r.digest == other.digest &&
		(r.err == nil) == (other.err == nil) && protocol.CodeOf(r.err) == protocol.CodeOf(other.err)
}

// A poll holds each node's last reply, and says when they are to be believed.
//
// An answer without a proof is believed from f+1 nodes, since one of them is
// honest. So is a refusal of a message that is malformed or forged. Any other refusal takes
// 2f+1: up to f honest nodes may not have reached the enrolment or order that
// makes it untrue, and f liars would gladly agree with them.
type poll[T any] struct {
	committee *protocol.Committee
	replies   []*reply[T]
	enough    int // agreeing answers that are believed
	plenty    int // agreeing answers that are believed at once
}

func newPoll[T any](committee *protocol.Committee, proven, thorough bool) poll[T] {
	p := poll[T]{committee: committee, replies: make([]*reply[T], len(committee.Nodes)), enough: committee.F() + 1}
	if proven {
		p.enough = 1
	}
	if p.plenty = p.enough; thorough {
		p.plenty = committee.Quorum()
	}
	return p
}

func (p *poll[T]) add(r reply[T]) { p.replies[r.node] = &r }

// support counts the nodes that agree with r, and those that also use its words.
func (p *poll[T]) support(r *reply[T]) (agree, verbatim int) {
	if r == nil || !r.counts() {
		return 0, 0
	}
	for _, other := range p.replies {
		if r.agrees(other) {
			agree++
			if r.err == nil || r.err.Error() == other.err.Error() {
				verbatim++
			}
		}
	}
	return agree, verbatim
}

// missing returns how many more answers it would take to be sure: at least one.
func (p *poll[T]) missing() int {
	most := 0
	for _, r := range p.replies {
		if r != nil && r.err == nil {
			agree, _ := p.support(r)
			most = max(most, agree)
		}
	}
	return max(1, p.plenty-most)
}

// exhausted reports whether every node has answered or failed, and none for being busy.
func (p *poll[T]) exhausted() bool {
	_, busy, _ := p.failures(nil)
	return busy == 0 && !slices.Contains(p.replies, nil)
}

// verdict returns the reply to believe, if there is one yet.
func (p *poll[T]) verdict(impatient bool) (best reply[T], ok bool) {
	mostVerbatim := 0
	for _, r := range p.replies {
		agree, verbatim := p.support(r)
		switch {
		case agree == 0:
		case r.err == nil && (agree >= p.plenty || impatient && agree >= p.enough):
			return *r, true
		case r.err != nil && agree >= p.refusers(r.refusal().Code) && verbatim > mostVerbatim:
			best, mostVerbatim = *r, verbatim
		}
	}
	if mostVerbatim > 0 && mostVerbatim <= p.committee.F() {
		best.err = protocol.CodeOf(best.err).Err() // drop the wording, which could be a Byzantine node's
	}
	return best, mostVerbatim > 0
}

// refusers returns how many nodes it takes to make a refusal true.
func (p *poll[T]) refusers(code protocol.Code) int {
	if takesQuorum(code) {
		return p.committee.Quorum()
	}
	return p.committee.F() + 1
}

// takesQuorum reports whether a refusal is one that an honest node may make only because it is behind.
func takesQuorum(code protocol.Code) bool {
	switch code {
	case protocol.Malformed, protocol.TooLarge, protocol.NewerVersion, protocol.WrongLedger,
		protocol.BadSignature, protocol.BadAmount, protocol.BadProof, protocol.StaleHeight, protocol.NothingNew:
		return false
	}
	return true
}

// failures counts the nodes that were not reached, those that are busy, and those with
// another refusal. It leaves out the calls that ended because of cause.
func (p *poll[T]) failures(cause error) (down, busy, other int) {
	for _, r := range p.replies {
		switch {
		case r == nil || r.err == nil || errors.Is(r.err, cause):
		case r.refusal() == nil:
			down++
		case r.refusal().Code == protocol.Busy:
			busy++
		default:
			other++
		}
	}
	return down, busy, other
}

// undecided explains why time ran out. It is always Unavailable, so that no single node's refusal is taken for the committee's.
func (p *poll[T]) undecided(cause error, trouble Trouble) error {
	down, busy, _ := p.failures(cause)
	n, why := len(p.replies), "the committee did not answer in time"
	switch {
	case trouble == SlowLine:
		why = "this device's connection is too slow, or keeps dropping"
	case down == n:
		why = "no node of the committee can be reached (if that lasts while you have signal, they may have moved: ask a steward for the handovers)"
	case down > p.committee.F():
		why = fmt.Sprintf("%d of the committee's %d nodes cannot be reached, and it needs %d to confirm anything", down, n, p.committee.Quorum())
	case busy > p.committee.F():
		why = "the committee is too busy"
	case trouble != NotAnswering:
		why = "no answer came in time, perhaps because the signal is weak"
	}
	err := undecidedError{refusal: protocol.Errorf(protocol.Unavailable, "%s; nothing is lost, so try again later", why), cause: cause}
	if r := p.commonest(protocol.NotCleared); r != nil {
		err.uncleared = protocol.Errorf(protocol.NotCleared, "%s reports: %.4000s", p.committee.Nodes[r.node].Name, r.err)
	}
	return err
}

// commonest returns a refusal with some code in the words that most nodes use, or nil. It may be a liar's.
func (p *poll[T]) commonest(code protocol.Code) (best *reply[T]) {
	users := map[string]int{}
	for _, r := range p.replies {
		if r != nil && protocol.CodeOf(r.err) == code {
			if users[r.err.Error()]++; best == nil || users[r.err.Error()] > users[best.err.Error()] {
				best = r
			}
		}
	}
	return best
}

// An undecidedError has its refusal's message, and wraps both that and its context's error.
type undecidedError struct {
	refusal, cause error
	// uncleared is one node's reason why a change of committee is not cleared. It may be false, so only the steward who asked sees it.
	uncleared error
}

func (e undecidedError) Error() string   { return e.refusal.Error() }
func (e undecidedError) Unwrap() []error { return []error{e.refusal, e.cause} }
