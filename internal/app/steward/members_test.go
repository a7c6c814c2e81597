package steward_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/knownbug"
	"ferrowmere.coop/tallyline/protocol"
)

func TestAnImportLosesNoBalanceAndOpensNoTotal(t *testing.T) {
	const two = "name,limit\nUpper,500\nLower,250\n"
	for file, want := range map[string]string{
		"name,balance,limit\nUpper,0,500\nLower,-120.00,500": "the balances add up to -120.00",
		"name,limit,Opening Balance\nUpper,500,(12.00)":      "the balances add up to -12.00",
		"name,limit,Balance in May\nUpper,500,12.00":         `line 2: the column "Balance in May" has "12.00"`,
		"name,balance,limit\nUpper,9,0\nLower,9-,8.99":       "line 3: Lower has a balance of -9.00, beyond the limit of 8.99",
		"name,balance,limit\nUpper,lots,0":                   `line 2: the balance "lots" is not an amount`,
		"name,limit,Member No.\nUpper,1,a7\nLower,2,A7":      `line 3: the member number "A7" is on line 2 too`,
		two + "Total,750":              `line 4: "Total", with 750.00, looks like a total`,
		two + "GRAND TOTAL:,9\nMill,5": "line 4",
		two + "All members,750":        "line 4",
		two + "Mill,50\nИтого,800":     "line 5",
	} {
		_, err := steward.ParseMembers([]byte(file))
		require.ErrorContains(t, err, want, file)
	}
	for _, member := range []string{"Suma,100", "Total Farm Supplies,100", "Mill,750"} {
		require.Len(t, fixture.Must(steward.ParseMembers([]byte(two+member))).Members, 3)
	}
	list := fixture.Must(steward.ParseMembers([]byte("member_no,name,balance,limit,\nOLD1,Upper,0.00,500,\nOLD2,Lower,,5,")))
	require.Empty(t, list.Unused)
	require.Equal(t, []string{"member_no"}, fixture.Must(list.Under(1)).Unused)
	_, err := fixture.Must(steward.ParseMembers([]byte("name,balance,limit\nUpper,5,0\nLower,-5,5"))).Under(1)
	require.ErrorContains(t, err, "line 2: a balance needs version 2")
}

// wantLists takes an empty refusal to mean that the list is read.
func wantLists(t *testing.T, refusals map[string]string) {
	t.Helper()
	for file, want := range refusals {
		if _, err := steward.ParseMembers([]byte(file)); want == "" {
			assert.NoError(t, err, file)
		} else {
			assert.ErrorContains(t, err, want, file)
		}
	}
}

func TestASubtotalOpensNoAccountWhereverItStands(t *testing.T) {
	const four = "name;limit\nElm;100\nOak;200\nAsh;500\nYew;700\n"
	wantLists(t, map[string]string{
		four + "South Total;1200":                                                               "line 6",
		four + "South Total;1250":                                                               "line 6",
		four + "Total South;1200\nFir;5":                                                        "line 6",
		four + "Total South;700":                                                                "line 6",
		four + "Zwischensumme Süd;1200":                                                         "line 6",
		four + "Sum of the south;1200":                                                          "line 6",
		four + "Total in the west;30\nFir;10\nBox;20":                                           "line 6",
		four + "\nFir;10\nBox;20\nBay;5\nWest;35":                                               "line 10",
		"name;limit\nCooperative;800\nElm;100\nOak;200\nAsh;500":                                "line 2",
		"name;limit\nElm;100\nOak;200\nNorth;300\nAsh;500\nYew;700\nSouth;1200":                 "and so does line 7",
		"name;limit;area\nElm;100;North\nAsh;500;South\nYew;700;South\nSouth;1200;":             "line 5",
		"member no;name;limit\n1;Elm;100\n2;Oak;200\n;North;300\n3;Ash;50":                      "line 4",
		"member no;name;limit\n1;Elm;50\n2;Oak;200\n3;Ash;70\nTotal;South;270":                  "line 5",
		"name;balance;limit\nElm;-5;10\nOak;-2;10\nTotal North;-7;0\nAsh;7;10\nTotal South;7;0": "line 4",
		"name;limit\nElm;500\nTotal Gas;500\nLimpieza Total;500":                                "",
		"member no;name;limit\n1;Shop;300\n2;Elm;100\n3;Oak;100\n4;Ash;100":                     "",
		four + "Average;375":                                                                    "line 6",
		"name;limit;phone\nElm;100;1\nOak;200;2\nMill;300;\nAsh;50;":                            "",
		four + "Mill;1200":                                                                      "",
		four + "Total Farm Supplies;700":                                                        "",
		four + "Limpieza Total;100":                                                             "",
		four + "All Saints;1200":                                                                "",
		"name;limit\nElm;100\nOak;100\nAsh;100\nMill;300\nYew;100":                              "",
	})
}

