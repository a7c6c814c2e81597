package member

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A device takes over a lost device's standing order in three steps, after any of which it may be killed or lost itself. It puts its number on
// the order in the lost device's memo, which only one device can win. It then lists the order as its own, and lastly strikes it out there.

// legaciesMemo names the table's note of the lost devices' memos that the device has dealt with.
var legaciesMemo = []byte("legacies")

// memoTries bounds how often one sync starts again because another device or program has changed a memo first.
const memoTries = 3

// listing returns the account as the device last heard of it, or nil if the device can write no memo.
func (a Account) listing() (*protocol.AccountView, device.Status) {
	if a.Device.Roster().Committee().Rules < 4 {
		return nil, device.Status{}
	}
	status, err := a.Device.Status()
	heard, _ := a.Device.LastHeard()
	if self, found := client.DeviceIn(heard.Account, status.Device); err != nil || !found || status.Stopped != protocol.OK || self.ReceiveOnly || self.Barred != protocol.OK {
		return nil, status
	}
	return heard.Account, status
}

// ownMemo has as many of the orders as fit. Only an earlier release can have added more.
func ownMemo(orders []sales.Standing, confirmed uint64) []byte {
	list := sales.ListOf(orders, confirmed)
	for len(list.Encode()) > protocol.MaxMemoBytes {
		list = list[:len(list)-1]
	}
	return list.Encode()
}

// ShareStanding tells the ledger what the device's standing orders are, and what the member has decided about a lost device's, and it
// fetches those. It uses the network only if any of that has changed. AfterSync calls it, and so should whoever retires a device.
func (a Account) ShareStanding(ctx context.Context, c *client.Client) error {
	return cmp.Or(a.inherit(ctx, c), a.listOwn(ctx, c), a.inherit(ctx, c))
}

func (a Account) listOwn(ctx context.Context, c *client.Client) error {
	view, status := a.listing()
	if view == nil {
		return nil
	}
	for try := 1; ; try++ {
		orders, err := a.Standing()
		self, _ := client.DeviceIn(view, status.Device)
		body := ownMemo(orders, status.Confirmed)
		if err != nil || self.Memo.Hash == protocol.MemoHash(body) {
			return err
		} else if err = a.writeMemo(ctx, c, &self, body); protocol.CodeOf(err) != protocol.StaleRequest || try == memoTries {
			return err
		} else if view, err = c.ReadAccount(ctx, a.Device, 0); err != nil {
			return err
		}
	}
}

// writeMemo replaces the memo that a view of a device shows, and brings that view up to date, and the table's too.
func (a Account) writeMemo(ctx context.Context, c *client.Client, of *protocol.DeviceView, body []byte) error {
	mark, err := c.WriteMemo(ctx, a.Device, *of, body)
	if err != nil {
		return err
	}
	of.Memo = mark
	return a.edit(func(t *sales.Table) {
		t.Hear(nil, func(h *sales.Heard) {
			for i, d := range cmp.Or(h.Account, new(protocol.AccountView)).Devices {
				if d.Device == of.Device {
					h.Account.Devices[i].Memo = of.Memo
				}
			}
		})
	})
}

// legaciesIn is a text that changes whenever a lost device's memo does.
func legaciesIn(view *protocol.AccountView) []byte {
	var marks []byte
	for _, d := range view.Devices {
		if d.Lost && d.Memo.Hash != (protocol.ShortHash{}) {
			marks = fmt.Append(marks, d.Device, d.Memo.Hash, "\n")
		}
	}
	return marks
}

// inherit brings the device's orders and the lost devices' memos into agreement.
func (a Account) inherit(ctx context.Context, c *client.Client) error {
	view, _ := a.listing()
	if view == nil {
		return nil
	}
	orders, err := a.Device.StandingOrders()
	known, unread := device.Peek(a.Device, func(t *sales.Table) []byte { return t.Memo(legaciesMemo) })
	decided := slices.ContainsFunc(orders, func(s sales.Standing) bool { return s.Legacy.Stage != sales.Owned && !s.Legacy.Waits() })
	if err = cmp.Or(err, unread); err != nil || !decided && bytes.Equal(known, legaciesIn(view)) {
		return err
	}
	for try := 1; ; try++ {
		e, err := a.readEstate(ctx, c)
		if err == nil {
			err = a.settleEstate(ctx, c, e)
		}
		if protocol.CodeOf(err) != protocol.StaleRequest || try == memoTries {
			return err
		}
	}
}

