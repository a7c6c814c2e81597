package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// Every word in a heading's brackets must be known, since any other may give a scale, a measure that is not money, or another sign.

var currencyNames = strings.Fields("euro euros dollar dollars dolares pound pounds peso pesos franc francs rupee rupees shilling shillings soles reais rand naira kr rs ksh yen yuan zl zł zloty kc kč fcfa cfa s/ rp kwacha cedis birr taka baht dong won kronor kroner руб грн 元 円 원")

// currencyCodes are those of ISO 4217, less the few that are plain words. x/text has them too, but would add 300 kB to every wallet.
var currencyCodes = strings.Fields(`AED AFN AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN BZD CAD CDF CHF
	CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HTG HUF IDR ILS INR IQD IRR ISK
	JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO
	NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SYP SZL THB TJS TMT TND TRY
	TTD TWD TZS UAH UGX USD UYU UZS VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG`)

const thousands = `1(?:[,.'’\pZ]?000)+`

var (
	// factor matches a scale in signs, and noScale matches words that only sound like one.
	factor    = regexp.MustCompile(`(?i)(\bx|[×*÷]|\b1/|\btimes|\b(divided|multiplied) by|\bunits of) ?1[,. ]?00+(ths?)?\b|(^|\D)['’]000|[\p{Sc}(]000|\b10?0(0s|,000s|0ths)\b|\b(centi|milli|kilo)-?(tall|credit|unit)|[¢￠]|[千万萬][元円]|[천만]원|[(（:：]分`)
	noScale   = regexp.MustCompile(withCents.String() + `|\bper[- ]cent\b`)
	withCents = regexp.MustCompile(`(?i)\b(and|with|not|no|y|et|und) (cents?|pence|centavos|centimes)\b`)
	// ownSigns matches a remark that debts are below zero, as they are here.
	ownSigns = regexp.MustCompile(`(?i)(negative|minus|[-−])[ =:]*(is |means |if |for )?(in )?(debts?|debit|owes|owing|owed\))|(debts?|debits?|owing) (are |is |as )?(negative|minus|below zero)`)
	// measured matches a remark with its own number, such as "for 40 hours" or "20% VAT", and short forms such as "c/f".
	measured = regexp.MustCompile(`(?i)\b(per (week|month)|flat rate|hours [x×*] rate|all items|ferrowmere)\b|\b(\d+([.,]\d+)?|two|three|four) ?(%|(hours|hrs|days|weeks|months)\b)|\b([bc]/[df]|w/[ce]|e\.g)\b|\bs/|\b(max|note|semana|semaine|woche) \d+|\b(0\.00|\d\d+\.\d\d)\b|\b(januar|februar|märz|janvier|février|mars|avril|mai|jun[ei]|juin|jul[iy]|juillet|août|oktober|dezember|(sept|nov|déc)embre|octobre)\b|\bm-pesa|\bcol(umn|\.)? \pL\b`)
	// inThousands capture the word beside a hundred or some thousands, as in "in 1,000 EUR", "in EUR 1,000" and "(1000 EUR)".
	inThousands = []*regexp.Regexp{
		regexp.MustCompile(`(?i)\b(?:in|en|em) ` + thousands + `\pZ?([\pL\p{Sc}]+)`),
		regexp.MustCompile(`(?i)\b(?:in|en|em) 100\pZ?([\pL\p{Sc}]+)\PL*$`),
		regexp.MustCompile(`(?i)\b(?:in|en|em|x) ([\pL\p{Sc}]+)\pZ?(?:` + thousands + `|100)\b`),
		regexp.MustCompile(`\(` + thousands + `\pZ?([\pL\p{Sc}]+)\)`),
	}
	// statedUnit captures what a title says that its numbers are in.
	statedUnit  = regexp.MustCompile(`(?i)\b(?:(?:amounts|figures|values|sums)(?: are)?(?: shown| given| stated)? in|currency:) ([^-–,;.()\t|"]+)`)
	capitalised = regexp.MustCompile(`^\p{Lu}\p{Ll}+$`)
	// spellings match the ways to write one currency. A sign or a name may stand for several codes.
	spellings = []*regexp.Regexp{
		regexp.MustCompile(`^(€|eur|euros?)$`), regexp.MustCompile(`^(£|gbp|pounds?)$`), regexp.MustCompile(`^(₹|inr|rs|rupees?)$`),
		regexp.MustCompile(`^(\w*\$|usd|cad|aud|nzd|dollars?|dolares)$`), regexp.MustCompile(`^(\$|mxn|ars|clp|cop|pesos?)$`), regexp.MustCompile(`^(kes|ksh|shillings?)$`),
	}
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

// areOneUnit reports whether two words could name the same unit, as € and EUR do.
func areOneUnit(a, b string) bool {
	areCodes := slices.Contains(currencyCodes, strings.ToUpper(a)) && slices.Contains(currencyCodes, strings.ToUpper(b))
	a, b = protocol.Fold(a), protocol.Fold(b)
	return a == b || !areCodes && slices.ContainsFunc(spellings, func(unit *regexp.Regexp) bool { return unit.MatchString(a) && unit.MatchString(b) })
}

// wordsAsTyped is protocol.Words with the capitals kept.
func wordsAsTyped(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) || r == '=' })
}

