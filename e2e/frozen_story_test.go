package e2e

import (
	"fmt"
	"math/rand/v2"
	"time"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

const day = 24 * time.Hour

// play is the history that testdata/frozen holds. The archive keeps only commands that change the ledger, so only those count.
func (h *history) play() {
	shop := h.open(0, 0).id
	h.order(p.OK, p.Action{Kind: p.SetLimit, Account: p.Reserve, Amount: 10_000_00})
	h.membersOrders()
	h.invitations()
	h.pledgesAndMemos(shop)
	h.overtakenParcel(shop)
	h.provedClaim(shop)
	h.quotas()
	h.payments(shop)
	h.stretches(shop)
	h.relays(shop)
	h.cheats(shop)
	h.lateSpends(shop)
	h.releasedGrants()
	h.caps(shop)
	h.advances(shop)
	h.handovers(shop)
	h.policyEdges()
	h.trade()
	h.rush(shop)
	h.cooperative()
	h.inbox()
	h.moveIn()
	h.vacantNumbers()
	h.checkpoint()
	h.payments(shop) // for a node to replay after the checkpoint
}

func (h *history) membersOrders() {
	m := h.open(100_00, 2)
	d, other := m.phones[0], m.phones[1]
	h.order(p.OK, p.Action{Kind: p.Suspend, Account: m.id})
	d.sync(p.Suspended, 10_00)
	h.order(p.OK, p.Action{Kind: p.Reinstate, Account: m.id})
	h.order(p.OK, p.Action{Kind: p.Pause, Account: m.id}, d.Key)
	d.sync(p.Paused, 10_00)
	h.order(p.OK, p.Action{Kind: p.Resume, Account: m.id}, m.recovery)
	h.order(p.OK, p.Action{Kind: p.SetMain, Account: m.id, Device: other.Device}, d.Key)
	other.sync(p.OK, 90_00)
	h.order(p.OK, p.Action{Kind: p.SetLimit, Account: m.id, Amount: 50_00})
	d.sync(p.NoCredit, 10_00)
	h.order(p.OK, p.Action{Kind: p.ReportLost, Account: m.id, Device: other.Device}, other.Key)
	other.sync(p.Lost, 10_00)
	h.order(p.Lost, p.Action{Kind: p.SetMain, Account: m.id, Device: other.Device}, m.recovery)
	add := p.Action{Kind: p.AddDevice, Account: m.id, Key: fixture.Public("till"), Name: "Till", ReceiveOnly: true, Replaces: []p.DeviceID{d.Device}}
	till := &phone{h: h, Log: &fixture.Log{Coop: h.coop, Key: fixture.Key("till"), Device: h.order(p.OK, add, m.recovery).Device}}
	till.sync(p.ReceiveOnly, 10_00)
	h.order(p.AlreadyEnrolled, add, m.recovery)
	h.order(p.OK, p.Action{Kind: p.AppointBookkeeper, Account: m.id, Key: fixture.Public("bookkeeper")}, m.recovery)
	h.order(p.OK, p.Action{Kind: p.DismissBookkeeper, Account: m.id}, m.recovery)
	h.order(p.OK, p.Action{Kind: p.ReplaceRecovery, Account: m.id, Key: fixture.Public("new sheet")}, m.recovery)
	h.order(p.OK, p.Action{Kind: p.Pause, Account: m.id}, fixture.Key("new sheet"))
	h.order(p.UnknownAccount, p.Action{Kind: p.Suspend, Account: m.id + 1})
	h.order(p.NotAllowed, p.Action{Kind: p.Suspend, Account: p.Reserve})
	h.order(p.UnknownDevice, p.Action{Kind: p.ReportLost, Account: m.id, Device: till.Device + 1})
	h.expect(p.OK, h.coop.OrderAfter(h.ledger.Point(), p.Action{Kind: p.Resume, Account: m.id}, h.now.Add(p.MaxOrderLife)))
	h.expect(p.OrderExpired, h.coop.OrderAfter(h.ledger.Point(), p.Action{Kind: p.Resume, Account: m.id}, h.now.Add(p.MaxOrderLife+1)))
}

// pledgesAndMemos leaves a pledge that is open, one that has been paid, and a lost device's memo.
func (h *history) pledgesAndMemos(shop p.AccountID) {
	m := h.open(100_00, 2)
	d, other := m.phones[0], m.phones[1]
	d.sync(p.OK, 10_00)
	pledge := func(want p.Code, by *phone, ref string) {
		h.expect(want, p.Pledge{Device: by.Device, To: shop, Ref: ref, Height: h.ledger.Height(), Time: h.ledger.Time()}.Sign(h.coop.Ledger, by.Key))
	}
	pledge(p.OK, d, "till-1-paid")
	pledge(p.OK, d, "till-1-open")
	d.Add(p.Entry{To: shop, Amount: 1_00, Ref: "till-1-paid/2.00"})
	d.sync(p.OK, 10_00)
	pledge(p.OK, other, "till-1-paid")
	pledge(p.Pledged, other, "till-1-open")
	h.expect(p.OK, p.Memo{Device: d.Device, Of: d.Device, Number: 1, Body: []byte("rent, milk")}.Sign(h.coop.Ledger, d.Key))
	h.order(p.OK, p.Action{Kind: p.ReportLost, Account: m.id, Device: d.Device}, m.recovery)
	h.expect(p.OK, p.Memo{Device: other.Device, Of: d.Device, Number: 2, Body: []byte("milk")}.Sign(h.coop.Ledger, other.Key))
}

// overtakenParcel has a parcel's request win a grant after a later payment has been handed in. Its device then pledges a part of a bill.
func (h *history) overtakenParcel(shop p.AccountID) {
	d := h.open(100_00, 1).phones[0]
	d.sync(p.OK, 10_00)
	d.Add(p.Entry{To: shop, Amount: 1_00})
	const number = 100
	carried := d.Sync(1, 1, p.Request{Number: number, Demand: p.Demand{Want: 20_00}, Carried: true, Used: 1_00})
	d.Add(p.Entry{To: shop, Amount: 2_00})
	h.expect(p.OK, d.HandIn(0, 2))
	h.expect(p.OK, carried)
	part := p.Pledge{Device: d.Device, To: shop, Ref: "till-1-part", After: 2, Height: h.ledger.Height(), Time: h.ledger.Time(), NextRequest: number + 1, Due: 5_00, Amount: 2_00}
	h.expect(p.OK, part.Sign(h.coop.Ledger, d.Key))
}

// provedClaim makes good a lost device's sale that the ledger has never seen.
func (h *history) provedClaim(shop p.AccountID) {
	m := h.open(100_00, 1)
	d := m.phones[0]
	d.pay(shop, 1_00, 1)
	h.order(p.OK, p.Action{Kind: p.ReportLost, Account: m.id, Device: d.Device}, m.recovery)
	sale := d.Payment(0, 1)
	charge := p.Action{Kind: p.ChargePayer, Account: m.id, To: shop, Amount: 1_00, Spend: sale.ID(), Sale: p.ShortHash{1}.For(p.ForStaff), Proof: sale.Proof()}
	h.order(p.NotOwed, charge)
	charge.Sale, charge.Proof = sale.Entry.ShortHash().For(p.ForStaff), nil
	h.order(p.NotOwed, charge)
	charge.Proof = sale.Proof()
	h.order(p.OK, charge)
}

func (h *history) invitations() {
	opening := p.Opening{Name: "Invited", Limit: 20_00, Recovery: fixture.Public("first invitation"), Invited: true}
	id := h.order(p.OK, p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{opening}}).Account
	for _, name := range []string{"first", "second"} {
		h.pass(p.InvitationLife.Std() - time.Millisecond)
		accept := p.Action{Kind: p.AcceptInvitation, Account: id, Key: fixture.Public(name + " phone"), Name: name, Recovery: fixture.Public(name + " sheet")}
		h.order(p.OK, accept, fixture.Key(name+" invitation"))
		h.order(p.OK, p.Action{Kind: p.Invite, Account: id, Key: fixture.Public("second invitation")})
	}
}

