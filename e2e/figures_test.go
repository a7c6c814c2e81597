package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/protocol"
)

// withFigures states what the author of a clean file of members knows, in place of the word FIGURES after its name.
func (w *world) withFigures(line string) string {
	found := regexp.MustCompile(`(\S+) FIGURES`).FindStringSubmatch(line)
	if found == nil {
		return line
	}
	rows := strings.Split(strings.TrimSpace(w.read(found[1])), "\n")
	figures, total := fmt.Sprint("--members ", len(rows)-1), protocol.Amount(0)
	if at := slices.Index(strings.Split(rows[0], ","), "limit"); at >= 0 && strings.Contains(rows[0], "balance") {
		for _, row := range rows[1:] {
			limit, _ := protocol.ParseAmount(append(strings.Split(row, ","), make([]string, at)...)[at])
			total += limit
		}
		figures += " --total " + total.String()
	}
	return strings.Replace(line, "FIGURES", figures, 1)
}

func TestAFileIsReadOnlyIfItAgreesWithItsFigures(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	const four, run = "name,limit\nElm,100\nOak,200\nAsh,500\nYew,700\n", "account import STEWARD members.csv"
	w.write("members.csv", four+"Riverside,1200\n")
	w.says(w.refused("usage", run).Message, "--members N")
	w.says(w.refused("bad_csv", run+" --members 4").Message, "subtotal")
	w.write("members.csv", four+"Total,1500\n")
	w.refused("bad_csv", run+" --members 4 --total 1400")
	w.equal("imported", w.do(run+" --members 4 --total 1500").Accounts, 4)

	w.write("books.csv", "name,limit,balance,note\nFir,2000.00,1,250.00\nBox,2000.00,-1,250.00\n")
	w.says(w.refused("bad_csv", "account import STEWARD books.csv --members 2 --total 4000").Message, "line 2", "--credit AMOUNT")
	w.refused("bad_csv", "account import STEWARD books.csv --members 2 --credit 1250")
	w.says(w.text("account import STEWARD books.csv --members 2 --credit 1"), "1.00 above zero")

	ada := w.member("ada", "0")
	w.member("office", "5000", "office")
	const pay = "pay --device office --batch wages.csv --id w03 --fetch"
	w.write("wages.csv", "account,amount,hours\n"+ada+",100,49\n"+ada+",250,50\n")
	for _, more := range []string{"", " --preview", " --total 350.50"} {
		if said := w.refused("bad_csv", pay+"%s", more).Message; strings.Contains(said, "350.00") || !strings.Contains(said, "line 2") {
			t.Errorf("the refusal must name the line, and not the sum: %s", said)
		}
	}
	w.says(w.text(pay+" --total 350"), "Paid 350.00 in 2 payments")

	w.write("limits.csv", "account,limit,plot\n"+ada+",250,50\n")
	w.says(w.refused("bad_csv", "account limits STEWARD limits.csv").Message, "--total AMOUNT")
	w.says(w.text("account limits STEWARD limits.csv --total 250"), "Changed 1 limit.")
}

// Each steward's list is checked before the other's is in, and is then signed and sent.
func TestOfTwoListsThatWereCheckedAtOnceOnlyOtherBooksComeToo(t *testing.T) {
	w := twoOfThree(t)
	for name, rows := range map[string]string{"valley": "Ada;5;9\nBen;-5;9", "sorted": "Ben;-5;9\nAda;5;9", "ferry": "Cy;2;9\nDi;-2;9"} {
		w.write(name+".csv", "name;balance;limit\n"+rows)
		w.refused("not_allowed", "account import %s %s.csv --members 2 --ref %[2]s --namesakes", asAda, name)
		w.do("order sign %s %s.import/orders.json", asBen, name)
	}
	w.do("account import %s valley.csv --members 2", asAda)
	w.says(w.refused("already_imported", "account import %s sorted.csv --members 2 --namesakes", asAda).Message, "have moved in before")
	w.says(w.text("account import %s --key ben.key ferry.csv --members 2", asAda), "signed again", "Imported 2 accounts")
	w.equal("accounts", w.do("overview STEWARD").Accounts, 4)
}

func TestUnderVersion3FurtherBooksAreNotSubmittedUncompared(t *testing.T) {
	w := twoOfThree(t, func(c *protocol.Charter) { c.Rules = 3 })
	for name, rows := range map[string]string{"valley": "Ada;5;9\nBen;-5;9", "sorted": "Ben;-5;9\nAda;5;9"} {
		w.write(name+".csv", "name;balance;limit\n"+rows)
		w.refused("not_allowed", "account import %s %s.csv --members 2 --ref %[2]s --namesakes", asAda, name)
		w.do("order sign %s %s.import/orders.json", asBen, name)
	}
	w.do("account import %s valley.csv --members 2", asAda)
	w.says(w.refused("usage", "order submit CHARTER sorted.import/orders.json --namesakes").Message, "--key")
	w.refused("already_imported", "order submit %s sorted.import/orders.json --namesakes", asAda)
	w.equal("accounts", w.do("overview STEWARD").Accounts, 2)
}
