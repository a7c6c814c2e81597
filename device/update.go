package device

import (
	"slices"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// Inquire plans an update about some receipts, unless a loss has been accepted since an epoch. It asks for no
// lines until the caller sets a Limit. It asks who has stopped if the device takes payments, or if till is set.
func (d *Device) Inquire(epoch uint32, about []*sales.Question, till bool) (protocol.Query, error) {
	q := protocol.Query{Kind: protocol.QueryUpdate, Newest: true, Spends: make([]protocol.SpendID, len(about))}
	for i := range about {
		q.Spends[i] = about[i].SpendID
	}
	err := d.heed(epoch, func() error {
		return d.consult(func(t *sales.Table) {
			q.Account, q.Height, q.Since = d.Account, d.newest(), t.Top
			q.CorrectedAfter = t.CorrectedAfter()
			if till || d.ownStall().Asked || t.HasTaken {
				q.StoppedSince, q.Named = d.stoppedSince(), true
			}
		})
	})
	return q, err
}

// Apply takes in an update that was asked for in an epoch, in one operation. The device keeps its height, its time and who
// has stopped, and work puts the rest in the table. If whole is set, the device also keeps the account, as Keep does.
func (d *Device) Apply(askedIn uint32, u *protocol.Update, whole bool, work func(*sales.Table)) error {
	return d.heed(askedIn, func() error {
		if len(u.Fates)+len(u.News) > 0 && d.saw(protocol.Stamp{Epoch: askedIn, Height: u.Account.Height}) {
			d.noteCore()
		}
		if d.keepStopped(u.Account.Time, u.Stopped); !whole {
			return d.keep(nil, work)
		}
		return d.keep(&u.Account, work)
	})
}

// Keep is Table for what the committee has said of the account. It first takes the device's turns from a view,
// unless that is nil, and afterwards drops from the log what the table has taken in.
func (d *Device) Keep(view *protocol.AccountView, work func(*sales.Table)) error {
	return d.do(func() error { return d.keep(view, work) })
}

func (d *Device) keep(view *protocol.AccountView, work func(*sales.Table)) error {
	if view != nil {
		d.keepTurns(view)
		d.dropFormerName(view.Name)
	}
	var recorded uint64
	var undone []protocol.ActionKind
	err := d.edit(func(t *sales.Table) {
		if d.missedNews {
			t.Touch() // so that it remembers that in the record's place
		}
		work(t)
		recorded, undone = t.Recorded, t.Undone()
	})
	if d.missedNews != (err != nil) {
		d.missedNews = !d.missedNews
		d.unsaved = appendPart(d.unsaved, partMissedNews, &d.missedNews)
	}
	if err != nil {
		return err
	}
	for _, kind := range undone {
		if n := (Notice{Kind: OrderUndone, Why: protocol.Code(kind)}); !slices.Contains(d.notices, n) {
			d.notify(n)
		}
	}
	for seq := range d.strayed() {
		if d.isInDoubt(seq) { // its member has yet to be told if it bounced
			recorded = min(recorded, seq-1)
		}
	}
	d.recorded = recorded
	return nil
}

// KeepAccount keeps a view of the account that the device has read between syncs.
func (d *Device) KeepAccount(view *protocol.AccountView) error {
	return d.Keep(view, func(t *sales.Table) { t.Hear(view, func(*sales.Heard) {}) })
}
