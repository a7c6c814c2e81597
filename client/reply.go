package client

import (
	"cmp"
	"slices"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/platform/codec"
	"ferrowmere.coop/tallyline/protocol"
)

// errNotCarried answers any request of an exchange that its parcel did not make.
var errNotCarried = protocol.Errorf(protocol.Unavailable, "this is left to the next parcel or sync")

// Open checks the reply to one of a device's parcels, and applies it as Exchange would have. It uses no network.
//
// Replies may come late, twice or in any order. One that is older than what the device has heard since is no error: the
// result then has the device's present status, and no Account. A reply to another device's parcel fails with protocol.NotYours,
// one that the committee did not sign with BadProof, and other bytes as in Describe. None of those changes the device.
func Open(d *device.Device, raw []byte) (Exchanged, error) {
	roster, key := d.Roster(), d.Identity().Key
	e, err := protocol.DecodeEnvelope(roster.Ledger, raw)
	if err != nil {
		return Exchanged{}, err
	}
	reply, err := e.OpenReply(roster.Ledger, key)
	if err != nil {
		return Exchanged{}, err
	}
	found, err := roster.VerifyReply(reply, protocol.PublicKeyOf(key), e.Epoch)
	if err != nil {
		return Exchanged{}, err
	}
	o := opener{exchange: &exchange{device: d}, reply: reply, found: found}
	if err := codec.Decode(reply.Ticket.Note, o.sent.Walk); err != nil {
		return Exchanged{}, protocol.ErrNewer
	}
	o.send, o.restore = o.answer, func(protocol.Witness) error { return errNotCarried }
	err = o.open()
	return o.Exchanged, err
}

// An opener is an exchange whose answers have all come already.
type opener struct {
	*exchange
	reply *protocol.Reply
	found *protocol.Findings
	sent  device.Dispatch
}

func (o *opener) open() error {
	d, f := o.device, &o.reply.Sync
	seen, err := d.Height(o.found.Roster) // which learns its handovers
	if err != nil {
		return err
	} else if d.Roster().LossAcceptedSince(f.Outcome.Epoch) {
		return protocol.Errorf(protocol.Unavailable, "the committee has recovered from a loss since it made this reply; nothing is lost, so pack another parcel")
	}
	late := seen > o.found.Height
	o.last = o.answer(Request{Kind: CatchUp})
	refused := o.takeRefill(late)
	status, err := d.Status()
	if err != nil || status.Dropped {
		return cmp.Or(refused, err)
	}
	if o.begin(status, true); late {
		return refused
	}
	// A committee that has left office may no longer be honest, and unlike a confirmation, an answer does not show when it was signed.
	if o.found.Roster.Epoch() == o.epoch {
		err = o.takeAnswers()
	}
	if o.Refilled && o.untold {
		err = cmp.Or(err, d.Keep(nil, func(t *sales.Table) { o.tell(t, nil) }))
	}
	status, unread := d.Status()
	o.Synced.Status, o.Waiting = status, status.Waiting
	return cmp.Or(refused, err, unread)
}

// takeRefill adopts the answer to the parcel's last sync. Whatever the device gives back, the ledger hears of it with the next.
func (o *opener) takeRefill(late bool) error {
	d := o.device
	synced, standing, err := o.adopt(&o.reply.Sync, device.Offer{Through: o.sent.Through}, func(f *protocol.Confirmation) (device.Status, error) {
		if _, err := d.AdoptCarried(f, o.sent); err != nil {
			return device.Status{}, err
		} else if err := o.heedOrders(f.Result.Standing); err != nil {
			return device.Status{}, err
		}
		return d.Status()
	})
	if err = synced.heedStop(err); err != nil {
		return err
	}
	// One of the parcel's earlier requests may have won the grant, or a later parcel's.
	if late && synced.Stopped == protocol.OK || synced.Refusal == protocol.StaleRequest && standing.Granted >= o.sent.First {
		synced.Refusal = protocol.OK
	}
	synced.Balance = nil
	o.Synced, o.Next, o.Refilled, o.untold = synced, synced.next(), true, true
	return nil
}

// heedOrders has the device obey the account that the reply shows, if the answer to its sync has no advice that counts by itself.
func (o *opener) heedOrders(s *protocol.Standing) error {
	if o.found.Update == nil || s.Granted == 0 {
		return nil
	}
	account := &o.found.Update.Account
	self, _ := DeviceIn(account, s.Device)
	bound := boundIn(account, self, o.found.Roster.Epoch(), self.Cap)
	switch bound.Through = s.Granted; {
	case s.Keep >= s.Allowance && refillsStopped(account, self):
	case s.Keep < s.Allowance && o.sent.Outdated(s) && bound.Most < self.Escrow: // That advice is not only about old habits.
		bound.Tip, bound.Most = s.Tip, s.Keep
	default:
		return nil
	}
	return o.device.Obey(bound)
}

func (o *opener) takeAnswers() error {
	if err := o.takeUpdate(); err != nil {
		return err
	}
	for _, step := range []func() error{o.takeStretches, o.takeDoubts, o.takeRivals, o.resolveOwn} {
		if err := step(); err != nil && err != errNotCarried {
			return err
		}
	}
	if card := o.found.Card; card != nil && o.Account != nil && card.Name == o.Account.Name {
		return o.device.KeepName(card)
	}
	return nil
}

