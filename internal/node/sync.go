package node

import (
	"context"
	"errors"
	"time"

	"ferrowmere.coop/tallyline/internal/consensus"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// This file is the life of a sync, or of any other command, from top to bottom:
//
//	admit -> order -> verify -> apply -> save -> confirm -> answer
//
// Submit runs on the caller's goroutine. Each later stage has a goroutine of its
// own and a bounded queue before it, so one block is verified while the last is
// applied and the one before is fsynced and voted on. A stage that falls behind
// fills its queue, which in the end slows the node's voting in the engine.

// submitTimeout is how long a caller waits before it is told to try elsewhere.
const submitTimeout = 15 * time.Second

// Submit has a command ordered and applied, and returns the confirmation of its result.
func (n *Node) Submit(ctx context.Context, raw []byte) (confirmation []byte, err error) {
	defer func() { n.metrics.countRequest("submit", err) }()
	if evidence := protocol.DecodeEvidence(n.Roster().Ledger, raw); evidence != nil {
		return nil, n.weigh(ctx, evidence)
	}
	t, err := n.serving()
	if err != nil {
		return nil, err
	}
	if err := t.quorumInReach(); err != nil {
		return nil, err
	}
	ticket, isNew, err := t.admit(ctx, raw, nil)
	if err != nil {
		return nil, err
	}
	if err := t.see(ctx, ticket, isNew); err != nil {
		return nil, err
	}
	if _, err := t.accuse(ctx, ticket.command); err != nil {
		return nil, err
	}
	return ticket.confirmation, nil
}

// see sees a ticket through: it has a new one ordered, and waits for its confirmation.
func (t *term) see(ctx context.Context, ticket *ticket, isNew bool) error {
	if isNew {
		t.order(ticket)
	}
	select {
	case <-ticket.done:
		return ticket.err
	case <-time.After(submitTimeout):
		return errNotConfirmed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// order hands an admitted command to the engine.
func (t *term) order(ticket *ticket) {
	t.metrics.admit.since(ticket.arrived)
	if err := t.engine.Submit(ticket.command.Raw); errors.Is(err, consensus.ErrBusy) {
		t.desk.refuse(ticket, errBusy)
	} else if err != nil {
		t.desk.refuse(ticket, err)
	}
}

// A verifiedBlock is a block whose signatures and hash chains have been checked.
type verifiedBlock struct {
	height   uint64
	time     protocol.Time
	commands []*protocol.Verified // nil where a lying node put in rubbish
	ordered  time.Time
}

// verify checks a block's commands, all at once. Those admitted here were
// checked then, so no node checks a command twice.
func (t *term) verify(block consensus.Block) verifiedBlock {
	ordered := time.Now()
	commands := make([]*protocol.Verified, len(block.Commands))
	var unchecked [][]byte
	for i, raw := range block.Commands {
		if commands[i] = t.desk.verified(protocol.HashOf(raw)); commands[i] == nil {
			unchecked = append(unchecked, raw)
		}
	}
	checked := inBatches(unchecked, t.verifier.VerifyAll)
	for i := range commands {
		if commands[i] == nil {
			commands[i], checked = checked[0], checked[1:]
		}
		if evidence := protocol.DecodeEvidence(t.roster.Ledger, block.Commands[i]); evidence != nil {
			t.recovery.JudgeOrdered(t.roster, evidence, block.Height)
		} else if commands[i] == nil {
			t.onLie("command")(block.Senders[i])
		} else if !t.passes(commands[i], protocol.TimeOf(block.Time)) {
			commands[i] = nil
		}
	}
	t.metrics.verify.since(ordered)
	return verifiedBlock{block.Height, protocol.TimeOf(block.Time), commands, ordered}
}

// apply runs blocks through the ledger. After a handover it drops the rest: the
// old committee's engine goes on only so that slower nodes get that far.
func (t *term) apply(ctx context.Context, blocks <-chan verifiedBlock, unsaved chan<- protocol.Outcome) error {
	for block := range receive(ctx, blocks) {
		if !t.awaitCertificates(ctx, block.height) || t.books.tip().epoch > t.roster.Epoch() {
			continue
		}
		start := time.Now()
		applied, err := t.books.apply(block.height, block.time, block.commands)
		if err != nil {
			return err
		}
		t.desk.match(applied, block.ordered)
		t.metrics.apply.since(start)
		t.metrics.countBlock(applied)
		send(ctx, unsaved, applied.Outcome)
	}
	return ctx.Err()
}

// awaitCertificates holds a block back while it is too far above the last certificate, and so stops the engine.
// The engine must keep every block that has none, and liars can vote for blocks without signing their outcomes.
func (t *term) awaitCertificates(ctx context.Context, height uint64) bool {
	for h := (hold{height: height}); ctx.Err() == nil; {
		certified := t.books.certified()
		if h.isOver(certified) || height <= t.news.Load().Height() {
			return true
		}
		// Peers that have restarted show theirs only in their news. It counts once it is stored, as a liar may have the only other copy.
		t.voter.Offer(t.news.Load().Certificate)
		briefly, cancel := context.WithTimeout(ctx, watchEvery) // News does not wake it.
		t.books.await(briefly, t.books.certified, certified+1)
		cancel()
	}
	return false
}

// A hold keeps a block back while it is more than maxAhead above the last certificate, and then for as long as
// certificates keep coming, until they reach it. If each one let one more block through, a slow node whose vote they
// need would stay maxAhead behind for good, and every confirmation would come after its caller had given up.
type hold struct {
	height, certified uint64
	held              bool
	progress          time.Time // when a certificate last came
}

func (h *hold) isOver(certified uint64) bool {
	if h.held && certified > h.certified {
		h.progress = time.Now()
	}
	h.certified = certified
	h.held = h.height > certified+maxAhead || h.height > certified+1 && time.Since(h.progress) < submitTimeout
	return !h.held
}

// save passes outcomes on to be signed once their blocks are durable, so that a
// certificate means 2f+1 disks. One fsync covers all the blocks that are waiting.
func (t *term) save(ctx context.Context, unsaved <-chan protocol.Outcome, toSign chan<- protocol.Outcome) (err error) {
	var durable uint64
	for outcome := range receive(ctx, unsaved) {
		if outcome.Height > durable {
			start := time.Now()
			if durable, err = t.store.Sync(); err != nil {
				return err
			}
			t.metrics.save.since(start)
		}
		send(ctx, toSign, outcome)
	}
	return ctx.Err()
}

// confirmed takes a certificate from the voter, and answers those who waited for it.
func (t *term) confirmed(certificate *protocol.Certificate) error {
	// A handover comes before the answers, so that they lead their callers to the new committee.
	if err := t.certify(certificate); err != nil {
		return err
	}
	t.desk.answer(certificate)
	t.release()
	if t.Roster().Epoch() > t.roster.Epoch() {
		return errTermOver
	}
	return nil
}

// release tells the engine which blocks the archive can prove.
func (t *term) release() { t.engine.Release(min(t.books.certified(), t.store.Height())) }

// answer completes a ticket whose command gave result i of a certified block.
func (k *ticket) answer(applied *ledger.Applied, i int, certificate *protocol.Certificate) {
	k.confirmation = applied.Confirmation(i, *certificate).Encode()
	close(k.done)
}