// quotas has one recovery key add devices until it is refused, with orders that expire too late among them.
func (h *history) quotas() {
	m := h.open(0, p.MaxDevices)
	add := p.Action{Kind: p.AddDevice, Account: m.id, Key: fixture.Public("one too many")}
	h.order(p.TooManyDevices, add, m.recovery)
	for added := (p.Result{Device: m.phones[0].Device}); added.Code == p.OK; {
		add.Key, add.Replaces = fixture.Public(fmt.Sprint("after ", added.Device)), []p.DeviceID{added.Device}
		added = h.block(h.coop.OrderAfter(h.ledger.Point(), add, h.now+1000, m.recovery))
	}
	for refusal := p.OrderExpired; refusal == p.OrderExpired; {
		refusal = h.block(h.coop.OrderAfter(h.ledger.Point(), p.Action{Kind: p.Pause, Account: m.id}, h.now.Add(2*p.MaxOrderLife), m.recovery)).Code
	}
}

func (h *history) payments(shop p.AccountID) {
	m := h.open(100_00, 1)
	d := m.phones[0]
	d.sync(p.OK, 50_00)
	d.Add(p.Entry{To: shop, Amount: 1_00, Time: 0, Ref: "bread"}, p.Entry{To: shop, Amount: 50, Time: 1 << 40, Refund: p.SpendID{Device: 1, Seq: 1}})
	d.pay(m.id+1, 2_00, 1) // bounces
	d.sync(p.OK, 50_00)
	typed := p.Entry{To: shop, Amount: 1_00, Time: int64(h.now / 1000), GrantedAt: h.now} // a tail states that time once
	d.Add(typed, typed, typed)
	h.expect(p.OK, d.HandIn(d.grant.Tip, d.Last()-1))
	d.sync(p.OK, 50_00)

	// A tail cannot reach back to the grant, so the ledger checks the total by the meter.
	d.pay(shop, 1, p.MaxTailEntries+10)
	h.expect(p.OK, d.HandIn(d.grant.Tip, d.grant.Tip+20))
	cut := fixture.Must(p.SignPayment(h.coop.Roster, d.Key, d.Segment(d.Last()-p.MaxTailEntries, d.Last()-1), d.Entries[d.Last()-1], d.grant.Tip, p.MaxTailEntries+10))
	cut.Meter = d.grant.Meter
	cut.Sign(h.coop.Ledger, d.Key)
	h.expect(p.OK, p.Command{HandIn: cut}.Encode(h.coop.Ledger))
	d.sync(p.OK, 50_00)
}

