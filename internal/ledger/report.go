package ledger

import (
	"slices"
	"time"

	"ferrowmere.coop/tallyline/protocol"
)

const (
	// reportScan bounds the accounts that one page of a report looks at, so that other stewards get their turns.
	reportScan = 25_000
	// mostTrade is where a month's sum stops, so that no circle of payments can overflow it.
	mostTrade = 1 << 53
)

// trade is what was confirmed in one month. No rule reads it: it saves a report from adding up the whole history.
type trade struct {
	month  int // see monthOf
	spends uint64
	amount protocol.Amount
	protocol.Breakdown
}

func addUp(total *protocol.Amount, amount protocol.Amount) {
	*total = max(-mostTrade, min(*total+amount, mostTrade))
}

// addSpends counts a run of spends, which paid some amount in all.
func (t *trade) addSpends(spends int, paid, sales, refunds protocol.Amount) {
	t.spends += uint64(spends)
	addUp(&t.amount, paid)
	addUp(&t.Sales, sales)
	addUp(&t.Refunds, refunds)
}

// addTransfer counts a transfer, if it is of the cooperative's own money.
func (t *trade) addTransfer(p *protocol.Posting) {
	switch from, to := p.Account == protocol.Reserve, p.To == protocol.Reserve; {
	case p.Kind == protocol.MovedByDues, p.Kind == protocol.MovedBySalesDues:
		addUp(&t.Dues, p.Amount)
	case p.Kind == protocol.MovedByPayOut && from:
		addUp(&t.PaidOut, p.Amount)
	case p.Kind == protocol.MovedByWriteOff:
		addUp(&t.WrittenOff, p.Amount)
	case p.Kind == protocol.MovedByMakingGood && from:
		addUp(&t.MadeGood, p.Amount)
	case p.Kind == protocol.MovedByRecouping && to:
		addUp(&t.MadeGood, -p.Amount)
	}
}

// turnMonth puts a month's trade away, if it has ended. Before version 3, one with no spend is forgotten.
func (s *state) turnMonth() {
	if month := monthOf(s.now); month != s.trade.month {
		if s.trade.spends > 0 || s.Rules() >= 3 && s.trade.Breakdown != (protocol.Breakdown{}) {
			s.months = append(s.months, s.trade)
		}
		s.trade = trade{month: month}
	}
}

// tradeByMonth lists every month from the first that was put away to the present one.
func (b *lookBack) tradeByMonth() (months []protocol.Month) {
	known, first := map[int]trade{}, b.trade.month
	for _, t := range append(slices.Clip(b.months), b.trade) { // at a past height, b.trade replaces its month's final figures
		known[t.month], first = t, min(first, t.month)
	}
	for month := first; month <= b.trade.month; month++ {
		name := time.Date(0, time.Month(month), 1, 0, 0, 0, 0, time.UTC).Format("2006-01")
		m := protocol.Month{Month: name, Spends: known[month].spends, Amount: known[month].amount}
		if b.Rules() >= 2 { // or peers that are not upgraded would not sign the answer
			m.Breakdown = new(known[month].Breakdown)
		}
		months = append(months, m)
	}
	return months
}

// Report answers a QueryReport.
func (l *Ledger) Report(q *protocol.Query) (*protocol.Report, error) {
	b, err := l.lookBack(q.Height)
	if err != nil {
		return nil, err
	}
	switch q.Report {
	case protocol.TradeReport:
		return &protocol.Report{Months: b.tradeByMonth()}, nil
	case protocol.Chosen:
		return b.chosen(q.Accounts)
	}
	measure, err := measureFor(q)
	if err != nil {
		return nil, err
	}
	order, err := q.Sort.Order()
	if err != nil {
		return nil, err
	}
	r, size, first := new(protocol.Report), q.PageSize(), max(q.Account, protocol.Reserve+1)
	v, scanned := protocol.AccountView{}, 0
	for id := range b.accountsFrom(first) {
		if scanned++; scanned > reportScan || q.Sort == "" && r.Count == size {
			r.Next = id
			break
		}
		v = b.view(id, v.Devices[:0])
		amount, listed := measure(&v)
		if !listed || q.Report == protocol.Namesakes && b.account(id).isUndone() { // Its member still needs an account.
			continue
		}
		r.Count, r.Total = r.Count+1, r.Total+amount
		row := rowOf(&v, amount)
		// Once rows have been dropped, the first of them are in order, and most others need only one comparison.
		if r.Count <= 2*size || order(row, r.Rows[size-1]) < 0 {
			if r.Rows = append(r.Rows, row); len(r.Rows) == 2*size {
				r.Keep(size, order)
			}
		}
	}
	r.Keep(size, order)
	return r, b.err
}

func (b *lookBack) chosen(accounts []protocol.AccountID) (*protocol.Report, error) {
	r := new(protocol.Report)
	for _, id := range accounts {
		if b.step() && id != protocol.Reserve && id < b.accounts.len {
			v := b.view(id, nil)
			r.Rows, r.Count = append(r.Rows, rowOf(&v, 0)), r.Count+1
		}
	}
	return r, b.err
}

func rowOf(v *protocol.AccountView, amount protocol.Amount) protocol.ReportRow {
	return protocol.ReportRow{Account: v.Account, Name: v.Name, MemberNo: v.MemberNo, Balance: v.Balance, Limit: v.SetLimit, Amount: amount, Used: v.LastUsed(), Closed: v.Closed}
}

func measureFor(q *protocol.Query) (func(*protocol.AccountView) (protocol.Amount, bool), error) {
	if q.Report != protocol.Namesakes {
		spec, err := q.Report.Spec()
		return spec.Measure, err
	}
	keys := map[string]bool{}
	for _, name := range q.Names {
		keys[protocol.NameKey(name)] = true
	}
	return func(v *protocol.AccountView) (protocol.Amount, bool) { return 0, keys[protocol.NameKey(v.Name)] }, nil
}

// Reference answers a QueryReference. The mark of a name that has been used never changes, so it needs no past.
func (l *Ledger) Reference(q *protocol.Query) (*protocol.Reference, error) {
	if len(q.Cursor) != len(cell{}) {
		return nil, protocol.Errorf(protocol.Malformed, "an order's name has %d bytes", len(cell{}))
	}
	if _, err := l.lookBack(q.Height); err != nil {
		return nil, err
	}
	if m := l.markOf(cell(q.Cursor)); m.terms != (protocol.ShortHash{}) && m.at.Height <= q.Height {
		return &protocol.Reference{Terms: m.terms, Time: m.at.Time}, nil
	}
	return new(protocol.Reference), nil
}
