package pipeline

import (
	"context"

	"ferrowmere.coop/tallyline/internal/ledger"
)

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
