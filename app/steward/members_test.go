package steward_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// parseMembers states that each line below the first is a member.
func parseMembers(file string) (steward.MemberList, error) {
	return steward.ParseMembers([]byte(file), steward.Figures{Members: fmt.Sprint(strings.Count(strings.TrimSpace(file), "\n"))})
}

func TestAnImportLosesNoBalance(t *testing.T) {
	const two = "name,limit\nUpper,500\nLower,250\n"
	for file, want := range map[string]string{
		"name,balance,limit\nUpper,0.00,500\nLower,-120.00,500": "the balances add up to -120.00",
		"name,limit,Opening Balance\nUpper,500,(12.00)":         "the balances add up to -12.00",
		"name,limit,Balance in May\nUpper,500.00,12.00":         `line 2: the column "Balance in May" has "12.00"`,
		"name;balance;limit\nUpper;9;0\nLower;9-;8.99":          "line 3: Lower has a balance of -9.00, beyond the limit of 8.99",
		"name,balance,limit\nUpper,lots,0":                      `line 2: the balance "lots" is not an amount`,
		"name,limit,Member No.\nUpper,1,a7\nLower,2,A7":         `line 3: the member number "A7" is on line 2 too`,
	} {
		_, err := parseMembers(file)
		require.ErrorContains(t, err, want, file)
	}
	for _, member := range []string{"Suma,100", "Total Farm Supplies,100", "Mill,750"} {
		require.Len(t, fixture.Must(parseMembers(two+member)).Members, 3)
	}
	list := fixture.Must(parseMembers("member_no,name,balance,limit,\nOLD1,Upper,0.00,500,\nOLD2,Lower,,5,"))
	require.Empty(t, list.Unused)
	require.Equal(t, []string{"member_no"}, fixture.Must(list.Under(1)).Unused)
	_, err := fixture.Must(parseMembers("name;balance;limit\nUpper;5;0\nLower;-5;5")).Under(1)
	require.ErrorContains(t, err, "line 2: a balance needs version 2")
}

// wantLists takes an empty refusal to mean that the list is read.
func wantLists(t *testing.T, refusals map[string]string) {
	t.Helper()
	for file, want := range refusals {
		if _, err := parseMembers(file); want == "" {
			assert.NoError(t, err, file)
		} else {
			assert.ErrorContains(t, err, want, file)
		}
	}
}

func TestASubtotalOpensNoAccountWhateverItIsCalledAndWhereverItStands(t *testing.T) {
	members := []string{"Elm;100", "Total Farm Supplies;200", "All Saints;500", "Mill;800"}
	read := func(rows []string, count string) (steward.MemberList, error) {
		return steward.ParseMembers([]byte("name;limit\n"+strings.Join(rows, "\n")), steward.Figures{Members: count})
	}
	for _, row := range []string{"Riverside;1300", "South Total;1250", "Average;400", "Count:;4", "Carried forward;300", "Subtotal;7", "Total;1500"} {
		for at := range len(members) + 1 {
			_, err := read(slices.Insert(slices.Clone(members), at, row), "4")
			assert.Equal(t, table.BadCSV, protocol.CodeOf(err), "%s at %d", row, at)
		}
	}
	for _, rows := range [][]string{members, append(members, "", "GRAND TOTAL:;1.600,00"), append([]string{"Итого;1600"}, members...),
		slices.Concat(members[:2], []string{"Subtotal;300"}, members[2:], []string{"Sub-total;1300", "Total;1600"})} {
		require.Len(t, fixture.Must(read(rows, " 4")).Members, 4)
	}
	for count, want := range map[string]protocol.Code{"": steward.MembersNeeded, "5": table.BadCSV, "0": table.BadCSV, "four": table.BadCSV} {
		_, err := read(members, count)
		fixture.WantCode(t, err, want)
	}
}

func TestNoMemberAboveOrBesideTheListIsLeftOut(t *testing.T) {
	for _, file := range []string{"Ash,12\nname,limit\nOak,2", "Ash 12.50\nname;limit\nOak;2", "name;limit;;;\nOak;2;;Ash;2", "name,limit,village\nOak,2,\"\nAsh,4,\""} {
		_, err := steward.ParseMembers([]byte(file), steward.Figures{Members: "2"})
		assert.ErrorContains(t, err, "the number of its rows is 1", file)
	}
}

