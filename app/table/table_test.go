package table_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/app/table/sheet"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func read(file string) ([]string, error) { return readWith(file, "") }

func readWith(file, total string) (rows []string, err error) {
	source, err := table.Open([]byte(file), table.Column{Name: "name", Needed: true}, table.Column{Name: "limit", Also: []string{"credit limit"}, Needed: true, Amount: true, Results: []string{"pay", "due", "total", "home"}})
	if err != nil {
		return nil, err
	}
	err = source.Each(total, func(row table.Row) error {
		limit, err := protocol.ParseAmount(row.Cell("limit"))
		rows = append(rows, fmt.Sprintf("%s=%s", row.Cell("name"), limit))
		return err
	})
	return rows, err
}

const clean = "name,limit\nViña,1250.50\nMill,7\n"

func TestAFileAsItIsReallySavedReadsLikeACleanOne(t *testing.T) {
	for how, file := range map[string]string{
		"clean":             clean,
		"a mark":            "\ufeff" + clean,
		"UTF-16":            fixture.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("name\tlimit\r\nViña\t1250.50\r\nMill\t7\r\n")),
		"CR":                strings.ReplaceAll(clean, "\n", "\r"),
		"no last line end":  strings.TrimSpace(clean),
		"sep":               "sep=;\r\nname;limit\r\nViña;1.250,50\r\nMill;7,00\r\n",
		"tabs, empty cells": "name\tvillage\tlimit\nViña\t\t1,250.50\nMill\t\t7\n",
		"a title":           "Members, \"new\" and old,\nPrinted,2027-01-08\n\n,\n" + clean,
		"empty rows":        "\n\nname,limit\n   \nViña,1250.50\n,\n\nMill,7\n,,,\n",
		"other headings":    " NAME , Credit_Limit (units)\nViña, \"1,250.50\"\n Mill , 7 \n",
		"a wrapped heading": "Name,\"Credit\nlimit\"\nViña,1250.50\nMill,7\n",
		"the exact heading": "credit limit,name,limit\n1,Viña,1250.50\n2,Mill,7\n",
		"empty columns":     ",name,limit,,\n,Viña,1250.50,,\n,Mill,7,,\n",
		"trailing commas":   "name,limit\nViña,1250.50,\nMill,7,\n",
		"numbers beside":    "name,limit,plot\nViña,1250.50,250\nMill,\"7\",50\n",
		"numbers before":    "name,hours,limit,note\nViña,40,1250.50,\nMill,40,7,paid\n",
		"an address":        "name,limit,address\nViña,1250.50,\"12, High St,\nNorthby, AB1 2CD\n\"\nMill,7,\"\"\"\"\n",
		"a currency":        "name,Limit (in EUR),currency\nViña,1250.50,EUR\nMill,7,eur\n",
		"a date":            "name,Limit (EUR as of 31 Dec 2026)\nViña,1250.50\nMill,7\n",
		"a sign":            "Name (in full),Limit (£),unit\nViña,1250.50,dairy\nMill,7,shop\n",
		"an older limit":    "name,old limit,credit limit\nViña,5.00,1250.50\nMill,5.00,7\n",
		"a total":           "name,limit\nViña,1250.50\nMill,7\n\nTOTAL:,\"1,257.50\"\n",
		"a total aside":     "village;name;limit;note\nx;Viña;1250,50;\nx;Mill;7;\nTotal;;1257,50\n",
		"two sheets":        "name,limit\nViña,1250.50\nname,limit\nMill,7\n",
	} {
		rows, err := read(file)
		require.NoError(t, err, how)
		require.Equal(t, []string{"Viña=1250.50", "Mill=7.00"}, rows, how)
	}
}

func TestADoubtfulFileIsRefusedWithItsLineAndCause(t *testing.T) {
	for file, want := range map[string]string{
		"":                                       "must name the columns name and limit",
		"PK\x03\x04\x00":                         "save it as CSV",
		"name,limit\n\n":                         "no rows",
		"Members\nname,credit\nMill,7":           "line 2: no column is called limit",
		"name,limit,Limit\nMill,7,8":             "line 1: two columns are called limit",
		"name,limit\nMill,7\nTotal,8":            "line 3: it is marked as a total",
		"Title\n\nname,limit\n\nMill,\"1,500\"":  `line 5: "1,500" could be thousands or decimals`,
		"name,limit\nMill,1,250.00":              "line 2: it has 3 cells",
		"name,number,limit\nMill,7":              "line 2: it has 2 of the 3 cells",
		"name,limit,note\nMill,7,\"big\nAda,5,x": "line 2: a quotation mark",
	} {
		_, err := read(file)
		fixture.WantCode(t, err, table.BadCSV)
		require.ErrorContains(t, err, want)
	}
}

