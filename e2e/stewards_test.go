package e2e

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// twoOfThree has two more stewards beside the founder, whose keys are ada.key
// and ben.key. Any two must sign.
func twoOfThree(t *testing.T, amendments ...func(*protocol.Charter)) *world {
	keys := map[string]ed25519.PrivateKey{}
	w := ownWorld(t, local.Spec{Nodes: 4, Amend: func(charter *protocol.Charter) {
		for _, name := range []string{"ada", "ben"} {
			_, keys[name], _ = ed25519.GenerateKey(nil)
			charter.Stewards = append(charter.Stewards, protocol.Steward{Name: name, Key: protocol.PublicKeyOf(keys[name])})
		}
		charter.Threshold = 2
		for _, amend := range amendments {
			amend(charter)
		}
		charter.Sign(keys["ada"])
	}})
	for name, key := range keys {
		w.check(keyfile.Write(w.path(name+".key"), keyfile.Steward, key))
	}
	return w
}

func TestOrdersAreSignedOneStewardAtATimeAndTakeEffectOnce(t *testing.T) {
	w := twoOfThree(t)
	w.refused("not_allowed", "account open STEWARD --name farm --limit 100 --recovery farm.key")
	w.Stop() // drafting and signing need no network
	w.equal("missing from a bare draft", w.do("account open CHARTER --name farm --limit 100 --recovery farm.key --draft open.json").Missing, 2)
	w.says(w.refused("unavailable", "account limit CHARTER --account 10000119 5 --draft blind.json").Message, "whose a number is")
	w.says(w.text("order show CHARTER open.json"), `open an account for "farm", with a credit limit of 100.00`)
	w.do("order sign CHARTER --key ada.key open.json")
	w.equal("missing after one steward signed twice", w.do("order sign CHARTER --key ada.key open.json").Missing, 1)
	w.refused("not_allowed", "order submit CHARTER open.json")

	w.write("raised.json", strings.Replace(w.read("open.json"), `"limit": 10000`, `"limit": 90000`, 1))
	w.refused("bad_signature", "order sign CHARTER --key ben.key raised.json")
	w.do("order sign CHARTER --key ben.key open.json")
	w.restart()
	farm := w.do("order submit STEWARD open.json").Account
	w.equal("the account, submitted again", w.do("order submit STEWARD open.json").Account, farm)
	w.do("device add CHARTER --recovery farm.key --account %s --device phone", farm)

	w.do("account limit STEWARD --key ada.key --account %s 500 --draft raise.json", farm)
	w.do("order submit CHARTER raise.json")
	w.do("account limit STEWARD --key ben.key --account %s 200", farm)
	w.do("order submit CHARTER raise.json")
	w.equal("the limit after a replayed order", w.do("balance --device phone").Limit, 200_00)

	w.write("members.csv", membersCSV(500))
	w.refused("not_allowed", "account import STEWARD members.csv FIGURES")
	w.do("order sign CHARTER --key ben.key members.import/orders.json")
	w.do("account import STEWARD members.csv FIGURES")
	w.equal("all accounts", w.do("overview STEWARD").Accounts, 501)
}

func TestDeviceThatWasAwayFollowsAChangeOfCommittee(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("farm", "100.00", "phone")
	shop := w.member("shop", "0", "till")
	leaver := w.Roster.Charter.Nodes[0].Name
	card := w.newNode("card.json")

	w.refused("bad_charter", "committee change STEWARD --add card.json")
	w.says(w.text("committee change CHARTER --remove %s --add card.json --draft change.json", leaver), card.Key.String())
	w.do("order sign STEWARD change.json")
	w.refused("not_allowed", "order submit CHARTER change.json")
	w.do("order submit STEWARD change.json")
	w.waitReady(w.Nodes[4:])
	w.equal("the epoch", w.do("committee show CHARTER").Epoch, 1)

	// Nothing is confirmed from here on without the new node's vote.
	w.Nodes[0].Kill()
	w.Nodes[1].Kill()
	w.do("sync --device till")
	w.do("receive --device till %s", w.do("pay --device phone %s 5.00", shop).Receipt)
	w.equal("confirmed", w.do("sync --device phone").Confirmed, 1)
	w.equal("the payee's balance", w.balance("shop").Balance, 5_00)
}

