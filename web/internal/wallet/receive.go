package wallet

import (
	"context"
	"net/url"
	"strings"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

// A Request asks for a payment.
type Request struct {
	Text      string          `json:"text"`
	Amount    protocol.Amount `json:"amount"`
	Reference string          `json:"reference"`
}

// Asking is what the member typed. With no amount, the payer chooses.
type Asking struct{ Amount, Note string }

// Request makes the text that the payer scans.
func (w *Wallet) Request(_ context.Context, a Asking) (r Request, err error) {
	if a.Amount != "" {
		if r.Amount, err = parseAmount(a.Amount); err != nil {
			return r, err
		}
	}
	if r.Text, err = w.device.Invoice(r.Amount); err != nil {
		return r, err
	}
	bill, err := device.ParseInvoice(w.config.Roster.Ledger, r.Text)
	if err != nil {
		return r, err
	}
	r.Reference = bill.Ref
	err = w.notebook.Set(func(b *notebook) {
		if b.Account != nil {
			r.Text += "&" + nameOption + "=" + url.QueryEscape(b.Account.Name)
		}
		if note := tidy(a.Note); note != "" {
			r.Text += "&" + noteOption + "=" + url.QueryEscape(note)
			b.addNote(bill.Ref, note)
		}
	})
	return r, err
}

// Receiving is a receipt, and the request that it should answer, if one was shown.
type Receiving struct {
	Text    string
	Request *Request
}

// Received is a good receipt. It is kept even if it is not what was asked for: the payer has paid it.
type Received struct {
	Amount protocol.Amount    `json:"amount"`
	From   protocol.AccountID `json:"from"`
	Time   int64              `json:"time"` // milliseconds, on the payer's clock
	// Unasked warns that it answers another request, or is for another amount.
	Unasked bool `json:"unasked"`
	// NeedsPayer warns that it may not settle until the payer has signal.
	NeedsPayer bool `json:"needsPayer"`
}

// Receive checks a receipt and keeps it. It needs no network.
func (w *Wallet) Receive(_ context.Context, in Receiving) (Received, error) {
	if !strings.HasPrefix(strings.ToLower(in.Text), strings.ToLower(device.ReceiptPrefix)) {
		return Received{}, protocol.Errorf(NotAReceipt, "this is not a receipt")
	}
	r, err := w.device.Receive(in.Text)
	if err != nil {
		return Received{}, protocol.Errorf(ofPayer(protocol.CodeOf(err)), "%v", err)
	}
	asked := in.Request
	unasked := asked != nil && (r.Ref != asked.Reference || asked.Amount != 0 && r.Amount != asked.Amount)
	return Received{Amount: r.Amount, From: r.From, Time: r.Time * 1000, Unasked: unasked, NeedsPayer: r.NeedsPayer}, nil
}