func wantRefusals(t *testing.T, files map[string]string) {
	t.Helper()
	for file, want := range files {
		_, err := read(file)
		assert.ErrorContains(t, err, want, file)
	}
}

func TestNoDittoMarkBecomesAValue(t *testing.T) {
	wantRefusals(t, map[string]string{
		"name,limit\nOak,2\n\"\"\"\",4": `line 3: the column "name" has a ditto mark`,
		"name,limit\nOak,2\n〃,4":        "ditto mark",
		"name,limit\nOak,2\n-”-,4":      "ditto mark",
		"name,limit\nOak,2\nDitto,4":    "ditto mark",
	})
}

func TestAmountsAreReadOnlyAsWholeUnitsOfOneCurrency(t *testing.T) {
	files := map[string]string{
		"All figures in thousands\nname,limit\nOak,2": "line 1",
		"name;limit;cents\nOak;2;50":                  "a part of each amount",
		"name,limit,unit\nOak,200,cents":              `line 2: its unit is "cents"`,
		"name,limit,currency\nOak,2,EUR\nAsh,2,USD":   "line 3: the file names different units",
		"name,limit,note\nOak,12,50 EUR":              "could be one amount",
		"name,limit,note\nOak,1.250.000,50":           "could be one amount",
		"name,limit,note\nOak,1,250/-":                "could be one amount",
		"name,gross,limit,note\nOak,$1,250.00,900.00": "could be one amount",
	}
	for _, unit := range []string{"(cents)", "(Lipas)", "(in stotinov)", "(Kilo credits)", "(per unit)", "(¢)", "(p)", "(GBp)", "('000)", "(k€)", "(EUR x 100)", "(EUR) in cents", "(HRS)", "(%)", "%", "(Dr)", "(-)"} {
		files["name,Limit "+unit+"\nOak,2"] = "line 1: the heading"
	}
	wantRefusals(t, files)
}

func TestOfTwoColumnsThatCouldBeMeantNeitherIsGuessed(t *testing.T) {
	wantRefusals(t, map[string]string{
		"name;limit;New limit\nElm;5;5\nOak;2;3": `line 3: the limit could be "2" under "limit", or "3" under "New limit"`,
		"name;limit;Limit (revised)\nOak;2;3":    "line 2: the limit could be",
		"name;credit limit;limit 2027\nOak;2;3":  "line 2: the limit could be",
	})
}

func TestAColumnThatRevisesOrWorksOutTheAmountIsNotLeftOut(t *testing.T) {
	files := map[string]string{}
	for _, heading := range []string{"Limit due", "To pay", "Take-home", "Total", "Limit (EUR)", "Limit 2027", "NewLimit", "Change to"} {
		files["name;limit;"+heading+"\nOak;2;3"] = "line 2: the limit could be"
	}
	for _, cell := range []string{"1,500", "€80.00", "80 EUR", "80/-", "80.125"} {
		files["name;new limit;limit\nOak;"+cell+";2"] = "line 2: the limit could be"
	}
	wantRefusals(t, files)
}

func TestAWholeAmountBeforeADigitIsReadOnlyWithTheRightTotal(t *testing.T) {
	for _, rest := range []string{"50", " 50", "2 goats", "10 eggs", "117", "250.00 EUR", "250;wages", "5k", "12 Jan", "2027-01-08", "555 0142", "50,"} {
		file := "name,limit,note\nElm,20.25,\nOak,380," + rest
		_, err := read(file)
		fixture.WantCode(t, err, table.TotalNeeded)
		require.ErrorContains(t, err, "line 3: 380,")
		_, wrong := readWith(file, "400.75")
		fixture.WantCode(t, wrong, table.BadCSV)
		require.NotContains(t, err.Error()+wrong.Error(), "400.25")
		require.Equal(t, []string{"Elm=20.25", "Oak=380.00"}, fixture.Must(readWith(file, "400,25")))
		for _, plain := range []string{strings.ReplaceAll(file, ",", "\t"), strings.Replace(file, "380", "380.00", 1), strings.Replace(file, "380", `"380"`, 1)} {
			require.Equal(t, []string{"Elm=20.25", "Oak=380.00"}, fixture.Must(read(plain)))
		}
	}
	_, err := read("name,gross,limit,note\nMill,1,250.00,900.00")
	require.ErrorContains(t, err, "line 2: 1,250.00 could be")
}

