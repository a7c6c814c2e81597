package main

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	sheet "ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

// A madeSheet is a batch, a list of members or a file of limits, made up as people keep them, with what its author means.
type madeSheet struct {
	*rand.Rand
	kind      string
	separator rune
	title     string
	rows      [][]string // the first has the headings
	sum       int        // the place of the amount or the limit
	meant     []string
	total     protocol.Amount
	stated    steward.Figures // what the reader is told
}

func (s *madeSheet) pick(choices string) string {
	all := strings.Split(choices, "|")
	return all[s.IntN(len(all))]
}

// add puts a column at the right.
func (s *madeSheet) add(headings string, cell func(row int) string) {
	s.rows[0] = append(s.rows[0], s.pick(headings))
	for i := range s.rows[1:] {
		s.rows[i+1] = append(s.rows[i+1], cell(i))
	}
}

func (s *madeSheet) name(int) string {
	if s.IntN(8) == 0 {
		return s.pick("Mill|Bakery|Upper Farm|All Saints School|Total Farm Supplies|Garage Total|North End Dairy|Suma Rao|Village Shop|Ten Cent Store")
	}
	return s.pick("Ada|José|Mei|Søren|Wanjiru|Иван|Amal|Tom") + " " + s.pick("West|García|O'Neill|Okoro|Müller|Петров|Page|Singh")
}

// addOther adds a column that is not read.
func (s *madeSheet) addOther(which int) {
	words := func(choices string) func(int) string { return func(int) string { return s.pick(choices) } }
	switch which {
	case 0:
		s.add("Hours|days worked|Horas|Stunden|Qty|Week", func(int) string { return fmt.Sprint(1 + s.IntN(45)) })
	case 1:
		s.add("Notes|Remarks|Bemerkung|Observaciones|备注|", words("||paid late|new, from May|joined 2019|works together with Ben|a few cents short|12\" pipe"))
	case 2:
		s.add("Address|Dirección|Adresse", words("12 High St|7 Mill Lane, Northby|Rose Cottage\nNorthby|Flat 2\n14 Quay Rd, Northby|221 Long Road|3 rue Haute"))
	case 3:
		s.add("Date|Joined|Fecha|Datum|Period end", words(s.pick("2027-01-08|08/01/2027|8.1.2027|12 Jan 2027|8-Jan-27")))
	case 4:
		s.add("Phone|Tel.|Teléfono|Mobile", words("|07700 900123|+34 600 123 456|555-0142|5550199"))
	case 5:
		s.add("Village|Team|Unit|Ort", words("North|South|Dairy|Ferrowmere"))
	case 6:
		s.add("Approved|Active|New", func(row int) string { return fmt.Sprint(1 - row%2) })
	case 7:
		s.add("Currency|Moneda", words(s.pick("EUR|tallies|€")))
	}
}

func makeSheet(seed uint64) *madeSheet {
	s := &madeSheet{Rand: rand.New(rand.NewPCG(seed, 55))}
	s.kind, s.separator, s.rows = s.pick("batch|members|limits"), rune(s.pick(",|,|;|\t")[0]), make([][]string, 1+[]int{2, 3, 5, 5, 12, 40}[s.IntN(6)])
	if s.IntN(2) == 0 {
		s.title = s.pick("Wages, week 3|Ferrowmere Cooperative|Members, 2027|Ten Cent Store|Prepared by Mrs Pence|Thousand Oaks Growers|Printed January 8, 2027|"+
			"Löhne; Januar 2027|Nómina de enero|All amounts in tallies|Paid from 10000119|With the rise of 3 per cent|Page 1 of 2|工资表|Dupont et Fils") + "\n"
	}
	others, keys := s.Perm(14), []string{}
	if s.kind == "members" {
		if style, first := s.pick("%d|%04d|A%d||"), 1+s.IntN(1200); style != "" {
			s.add("member_no|Member No.|Número de socio", func(row int) string { return fmt.Sprintf(style, first+row) })
		}
		s.add("name|Full Name|Nombre", func(row int) string { keys = append(keys, s.name(row)); return keys[row] })
	} else {
		s.add("account|Account No.|CUENTA", func(row int) string { keys = append(keys, protocol.AccountID(row+2).String()); return keys[row] })
		if s.IntN(2) == 0 {
			s.add("Name|Payee|Nom", s.name)
		}
	}
	s.addOther(others[0])
	heading := s.pick("limit|Credit limit|Límite")
	if s.kind == "batch" {
		heading = s.pick("amount|Amount|Importe")
	}
	if s.IntN(2) == 0 {
		heading += " (" + s.pick("tallies|Tallies|in tallies|acorns|LETS|FMC|credits|€|EUR|KSh|R$|руб.|元|円|Taler|puntos|en unités|Punkte|net|gross|rounded|agreed|per week|"+
			"before tax|for 40 hours|incl. 20% VAT|Januar 2027|janvier|semana 3|w/e 8 Jan|2026/27|see note 1|do not edit|e.g. 12.50|0.00") + ")"
	}
	s.sum = len(s.rows[0])
	style := s.IntN(4)
	s.add(heading, func(row int) string {
		amount := protocol.Amount(100 * []int{0, 50, 100, 200, 250, 300, 500, 500, 500, 750, 1000, 1000, 1500, 2000, 5000}[s.IntN(15)])
		if s.kind == "batch" {
			amount = protocol.Amount(100*(20+s.IntN(1500)) + []int{0, 0, 50, s.IntN(100)}[s.IntN(4)])
		}
		s.meant, s.total = append(s.meant, fmt.Sprint(keys[row], "=", amount)), s.total+amount
		return s.spell(amount, style)
	})
	s.addOther(others[1])
	if first := 1 + s.IntN(2000); s.kind == "batch" && s.IntN(4) == 0 {
		s.add("ref|Reference", func(row int) string { return fmt.Sprint(first + row) })
	} else if s.kind == "batch" {
		s.add("ref|Reference|Concepto", func(int) string { return s.pick("wages|week 3|40 hours|2 goats|INV-17|120 kg oats|8 Jan|") })
	}
	s.addOther(others[2])
	s.stated.Members = fmt.Sprint(len(s.meant))
	return s
}

