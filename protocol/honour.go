package protocol

import (
	"fmt"
	"strings"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// MaxSales is how many sales one honour can name. It is as many as one hand-in carries.
const MaxSales = MaxTailEntries + 1

func salesField(a *Action, c *codec.Codec) {
	codec.List(c, &a.Sales, MaxSales, func(sale *ShortHash, c *codec.Codec) { c.Fixed(sale[:]) })
}

// ParseSales reads the claim numbers of payments that one device made in a row, with commas between them.
func ParseSales(text string) (first SpendID, sales []ShortHash, err error) {
	for claim := range strings.SplitSeq(text, ",") {
		id, sale, err := ParseClaim(claim)
		if len(sales) == 0 {
			first = id
		}
		switch next := (SpendID{first.Device, first.Seq + uint64(len(sales))}); {
		case err != nil:
			return first, nil, err
		case sale == ShortHash{}:
			return first, nil, Errorf(Malformed, "%q is not a whole claim number; read that off the payee's till", claim)
		case id != next:
			return first, nil, Errorf(Malformed, "the claim number of payment %d:%d must come next; give them in order, with none missing", next.Device, next.Seq)
		case len(sales) == MaxSales:
			return first, nil, Errorf(TooLarge, "one order names at most %d payments; honour the rest once those are paid", MaxSales)
		}
		sales = append(sales, sale)
	}
	return first, sales, nil
}

func sayHonour(a *Action) Sentence {
	s := Sentence{"let ", a.Account, " pay up to ", a.Amount, " of the payments that wait from its device ", a.Device, ", starting with payment ", fmt.Sprint(a.First)}
	if len(a.Sales) > 0 {
		s = append(s, ", and only those whose claim numbers are listed")
	}
	return s
}

func listSales(a *Action) []Table {
	if len(a.Sales) == 0 {
		return nil
	}
	claims := Table{Columns: []string{"Claim number"}}
	for i, sale := range a.Sales {
		claims.Rows = append(claims.Rows, []any{ClaimName(SpendID{a.Device, a.First + uint64(i)}, sale)})
	}
	return []Table{claims}
}
