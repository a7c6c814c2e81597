package member_test

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

// act carries out a step of one device, and returns what it says.
func (w *world) act(p *phone, s step) (said []string, err error) {
	d, name := p.Device, s.after("as")
	say := func(words ...any) { said = append(said, fmt.Sprintln(words...)) }
	switch s[1] {
	case "requests":
		w.requests[name], err = p.Request(member.Asking{Amount: s.amount(), Standing: slices.Contains(s, "printed")})
	case "pays":
		return w.pay(p, s)
	case "takes":
		return w.take(p, s)
	case "notices":
		if n := fixture.Must(p.Notice(w.requests[s[2]])); n != nil {
			say(n.Amount, map[bool]string{true: "again"}[n.Counted])
			err = p.ToldNoticed(w.requests[s[2]])
		}
	case "refunds":
		var paid member.Paid
		var draft member.Draft
		if draft, err = p.DraftRefundAs(s.name(), w.receipts[s[2]].Payment.ID(), s.amount()); err != nil {
			return nil, err
		}
		draft.Discount = slices.Contains(s, "discount")
		if paid, err = p.Pay(w.Context(), nil, s.name(), draft); !paid.Repeated.IsZero() {
			say("repeated")
		}
	case "releases":
		err = d.Release(device.Name{Text: s[2]})
	case "reprints":
		_, err = p.Receipt(w.receipts[s[2]].Payment.Seq)

	case "refills":
		_, err = w.client().Sync(w.Context(), d, 0)
	case "syncs":
		var r client.Exchanged
		if slices.Contains(s, "briefly") {
			_, err = w.client().Exchange(w.Context(), d, client.Plan{Lines: 100, Why: client.Urgent})
			return nil, err
		}
		r, err = p.Sync(w.Context(), w.client(), client.Plan{Lines: 100, Why: client.Urgent})
		if slices.Contains(s, "quietly") {
			return nil, err
		}
		for _, r := range slices.Concat(r.Settled.Paid, r.Settled.Refused) {
			say(r.Progress, r.Amount, r.Why)
		}
		for _, bill := range r.Bills {
			say("bill", bill.Paid, "of", bill.Asked)
		}
	case "reads":
		err = d.KeepAccount(w.live.Account(d.Identity().Account))
	case "hears":
		err = d.Learn(w.live.Roster())
	case "retires":
		err = w.client().Retire(w.Context(), d)

	case "copied":
		w.phones[name] = &phone{memory: p.memory.Clone()}
	case "wiped":
		if p.memory.Rows = nil; s.after("to") != "" {
			p.memory.Rows = w.phones[s.after("to")].memory.Clone().Rows
		}
	case "damaged":
		pages := p.inPages()
		numbers := fixture.Must(pages.Numbers())
		for _, number := range numbers[len(numbers)/2+1:] {
			delete(pages.Stored, number)
		}
	case "clock":
		p.skew = fixture.Must(time.ParseDuration(s[2]))
	case "window":
		p.window = fixture.Must(strconv.Atoi(s[2]))

	case "shows":
		payment := &w.receipts[s[2]].Payment
		for _, found := range w.search(p, slices.Contains(s, "online")) {
			if found.Spend == payment.ID() && found.Amount == payment.Entry.Amount {
				say(found.Status, found.Reason, map[bool]string{true: "from " + found.Name}[found.Incoming && found.Name != ""])
				say(map[bool]string{true: "anonymous"}[found.Unproven && found.Status == sales.Refused])
			}
		}
	case "lists":
		say(len(w.search(p, slices.Contains(s, "online"))))
	case "waits":
		for _, q := range fixture.Must(d.Unsettled()) {
			say(cmp.Or(q.Waits, "nothing"))
		}
	case "owes":
		for _, bill := range fixture.Must(device.FromTable(d, (*sales.Table).OpenBills)) {
			say(bill.Due - bill.Excess)
		}
	case "warns":
		for _, n := range fixture.Must(d.Notices()) {
			if n.Kind != device.DeviceStopped && n.Kind != device.GaveBack {
				say(n.Kind, n.Why)
			}
		}
	case "dismisses":
		err = d.Seen(fixture.Must(d.Notices()))
	default:
		return w.trade(p, s)
	}
	return said, err
}

func (s step) name() device.Name { return device.Name{Text: cmp.Or(s.after("named"), rand.Text())} }

func (w *world) pay(p *phone, s step) (said []string, err error) {
	draft := member.Draft{Bill: device.Bill{To: w.accounts[s[2]]}}
	if request, found := w.requests[s[2]]; found {
		if slices.Contains(s, "undated") {
			request.Text = strings.NewReplacer("&at=", "&unknown=", "?check=", "?unchecked=").Replace(request.Text)
		}
		draft = fixture.Must(p.Read(request.Text))
	} else if draft.To == 0 { // an account that is not open yet, such as +1 for the next
		draft.To = protocol.AccountID(len(w.accounts) + fixture.Must(strconv.Atoi(s[2])))
	}
	if draft.Amount = cmp.Or(s.amount(), draft.Amount); s.after("writing") != "" {
		draft.Ref = sales.FirstRef(draft.Ref) + s.after("writing")
	}
	if times, _ := strconv.Atoi(s.after("times")); times > 0 {
		for range times {
			fixture.Must(p.Device.Spend(draft.Bill))
		}
		return nil, nil
	}
	var signal *client.Client
	if slices.Contains(s, "online") {
		signal, draft.Patience = w.client(), time.Hour
	}
	paid, err := p.Pay(w.Context(), signal, s.name(), draft)
	if !paid.Repeated.IsZero() {
		return []string{"repeated"}, err
	} else if err == nil {
		w.receipts[s.after("as")] = fixture.Must(device.ParseReceipt(paid.Receipt))
	}
	return nil, err
}

func (w *world) take(p *phone, s step) ([]string, error) {
	shown := w.requests[s.after("for")]
	v, err := p.Receive(w.receipts[s[2]], sales.Counter{Ref: shown.Reference, Amount: shown.Amount})
	if err != nil {
		return nil, err
	}
	said := []string{string(v.Outcome), string(v.Why), map[bool]string{true: "again"}[v.Again]}
	if v.Sum != nil {
		said, w.requests[s.after("as")] = append(said, fmt.Sprint(v.Sum.Paid, " of ", v.Sum.Asked)), v.Sum.Next
		delete(w.requests, "")
	} else if v.Price != 0 {
		said = append(said, fmt.Sprint(v.Amount, " of ", v.Price))
	}
	if slices.Contains(s, "untold") {
		return said, nil
	}
	return said, p.Told(v.Ticket)
}

// search walks the whole history in small steps.
func (w *world) search(p *phone, online bool) (all []*sales.Payment) {
	for s := (member.Search{Limit: 70}); ; {
		found := fixture.Must(p.Sales(w.Context(), w.client(), s))
		if all, s.After = append(all, found.Payments...), found.Next; s.After == nil || s.After.Beyond && !online {
			return all
		}
	}
}