func TestAFooterOrAStaleSubtotalOpensNoAccount(t *testing.T) {
	const two = "name;limit\nElm;100\nOak;200\n"
	lists := map[string]string{
		two + "Carried forward;300\nBrought forward;300\nAsh;50":                          "and so does line 5",
		two + "Count Basie;350":                                                           "",
		"member no;name;limit\n1;Elm;100\n2;Total Gas;350":                                "",
		"name;limit;note\nElm;500;\nOak;500;\nAsh;1000;farms together with Oak\nYew;500;": "",
	}
	for _, footer := range []string{"Total North;350\nAsh;500", "Total North East;250", "Sum;350", "Suma general;350", "Soma geral;350", "Count:;2", "Number of members;2", "2 members;300"} {
		lists[two+footer] = "line 4"
	}
	wantLists(t, lists)
}

func TestARowThatIsWordedAsASubtotalOpensNoAccountWhateverItsSum(t *testing.T) {
	const two = "name,limit\nElm,100\nOak,200\n"
	wantLists(t, map[string]string{
		two + "Ash,500\nYew,700\nSouth,1200":                         "line 6",
		two + "Total North,150\nAsh,500":                             "line 4",
		two + "Total North,200\nAsh,200\nYew,200":                    "line 4",
		two + "Total Riverside,150":                                  "line 4",
		two + "Riverside total,90":                                   "line 4",
		two + "Tot. Norte,120":                                       "line 4",
		"name;limit;area\nElm;5;Hill\nOak;5;Hill\nTotal Hill;5;Hill": "line 4",
		"member no;name;limit\n1;Elm;5\n2;Total North;5":             "line 3",
	})
}

func TestEqualSubtotalsDoNotVouchForEachOther(t *testing.T) {
	group, lists := strings.Repeat("Elm,500\n", 4), map[string]string{}
	for _, labels := range []string{"North district|South district|East district", "Page 1|Page 2|Page 3", "Total Hill|Total Dale|Total Quay", "Hill|Dale|Quay"} {
		list := "name,limit\n" + group + strings.ReplaceAll(labels, "|", ",2000\n"+group) + ",2000\n"
		lists[list], lists[list+"Oak,70"] = "and so does line 16", "and so does line 16"
	}
	wantLists(t, lists)
}

func TestLimitsThatAddUpByChanceAreNotTakenForATotal(t *testing.T) {
	wantLists(t, map[string]string{
		"name,limit\nShop,1500\nAda,500\nBen,500\nCy,500":                         "",
		"name,limit,phone\nShop,1000.00,\nAda,500.00,5551234\nBen,500.00,5551235": "",
		"name,limit\nAda,500\nBen,500\nCy,1000\nDi,500\nEd,500\nFlo,1000":         "",
		"name,limit\nAda,100\nBen,250\nGarage Total,900\nCy,70":                   "",
	})
}

func TestALimitThatACommaCutIsSeenWhereItsRowIsUnlikeTheOthers(t *testing.T) {
	const head, cut = "name,limit,member_no\n", "could be one amount"
	wantLists(t, map[string]string{
		head + "Elm,100,49\nOak,12,50":            "line 3: 12,50 " + cut,
		head + "Elm,100,49\nOak,12,50\nAsh,37,75": cut,
		head + "Elm,100,A49\nOak,250,50":          cut,
		head + "Elm,100,1049\nOak,12,34":          cut,
		head + "Elm,\"100,00\",49\nOak,250,50":    cut,
		head + "Elm,9000,499\nOak,12,500":         cut,
		head + "Elm,100,49\nOak,250,50":           "",
		head + "Elm,133,49\nOak,212,50":           "",
		head + "Elm,500,17\nOak,250,":             cut,
		head + "Elm,500,17\nOak,250,\nAsh,100,4":  "",
	})
}

