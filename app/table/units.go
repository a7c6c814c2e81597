package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/protocol"
)

// An amount's heading is on a closed list: a name of its Column, and in brackets only a unit, a date or a known remark.
// Any other word may give a scale, a measure that is not money, or another sign.

var currencyNames = strings.Fields("euro euros dollar dollars dolares pound pounds peso pesos franc francs rupee rupees shilling shillings soles reais rand naira kr rs ksh yen yuan zl zł zloty kc kč fcfa cfa s/ rp kwacha cedis birr taka baht dong won kronor kroner руб грн 元 円 원")

// currencyCodes are those of ISO 4217, less the few that are plain words. x/text has them too, but would add 300 kB to every wallet.
var currencyCodes = strings.Fields(`AED AFN AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN BZD CAD CDF CHF
	CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HTG HUF IDR ILS INR IQD IRR ISK
	JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO
	NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SYP SZL THB TJS TMT TND TRY
	TTD TWD TZS UAH UGX USD UYU UZS VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG`)

var (
	// ownSigns matches a remark that debts are below zero, as they are here.
	ownSigns = regexp.MustCompile(`(?i)(negative|minus|[-−])[ =:]*(is |means |if |for )?(in )?(debts?|debit|owes|owing|owed\))|(debts?|debits?|owing) (are |is |as )?(negative|minus|below zero)`)
	// measured matches a remark with its own number, such as "for 40 hours" or "20% VAT", and short forms such as "c/f".
	measured = regexp.MustCompile(`(?i)\b(per (week|month)|flat rate|hours [x×*] rate|all items|ferrowmere)\b|\b(\d+([.,]\d+)?|two|three|four) ?(%|(hours|hrs|days|weeks|months)\b)|\b([bc]/[df]|w/[ce]|e\.g)\b|\bs/|\b(max|note|semana|semaine|woche) \d+|\b(0\.00|\d\d+\.\d\d)\b|\b(januar|februar|märz|janvier|février|mars|avril|mai|jun[ei]|juin|jul[iy]|juillet|août|oktober|dezember|(sept|nov|déc)embre|octobre)\b|\bm-pesa|\bcol(umn|\.)? \pL\b`)
	// spellings match the ways to write one currency. A sign or a name may stand for several codes.
	spellings = []*regexp.Regexp{
		regexp.MustCompile(`^(€|eur|euros?)$`), regexp.MustCompile(`^(£|gbp|pounds?)$`), regexp.MustCompile(`^(₹|inr|rs|rupees?)$`),
		regexp.MustCompile(`^(\w*\$|usd|cad|aud|nzd|dollars?|dolares)$`), regexp.MustCompile(`^(\$|mxn|ars|clp|cop|pesos?)$`), regexp.MustCompile(`^(kes|ksh|shillings?)$`),
	}
)

// period matches a date, a month, a week or a year, which says when an amount holds and not what it means.
var period = regexp.MustCompile(`(?i)\b(\d{1,4}[-/.]\d\d?[-/.](\d{4}|\d\d?)|20\d\d[-/]\d\d|\d\d[-/]20\d\d|(week|wk|w|q) ?\d\d?|20\d\d|((\d\d? ?[-–] ?)?\d\d?(st|nd|rd|th)?[- ])?` +
	`(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?|` +
	`enero|febrero|marzo|abril|mayo|junio|julio|agosto|septiembre|octubre|noviembre|diciembre)([- ](\d{4}|\d\d?))?)\b`)

var hour = regexp.MustCompile(`\d:\d\d`)

// IsWhen reports whether a cell is a date or a time of day.
func IsWhen(cell string) bool {
	_, err := protocol.ParseSignedAmount(cell)
	return err != nil && cell != "" && (hour.MatchString(cell) || period.FindString(cell) == cell)
}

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

// unitIn returns the unit that some words name, if any, and whether all of them are on the list. A remark might turn the sign of a balance.
func unitIn(note string, signed bool) (unit string, listed bool) {
	for _, harmless := range []*regexp.Regexp{ownSigns, period, measured} {
		note = harmless.ReplaceAllString(note, " as ")
	}
	words := strings.FieldsFunc(note, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsPunct(r) || r == '=' })
	for _, word := range words {
		if IsCurrency(word) || HasWord(word, ownUnits...) {
			unit = word
		} else if !HasWord(word, unitWords...) && (signed || !HasWord(word, remarkWords...)) {
			return "", false
		}
	}
	return unit, !strings.ContainsAny(note, "-=") || !signed && len(words) > 0
}