func TestALimitThatACommaCutInAShortRowIsNotMisread(t *testing.T) {
	read := func(total string) error {
		_, err := steward.ParseMembers([]byte("name,limit,member_no\nElm,100,49\nOak,250,50"), steward.Figures{Members: "2", Total: total})
		return err
	}
	fixture.WantCode(t, read(""), table.TotalNeeded)
	fixture.WantCode(t, read("350.50"), table.BadCSV)
	require.NoError(t, read("350"))
	wantLists(t, map[string]string{"name,limit,recovery\nElm,100," + strings.Repeat("1a", 32): "", "name,limit,recovery\nOak,250,50": "line 2: the recovery key"})
}

func TestADateOrAnHourIsNotTakenForABalance(t *testing.T) {
	wantLists(t, map[string]string{
		"name;limit;due\nElm;100;2027-02-01":                                               "",
		"name;limit;opening;closing\nElm;100;09:00;5:30 PM":                                "",
		"name;limit;opening balance;Balance date\nElm;100;5;1/1/27\nOak;100;-5;1 Jan 2027": "",
		"name;limit;due\nElm;100;2027":                                                     "which may be a balance",
		"name;limit;due\nElm;100;1.25.000":                                                 "which may be a balance",
	})
}

func TestAFileOfLimitsWithTwoAccountsInARowIsRefused(t *testing.T) {
	_, err := steward.ParseLimits([]byte("account;new account;limit\n10000119;10000216;5"), "")
	require.ErrorContains(t, err, "line 2: the account could be")
	_, err = steward.ParseLimits([]byte("account no;account balance;old account;total;limit\n10000119;7;10000216;9;5"), "")
	require.NoError(t, err)
}

func TestBalancesUnderOtherHeadingsAreNotLeftOut(t *testing.T) {
	const left = "which may be a balance"
	wantLists(t, map[string]string{
		"name;limit;debit;credit\nElm;100;40;\nOak;100;;40":                                 `line 2: the column "debit" has "40"`,
		"name;limit;balance;Owes (EUR)\nElm;100;;40\nOak;100;;":                             left,
		"name;limit;Winien;Ma\nElm;100;40;-\nOak;100;0;40":                                  left,
		"name;limit;Kontostand\nElm;100;-40 €\nOak;100;40 €":                                left,
		"name;limit;\nElm;100;-40\nOak;100;40":                                              left,
		"name;limit;Opening balance;Ending balance\nElm;100;-5;-9\nOak;100;5;9":             "line 2: the balance could be",
		"name;limit;Balance;Closing balance\nElm;100;-5;-9\nOak;100;5;9":                    "line 2: the balance could be",
		"name;limit;Opening balance;Now\nElm;100;-5;-9\nOak;100;5;9":                        left,
		"name;limit;Opening balance;Debits;Credits\nElm;100;-5;4;1\nOak;100;5;1;4":          left,
		"name;limit;Balance (Dr)\nElm;100;-5\nOak;100;5":                                    "line 1: the heading",
		"name;limit;Balance (owed)\nElm;100;-5\nOak;100;5":                                  "line 1: the heading",
		"name;limit;Balance (negative = owes)\nElm;100;-5\nOak;100;5":                       "",
		"name;Limit (€);Balance (EUR)\nElm;100;-5\nOak;100;5":                               "",
		"name;Limit (tallies);Balance (EUR)\nElm;100;-5\nOak;100;5":                         "different units",
		"name;Limit (EUR);Balance (USD)\nElm;100;-5\nOak;100;5":                             "different units",
		"name;limit;Opening balance;debit;credit;Balance\nElm;100;0;4;;-4\nOak;100;0;;4;4":  "",
		"name;limit;Previous balance;Closing balance\nElm;100;-5;-9\nOak;100;5;9":           "",
		"name;limit;hectares;credit score;phone\nElm;100;12.50;700;+34 600\nOak;100;3;650;": "",
	})
}

