package e2e

import (
	"fmt"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/protocol"
)

var thaiName, russianName = strings.Repeat("ศิริ", 32), strings.Repeat("Женя", 16)

func underRules1(charter *protocol.Charter) { charter.Rules = 1 }

func TestLongNamesAreShownWholeOnRequestsReceiptsAndNews(t *testing.T) {
	w := sharedWorld(t)
	var shop string
	for device, name := range map[string]string{"phone": russianName, "till": thaiName} {
		account := w.do("account open STEWARD --name %s --limit 100 --recovery %s.key", name, device).Account
		w.do("device add CHARTER --recovery %s.key --device %[1]s --name %s", device, name)
		if w.do("sync --device %s", device); device == "till" {
			shop = account
		}
	}
	w.says(w.text("pay --device phone %s", w.do("request --device till 5").Request), thaiName)
	w.do("sync --device phone")
	w.do("sync --device till")
	w.says(w.text("receive --device till %s", w.do("pay --device phone %s 2", shop).Receipt), russianName)
	w.says(w.text("account list STEWARD %s", thaiName), shop)
	w.says(w.refused("too_large", "account open STEWARD --name %sж --limit 1 --recovery more.key", russianName).Message, "there is room for")

	members := "name,limit\n" // more than one order or one query holds
	for i := range 500 {
		members += fmt.Sprintf("%s%03d,5\n", strings.Repeat("ที่", 61), i)
	}
	w.write("members.csv", members)
	w.equal("imported", w.do("account import STEWARD members.csv FIGURES").Accounts, 500)
}

func TestALongNameWaitsForVersion2OfTheRules(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: underRules1})
	open := "account open STEWARD --limit 1 --recovery member.key --name " + thaiName
	w.write("members.csv", "name,limit\nAda,5\n"+russianName+",5\n")
	w.says(w.refused("too_large", "%s", open).Message, "rules change --to 2")
	w.says(w.refused("bad_csv", "account import STEWARD members.csv FIGURES").Message, "line 3", "rules change --to 2")
	w.do("rules change STEWARD --to 2")
	w.do("%s", open)
	w.do("account import STEWARD members.csv FIGURES")
}

func TestAPayerIsToldWhetherANumberHasANameAFewTimesADay(t *testing.T) {
	w := sharedWorld(t)
	mill := w.member("Mill", "0")
	w.member("ada", "100", "phone", "tablet")
	w.refused("name_differs", "pay --device phone %s 5 --name Quay", mill)
	w.refused("name_differs", "account check --device phone %s Mill", protocol.AccountID(3_000_000))
	w.equal("the first payment", w.do("pay --device phone %s 5 --name mill", mill).Seq, 1)
	w.do("device add CHARTER --recovery ada.key --device till --receive-only")
	w.refused("not_allowed", "account check --device till %s Mill", mill)

	answers := 3
	for ; answers < 50 && w.try("account check --device tablet %s guess%d", mill, answers).Error == "name_differs"; answers++ {
	}
	if answers > 4*len(w.Nodes) {
		t.Errorf("one account had %d answers", answers)
	}
	w.member("ben", "0", "laptop")
	w.do("account check --device laptop %s Mill", mill)
}

func TestANameThatHasBeenCorrectedPassesNoCheckOnADeviceThatKnewIt(t *testing.T) {
	w := sharedWorld(t)
	w.member("office", "100", "laptop")
	bob := w.member("Ann", "0")
	w.do("pay --device laptop %s 1", bob)
	w.do("sync --device laptop")
	w.do("account rename STEWARD %s Bob", bob)
	w.do("sync --device laptop")
	w.refused("name_differs", "pay --device laptop %s 4 --name Ann", bob)
}
