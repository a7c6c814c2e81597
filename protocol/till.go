package protocol

import (
	"cmp"
	"strconv"
	"strings"
)

// The reference of a payment that answers a request names the device that made the request.

// TillPrefix comes before a till's number in the reference of a payment that answers a standing request.
const TillPrefix = "@till"

// SplitTill takes such a reference apart. The till is 0 if it names none.
func SplitTill(ref string) (note string, till DeviceID) {
	if strings.IndexByte(ref, TillPrefix[0]) < 0 {
		return ref, 0
	} else if at := strings.LastIndex(" "+ref, " "+TillPrefix); at >= 0 {
		if number, err := strconv.ParseUint(ref[at+len(TillPrefix):], 10, 32); err == nil && number != 0 {
			return strings.TrimSpace(ref[:at]), DeviceID(number)
		}
	}
	return ref, 0
}

// TillOf returns the device whose single invoice a spend's reference answers, or 0. A standing request's note can look like one.
func TillOf(ref string) DeviceID {
	if strings.HasPrefix(ref, "till-") && strings.Count(ref, "-") == 2 {
		if _, printer := SplitTill(ref); printer != 0 {
			return 0
		}
		if id, err := strconv.ParseUint(ref[len("till-"):strings.LastIndex(ref, "-")], 10, 32); err == nil {
			return DeviceID(id)
		}
	}
	return 0
}

// AskedBy returns the device whose request, single or standing, a spend's reference answers, or 0.
func AskedBy(ref string) DeviceID {
	_, printer := SplitTill(ref)
	return cmp.Or(TillOf(ref), printer)
}

// The refund of a payment that answered a request has one of these references. Until that payment
// is confirmed, the nodes have no other way to tell that a till for staff may read the refund.
const (
	OfASale     = "of a sale"
	OfAPaidBill = "of a paid bill" // a discount, which need not be paid again
)
