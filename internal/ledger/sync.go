package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// sync confirms a segment, then answers the request that came with it.
func (l *Ledger) sync(v *protocol.Verified) (result protocol.Result, changed bool) {
	id, request := v.Device, v.Sync.Request
	code, changed := l.confirm(id, v.Segment, v.Head)
	if changed {
		l.settle(l.devices.at(id).account)
	}
	if code == protocol.OK && request.Number > 0 {
		var fresh bool
		code, fresh = l.refill(id, request, v.Segment.Last())
		changed = changed || fresh
	}
	return protocol.Result{Code: code, Standing: l.standing(id, request)}, changed
}

// handIn confirms a segment that a payee brought. It renews nothing.
func (l *Ledger) handIn(v *protocol.Verified) (code protocol.Code, changed bool) {
	if v.Segment == nil {
		return l.bar(v.Device, protocol.BadTail)
	}
	// Below the tip the ledger no longer knows whether this is the spend that it
	// confirmed. The history does, and the payee will ask it.
	if v.Segment.Last() < l.devices.at(v.Device).tip {
		return protocol.AlreadyConfirmed, false
	}
	code, changed = l.confirm(v.Device, v.Segment, v.Head)
	// An honest tail reaches back to what is confirmed unless it is full. A cheat
	// could otherwise pay with receipts that never settle, and never be found out.
	if code == protocol.Gap && v.Segment.Count <= protocol.MaxTailEntries {
		return l.bar(v.Device, protocol.BadTail)
	}
	return code, changed
}

// confirm takes in the entries of s that are past the device's tip.
func (l *Ledger) confirm(id protocol.DeviceID, s *protocol.Segment, head protocol.Hash) (code protocol.Code, changed bool) {
	d := l.devices.at(id)
	switch {
	case s.Last() < d.tip:
		return protocol.OK, false
	case s.First > d.tip+1:
		return protocol.Gap, false
	case d.tip > 0 && headAt(s, d.tip, head) != d.head:
		return l.bar(id, protocol.Forked)
	case s.Last() == d.tip:
		return protocol.OK, false
	}

	first, last := d.tip+1, l.withinGrant(d, s)
	if last >= first {
		run := slice(s, first, last)
		l.enter(id, &run, headAt(s, last, head))
	}
	if last < s.Last() {
		code, changed = l.bar(id, protocol.OverGrant)
	}
	return code, changed || last >= first
}

// withinGrant returns the last entry of s that the device's escrow covers.
func (l *Ledger) withinGrant(d *device, s *protocol.Segment) uint64 {
	left := d.escrow
	for seq, e := range s.All() {
		switch {
		case seq <= d.tip:
		case e.Kind == protocol.Surrender:
			left = 0
		case e.Amount > left:
			return seq - 1
		default:
			left -= e.Amount
		}
	}
	return s.Last()
}

// enter carries out a run of entries that follows the tip and is within the grant.
func (l *Ledger) enter(id protocol.DeviceID, run *protocol.Segment, head protocol.Hash) {
	d := l.editDevice(id)
	before := d.escrow
	var paid protocol.Amount
	for seq, e := range run.All() {
		d.escrow -= e.Amount
		switch e.Kind {
		case protocol.Surrender:
			d.escrow, d.surrendered, d.resting = 0, seq, true
		case protocol.Spend:
			l.spends++
			// A spend to no account bounces. Refusing it would wedge the log.
			if e.To < l.accounts.len {
				l.credit(e.To, e.Amount)
				paid += e.Amount
			}
		}
	}
	d.tip, d.head = run.Last(), head
	d.spent = min(d.spent+paid, protocol.MaxAmount)
	l.credit(d.account, -paid)
	a := l.editAccount(d.account)
	a.escrow -= before - d.escrow
	a.turnover += paid
	l.post(protocol.Posting{Account: d.account, Run: *run, Accounts: l.accounts.len})
}

// bar ends a device's refills. The command that proves its offence stays in the
// archive at this height, for the stewards.
func (l *Ledger) bar(id protocol.DeviceID, offence protocol.Code) (code protocol.Code, changed bool) {
	if l.devices.at(id).barredAt > 0 {
		return offence, false
	}
	d := l.editDevice(id)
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
