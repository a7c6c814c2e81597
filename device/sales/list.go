package sales

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/device/ordered"
	"ferrowmere.coop/tallyline/protocol"
)

// A Payment is one line of the member's history, whoever told the device of it.
type Payment struct {
	ID       string             `json:"id"`
	Kind     protocol.Movement  `json:"kind"`
	Incoming bool               `json:"incoming"`
	Other    protocol.AccountID `json:"other"`
	Name     string             `json:"name,omitzero"` // the other's, as the committee attests it
	// Unproven says that its receipt may be forged, or Other be another member by now, so no name must be shown for Other.
	Unproven   bool            `json:"unproven,omitzero"`
	Amount     protocol.Amount `json:"amount"`
	Request    string          `json:"request,omitzero"` // the FirstRef of the request that it answers
	Time       int64           `json:"time"`             // its Key.Date, in milliseconds
	PayersDate int64           `json:"payersDate"`
	Note       string          `json:"note,omitzero"`
	Refund     bool            `json:"refund,omitzero"`
	Status     Progress        `json:"status"`
	Reason     protocol.Code   `json:"reason,omitzero"` // why it is pending or was refused
	Doubt      Doubt           `json:"doubt,omitzero"`  // if it is pending
	Waits      protocol.Code   `json:"waits,omitzero"`  // why handing it in has not settled it
	Claim      string          `json:"claim,omitzero"`  // what the stewards need to make it good
	Owed       protocol.Amount `json:"owed,omitzero"`   // on the bill that it is a part of
	Excess     protocol.Amount `json:"excess,omitzero"` // likewise, as in OpenBill

	Spend    protocol.SpendID `json:"-"`
	RefundOf protocol.SpendID `json:"-"`
	Trade    bool             `json:"-"` // it belongs in the Takings
	Listed   bool             `json:"-"` // the statement has it
	Height   uint64           `json:"-"` // at which it does
	Made     protocol.Time    `json:"-"` // as LastPaid estimates it
	// Change is what it has done to the balance that the device shows. Income counts only once it is confirmed.
	Change protocol.Amount `json:"-"`
	own    bool            // it is from the account to itself
}

// Signed returns the amount as income, which is negative for a payment out.
func (p *Payment) Signed() protocol.Amount {
	if p.own {
		return 0
	} else if p.Incoming {
		return p.Amount
	}
	return -p.Amount
}

// describe leaves out what is owed on the payment's bill.
func (t *Table) describe(s *Sale, v Verdict) *Payment {
	p := &Payment{
		ID: s.ID(), Kind: s.Kind, Incoming: s.To == t.Account, Other: t.otherIn(s), Name: s.Name, Amount: s.Amount,
		Time: s.Date * 1000, PayersDate: s.Time * 1000, Refund: s.isRefund(), Status: v.Progress, Reason: OfPayer(v.Why),
		Spend: s.SpendID, RefundOf: s.Refund, Trade: t.isTrade(s), Listed: v.Listed, Height: s.Line.Stamp.Height, own: s.From == s.To,
	}
	if p.Status == Confirmed || !p.Incoming && p.Status != Refused {
		p.Change = p.Signed()
	}
	if p.Name == "" || !t.Roster.OnPath(protocol.Stamp{Epoch: s.NamedIn}) {
		p.Name = t.NameOf(p.Other)
	}
	till := TillOf(s.Ref)
	if till != 0 && !p.Refund {
		p.Request = FirstRef(s.Ref)
	} else {
		p.Note, _ = SplitTill(s.Spelt().Ref)
	}
	if s.billed() && (!p.Incoming || till == t.Device) {
		p.Note = cmp.Or(t.noteOf(s.To, s.Ref), p.Note)
	}
	if !s.Has(Shown) || v.Listed {
		return p
	}
	r := t.received(s)
	// After an accepted loss, the payer's number may have gone to another member.
	anothers := r.Why == ConfirmedBeforeLoss
	if r.Name != "" && p.Name != "" {
		anothers = r.Progress != Confirmed && r.Name != p.Name
	}
	if p.Unproven = r.Anonymous() || anothers; p.Unproven {
		p.Name = ""
	}
	if p.Reason == ConfirmedBeforeLoss && r.NeedsPayer {
		p.Reason = PayerMustSync
	}
	if p.Status == Pending {
		p.Doubt = DoubtOf(r.Why)
	}
	if r.Progress != Confirmed {
		p.Waits, p.Claim = r.Waits, t.proved(r, s).Claim()
	}
	return p
}

