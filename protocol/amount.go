package protocol

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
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
	var room [24]byte
	return string(append(strconv.AppendUint(append(room[:0], sign...), units/100, 10), '.', '0'+byte(units%100/10), '0'+byte(units%10)))
}

// groupMarks may stand between the groups of a number's digits.
const groupMarks = ".,' \u2019\u00a0\u2009\u202f"

// ParseAmount reads an amount as people and spreadsheets write it: 12, .5, 12.50, 12,50, 1,250.00, 1.250,00 or 1 250.
// It refuses 1,500 and 1.500, which mean one thing in some countries and another in the rest.
func ParseAmount(s string) (Amount, error) {
	whole, point, cents := strings.TrimSpace(s), "", ""
	if i := strings.LastIndexAny(whole, ".,"); i >= 0 && len(whole)-i <= len(".00") {
		whole, point, cents = whole[:i], whole[i:i+1], whole[i+1:]
	}
	if groups, mark := groupsIn(whole); groups != nil && mark != point {
		if whole = strings.Join(groups, ""); len(groups) == 2 && point == "" && (mark == "." || mark == ",") {
			return 0, Errorf(BadAmount, "%q could be thousands or decimals; write it like %s or %s.%.2s", s, whole, groups[0], groups[1])
		}
	}
	if !isDigits(whole + cents) {
		return 0, Errorf(BadAmount, "%q is not an amount; write it like 12.50", s)
	}
	units, err := strconv.ParseInt(whole+(cents + "00")[:2], 10, 64)
	if err != nil || Amount(units) > MaxAmount {
		return 0, Errorf(BadAmount, "%s is too large; the most is %s", s, MaxAmount)
	}
	return Amount(units), nil
}

// ParseSignedAmount is ParseAmount for a balance or a change. Below zero it is -12.50, or as accountants write that: (12.50) or 12.50-.
func ParseSignedAmount(s string) (Amount, error) {
	s = strings.TrimSpace(s)
	for _, minus := range [][2]string{{"-"}, {"\u2212"}, {"(", ")"}, {"", "-"}} {
		if rest, found := strings.CutPrefix(s, minus[0]); found && strings.HasSuffix(rest, minus[1]) && len(rest) > len(minus[1]) {
			amount, err := ParseAmount(strings.TrimSuffix(rest, minus[1]))
			return -amount, err
		}
	}
	return ParseAmount(strings.TrimPrefix(s, "+"))
}

// groupsIn returns the groups of a whole number's digits and the mark between them, or nil if they are not grouped.
func groupsIn(number string) (groups []string, mark string) {
	if i := strings.IndexAny(number, groupMarks); i >= 0 {
		r, _ := utf8.DecodeRuneInString(number[i:])
		if groups = strings.Split(number, string(r)); areGroups(groups) {
			return groups, string(r)
		}
	}
	return nil, ""
}

// areGroups reports whether digits are grouped in threes, or as in India: in twos, before the last three.
func areGroups(groups []string) bool {
	first, last, size := groups[0], len(groups)-1, len(groups[1])
	return isDigits(strings.Join(groups, "")) && len(groups[last]) == 3 && (size == 2 || size == 3) &&
		first != "" && first[0] != '0' && len(first) <= size &&
		!slices.ContainsFunc(groups[1:last], func(group string) bool { return len(group) != size })
}

func isDigits(s string) bool {
	return s != "" && strings.Trim(s, "0123456789") == ""
}
