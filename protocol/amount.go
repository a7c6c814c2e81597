package protocol

import (
	"fmt"
	"strconv"
	"strings"
)

// An Amount is a number of minor units: 1250 is shown as 12.50.
type Amount int64

// MaxAmount bounds a spend, a limit and a grant. It is below 2^53, so that
// JavaScript holds it exactly, and a full segment of such spends fits an int64.
const MaxAmount Amount = 1e15

func (a Amount) String() string {
	sign, units := "", uint64(a)
	if a < 0 {
		sign, units = "-", -units
	}
	return fmt.Sprintf("%s%d.%02d", sign, units/100, units%100)
}

// ParseAmount reads an amount as people type it: 12, 12.5 or 12.50.
func ParseAmount(s string) (Amount, error) {
	whole, cents, hasPoint := strings.Cut(strings.TrimSpace(s), ".")
	if !isDigits(whole) || hasPoint && (!isDigits(cents) || len(cents) > 2) {
		return 0, Errorf(BadAmount, "%q is not an amount; write it like 12.50", s)
	}
	units, err := strconv.ParseInt(whole+(cents + "00")[:2], 10, 64)
	if err != nil || Amount(units) > MaxAmount {
		return 0, Errorf(BadAmount, "%s is too large; the most is %s", s, MaxAmount)
	}
	return Amount(units), nil
}

func isDigits(s string) bool {
	return s != "" && strings.Trim(s, "0123456789") == ""
}