// An estate is the account's devices and their lists, as of one height.
type estate struct {
	view  *protocol.AccountView
	lists map[protocol.DeviceID]sales.List
	self  protocol.DeviceID
}

func (a Account) readEstate(ctx context.Context, c *client.Client) (e estate, err error) {
	var memos []protocol.MemoView
	if e.view, memos, err = c.ReadMemos(ctx, a.Device); err != nil {
		return e, err
	}
	e.self, e.lists = a.Device.Identity().Device, map[protocol.DeviceID]sales.List{}
	for _, memo := range memos {
		if e.lists[memo.Device], err = a.listIn(memo.Body); err != nil {
			return e, err
		}
	}
	return e, nil
}

// listIn leaves out whatever no member could have ordered.
func (a Account) listIn(memo []byte) (list sales.List, _ error) {
	for _, item := range sales.DecodeList(memo) {
		if len(list) == MaxStanding || !item.Sound() || slices.ContainsFunc(list, func(o sales.Item) bool { return o.ID == item.ID }) {
			continue
		}
		switch err := a.checkTerms(item.Schedule); protocol.CodeOf(err) {
		case protocol.OK:
			list = append(list, item)
		case protocol.Malformed, protocol.BadAmount, protocol.TooLarge:
		default:
			return nil, err
		}
	}
	return list, nil
}

func (e estate) inUse(id protocol.DeviceID) bool {
	d, found := client.DeviceIn(e.view, id)
	return found && !d.Lost
}

// isOpen reports whether no other device has a lost device's order. One that won it may have been lost before it listed it.
func (e estate) isOpen(item sales.Item) bool {
	return item.TakenBy == 0 || item.TakenBy == e.self || !e.inUse(item.TakenBy) && !e.lists[item.TakenBy].Pays(item.Schedule)
}

// find returns the item that an order goes on from, or nil if that is no longer open.
func (e estate) find(l sales.Legacy) *sales.Item {
	list := e.lists[l.Device]
	if i := slices.IndexFunc(list, func(item sales.Item) bool { return item.ID == l.ID }); i >= 0 && !e.inUse(l.Device) && e.isOpen(list[i]) {
		return &list[i]
	}
	return nil
}

// isPaid reports whether a device in use pays just the same as an order, other than by a twin of it from the same lost device.
func (e estate) isPaid(s sales.Standing, orders []sales.Standing) bool {
	for id, list := range e.lists {
		if id != e.self && e.inUse(id) && list.Pays(s.Schedule) {
			return true
		}
	}
	return slices.ContainsFunc(orders, func(o sales.Standing) bool {
		return o.Legacy.Device != s.Legacy.Device && !o.Legacy.Waits() && o.Legacy.Stage != sales.Declined && o.Next != "" && o.PaysAs(s.Schedule)
	})
}

