package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

// readTyped reads a file in which @A, @B and @C stand for accounts.
func readTyped(kind, text string, stated steward.Figures) error {
	_, err := (&madeSheet{kind: kind, stated: stated}).read(strings.NewReplacer("@A", "10000216", "@B", "10000313", "@C", "10000410").Replace(text))
	return err
}

func filled(pattern, choices string) (files []string) {
	for choice := range strings.SplitSeq(choices, "|") {
		files = append(files, strings.Replace(pattern, "%s", choice, 1))
	}
	return files
}

func TestATypedFileThatMayMeanOtherAmountsIsRefused(t *testing.T) {
	for kind, groups := range map[string][][]string{
		"batch": {
			filled("account,amount,%s", "note\n@A,2,\"\n@B,4,\"|ref\n@A,2,\"big\n@B,4,pipe of 12\"|,account 2,amount 2\n@A,2,,@B,4"),
			{"@B,Ben,2030\naccount,name,amount\n@A,Al,1900", "2020,@B\namount,account\n1900,@A"},
			filled("account,amount,%s", "invoice no\n@A,380.00,20451\n@B,410,50\n@C,400.00,20460|phone\n@A,380,5551234\n@B,410,50\n@C,400,5554321|year\n@A,380,2027\n@B,410,50|"+
				"invoice\n@A,380,\n@B,410,50\n@C,400,|invoice no\n@A,380.00,20451\n@B,10,500\n@C,900.00,20460|revised\n@A,1900,2020\n@B,400,400"),
			filled("account,amount,ref\n%s", "@A,380.00,101\n@B,12,500|@A,380.25,101\n@B,412,50\n@C,400.75,103|@A,125,432\n@B,98,750\n@C,110,200|@A,412,75\n@B,380,25\n@C,99,2|"+
				"@A,380.00,wages\n@B,412,50 overtime|@A,380.00,wages\n@B,12,50 tallies|@A,380,milk\n@B,1,250 G. Smith|@A,380,milk\n@B,1,250円|@A,380,milk\n@B,1,250Ft"),
			{"account,amount,invoice no\n@A,380.00,20451\n@B,410,50\n@C,95,75", "account,amount,ref\n@A,380.00,wages\n@B,412,50 January"},
			filled("account;amount;%s\n@A;380;300", "Pay after tax|Net pay after last advance|importe IVA incluido|Amount inc VAT|Amount + VAT|Total incl VAT"),
			filled("%s\naccount,amount\n@A,380", "All Amounts In British Pence|Amounts in Tally Cents|Wages (Thousand Tallies)|Unit: Thousand Dong|Currency: Thousand Won"),
			filled("account,Amount (%s)\n@A,380", "EUR 1000|thous.|tkr|€ct|2 implied decimals|per cent|hour|per litre|Rs in lacs|Thou.|Hour|千"),
			filled("account;%s\n@A;380;300", "Amount (gross);Amount after tax|Amount;Amount after tax|Amount (excl. VAT);Amount incl VAT|importe;importe con IVA|amount;Net pay (less prior advance)"),
		},
		"limits": {
			{"@B;Ben;2025\naccount;name;limit\n@A;Al;1900", "account;limit;New limit agreed at last meeting\n@A;500;900"},
			filled("account;limit;New limit (%s)\n@A;500;900", "agreed at last meeting|replaces old"),
		},
		"members": {
			filled("name;limit;Balance (%s)\nElm;100;50.00\nOak;100;(50.00)", "credits in brackets|- = credit|+ = in the red|opposite sign|credit used|overdraft|Overdraft|unpaid|por cobrar|OVERDRAFT|UNPAID|borrowings|liabilities|欠款"),
		},
	} {
		for _, files := range groups {
			for _, text := range files {
				assert.Contains(t, []protocol.Code{"bad_csv", "total_needed"}, protocol.CodeOf(readTyped(kind, text, steward.Figures{Members: "2"})), text)
			}
		}
	}
}

func TestAMemberWhoOnlySoundsLikeATotalIsRead(t *testing.T) {
	for _, files := range [][]string{
		filled("name,limit\nAnn,250\nBob,250\n%s,500\nCy,500\nDi,500", "J. West|A. Ward|T. Page|Village Cooperative"),
		filled("name,limit\nAnn,100\n%s,350", "Suma Cooperative|Soma Group|North East Together"),
		filled("%s\nname,limit\nAnn,100", "Printed at 10.30|Rev 1.10"),
	} {
		for _, text := range files {
			assert.NoError(t, readTyped("members", text, steward.Figures{Members: fmt.Sprint(strings.Count(text[strings.Index(text, "name"):], "\n"))}), text)
		}
	}
}

func TestNoHeadingExcusesACommaThatMovesTheAmount(t *testing.T) {
	for _, text := range filled("account,%s", "year to date,amount,ref\n@A,950.00,400.00,Jan\n@B,4,800.00,400.00,|last month,amount,ref\n@A,950,1000,Jan\n@B,1,200,1250|"+
		"hours,amount,ref\n@A,160,1600,Jan\n@B,173,33,1733|amount,dept\n@A,380,Bakery\n@B,412,50\n@C,290,75|amount,ref\n@A,400,1/2 month\n@B,412,50 wages") {
		assert.ErrorContains(t, readTyped("batch", text, steward.Figures{}), "could be one amount", text)
	}
}

