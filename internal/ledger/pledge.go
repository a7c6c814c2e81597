package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// Two devices of one account that each read "not paid yet" would both pay a request. So a device with
// signal first pledges to pay it, and the ledger gives each request to one device at a time.

// maxPledges bounds an account's rows, the ended ones too.
const maxPledges = 1024

// A pledge is what the ledger remembers of one request. Once it has ended, it stays for protocol.PledgeFresh,
// which is as long as a command that rests on an earlier read could be taken.
type pledge struct {
	to  protocol.AccountID
	ref string

	holder      protocol.DeviceID // 0 once it has ended
	after, read uint64            // the After and Height of the holder's command
	ended       uint64            // the height at which it last did
	at          protocol.Time     // when it last changed
}

func (p *pledge) walk(c *codec.Codec) {
	codec.Signed(c, &p.to)
	walkText(&p.ref, c)
	codec.Signed(c, &p.holder)
	codec.Signed(c, &p.after, &p.read, &p.ended)
	codec.Signed(c, &p.at)
}

// pledgesOf returns a list that snapshots may share, and so must not be changed.
func (s *state) pledgesOf(id protocol.AccountID) []pledge {
	if id >= s.pledges.len {
		return nil
	}
	return *s.pledges.at(id)
}

// lapsed reports whether a row no longer counts. A holder that never returns keeps it for a grant's lifetime, since it may have paid.
func (s *state) lapsed(p pledge) bool {
	if p.holder == 0 {
		return s.now > p.at.Add(protocol.PledgeFresh)
	}
	return s.now > p.at.Add(s.present().GrantLifetime)
}

// judgePledge gives the verdict on a pledge, and the request's new row if it is to change. It changes nothing.
func (l *Ledger) judgePledge(c *protocol.Pledge) (protocol.Result, *pledge) {
	d := l.devices.at(c.Device)
	if code := d.standingRefusal(); code != protocol.OK {
		return protocol.Result{Code: code}, nil
	}
	row, others := pledge{to: c.To, ref: protocol.RequestIn(c.Ref)}, 0
	for _, p := range l.pledgesOf(d.account) {
		switch {
		case l.lapsed(p):
		case p.to == row.to && p.ref == row.ref:
			row = p
		default:
			others++
		}
	}
	own := row.holder == c.Device
	fresh := row.ended <= c.Height && c.Height <= l.lastHeight() && c.Time <= l.now && l.now <= c.Time.Add(protocol.PledgeFresh)
	switch {
	case c.Withdraw && (own && row.read <= c.Height || row.holder == 0 && fresh && others < maxPledges): // It may overtake its pledge.
		row.holder, row.ended = 0, l.height
	case c.Withdraw:
		return protocol.Result{}, nil
	case row.holder != 0 && !own:
		return protocol.Result{Code: protocol.Pledged, Device: row.holder}, nil
	case !fresh:
		return protocol.Result{Code: protocol.StaleRequest}, nil
	case own && c.Height <= row.read && c.After <= row.after:
		return protocol.Result{}, nil
	case others >= maxPledges:
		return protocol.Result{Code: protocol.OverBudget}, nil
	case own:
		row.after, row.read = max(row.after, c.After), max(row.read, c.Height)
	default:
		row.holder, row.after, row.read = c.Device, c.After, c.Height
	}
	row.at = l.now
	return protocol.Result{}, &row
}

// lastHeight is that of the last whole block, whether or not another is being applied.
func (l *Ledger) lastHeight() uint64 {
	if l.block != nil {
		return l.height - 1
	}
	return l.height
}

func (l *Ledger) pledge(c *protocol.Pledge) (result protocol.Result, changed bool) {
	result, row := l.judgePledge(c)
	if row == nil {
		return result, false
	}
	account := l.devices.at(c.Device).account
	l.forgetPledges(account, func(p pledge) bool { return p.to == row.to && p.ref == row.ref })
	l.setPledges(account, append(slices.Clip(l.pledgesOf(account)), *row))
	return result, true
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

// dropUnpaidPledges is for a device that has handed over its whole log with a new request. It pays
// as soon as it has pledged, so what it pledged long before and has not paid, it never will.
func (l *Ledger) dropUnpaidPledges(id protocol.DeviceID) {
	l.forgetPledges(l.devices.at(id).account, func(p pledge) bool { return p.holder == id && l.now > p.at.Add(protocol.PledgeFresh) })
}

// forgetPledges removes some of an account's rows, and all that have lapsed.
func (l *Ledger) forgetPledges(account protocol.AccountID, some func(pledge) bool) {
	if rows := l.pledgesOf(account); len(rows) > 0 {
		l.setPledges(account, slices.DeleteFunc(slices.Clone(rows), func(p pledge) bool { return l.lapsed(p) || some(p) }))
	}
}

func (l *Ledger) setPledges(account protocol.AccountID, rows []pledge) {
	if l.pledges.skipTo(account + 1); len(rows) == 0 {
		rows = nil
	}
	*l.pledges.edit(account) = rows
}