func TestAnyFileMayBeGivenATotal(t *testing.T) {
	require.Len(t, fixture.Must(readWith(clean, "1,257.50")), 2)
	for total, want := range map[string]string{"1257": "add up to 1257.50, and not to the 1257.00", "0": "not to the 0.00", "lots": `the total "lots" is not an amount`} {
		_, err := readWith(clean, total)
		require.ErrorContains(t, err, want)
	}
}

func TestAScaleIsSeenInATitleOrBesideTheAmount(t *testing.T) {
	wantRefusals(t, map[string]string{
		"All amounts in lipas\nname,limit\nOak,200": "line 1",
		"name,limit,currency\nOak,200,lipa":         "line 2: its unit",
		"Amounts x100\nname,limit\nOak,200":         "line 1",
		"Amounts × 1,000\nname,limit\nOak,2":        "line 1",
		"Amounts in ¢\nname,limit\nOak,200":         "line 1",
		"name,limit (Thousand credits)\nOak,2":      "line 1",
		"name,limit (1/100)\nOak,200":               "line 1",
		"name,limit,\nOak,200,cents":                "line 2: its unit",
		"name,limit,currency\nOak,200,GBp":          "line 2: its unit",
		"name,limit,currency\nOak,200,ct":           "line 2: its unit",
		"name,limit,\nOak,2,EUR\nAsh,2,USD":         "line 3: the file names different units",
	})
}

// Whoever takes the total from the file's own column has it in the same unit.
func TestNoTotalVouchesForAnotherUnit(t *testing.T) {
	files := []string{"name,limit,unit\nOak,200,cents", "name,limit,\nOak,200,pence", "name,limit,currency\nOak,200,lipa"}
	for title := range strings.SplitSeq("Amounts in cents|Balances in cents|Wages (cents)|Wages week 3 cents|Cents|Cents paid this week|Unit: cents|In pence throughout|"+
		"Wages (Thousand Tallies)|thousands of credits|Beträge in Cent|Суммы в копейках|All amounts in lipas|Amounts x100|Amounts in ¢|"+
		"Balances cents January 2027|Balances: cent amounts|Wages (c)|Wages (k) week 3|Wages (1000s)|Wages (EUR 1000)|In units of 100", "|") {
		files = append(files, title+"\nname,limit\nOak,200")
	}
	for _, file := range files {
		for _, total := range []string{"", "2", "200"} {
			_, err := readWith(file, total)
			fixture.WantCode(t, err, table.BadCSV)
			require.ErrorContains(t, err, "unit", file)
		}
	}
}

func TestATitleThatOnlyMightNameAUnitIsPassedOverWithTheRightTotal(t *testing.T) {
	for title := range strings.SplitSeq("Figures in brackets are debts|Figures in red: debts|Amounts in tallies unless stated otherwise|Prepared by Penny|Members (M. Smith)|"+
		"Page 1 of 100|(c) 2027 Ferrowmere Co-op|Invoice 1000|Members (100 in all)", "|") {
		file := title + "\nname,limit\nMill,7"
		_, err := read(file)
		assert.Equal(t, table.TotalNeeded, protocol.CodeOf(err), title)
		_, err = readWith(file, "7")
		assert.NoError(t, err, title)
	}
}

// The row's author left out the hours, and typed the note "rate,12.50". A row of 12.50 for 400.00 hours has the same bytes.
func TestACommaInANoteOfAShortRowChangesNoAmount(t *testing.T) {
	if knownbug.Shown(t, 4249, "was read as") {
		return
	}
	if rows, err := read("name,note,limit,hours\nOak,rate,12.50,400.00"); err == nil && rows[0] != "Oak=400.00" {
		t.Errorf("it was read as %s", rows[0])
	}
}

func TestWhatChangesNoAmountIsPassedOver(t *testing.T) {
	files := []string{
		"Members, 2027\nPage; 1\nAll amounts in tallies\nname,limit\nMill,7",
		"name,town,limit,address,plot\nMill,x,7,\"Flat 2\n14 Quay Rd, Northby\",1",
		"name;net;vat;limit\nMill;6;1;7",
		"name;limit 2026;limit\nMill;6;7",
		"name;limit;start;end\nMill;7;9;17",
		"name;limit;due;running total;pay period\nMill;7;01.02.2027;70;3",
		"name;credit limit;limit used\nMill;7;2",
		"name,limit,address\nMill,7,\"Mill Farm\nUnit 2, 14 Quay Rd, Northby\"",
	}
	for note := range strings.SplitSeq("tallies|in acorns|in points|руб.|Punkte|M-Pesa|max 1000|for 40 hours|incl. 20% VAT|credit units|Ferrowmere credits|monthly|after tax|incl. VAT|max|Jan-27|2027-01|Q1|1-7 Jan|week ending 8 Jan|enero|zł|S/|FCFA", "|") {
		files = append(files, "name,Limit ("+note+")\nMill,7")
	}
	for _, file := range files {
		if rows, err := read(file); assert.NoError(t, err, file) {
			assert.Equal(t, []string{"Mill=7.00"}, rows, file)
		}
	}
}