func TestLong_HandoversKeptBesideTheCharterLeadToACommitteeThatIsAllNew(t *testing.T) {
	w := ownWorld(t, local.Spec{Nodes: 4})
	w.member("farm", "100.00", "phone")
	w.do("pay --device phone %s 5.00", w.member("shop", "0"))
	var change string
	for _, old := range w.Roster.Charter.Nodes {
		w.newNode(old.Name)
		change += fmt.Sprintf(" --remove %s --add %[1]s", old.Name)
	}
	w.do("committee change STEWARD%s", change)
	w.waitReady(w.Nodes[4:])
	w.do("committee show CHARTER")
	for _, old := range w.Nodes[:4] {
		old.Kill()
	}

	w.refused("unavailable", "sync --device phone --timeout 1s")
	handovers, err := os.ReadFile(w.CharterFile() + ".handovers")
	w.check(err)
	w.write("phone/charter.json.handovers", string(handovers))
	w.equal("confirmed", w.do("sync --device phone").Confirmed, 1)
	w.equal("the payee's balance", w.balance("shop").Balance, 5_00)

	w.check(exec.Command(testbin.Path(w, "tallyline-node"), "site", "--charter", w.CharterFile(), "--out", w.path("site")).Run())
	w.equal("the handovers that the wallet is published with", w.read("site/handovers.txt"), string(handovers))
}

// newNode starts a node that is in no committee yet, and writes its card.
func (w *world) newNode(cardFile string) protocol.Node {
	card, err := w.AddNode()
	w.check(err)
	text, err := json.Marshal(card)
	w.check(err)
	w.write(cardFile, string(text))
	w.startUnseated(w.Nodes[len(w.Nodes)-1])
	return card
}

func (w *world) waitReady(nodes []*local.Node) {
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	for _, node := range nodes {
		w.check(node.WaitReady(ctx))
	}
}

func membersCSV(n int) string {
	var text strings.Builder
	text.WriteString("\ufeffName,Limit,Village\n")
	for i := range n {
		fmt.Fprintf(&text, "\"Member, no. %d\",%d.50,Ferrowmere\n", i, i)
	}
	return text.String()
}

// An order's file can have fields that its kind does not use, which are neither signed nor checked.
// With a terminal's control codes in them, one steward could have another read "set the limit" and sign a pay-out.
func TestAnOrdersFileShowsOnlyWhatIsSigned(t *testing.T) {
	w := twoOfThree(t)
	thief := w.do("account open STEWARD --key ben.key --name thief --limit 0 --recovery thief.key").Account
	w.do("cooperative pay %s %s 5000 --ref x --draft order.json", asAda, thief)

	var order protocol.Order
	w.check(json.Unmarshal([]byte(w.read("order.json")), &order))
	const clearScreen = "\x1b[H\x1b[2J\x1b[3J"
	order.Action.Committee = &protocol.Committee{Epoch: 1, Nodes: []protocol.Node{
		{Web: clearScreen + "The order in order.json can:\n  set the limit of account " + thief + " to 50.00"},
	}}
	w.write("order.json", string(fixture.Must(json.Marshal(order))))
	for _, line := range []string{"order show CHARTER order.json", "order sign CHARTER --key ben.key order.json"} {
		shown, _ := w.command(line).Output() // It may refuse the file.
		if strings.Contains(string(shown), "\x1b") || strings.Contains(string(shown), "set the limit") {
			t.Errorf("%s prints what nobody signs: %q", line, shown)
		}
	}
}

// The stewards remove Ada for dishonesty. She has drafted an invitation, which only the others have signed.
func TestARemovedStewardCannotTakeAnAccount(t *testing.T) {
	w := twoOfThree(t)
	invite := func(name, file string) {
		account := w.do("account open STEWARD --key ben.key --name %s --limit 100 --recovery %[1]s.key", name).Account
		w.do("account invite CHARTER --account %s --new %s --draft %[2]s.json", account, file)
		w.do("order sign STEWARD --key ben.key %s.json", file)
		w.do("order submit CHARTER %s.json", file)
	}
	invite("farm", "early")
	invite("shop", "invitation")
	w.do("steward change STEWARD --key ben.key --threshold 1 --timeout 100s") // which removes nobody
	w.do("account accept CHARTER --device farms --new own.key early")

	w.do("steward change STEWARD --key ben.key --remove ada --timeout 100s")
	w.refused("invitation_void", "account accept CHARTER --device adas --new taken.key invitation")
	invite("mill", "later")
	w.do("account accept CHARTER --device mills --new mills.key later")
}