// stretches has a payee alone settle a receipt that lies two stretches and a tail past its grant.
func (h *history) stretches(shop p.AccountID) {
	d := h.open(100_00, 1).phones[0]
	d.sync(p.OK, 50_00)
	d.pay(shop, 1, 2*p.StretchEntries+10)
	last := d.Last()
	r := p.Receipt{Payment: *fixture.Must(p.SignPayment(h.coop.Roster, d.Key, d.Segment(last-p.MaxTailEntries, last-1), d.Entries[last-1], 0, p.Amount(last)))}
	r.Payment.Meter = d.grant.Meter
	r.Payment.Sign(h.coop.Ledger, d.Key)
	for i, first := uint64(0), uint64(1); i < r.Payment.Stretches(); i++ {
		end := r.Payment.StretchEnd(i)
		r.Stretches, first = append(r.Stretches, fixture.Must(r.Payment.SignStretch(h.coop.Roster, d.Key, d.Segment(first, end)))), end+1
	}
	for _, handIn := range r.HandIns() {
		h.expect(p.OK, p.Command{HandIn: handIn}.Encode(h.coop.Ledger))
	}
}

// relays has two payees' receipts overlap, and their payer's sync bring the rest. A relay then convicts a copy of that payer.
func (h *history) relays(shop p.AccountID) {
	d := h.open(100_00, 1).phones[0]
	d.sync(p.OK, 50_00)
	d.pay(shop, 1_00, 12)
	twin := d.backup()
	d.pay(shop, 1_00, 18)
	verifier := fixture.Must(verifiersOf(h.Nodes[0].Home, h.coop.Roster)(h.coop.Epoch()))
	after := func(tip uint64, raw []byte) []byte {
		return verifier.After(fixture.Must(verifier.Verify(raw)), tip, d.Head(tip)).Raw
	}
	relay := after(0, d.HandIn(0, 15))
	h.expect(p.OK, relay)
	h.expect(p.OK, after(10, d.HandIn(0, 20)))
	sync := p.Sync{Segment: d.Segment(1, 30), Request: p.Request{Number: 2, Demand: p.Demand{Want: 50_00}}, Packed: true, From: 1}
	h.expect(p.OK, after(20, sync.Sign(h.coop.Ledger, d.Key, d.Head(30))))
	twin.pay(shop, 2_00, 1)
	h.expect(p.Forked, p.Command{Accusation: &p.Accusation{A: relay, B: twin.HandIn(0, 13)}}.Encode(h.coop.Ledger))
}

