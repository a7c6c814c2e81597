package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// sync confirms a segment, then answers the request that came with it.
func (l *Ledger) sync(v *protocol.Verified) (result protocol.Result, changed bool) {
	id, request := v.Device, v.Sync.Request
	if request.Basis.Request > l.devices.at(id).request {
		return protocol.Result{Code: protocol.Ahead, Standing: l.standing(id, protocol.Request{})}, false
	}
	defer l.countTowardsRush(id)()
	code, changed := l.confirm(v)
	if code == protocol.OK && l.devices.at(id).releases(v.Sync) {
		l.release(id, request.Release)
		changed = true
	}
	if changed {
		l.drainAndRepay(l.devices.at(id).account)
	}
	if d := l.devices.at(id); code == protocol.Ahead && !d.lost {
		// It fetches for as many of its waiting spends as the account has the credit for.
		request.Fetch = sum(withinGrant(beyondTip(v, d), min(d.escrow+l.household(id, request).free, l.capLeft(d))))
	}
	if (code == protocol.OK || code == protocol.Ahead) && request.Number > 0 {
		refusal, fresh := l.refill(id, request, v.Segment.Last())
		code, changed = cmp.Or(code, refusal), changed || fresh
	}
	return protocol.Result{Code: code, Standing: l.standing(id, request), Balance: l.balanceFor(v), Rush: l.Rush()}, changed
}

// balanceFor tells the balance to a sync that has just won its grant. Any node that has seen
// a sync can send it again, so that lasts no longer than a query does.
func (l *Ledger) balanceFor(v *protocol.Verified) protocol.MaskedBalance {
	d := l.devices.at(v.Device)
	if d.granted == 0 || d.granted != v.Sync.Request.Number || d.lost || l.now > d.since.Add(protocol.QueryLifetime) {
		return protocol.MaskedBalance{}
	}
	return protocol.MaskBalance(*l.balances.at(d.account), v.Hash, l.height)
}

// tailIsWhole reports whether a hand-in's tail reaches back to its grant, or is full.
func tailIsWhole(v *protocol.Verified) bool {
	return v.Segment.First <= v.HandIn.Since+1 || v.Segment.Count > protocol.MaxTailEntries
}