func TestWhatMightChangeAnAmountIsPassedOverWithTheRightTotal(t *testing.T) {
	for _, file := range []string{
		"With the rise of 3 per cent\nname,limit\nMill,7", "Ten Cent Store\nPrepared by Mrs Pence\nname,limit\nMill,7", "In euros and cents\nname,limit\nMill,7",
		"name;limit;new limit\nMill;7;6", "name,limit,\nMill,7,owes a few cents",
	} {
		require.Equal(t, []string{"Mill=7.00"}, fixture.Must(readWith(file, "7")), file)
	}
}

func TestEachDayEndsWhereTheNextBeginsInEveryZone(t *testing.T) {
	defer func(zone *time.Location) { time.Local = zone }(time.Local)
	for _, zone := range []string{"America/Santiago", "America/Havana", "Africa/Cairo", "Asia/Beirut", "Atlantic/Azores", "Australia/Lord_Howe", "Pacific/Kiritimati", "UTC"} {
		time.Local = fixture.Must(time.LoadLocation(zone))
		for day := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC); day.Year() == 2027; day = day.AddDate(0, 0, 1) {
			date, next := day.Format(time.DateOnly), day.AddDate(0, 0, 1).Format(time.DateOnly)
			end := fixture.Must(sheet.DayStart(date, 1))
			require.Equal(t, fixture.Must(sheet.DayStart(next, 0)), end, "%s in %s", date, zone)
			require.Equal(t, date, (end - 1).Std().Local().Format(time.DateOnly), zone)
			require.Equal(t, next, end.Std().Local().Format(time.DateOnly), zone)
		}
	}
}

func TestASpreadsheetReadsEachCellAsItWasMeant(t *testing.T) {
	defer func(zone *time.Location) { time.Local = zone }(time.Local)
	time.Local = time.FixedZone("", -5*60*60)
	evening := time.Date(2027, 1, 9, 1, 30, 0, 0, time.UTC)
	var text strings.Builder
	out := table.NewWriter(&text, "a", "b")
	out.Row(evening, table.Day(protocol.TimeOf(evening)), table.Day(0))
	out.Row(protocol.Amount(-725), protocol.SpendID{Device: 4, Seq: 1}, protocol.SpendID{})
	out.Row("-7+1", "eggs;=1+1", `a; "@b`, "eggs; milk", "a-b")
	require.NoError(t, out.Flush())
	require.Equal(t, "\ufeffa,b\n2027-01-08T20:30:00-05:00,2027-01-08,\n-7.25,#4:1,\n"+`'-7+1,eggs;'=1+1,"a;' ""@b",eggs; milk,a-b`+"\n", text.String())
	require.Equal(t, protocol.SpendID{Device: 4, Seq: 1}, fixture.Must(protocol.ParseSpend("#4:1")))
}

func TestAnAmountThatANoteOrASecondListCouldHideNeedsTheTotal(t *testing.T) {
	each := func(file, total string) error {
		source := fixture.Must(table.Open([]byte(file), table.Column{Name: "account", Needed: true, Account: true}, table.Column{Name: "amount", Needed: true, Amount: true}))
		return source.Each(total, func(table.Row) error { return nil })
	}
	for _, file := range []string{
		"account,note,amount,hours\n10000119,rate, 12.50,400.00",
		"account;amount;who else;how much\n10000119;12.50;10000216;400.00",
	} {
		fixture.WantCode(t, each(file, ""), table.TotalNeeded)
		fixture.WantCode(t, each(file, "400"), table.BadCSV)
		require.NoError(t, each(file, "12.50"))
	}
	for _, file := range []string{
		"account,note,amount,hours\n10000119,rate,12.50,40",
		"account, note, amount, hours\n10000119, rate, 12.50, 40",
		"account;amount;clerk\n10000119;12.50;10000216",
	} {
		require.NoError(t, each(file, ""), file)
	}
}
