package wallet

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A Payment is one line of the member's history, whoever told the wallet of it.
type Payment struct {
	ID         string             `json:"id"`
	Kind       protocol.Movement  `json:"kind"`
	Incoming   bool               `json:"incoming"`
	Other      protocol.AccountID `json:"other"`
	Name       string             `json:"name,omitzero"`     // the other's, as the committee attests it
	Unproven   bool               `json:"unproven,omitzero"` // its receipt may be forged, or Other be another member by now, so no name must be shown for Other
	Amount     protocol.Amount    `json:"amount"`
	Request    string             `json:"request,omitzero"` // the reference of the request that it answers
	Time       int64              `json:"time"`             // milliseconds
	PayersDate int64              `json:"payersDate"`       // which Time corrects; see dateOf
	Note       string             `json:"note,omitzero"`
	Refund     bool               `json:"refund,omitzero"`
	Status     device.Progress    `json:"status"`
	Reason     protocol.Code      `json:"reason,omitzero"`     // why it is pending or was refused
	Waits      protocol.Code      `json:"waits,omitzero"`      // why handing it in has not settled it
	Claim      string             `json:"claim,omitzero"`      // what the stewards need to make it good
	Refundable protocol.Amount    `json:"refundable,omitzero"` // only from Wallet.Payment
	Refunded   protocol.Amount    `json:"refunded,omitzero"`   // likewise
	NoRefund   protocol.Code      `json:"noRefund,omitzero"`   // likewise: why this device cannot refund the rest
	Owed       protocol.Amount    `json:"owed,omitzero"`       // on the bill that it is a part of
	Excess     protocol.Amount    `json:"excess,omitzero"`     // likewise, as in device.OpenBill
	Receipt    uint64             `json:"receipt,omitzero"`    // the number to ask Wallet.Receipt for, if it has one

	confirmed protocol.Time
	line      protocol.Line // with no Height or Confirmed, so that it can be compared with an unconfirmed one
}

func (p *Payment) spend() protocol.SpendID {
	return protocol.SpendID{Device: p.line.Device, Seq: p.line.Seq}
}

// earliest is a date no later than the payment's.
func (p *Payment) earliest() protocol.Time { return protocol.Time(min(p.Time, p.PayersDate)) }

// spendName is how stewards, the command line and the ledger's own references name a spend.
func spendName(id protocol.SpendID) string { return fmt.Sprintf("%d:%d", id.Device, id.Seq) }

// A sieve says which payments are wanted, and so which pages of the history must be read.
type sieve struct {
	keeps  func(*Payment) bool // nil keeps all
	enough int                 // once it has this many, a page is read only if it may have a newer one
	from   int64               // pages with nothing as late as this, in Unix seconds, are passed over
	// newer says whether a page may have a payment that is later than a date, in Unix seconds. If it is nil, any payments will do.
	newer func(made, latest, date int64) bool
}

// madeAfter is quick, even when one payer's thousands of old payments have just been confirmed (for many payers, see bug 885). datedAfter also finds one whose payer's date has been corrected.
func madeAfter(made, _, date int64) bool    { return made > date }
func datedAfter(_, latest, date int64) bool { return latest > date }

// A merger puts the statement, the device's log and its receipts into one list, with each payment once.
type merger struct {
	sieve
	account      protocol.AccountID
	lifetime     protocol.Period
	names        client.KnownNames
	roster       *protocol.Roster
	strangers    []protocol.AccountID
	notes, dates map[string]string // only those that were last looked up
	list         []*Payment
	byID         map[string]*Payment
	redated      map[protocol.Line]int64 // the statement's lines that are dated by the ledger, whether or not the sieve keeps them
	billed       []protocol.Line         // the statement's lines that answer requests, if the sieve keeps them
	madeGood     []string                // the spends that the cooperative has paid for, whether or not the sieve keeps them
}

// noteKey names the note of the request that a line pays, or pays back.
func (m *merger) noteKey(line *protocol.Line) string {
	if line.Refund.Seq != 0 || line.Kind == protocol.MovedByBounce {
		return noteKey(m.account, line.From, line.Ref)
	}
	return noteKey(m.account, line.To, line.Ref)
}