var (
	// scale matches what is surely a scale in digits, signs or short forms. "(c)" is one only at the end, since it may claim a copyright.
	scale = regexp.MustCompile(`(?i)(\b(in|en|em|x|times|1/|(units|multiples) of|(divided?|multipl(y|ied)) by)|[×*÷]) ?((?-i:[A-Z]{3})|\p{Sc})? ?10?[,.' ]?00+(\D|$)|` +
		`\b10?[,.' ]?00+s\b|\(((?-i:[A-Z]{3})|\p{Sc})? ?1[,.' ]?000 ?((?-i:[A-Z]{3})|\p{Sc})?\)|(^|\D)['’]000|[\p{Sc}(]000|[¢￠]|\b(?-i:[kKmMT](EUR|USD|GBP|[€$£]))|` +
		`(\b(in|en|em) |\()((cts?|mn|mio|mil|miles|mille|mila|minor|sen|fen|fils|[öø]re)\b|[pkm]( ?\p{Sc}|\))|[cpkm][^\pL\d]*$)`)
	// factor matches whatever might be one, and statedUnit captures what a title says that its numbers are in.
	factor = regexp.MustCompile(`(?i)(\b(in|en|em|x|by|of|times|1/)|[×*÷(]) ?(\pL+|\p{Sc})? ?10?[,.' ]?00+(\D|$)|(^|\D)['’]000|[\p{Sc}(]000|[¢￠]|` +
		`\b(?-i:[kKmMT](EUR|USD|GBP|[€$£]))|(\b(in|en|em) |\()(c|cts?|p|k|m|mn|mio|mil|miles|mille|mila|minor|sen|fen|fils|[öø]re)\b`)
	statedUnit = regexp.MustCompile(`(?i)\b(?:(?:amounts|figures|values|sums)(?: are)?(?: shown| given| stated)? in|currency:) ([^-–,;.()\t|"]+)`)
)

// unlistedUnit returns what a text says that amounts are in, unless all of that is on the list.
func unlistedUnit(text string) string {
	if stated := statedUnit.FindStringSubmatch(text); stated != nil {
		if _, listed := unitIn(stated[1], false); !listed {
			return stated[1]
		}
	}
	return ""
}

// namesOtherUnit reports whether a text surely says that amounts are in parts or multiples of a unit, or in one that is no currency.
// A word of scale does so unless it is within a name or a saying, as in "Ten Cent Store" and "3 per cent".
// An unknown word does so only alone, since "Figures in brackets are debts" begins in the same way.
func namesOtherUnit(text string) bool {
	if unit := strings.Fields(unlistedUnit(text)); len(unit) == 1 && !HasWord(unit[0], printWords...) {
		return true
	}
	for phrase := range strings.FieldsFuncSeq(period.ReplaceAllString(text, "|"), func(r rune) bool { return unicode.IsPunct(r) || r == '\t' || r == '|' }) {
		words := slices.Concat([]string{""}, protocol.Words(phrase), []string{""})
		for i, word := range words {
			if !slices.Contains(scaleWords, word) {
				continue
			}
			before, after := words[i-1], words[i+1]
			ends := after == "" || IsCurrency(after) || slices.Contains(slices.Concat(ownUnits, unitWords, remarkWords, totalledWords), after)
			if slices.Contains(inWords, before) || ends && !slices.Contains(noUnitAfter, before) && word != "penny" { // which is a name too
				return true
			}
		}
	}
	return scale.MatchString(text)
}

// checkHeadings refuses those under which amounts may not be whole units of one currency.
func (t *Table) checkHeadings() error {
	for at, heading := range t.Headings {
		c, followsAmount := t.columnAt(at), t.columnAt(at-1).Amount
		t.ofUnits = append(t.ofUnits, c.Name == "" && (heading == "" && followsAmount || slices.Contains(unitHeadings, nameIn(heading))))
		name := strings.TrimRight(nameIn(heading), " 0123456789")
		t.beside = append(t.beside, c.Name == "" && (name == "" || name == t.columns[0].Name || slices.Contains(t.columns[0].Also, name)))
		if followsAmount && slices.Contains(scaleWords, protocol.Fold(heading)) {
			return fmt.Errorf("the column %q may hold a part of each amount; write whole amounts like 12.50 under %.40q, and remove it", heading, t.Headings[at-1])
		} else if !c.Amount {
			continue
		}
		_, note, _ := strings.Cut(strings.ReplaceAll(heading, "（", "("), "(")
		unit, listed := unitIn(note, c.Signed)
		if !listed || strings.ContainsAny(measured.ReplaceAllString(heading, ""), "%‰") {
			return fmt.Errorf("the heading %.60q may change what its numbers mean; write them as plain amounts like 12.50, and call the column %q", heading, c.Name)
		} else if err := t.noteUnit(unit); err != nil {
			return err
		}
	}
	t.unit = "" // A column of units is compared only with itself.
	return nil
}

// checkUnit is for a cell that may name the unit of its row's amount. It may as well hold a department or a note.
func (t *Table) checkUnit(line, at int, cell string) error {
	if IsCurrency(cell) {
		return t.noteUnit(cell)
	} else if _, listed := unitIn(cell, false); listed {
		return nil
	} else if namesOtherUnit(cell) || t.Headings[at] != "" && !HasWord(t.Headings[at], "unit", "units", "unidad") {
		return fmt.Errorf("its unit is %.40q, which is not the ledger's; write every amount in the ledger's own, like 12.50, and remove that column", cell)
	} else if HasWord(cell, scaleWords...) {
		t.doubtScale(line, "its unit is %.40q, which may not be the ledger's", cell)
	}
	return nil
}

func (t *Table) noteUnit(unit string) error {
	if t.unit == "" {
		t.unit = unit
	} else if unit != "" && !areOneUnit(unit, t.unit) {
		return fmt.Errorf("the file names different units, %.40q and %.40q; write every amount in the ledger's own", t.unit, unit)
	}
	return nil
}
