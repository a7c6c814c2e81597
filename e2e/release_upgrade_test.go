package e2e

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// A released is a committee of four that begins on a release, with a farm that pays a shop.
type released struct {
	*world
	old              *world // runs the release's tallyline, as the shop's till always does
	oldNode, newNode string
	shop             string
	sales            int
}

func startRelease(t *testing.T, commit string, rules int) *released {
	t.Parallel()
	oldNode := (&world{T: t}).buildRelease(commit, "tallyline-node")
	w := worldOf(t, local.Spec{Nodes: 4, Amend: func(c *protocol.Charter) { c.Rules = rules }}, oldNode)
	r := &released{world: w, old: w.withRelease(commit), oldNode: oldNode, newNode: testbin.Path(t, "tallyline-node")}
	r.shop = r.old.member("shop", "0", "till")
	r.old.member("farm", "100", "phone")
	return r
}

// move gives a node another build after a crash, so that this must find its last votes in the other's log.
func (r *released) move(node int, program string) {
	r.Nodes[node].Kill()
	r.Nodes[node].Command[0] = program
	r.startNode(r.Nodes[node])
	r.awaitAllVoting()
}

// sell has this build pay the release's till, which hands the receipt in.
func (r *released) sell() {
	r.Helper()
	r.sales++
	r.old.do("receive --device till %s", r.do("pay --device phone %s 1 --ref sale%d", r.shop, r.sales).Receipt)
	r.old.do("sync --device till --hand-in")
	r.equal("the payer's tip", r.do("sync --device phone").Confirmed, r.sales)
	r.equal("the shop's lines", len(r.old.do("statement --device till").Entries), r.sales)
}

// finish upgrades the other nodes and the rules, and audits every archive.
func (r *released) finish(nodes ...int) {
	change := fmt.Sprint("rules change STEWARD --to ", protocol.NewestRules)
	r.refused("node_not_ready", "%s", change)
	for _, i := range nodes {
		r.move(i, r.newNode)
		r.sell()
	}
	reminder := fmt.Sprint("rules change --to ", protocol.NewestRules)
	r.says(r.text("overview STEWARD"), reminder)
	r.equal("whether the stewards are still reminded", strings.Contains(r.text("%s", change)+r.text("overview STEWARD"), reminder), false)
	r.sell()
	r.sell() // with a grant of the new rules
}

// goBack checks that the release can still run on what this build has written under the old rules.
func (r *released) goBack(node int) {
	r.Nodes[node].Stop()
	r.equal("the release's audit of what this build wrote", r.audit(r.oldNode, r.Nodes[node].Dir), r.audit(r.newNode, r.Nodes[node].Dir))
	r.move(node, r.oldNode)
	r.sell()
}

func (r *released) auditAll() {
	r.Stop()
	for _, n := range r.Nodes {
		r.audit(r.newNode, n.Dir)
	}
}

func TestLong_ACommitteeOfTheFirstReleaseIsUpgradedToTheNewestRules(t *testing.T) {
	r := startRelease(t, firstRelease, 1)
	for i := range 2 {
		r.sell()
		r.move(i, r.newNode)
	}
	r.finish(2, 3)
	r.write("members.csv", "name,balance,limit\nAda,5,9\nBen,-5,9\n")
	r.says(r.text("account import STEWARD members.csv --members 2 --total 18"), "5.00 above zero")
	r.auditAll()
}

func TestLong_ACommitteeOfTheSecondReleaseIsUpgradedInTheMiddleOfAMove(t *testing.T) {
	const members = 12_000
	r := startRelease(t, secondRelease, 2)
	r.sell()
	r.move(0, r.newNode)
	r.move(1, r.newNode) // From here on, no block is certified unless both builds agree on it.
	r.sell()
	r.waitAtEachNode()

	var file strings.Builder
	file.WriteString("member_no,name,balance,limit\n")
	for i := range members {
		fmt.Fprintf(&file, "0%d,Member %d,%d,100\n", i, i, i%2*2-1)
	}
	r.write("members.csv", file.String())
	run := r.old.command("account import STEWARD members.csv")
	r.check(run.Start())
	r.eventually("the first part", func() bool { return r.do("overview STEWARD").Accounts.(float64) > 2 })
	_, _ = run.Process.Kill(), run.Wait() // It may have ended.
	t.Logf("the release had opened %v accounts", r.old.do("overview STEWARD").Accounts)
	r.says(r.text("account import STEWARD members.csv --members 12000 --total 1200000"), "Imported 12000 accounts", "6000.00 above zero")

	r.write("again.csv", "name,balance,limit\nAda,5,9\nBen,-5,9\n")
	r.says(r.refused("already_imported", "account import STEWARD again.csv --members 2 --total 18").Message, "rules change --to 3")
	r.says(r.refused("newer_version", "account import STEWARD again.csv --members 2 --total 18 --ref ferry").Message, "rules change --to 3")
	r.refused("newer_version", "account undo-import STEWARD")

	r.goBack(0)
	r.finish(0, 2, 3)
	r.waitAtEachNode()
	r.says(r.refused("already_imported", "account import STEWARD again.csv --members 2 --total 18").Message, "--ref NAME")
	r.old.refused("already_imported", "account import STEWARD again.csv --out elsewhere")
	r.do("account import STEWARD again.csv --members 2 --total 18 --ref ferry")
	r.equal("accounts", r.old.do("overview STEWARD").Accounts, 2+members+2)
	r.auditAll()
}

