package e2e

import (
	"fmt"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/protocol"
)

// Under version 1 of the rules a new account counts as dormant, which gives a long report without a wait of 90 days.
func TestStewardsImportFindAndReportOnMembers(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: func(charter *protocol.Charter) { charter.Rules = 1 }})
	ada, shop := w.member("ada", "100.00", "phone"), w.member("shop", "0")
	w.do("sync --device phone --want 100.00")
	w.do("pay --device phone %s 95.00", shop)
	w.do("sync --device phone")
	w.says(w.text("report STEWARD near-limit"), "1 account. Credit left: 5.00", ada)
	w.says(w.text("report STEWARD trade --csv"), "month,payments,amount\n", ",1,95.00\n")
	w.says(w.text("report STEWARD trade"), "95.00  ####", "with refunds added in")
	w.refused("malformed", "report STEWARD dormant --sort age")
	w.refused("malformed", "report STEWARD rich")

	w.write("latin1.csv", "name;limit\nJos\xe9;1\n")
	w.says(w.refused("bad_csv", "account import STEWARD latin1.csv FIGURES").Message, "line 2", "UTF-8")
	members := "Name;Limit\nJosé García;12,50\nGarcia, Jose;7\nADA;1\n=Mill;900\n"
	for i := range 2100 { // more than a page, of the longest names
		members += fmt.Sprintf("%064d;0\n", i)
	}
	w.write("members.csv", members)
	w.says(w.refused("duplicates", "account import STEWARD members.csv FIGURES").Message, "2 lines of")
	warning, _ := w.command("account import STEWARD members.csv FIGURES").CombinedOutput()
	w.says(string(warning), "line 3: Garcia, Jose is on line 2 too\nline 4: ADA is the name of account "+ada)
	w.equal("accounts after the warning", w.do("overview STEWARD").Accounts, 2)
	w.do("account import STEWARD members.csv FIGURES --namesakes")
	w.equal("imported, when it is run again", w.do("account import STEWARD members.csv FIGURES").Accounts, 2104)
	w.says(w.text("account list STEWARD garcia JOSE"), "José García", "12.50", "Garcia, Jose", "never")

	w.says(w.text("report STEWARD dormant --sort -limit --limit 1"), "2105 accounts", "=Mill", "There are more")
	csv, err := w.command("report STEWARD dormant --sort -limit --csv").Output() // without the reminder of old rules
	w.check(err)
	lines := strings.Split(string(csv), "\n")
	w.equal("lines", len(lines), 1+2105+1)
	w.says(lines[0], "account,name,balance,limit,on_devices,last_used")
	w.says(lines[1], ",'=Mill,0.00,900.00,0.00,")
	w.says(lines[2], "José García")
}
