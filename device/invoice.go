package device

import (
	"cmp"
	"crypto/rand"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"math/big"
	"net/url"
	"strconv"
	"strings"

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
func (d *Device) Invoice(amount protocol.Amount) (string, error) {
	return get(d, func() (string, error) {
		return d.singleInvoice(d.newRef(), amount, 0)
	})
}

// A reference's word starts with a number of nine digits in base 62: a date, and then 30 random bits. The date is a certified
// time from before the request was made, so whatever any clock says, no payment towards the bill was confirmed earlier.
const (
	refDigits, refBase = 9, 62
	refRandomBits      = 30
	refDateUnit        = 10 * 60    // seconds
	latestRefDate      = 12_000_000 // in those units; it is in 2198, and fits the digits
)

func (d *Device) newRef() string {
	var random [4]byte
	rand.Read(random[:])
	date := min(d.Heard.Time.Std().Unix()/refDateUnit, latestRefDate)
	digits := big.NewInt(date<<refRandomBits | int64(binary.BigEndian.Uint32(random[:])>>(32-refRandomBits))).Text(refBase)
	return fmt.Sprintf("till-%d-%s%s%s", d.Device, strings.Repeat("0", refDigits-len(digits)), digits, d.tillTag())
}

// billedSince returns how far back, in Unix seconds, the history may have a payment towards a reference's bill, or a refund of one.
func billedSince(ref string) int64 {
	ref = FirstRef(ref)
	if word := ref[strings.LastIndex(ref, "-")+1:]; tillOf(ref) != 0 && len(word) == refDigits+tagLength {
		if n, ok := new(big.Int).SetString(word[:refDigits], refBase); ok {
			return n.Int64() >> refRandomBits * refDateUnit
		}
	}
	return WholeHistory
}

func (d *Device) singleInvoice(ref string, due protocol.Amount, round int) (string, error) {
	uri, err := d.invoice(due)
	ref, _ = withDue(ref, due, round)
	return fmt.Sprintf("%s&instruction=%s&committees=%d&at=%d", uri, url.QueryEscape(ref), d.roster.Epoch()+1, d.ledgerTime()/minute), err
}

// StandingInvoice asks for any number of payments, as a printed fare does. It has no reference.
func (d *Device) StandingInvoice(amount protocol.Amount) (string, error) {
	return get(d, func() (string, error) { return d.invoice(amount) })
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
	return uri + d.stallOptions(), nil
}

// tillTag ends this device's references. Nobody knows it before the device has
// made an invoice, so a spend that has it was made after the account was opened.
// A guess must be tried on the payee in person, so 15 bits are enough.
func (d *Device) tillTag() string {
	secret := protocol.HashOf(append([]byte("tallyline/1/till"), d.Key[:]...))
	return base32.StdEncoding.EncodeToString(secret[:])[:tagLength]
}

const tagLength = 3

// asked reports whether a reference comes from one of this device's invoices.
func (d *Device) asked(ref string) bool {
	return tillOf(ref) == d.Device && strings.HasSuffix(FirstRef(ref), d.tillTag())
}

func ledgerHint(ledger protocol.Hash) string { return ledger.String()[:8] }

// NamesTill reports whether a spend's reference answers a single invoice, whose receipt only one device calls good.
func NamesTill(ref string) bool { return tillOf(ref) != 0 }

// IsTillOf reports whether this is that device.
func (d *Device) IsTillOf(ref string) bool {
	return NamesTill(ref) && tillOf(ref) == d.Identity().Device
}

// tillOf returns the device whose single invoice a spend's reference answers, or 0. A standing request's note can look like one.
func tillOf(ref string) protocol.DeviceID {
	if strings.HasPrefix(ref, "till-") && strings.Count(ref, "-") == 2 {
		if _, printer := SplitTill(ref); printer != 0 {
			return 0
		}
		if id, err := strconv.ParseUint(strings.Split(ref, "-")[1], 10, 32); err == nil {
			return protocol.DeviceID(id)
		}
	}
	return 0
}

// TillPrefix comes before a till's number in the reference of a payment that answers a standing request.
const TillPrefix = "@till"

// SplitTill takes such a reference apart. The till is 0 if it names none.
func SplitTill(ref string) (note string, till protocol.DeviceID) {
	if at := strings.LastIndex(" "+ref, " "+TillPrefix); at >= 0 {
		if number, err := strconv.ParseUint(ref[at+len(TillPrefix):], 10, 32); err == nil && number != 0 {
			return strings.TrimSpace(ref[:at]), protocol.DeviceID(number)
		}
	}
	return ref, 0
}

// namedIn returns the device that made the request which a payment answers, or the payment which it refunds, or else 0.
// No other takes its place when it is gone, since none knows what it has taken.
func namedIn(payment *protocol.Entry) protocol.DeviceID {
	_, printer := SplitTill(payment.Ref)
	return cmp.Or(tillOf(payment.Ref), printer, payment.Refund.Device)
}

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
		return Bill{}, protocol.Errorf(BadInvoice, "the request for payment is garbled; have it shown or sent again")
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
	}
	return bill, nil
}