func (h *history) cheats(shop p.AccountID) {
	phones := h.open(100_00, 4).phones
	for _, d := range phones {
		d.sync(p.OK, 10_00)
		d.pay(shop, 1_00, 1)
	}
	forker, twin := phones[0], phones[0].backup()
	forker.pay(shop, 1_00, 1)
	twin.pay(shop, 2_00, 1)
	forker.sync(p.OK, 10_00)
	twin.sync(p.Forked, 10_00)
	forker.sync(p.Barred, 10_00)

	accused, twin := phones[1], phones[1].backup()
	accused.pay(shop, 1_00, 1)
	twin.pay(shop, 2_00, 1)
	h.expect(p.Forked, p.Command{Accusation: &p.Accusation{A: accused.ask(p.Request{}), B: twin.HandIn(0, 2)}}.Encode(h.coop.Ledger))

	phones[2].pay(shop, 10_00, 1)
	phones[2].sync(p.OverGrant, 10_00)

	rubbish := phones[3].Payment(0, 1)
	rubbish.Sealed = []byte("rubbish")
	rubbish.Sign(h.coop.Ledger, phones[3].Key)
	h.expect(p.BadTail, p.Command{HandIn: rubbish}.Encode(h.coop.Ledger))
}

// lateSpends has a copy give back a grant that its original has spent. The spends wait for credit, and are shown again and again.
func (h *history) lateSpends(shop p.AccountID) {
	m, window := h.open(100_00, 2), h.coop.Charter.ClaimWindow.Std()
	d, sibling := m.phones[0], m.phones[1]
	d.sync(p.OK, 80_00)
	d.backup().release(0)
	sibling.sync(p.OK, 90_00)
	d.pay(shop, 10_00, 5)
	h.expect(p.NoCredit, d.HandIn(0, 3))
	h.pass(window/2 - time.Millisecond)
	h.expect(p.NoCredit, d.HandIn(0, 3))
	h.pass(time.Millisecond)
	h.expect(p.NoCredit, d.HandIn(0, 3))
	sibling.release(0)
	h.expect(p.OK, d.HandIn(0, 5))

	// Some credit comes back, and pays one spend. The other stays owed until the same time as before.
	m = h.open(100_00, 2)
	d, sibling = m.phones[0], m.phones[1]
	d.sync(p.OK, 100_00)
	d.backup().release(0)
	sibling.sync(p.OK, 100_00)
	d.pay(shop, 10_00, 2)
	h.expect(p.NoCredit, d.HandIn(0, 2))
	h.pass(time.Hour)
	sibling.release(90_00)
	h.expect(p.NoCredit, d.HandIn(0, 2))

	// A device that has spent from a grant which the ledger has lost.
	ahead := h.open(10_00, 1).phones[0]
	ahead.pay(shop, 4_00, 3)
	for range 2 {
		ahead.grant = *h.expect(p.Ahead, ahead.ask(p.Request{Demand: p.Demand{Want: 1_00}, Basis: p.Basis{Allowance: 12_00}})).Standing
	}
}

// releasedGrants retires more devices than an account may have in use. The last knows that it is a copy.
func (h *history) releasedGrants() {
	m := h.open(100_00, 1)
	d := m.phones[0]
	for i := range p.MaxDevices + 2 {
		d.sync(p.OK, p.Amount(10_00*(i+3)))
		d.release(5_00)
		h.pass(time.Hour)
		d.release(0)
		key := fixture.Key(fmt.Sprint("replacement ", i))
		added := h.order(p.OK, p.Action{Kind: p.AddDevice, Account: m.id, Key: p.PublicKeyOf(key), Replaces: []p.DeviceID{d.Device}}, m.recovery)
		d = &phone{h: h, Log: &fixture.Log{Coop: h.coop, Device: added.Device, Key: key}}
	}
	d.sync(p.OK, 10_00)
	h.expect(p.OK, d.Sync(1, 0, p.Request{Release: p.Release{Through: 1 << 20, Copy: true}}))
}

func (h *history) caps(shop p.AccountID) {
	m := h.open(500_00, 1)
	d := m.phones[0]
	h.order(p.OK, p.Action{Kind: p.CapDevice, Account: m.id, Device: d.Device, Amount: 10_00}, m.recovery)
	d.sync(p.OK, 50_00)
	d.pay(shop, 10_00, 1)
	d.sync(p.CapReached, 50_00)
	h.pass(day)
	d.sync(p.CapReached, 50_00)
	h.pass(time.Millisecond)
	d.sync(p.OK, 50_00)
	for range 16 {
		d.pay(shop, 50, 1)
		d.sync(p.OK, 50_00)
		h.pass(150 * time.Minute)
	}
}

