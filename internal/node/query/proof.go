package query

import (
	"context"
	"slices"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// proofCommands returns a barred device's commands in the block that barred it, each
// after any earlier command that it contradicts.
func (s *Service) proofCommands(ctx context.Context, proof *protocol.Proof) (commands [][]byte, err error) {
	session, err := s.Serving()
	if err != nil {
		return nil, err
	}
	verifier := session.Verifier()
	barring, err := s.commandsBy(verifier, proof.Device, proof.Height)
	if err != nil {
		return nil, err
	}
	var waitingAt uint64
	var waiting []*protocol.Verified
	if s.Replica.Look(func(l *ledger.Ledger) { waitingAt = l.WaitingAt(proof.Device) }); 0 < waitingAt && waitingAt < proof.Height {
		if waiting, err = s.commandsBy(verifier, proof.Device, waitingAt); err != nil {
			return nil, err
		}
	}
	for _, command := range barring {
		other, err := s.otherBranch(ctx, verifier, proof.Height-1, command)
		if err != nil {
			return nil, err
		}
		if other != nil {
			commands = append(commands, other.Raw)
		} else if i := slices.IndexFunc(waiting, command.Conflicts); i >= 0 {
			commands = append(commands, waiting[i].Raw)
		}
		commands = append(commands, command.Raw)
	}
	return commands, nil
}

// commandsBy returns a device's commands in an archived block, but for those that can prove nothing.
func (s *Service) commandsBy(verifier protocol.Verifier, device protocol.DeviceID, height uint64) (commands []*protocol.Verified, err error) {
	raw, err := s.Replica.Store.Block(height)
	if err != nil {
		return nil, err
	}
	block, err := protocol.DecodeBlock(raw)
	if err != nil {
		return nil, err
	}
	for _, raw := range block.Commands {
		if command, err := verifier.Verify(raw); err == nil && command.Device == device && command.Pledge == nil && command.Memo == nil {
			commands = append(commands, command)
		}
	}
	return commands, nil
}

// otherBranch returns the command that had brought the device's tip by a height,
// if command forks from it.
func (s *Service) otherBranch(ctx context.Context, verifier protocol.Verifier, height uint64, command *protocol.Verified) (tip *protocol.Verified, err error) {
	if command.Segment == nil {
		return nil, nil
	}
	// The ledger keeps no old tips, so bisect the entries that the segment could fork at.
	for low, high := max(1, command.Segment.First-1), command.Segment.Last(); low <= high; {
		middle := low + (high-low)/2
		brought, err := s.Replica.Archived(ctx, verifier, height, protocol.SpendID{Device: command.Device, Seq: middle})
		if err != nil {
			return nil, err
		} else if brought != nil {
			tip, low = brought, middle+1
		} else {
			high = middle - 1
		}
	}
	if tip == nil || !tip.Conflicts(command) {
		return nil, nil
	}
	return tip, nil
}
