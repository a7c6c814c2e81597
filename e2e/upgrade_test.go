package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// overlayVersion6 applies testdata/version6.patch to copies of its files, and returns an overlay for go build.
func overlayVersion6(w *world) string {
	root, copies := fixture.Must(filepath.Abs("..")), w.TempDir()
	patch, replace := filepath.Join(root, "e2e/testdata/version6.patch"), map[string]string{}
	for _, match := range regexp.MustCompile(`(?m)^--- a/(.*)$`).FindAllStringSubmatch(string(fixture.Must(os.ReadFile(patch))), -1) {
		from, to := filepath.Join(root, match[1]), filepath.Join(copies, match[1])
		w.check(os.MkdirAll(filepath.Dir(to), 0o700))
		w.check(os.WriteFile(to, fixture.Must(os.ReadFile(from)), 0o600))
		replace[from] = to
	}
	apply := exec.Command(testbin.Need(w, "git"), "--git-dir=none", "apply", patch)
	apply.Dir = copies
	if out, err := apply.CombinedOutput(); err != nil {
		w.Fatalf("%s is stale, and says how to mend it:\n%s", patch, out)
	}
	overlay := filepath.Join(copies, "overlay.json")
	w.check(home.WriteJSON(overlay, map[string]any{"Replace": replace}))
	return overlay
}

func TestThePatchForVersion6StillApplies(t *testing.T) { overlayVersion6(&world{T: t}) }

// An upgrade is a committee under load, which starts on this build and moves to version 6.
type upgrade struct {
	*world
	newer   *world // runs version 6's tallyline
	newNode string
	load    *load

	shop, giver string // accounts
}

func TestLong_ACommitteeIsUpgradedNodeByNodeUnderLoad(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	bin := t.TempDir()
	build := exec.Command("go", "build", "-tags", "grpcnotrace", "-overlay", overlayVersion6(w), "-o", bin, "../cmd/tallyline", "../cmd/tallyline-node")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building version 6: %v\n%s", err, out)
	}
	boastfulNode := buildBoastfulNode(w)
	u := upgrade{world: w, newNode: filepath.Join(bin, "tallyline-node")}
	u.newer = &world{T: t, Committee: w.Committee, work: w.work, cli: filepath.Join(bin, "tallyline")}
	u.shop, u.giver = w.member("shop", "0", "till"), w.member("giver", "100", "new-phone")
	w.member("away", "100", "old-phone")
	w.do("pay --device old-phone %s 1.00", u.shop)

	u.load = startLoad(w, 12)
	for i := range 4 {
		u.upgradeNode(i)
	}
	u.version6IsRefused()
	u.upgradeNode(4)
	u.says(u.newer.refused("node_not_ready", "rules change STEWARD --to 6").Message, "node5", "node6", "upgrade")
	oldNode := w.Nodes[5].Command[0]
	u.restartAs(w.Nodes[5], boastfulNode)
	u.upgradeNode(6)
	u.orderVersion6(oldNode, w.Nodes[5], w.Nodes[6])
	u.version6IsInForce()
	u.oldDevicesCarryOn()
	for i := 5; i < 7; i++ {
		u.upgradeNode(i)
	}
	w.Nodes[0].Kill() // so that the last two must vote
	w.Nodes[1].Kill()
	u.load.finish()
	u.archivesReplay()
}

// buildBoastfulNode builds this version's node, except that it tells probes that it has any rules. An order is cleared
// only if every node says so, and this one is then running when the order comes.
func buildBoastfulNode(w *world) string {
	const honest = "parts.ClaimsAnyRules"
	dir, from := w.TempDir(), fixture.Must(filepath.Abs("../internal/node/node.go"))
	source := string(fixture.Must(os.ReadFile(from)))
	w.says(source, honest)
	to, overlay := filepath.Join(dir, "node.go"), filepath.Join(dir, "overlay.json")
	w.check(os.WriteFile(to, []byte(strings.ReplaceAll(source, honest, "true")), 0o600))
	w.check(home.WriteJSON(overlay, map[string]any{"Replace": map[string]string{from: to}}))
	if out, err := exec.Command("go", "build", "-tags", "grpcnotrace", "-overlay", overlay, "-o", dir, "../cmd/tallyline-node").CombinedOutput(); err != nil {
		w.Fatalf("building a node that claims any rules: %v\n%s", err, out)
	}
	return filepath.Join(dir, "tallyline-node")
}

func (u upgrade) upgradeNode(i int) { u.restartAs(u.Nodes[i], u.newNode) }

func (u upgrade) restartAs(node *local.Node, program string) {
	node.Stop()
	u.load.awaitRound()
	node.Command[0] = program
	u.startNode(node)
	u.load.awaitRound()
}

