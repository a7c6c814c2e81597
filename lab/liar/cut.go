package liar

import (
	"ferrowmere.coop/tallyline/protocol"
)

// withFalseCuts puts before a block's commands the false cuts of those that have one. Their signatures hold, so nobody can catch the liar.
func (l *Liar) withFalseCuts(commands [][]byte) (block [][]byte) {
	for _, raw := range commands {
		cut := CutShort(l.founding.Ledger, raw)
		if cut == nil || len(block)+len(commands) >= protocol.MaxBlockCommands {
			continue
		} else if block = append(block, cut); protocol.IsRelay(cut) {
			l.count("relays_cut_short", 1)
		} else {
			l.count("syncs_cut_short", 1)
		}
	}
	return append(block, commands...)
}

// CutShort returns a sync with none of its entries, or a relay with only its last. It is nil if there is no such form, or nothing to drop.
func CutShort(ledger protocol.Hash, raw []byte) []byte {
	m, err := protocol.DecodeCommand(ledger, raw)
	switch {
	case err != nil:
		return nil
	case m.Sync != nil && m.Sync.From > 0 && m.Sync.Segment.Count > 0:
		m.Sync.Segment = lastOf(&m.Sync.Segment, 0)
	case m.Relay != nil && m.Relay.Segment.Count > 1:
		m.Relay.Segment = lastOf(&m.Relay.Segment, 1)
	default:
		return nil
	}
	return m.Encode(ledger)
}

// lastOf returns the last few entries of a segment.
func lastOf(s *protocol.Segment, few uint64) protocol.Segment {
	var entries []protocol.Entry
	for seq, e := range s.All() {
		if seq > s.Last()-few {
			entries = append(entries, e)
		}
	}
	return protocol.NewSegment(s.Device, s.Last()-few+1, s.HeadAt(s.Last()-few), entries)
}