// advances has the reserve lend against two holds. One device comes back having spent its hold, and the other surrenders it.
func (h *history) advances(shop p.AccountID) {
	m, n := h.open(100_00, 2), h.open(100_00, 2)
	h.order(p.OK, p.Action{Kind: p.SetAdvanceCap, Account: n.id, Amount: 30_00})
	m.phones[0].sync(p.OK, 100_00)
	n.phones[0].sync(p.OK, 100_00)
	h.pass((h.coop.Charter.GrantLifetime + h.coop.Charter.ClaimWindow).Std())
	m.phones[1].sync(p.NoCredit, 20_00)
	h.pass(time.Millisecond)
	m.phones[1].sync(p.OK, 20_00)
	n.phones[1].sync(p.OK, 20_00)
	m.phones[0].pay(shop, 90_00, 1)
	m.phones[0].sync(p.Held, 10_00)
	m.phones[0].release(0)
	n.phones[0].release(0)
}

// moveIn undoes half a move, and then brings two balances in two parts, the credit first.
func (h *history) moveIn() {
	members := []p.Opening{{Name: "Uper Farm", MemberNo: "1", Balance: 5_00}, {Name: "Lower Farm", MemberNo: "2", Limit: 9_00, Balance: -5_00}}
	lower := h.order(p.OK, p.Action{Kind: p.MoveIn, Books: p.BooksOf(members, ""), First: 1, Openings: members[1:]}).Account
	h.order(p.OK, p.Action{Kind: p.UndoMove, Debts: []p.Debt{{Account: lower, Amount: 5_00}}})
	books := p.BooksOf(members, "second try")
	upper := h.order(p.OK, p.Action{Kind: p.MoveInMore, Books: books, Openings: members[:1]}).Account
	h.order(p.Unbalanced, p.Action{Kind: p.MoveInMore, Books: books, First: 1, Openings: members[:1]})
	h.order(p.OK, p.Action{Kind: p.MoveInMore, Books: books, First: 1, Openings: members[1:]})
	h.order(p.OK, p.Action{Kind: p.RenameAccount, Account: upper, Name: "Upper Farm"})
}

// vacantNumbers has an accepted loss skip numbers, and gives an account and a device theirs back.
func (h *history) vacantNumbers() {
	robbed := h.order(p.OK, p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "robbed", Recovery: fixture.Public("stolen")}}})
	last := h.open(100_00, 1)
	standing := &p.Standing{Account: last.id + 1, Device: last.phones[0].Device + 1, Key: fixture.Public("lost phone")}
	lost := p.Confirmation{Result: p.Result{Standing: standing}}
	lost.Outcome = p.Outcome{Height: 1, Results: lost.Result.Leaf()}
	for i, n := range h.Nodes[:h.Roster.Committee().Quorum()] {
		lost.Votes = append(lost.Votes, p.Vote{Node: i, Signature: lost.Outcome.Sign(h.Roster.Ledger, n.Key)})
	}
	last.phones[0].sync(p.OK, 50_00)
	asked := &p.Query{Kind: p.QueryUpdate}
	told := p.Answer{Body: (&p.Update{Account: p.AccountView{Account: robbed.Account, Origin: robbed.Origin, Time: 1, Recovery: fixture.Public("new sheet")}}).Encode()}
	for i, n := range h.Nodes[:h.Roster.Committee().F()+1] {
		told.Votes = append(told.Votes, p.Vote{Node: i, Signature: asked.AnswerMessage(h.Roster.Ledger, told.Body).Sign(n.Key)})
	}
	h.order(p.OK, p.Action{Kind: p.Recover, Committee: h.coop.Committee().Next(), Archives: []int{0, 1, 2}, Plan: new(p.Plan)})
	h.pass(time.Second)
	last.phones[0].pay(standing.Account, 1_00, 1)
	last.phones[0].sync(p.OK, 50_00)
	h.order(p.OK, p.Action{Kind: p.ReopenAccount, Account: standing.Account, Name: "lost", Amount: 10_00, Key: fixture.Public("lost")})
	h.order(p.OK, p.Action{Kind: p.RegainDevice, Account: standing.Account, Device: standing.Device, Key: standing.Key, Standing: lost.Encode()}, fixture.Key("lost"))
	h.order(p.OK, p.Action{Kind: p.RestoreSafeguards, Account: robbed.Account, Witness: p.NewWitness(asked, told.Encode())})
	h.order(p.OK, p.Action{Kind: p.RetireCopy, Account: last.id, Device: last.phones[0].Device}, last.phones[0].Key)
}

