package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

// The ledger keeps only the tip of each log, so it catches a fork that reaches
// the tip and passes over one that ends below it. The node that was handed such
// a segment compares it with its archive, and if the two differ, submits both as
// an accusation. The proof is the device's own two signatures, which every node
// checks again: a node cannot frame a device.
//
// It does so before it answers, even with a refusal. A payee who has had an answer from f+1 nodes has
// had one from an honest node, and so the cheat is barred.

// accuse has a device barred if a command that the ledger passes over is a fork, and reports whether it did.
func (t *term) accuse(ctx context.Context, suspect *protocol.Verified) (bool, error) {
	if !t.outran(suspect) {
		return false, nil
	}
	accusation, err := t.accusation(ctx, suspect)
	if err != nil {
		return false, unavailable("this node cannot compare that with its archive now (%v); try another", err)
	} else if accusation == nil {
		return false, nil
	}
	// One at a time, or each of a cheat's many forks would send its archived sync to every peer.
	if err := t.gate.accusing.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer t.gate.accusing.Release(1)
	if !t.outran(suspect) {
		return true, nil
	}
	t.log.Warn("accusing a device of forking its log", "device", suspect.Device)
	// It is not admitted as a caller's would be: the cheat could use up its own share.
	ticket, isNew, err := t.desk.issue(accusation, time.Now(), false)
	if err == nil {
		err = t.see(context.WithoutCancel(ctx), ticket, isNew)
	}
	return err == nil, err
}

func (t *term) outran(suspect *protocol.Verified) (outran bool) {
	t.books.look(func(l *ledger.Ledger) { outran = suspect.Segment != nil && l.Outran(suspect.Segment) })
	return outran
}

// accusation returns the proof that suspect forks from the archive, or nil if it does not.
func (t *term) accusation(ctx context.Context, suspect *protocol.Verified) (*protocol.Verified, error) {
	var confirmed *protocol.Verified
	var err error
	gone := t.check(ctx, throttle.Ordinary, func() {
		confirmed, err = t.archived(ctx, t.books.certified(), protocol.SpendID{Device: suspect.Device, Seq: suspect.Segment.Last()})
	})
	if err = cmp.Or(gone, err); err != nil || confirmed == nil || !confirmed.Conflicts(suspect) {
		return nil, err
	}
	return t.verifier.Verify(protocol.Command{Accusation: &protocol.Accusation{A: confirmed.Raw, B: suspect.Raw}}.Encode(t.roster.Ledger))
}

// archived returns the command that brought an entry by a height, or nil if none had.
func (n *Node) archived(ctx context.Context, height uint64, entry protocol.SpendID) (*protocol.Verified, error) {
	run, err := n.store.History.Run(ctx, height, entry)
	if err != nil || run == nil {
		return nil, err
	}
	raw, err := n.store.Command(run)
	if err != nil {
		return nil, err
	}
	return n.verifier.Verify(raw)
}

// evidence returns a barred device's commands in the block that barred it, each
// after any earlier command that it contradicts.
func (n *Node) evidence(ctx context.Context, proof *protocol.Proof) (commands [][]byte, err error) {
	barring, err := n.commandsBy(proof.Device, proof.Height)
	if err != nil {
		return nil, err
	}
	var pinnedAt uint64
	var waiting []*protocol.Verified
	if n.books.look(func(l *ledger.Ledger) { pinnedAt = l.WaitingAt(proof.Device) }); 0 < pinnedAt && pinnedAt < proof.Height {
		if waiting, err = n.commandsBy(proof.Device, pinnedAt); err != nil {
			return nil, err
		}
	}
	for _, command := range barring {
		other, err := n.otherBranch(ctx, proof.Height-1, command)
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

// commandsBy returns a device's commands in an archived block.
func (n *Node) commandsBy(device protocol.DeviceID, height uint64) (commands []*protocol.Verified, err error) {
	raw, err := n.store.Block(height)
	if err != nil {
		return nil, err
	}
	block, err := protocol.DecodeBlock(raw)
	if err != nil {
		return nil, err
	}
	for _, raw := range block.Commands {
		if command, err := n.verifier.Verify(raw); err == nil && command.Device == device {
			commands = append(commands, command)
		}
	}
	return commands, nil
}

// otherBranch returns the command that had brought the device's tip by a height,
// if command forks from it.
func (n *Node) otherBranch(ctx context.Context, height uint64, command *protocol.Verified) (tip *protocol.Verified, err error) {
	if command.Segment == nil {
		return nil, nil
	}
	// The ledger keeps no old tips, so bisect the entries that the segment could fork at.
	for low, high := max(1, command.Segment.First-1), command.Segment.Last(); low <= high; {
		middle := low + (high-low)/2
		brought, err := n.archived(ctx, height, protocol.SpendID{Device: command.Device, Seq: middle})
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
