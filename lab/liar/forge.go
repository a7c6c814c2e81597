package liar

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

// windfall is the grant, limit or balance that the liars would like to see.
const windfall = protocol.MaxAmount / 1000

// maxSeen bounds the real commands that a liar keeps.
const maxSeen = 64

// remember keeps real commands. The oldest stay, since they are the most worth replaying.
func (l *Liar) remember(commands ...[]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, raw := range commands[:min(len(commands), 4)] {
		if len(l.seen) == maxSeen {
			l.seen = slices.Delete(l.seen, maxSeen/2, maxSeen/2+1)
		}
		l.seen = append(l.seen, bytes.Clone(raw))
	}
}

// forgeries returns commands that would win an oversized grant or an early
// reclaim, if the ledger failed to check one thing or another.
func (l *Liar) forgeries() (forged [][]byte) {
	l.mu.Lock()
	seen := slices.Clone(l.seen)
	l.mu.Unlock()
	ledger := l.founding.Ledger
	for range min(len(seen), 4) {
		raw := seen[l.turn(len(seen))]
		forged = append(forged, raw) // a replay
		if m, err := protocol.DecodeCommand(ledger, raw); err == nil && m.Sync != nil {
			forged = append(forged, l.forgeSyncs(raw, m.Sync)...)
			forged = append(forged, l.forgeOrder(protocol.Action{Kind: protocol.ReportLost, Account: 1, Device: m.Sync.Segment.Device}))
		} else if err == nil && m.Relay != nil {
			l.count("forged_relays", 1)
			forged = append(forged, forgeRelays(ledger, raw, *m.Relay)...)
		}
	}
	return append(forged,
		l.forgeOrder(protocol.Action{Kind: protocol.SetLimit, Account: 1, Amount: windfall}),
		l.forgeOrder(protocol.Action{Kind: protocol.SetLimit, Account: protocol.Reserve, Amount: windfall}))
}

// forgeSyncs returns what a device might have sent in place of s, and did not.
func (l *Liar) forgeSyncs(raw []byte, s *protocol.Sync) [][]byte {
	ledger, greedy := l.founding.Ledger, *s
	greedy.Request = protocol.Request{Number: s.Request.Number + 1, Demand: protocol.Demand{Want: windfall}}

	spend := protocol.Entry{Amount: 1}
	head := s.Segment.HeadAt(s.Segment.Last())
	next := protocol.NewSegment(s.Segment.Device, s.Segment.Last()+1, head, []protocol.Entry{spend})
	paying, givingUp := *s, *s
	paying.Segment, givingUp.Request.Release = next, protocol.Release{Through: s.Request.Number + 1}

	forked := protocol.NewSegment(s.Segment.Device, s.Segment.First, protocol.Hash{1}, nil)
	framed := protocol.SignSync(ledger, l.home.Key, forked, forked.Prev, protocol.Request{})
	return [][]byte{
		protocol.Command{Sync: &greedy}.Encode(ledger),
		protocol.Command{Sync: &paying}.Encode(ledger),
		protocol.Command{Sync: &givingUp}.Encode(ledger),
		protocol.SignSync(ledger, l.home.Key, next, protocol.Chain(head, &spend), greedy.Request), // well signed, by the wrong key
		protocol.Command{Accusation: &protocol.Accusation{A: raw, B: framed}}.Encode(ledger),
		protocol.Command{Accusation: &protocol.Accusation{A: raw, B: raw}}.Encode(ledger),
	}
}

// forgeRelays returns a relay with a spend more, and with other spends, and accuses its payer of each.
func forgeRelays(ledger protocol.Hash, raw []byte, r protocol.Relay) (forged [][]byte) {
	s, spend := r.Segment, []protocol.Entry{{To: 1, Amount: 1}}
	for _, r.Segment = range []protocol.Segment{
		protocol.NewSegment(s.Device, s.Last()+1, s.HeadAt(s.Last()), spend),
		protocol.NewSegment(s.Device, s.First, s.Prev, slices.Repeat(spend, s.Count)),
	} {
		relay := protocol.Command{Relay: &r}.Encode(ledger)
		forged = append(forged, relay, protocol.Command{Accusation: &protocol.Accusation{A: raw, B: relay}}.Encode(ledger))
	}
	return forged
}

// forgeOrder has the gang sign as if they were stewards.
func (l *Liar) forgeOrder(action protocol.Action) []byte {
	order := protocol.NewOrder(action, protocol.TimeOf(time.Now().Add(time.Hour)))
	for _, accomplice := range l.gang() {
		order.Sign(l.founding.Ledger, accomplice.Key)
	}
	return protocol.Command{Order: order}.Encode(l.founding.Ledger)
}

// rubbish returns n different syncs that look right until their signatures are
// checked, which makes them the most costly kind to reject.
func (l *Liar) rubbish(n, entries int) [][]byte {
	spends := slices.Repeat([]protocol.Entry{{To: 1, Amount: 1}}, entries)
	segment := protocol.NewSegment(1, 1, protocol.Hash{}, spends)
	sync, _ := protocol.DecodeCommand(l.founding.Ledger, protocol.SignSync(l.founding.Ledger, l.home.Key, segment, protocol.Hash{}, protocol.Request{}))
	commands := make([][]byte, n)
	for i := range commands {
		rand.Read(sync.Sync.Segment.Prev[:])
		commands[i] = sync.Encode(l.founding.Ledger)
	}
	return commands
}

// certify has the whole gang vote for an outcome.
func (l *Liar) certify(outcome protocol.Outcome) protocol.Certificate {
	roster, certificate := l.roster(), protocol.Certificate{Outcome: outcome}
	for _, accomplice := range l.gang() {
		place := max(0, roster.Committee().Index(accomplice.PublicKey()))
		certificate.Votes = append(certificate.Votes, protocol.Vote{Node: place, Signature: outcome.Sign(roster.EpochID(outcome.Epoch), accomplice.Key)})
	}
	slices.SortFunc(certificate.Votes, func(a, b protocol.Vote) int { return cmp.Compare(a.Node, b.Node) })
	return certificate
}

// confirm makes up a confirmation of result, with real votes from the gang. By
// turns it leaves them short of a quorum, repeats them, or puts them in others' names.
func (l *Liar) confirm(result protocol.Result, outcome protocol.Outcome) []byte {
	outcome.Results = result.Leaf()
	f := protocol.Confirmation{Certificate: l.certify(outcome), Result: result}
	trick, own := l.turn(3), len(f.Votes)
	for i := own; trick > 0 && i < l.roster().Committee().Quorum(); i++ {
		f.Votes = append(f.Votes, f.Votes[i%own])
	}
	for i := range f.Votes {
		if trick == 2 {
			f.Votes[i].Node = i
		}
	}
	return f.Encode()
}

// garble returns a copy of a message with one bit flipped, near the end, where signatures are.
func garble(message []byte) []byte {
	message = bytes.Clone(message)
	if len(message) > 0 {
		message[max(0, len(message)-8)] ^= 1
	}
	return message
}