// handovers ends epochs in every way, while a receipt from before them is still to be handed in.
func (h *history) handovers(shop p.AccountID) {
	d := h.open(100_00, 1).phones[0]
	d.sync(p.OK, 50_00)
	d.pay(shop, 1_00, 2)
	late := d.HandIn(0, 2)
	stale := h.coop.Committee().Next()
	h.order(p.OK, p.Action{Kind: p.ChangeCommittee, Committee: stale})
	h.order(p.BadCommittee, p.Action{Kind: p.ChangeCommittee, Committee: stale})
	h.order(p.OK, p.Action{Kind: p.Recover, Committee: h.coop.Committee().Next(), Handover: h.coop.HandoversSince(0)[0].Encode()})
	h.order(p.OK, p.Action{Kind: p.Recover, Committee: h.coop.Committee().Next(), Plan: &p.Plan{Base: p.Base{Height: 1, Time: 1, Outcome: p.Hash{1}, Ends: true}, Rank: 1, Tickets: []p.ShortHash{{1}}}})
	beforeLoss := h.coop.OrderAfter(h.ledger.Point(), p.Action{Kind: p.DismissClerk}, h.now.Add(p.MaxOrderLife))
	h.order(p.OK, p.Action{Kind: p.Recover, Committee: h.coop.Committee().Next(), Archives: []int{0, 1, 2}, Lead: 1000})
	h.expect(p.Superseded, beforeLoss)
	for _, amendment := range []steward.Amendment{
		{Add: []p.Steward{fixture.Steward("Bram")}, Threshold: 2},
		{GrantLifetime: p.PeriodOf(10 * day), ClaimWindow: p.PeriodOf(9 * day), AdvancePercent: new(100), NewSecret: true},
		{Remove: []string{"Bram"}, Threshold: 1},
	} {
		h.order(p.OK, fixture.Must(amendment.Action(h.coop.Committee())), h.Steward, fixture.Key("Bram"))
	}
	h.expect(p.OK, late)
	d.sync(p.OK, 50_00)
}

// policyEdges has a device ask at those edges of the policy that trade seldom meets. Its account's limit is 100.00.
func (h *history) policyEdges() {
	for _, c := range []struct {
		main             bool
		siblingHas, has  p.Amount
		asks             p.Request
		siblingStaysAway bool
	}{
		{main: true, siblingHas: 50_00, has: 20_00, asks: p.Request{Demand: p.Demand{AsMain: 900}}},
		{main: true, siblingHas: 30_00, has: 1_00, asks: p.Request{Demand: p.Demand{AsMain: 900}}},
		{siblingHas: 45_00, asks: p.Request{Demand: p.Demand{Need: 200_00}}},
		{siblingHas: 90_00, asks: p.Request{Demand: p.Demand{AsOther: 500}}},
		{siblingHas: 89_99, asks: p.Request{Demand: p.Demand{AsOther: 500}}},
		{siblingHas: 1_00, has: 47_40, asks: p.Request{Demand: p.Demand{AsOther: 500}}},
		{siblingHas: 1_00, has: 47_60, asks: p.Request{Demand: p.Demand{AsOther: 500}}},
		{siblingHas: 70_00, asks: p.Request{Demand: p.Demand{AsOther: 500}, Peak: 10_00}, siblingStaysAway: true},
	} {
		phones := h.open(100_00, 2).phones
		sibling, d := phones[0], phones[1]
		if c.main {
			sibling, d = d, sibling
		}
		sibling.sync(p.OK, c.siblingHas)
		d.sync(p.OK, c.has)
		h.expect(p.OK, sibling.ask(p.Request{Demand: p.Demand{AsMain: 1}})) // It no longer wants what it has.
		if c.siblingStaysAway {
			h.pass(30 * day)
		}
		h.expect(p.OK, d.ask(c.asks))
	}
}