// addBills says of some payments what is owed on their bills.
func (t *Table) addBills(payments []*Payment) []*Payment {
	known := map[OpenBill]OpenBill{}
	for _, p := range payments {
		bill := OpenBill{To: p.Other, Ref: p.Request}
		if p.Incoming {
			bill.To = t.Account
		}
		if _, found := known[bill]; !found && p.Request != "" {
			known[bill] = t.openBill(bill.To, bill.Ref, t.glance(bill.To, bill.Ref))
		}
		p.Owed, p.Excess = known[bill].Due, known[bill].Excess
	}
	return payments
}

// A Query picks payments from the table.
type Query struct {
	From, To protocol.Time       // a To of 0 sets no bound
	Oldest   bool                // oldest first
	After    *Key                // where the last answer stopped
	PaidTo   *protocol.AccountID // only the account's payments to it, which have an index
	Keep     func(*Payment) bool // nil keeps all; it is not told what is Owed
	Limit    int
	Effort   int // the most rows to look at, or 0
}

// List answers a query. If there may be more, it also says where to go on.
func (t *Table) List(q Query) (found []*Payment, next *Key) {
	from, to, order := Key{Date: dateOf(q.From)}, Key{lastDate, math.MaxUint64}, -1
	if q.To != 0 {
		to = Key{Date: dateOf(q.To)}
	}
	if q.Oldest {
		order = +1
	}
	if q.After != nil && q.Oldest {
		from = Key{q.After.Date, q.After.Number + 1}
	} else if q.After != nil {
		to = *q.After
	}
	found = []*Payment{}
	looked := 0
	for s := range t.between(from, to, order, q.PaidTo) {
		if looked++; looked > q.Effort && q.Effort > 0 {
			return t.addBills(found), next
		}
		if v := t.judge(s); !v.Hidden {
			if p := t.describe(s, v); q.Keep == nil || q.Keep(p) {
				if len(found) == max(1, q.Limit) {
					return t.addBills(found), next
				}
				found = append(found, p)
			}
		}
		next = &s.Key
	}
	return t.addBills(found), nil
}

func (t *Table) describeAll(sales []*Sale) []*Payment {
	list := []*Payment{}
	for _, s := range sales {
		if v := t.judge(s); !v.Hidden {
			list = append(list, t.describe(s, v))
		}
	}
	return t.addBills(list)
}

// Troubled lists up to limit of the payments that are pending, were refused or wait, newest first, however old they are.
func (t *Table) Troubled(limit int) []*Payment {
	found := slices.Collect(t.under(refusals))
	for _, seq := range t.Log.Refused() {
		if s := t.onlyInLog(seq); s != nil {
			found = append(found, s)
		}
	}
	refused := len(found)
	for key := range t.store.Descend(ordered.Prefix([]byte{troubled})) {
		if found = append(found, t.indexed(key)); len(found)-refused >= limit {
			break
		}
	}
	slices.SortFunc(found, func(a, b *Sale) int { return b.compare(a.Key) })
	return t.describeAll(found[:min(limit, len(found))])
}

// Payment finds a payment by its ID, or returns nil.
func (t *Table) Payment(id string) *Payment {
	spend, err := protocol.ParseSpend(withoutAlias(id))
	if words := strings.Split(id, "-"); err != nil && len(words) == 3 {
		spend.Seq, _ = strconv.ParseUint(words[1], 10, 64) // the height
	}
	found := slices.Collect(t.under(spendKey(byNumber, spend)...))
	if s := t.onlyInLog(spend.Seq); s != nil && s.SpendID == spend {
		found = slices.Insert(found, 0, s)
	}
	for _, p := range t.describeAll(found) {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// Beyond describes those lines of a page that lie beyond the window, and that the table does not list.
func (t *Table) Beyond(p Page) (list []*Payment) {
	var bounced []*Sale
	for i := range p.Lines {
		s := t.saleIn(p, i)
		kept := slices.ContainsFunc(slices.Collect(t.under(s.numberKey()...)), func(o *Sale) bool { return o.Kind == s.Kind && o.Entry == s.Entry })
		if s.Line.Stamp.Height <= t.Floor.Stamp.Height && !kept && !slices.ContainsFunc(bounced, s.same) {
			list = append(list, t.describe(s, t.judge(s)))
		}
		if s.Has(Returned) {
			bounced = append(bounced, s)
		}
	}
	return list
}
