package pipeline

import (
	"context"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// Compare has a device barred if a hand-in below its tip is a fork. It puts nothing else into a block.
func (s *Session) Compare(ctx context.Context, raw []byte) error {
	command, err := s.admitter.VerifyCommand(ctx, raw)
	if err != nil {
		return ctx.Err() // a forgery proves nothing
	}
	effect := ledger.Repeats
	s.replica.Look(func(l *ledger.Ledger) {
		if err = l.Admit(command); err == nil {
			effect = l.EffectOf(command)
		}
	})
	switch {
	case err != nil:
		return nil
	case effect == ledger.Bars: // it reaches the tip, so the ledger can judge it
		if _, err = s.Confirm(ctx, raw); protocol.CodeOf(err) == protocol.Busy {
			return nil // The cheat may have used up its allowance, which must not hold up the parcel.
		}
	default:
		_, err = s.accuse(ctx, command)
	}
	return err
}
