package device

import (
	"cmp"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/protocol"
)

// InvoicePrefix starts every invoice: a payto URI (RFC 8905) that asks for a payment.
const InvoicePrefix = "payto://tallyline/"

// requiredOption starts the name of any later option that a payer must understand. A payer skips other unknown ones.
const requiredOption = "req-"

// currency names the ledger's unit in an invoice's amount.
const currency = "TALLY:"

// minute is the unit of an invoice's date.
const minute = 60_000

// Invoice asks for one payment of amount, or of whatever the payer likes if it
// is 0. Its reference names this device as the till: the account's other
// devices, which cannot know what this one has seen, will not call the receipt good.
func (d *Device) Invoice(amount protocol.Amount) (string, error) { return d.InvoiceFor(amount, "") }

// InvoiceFor is Invoice, and keeps a note of what the payment is for.
func (d *Device) InvoiceFor(amount protocol.Amount, note string) (string, error) {
	return get(d, func() (string, error) {
		d.openStall()
		for { // One till in fifteen draws a number twice in 12,000 requests with no sync.
			ref, taken := d.newRef(), false
			uri, err := d.singleInvoice(ref, amount, 0, d.ledgerTime())
			if err != nil {
				return "", err
			}
			err = d.edit(func(t *sales.Table) { taken = t.Request(ref, amount, note) })
			if err != nil && note != "" { // Without one, the request itself says all that matters, so a full disk need not stop a sale.
				return "", err
			} else if !taken {
				return uri, nil
			}
		}
	})
}

// InvoiceAgain asks for what is due on a bill that the device made earlier.
func (d *Device) InvoiceAgain(ref string, due protocol.Amount, round int, made protocol.Time) (string, error) {
	return get(d, func() (string, error) { return d.singleInvoice(ref, due, round, made) })
}

// IsLost reports whether the device knew, at its last operation, that it was reported lost or had retired.
func (d *Device) IsLost() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Life&lost != 0
}

func (d *Device) newRef() string {
	var random [4]byte
	rand.Read(random[:])
	return sales.NewRef(d.Device, d.Heard.Time, binary.BigEndian.Uint32(random[:]), tillTag(d.Key[:]))
}

func (d *Device) singleInvoice(ref string, due protocol.Amount, round int, made protocol.Time) (string, error) {
	uri, err := d.invoice(due)
	ref, _ = sales.WithDue(ref, due, round)
	return withCheck(fmt.Sprintf("%s&instruction=%s&committees=%d&at=%d", uri, url.QueryEscape(ref), d.roster.Epoch()+1, made/minute)), err
}

// StandingInvoice asks for any number of payments, as a printed fare does. It has no reference.
func (d *Device) StandingInvoice(amount protocol.Amount) (string, error) {
	return get(d, func() (string, error) {
		d.openStall()
		uri, err := d.invoice(amount)
		return withCheck(uri), err
	})
}

func (d *Device) invoice(amount protocol.Amount) (string, error) {
	if err := cmp.Or(d.enrolled(), d.original()); err != nil {
		return "", err
	}
	if d.Life&dropped != 0 { // its account may be gone too, and the number another member's
		return "", ErrDropped
	}
	if amount < 0 || amount > protocol.MaxAmount {
		return "", protocol.Errorf(protocol.BadAmount, "an amount must be from 0.01 to %s", protocol.MaxAmount)
	}
	uri := fmt.Sprintf("%s%s?ledger=%s", InvoicePrefix, d.Account, ledgerHint(d.Ledger))
	if amount > 0 {
		uri += "&amount=" + currency + amount.String()
	}
	return uri + d.ownStall().options(), nil
}

// tillTag ends the references of the device with a key. Nobody knows it before the device has
// made an invoice, so a spend that has it was made after the account was opened.
// A guess must be tried on the payee in person, so 15 bits are enough.
func tillTag(key []byte) string {
	secret := protocol.HashOf(append(append(make([]byte, 0, 96), "tallyline/1/till"...), key...))
	var letters [8]byte
	base32.StdEncoding.Encode(letters[:], secret[:5])
	return string(letters[:sales.TagLength])
}

// asked reports whether a reference comes from one of this device's invoices.
func (d *Device) asked(ref string) bool {
	return sales.TillOf(ref) == d.Device && strings.HasSuffix(sales.FirstRef(ref), tillTag(d.Key[:]))
}

func ledgerHint(ledger protocol.Hash) string { return ledger.String()[:8] }

var errGarbledInvoice = protocol.Errorf(BadInvoice, "the request for payment is garbled or cut short; have it shown or sent again, and copy all of it")

// ParseInvoice reads an invoice that is meant for a ledger. The bill's Amount
// is 0 if the invoice leaves it to the payer.
func ParseInvoice(ledger protocol.Hash, uri string) (bill Bill, err error) {
	u, err := url.Parse(strings.TrimSpace(uri))
	if strings.HasPrefix(strings.TrimSpace(uri), LaterPrefix) || err == nil && strings.Contains("&"+u.RawQuery, "&"+requiredOption) {
		return Bill{}, protocol.ErrNewer
	} else if err != nil || u.Scheme != "payto" || !strings.EqualFold(u.Host, "tallyline") {
		return Bill{}, protocol.Errorf(BadInvoice, "this is not a request for payment; one starts with %q", InvoicePrefix)
	}
	options, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return Bill{}, errGarbledInvoice
	}
	if hint := options.Get("ledger"); hint != "" && hint != ledgerHint(ledger) {
		return Bill{}, protocol.Errorf(protocol.WrongLedger, "the request for payment is from another ledger, so this device cannot pay it")
	}
	if bill.To, err = protocol.ParseAccount(strings.TrimPrefix(u.Path, "/")); err != nil {
		return Bill{}, err
	}
	if options.Has("amount") {
		if bill.Amount, err = protocol.ParseAmount(strings.TrimPrefix(options.Get("amount"), currency)); err != nil {
			return Bill{}, err
		}
	}
	// The count only saves space in the receipt, so a bad one is as good as none.
	if n, err := strconv.ParseUint(options.Get("committees"), 10, 32); err == nil {
		bill.Committees = uint32(n)
	}
	// The date is often the last option, and so takes the punctuation of a sentence that the invoice ends.
	options.Set("at", strings.TrimRightFunc(options.Get("at"), func(r rune) bool { return r < '0' || r > '9' }))
	if at, err := strconv.ParseUint(options.Get("at"), 10, 40); err == nil {
		bill.Made = protocol.Time(at) * minute
	}
	if bill.Terms, err = parseTerms(options); err != nil {
		return Bill{}, err
	}
	bill.Ref = options.Get("instruction")
	bill.Single = bill.Ref != ""
	// The reference is shown to the payer before any entry is made of it.
	if err := (&protocol.Entry{Amount: 1, Ref: bill.Ref}).Check(); err != nil {
		return Bill{}, err
	} else if damaged(u, options) {
		return Bill{}, errGarbledInvoice
	}
	return bill, nil
}