func TestLong_ACommitteeOfTheThirdReleaseIsUpgradedWithANodeThatItLeftStuck(t *testing.T) {
	r := startRelease(t, thirdRelease, 3)
	r.old.do("device add CHARTER --recovery farm.key --device tablet")
	r.old.do("standing add --device tablet --id rent --every month --first 2099-01-01 %s 5", r.shop)
	r.sell()

	// In the first epoch, that release never lets a restored node vote, and hurries the committee meanwhile (bug 3001).
	r.Nodes[0].Kill()
	r.check(exec.Command(r.oldNode, "restored", "--dir", r.Nodes[0].Dir).Run())
	r.launch()
	from := r.awaitSurvey("the others to vote", func(s survey) bool { return s.Voting == 3 }).Nodes[1].Applied
	r.awaitSurvey("thirty blocks without its vote", func(s survey) bool { return s.Nodes[0].Applied > from+30 && !s.Nodes[0].Voting })
	r.move(0, r.newNode)
	r.awaitRest()

	r.move(1, r.newNode) // From here on, no block is certified unless both builds agree on it.
	r.sell()
	r.goBack(0)
	r.finish(0, 2, 3)

	// One account now has a device of each build, and each pays a bill and has a standing order.
	r.do("standing add --device phone --id hay --every month --first 2099-01-01 %s 7", r.shop)
	for name, build := range map[string]*world{"phone": r.world, "tablet": r.old} {
		build.do("sync --device %s --want 10", name)
		r.old.do("receive --device till %s", build.do("pay --device %s %s", name, r.old.do("request --device till 2").Request).Receipt)
		build.do("sync --device %s", name)
	}
	r.old.do("sync --device tablet")
	r.says(r.text("standing list --device tablet"), "rent")
	r.equal("the shop's balance", r.old.do("balance --device till").Balance, r.sales*1_00+2*2_00)
	r.auditAll()
}

func TestLong_ACommitteeOfTheFourthReleaseIsUpgradedAndItsDevicesCarryOn(t *testing.T) {
	r := startRelease(t, fourthRelease, 4)
	r.old.do("device add CHARTER --recovery farm.key --device tablet")
	r.old.do("standing add --device tablet --id rent --every month --first 2099-01-01 %s 5", r.shop)
	r.sell()
	r.move(0, r.newNode)
	r.move(1, r.newNode) // From here on, no block is certified unless both builds agree on it.
	r.sell()
	r.goBack(0)
	r.finish(0, 2, 3)

	// One account has a device of each build, and each pledges a bill and pays it.
	for name, build := range map[string]*world{"phone": r.world, "tablet": r.old} {
		build.do("sync --device %s --want 10", name)
		r.old.do("receive --device till %s", build.do("pay --device %s %s", name, r.old.do("request --device till 2").Request).Receipt)
		build.do("sync --device %s", name)
	}
	r.says(r.text("standing list --device tablet"), "rent")
	r.equal("the shop's balance", r.old.do("balance --device till").Balance, r.sales*1_00+2*2_00)
	r.auditAll()
}

// waitAtEachNode waits for a turn in the form that release 2.0.0 has.
func (r *released) waitAtEachNode() {
	transport, key := dial.New(dial.Options{}), fixture.Must(keyfile.ReadRecovery(r.path("shop.key")))
	defer transport.Close()
	forTurn := wire.Carrier(func(ctx context.Context, node protocol.Node, request []byte) (io.ReadCloser, error) {
		request[len(wire.Request{}.Encode())] = 0 // A wait's first byte says what it is for.
		return transport.Carrier(ctx, node, request)
	})
	for _, node := range r.Roster.Committee().Nodes {
		r.eventually("a turn at "+node.Name, func() bool {
			q := protocol.Query{Kind: protocol.QueryUpdate, Account: key.Account, Node: node.Key, Time: protocol.TimeOf(time.Now())}
			advice, err := forTurn.Wait(r.Context(), node, client.Wait{For: time.Second, Query: protocol.SignQuery(r.Roster.Ledger, key.Private(), q)})
			return err == nil && advice.Word == client.ReadNow
		})
	}
}