// version6IsRefused runs while four nodes of seven support it. They must behave as the other three do.
func (u upgrade) version6IsRefused() {
	u.says(u.newer.refused("node_not_ready", "rules change STEWARD --to 6").Message, "node4", "node5", "node6", "upgrade")
	u.newer.refused("newer_version", "account double STEWARD --account %s", u.giver)
	u.newer.refused("newer_version", "pay --device new-phone %s 4.00 --ref gift", u.shop)
	u.equal("a grant under version 5", u.newer.do("sync --device new-phone --want 50").Remaining, 50_00)

	var status struct {
		Rules int
		Nodes []struct{ Rules int }
	}
	u.check(json.Unmarshal(fixture.Must(u.program("tallyline-node status --json --charter %s", u.CharterFile()).Output()), &status))
	u.equal("the rules in force, and each node's", status, "{5 [{6} {6} {6} {6} {5} {5} {5}]}")
}

// orderVersion6 leaves two nodes on the old build. One is running, and sees the order. The other is put back to it,
// first with the handover on its disk, and then with an empty one, so that it must learn of it from its peers.
func (u upgrade) orderVersion6(oldNode string, running, down *local.Node) {
	u.newer.do("rules change STEWARD --to 6")
	u.eventually("the old node to stop", func() bool { return running.PID() == 0 })
	u.says(string(fixture.Must(os.ReadFile(running.LogFile()))), "version 6 of the rules", "upgrade it")
	u.eventually("a node to save the handover", func() bool { return fixture.Must(membership.LoadRoster(down.Home)).Epoch() == 1 })
	down.Stop()
	u.load.awaitRound()

	stopsAgain := func(node *local.Node) {
		ctx, cancel := context.WithTimeout(u.Context(), patience)
		defer cancel()
		again := exec.CommandContext(ctx, oldNode, "run", "--dir", node.Dir)
		out, _ := again.CombinedOutput()
		u.equal("the exit status of an old node that is started again", again.ProcessState.ExitCode(), 1)
		u.says(string(out), "version 6 of the rules", "upgrade it")
	}
	stopsAgain(running)
	stopsAgain(down)
	u.check(down.Wipe())
	stopsAgain(down)
}

func (u upgrade) version6IsInForce() {
	u.newer.do("account double STEWARD --account %s", u.giver)
	u.equal("the limit", u.balance("giver").Limit, 200_00)
	u.newer.do("pay --device new-phone %s 40.00", u.shop)
	u.equal("a grant under version 6", u.newer.do("sync --device new-phone").Remaining, 30_00)
}

// oldDevicesCarryOn runs the old build of tallyline, on a phone that has been offline since before the upgrade, and on a till.
func (u upgrade) oldDevicesCarryOn() {
	receipt := u.do("pay --device old-phone %s 2.00", u.giver).Receipt
	u.newer.do("receive --device new-phone %s", receipt)
	synced := u.do("sync --device old-phone")
	u.equal("the old phone's spends, and whether it has a grant", fmt.Sprint(synced.Confirmed, synced.Remaining > 0), "2 true")
	u.equal("who is told to update", fmt.Sprint(synced.Outdated, u.newer.do("sync --device new-phone").Outdated), "true false")

	// The till can check a plain receipt from the new phone. It must not call a gift good, nor lose it.
	u.do("receive --device till %s", u.newer.do("pay --device new-phone %s 8.00", u.shop).Receipt)
	gift := u.newer.do("pay --device new-phone %s 4.00 --ref gift", u.shop).Receipt
	u.says(u.refused("newer_version", "receive --device till %s", gift).Message, "update")
	u.eventually("the till's receipts to settle", func() bool { return u.do("sync --device till").Waiting == 0 })
	u.equal("the shop's balance", u.balance("shop").Balance, 1_00+40_00+8_00+4_00)
	u.equal("the shop's statement", len(u.do("statement --device till").Entries), 4)
	u.newer.do("sync --device till")
}

func (u upgrade) archivesReplay() {
	u.Stop()
	for _, node := range u.Nodes {
		u.audit(u.newNode, node.Dir)
	}
	u.equal("the old build's audit", u.operate(1, "tallyline-node audit --dir %s", u.Nodes[2].Dir).Error, protocol.NewerVersion)

	port, release, err := local.ReservePorts()
	u.check(err)
	defer release()
	(&world{T: u.T, work: u.TempDir(), cli: u.newer.cli}).runFrozen(version1, u.newNode, port)
}

// A load is a ring of devices of this build. Each pays the next by receipt and syncs, without a pause.
type load struct {
	*world
	devices []*device.Device
	rounds  []atomic.Int64
	longest []time.Duration
	stop    context.CancelFunc
	running sync.WaitGroup
}

// syncTimeout is what the command line allows.
const syncTimeout = 30 * time.Second