func (s *madeSheet) spell(amount protocol.Amount, style int) string {
	text := amount.String()
	switch {
	case style == 0: // as a spreadsheet does when it is not told how
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	case style == 1 && amount >= 1000_00:
		text = text[:1] + "," + text[1:]
	}
	if s.separator == ';' || style == 2 {
		return strings.NewReplacer(".", ",", ",", ".").Replace(text)
	}
	return text
}

// rawMark stands for text that is typed into the file as it is, with no quotation marks added.
const rawMark = "RAW"

func (s *madeSheet) text(raw string) string {
	var text strings.Builder
	text.WriteString(s.pick("|\ufeff") + s.title)
	w := csv.NewWriter(&text)
	w.Comma, w.UseCRLF = s.separator, s.IntN(2) == 0
	w.WriteAll(s.rows)
	return strings.ReplaceAll(text.String(), rawMark, raw)
}

// read gives the file to the reader of its command.
func (s *madeSheet) read(text string) (got []string, err error) {
	switch s.kind {
	case "batch":
		b, err := parseBatch([]byte(text), s.stated.Total)
		for _, row := range b.Payments {
			got = append(got, fmt.Sprint(row.To, "=", row.Amount))
		}
		return got, err
	case "members":
		list, err := steward.ParseMembers([]byte(text), s.stated)
		for _, member := range list.Members {
			got = append(got, fmt.Sprint(member.Name, "=", member.Limit))
		}
		return got, err
	}
	rows, err := steward.ParseLimits([]byte(text), s.stated.Total)
	for _, row := range rows {
		got = append(got, fmt.Sprint(row.Account, "=", row.Limit))
	}
	return got, err
}

// spoil returns the file with one mistake of a kind that would change its result without a word.
func (s *madeSheet) spoil() (fault, text string) {
	row := 1 + s.IntN(len(s.rows)-1)
	switch fault = s.pick("cut|above|scale|ditto|total|rival"); {
	case fault == "cut" && s.separator == ',':
		s.rows[row][s.sum] = rawMark
		if last := len(s.rows[row]) - 1; last > s.sum {
			s.rows[row] = s.rows[row][:last]
		}
		return fault, s.text(s.pick("1,250|1,250.00|2,000|1,250 wages|3,400.50 (agreed)|1,250;wages|12,05"))
	case fault == "above":
		key := protocol.AccountID(99).String()
		if s.kind == "members" {
			key = "Zoe Park"
		}
		separator := s.pick(",|;|\t|  ")
		if s.kind == "members" && separator == string(s.separator) {
			separator = "|"
		}
		s.title += key + separator + s.pick("120|120.50|2000") + "\n"
	case fault == "ditto":
		s.add("Town", func(int) string { return rawMark })
		return fault, s.text(`"`)
	case fault == "total" && s.kind == "members":
		total := make([]string, len(s.rows[0]))
		total[slices.IndexFunc(s.rows[0], func(heading string) bool { return strings.Contains("name|Full Name|Nombre", heading) })] =
			s.pick("Total|Total North|Riverside Total|Total Hill Road|Subtotal 2|Sum of district 4|Summe Nord|Total zona sur|Итого")
		total[s.sum] = s.pick("10.00|120.00|1850.00")
		s.rows = slices.Insert(s.rows, row+1, total)
	case fault == "rival":
		s.add("Corrected|Revised|Adjusted", func(int) string { return "77.70" })
	case s.IntN(2) == 0:
		fault, s.title = "scale", s.pick("All amounts in cents|Wages In Pence|Beträge in Cent|En miles de pesos|(thousands)|Figures in kEUR|Суммы в копейках")+"\n"
	default:
		name, _, _ := strings.Cut(s.rows[0][s.sum], " (")
		fault, s.rows[0][s.sum] = "scale", name+" ("+s.pick("cents|in cents|tally cents|centavos|Rappen|kobo|p|ct|k|k€|TEUR|£000|'000s|x100|1/100|100s|minor units|тыс. руб.|千円|hours|kg|per hour|%")+")"
	}
	return fault, s.text("")
}

const madeSheets = 3000

func TestFilesAsPeopleSaveThemAreReadAsTheyWereMeant(t *testing.T) {
	asked := 0
	for seed := range uint64(madeSheets) {
		s := makeSheet(seed)
		text := s.text("")
		got, err := s.read(text)
		if protocol.CodeOf(err) == sheet.TotalNeeded {
			asked, s.stated.Total = asked+1, s.total.String()
			got, err = s.read(text)
		}
		if assert.NoError(t, err, "seed %d:\n%s", seed, text) {
			assert.Equal(t, s.meant, got, "seed %d:\n%s", seed, text)
		}
	}
	t.Logf("%d of %d needed their total", asked, madeSheets)
	require.Less(t, asked, madeSheets/2)
}

func TestAFileWithOneMistakeIsRefused(t *testing.T) {
	for seed := range uint64(madeSheets) {
		s := makeSheet(seed)
		fault, text := s.spoil()
		if fault == "above" {
			s.stated.Members = fmt.Sprint(len(s.meant) + 1)
		}
		_, err := s.read(text)
		assert.Regexp(t, "line |the number of its rows", err, "seed %d, %s:\n%s", seed, fault, text)
	}
}