func (m *merger) describe(line protocol.Line) *Payment {
	p := &Payment{
		Kind: line.Kind, Incoming: line.To == m.account, Other: line.To, Amount: line.Amount,
		Time: line.Time * 1000, PayersDate: line.Time * 1000, Refund: line.Refund.Seq != 0, Note: line.Ref, confirmed: line.Confirmed, line: line,
	}
	if p.line.Height, p.line.Confirmed = 0, 0; p.Incoming {
		p.Other = line.From
	}
	if p.ID = spendName(p.spend()); line.Kind != protocol.MovedBySpend {
		p.ID = fmt.Sprintf("%s-%d-%d", line.Kind, line.Height, line.Seq)
	} else if p.Incoming {
		p.Time = m.dateOf(p)
	}
	if device.NamesTill(line.Ref) && !p.Refund {
		p.Request, p.Note = device.FirstRef(line.Ref), ""
	} else {
		p.Note, _ = client.SplitTill(line.Ref)
	}
	p.Name, p.Note = m.names.Of(p.Other, m.roster), cmp.Or(m.notes[m.noteKey(&line)], p.Note)
	if slices.Contains(m.strangers, p.Other) {
		p.Name = ""
	}
	return p
}

// add keeps the first report of a payment, so the statement must be added first. Another
// payment with the same number, as a cheating device can make, is listed beside it.
func (m *merger) add(line protocol.Line, status device.Progress, reason protocol.Code) *Payment {
	p := m.describe(line)
	p.Status, p.Reason = status, reason
	return m.put(p)
}

func (m *merger) put(p *Payment) *Payment {
	if m.keeps != nil && !m.keeps(p) {
		return p
	}
	for ; m.byID[p.ID] != nil; p.ID += "b" {
		if first := m.byID[p.ID]; first.line == p.line && p.Kind == protocol.MovedBySpend { // only a spend is reported twice
			return first
		}
	}
	m.byID[p.ID], m.list = p, append(m.list, p)
	return p
}

// addStatement adds lines that are newest first, so a bounce comes before its spend. The two are one payment, which failed.
func (m *merger) addStatement(lines []protocol.Line) {
	for _, line := range lines {
		listed := len(m.list)
		if line.Kind == protocol.MovedByMakingGood {
			m.madeGood = append(m.madeGood, line.Ref)
		}
		if line.Kind == protocol.MovedByBounce {
			line.Kind, line.From, line.To = protocol.MovedBySpend, line.To, line.From
			m.add(line, device.Refused, device.Bounced)
		} else if m.add(line, device.Confirmed, protocol.OK); len(m.list) > listed && device.NamesTill(line.Ref) {
			m.billed = append(m.billed, line)
		}
	}
}

// gather lists what the wallet knows of and the sieve keeps, newest first.
func (w *Wallet) gather(s sieve) ([]*Payment, error) {
	names, namesErr := w.history.Names()
	if err := cmp.Or(namesErr, w.history.AllowFor(w.device.Roster())); err != nil {
		return nil, err
	}
	m := &merger{
		sieve: s, account: w.account(), lifetime: w.config.Roster.Committee().GrantLifetime,
		names: names, roster: w.device.Roster(), strangers: w.strangers(), list: []*Payment{}, byID: map[string]*Payment{}, redated: map[protocol.Line]int64{},
	}
	if err := w.addHistory(m); err != nil {
		return nil, err
	}
	slices.Reverse(m.list) // the device's own follow, oldest first
	err := w.addDevice(m)
	slices.Reverse(m.list)
	slices.SortStableFunc(m.list, newestFirst)
	open, billsErr := w.device.OpenBills(m.billed)
	for _, p := range m.list {
		if i := slices.IndexFunc(open, func(b device.OpenBill) bool { return b.To == p.line.To && b.Ref == p.Request }); i >= 0 {
			p.Owed, p.Excess = open[i].Due, open[i].Excess
		}
	}
	return m.list, cmp.Or(err, billsErr)
}

// linesAtOnce is about the most lines of the history whose notes are looked up together. Each look-up may read all the notes.
const linesAtOnce = 20_000