func startLoad(w *world, n int) *load {
	l := &load{world: w, rounds: make([]atomic.Int64, n), longest: make([]time.Duration, n)}
	for range n {
		key := ledgertest.NewKey()
		opening := protocol.Opening{Name: "Load", Limit: 10_000_00, Devices: []protocol.Enrolment{{Key: protocol.PublicKeyOf(key)}}}
		opened := fixture.Must(l.newClient().Order(w.Context(), protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}, w.Steward))
		id := device.Identity{Key: key, Account: opened.Account, Device: opened.Device}
		l.devices = append(l.devices, fixture.Must(device.Create(new(device.Memory), device.Config{Roster: w.Roster, Light: true}, id)))
	}
	ctx, stop := context.WithCancel(w.Context())
	l.stop = stop
	w.Cleanup(l.running.Wait)
	for i := range n {
		l.running.Go(func() {
			for c := l.newClient(); ctx.Err() == nil; l.rounds[i].Add(1) {
				if err := l.round(c, i); err != nil && w.Context().Err() == nil {
					w.Errorf("device %d, round %d: %v", i, l.rounds[i].Load(), err)
					stop()
				}
			}
		})
	}
	return l
}

func (l *load) newClient() *client.Client {
	transport := dial.New(dial.Options{})
	l.Cleanup(transport.Close)
	return client.New(l.Roster, transport, client.Options{})
}

func (l *load) round(c *client.Client, i int) error {
	ctx, cancel := context.WithTimeout(l.Context(), syncTimeout)
	defer cancel()
	d, payee, began := l.devices[i], l.devices[(i+1)%len(l.devices)], time.Now()
	r, err := c.Exchange(ctx, d, client.Plan{})
	if l.longest[i] = max(l.longest[i], time.Since(began)); err != nil || r.Synced.Refusal != protocol.OK {
		return fmt.Errorf("the sync failed: %v, refusal %q", err, r.Synced.Refusal)
	}
	paid, err := d.Pay(device.Bill{To: payee.Identity().Account, Amount: protocol.Amount(i + 1)})
	if err == nil {
		_, err = payee.Receive(paid.Receipt)
	}
	return err
}

// awaitRound returns once every device has begun and finished a sync.
func (l *load) awaitRound() {
	l.Helper()
	var before []int64
	for i := range l.rounds {
		before = append(before, l.rounds[i].Load())
	}
	for i := range l.rounds {
		l.eventually("a sync", func() bool { return l.Failed() || l.rounds[i].Load() >= before[i]+2 })
	}
	if l.Failed() {
		l.FailNow()
	}
}

// finish ends the load, and checks that each payment counted once.
func (l *load) finish() {
	l.awaitRound()
	l.stop()
	l.running.Wait()
	ctx, cancel := context.WithTimeout(l.Context(), patience)
	defer cancel()
	c := l.newClient()
	for _, d := range l.devices {
		fixture.Must(c.Sync(ctx, d, 0))
	}
	var syncs int64
	paidBy := func(i int) int64 { return l.rounds[i].Load() * int64(i+1) }
	for i, d := range l.devices {
		view := fixture.Must(c.Reader(l.Steward).Account(ctx, d.Identity().Account))
		l.equal("a balance", int64(view.Balance), paidBy((i+len(l.devices)-1)%len(l.devices))-paidBy(i))
		syncs += l.rounds[i].Load()
	}
	l.Logf("%d syncs; the longest took %v", syncs, slices.Max(l.longest))
}

// Two honest nodes say truly that they lack the new rules, and the handover would stop them. One liar, which claims
// the rules and then falls silent, would then leave four of seven.
func TestLong_OneLiarThatClaimsTheNewRulesCannotStopTheLedger(t *testing.T) {
	w := ownWorld(t, local.Spec{})
	bin := t.TempDir()
	build := exec.Command("go", "build", "-tags", "grpcnotrace", "-overlay", overlayVersion6(w), "-o", bin, "../cmd/tallyline", "../cmd/tallyline-node")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building version 6: %v\n%s", err, out)
	}
	newer := &world{T: t, Committee: w.Committee, work: w.work, cli: filepath.Join(bin, "tallyline")}
	w.member("farm", "100", "phone")
	for _, node := range w.Nodes[:5] {
		node.Stop()
		node.Command[0] = filepath.Join(bin, "tallyline-node")
		w.startNode(node)
	}
	liar := w.Nodes[4] // It does only what any node could: it says yes, and then nothing.
	if newer.try("rules change STEWARD --to 6").status == 0 {
		w.eventually("the old nodes to stop", func() bool { return w.Nodes[5].PID() == 0 && w.Nodes[6].PID() == 0 })
	}
	liar.Pause()
	w.do("sync --device phone --timeout 30s")
}