// trade has households of every size ask at random, so that each number in the ledger's policy decides some grant.
func (h *history) trade() {
	r := rand.New(rand.NewPCG(1, 2))
	some := func(most p.Amount) p.Amount {
		return p.Amount(r.Int64N(int64(most)+1)) >> r.IntN(6) * p.Amount(min(r.IntN(4), 1))
	}
	patron := h.open(1_000_000_00, 1).phones[0]
	patron.sync(p.OK, 1_000_000_00)
	for i := range 20 {
		limit := []p.Amount{0, 3_07, 100_00, 777_77}[i%4]
		m, scale := h.open(limit, 1+i%3), limit+20_00
		for step := range 24 {
			if step%12 == 4 {
				patron.pay(m.id, 1+some(40*scale), 1)
				patron.sync(p.OK, 1)
			}
			d := m.phones[r.IntN(len(m.phones))]
			request := p.Request{Demand: p.Demand{Need: some(scale), AsMain: r.Uint32N(1200), AsOther: r.Uint32N(800)}, Peak: some(scale)}
			spent := []p.Amount{0, some(d.grant.Allowance), d.grant.Allowance}[r.IntN(3)]
			d.pay(patron.grant.Account, spent, int(min(spent, 1)))
			switch r.IntN(12) {
			case 0:
				request.Want = some(scale)
			case 1:
				request.Fetch = some(scale)
			case 2:
				h.pass(22 * day)
			case 3, 4, 5:
				request.Release = p.Release{Through: d.grant.Request, Keep: max(0, d.grant.Keep-spent), Stays: true}
			}
			d.grant = *h.block(d.ask(request)).Standing
		}
	}
}

// rush has many long logs arrive in one block, and watches the rush end.
func (h *history) rush(shop p.AccountID) {
	var phones []*phone
	for range 10 {
		d := h.open(100_00, 1).phones[0]
		d.sync(p.OK, 50_00)
		phones = append(phones, d)
	}
	h.pass(3 * time.Second)
	var syncs [][]byte
	for _, d := range phones {
		d.pay(shop, 1, 510)
		syncs = append(syncs, d.ask(p.Request{Demand: p.Demand{Want: 50_00}}))
	}
	h.block(append(syncs, syncs[0])...) // The repeat is not archived, but the outcome covers its result.
	for i, d := range phones {
		d.grant = *h.last.Results[i].Standing
	}
	for _, d := range phones[:5] {
		h.pass(100 * time.Millisecond)
		d.sync(p.OK, 50_00)
	}
}

// inbox has a clerk who comes and goes, a proposal that is withdrawn, and others that are carried out before and after they are proposed.
func (h *history) inbox() {
	key := fixture.Key("clerk")
	clerk := p.Clerk{Name: "Clerk", Key: p.PublicKeyOf(key), Limit: 100_00, Accounts: 2}
	h.order(p.StewardsKey, p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Key: p.PublicKeyOf(h.Steward)}})
	h.order(p.OK, p.Action{Kind: p.AppointClerk, Clerk: clerk})
	h.order(p.OK, p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "By the clerk", Limit: 100_00}}}, key)
	steward := p.PublicKeyOf(h.Steward)
	draft := func(life p.Time) (*p.Order, p.Action) {
		o := p.NewOrder(p.Action{Kind: p.DismissClerk}, h.now+life)
		o.Seen = h.ledger.Point()
		o.Sign(h.Roster.Ledger, h.Steward)
		return o, p.Action{Kind: p.Propose, Key: steward, Batch: p.BatchOf(h.Roster.Ledger, []*p.Order{o}), Proposed: p.Command{Order: o}.Encode(h.Roster.Ledger)}
	}
	withdraw := func(want p.Code, o *p.Order) {
		h.order(want, p.Action{Kind: p.Withdraw, Key: steward, Orders: []p.Hash{o.ID(h.Roster.Ledger)}})
	}
	withdrawn, propose := draft(1000)
	h.order(p.OK, propose)
	withdraw(p.OK, withdrawn)
	h.expect(p.NotAllowed, propose.Proposed)

	done, propose := draft(1000)
	h.order(p.OK, propose)
	h.expect(p.OK, propose.Proposed)
	withdraw(p.NotWaiting, done)

	done, propose = draft(1000)
	h.expect(p.OK, propose.Proposed)
	h.order(p.OK, propose)
	withdraw(p.NotWaiting, done)

	_, propose = draft(-1)
	h.order(p.OrderExpired, propose)
	propose.Proposed = h.coop.OrderAfter(p.Point{Epoch: 99}, p.Action{Kind: p.DismissClerk}, h.now+1000)
	h.order(p.Malformed, propose)

	member := h.open(0, 0)
	replace := p.Action{Kind: p.ReplaceRecovery, Account: member.id, Key: p.PublicKeyOf(member.recovery)}
	held := h.coop.OrderAfter(h.ledger.Point(), p.Action{Kind: p.Invite, Account: member.id, Key: steward}, h.now+1000)
	h.order(p.OK, replace, member.recovery)
	h.expect(p.Superseded, held)
	h.order(p.KeyContested, replace, member.recovery)
}