func TestARightFileIsReadWithItsTotal(t *testing.T) {
	for text, total := range map[string]string{
		"account,amount,ref\n@A,380,10 eggs\n@B,40,milk":                   "420",
		"account,amount,Grade\n@A,400,3\n@B,400,3":                         "800",
		"account,amount,hours\n@A,380.25,39\n@B,400,40\n@C,356.75,37":      "1137",
		"account,Basic,Extra,amount,YTD\n@A,260,50,310.00,620.00":          "310",
		"account,hours,amount,ref\n@A,40,380,20451\n@B,38,400,31007":       "780",
		"All amounts in Kenya Shillings\naccount,Amount (Kshs)\n@A,380":    "380",
		"Payroll - Thousand Oaks Farm\naccount,amount\n@A,380":             "380",
		"name,limit,note\nViña,1250.50,\nMill,7,50 eggs\n":                 "1257.50",
		"name,limit,memo\nOak,400,117\nElm,380,240":                        "780",
		"name,limit,member_no\nElm,500,17\nOak,250,":                       "750",
		"name,limit\nOak,400\nTotal Harvest,400":                           "",
		"payee,account,amount\nTotal,@A,380\nAl,@B,20\nTotal,20000529,400": "400",
		"Paid from @B\nname,account,amount\nAl,@A,380\n\nTotal,,380":       "",
	} {
		kind := "batch"
		if strings.HasPrefix(text, "name") {
			kind = "members"
		}
		assert.NoError(t, readTyped(kind, text, steward.Figures{Members: "2", Total: total}), text)
	}
}

func TestNoRowIsLeftOutForHowItsAccountIsWritten(t *testing.T) {
	for _, account := range []string{"10000313", "1000 0313", "1000-0313", "10.000.313", "10 000 313", "10000314"} {
		for _, file := range []string{"%s;400\naccount;amount\n@A;200", "account;amount;note\n@A;200;\"\n%s;400;\"", "account;note;amount\n@A;\"big;200\n%s;12\";400", "account;amount;;\n@A;200;%s;400"} {
			text := fmt.Sprintf(file, account)
			assert.EqualValues(t, "total_needed", protocol.CodeOf(readTyped("batch", text, steward.Figures{})), text)
			assert.EqualValues(t, "bad_csv", protocol.CodeOf(readTyped("batch", text, steward.Figures{Total: "600"})), text)
		}
	}
	for _, text := range []string{"name,account,amount\nAl,@A,400\nTotal,10000314,400", "account,amount,ref\n@A,400,wages\n,400,total pay"} {
		assert.ErrorContains(t, readTyped("batch", text, steward.Figures{}), "line 3: it is marked as a total, but", text)
	}
	assert.NoError(t, readTyped("batch", "Wages, 2027-01-01 to 2027-01-08\naccount,amount\n@A,400", steward.Figures{}))
}

func TestNoKindOfSpaceHidesACommaInAnAmount(t *testing.T) {
	for _, text := range filled("account,amount,ref\n@A,%s", "1,\u00a0250|400,\t50|400\t,50|400, 50") {
		assert.ErrorContains(t, readTyped("batch", text, steward.Figures{}), "could be one amount", text)
	}
}

func TestATerminalAsksForEachFigureThatIsMissing(t *testing.T) {
	for answers, want := range map[string]protocol.Code{"350\n2\n": protocol.OK, "350\n3\n": "bad_csv", "350.50\n": "bad_csv", "350\n": "usage", "": "bad_csv"} {
		var asked strings.Builder
		_, err := askForFigures(strings.NewReader(answers), &asked, steward.Figures{}, func(stated steward.Figures) (steward.MemberList, error) {
			return steward.ParseMembers([]byte("name,limit,member_no\nElm,100,49\nOak,250,50"), stated)
		})
		assert.Equal(t, want, protocol.CodeOf(err), answers)
		assert.Contains(t, asked.String(), "line 2: 100,49 could be")
		assert.NotContains(t, asked.String(), "350")
	}
}

func TestAMultipleOfAKnownUnitIsNotThatUnit(t *testing.T) {
	const titled = "%s\naccount,amount\n@A,380"
	for _, text := range append(filled(titled, "Amounts in 1000 EUR|Amounts in EUR 1000|Beträge in 1.000 €|Amounts in EUR 1,000|Amounts in NOK 1 000|Beträge in EUR 1.000|Beträge in 100 EUR|Bedragen x € 1.000|Wages (1000 EUR)|Amounts in k tallies|Amounts in dozens of acorns|Amounts in half acorns"),
		"account;amount;currency\n@A;380;1000 EUR") {
		assert.ErrorContains(t, readTyped("batch", text, steward.Figures{}), "line ", text)
	}
}
