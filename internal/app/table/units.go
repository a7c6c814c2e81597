package table

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"

	"ferrowmere.coop/tallyline/protocol"
)

// A ledger does not know what its members call its unit, so a file may call it by any one currency's name.
// Whatever else a file says about its amounts may change what they mean.

// These lists hold words as protocol.Words gives them.
var (
	plainWords    = strings.Fields("in en unit units unidades credits creditos optional required net neto new to pay")
	currencyNames = strings.Fields("euro euros dollar dollars dolares pound pounds peso pesos franc francs rupee rupees shilling shillings soles reais rand naira kr rs ksh")
	scaleWords    = strings.Fields("cent cents centavos centimos centimes pence pennies paise thousands millions millones milliers tausend lakhs 000s")
)

// IsCurrency reports whether a word is the name, code or sign of a whole unit of money.
func IsCurrency(word string) bool {
	if _, err := currency.ParseISO(word); err == nil {
		return word[1:] == strings.ToUpper(word[1:]) || word[1:] == strings.ToLower(word[1:]) // GBp is pence
	}
	signs := []rune(word)
	return slices.Contains(currencyNames, protocol.Fold(word)) || slices.Contains([]string{"US$", "R$", "A$", "C$", "NZ$"}, word) ||
		len(signs) == 1 && unicode.Is(unicode.Sc, signs[0]) && !strings.ContainsAny(word, "¢￠₥₰")
}

// unitOf returns the currency that a heading has in brackets, if any, and whether all that it has there is understood.
func unitOf(heading string) (unit string, understood bool) {
	_, note, _ := strings.Cut(strings.ReplaceAll(heading, "（", "("), "(")
	for _, word := range strings.FieldsFunc(note, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune("()）,.:*", r) }) {
		if IsCurrency(word) {
			unit = protocol.Fold(word)
		} else if !slices.Contains(plainWords, protocol.Fold(word)) {
			return "", false
		}
	}
	return unit, !strings.ContainsAny(heading, "%‰")
}

// namesScale reports whether a text speaks of parts or multiples of a unit.
func namesScale(text string) bool {
	words := " " + strings.Join(protocol.Words(text), " ") + " "
	return HasWord(text, scaleWords...) || strings.Contains(words, " minor units ") || strings.Contains(words, " en miles ") ||
		strings.Contains(text, "'000") || strings.Contains(text, "’000")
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
		if !ofMoney && !HasWord(name, "unit", "units", "unidad", "scale") {
			continue
		}
		checks = append(checks, func(cells []string) error {
			switch unit := cells[at]; {
			case namesScale(unit) || unit == "¢":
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