func TestALimitThatACommaCutIsSeenWhereItBreaksTheCount(t *testing.T) {
	const list, cut = "name,limit,member_no\nElm,100,%d\nAsh,200,%d\nOak,250,%d\nYew,350,%d\nFir,100,%d", "line 4: 250,50 could be one amount"
	wantLists(t, map[string]string{
		fmt.Sprintf(list, 1, 2, 50, 4, 5):                         cut,
		fmt.Sprintf(list, 101, 102, 50, 103, 104):                 cut,
		"name,limit,hours\nA,100,38\nB,200,39\nC,250,20\nD,90,40": "",
		fmt.Sprintf(list, 46, 47, 50, 48, 49):                     "",
		fmt.Sprintf(list, 7, 31, 50, 12, 88):                      "",
		fmt.Sprintf(list, 1, 2, 37, 4, 5):                         "",
		fmt.Sprintf(list, 1, 2, 3, 4, 50):                         "",
		"name,limit,month\nElm,100,1\nAsh,200,1\nOak,250,50":      cut,
		"name,limit,week\nElm,100,1\nAsh,200,1\nOak,250,50":       "",
	})
}

func TestOneStaleSubtotalHidesNoOthers(t *testing.T) {
	const group, all = "Elm,500\nOak,300\nAsh,200\nYew,450\n", "and so does line 11, and so does line 16"
	const list = "name,limit\n" + group + "Hill,%d\n" + group + "Dale,%d\n" + group + "Quay,%d"
	wantLists(t, map[string]string{
		fmt.Sprintf(list, 1250, 1450, 1450): all,
		fmt.Sprintf(list, 1450, 1350, 1450): all,
		fmt.Sprintf(list, 1450, 1450, 1950): all,
		fmt.Sprintf(list, 2000, 1450, 5000): "",
	})
}

func TestALoneSubtotalThatOnlyItsSumMarksOpensNoAccount(t *testing.T) {
	if knownbug.Shown(t, 2269, "Riverside is read as a member") {
		return
	}
	if list, err := steward.ParseMembers([]byte("name,limit\nElm,100\nOak,200\nAsh,500\nYew,700\nRiverside,1200")); err == nil && len(list.Members) == 5 {
		t.Error("Riverside is read as a member")
	}
}

func TestALimitThatACommaCutInAShortRowIsNotMisread(t *testing.T) {
	if knownbug.Shown(t, 2270, "250,50 is read as 250.00") {
		return
	}
	if list, err := steward.ParseMembers([]byte("name,limit,member_no\nElm,100,49\nOak,250,50")); err == nil && list.Members[1].Limit != 250_50 {
		t.Errorf("250,50 is read as %s", list.Members[1].Limit)
	}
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
	_, err := steward.ParseLimits([]byte("account;new account;limit\n10000119;10000216;5"))
	require.ErrorContains(t, err, "line 2: the account could be")
	_, err = steward.ParseLimits([]byte("account no;account balance;old account;total;limit\n10000119;7;10000216;9;5"))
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
		fixture.Must(steward.ParseMembers(file))
	}
}

func TestAnAmountThatACommaMayHaveCutIsRefusedButNumbersSideBySideAreNot(t *testing.T) {
	for file, isCut := range map[string]bool{
		"name,limit,balance\nAda,1,000.00":                                              true,
		"name,limit,member_no\nAda,1,250.00":                                            true,
		"name,limit,member_no\nAda,1,000":                                               true,
		"name,balance,limit,village\nAda,1,250.00,2000\nBen,-1,250.00,2000":             true,
		"name,limit,balance,member_no\nAda,500,120.5,17\nBen,500,-120.5,018":            false,
		"name,balance,limit,member_no\nAda,120,500,17\nBen,-120,500,018":                false,
		"member_no,balance,limit,name\n1,120,500.00,Ada\n2,-120,500.00,Ben":             false,
		"account,name,balance,limit,credit_left,last_used\n10000119,Ada,0,1,250.00,505": true,
		"account,limit,name\n10000119,1,250.00":                                         true,
		"account,name,balance,limit,credit_left,last_used\n10000119,Ada,-95,600,120.5,": false,
	} {
		_, err := steward.ParseMembers([]byte(file))
		if strings.HasPrefix(file, "account") {
			_, err = steward.ParseLimits([]byte(file))
		}
		if isCut {
			require.ErrorContains(t, err, "line 2: 1,", file)
		} else {
			require.NoError(t, err, file)
		}
	}
}
