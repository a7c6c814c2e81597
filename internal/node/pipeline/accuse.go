package pipeline

import (
	"cmp"
	"context"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// The ledger keeps only the tip of each device's log, so it catches a fork that reaches the tip, but ignores a segment
// that ends below it. The node that was handed such a segment compares it with its archive, and if the two differ,
// submits both as an accusation. The proof is the device's own two signatures, which every node checks again, so a
// node cannot frame a device.
//
// The node accuses before it answers, even if the answer is a refusal. A payee who has had an answer from f+1 nodes has
// had one from an honest node, and so the cheat is barred.

// accuse has a device barred if a command that the ledger passes over is a fork, and reports whether it did.
func (s *Session) accuse(ctx context.Context, suspect *protocol.Verified) (bool, error) {
	if !s.outran(suspect) {
		return false, nil
	}
	accusation, err := s.accusation(ctx, suspect)
	if err != nil {
		return false, admission.Unavailable("this node cannot compare that with its archive now (%v); try another", err)
	} else if accusation == nil {
		return false, nil
	}
	// One at a time, or each of a cheat's many forks would send its archived sync to every peer.
	if err := s.gate.Accusing.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.gate.Accusing.Release(1)
	if !s.outran(suspect) {
		return true, nil
	}
	s.log.Warn("accusing a device of forking its log", "device", suspect.Device)
	// The accusation skips admission, or the cheat could keep it out by using up its own allowance.
	request, isNew, err := s.pending.Add(accusation, time.Now())
	if err == nil {
		err = s.await(context.WithoutCancel(ctx), request, isNew)
	}
	return err == nil, err
}

func (s *Session) outran(suspect *protocol.Verified) (outran bool) {
	s.replica.Look(func(l *ledger.Ledger) { outran = suspect.Segment != nil && l.Outran(suspect.Segment) })
	return outran
}

// accusation returns the proof that suspect forks from the archive, or nil if it does not.
func (s *Session) accusation(ctx context.Context, suspect *protocol.Verified) (*protocol.Verified, error) {
	var confirmed *protocol.Verified
	var err error
	gone := s.gate.Check(ctx, throttle.Ordinary, func() {
		confirmed, err = s.replica.Archived(ctx, s.verifier, s.replica.Certified(), protocol.SpendID{Device: suspect.Device, Seq: suspect.Segment.Last()})
	})
	if err = cmp.Or(gone, err); err != nil || confirmed == nil || !confirmed.Conflicts(suspect) {
		return nil, err
	}
	return s.verifier.Verify(protocol.Command{Accusation: &protocol.Accusation{A: confirmed.Raw, B: suspect.Raw}}.Encode(s.roster.Ledger))
}
