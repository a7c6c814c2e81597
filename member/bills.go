package member

import (
	"cmp"
	"encoding/base64"

	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// UnknownBill is the refusal of a bill's ID that this device has not issued.
const UnknownBill protocol.Code = "unknown_bill"

// Issued is a bill, with the ways to ask for what is due on it.
type Issued struct {
	*sales.Issued
	Request  string `json:"request"` // empty if the device may ask for no more payments
	Link     string `json:"link"`
	Repeated bool   `json:"repeated,omitzero"` // an earlier call issued it
	// Stopped says why the device can no longer hear of the bill's payments, if it cannot.
	Stopped protocol.Code `json:"stopped,omitzero"`
}

// Issue makes a request, and follows it as a bill. The same id, unless that is empty, gives the same bill again, or else fails with device.NameUsed.
func (a Account) Issue(id string, amount protocol.Amount, note string) (b Issued, err error) {
	if err := CheckID(id); id != "" && err != nil {
		return b, err
	}
	a.Device.Together(func(d *device.Device) { b, err = Account{d}.issue(id, Asking{Amount: amount, Note: note}) })
	return b, err
}

func (a Account) issue(id string, ask Asking) (Issued, error) {
	b, err := a.Issued(id)
	if b.Repeated = err == nil; protocol.CodeOf(err) == UnknownBill {
		var r Request
		if err := a.mayFollow(); err != nil {
			return Issued{}, err
		}
		if r, err = a.Request(ask); err == nil {
			b, err = a.oneBill(id, func(t *sales.Table) *sales.Issued { return t.Issue(id, r.Reference, r.Amount) })
		}
	}
	if err == nil && id != "" && b.ID != id {
		return Issued{}, protocol.Errorf(device.NameUsed, "%q is the reference of bill %q; give this one another id", id, b.ID)
	} else if err == nil && (b.Asked != ask.Amount || b.Note != TidyNote(ask.Note)) {
		return Issued{}, protocol.Errorf(device.NameUsed, "there is a bill %q already, for %s and with the note %q; give this one another id", id, b.Asked, b.Note)
	}
	return b, err
}

// mayFollow refuses a device that knows that it is lost or retired. It may not read the statement, so it would never see a bill paid.
func (a Account) mayFollow() error {
	if a.Device.IsLost() {
		return protocol.Errorf(protocol.Lost, "this device was reported lost or has retired, so it cannot hear that a bill is paid; make the bill on another device")
	}
	return nil
}

// Send follows as a bill a single request that the device has made.
func (a Account) Send(r Request) (Issued, error) {
	if sales.TillOf(r.Reference) != a.Device.Identity().Device {
		return Issued{}, protocol.Errorf(device.BadInvoice, "only a single request of this device's can be sent as a bill")
	} else if err := a.mayFollow(); err != nil {
		return Issued{}, err
	}
	return a.oneBill(r.Reference, func(t *sales.Table) *sales.Issued { return t.Issue("", r.Reference, max(r.Amount, r.Whole)) })
}

// Issued finds a bill by its ID. Like all that concerns bills, it needs no network, and knows what the last sync knew.
func (a Account) Issued(id string) (Issued, error) {
	return a.oneBill(id, func(t *sales.Table) *sales.Issued { return t.Issued(id) })
}

// Cancel takes a bill off the list of those that are unpaid. It cannot stop a payer who has the request already.
func (a Account) Cancel(id string) (Issued, error) {
	b, err := a.oneBill(id, func(t *sales.Table) *sales.Issued { return t.Cancel(id) })
	if err == nil && b.State != sales.IsCancelled {
		return Issued{}, protocol.Errorf(device.AlreadyPaid, "bill %q has been paid, and is %s; a refund pays it back", id, b.State)
	}
	return b, err
}

// Bills are some of those that are unpaid, newest first.
type Bills struct {
	Bills  []*sales.Issued `json:"bills"`
	Cursor string          `json:"cursor,omitzero"` // for the rest
	Behind bool            `json:"behind,omitzero"` // some may be paid, since the device lacks a part of the statement
}

// Unpaid lists up to limit of the bills that are unpaid.
func (a Account) Unpaid(cursor string, limit int) (Bills, error) {
	after, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(after) > maxID {
		return Bills{}, protocol.Errorf(sales.BadCursor, "this device did not give that cursor; leave it out to start from the newest bill")
	}
	return device.FromTable(a.Device, func(t *sales.Table) Bills {
		list, next := t.UnpaidBills(after, max(1, limit))
		return Bills{append([]*sales.Issued{}, list...), base64.RawURLEncoding.EncodeToString(next), t.Behind != 0 || t.Lacks()}
	})
}

// Untold lists the paid bills that the seller has yet to be shown, whichever program heard of them, together with
// those that a sync has just returned. Call ToldOf once they are shown, or else they are listed again, as Repeated.
func (a Account) Untold(justHeard []sales.PaidBill) ([]sales.PaidBill, error) {
	return device.FromTable(a.Device, func(t *sales.Table) []sales.PaidBill { return t.UntoldBills(justHeard) })
}

// ToldOf notes that the seller has been shown some paid bills.
func (a Account) ToldOf(list []sales.PaidBill) error {
	return a.edit(func(t *sales.Table) { t.ToldBills(list) })
}

func (a Account) oneBill(id string, find func(*sales.Table) *sales.Issued) (b Issued, err error) {
	var rest sales.Collected
	var wallet string
	err = a.edit(func(t *sales.Table) {
		if b.Issued, wallet = find(t), walletIn(t); b.Issued != nil && (b.Due > 0 || b.State == sales.IsCancelled) && len(b.Payments) > 0 {
			rest = t.Collect(b.Ref, b.Asked)
		}
	})
	if err != nil {
		return Issued{}, err
	} else if b.Issued == nil {
		return b, protocol.Errorf(UnknownBill, "this device has no bill %.100q; a bill is known only to the device that made it", id)
	}
	if b.Stopped = protocol.CodeOf(a.mayFollow()); b.Stopped != protocol.OK {
		return b, nil
	}
	amount := cmp.Or(b.Due, rest.Due, b.Asked)                                                // nothing is Due on a cancelled bill, but the rest can still be paid
	if request, err := a.Device.InvoiceAgain(b.Ref, amount, rest.Round, b.Made); err == nil { // a device that has stopped still shows its bills
		b.Request = withNote(request, b.Note)
		b.Link = Link(wallet, b.Request)
	}
	return b, nil
}