// lookUp fetches the notes and dates that some lines may have.
func (w *Wallet) lookUp(m *merger, lines []protocol.Line) error {
	var refs, dated []string
	for i := range lines {
		line := &lines[i]
		if line.Ref != "" {
			refs = append(refs, m.noteKey(line))
		}
		if line.To == m.account || line.Kind == protocol.MovedByBounce {
			dated = append(dated, dateKey(spendName(protocol.SpendID{Device: line.Device, Seq: line.Seq}), line.Time*1000))
		}
	}
	var notesErr, datesErr error
	m.notes, notesErr = w.notes.Get(refs...)
	m.dates, datesErr = w.dates.Get(dated...)
	return cmp.Or(w.unlessDamage(notesErr), w.unlessDamage(datesErr))
}

// addHistory adds the pages that the sieve calls for. It takes ever more at a time, since most searches end early.
func (w *Wallet) addHistory(m *merger) error {
	var batch []protocol.Line
	flush := func() error {
		err := w.lookUp(m, batch)
		m.addStatement(batch)
		batch = batch[:0]
		return err
	}
	read, last := 0, int64(math.MinInt64) // last is the date of the oldest payment that is wanted, once there are enough
	wanted := func(made, latest int64) bool {
		return latest >= m.from && (m.newer == nil || m.newer(made, latest, last))
	}
	for lines, err := range w.history.PagesIf(wanted) {
		if err != nil {
			return err
		}
		if batch = append(batch, lines...); len(batch) >= min(read, linesAtOnce) {
			read += len(batch)
			if err := flush(); err != nil || len(m.list) >= m.enough && m.newer == nil {
				return err
			} else if len(m.list) >= m.enough {
				last = slices.SortedFunc(slices.Values(m.list), newestFirst)[m.enough-1].Time / 1000
			}
		}
	}
	return flush()
}

func newestFirst(a, b *Payment) int { return cmp.Compare(b.Time, a.Time) }

// addDevice adds the device's receipts and its log.
func (w *Wallet) addDevice(m *merger) error {
	kept, receiptsErr := w.receipts.Read()
	made, madeErr := w.device.Payments()
	received, receivedErr := w.device.Receipts()
	me := w.device.Identity()
	var lines []protocol.Line
	for _, spend := range made {
		lines = append(lines, spend.Line(me.Account, protocol.SpendID{Device: me.Device, Seq: spend.Seq}))
	}
	for _, r := range received {
		lines = append(lines, r.Line(r.From, r.SpendID))
	}
	if err := w.lookUp(m, lines); err != nil {
		return err
	}
	for i, spend := range made {
		p := m.add(lines[i], spend.Progress, spend.Why)
		if p.Status == device.Saved || p.Status == device.Confirmed && kept.find(spend.Seq) != "" {
			p.Receipt = spend.Seq
		}
	}
	for _, r := range received { // after the log, so that a forgery cannot take the id of the device's own payment
		p := m.describe(r.Line(r.From, r.SpendID))
		if p.Status, p.Reason, p.Unproven = r.Progress, ofPayer(r.Why), r.Anonymous() || mayBeAnothers(r, p.Name); p.Unproven {
			p.Name = ""
		}
		if r.Why == device.ConfirmedBeforeLoss && r.NeedsPayer {
			p.Reason = PayerMustSync
		}
		if r.Progress != device.Confirmed && slices.Contains(m.madeGood, spendName(r.SpendID)) { // that line counts in its place
			p.Status, p.Reason = device.Refused, protocol.Code(protocol.MovedByMakingGood)
		}
		if r.Progress != device.Confirmed {
			p.Waits, p.Claim = r.Waits, protocol.ClaimName(r.SpendID, r.ShortHash())
		}
		m.put(p)
	}
	return cmp.Or(receiptsErr, madeErr, receivedErr)
}

// mayBeAnothers reports whether the number of a receipt's payer may since have gone to another member, after an accepted loss. name is what it has now.
func mayBeAnothers(r device.Received, name string) bool {
	if r.Name == "" || name == "" {
		return r.Why == device.ConfirmedBeforeLoss
	}
	return r.Progress != device.Confirmed && r.Name != name
}

// nickname is the member's own name for the other side of a payment.
func (b notebook) nickname(p *Payment) string {
	if p.Unproven {
		return ""
	}
	return b.Names[p.Other]
}

// ofPayer rewords a refusal that would otherwise seem to be about this device.
func ofPayer(code protocol.Code) protocol.Code {
	if code == protocol.OverGrant {
		return ReceiptOverGrant
	}
	return code
}
