package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestABatchIsCheckedWholeAndPaidOnce(t *testing.T) {
	w := sharedWorld(t)
	ana, ben := w.member("ana", "0", "phone"), w.member("ben", "0")
	w.member("mill", "2000", "office")
	w.do("sync --device office --want 10")
	const pay = "pay --device office --batch wages.csv --id w03"
	wages := fmt.Sprintf("Wages, week 3\r\n\r\nName;Account;Amount;Reference\r\nAna;%s;1.250,50;week 3\r\nBen;%s;20;\r\n", ana, ben)
	for _, last := range []string{"Total;;1270,00;", "Cy;" + ben + ";-5;", "Cy;" + ben + ";0;", "Cy;" + ben + "1;5;", "Cy;" + ben + ";5;" + strings.Repeat("x", 999), "Cy;" + ben + ";5;n\xf3mina"} {
		w.write("wages.csv", wages+last)
		w.says(w.refused("bad_csv", pay+" --fetch").Message, "line 6", "nothing was paid")
		w.says(w.refused("bad_csv", pay+" --preview").Message, "line 6")
	}
	w.write("wages.csv", wages+"Total;;1270,50;")
	w.refused("usage", "pay --device office --batch wages.csv")
	w.refused("usage", pay+" %s 5", ana)
	w.says(w.refused("over_grant", pay).Message, "1270.50", "--fetch")
	w.says(w.text(pay+" --preview --fetch"), "1250.50", "Nothing was paid", "Name")
	w.refused("over_grant", pay+" --preview")
	w.says(w.text("pay --device office --batch wages.csv --preview"), "1250.50", "needs --fetch")
	w.write("vast.csv", "account,amount\n"+ana+",9000000.00\n")
	w.refused("over_grant", "pay --device office --batch vast.csv --preview")
	w.refused("over_grant", "pay --device office --batch vast.csv --preview --id vast --fetch")
	w.equal("what was paid so far", w.do("sync --device office").Confirmed, 0)

	w.says(w.text(pay+" --fetch --timeout 1m"), "Paid 1270.50 in 2 payments")
	w.says(w.text(pay), "Nothing more was paid")
	w.says(w.text(pay+" --preview"), "would pay nothing")
	w.refused("name_used", "pay --device office --batch vast.csv --id w03 --preview")
	w.says(w.text("pay --device office --batch wages.csv --id W03 --fetch"), "Nothing more was paid")
	w.refused("usage", pay+"\u200b") // which would pass for the same name, and pay again
	w.write("wages.csv", wages+"Cy;"+ben+";5;")
	w.refused("name_used", pay)
	w.equal("the balances", []int{w.balance("ana").Balance, w.balance("ben").Balance}, []int{1250_50, 20_00})

	w.write("tips.csv", "account,amount\n"+ana+",1\n"+ana+",1\n")
	w.says(w.text("pay --device office --batch tips.csv --id tips"), "line 3 is the same as line 2")
	w.says(w.text("receive --device phone %s", w.do("receipt --device office 4").Receipt), "Good receipt")
}

func TestAPreviewCountsWhatACappedDeviceHasPaidThatDay(t *testing.T) {
	w := sharedWorld(t)
	ana := w.member("ana", "0")
	w.member("mill", "2000", "office")
	w.do("device cap CHARTER --recovery mill.key %d 800", w.do("status --device office").Device)
	pay := func(amount string) string {
		w.write(amount+".csv", "account,amount\n"+ana+","+amount+"\n")
		return "pay --device office --fetch --timeout 1m --batch " + amount + ".csv --id " + amount
	}
	w.do("%s", pay("600"))
	w.do("sync --device office --want 100")
	w.do("pay --device office %s 50", ana) // which the ledger has not seen
	w.refused("over_grant", "%s --preview", pay("151"))
	w.do("%s --preview", pay("150"))
	w.refused("over_grant", "%s", pay("151"))
	w.do("%s", pay("150"))
}

func TestABatchThatIsKilledOrRunsTwiceAtOncePaysNobodyTwice(t *testing.T) {
	w := sharedWorld(t)
	w.write("wages.csv", "account,amount\n"+strings.Repeat(w.member("ana", "0")+",0.01\n", 200))
	w.member("mill", "100", "office")
	const batches = 12
	for i := range batches {
		pay := fmt.Sprint("pay --device office --batch wages.csv --id week", i)
		first := w.command(pay)
		w.check(first.Start())
		time.Sleep(time.Duration(2*i) * time.Millisecond)
		_, _ = first.Process.Kill(), first.Wait()
		var both sync.WaitGroup
		for range 2 {
			both.Go(func() { w.equal("the error", w.try("%s", pay).Error, "") })
		}
		both.Wait()
	}
	w.do("sync --device office")
	w.equal("the balance", w.balance("ana").Balance, batches*200)
}