// keepsItsWord reports whether a command's entries are within the grant that it says it draws on.
// If the ledger knows of no such grant, it may be the ledger that has lost it, so only a device that
// contradicts itself is barred. A false claim gains nothing: no entry is confirmed without escrow,
// and a payee takes no receipt whose total a certificate does not cover.
func (d *device) keepsItsWord(v *protocol.Verified) bool {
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

// maxMeter is where a meter wraps: far above any grant, in a number of eight bytes.
const maxMeter = 1<<56 - 1

// mask hides from payees how much a device had spent by a tip.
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

// judge gives the verdict on the entries of a sync or a hand-in, and the moves of those
// past the device's tip that are to be confirmed. It changes nothing.
func (l *Ledger) judge(v *protocol.Verified) (protocol.Code, []protocol.Move) {
	s, d := v.Segment, l.devices.at(v.Device)
	switch {
	case s == nil:
		return protocol.BadTail, nil
	case l.contradictsWaiting(d, v):
		return protocol.Forked, nil
	case s.Last() < d.tip && v.HandIn != nil:
		// The ledger no longer knows whether this is the spend that it
		// confirmed. The history does, and the payee will ask it.
		return protocol.AlreadyConfirmed, nil
	case s.Last() < d.tip:
		return protocol.OK, nil
	case s.First > d.tip+1 && v.HandIn != nil && !tailIsWhole(v):
		// A cheat could otherwise pay with receipts that never settle, and never be found out.
		return protocol.BadTail, nil
	case s.First > d.tip+1:
		return protocol.Gap, nil
	case d.tip > 0 && headAt(s, d.tip, v.Head) != d.head:
		return protocol.Forked, nil
	}
	fresh := beyondTip(v, d)
	moves := withinGrant(fresh, l.coverable(d))
	switch {
	case len(moves) == len(fresh):
		return protocol.OK, moves
	case sum(fresh) <= d.payable(l.now):
		return protocol.NoCredit, moves
	case d.keepsItsWord(v):
		return protocol.Ahead, moves
	}
	return protocol.OverGrant, moves
}

// beyondTip returns the moves beyond the tip, of a segment that reaches it.
func beyondTip(v *protocol.Verified, d *device) []protocol.Move {
	return v.Moves[d.tip+1-v.Segment.First:]
}

// A spendState is where a verdict leaves the last spend of a command. docs/money.md has the ways between them.
type spendState uint8

const (
	saved     spendState = iota // only its device has it, since earlier entries are missing
	confirmed                   // it is paid, or has bounced
	waiting                     // the ledger remembers it, and its device owes it
	refused                     // it proves an offence, and its device is barred
)

func spendsAfter(verdict protocol.Code) spendState {
	switch verdict {
	case protocol.Gap:
		return saved
	case protocol.NoCredit, protocol.Ahead:
		return waiting
	case protocol.Forked, protocol.OverGrant, protocol.BadTail:
		return refused
	}
	return confirmed
}

// confirm carries out the verdict on the entries of a sync or a hand-in. It renews nothing.
func (l *Ledger) confirm(v *protocol.Verified) (code protocol.Code, changed bool) {
	code, moves := l.judge(v)
	if s, tip := v.Segment, l.devices.at(v.Device).tip; len(moves) > 0 {
		run := slice(s, tip+1, tip+uint64(len(moves)))
		l.enter(v.Device, &run, moves, headAt(s, run.Last(), v.Head))
	}
	switch spendsAfter(code) {
	case refused:
		_, changed = l.bar(v.Device, code)
	case waiting:
		changed = l.wait(v)
	}
	return code, changed || len(moves) > 0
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

// enter carries out a run of entries that follows the tip and is within the grant.
func (l *Ledger) enter(id protocol.DeviceID, run *protocol.Segment, moves []protocol.Move, head protocol.Hash) {
	d := l.editDevice(id)
	spent := sum(moves)
	for _, b := range []*backing{&d.released[0], &d.released[1], &d.owed} {
		b.amount = max(0, b.amount-spent)
	}
	l.dropWaiting(d, len(moves))
	l.addEscrow(d, -min(spent, d.escrow))
	l.spends += uint64(len(moves))
	paid := l.creditPayees(moves)
	if d.tip == 0 {
		d.salt = [8]byte(run.Prev[:])
	}
	d.tip, d.head, d.used = run.Last(), head, (d.used+uint64(spent))&maxMeter
	l.countAgainstCap(d, paid)
	l.credit(d.account, -paid)
	l.post(protocol.Posting{Account: d.account, Run: *run, Accounts: l.accounts.len})
}

// bar ends a device's refills. The command that proves its offence stays in the
// archive at this height, for the stewards.
func (l *Ledger) bar(id protocol.DeviceID, offence protocol.Code) (code protocol.Code, changed bool) {
	if l.devices.at(id).barredAt > 0 {
		return offence, false
	}
	d := l.editDevice(id)
	l.noteStop(id, true)
	d.barredAt, d.offence = l.height, uint8(slices.Index(offences, offence))
	return offence, true
}

// headAt is s.HeadAt, without hashing again in the usual cases.
func headAt(s *protocol.Segment, seq uint64, last protocol.Hash) protocol.Hash {
	switch seq {
	case s.Last():
		return last
	case s.First - 1:
		return s.Prev
	}
	return s.HeadAt(seq)
}

// slice returns entries first to last of s.
func slice(s *protocol.Segment, first, last uint64) protocol.Segment {
	if first == s.First && last == s.Last() {
		return *s
	}
	entries := make([]protocol.Entry, 0, last-first+1)
	for seq, e := range s.All() {
		if first <= seq && seq <= last {
			entries = append(entries, e)
		}
	}
	return protocol.NewSegment(s.Device, first, s.HeadAt(first-1), entries)
}
