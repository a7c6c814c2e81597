package pipeline

import (
	"context"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/peer"
	"ferrowmere.coop/tallyline/internal/tempo"
	"ferrowmere.coop/tallyline/protocol"
)

// This file is the life of a sync, or of any other command, from top to bottom:
//
//	admit -> sequence -> verify -> apply -> save -> confirm -> answer
//
// Submit admits a command and hands it to consensus, on the caller's goroutine.
// Session.run, in session.go, gives verify, apply, save and confirm (the voter) a
// goroutine each, with bounded queues between them, so one block is verified while
// the last is applied and the one before is fsynced and voted on. A stage that falls
// behind fills its queue, which in the end slows the node's voting in the engine.
// The answer stage is Session.confirmed, which wakes the caller.

// Submit has a command sequenced and applied, and returns the confirmation of its result.
func (p *Pipeline) Submit(ctx context.Context, raw []byte) (confirmation []byte, err error) {
	defer func() { p.Metrics.CountRequest("submit", err) }()
	// Evidence is a certificate that a device shows to prove that the committee was rolled back.
	if evidence := protocol.DecodeEvidence(p.Members.Roster().Ledger, raw); evidence != nil {
		return nil, p.weigh(ctx, evidence)
	}
	s, err := p.Serving()
	if err != nil {
		return nil, err
	}
	if err := s.QuorumInReach(); err != nil {
		return nil, err
	}
	request, err := s.Confirm(ctx, raw)
	if err != nil {
		return nil, s.Refusal(err)
	}
	if _, err := s.accuse(ctx, request.Command); err != nil {
		return nil, err
	}
	if request.ByDevice {
		api.Synced(ctx, request.Command.Device)
	}
	return request.Confirmation, nil
}

// Confirm admits a command, and returns its request once that has been answered.
func (s *Session) Confirm(ctx context.Context, raw []byte) (*admission.Request, error) {
	request, isNew, err := s.admitter.Admit(ctx, raw, nil)
	if err != nil {
		return nil, err
	}
	return request, s.await(ctx, request, isNew)
}

