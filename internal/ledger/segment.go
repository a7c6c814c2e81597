package ledger

import (
	"encoding/binary"

	"ferrowmere.coop/tallyline/protocol"
)

// This file has the arithmetic on a command's entries that sync.go relies on. It changes no state.

// tailIsWhole reports whether a hand-in's tail reaches back to its grant, or is full.
func tailIsWhole(v *protocol.Verified) bool {
	return v.Segment.First <= v.HandIn.Since+1 || v.Segment.Count > protocol.MaxTailEntries
}

// withinStatedGrant reports whether a command's entries are within the grant that the command says they draw on.
// If the ledger knows of no such grant, the ledger may have been rolled back, so only a device that contradicts
// itself is barred. Stating a false grant gains nothing: no entry is confirmed without escrow, and a payee
// accepts a receipt only if a certified grant covers its total.
func (d *device) withinStatedGrant(v *protocol.Verified) bool {
	if v.Sync != nil {
		return sum(v.Moves) <= v.Sync.Request.Basis.Allowance
	}
	if p := v.HandIn; p.Cut() && p.Since <= d.tip {
		// The tail leaves out entries that the ledger has, and the total must count those too.
		confirmed := (d.used - (p.Meter ^ d.mask(p.Since))) & maxMeter
		if confirmed+uint64(sum(beyondTip(v, d))) > uint64(p.Total) {
			return false
		}
	}
	before := max(v.HandIn.Since+1, v.Segment.First) - v.Segment.First
	drawn := v.Moves[min(before, uint64(len(v.Moves))):]
	return tailIsWhole(v) && len(drawn) > 0 && len(withinGrant(drawn, v.HandIn.Total)) == len(drawn)
}

// A device's meter is the sum of its confirmed entries. It wraps at maxMeter, which is far above any grant and is encoded in eight bytes.
const maxMeter = 1<<56 - 1

// mask is XORed with the meter in a Standing, so that payees cannot see how much the device has spent.
func (d *device) mask(tip uint64) uint64 {
	if tip == 0 {
		return 0
	}
	hash := protocol.HashOf(binary.BigEndian.AppendUint64(d.salt[:], tip))
	return binary.BigEndian.Uint64(hash[:]) & maxMeter
}

func sum(moves []protocol.Move) (total protocol.Amount) {
	for _, m := range moves {
		total += m.Amount
	}
	return total
}

// beyondTip returns the moves beyond the tip, of a segment that reaches it.
func beyondTip(v *protocol.Verified, d *device) []protocol.Move {
	return v.Moves[d.tip+1-v.Segment.First:]
}

// withinGrant returns as many of the moves as the escrow covers.
func withinGrant(moves []protocol.Move, escrow protocol.Amount) []protocol.Move {
	for i, m := range moves {
		if escrow -= m.Amount; escrow < 0 {
			return moves[:i]
		}
	}
	return moves
}
