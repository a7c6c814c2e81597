package member

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// A Draft is a payment that the member has yet to confirm.
type Draft struct {
	device.Bill
	sales.Unpaid
	Payee string            // its name, only if the request proves it
	Note  string            // kept with the payment, if that answers a single request
	Till  protocol.DeviceID // see TillOption
	// NoteCut says that the request has a longer note than its payment has room for. The member must be told.
	NoteCut bool
	Afar    bool // it came as a Link
	// Patience, if set, is how long the payer waits for each answer. Otherwise it goes by whether the request is a link.
	Patience time.Duration

	// Anyway pays a request that is not known to be paid, even if the device cannot make sure that no other is paying it.
	Anyway bool

	committee *client.Client   // that Ask was given
	noSignal  bool             // Ask has found that the device has none
	checked   time.Time        // when Ask ended, or the pledge was sent
	answered  bool             // Ask has had the committee's word,
	read      protocol.Outcome // as of this block
	pledges   bool             // by that word, the payment needs a pledge
	paced     bool             // and is to be confirmed only after heavyPause
	unheard   bool             // see Unheard
	waited    time.Duration    // in Ask, and for the pledge
	found     *sales.Found     // what Ask has read for Bill.Found, which must last even if a caller replaces the Bill
}

// Read drafts the payment that a payto URI or a Link asks for. That of a standing request has its note and till as the reference. It needs no network.
func (a Account) Read(text string) (Draft, error) {
	text, err := RequestIn(text)
	if err != nil {
		return Draft{}, err
	}
	draft, err := a.parse(text)
	if err != nil {
		return draft, err
	}
	draft.Payee, _ = a.Device.PayeeName(text) // a request can be paid without it
	draft.Afar = draft.Single && strings.HasSuffix(text, afarOption)
	err = a.weigh(&draft)
	return draft, err
}

func (a Account) parse(text string) (d Draft, err error) {
	if d.Bill, err = device.ParseInvoice(a.Device.Roster().Ledger, text); err != nil {
		return d, err
	}
	_, query, _ := strings.Cut(strings.TrimSpace(text), "?")
	options, _ := url.ParseQuery(query) // ParseInvoice has checked it
	note := TidyNote(options.Get(NoteOption))
	if d.Note = SaleNote(note); !d.Single {
		rules := 1
		if known, _ := strconv.Atoi(options.Get(RulesOption)); known > 1 {
			rules, err = a.Device.Rules()
		}
		d.Till = parseTill(options.Get(TillOption))
		d.Note = device.Fitting(d.Note, d.Till, rules)
		d.Ref = WithTill(d.Note, d.Till)
	}
	d.NoteCut = d.Note != note
	return d, err
}

// KeepPayee keeps the name on a request, for the history. Retired keys could name anyone anything, so their card names only the request that it is on.
func (a Account) KeepPayee(text string, payee protocol.AccountID) {
	epoch := a.Device.Roster().Epoch() // first, so that it is no newer than the card's
	if name, _ := a.Device.LastingPayeeName(text); name != "" {
		_ = a.edit(func(t *sales.Table) { // failing to is no reason not to pay
			if t.Epoch == epoch {
				t.KeepCardName(payee, name)
			}
		})
	}
}

// Paid is a payment that is saved.
type Paid struct {
	device.Paid
	ID string `json:"id"`
	// Fetched says that the payment did not fit, and that the committee answered. It is set with an error too.
	Fetched bool `json:"-"`
}

// Pay makes a payment once under a name. The same name and draft give the same answer again, and another draft fails with device.NameUsed.
// With a client it first fetches any credit that the device lacks, as Client.Pay does. It also calls Ask, unless the caller has.
// If the committee has answered that, Pay makes any pledge that is needed, and calls Tell. Otherwise, with nil, it never touches the network.
// It fails with protocol.Pledged or protocol.Unavailable if the payment needs Draft.Anyway.
func (a Account) Pay(ctx context.Context, c *client.Client, name device.Name, d Draft) (paid Paid, err error) {
	if d.Name = name; name.Text == "" {
		return paid, protocol.Errorf(protocol.Malformed, "a payment needs a name")
	}
	d.OnlyNote = !d.Single && d.Till == 0
	if d.Single && d.Note != "" {
		_ = a.edit(func(t *sales.Table) { t.Ask(d.To, d.Ref, 0, d.Note) }) // no payment fails for want of its note
	}
	wanted, p := cmp.Or(d.Wanted, ctx), pledger{Account: a, draft: &d} // ctx may limit only the fetch
	if c != nil && d.committee == nil {
		a.Ask(wanted, c, &d)
	}
	save := func() (err error) {
		paid.Paid, err = p.save(wanted)
		return err
	}
	if c == nil {
		err = save()
	} else {
		paid.Fetched, err = c.WithCredit(ctx, wanted, a.Device, d.Amount, save)
	}
	if err != nil || !paid.Repeated.IsZero() {
		p.withdraw(wanted)
	}
	if err != nil {
		return paid, err
	}
	if d.Refund != (protocol.SpendID{}) {
		_ = a.edit(func(t *sales.Table) { t.NoteRefund(d.Refund) }) // or else the bill has its event at the next sync
	}
	if paid.ID = fmt.Sprintf("%d:%d", a.Device.Identity().Device, paid.Seq); d.answered {
		err = a.Tell(wanted, d.committee, d, &paid)
	}
	return paid, err
}

// Receipt returns the receipt of a payment that is not confirmed, or is one of the last few.
func (a Account) Receipt(seq uint64) (string, error) {
	if text := a.Device.LastReceipt(seq); text != "" {
		return text, nil
	}
	return a.Device.Receipt(seq)
}
