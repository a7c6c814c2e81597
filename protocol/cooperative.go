package protocol

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// This file has the fields and the wording of the orders about dues, leavers and losses.

// A Levy is the dues that every member pays to the cooperative's account.
type Levy struct {
	Monthly Amount      `json:"monthly"`      // due on the first of each month, UTC
	Share   BasisPoints `json:"basis_points"` // of each sale
}

// BasisPoints are hundredths of a percent.
type BasisPoints uint32

const (
	// WholeSale is a hundred percent.
	WholeSale BasisPoints = 100_00
	// MaxMonthly keeps the sum of all months' dues far from overflow.
	MaxMonthly Amount = 1_000_000_00
	// MonthName is the layout of the reference that clients give a month's dues, if the steward gives none.
	MonthName = "2006-01"
	// MaxNewLimits is how many limits one order sets.
	MaxNewLimits = 10_000
)

func (p BasisPoints) String() string {
	return strings.TrimSuffix(strings.TrimRight(Amount(p).String(), "0"), ".") + "%"
}

// ParseLevy reads dues as a steward types them: a monthly amount, and a percentage such as 1.5. An empty text means none.
func ParseLevy(monthly, percent string) (levy Levy, err error) {
	if monthly != "" {
		if levy.Monthly, err = ParseAmount(monthly); err != nil {
			return levy, err
		}
	}
	if percent != "" {
		share, err := ParseAmount(strings.TrimSuffix(percent, "%"))
		if err != nil || share > Amount(WholeSale) {
			return levy, Errorf(BadAmount, "%q is not a percentage from 0 to 100; write it like 1.5", percent)
		}
		levy.Share = BasisPoints(share)
	}
	if levy.Monthly > MaxMonthly {
		return levy, Errorf(BadAmount, "monthly dues are at most %s", MaxMonthly)
	}
	return levy, nil
}

// Describe words the dues, to follow "the dues are".
func (l Levy) Describe() Sentence {
	switch {
	case l == Levy{}:
		return Sentence{"nothing"}
	case l.Share == 0:
		return Sentence{l.Monthly, " a month"}
	case l.Monthly == 0:
		return Sentence{l.Share, " of sales"}
	}
	return Sentence{l.Monthly, " a month and ", l.Share, " of sales"}
}

// A NewLimit is one row of an order that sets many limits.
type NewLimit struct {
	Account AccountID `json:"account"`
	Limit   Amount    `json:"limit"`
}

func levyField(a *Action, c *codec.Codec) {
	codec.Number(c, &a.Levy.Monthly)
	codec.Number(c, &a.Levy.Share)
	refuseUnless(c, a.Levy.Monthly <= MaxMonthly && a.Levy.Share <= WholeSale, BadAmount, "the dues are too high")
	c.Flag(&a.AtOnce)
}

func chargeField(a *Action, c *codec.Codec) {
	walkAmount(c, &a.Amount)
	refuseUnless(c, 0 < a.Amount && a.Amount <= MaxMonthly, BadAmount, "a charge of dues is from 0.01 to 1000000.00")
}

func limitsField(a *Action, c *codec.Codec) {
	codec.List(c, &a.Limits, MaxNewLimits, func(l *NewLimit, c *codec.Codec) {
		codec.Number(c, &l.Account)
		walkAmount(c, &l.Limit)
	})
	c.Require(len(a.Limits) > 0, "the order sets no limit")
}

func paymentField(a *Action, c *codec.Codec) {
	codec.Number(c, &a.To)
	walkAmount(c, &a.Amount)
	refuseUnless(c, a.Amount > 0, BadAmount, "a payment must be at least 0.01")
}

func refField(a *Action, c *codec.Codec) { walkText(c, &a.Ref, MaxRefBytes) }

func spendField(a *Action, c *codec.Codec) {
	a.Spend.walk(c)
	named, proved := a.Sale != ShortHash{}, a.Proof != nil
	if walkFlags(c, &a.Displaced, &named, &proved); named {
		c.Fixed(a.Sale[:])
		c.Require(a.Sale != ShortHash{}, "an empty hash is written out")
	}
	if c.Require(named || !proved, "the proof is of no sale"); proved {
		if c.Reading() {
			a.Proof = new(SaleProof)
		}
		a.Proof.walk(c)
	}
}

