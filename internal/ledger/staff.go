package ledger

import (
	"slices"

	"ferrowmere.coop/tallyline/protocol"
)

// A till for staff is a receive-only device. It reads the account's sales and their refunds, and nothing else that
// tells of money: no wages, purchases or dues, no balance or limit, and nothing of what other devices carry or pay.

// isStaffTill goes by the present rules, so that a till cannot read more at an old height. Under version 1 it reads
// all, since nodes that are not upgraded would tell it, and would not co-sign less.
func (l *Ledger) isStaffTill(account protocol.AccountID, key protocol.PublicKey) bool {
	if l.Rules() < 2 || account >= l.accounts.len {
		return false
	}
	for _, d := range l.devicesOf(account) {
		if d.key == key {
			return d.receiveOnly
		}
	}
	return false
}

// isAboutSale reports whether a line of an account's statement is a sale, a refund of one, or stands in for one.
func isAboutSale(line *protocol.Line, account protocol.AccountID) bool {
	switch line.Kind {
	case protocol.MovedBySpend:
		isRefund := line.Refund != protocol.SpendID{}
		return line.From != line.To && isRefund == (line.From == account)
	case protocol.MovedByMakingGood:
		return line.To == account
	case protocol.MovedByRecouping:
		return line.From == account
	}
	return false
}

// Statement returns the page that q asks for, of the lines that its asker may read. whole answers with all lines.
//
// A device takes short news for all that there is, so the page is filled. Its cursor leads to a line that may be read too.
func (s Screen) Statement(q *protocol.Query, whole func(*protocol.Query) (*protocol.Statement, error)) (*protocol.Statement, error) {
	if !s.staff {
		return whole(q)
	}
	page, next := &protocol.Statement{Entries: []protocol.Line{}}, *q
	for next.Limit = q.PageSize(); ; {
		next.Limit = min(2*next.Limit, protocol.MaxPage)
		found, err := whole(&next)
		if err != nil {
			return nil, err
		}
		for i := range found.Entries {
			switch line := &found.Entries[i]; {
			case !isAboutSale(line, q.Account):
			case len(page.Entries) < q.PageSize():
				page.Entries = append(page.Entries, *line)
			case i == 0:
				page.Next = next.Cursor
				return page, nil
			default:
				next.Limit = i
				if found, err = whole(&next); err != nil {
					return nil, err
				}
				page.Next = found.Next
				return page, nil
			}
		}
		if next.Cursor = found.Next; len(found.Next) == 0 {
			return page, nil
		}
	}
}

// keepToSales screens the account and the spends of a view. Its statement must come from Statement.
func (s Screen) keepToSales(q *protocol.Query, view *protocol.View) {
	if view.Account != nil {
		view.Account = withoutAmounts(view.Account)
	}
	// A till may hold the receipt of any payment to its account. These queries tell it no more than whether that is paid.
	holdsReceipts := q.Kind == protocol.QueryUpdate || len(q.ShortHashes) > 0
	for i := range view.Spends {
		v := &view.Spends[i]
		if v.Line != nil && !isAboutSale(v.Line, q.Account) && !(holdsReceipts && v.Line.To == q.Account) {
			v.Line = nil
		}
		v.Bounced = v.Bounced && !slices.Contains(s.siblings, v.Device)
	}
}

// withoutAmounts lists what a till needs, so that a field which is added later is withheld until it is listed here.
func withoutAmounts(v *protocol.AccountView) *protocol.AccountView {
	shown := &protocol.AccountView{
		Account: v.Account, Name: v.Name, Origin: v.Origin, Height: v.Height, Time: v.Time, SalesOnly: true,
		Closed: v.Closed, Paused: v.Paused, Suspended: v.Suspended, Recovery: v.Recovery, Invited: v.Invited,
	}
	for _, d := range v.Devices {
		shown.Devices = append(shown.Devices, protocol.DeviceView{
			Device: d.Device, Name: d.Name, Key: d.Key, Cap: protocol.MaxAmount, Main: d.Main, ReceiveOnly: d.ReceiveOnly, Lost: d.Lost, TurnEnds: d.TurnEnds,
		})
	}
	return shown
}
