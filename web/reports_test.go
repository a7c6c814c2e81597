package web_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web/internal/browsertest"
)

func TestLong_AStewardSortsAndSavesReportsAndIsWarnedOfDuplicates(t *testing.T) {
	t.Parallel()
	c := browsertest.UpAmended(t, func(charter *protocol.Charter) { charter.Rules = 1 }, "--no-demo") // under which new accounts count as dormant
	shop, jose := c.OpenAccount("Jose Garcia", 300_00).Account, readyMember(t, c, "José García", 200_00, "Van")
	c.OpenAccount("Ada Thorne", 100_00)
	jose.pay(shop, "5.00", "eggs")
	jose.Press("Done")
	jose.allConfirmed()
	d := newWorkstation(t, c).signIn(c.StewardFile())

	d.See("The ledger is still on version 1 of the rules")
	d.Press("Reports")
	d.See("Trade by month", "5.00")
	d.Inspect("console-trade")
	require.Contains(t, d.save("Save as CSV"), ",1,5.00\n")
	books := d.save("Export the books")
	d.give(books)
	d.See("This is the ledger as the committee signed it")
	d.Inspect("console-books")
	d.give(strings.Replace(books, "spend eggs", "spend hens", 1))
	d.See("Do not rely on this file")
	d.Press("In arrears")
	d.See("No account is in this report.")
	d.Press("Dormant")
	for _, first := range []string{"Ada Thorne", "Jose Garcia"} {
		d.See("2 accounts.")
		d.Press("Name")
		d.Until(first+" to come first", `(name) => document.querySelector("th[aria-sort]")?.innerText.includes("Name") && document.querySelector("tbody a").innerText === name`, first)
	}
	d.Inspect("console-report")
	d.Resize(390, 844)
	d.Inspect("console-report-narrow")
	require.Regexp(t, `last_used\n\d+,Jose Garcia,5.00,300.00,0.00,\n\d+,Ada Thorne,`, d.save("Save as CSV"))

	d.Press("Members")
	d.Type("Name or account number", "garcia jose")
	d.Press("Find")
	d.Until("only the namesakes", `() => document.querySelectorAll("tbody tr").length === 2`)
	d.See("José García", "Van", "Never")
	d.Inspect("console-namesakes")

	d.Press("Import members")
	d.giveMembers("name;limit\nThorne, Ada;1,50\nBea Marsh;2\nbea marsh;3\n", "3", "")
	d.See("2 lines may give a member a second account", "Account 10000313", "Line 3")
	d.Inspect("console-duplicates")
	d.Press("They are different members: go on")
	d.See("Thorne, Ada", "1.50")

	d.Press("Members", "Import members")
	d.giveMembers("name,limit,balance\nViña Baja,5,120.00\n", "1", "5")
	d.See("the balances add up to 120.00")
	d.giveMembers("name,limit,balance\nViña Baja,5,120.00\nCala Alta,200,-120.00\n", "2", "205")
	d.See("line 2", "a balance needs version 2")
	unicodeText := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	d.giveMembers(fixture.Must(unicodeText.String("Members\r\nName\tVillage\tCredit limit\r\nViña Baja\tQuay\t1,250.00\r\n")), "1", "")
	d.See("An import leaves out this column: “Village”.")
	d.Inspect("console-unused-columns")
	d.Press("Import the rest")
	d.See("Viña Baja", "1,250.00")
}

func TestLong_AnApproverOnAPhoneReadsWholeTablesWithNamesAndWarnings(t *testing.T) {
	c := up(t)
	long := "Llanfairpwllgwyngyllgogerychwyrndrobwll Mill"
	mill := c.OpenAccount(long, 300_00).Account
	c.Order(protocol.Action{Kind: protocol.ReportLost, Account: mill, Device: c.AddDevice(mill, "", 100_00).Identity().Device})
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Resize(360, 740)
	require.Equal(t, "true", d.Eval(`() => document.querySelector(".menu").offsetHeight < 200`), "the menu leaves room for the page")
	for _, screen := range [][]string{{"Nodes"}, {"Bylaws"}, {"Reports", "Money on lost devices"}, {"Members"}, {long}} {
		d.Press(screen...)
		d.Until("a table", `() => document.querySelector("tbody tr, .tiles, .facts") !== null`)
		d.Inspect("console-phone-" + strings.ToLower(screen[0][:4]))
	}
	d.Press("Members", "Set many limits")
	d.give("account,limit,plot\n" + mill.String() + ",9000,17\n")
	d.See("9000,17 could be one amount or two cells")
	d.Inspect("console-phone-total")
	d.Type("Total of the limits", "9000")
	d.Press("Check the file")
	d.Press("Review the order")
	d.See("Needs your signature", long, "300.00", "9,000.00")
	d.Inspect("console-phone-limits")

	d.Press("Members", "Import members")
	d.giveMembers("name,limit\nHal Ito,10\nIda Jo,10\n", "2", "")
	d.See("Needs your signature")
	c.OpenAccount("Ito, Hal", 0)
	d.Press("Orders", "Open 2 accounts")
	d.See("1 of these names has an account already")
	d.Inspect("console-phone-duplicates")
}

func TestLong_AnImportWhosePageWasLeftOpenIsCheckedWhenItIsSigned(t *testing.T) {
	c := up(t)
	d := newWorkstation(t, c).signIn(c.StewardFile())
	d.Press("Members", "Import members")
	d.giveMembers("name,limit\nHal Ito,10\nIda Jo,10\n", "2", "")
	d.See("Needs your signature")
	c.OpenAccount("Ito, Hal", 0)
	d.Press("Sign and submit")
	d.See("This was not sent: Hal Ito has an account already")
	d.Press("Orders", "Open 2 accounts")
	d.See("1 of these names has an account already")
	d.Press("Sign and submit")
	d.See("Carried out")
}