// ClaimName names one sale among those that a fork has given the same number: DEVICE:SEQ, its entry's hash, and two digits that catch most slips.
// A proof follows with two more, so that the name is whole without it.
func ClaimName(id SpendID, sale ShortHash, proof *SaleProof) string {
	checked := func(name string) string { return fmt.Sprintf("%s%02x", name, HashOf([]byte(name))[0]) }
	name := checked(fmt.Sprintf("%d:%d:%x", id.Device, id.Seq, sale[:]))
	if proof != nil {
		name = checked(name + hex.EncodeToString(encode(proof.walk)))
	}
	return name
}

// ReadClaim sets the spend that an action makes good, from a ClaimName or just the name of a spend.
func (a *Action) ReadClaim(text string) (err error) {
	text = strings.ToLower(strings.Join(strings.Fields(text), ""))
	parts := strings.SplitN(text, ":", 3)
	if a.Spend, err = ParseSpend(strings.Join(parts[:min(2, len(parts))], ":")); err != nil || len(parts) < 3 {
		return err
	}
	digits, _ := hex.DecodeString(parts[2])
	if n := copy(a.Sale[:], digits) + 1; len(digits) > n {
		a.Proof = new(SaleProof)
		a.Proof.walk(codec.Reader(digits[n:]))
	}
	if ClaimName(a.Spend, a.Sale, a.Proof) != text {
		return Errorf(Malformed, "%q is mistyped; read the receipt number off the payee's till again", text)
	}
	return nil
}

func sayLevy(a *Action) Sentence {
	s := append(Sentence{"set every member's dues to "}, a.Levy.Describe()...)
	switch {
	case a.Levy.Monthly > 0 && a.AtOnce:
		s = append(s, ", and charge one month now as well as on the first of each month (one more month, on top of any already charged)")
	case a.Levy.Monthly > 0:
		s = append(s, ", with the monthly amount due on the first of each month")
	case a.AtOnce:
		s = append(s, ", and charge one month now, which comes to nothing")
	}
	return append(s, sayRef(a)...)
}

func sayCharge(a *Action) Sentence {
	return append(Sentence{"charge every member ", a.Amount, " of dues now, on top of any already charged"}, sayRef(a)...)
}

func sayRef(a *Action) Sentence {
	if a.Ref == "" {
		return nil
	}
	return Sentence{", once under the reference ", quoted(a.Ref)}
}

func sayLimits(a *Action) Sentence {
	var sum, highest Amount
	for _, l := range a.Limits {
		sum, highest = min(sum+l.Limit, math.MaxInt64-MaxAmount), max(highest, l.Limit)
	}
	if len(a.Limits) == 1 {
		return Sentence{"set the limit of ", a.Limits[0].Account, " to ", highest}
	}
	return Sentence{"set the limits of ", len(a.Limits), " accounts, to ", sum, " in all and up to ", highest, " each"}
}

func sayPayOut(a *Action) Sentence {
	s := Sentence{"pay ", a.Amount, " from ", a.Account, " to ", a.To}
	if a.Ref != "" {
		s = append(s, ", with the reference ", quoted(a.Ref))
	}
	return s
}

func sayMakeGood(a *Action) Sentence {
	s := Sentence{"pay ", a.Amount, " from the cooperative's account to ", a.To, ", to make good the unpaid payment ", a.Spend.Device, ":", a.Spend.Seq}
	if a.Kind == ChargePayer {
		s = slices.Replace(s, 2, 3, " from the payer, ", any(a.Account), ", to ")
	}
	if a.Sale != (ShortHash{}) {
		s = append(s, ", whose receipt number is ", ClaimName(a.Spend, a.Sale, a.Proof))
	}
	if a.Displaced {
		s = append(s, ", on the stewards' word that another payment was confirmed under that number")
	}
	return s
}