// takeUpdate applies the update. Since it was asked for, the device may have settled some of its receipts, and taken others.
func (o *opener) takeUpdate() error {
	q, u := o.found.Asked, o.found.Update
	if u == nil {
		return nil
	}
	kept, err := o.device.Unsettled()
	if err != nil {
		return err
	}
	known := map[protocol.SpendID][]*receipt{}
	for _, m := range bySpend(kept) {
		known[m.SpendID] = append(known[m.SpendID], m)
	}
	// The digest of what was paid covers all that were asked about, so those that have settled stand in with what the device has kept of them.
	var receipts, settled []*receipt
	for _, id := range q.Spends {
		m := &receipt{Received: device.Received{SpendID: id}}
		if list := known[id]; len(list) > 0 {
			m, known[id] = list[0], list[1:]
		} else {
			settled = append(settled, m)
		}
		receipts = append(receipts, m)
	}
	if err := o.recall(settled); err != nil {
		return err
	}
	o.Lines = q.Limit
	open, err := o.apply(q, Answer{Update: u, Witness: o.found.Witness}, receipts, true)
	if err != nil {
		return err
	}
	if !u.Account.SalesOnly {
		o.Synced.Balance = &u.Account.Balance
	}
	if open = slices.DeleteFunc(open, func(m *receipt) bool { return m.Waits != protocol.OK }); len(open) == 0 {
		return nil
	}
	for _, m := range open {
		m.Facts, m.HandedIn, m.Verdict = sales.Facts{}, true, sales.NeedsCloserLook
	}
	_, _, err = o.device.Settle(sales.Answers{Stamp: protocol.Stamp{Epoch: o.epoch, Height: u.Account.Height}, At: u.Account.Time, Questions: open})
	return err
}

// recall fills in receipts that have settled, however long ago.
func (o *opener) recall(settled []*receipt) error {
	if len(settled) == 0 {
		return nil
	}
	return o.device.Edit(func(t *sales.Table) {
		for _, m := range settled {
			m.From, m.Entry = t.Credited(m.SpendID)
		}
	})
}

// takeStretches notes how far the ledger has got with each long receipt that is still open.
func (o *opener) takeStretches() error {
	reached := map[protocol.DeviceID]uint64{}
	for name, view := range o.found.Spends {
		if view.Confirmed && name.Entry == (protocol.ShortHash{}) {
			reached[name.Device] = max(reached[name.Device], name.Seq)
		}
	}
	if len(reached) == 0 {
		return nil
	}
	kept, err := o.device.Unsettled()
	if err != nil {
		return err
	}
	for _, m := range kept {
		if reached[m.Device] == 0 {
			continue
		}
		stretches, _, err := o.device.HandIns(m)
		if lacking := slices.DeleteFunc(stretches, func(c []byte) bool { return o.endOf(c) <= reached[m.Device] }); len(lacking) < len(stretches) {
			err = o.device.Edit(func(t *sales.Table) { t.DropConfirmed(&m, len(lacking)) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeDoubts pursues the receipts that the parcel named, as far as the reply goes.
func (o *opener) takeDoubts() error {
	kept, err := o.device.Unsettled()
	if err != nil {
		return err
	}
	named := slices.DeleteFunc(bySpend(kept), func(m *receipt) bool {
		_, found := o.found.Spends[protocol.SpendName{SpendID: m.SpendID, Entry: m.Entry.ShortHash()}]
		return !found
	})
	if len(named) == 0 {
		return nil
	}
	o.inOffice.Store(true) // Each verdict is later than the parcel's sync.
	open, err := o.review(named)
	for _, m := range open {
		if command, _ := o.device.HandIn(*m); err == nil && o.verdictOn(command) != nil {
			if err = o.pursue([]*receipt{m}); err == errNotCarried {
				err = nil
			}
		}
	}
	return err
}

func (o *opener) takeRivals() error {
	rivals, err := o.device.Rivals()
	for _, rival := range rivals {
		if err := o.reportRival(rival); err != nil && protocol.CodeOf(err) != protocol.Unavailable {
			return err
		}
	}
	return err
}

func (o *opener) verdictOn(command []byte) *protocol.Confirmation {
	id := protocol.CommandID(command)
	if i := slices.IndexFunc(o.reply.Verdicts, func(f protocol.Confirmation) bool { return f.Result.Command == id }); i >= 0 {
		return &o.reply.Verdicts[i]
	}
	return nil
}

// answer takes the place of the committee.
func (o *opener) answer(r Request) Answer {
	a := Answer{Newest: o.reply.Sync.Outcome, Height: o.found.Height, View: new(protocol.View)}
	a.Newest.Height = a.Height
	switch {
	case r.Kind == CatchUp:
	case r.Kind == Query && r.Query.Kind == protocol.QuerySpends:
		for i, id := range r.Query.Spends {
			view, found := o.found.Spends[protocol.SpendName{SpendID: id, Entry: r.Query.ShortHashes[i]}]
			if a.View.Spends = append(a.View.Spends, view); !found {
				a.Err = errNotCarried
			}
		}
	default:
		if a.Confirmation = o.verdictOn(r.Command); a.Confirmation == nil {
			a.Err = errNotCarried
		}
	}
	return a
}
