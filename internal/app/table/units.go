package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// A ledger does not know what its members call its unit, so a file may call it by any one currency's name.
// Whatever else a file says about its amounts may change what they mean.

// These lists hold words as protocol.Words gives them.
var (
	plainWords = strings.Fields("in en unit units unidades credit credits creditos optional required net neto new to pay as at of on for de " +
		"total due paid payable wage wages salary max maximum current after incl including tax vat deductions week weekly month monthly ending")
	currencyNames = strings.Fields("euro euros dollar dollars dolares pound pounds peso pesos franc francs rupee rupees shilling shillings soles reais rand naira kr rs ksh yen yuan zl zł zloty kc kč fcfa cfa s/ rp")
	scaleWords    = strings.Fields("cent cents centavos centimos centimes pence pennies paise hundred hundreds hundredths thousand million thousands millions millones milliers tausend lakhs 000s")
)

// currencyCodes are those of ISO 4217, less the few that are plain words. x/text has them too, but would add 300 kB to every wallet.
var currencyCodes = strings.Fields(`AED AFN AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN BZD CAD CDF CHF
	CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HTG HUF IDR ILS INR IQD IRR ISK
	JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO
	NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SYP SZL THB TJS TMT TND TRY
	TTD TWD TZS UAH UGX USD UYU UZS VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG`)

var (
	// ownUnit matches the ledger's unit under its cooperative's name.
	ownUnit = regexp.MustCompile(`\p{Lu}\p{Ll}{5,} [Cc]redits?\b`)
	// factor matches a scale in signs, and noScale matches words that only sound like one.
	factor  = regexp.MustCompile(`(?i)(\bx|[×*]) ?1[,. ]?00+\b|['’]000|¢`)
	noScale = regexp.MustCompile(`(?i)\b(per[- ]cent|and (cents|pence))\b`)
)

// IsCurrency reports whether a word is the name, code or sign of a whole unit of money.
func IsCurrency(word string) bool {
	if slices.Contains(currencyCodes, strings.ToUpper(word)) {
		return word[1:] == strings.ToUpper(word[1:]) || word[1:] == strings.ToLower(word[1:]) // GBp is pence
	}
	signs := []rune(word)
	return slices.Contains(currencyNames, protocol.Fold(word)) || slices.Contains([]string{"US$", "R$", "A$", "C$", "NZ$"}, word) ||
		len(signs) == 1 && unicode.Is(unicode.Sc, signs[0]) && !strings.ContainsAny(word, "¢￠₥₰")
}

// unitOf returns the currency that a heading has in brackets, if any, and whether all that it has there is understood.
func unitOf(heading string) (unit string, understood bool) {
	_, note, _ := strings.Cut(strings.ReplaceAll(heading, "（", "("), "(")
	for _, word := range strings.FieldsFunc(period.ReplaceAllString(ownUnit.ReplaceAllString(note, " "), " "), func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune("()）,.:*", r) }) {
		if IsCurrency(word) {
			unit = protocol.Fold(word)
		} else if !slices.Contains(plainWords, protocol.Fold(word)) {
			return "", false
		}
	}
	return unit, !strings.ContainsAny(heading, "%‰") && !namesScale(note)
}

// namesScale reports whether a text speaks of parts or multiples of a unit.
func namesScale(text string) bool {
	text = noScale.ReplaceAllString(text, " ")
	words := " " + strings.Join(protocol.Words(text), " ") + " "
	return HasWord(text, scaleWords...) || strings.Contains(words, " minor units ") || strings.Contains(words, " en miles ") || factor.MatchString(text)
}

// checkUnits refuses headings under which amounts may not be whole units of one currency.
func (t *Table) checkUnits() error {
	var first, firstUnit string
	for at, heading := range t.Headings {
		if !t.columnAt(at).Amount {
			if at > 0 && t.columnAt(at-1).Amount && slices.Contains(scaleWords, protocol.Fold(heading)) {
				return fmt.Errorf("the column %q may hold a part of each amount; write whole amounts like 12.50 under %.40q, and remove it", heading, t.Headings[at-1])
			}
			continue
		}
		switch unit, understood := unitOf(heading); {
		case !understood:
			return fmt.Errorf("the heading %.60q may change what its numbers mean; write them as plain amounts like 12.50, and call the column %q", heading, t.columnAt(at).Name)
		case unit != "" && first != "" && unit != firstUnit:
			return fmt.Errorf("the headings %.60q and %.60q name different units; write every amount in the ledger's own", first, heading)
		case unit != "":
			first, firstUnit = heading, unit
		}
	}
	return nil
}

// unitChecks refuse a row whose unit, in a column of its own, is a part of a unit or differs from that of the rows above.
func (t *Table) unitChecks() (checks []rowCheck) {
	for _, at := range t.LeftOut() {
		name, first := nameIn(t.Headings[at]), ""
		ofMoney := slices.Contains([]string{"currency", "currency code", "ccy", "cur", "curr", "moneda", "divisa", "devise"}, name)
		beside := t.Headings[at] == "" && t.columnAt(at-1).Amount // it may hold units, or notes
		if !ofMoney && !beside && !HasWord(name, "unit", "units", "unidad", "scale") {
			continue
		}
		checks = append(checks, func(cells []string) error {
			switch unit := cells[at]; {
			case beside && len(strings.Fields(unit)) > 2:
			case namesScale(unit), unit == "GBp", ofMoney && slices.Contains([]string{"c", "ct", "cts", "p", "gbx"}, nameIn(unit)):
				return fmt.Errorf("its unit is %.40q; write plain amounts like 12.50, and remove the column %.40q", unit, t.Headings[at])
			case unit == "" || !ofMoney && !IsCurrency(unit): // a unit may be a department
			case first == "":
				first = unit
			case !strings.EqualFold(unit, first):
				return fmt.Errorf("its unit is %.40q, and a row above has %.40q; write every amount in the ledger's own", unit, first)
			}
			return nil
		})
	}
	return checks
}