func TestAnOldNumberThatASpreadsheetRewroteIsRefused(t *testing.T) {
	lists := map[string]string{
		"member no;name;limit\n1234;Elm;5\n1,234;Oak;5": "is on line 2 too",
		"name,limit,member no,note\nElm,1,250,17":       "could be one amount",
	}
	for _, number := range []string{"71.0", "71,00", "1,234.00", "4.40123E+11", "4,4e11", "1E+15", "3-Jan", "Mar-17", "#####", "#REF!"} {
		lists["member no;name;limit\n"+number+";Elm;5"] = "line 2: a spreadsheet seems"
	}
	for _, number := range []string{"0071", "12.10", "12E3", "12.345.000", "3-17", "#17", "MAR-017"} {
		lists["member no;name;limit\n"+number+";Elm;5"] = ""
	}
	wantLists(t, lists)
}

func TestAStewardSignsOnlyAllThePartsOfBalancesThatAddUp(t *testing.T) {
	members := make([]protocol.Opening, 2*protocol.MaxOpenings+1)
	members[0], members[1] = protocol.Opening{Limit: 5, Balance: -5}, protocol.Opening{Balance: 5}
	whole := steward.Import{Members: members}.Orders()
	require.NoError(t, whole.Check(protocol.Hash{}))
	for _, orders := range []steward.Orders{whole[:2], whole[1:], {whole[0], whole[2], whole[1]}, steward.Import{Members: members[1:]}.Orders()} {
		require.Equal(t, protocol.Unbalanced, protocol.CodeOf(orders.Check(protocol.Hash{})))
	}
}

func BenchmarkReadingAWholeCooperative(b *testing.B) {
	file := []byte("Members\r\nName;Credit limit;Village\r\n")
	for i := range 300_000 {
		file = fmt.Appendf(file, "José García %d;1.250,00;Ferrowmere\r\n", i)
	}
	for b.Loop() {
		fixture.Must(steward.ParseMembers(file, steward.Figures{Members: "300000"}))
	}
}

func TestAWholeAmountBeforeADigitNeedsTheTotalOfTheLimits(t *testing.T) {
	for file, total := range map[string]string{
		"name,limit,balance\nAda,1,000.00":                                              "1",
		"name,limit,member_no\nAda,1,000":                                               "1",
		"name,limit,balance,member_no\nAda,500,120.5,17\nBen,500,-120.5,018":            "1000",
		"name,balance,limit,member_no\nAda,120,500,17\nBen,-120,500,018":                "1000",
		"member_no,balance,limit,name\n1,120,500.00,Ada\n2,-120,500.00,Ben":             "1000",
		"account,name,balance,limit,credit_left,last_used\n10000119,Ada,-95,600,120.5,": "600",
	} {
		read := func(total string) (err error) {
			if strings.HasPrefix(file, "account") {
				_, err = steward.ParseLimits([]byte(file), total)
			} else {
				_, err = steward.ParseMembers([]byte(file), steward.Figures{Members: fmt.Sprint(strings.Count(file, "\n")), Total: total})
			}
			return err
		}
		assert.Equal(t, table.TotalNeeded, protocol.CodeOf(read("")), file)
		assert.Equal(t, table.BadCSV, protocol.CodeOf(read(total+"0")), file)
		assert.NoError(t, read(total), file)
	}
}

func TestABalanceThatACommaMayHaveCutNeedsTheTotalOfTheBalancesAboveZero(t *testing.T) {
	for _, c := range []struct{ file, meant, asItStands string }{
		{"name,limit,balance,note\nAda,2000.00,1,250.00\nBen,2000.00,-1,250.00", "1250", "1"},
		{"name,limit,balance,note\nAda,2000,120,50,\nBen,2000,-120,50,", "120.50", "120"},
		{"name,limit,shares,balance,note\nAda,2000.00,1,000,0.00\nBen,2000.00,1,000,0.00", "5", "0"},
		{"name,limit,balance,member_no\nAda,2000,120,17\nBen,2000,-120,18", "120.17", "120"},
	} {
		read := func(credit string) error {
			_, err := steward.ParseMembers([]byte(c.file), steward.Figures{Members: "2", Total: "4000", Credit: credit})
			return err
		}
		assert.Equal(t, steward.CreditNeeded, protocol.CodeOf(read("")), c.file)
		assert.ErrorContains(t, read(c.meant), "the balances above zero do not add up", c.file)
		assert.NoError(t, read(c.asItStands), c.file)
	}
	_, err := steward.ParseMembers([]byte("name;limit;balance\nAda;9;5\nBen;9;-5"), steward.Figures{Members: "2", Credit: "6"})
	require.ErrorContains(t, err, "add up to 5.00, and not to the 6.00")
}