// cooperative brings in dues, and spends them on a leaver and on a cheated payee.
func (h *history) cooperative() {
	leaver, seller := h.open(100_00, 1), h.open(0, 1)
	d := leaver.phones[0]
	h.order(p.OK, p.Action{Kind: p.SetLimits, Limits: []p.NewLimit{{Account: leaver.id, Limit: 90_00}, {Account: seller.id, Limit: 5_00}}})
	d.sync(p.OK, 89_00)
	h.order(p.OK, p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: 2_00, Share: 150}})
	h.order(p.OK, p.Action{Kind: p.ChargeDues, Amount: 2_00})
	twin := d.backup()
	d.pay(seller.id, 1_01, 20)
	d.Add(p.Entry{To: seller.id, Amount: 5_00, Refund: p.SpendID{Device: 1, Seq: 1}})
	d.sync(p.OK, 0)
	seller.phones[0].sync(p.OK, 1_00)
	h.pass(32 * day)

	owing := h.open(10_00, 1)
	drowned := owing.phones[0]
	drowned.sync(p.OK, 10_00)
	h.expect(p.OK, drowned.Sync(1, 0, p.Request{Release: p.Release{Through: 1}}))
	h.order(p.OK, p.Action{Kind: p.ReportLost, Account: owing.id, Device: drowned.Device})
	drowned.pay(seller.id, 50, 1)
	h.expect(p.NoCredit, drowned.HandIn(0, 1))
	honour := p.Action{Kind: p.Honour, Account: owing.id, Device: drowned.Device, Amount: 50, First: 1}
	h.order(p.OK, honour, owing.recovery)
	h.expect(p.OK, drowned.HandIn(0, 1))
	h.order(p.Repeated, honour, owing.recovery)

	writeOff := p.Action{Kind: p.WriteOff, Account: leaver.id, Amount: 3_00}
	h.order(p.NotClosed, writeOff)
	h.order(p.OK, p.Action{Kind: p.CloseAccount, Account: leaver.id})
	h.order(p.Closed, p.Action{Kind: p.SetLimit, Account: leaver.id, Amount: 1})
	h.order(p.OK, writeOff)
	h.order(p.NoFunds, p.Action{Kind: p.PayOut, To: seller.id, Amount: p.MaxAmount})
	h.order(p.OK, p.Action{Kind: p.PayOut, To: seller.id, Amount: 1_00, Ref: "rent"})
	h.order(p.Repeated, p.Action{Kind: p.PayOut, To: seller.id, Amount: 1_00, Ref: "rent"})
	h.order(p.NameUsed, p.Action{Kind: p.PayOut, To: seller.id, Amount: 2_00, Ref: "rent"})
	h.expect(p.Superseded, h.coop.Order(p.Action{Kind: p.SetLevy}, h.now+1000))
	h.order(p.OK, p.Action{Kind: p.KeepCommittee})

	twin.pay(seller.id, 1, 21)
	twin.sync(p.Forked, 0)
	d.pay(seller.id, 2_00, 1)
	makeGood := p.Action{Kind: p.MakeGood, To: seller.id, Amount: 2_00, Spend: p.SpendID{Device: d.Device, Seq: d.Last()}, Sale: d.Entries[d.Last()-1].ShortHash()}
	h.order(p.OK, makeGood)
	makeGood.Amount--
	h.order(p.NameUsed, makeGood)
	d.sync(p.Barred, 0)
	makeGood.Spend.Seq--
	h.order(p.AlreadyConfirmed, makeGood)
	makeGood.Displaced = true
	h.order(p.OK, makeGood)
	h.order(p.UnknownDevice, p.Action{Kind: p.ChargePayer, Account: seller.id, To: owing.id, Amount: 1, Spend: makeGood.Spend})
	drowned.pay(seller.id, 1, 1)
	unseen := drowned.Payment(0, 2)
	h.order(p.OK, p.Action{Kind: p.ChargePayer, Account: owing.id, To: seller.id, Amount: 1, Spend: unseen.ID(), Sale: unseen.Entry.ShortHash(), Proof: unseen.Proof()})

	// The seller leaves with money, and comes back owing nothing for the month between.
	payOut := p.Action{Kind: p.PayOut, Account: seller.id, To: leaver.id, Amount: 1_00}
	h.order(p.NotClosed, payOut)
	h.order(p.OK, p.Action{Kind: p.CloseAccount, Account: seller.id})
	h.order(p.OK, payOut)
	h.pass(32 * day)
	h.order(p.OK, p.Action{Kind: p.Reinstate, Account: seller.id})
	seller.phones[0].sync(p.OK, 1_00)
	h.order(p.OK, p.Action{Kind: p.SetLevy})
}