// await sequences a request if it is new, and waits for its confirmation.
func (s *Session) await(ctx context.Context, request *admission.Request, isNew bool) error {
	if isNew {
		s.sequence(request)
	}
	began := time.Now()
	left := func() time.Duration { return s.tempo.Limits().Submit - time.Since(began) } // The limit may grow meanwhile.
	for left() > 0 {
		select {
		case <-request.Done:
			return request.Err
		case <-time.After(left()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return admission.ErrNotConfirmed
}

// sequence hands an admitted command to consensus, which gives it a place in a block.
func (s *Session) sequence(request *admission.Request) {
	s.metrics.Admit.Since(request.Arrived)
	if err := s.engine.Submit(request.Command.Raw); errors.Is(err, consensus.ErrBusy) {
		s.pending.Refuse(request, admission.ErrBusy)
	} else if err != nil {
		s.pending.Refuse(request, err)
	}
}

// A verifiedBlock is a block whose signatures and hash chains have been checked.
type verifiedBlock struct {
	height   uint64
	time     protocol.Time
	commands []*protocol.Verified // nil where a Byzantine node put in something invalid
	decided  time.Time
}

// verify checks a block's commands, all at once. Those admitted here were
// checked then, so no node checks a command twice.
func (s *Session) verify(block consensus.Block) verifiedBlock {
	decided := time.Now()
	commands := make([]*protocol.Verified, len(block.Commands))
	var unchecked [][]byte
	for i, raw := range block.Commands {
		if commands[i] = s.pending.Verified(raw); commands[i] == nil {
			unchecked = append(unchecked, raw)
		}
	}
	verifier := s.verifier
	if s.credulous {
		verifier = verifier.ForArchive()
	}
	checked := inBatches(unchecked, verifier.VerifyAll)
	for i := range commands {
		if commands[i] == nil {
			commands[i], checked = checked[0], checked[1:]
		}
		if evidence := protocol.DecodeEvidence(s.roster.Ledger, block.Commands[i]); evidence != nil {
			s.recovery.JudgeSequenced(s.roster, evidence, block.Height)
		} else if commands[i] == nil {
			s.lies.Reporter("command")(block.Senders[i])
		} else if !commands[i].Order.Passes(s.roster.Committee(), protocol.TimeOf(block.Time)) {
			commands[i] = nil
		}
	}
	s.metrics.Verify.Since(decided)
	return verifiedBlock{block.Height, protocol.TimeOf(block.Time), commands, decided}
}

// inspect reports a peer that has sent out a sync which verify would drop. Other commands may cost far more to check.
// It goes by the newest rules, since the peer may be past a handover that this node has yet to follow.
func (s *Session) inspect(sender peer.ID, raw []byte) {
	verifier := s.verifier
	if verifier.Rules = protocol.NewestRules; !protocol.IsSync(raw) && !protocol.IsRelay(raw) || s.credulous {
		return
	} else if _, err := verifier.Verify(raw); err != nil {
		s.lies.Reporter("command")(sender)
	}
}

// apply runs blocks through the ledger. After a handover it drops the rest: the
// old committee's engine goes on only so that slower nodes get that far.
func (s *Session) apply(ctx context.Context, blocks <-chan verifiedBlock, unsaved chan<- protocol.Outcome) error {
	for block := range receive(ctx, blocks) {
		if s.replica.Tip().Epoch > s.roster.Epoch() {
			continue
		}
		start := time.Now()
		applied, err := s.replica.Apply(block.height, block.time, block.commands)
		if err != nil {
			return err
		}
		s.pending.Match(applied, block.decided)
		s.replica.Look(s.notePause)
		s.metrics.Apply.Since(start)
		s.metrics.CountBlock(applied)
		send(ctx, unsaved, applied.Outcome)
	}
	return ctx.Err()
}

func (s *Session) notePause(l *ledger.Ledger) { s.pause.Store(int64(l.Pause(s.idleGrace))) }

// awaitCertificates holds a block back while it is too far ahead of the last certificate, and so stops the engine.
// The engine must keep every block that has no certificate, and liars can vote for blocks without signing their outcomes.
func (s *Session) awaitCertificates(ctx context.Context, height uint64, ahead *lead) bool {
	for h := (backpressure{height: height}); ctx.Err() == nil; {
		certified := s.replica.Certified()
		if h.isOver(certified) && ahead.allows(height, certified) || height <= s.news.Load().Height() {
			return true
		}
		// Peers that have restarted show theirs only in their news. A certificate counts only once it is stored here, as a liar may have the only other copy.
		s.voter.Offer(s.news.Load().Certificate)
		briefly, cancel := context.WithTimeout(ctx, watchEvery) // News does not wake it.
		s.replica.Await(briefly, s.replica.Certified, certified+1)
		cancel()
	}
	return false
}

// backpressure keeps a block back while it is more than maxAhead above the last certificate. After that, it keeps the
// block back for as long as certificates keep coming, until they reach it. If each certificate let one more block
// through, a slow node whose vote is needed would stay maxAhead behind for good, and every confirmation would come
// after its caller had given up.
type backpressure struct {
	height, certified uint64
	held              bool
	progress          time.Time // when a certificate last came
}

func (h *backpressure) isOver(certified uint64) bool {
	if h.held && certified > h.certified {
		h.progress = time.Now()
	}
	h.certified = certified
	h.held = h.height > certified+maxAhead || h.height > certified+1 && time.Since(h.progress) < tempo.LeastSubmit
	return !h.held
}

// A lead bounds in time what backpressure bounds in blocks, since liars choose what a block costs, and a slower node's
// vote may be needed. It times one block after another. Once a certificate is late, the next block waits until
// certificates reach it. That wait always ends, because a later block's certificate may be the only one to come.
// While certificates are coming, one is also late once lateAfter more blocks have been taken, however cheap they were here.
type lead struct {
	tempo              *tempo.Meter
	timed              uint64
	awaited, certified uint64
	since, progress    time.Time // when the timed block was taken, and when a certificate last came
}

const lateAfter = 10

func (l *lead) allows(height, certified uint64) bool {
	if certified > l.certified {
		l.certified, l.progress = certified, time.Now()
	}
	age, limits := time.Since(l.since), l.tempo.Limits()
	if certified >= l.awaited || age > limits.Submit || min(age, time.Since(l.progress)) > limits.LeadPatience {
		l.timed, l.awaited, l.since = height, height, time.Now()
	} else if age > limits.Lead || height > l.timed+lateAfter && time.Since(l.progress) <= limits.Lead {
		l.awaited = height - 1
		return false
	}
	return true
}

// save passes outcomes on to be signed once their blocks are durable, so that a
// certificate means 2f+1 disks. One fsync covers all the blocks that are waiting.
func (s *Session) save(ctx context.Context, unsaved <-chan protocol.Outcome, toSign chan<- protocol.Outcome) (err error) {
	var durable uint64
	for outcome := range receive(ctx, unsaved) {
		if outcome.Height > durable {
			start := time.Now()
			if durable, err = s.replica.Store.Sync(); err != nil {
				return err
			}
			s.metrics.Save.Since(start)
		}
		if err := s.engine.Secure(ctx, outcome.Height); err != nil {
			return err
		}
		send(ctx, toSign, outcome)
	}
	return ctx.Err()
}

// confirmed takes a certificate from the voter, and answers those who waited for it.
func (s *Session) confirmed(certificate *protocol.Certificate) error {
	// A handover comes before the answers, so that they lead their callers to the new committee.
	if err := s.members.Certify(certificate); err != nil {
		return err
	}
	s.pending.Answer(certificate)
	s.release()
	if s.members.Roster().Epoch() > s.roster.Epoch() {
		return errSessionOver
	}
	return nil
}

// release tells the engine which blocks the archive can prove.
func (s *Session) release() { s.engine.Release(min(s.replica.Certified(), s.replica.Store.Height())) }