// settleEstate writes each memo that the member's decisions change, and follows each change in the device's own orders.
func (a Account) settleEstate(ctx context.Context, c *client.Client, e estate) error {
	orders, err := a.follow(e)
	status, unread := a.Device.Status()
	if err = cmp.Or(err, unread); err != nil {
		return err
	}
	self, _ := client.DeviceIn(e.view, e.self)
	listed, finished := self.Memo.Hash == protocol.MemoHash(ownMemo(orders, status.Confirmed)), true
	for i, d := range e.view.Devices {
		if !d.Lost {
			continue
		}
		var left sales.List
		for _, item := range e.lists[d.Device] {
			stage := sales.Offered
			if at := heirOf(orders, d.Device, item); at >= 0 {
				stage = orders[at].Legacy.Stage
			} else if item.TakenBy == e.self { // and cancelled since
				stage = sales.Declined
			} else if e.isOpen(item) { // the offer could not be saved
				finished = false
			}
			if !e.isOpen(item) || stage == sales.Offered || stage == sales.Clashed {
				left = append(left, item)
			} else if stage != sales.Declined && (stage != sales.Owned || !listed) {
				item.TakenBy = e.self
				left, finished = append(left, item), false
			}
		}
		if !slices.Equal(left, e.lists[d.Device]) {
			if err := a.writeMemo(ctx, c, &e.view.Devices[i], left.Encode()); err != nil {
				return err
			}
			e.lists[d.Device] = left
			if orders, err = a.follow(e); err != nil {
				return err
			}
			listed = self.Memo.Hash == protocol.MemoHash(ownMemo(orders, status.Confirmed))
		}
	}
	dealtWith := legaciesIn(e.view)
	if !finished {
		dealtWith = []byte("unfinished")
	}
	return a.edit(func(t *sales.Table) { t.KeepMemo(legaciesMemo, dealtWith) })
}

// heirOf returns the index of the order that goes on from a lost device's, or -1.
func heirOf(orders []sales.Standing, from protocol.DeviceID, item sales.Item) int {
	return slices.IndexFunc(orders, func(s sales.Standing) bool { return s.Legacy.Device == from && s.Legacy.ID == item.ID })
}

// follow changes the device's orders to agree with an estate, in one write, and returns them all.
func (a Account) follow(e estate) (_ []sales.Standing, err error) {
	a.Device.Together(func(d *device.Device) {
		var orders []sales.Standing
		orders, err = d.StandingOrders()
		edit := func(id string, work func(*sales.Table, *sales.Standing)) {
			if err == nil {
				_, err = d.EditStanding(id, func(t *sales.Table, s *sales.Standing) error { work(t, s); return nil })
			}
		}
		for _, order := range orders {
			if order.Legacy.Stage != sales.Owned {
				edit(order.ID, func(_ *sales.Table, s *sales.Standing) { e.advance(s, orders) })
			}
		}
		for _, lost := range e.view.Devices {
			for _, item := range e.lists[lost.Device] {
				if lost.Lost && e.isOpen(item) && item.TakenBy != e.self && heirOf(orders, lost.Device, item) < 0 {
					id := unusedID(orders, item.ID)
					edit(id, func(t *sales.Table, s *sales.Standing) {
						*s = t.Offer(lost.Device, item)
						s.ID, orders = id, append(orders, sales.Standing{Schedule: sales.Schedule{ID: id}})
					})
				}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return a.Device.StandingOrders()
}

func (e estate) advance(s *sales.Standing, orders []sales.Standing) {
	item, stage := e.find(s.Legacy), &s.Legacy.Stage
	switch won := item != nil && item.TakenBy == e.self; {
	case item == nil && (*stage == sales.Offered || *stage == sales.Declined):
		*s = sales.Standing{}
	case *stage == sales.Accepted && won, *stage == sales.Insisted && (won || item == nil):
		*stage = sales.Owned
	case *stage == sales.Accepted && (item == nil || e.isPaid(*s, orders)):
		*stage = sales.Clashed
	}
}

// unusedID adds a number to an ID that one of some orders has.
func unusedID(orders []sales.Standing, wanted string) string {
	id := wanted
	for n := 2; named(orders, id).ID != ""; n++ {
		id = fmt.Sprintf("%s-%d", client.Clip(wanted, maxID-10), n)
	}
	return id
}

// decline keeps a lost device's order that the member has cancelled, until the ledger has heard. Its ID is one that no member can give.
func (a Account) decline(order sales.Standing) error {
	order.ID, order.Legacy.Stage = fmt.Sprintf("\x00%d %x", order.Legacy.Device, order.Legacy.ID), sales.Declined
	_, err := a.Device.EditStanding(order.ID, func(_ *sales.Table, s *sales.Standing) error { *s = order; return nil })
	return err
}
