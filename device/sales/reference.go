package sales

import (
	"cmp"
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A bill may be paid in parts, from one device or several. Every request for it has the same reference, followed
// by what was due when it was made: till-7-eKq3x9TbwB7K/220.00, and then till-7-eKq3x9TbwB7K/100.00. So any
// history that has the parts shows what is still owed, and nothing else needs to be stored.
// If a payer would count too much as paid, since a part was refused or its reference rewritten, the till
// starts a new round: its requests end in one more +, and payers count no part of an earlier round.
// Where that leaves no room, the reference ends in ~, one digit for the round, and what is due in minor units, both in base 36.

// WithDue adds what is due and the round to a reference, and reports whether there was room.
func WithDue(ref string, due protocol.Amount, round int) (string, bool) {
	if due <= 0 {
		return ref, false
	} else if long := ref + "/" + due.String() + strings.Repeat("+", round); len(long) <= protocol.MaxRefBytes {
		return long, true
	} else if short := ref + "~" + strconv.FormatInt(int64(round), 36) + strconv.FormatInt(int64(due), 36); len(short) <= protocol.MaxRefBytes && round < 36 {
		return short, true
	}
	return ref, false
}

// splitRef undoes WithDue.
func splitRef(ref string) (first string, due protocol.Amount, round int) {
	if first, rest, cut := strings.Cut(ref, "/"); cut && TillOf(first) != 0 {
		if due, err := protocol.ParseAmount(strings.TrimRight(rest, "+")); err == nil {
			return first, due, strings.Count(rest, "+")
		}
	} else if first, rest, _ := strings.Cut(ref, "~"); len(rest) > 1 && TillOf(first) != 0 {
		round, roundErr := strconv.ParseUint(rest[:1], 36, 8)
		if due, err := strconv.ParseUint(rest[1:], 36, 64); err == nil && roundErr == nil && due <= uint64(protocol.MaxAmount) {
			return first, protocol.Amount(due), int(round)
		}
	}
	return ref, 0, 0
}

// DueIn returns what a reference says was due, or 0.
func DueIn(ref string) protocol.Amount {
	_, due, _ := splitRef(ref)
	return due
}

// FirstRef returns the part of a reference that all the requests for one bill share.
func FirstRef(ref string) string {
	first, _, _ := splitRef(ref)
	return first
}

// A reference's word starts with a number of nine digits in base 62: a date, and then 30 random bits. The date is a certified
// time from before the request was made, so whatever any clock says, no payment towards the bill was confirmed earlier.
const (
	refDigits, refBase = 9, 62
	refRandomBits      = 30
	refDateUnit        = 10 * 60    // seconds
	latestRefDate      = 12_000_000 // in those units; it is in 2198, and fits the digits
)

// NewRef returns the reference of a new single request. heard is the last certified time, and tag is the till's own.
func NewRef(till protocol.DeviceID, heard protocol.Time, random uint32, tag string) string {
	date := min(heard.Std().Unix()/refDateUnit, latestRefDate)
	const alphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	var digits [refDigits]byte
	for i, n := refDigits-1, max(date, 0)<<refRandomBits|int64(random>>(32-refRandomBits)); i >= 0; i, n = i-1, n/refBase {
		digits[i] = alphabet[n%refBase]
	}
	ref := append(strconv.AppendUint(append(make([]byte, 0, 32), "till-"...), uint64(till), 10), '-')
	return string(append(append(ref, digits[:]...), tag...))
}

// TagLength is the length of a till's tag.
const TagLength = 3

// BilledSince returns how far back, in Unix seconds, the history may have a payment towards a reference's bill, or a refund of one.
func BilledSince(ref string) int64 {
	ref = FirstRef(ref)
	if word := ref[strings.LastIndex(ref, "-")+1:]; TillOf(ref) != 0 && len(word) == refDigits+TagLength {
		if n, ok := new(big.Int).SetString(word[:refDigits], refBase); ok {
			return n.Int64() >> refRandomBits * refDateUnit
		}
	}
	return 0
}

// WellFormed reports whether a reference has the form that every release gives to those of single requests.
func WellFormed(ref string) bool {
	ref = FirstRef(ref)
	word := ref[strings.LastIndex(ref, "-")+1:]
	_, isNumber := new(big.Int).SetString(word, refBase)
	return TillOf(ref) != 0 && len(word) == refDigits+TagLength && isNumber
}

// NamesTill reports whether a spend's reference answers a single invoice, whose receipt only one device calls good.
func NamesTill(ref string) bool { return TillOf(ref) != 0 }

// TillOf is protocol.TillOf.
func TillOf(ref string) protocol.DeviceID { return protocol.TillOf(ref) }

// TillPrefix comes before a till's number in the reference of a payment that answers a standing request.
const TillPrefix = protocol.TillPrefix

// WithTill makes such a reference of a note, as in "Fare @till7". With no till, it is the note alone.
func WithTill(note string, till protocol.DeviceID) string {
	if till == 0 {
		return note
	}
	return strings.TrimSpace(fmt.Sprint(note, " ", TillPrefix, till))
}

// SplitTill takes such a reference apart. The till is 0 if it names none.
func SplitTill(ref string) (note string, till protocol.DeviceID) { return protocol.SplitTill(ref) }

// NamedIn returns the device that made the request which a payment answers, or the payment which it refunds, or else 0.
// No other takes its place when it is gone, since none knows what it has taken.
func NamedIn(payment *protocol.Entry) protocol.DeviceID {
	return cmp.Or(protocol.AskedBy(payment.Ref), payment.Refund.Device)
}
