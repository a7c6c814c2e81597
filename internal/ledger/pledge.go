package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Two devices of one account that each read "not paid yet" would both pay a request. So a device with
// signal first pledges to pay it, and the ledger gives each request to one device at a time.

// maxPledges bounds three things, so that an account's rows stay few: the pledges that one device has open, which it ends by handing
// over its log; those of the account's lost and barred devices; and the ended ones. Under version 4 it bounds all of the rows together.
const maxPledges = 1024

// A pledge is what the ledger remembers of one device's word on one request. Once it has ended, it stays for protocol.PledgeFresh,
// which is as long as a command that rests on an earlier read could be taken.
type pledge struct {
	to  protocol.AccountID
	ref string

	holder      protocol.DeviceID // 0 once it has ended
	after, read uint64            // the After and Height of the holder's command
	ended       uint64            // the height at which a pledge of this request last did
	at          protocol.Time     // when it last changed

	// These are 0 before version 5.
	left  protocol.Amount // what the holder leaves unpaid, which another device may pledge
	next  uint64          // the holder's NextRequest, if it gave one
	heard uint64          // if it gave none, the first request of the holder's that the ledger has seen since
}

func (p *pledge) walk(c *codec.Codec, rules int) {
	codec.Signed(c, &p.to)
	walkText(&p.ref, c)
	codec.Signed(c, &p.holder)
	codec.Signed(c, &p.after, &p.read, &p.ended)
	if codec.Signed(c, &p.at); rules >= 5 {
		codec.Signed(c, &p.left)
		codec.Signed(c, &p.next, &p.heard)
	}
}

// A pledgeRoom is what an account has besides its rows.
type pledgeRoom struct {
	forgotten uint64        // it stands for the ended height of every row that was dropped for room
	paid      protocol.Time // when its budget for pledges is whole again
}

func (r *pledgeRoom) walk(c *codec.Codec) {
	codec.Signed(c, &r.forgotten)
	codec.Signed(c, &r.paid)
}

// pledgesOf returns a list that snapshots may share, and so must not be changed.
func (s *state) pledgesOf(id protocol.AccountID) []pledge {
	if id >= s.pledges.len {
		return nil
	}
	return *s.pledges.at(id)
}

func (s *state) pledgeRoomOf(id protocol.AccountID) pledgeRoom {
	if id >= s.pledgeRooms.len {
		return pledgeRoom{}
	}
	return *s.pledgeRooms.at(id)
}

func (l *Ledger) editPledgeRoom(id protocol.AccountID) *pledgeRoom {
	l.pledgeRooms.skipTo(id + 1)
	return l.pledgeRooms.edit(id)
}

// lapsed reports whether a row no longer counts. A silent holder may have paid, so from version 5 time ends only the pledge of one that is stopped.
func (s *state) lapsed(p pledge) bool {
	if p.holder == 0 {
		return s.now > p.at.Add(protocol.PledgeFresh)
	}
	return s.now > p.at.Add(s.present().GrantLifetime) && (s.Rules() < 5 || s.isStopped(p))
}

// isStopped reports whether a pledge's holder is lost or barred, and so may never say what became of it.
func (s *state) isStopped(p pledge) bool {
	return p.holder != 0 && s.devices.at(p.holder).standingRefusal() != protocol.OK
}

// judgePledge gives the verdict on a pledge, and the device's new row for the request if that is to change. It changes nothing.
func (l *Ledger) judgePledge(c *protocol.Pledge) (protocol.Result, *pledge) {
	d := l.devices.at(c.Device)
	if code := d.standingRefusal(); code != protocol.OK {
		return protocol.Result{Code: code}, nil
	}
	row, rival, others := pledge{to: c.To, ref: protocol.RequestIn(c.Ref)}, protocol.DeviceID(0), 0
	var ended uint64
	for _, p := range l.pledgesOf(d.account) {
		switch {
		case l.lapsed(p):
			continue
		case p.to != row.to || p.ref != row.ref:
			if p.holder == c.Device || l.Rules() < 5 {
				others++
			}
			continue
		case p.holder == c.Device, p.holder == 0 && row.holder == 0:
			row = p
		case p.holder != 0 && (c.Due == 0 || c.Due > p.left): // This device has not counted that one's part.
			rival = p.holder
		}
		ended = max(ended, p.ended)
	}
	row.ended = ended
	own, left := row.holder == c.Device, max(0, c.Due-c.Amount)
	fresh := max(ended, l.pledgeRoomOf(d.account).forgotten) <= c.Height && c.Height <= l.lastHeight() && c.Time <= l.now && l.now <= c.Time.Add(protocol.PledgeFresh)
	switch {
	case c.Withdraw && (own && row.read <= c.Height || !own && rival == 0 && fresh && others < maxPledges): // It may overtake its pledge.
		row.holder, row.ended = 0, l.height
	case c.Withdraw:
		return protocol.Result{}, nil
	case rival != 0:
		return protocol.Result{Code: protocol.Pledged, Device: rival}, nil
	case !fresh:
		return protocol.Result{Code: protocol.StaleRequest}, nil
	case own && c.Height <= row.read && c.After <= row.after && c.NextRequest <= row.next && left >= row.left:
		return protocol.Result{}, nil
	case others >= maxPledges:
		return protocol.Result{Code: protocol.OverBudget}, nil
	case own:
		row.after, row.read, row.left, row.next = max(row.after, c.After), max(row.read, c.Height), min(row.left, left), max(row.next, c.NextRequest)
	default:
		row.holder, row.after, row.read, row.left, row.next = c.Device, c.After, c.Height, left, c.NextRequest
	}
	if row.at, row.heard = l.now, 0; c.NextRequest == 0 {
		row.next = 0 // An earlier pledge's says nothing of this one.
	}
	return protocol.Result{}, &row
}

