package pipeline

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/admission"
	"ferrowmere.coop/tallyline/protocol"
)

// HandInAll is HandIn for a payee who cannot try again for days. It is busy unless it has taken each one that the ledger would confirm.
func (s *Session) HandInAll(ctx context.Context, payee ledger.Holder, commands [][]byte) error {
	passedOver, err := s.HandIn(ctx, payee, commands)
	if err == nil && (passedOver > 0 || slices.ContainsFunc(commands, func(raw []byte) bool { return s.wouldConfirm(ctx, raw) })) {
		return admission.ErrBusy
	}
	return err
}

func (s *Session) wouldConfirm(ctx context.Context, raw []byte) (would bool) {
	m, err := protocol.DecodeCommand(s.roster.Ledger, raw)
	if s.replica.Look(func(l *ledger.Ledger) { would = err == nil && m.HandIn != nil && l.Lacks(m.HandIn) }); !would {
		return false
	}
	command, err := s.admitter.VerifyCommand(ctx, raw)
	s.replica.Look(func(l *ledger.Ledger) {
		would = err == nil && l.Confirms(command) && l.EffectOf(command) == ledger.Changes
	})
	return would
}

// Compare has a device barred if a hand-in that is not beyond its tip is a fork. It puts nothing else into a block. It may fail
// to, since neither a cheat's allowance nor a gap in the archive may hold up a parcel. The payee's next parcel tries again.
func (s *Session) Compare(ctx context.Context, raw []byte) {
	command, err := s.admitter.VerifyCommand(ctx, raw)
	if err != nil {
		return
	}
	known, bars := false, false
	s.replica.Look(func(l *ledger.Ledger) {
		known = l.Admit(command) == nil
		bars = known && l.EffectOf(command) == ledger.Bars
	})
	if bars { // It reaches the tip, so the ledger can judge it.
		_, _ = s.Confirm(ctx, raw)
	} else if known {
		_, _ = s.accuse(ctx, command)
	}
}
