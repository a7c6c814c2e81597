package e2e

import (
	"os"
	"os/exec"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

func TestStewardsAreReplacedByOrder(t *testing.T) {
	w := twoOfThree(t)
	forget := func() { w.check(os.Remove(w.CharterFile() + ".handovers")) } // as on a machine that has only the charter
	w.do("charter keygen --name dara --key dara.key --card dara.json")
	w.do("account open STEWARD --key ada.key --name farm --limit 100 --recovery farm.key --draft open.json")
	w.refused("bad_committee", "steward change STEWARD --key ada.key --remove nobody")
	w.refused("bad_charter", "steward change STEWARD --key ada.key --threshold 4")
	w.refused("bad_committee", "steward change STEWARD --key ada.key --threshold 2")
	w.says(w.refused("not_allowed", "steward change STEWARD --key ada.key --add dara.json").Message, "countersign")
	w.refused("not_allowed", "steward change STEWARD --key dara.key --add dara.json")

	w.says(w.text("steward change STEWARD --key ben.key --add dara.json --remove ada --draft change.json"),
		`remove the steward "ada"`, `make "dara" a steward`, "countersigned by dara")
	w.refused("not_allowed", "order submit STEWARD change.json")
	w.equal("missing", w.do("order sign CHARTER --key dara.key change.json").Missing, 0)
	w.do("order submit STEWARD change.json")

	w.refused("not_allowed", "order submit CHARTER open.json --namesakes")
	forget()
	w.refused("not_allowed", "overview CHARTER --key ada.key")
	forget()
	w.refused("not_allowed", "account open STEWARD --key ada.key --name mill --limit 1 --recovery mill.key")
	forget()
	w.do("overview CHARTER --key dara.key")

	w.do("charter keygen --name ben --key ben2.key --card ben2.json")
	w.do("steward change CHARTER --key ben2.key --key dara.key --key ben.key --add ben2.json --threshold 1")
	w.refused("not_allowed", "overview CHARTER --key ben.key")
	forget()
	w.do("account open STEWARD --name shop --limit 1 --recovery shop.key")
	w.says(w.text("committee show CHARTER"), "of whom 1 must agree", "dara")
}

func TestANewStewardWhoCannotHearOfTheChangeIsNotToldThatTheKeyIsNoStewards(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 1})
	w.do("charter keygen --name dara --key dara.key --card dara.json")
	w.refused("not_allowed", "overview CHARTER --key dara.key")
	w.do("steward change STEWARD --key dara.key --add dara.json")
	w.check(os.Remove(w.CharterFile() + ".handovers")) // as on a machine that has only the charter
	w.Stop()
	w.says(w.refused("unavailable", "overview CHARTER --key dara.key --timeout 1s").Message, "dara.key")
}

func TestPeriodsAndTheSecretChangeWhileAPhoneIsAway(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "100.00", "till")
	w.says(w.text("periods change STEWARD --grant-lifetime 48h --advance-percent 0"), "let a device pay for 2 days after each top-up; cap advances at 0%")
	w.do("secret change STEWARD")
	w.says(w.refused("node_not_ready", "rules change STEWARD --to 99").Message, "does not support those rules")

	w.do("pay --device phone %s 1.00", shop)
	w.do("receive --device till %s", w.do("pay --device phone %s 5.00", shop).Receipt)
	w.do("sync --device till --hand-in")
	w.equal("the payee's balance", w.balance("shop").Balance, 6_00)

	// A new node needs the old secret for late receipts, and the new one to go on.
	w.newNode("card.json")
	w.refused("node_not_ready", "committee change STEWARD --remove node0 --add card.json")
	node := func(args ...string) string {
		out, err := exec.Command(testbin.Path(w, "tallyline-node"), args...).CombinedOutput()
		if err != nil {
			w.Fatalf("%v: %s", err, out)
		}
		return string(out)
	}
	node("vouch", "--dir", w.Nodes[1].Dir, w.path("card.json"))
	w.do("committee change STEWARD --remove node0 --add card.json")
	w.waitReady(w.Nodes[1:])
	w.says(node("status", "--charter", w.CharterFile()), "BUILD", "RULES", "version 5 of the rules")
	w.Nodes[1].Kill()
	w.do("sync --device phone")
	w.do("receive --device till %s", w.do("pay --device phone %s 2.00", shop).Receipt)
	w.do("sync --device till --hand-in")
	w.equal("the payee's balance", w.balance("shop").Balance, 8_00)
	w.Nodes[4].Stop()
	node("audit", "--dir", w.Nodes[4].Dir)
}