// isScale reports whether a word that stands for a unit is a part or a multiple of one, such as cents, GBp or k€.
func isScale(word string) bool {
	if IsCurrency(word) || word == "" {
		return false
	}
	last := len(word) - 1
	return HasWord(word, scaleWords...) || slices.Contains(shortScales, protocol.Fold(word)) || slices.Contains(currencyCodes, strings.ToUpper(word)) ||
		strings.ContainsAny(word[:1], "kKmMTc") && IsCurrency(word[1:]) && !strings.EqualFold(word, "Mrs") || strings.ContainsAny(word[last:], "kKmMc") && IsCurrency(word[:last])
}

// unitOf returns the unit that a column's heading has in brackets, if any, and whether its numbers are plain amounts.
func (c Column) unitOf(heading string) (unit string, plain bool) {
	name, note, _ := strings.Cut(strings.ReplaceAll(heading, "（", "("), "(")
	for _, harmless := range []*regexp.Regexp{withCents, ownSigns, period, measured} {
		note = harmless.ReplaceAllString(note, " as ")
	}
	words, remarks := wordsAsTyped(note), false
	for _, word := range words {
		switch {
		case IsCurrency(word), HasWord(word, ownUnits...):
			unit = word
		case HasWord(word, remarkWords...):
			remarks = true
		case !HasWord(word, unitWords...):
			return "", false
		}
	}
	turnsSign := c.Signed && remarks || (c.Signed || len(words) == 0) && strings.ContainsAny(note, "-=")
	return unit, !turnsSign && !strings.ContainsAny(name+note, "%‰")
}

// namesWholeUnit reports whether some words that state a unit have no unknown word, or a known unit that nothing multiplies.
func namesWholeUnit(text string) bool {
	_, plain := Column{}.unitOf("(" + text)
	words := wordsAsTyped(text)
	at := slices.IndexFunc(words, isUnit)
	if plain || at < 0 {
		return plain
	}
	multiplies := func(word string) bool { return isScale(word) || HasWord(word, multipleWords...) }
	return !slices.ContainsFunc(words[:at], multiplies) && (at+2 != len(words) || !multiplies(words[at+1]))
}

func isUnit(word string) bool {
	return IsCurrency(word) || HasWord(word, ownUnits...) || HasWord(word, "currency", "credits")
}

// namesScale reports whether a line of prose speaks of parts or multiples of a unit, as "Ten Cent Store" does not.
func namesScale(line string) bool {
	if stated := statedUnit.FindStringSubmatch(line); stated != nil && !namesWholeUnit(stated[1]) && !startsWith(stated[1], styleWords) {
		return true
	}
	for _, form := range inThousands {
		if counted := form.FindStringSubmatch(line); counted != nil && isUnit(counted[1]) {
			return true
		}
	}
	line = noScale.ReplaceAllString(line, " ")
	for phrase := range strings.FieldsFuncSeq(line, func(r rune) bool { return strings.ContainsRune(separators+"()[]:-–", r) }) {
		words := wordsAsTyped(phrase)
		leads := func(at int) bool { return HasWord(words[at], leadWords...) }
		isName := func(at int) bool {
			return at >= 0 && at < len(words) && capitalised.MatchString(words[at]) && !leads(at) && !IsCurrency(words[at]) && !IsWhen(words[at])
		}
		for at, word := range words {
			if HasWord(word, scaleWords...) {
				if before, _, _ := strings.Cut(line, word); HasWord(before[strings.LastIndex(before, "-")+1:], leadWords...) || strings.Contains(line, "("+phrase) || !isName(at) || !isName(at-1) && !isName(at+1) {
					return true
				}
			} else if endsUnit := at == len(words)-1 || HasWord(words[at+1], "de", "unit", "units") || IsCurrency(words[at+1]); isScale(word) && endsUnit &&
				(at > 0 && HasWord(words[at-1], "in", "en", "em") || !slices.Contains(shortScales, protocol.Fold(word)) || word == "minor" || strings.Contains(line, "("+strings.ToLower(word)+")") && word != "c") {
				return true
			}
		}
	}
	return factor.MatchString(line)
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
		switch unit, plain := t.columnAt(at).unitOf(heading); {
		case !plain:
			return fmt.Errorf("the heading %.60q may change what its numbers mean; write them as plain amounts like 12.50, and call the column %q", heading, t.columnAt(at).Name)
		case unit != "" && first != "" && !areOneUnit(unit, firstUnit):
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
			case namesScale(unit), ofMoney && unit != "-" && (!namesWholeUnit(unit) || slices.ContainsFunc(wordsAsTyped(unit), isScale)):
				return fmt.Errorf("its unit is %.40q; write plain amounts like 12.50, and remove the column %.40q", unit, t.Headings[at])
			case unit == "" || !ofMoney && !IsCurrency(unit): // a unit may be a department
			case first == "":
				first = unit
			case !areOneUnit(unit, first):
				return fmt.Errorf("its unit is %.40q, and a row above has %.40q; write every amount in the ledger's own", unit, first)
			}
			return nil
		})
	}
	return checks
}