// lastHeight is that of the last whole block, whether or not another is being applied.
func (l *Ledger) lastHeight() uint64 {
	if l.block != nil {
		return l.height - 1
	}
	return l.height
}

func (l *Ledger) pledge(v *protocol.Verified) (result protocol.Result, changed bool) {
	result, row := l.judgePledge(v.Pledge)
	if row == nil {
		return result, false
	}
	account := l.devices.at(v.Device).account
	if paid, fits := l.pledgesPaidWith(v); fits {
		l.editPledgeRoom(account).paid = paid
	}
	rows := l.pledgesBut(account, func(p pledge) bool {
		return p.to == row.to && p.ref == row.ref && (p.holder == 0 || p.holder == v.Device)
	})
	if rows = append(rows, *row); l.Rules() >= 5 && len(rows) > maxPledges {
		rows = l.thinPledges(account, rows)
	}
	l.setPledges(account, rows)
	return result, true
}

// thinPledges makes room, and refuses nothing for it. The older half of too many ended rows become one height, so a device
// that read before it must read again. Of the stopped devices' pledges, the newest stay.
func (l *Ledger) thinPledges(account protocol.AccountID, rows []pledge) []pledge {
	var ends []uint64
	stopped := 0
	for _, p := range rows {
		if p.holder == 0 {
			ends = append(ends, p.ended)
		} else if l.isStopped(p) {
			stopped++
		}
	}
	if len(ends) > maxPledges {
		slices.Sort(ends)
		room := l.editPledgeRoom(account)
		room.forgotten = max(room.forgotten, ends[len(ends)/2])
	}
	forgotten, kept := l.pledgeRoomOf(account).forgotten, rows[:0]
	for _, p := range rows {
		if stopped > maxPledges && l.isStopped(p) {
			stopped--
		} else if p.holder != 0 || p.ended > forgotten {
			kept = append(kept, p)
		}
	}
	return kept
}

// meetPledges ends those of a device's pledges that a run of its spends pays.
func (l *Ledger) meetPledges(account protocol.AccountID, run *protocol.Segment) {
	type request struct {
		to  protocol.AccountID
		ref string
	}
	var open map[request]int
	for i, p := range l.pledgesOf(account) {
		if p.holder == run.Device {
			if open == nil {
				open = map[request]int{}
			}
			open[request{p.to, p.ref}] = i
		}
	}
	if open == nil {
		return
	}
	rows := slices.Clone(l.pledgesOf(account))
	for seq, e := range run.All() {
		if i, found := open[request{e.To, protocol.RequestIn(e.Ref)}]; found && seq > rows[i].after {
			rows[i].holder, rows[i].ended, rows[i].at = 0, l.height, l.now
		}
	}
	l.setPledges(account, rows)
}

// dropUnpaidPledges is for a device that has handed over its whole log with a new request. It pays as soon as it has pledged, so
// what it pledged before that request and has not paid, it never will. But a request may be days on its way, so from version 5 it
// must show that it is the later: by its number, or else by resting on an answer that the ledger gave after the pledge.
func (l *Ledger) dropUnpaidPledges(id protocol.DeviceID, request protocol.Request) {
	account := l.devices.at(id).account
	if len(l.pledgesOf(account)) == 0 {
		return
	}
	rows := l.pledgesBut(account, func(p pledge) bool {
		later := l.Rules() < 5 || p.next > 0 && request.Number >= p.next || p.heard > 0 && request.Basis.Request >= p.heard
		return p.holder == id && later && l.now > p.at.Add(protocol.PledgeFresh)
	})
	for i := range rows {
		if p := &rows[i]; l.Rules() >= 5 && p.holder == id && p.next == 0 && p.heard == 0 {
			p.heard = request.Number
		}
	}
	l.setPledges(account, rows)
}

// pledgesBut returns a copy of an account's rows, without some of them and without those that have lapsed.
func (l *Ledger) pledgesBut(account protocol.AccountID, some func(pledge) bool) []pledge {
	rows := l.pledgesOf(account)
	return slices.DeleteFunc(append(make([]pledge, 0, len(rows)+1), rows...), func(p pledge) bool { return l.lapsed(p) || some(p) })
}

func (l *Ledger) setPledges(account protocol.AccountID, rows []pledge) {
	if l.pledges.skipTo(account + 1); len(rows) == 0 {
		rows = nil
	}
	*l.pledges.edit(account) = rows
}
