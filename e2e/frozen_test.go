package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"go/constant"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/internal/platform/disk"
	"ferrowmere.coop/tallyline/internal/store"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/protocol"
)

// frozenDir has a README, which says what to do when one of these tests fails.
const frozenDir = "../testdata/frozen"

// A frozen is the data of one version. A node passes over a checkpoint or an index whose format has changed since.
type frozen struct {
	name, dir               string
	oldCheckpoint, oldIndex bool
}

var (
	version1 = frozen{name: "version 1", dir: frozenDir, oldCheckpoint: true, oldIndex: true}
	version2 = frozen{name: "version 2", dir: frozenDir + "/version2"}
	version3 = frozen{name: "version 3", dir: frozenDir + "/version3"}
	version4 = frozen{name: "version 4", dir: frozenDir + "/version4"}
)

func eachVersion(t *testing.T, test func(*testing.T, frozen)) {
	t.Parallel()
	for _, f := range []frozen{version1, version2, version3, version4} {
		t.Run(f.name, func(t *testing.T) { test(t, f) })
	}
}

// -freeze is for the release of a new version. It is off since new files prove nothing about old ones.
// journal/frozen-data.md says what the files guard.
var freeze = flag.String("freeze", "", "freeze this build's data in a `folder` that does not exist yet")

func TestFreezeANewVersion(t *testing.T) {
	if *freeze != "" {
		require.NoError(t, os.Mkdir(*freeze, 0o755))
		freezeNodeAndDevice(&world{T: t, work: t.TempDir()}, *freeze)
		freezeExport(&world{T: t, work: t.TempDir()}, *freeze)
	}
}

// thaw copies the frozen node, with the modes that git does not keep.
func (w *world) thaw(f frozen) *home.Home {
	w.check(os.CopyFS(w.work, os.DirFS(f.dir)))
	w.check(os.Chmod(w.path("node/node.key"), 0o600))
	return fixture.Must(home.Open(w.path("node")))
}

func openStore(node *home.Home) *store.Store {
	return fixture.Must(store.Open(node.StoreDir(), store.Options{Log: slog.New(slog.DiscardHandler)}))
}

func verifiersOf(node *home.Home, roster *protocol.Roster) protocol.Verifiers {
	return roster.Verifiers(roster.Secrets(node.BoxSecret()))
}

func (f frozen) findings() (want store.Findings) {
	_ = json.Unmarshal(fixture.Must(fs.ReadFile(os.DirFS(f.dir), "audit.json")), &want)
	return want
}

// thawed is what an audit finds before the node has built any index again.
func (f frozen) thawed() store.Findings {
	found := f.findings()
	if f.oldIndex {
		found.Indexed = 0
	}
	return found
}

// audit has a build of the node replay a folder.
func (w *world) audit(binary, dir string) (found store.Findings) {
	w.Helper()
	out, err := exec.Command(binary, "audit", "--json", "--dir", dir).Output()
	if err != nil {
		w.Fatalf("audit of %s: %v: %s", dir, err, out)
	}
	w.check(json.Unmarshal(out, &found))
	return found
}

func TestFrozenArchiveReplaysToTheSameOutcomes(t *testing.T) { eachVersion(t, replayFrozen) }

func replayFrozen(t *testing.T, f frozen) {
	w := &world{T: t, work: t.TempDir()}
	node, want := w.thaw(f), f.findings()
	roster := fixture.Must(membership.LoadRoster(node))
	verifiers := verifiersOf(node, roster)
	found, err := store.Audit(t.Context(), disk.OS, node.StoreDir(), roster, roster.BlockVerifier, store.Scope{})
	if err != nil {
		t.Fatalf("%v\nThis build cannot replay what an earlier one wrote. See testdata/frozen/README.md.", err)
	}
	w.equal("from block 1", found, f.thawed())

	stored := openStore(node)
	replayed := uint64(0)
	loaded, err := stored.Load(t.Context(), store.Source{Charter: roster.Charter, Verifiers: verifiers, Replayed: func(*ledger.Ledger, *ledger.Applied) { replayed++ }})
	w.check(err)
	w.equal("as a node loads it", loaded.OutcomeHash(), want.Outcome)
	w.equal("whether it replayed every block", replayed == want.Height, f.oldCheckpoint)
	w.check(stored.Reindex(t.Context(), store.Source{Charter: roster.Charter, Verifiers: verifiers}))
	w.check(stored.Close())
	w.equal("with the index built again", fixture.Must(store.Audit(t.Context(), disk.OS, node.StoreDir(), roster, roster.BlockVerifier, store.Scope{})), want)
}

func TestFrozenExportStillVerifies(t *testing.T) {
	eachVersion(t, func(t *testing.T, f frozen) {
		w := &world{T: t, work: t.TempDir()}
		w.thaw(f)
		w.operate(0, "tallyline verify --charter export/charter.json export/books.journal")
	})
}

// The kinds are taken from the code, so a new one fails this test until the story has it.
// What a released version had, and the newest lacks, is in the frozen archive.
func TestFrozenArchiveAndStoryHaveEveryKindOfCommandOrderEntryAndPosting(t *testing.T) {
	t.Parallel()
	w := &world{T: t, work: t.TempDir()}
	has := map[string]bool{}
	for _, value := range []any{protocol.Command{}, protocol.Action{}, protocol.Request{}, protocol.Entry{}} {
		noteFields(has, value)
	}
	for _, c := range parse("../protocol").constants() {
		if c.Type().String() == "protocol.Movement" {
			has["posting "+constant.StringVal(c.Val())] = false
		}
	}
	for _, spec := range protocol.ActionSpecs {
		has["order "+string(spec.Kind)] = false
	}
	has["handover"], has["rush"], has["stretch"], has["cut sync"] = false, false, false, false
	has["Entry.Extension"] = true // No version has one.

	w.noteKinds(has, w.thaw(version1))
	h := playStory(w)
	h.leaveAlone()
	w.noteKinds(has, w.Nodes[0].Home)
	delete(has, "Command.Recall") // It changes nothing, so no archive keeps it. The vectors have one.
	for kind, found := range has {
		if !found {
			t.Errorf("neither the frozen archive nor the story has %s; see testdata/frozen/README.md", kind)
		}
	}
}

// noteFields has a line for each field of a struct, and makes it true if the field is set.
func noteFields(has map[string]bool, of any) {
	value := reflect.ValueOf(of)
	for _, field := range reflect.VisibleFields(value.Type()) {
		name := value.Type().Name() + "." + field.Name
		has[name] = has[name] || !value.FieldByIndex(field.Index).IsZero()
	}
}

// noteKinds replays a node's archive. An order counts only if it was carried out, and an entry if it was confirmed.
func (w *world) noteKinds(has map[string]bool, node *home.Home) {
	roster := fixture.Must(membership.LoadRoster(node))
	stored := openStore(node)
	defer stored.Close()
	w.check(store.Replay(w.Context(), ledger.New(roster.Charter), verifiersOf(node, roster), stored.Blocks(1), func(a *ledger.Applied) error {
		has["handover"] = has["handover"] || a.Committee != nil
		for i, raw := range a.Block.Commands {
			c := fixture.Must(protocol.DecodeCommand(roster.Ledger, raw))
			noteFields(has, c)
			has["rush"] = has["rush"] || a.Results[i].Rush
			has["stretch"] = has["stretch"] || c.HandIn != nil && c.HandIn.IsStretch() && a.Results[i].Code == protocol.OK
			if c.Sync != nil {
				noteFields(has, c.Sync.Request)
				has["cut sync"] = has["cut sync"] || c.Sync.IsCut()
			}
			if c.Order != nil && a.Results[i].Code == protocol.OK {
				noteFields(has, c.Order.Action)
				has["order "+string(c.Order.Action.Kind)] = true
			}
		}
		for _, posting := range a.Postings {
			for _, entry := range posting.Run.All() {
				noteFields(has, entry)
			}
			for line := range posting.Lines() {
				has["posting "+string(line.Kind)] = true
			}
		}
		return nil
	}))
}

func TestFrozenDevicePaysAndSyncsWithTheFrozenNode(t *testing.T) {
	eachVersion(t, func(t *testing.T, f frozen) {
		w, port := emptyWorld(t)
		w.runFrozen(f, testbin.Path(t, "tallyline-node"), port)
	})
}

func (w *world) startNode(node *local.Node) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	w.check(node.Start())
	w.Cleanup(node.Kill)
	w.check(node.WaitReady(ctx))
}

// runFrozen starts the frozen node, which is a committee by itself, and has the frozen device carry on with it.
func (w *world) runFrozen(f frozen, binary string, port int) {
	w.Committee = new(local.Committee) // no command here names a charter or a steward
	node := &local.Node{Home: w.thaw(f), Command: []string{binary, "run"}}
	w.equal("the audit", w.audit(binary, node.Dir), f.thawed())
	stored := openStore(node.Home)
	frozenAt := stored.LatestCertificate().Outcome.Time
	w.check(stored.Close())
	node.Config.Listen = local.ListenAddresses(port, 0)
	w.check(node.SaveConfig())
	w.startNode(node)
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()

	// The wrapper hides the folder's stamp, by which the device would know that it is a copy.
	// Its clock stands still until it has paid, or its grant would have expired.
	now := frozenAt.Std
	config := device.Config{Roster: fixture.Must(node.Roster()), Recent: 10, Now: func() time.Time { return now() }, Light: true}
	home := folder.Open(w.path("device"))
	d := fixture.Must(device.Open(struct {
		device.Home
		device.Upgradable
	}{home, home}, config))
	account := d.Identity().Account
	_, err := d.Pay(device.Bill{To: account + 1, Amount: 8_00})
	w.check(err)
	now = time.Now

	transport := dial.New(dial.Options{Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, node.Config.Listen.API)
	}})
	defer transport.Close()
	c := client.New(d.Roster(), transport, client.Options{})
	synced, err := c.Exchange(ctx, d, client.Plan{Why: client.Urgent})
	w.check(err)
	w.equal("spends confirmed, and refilled", fmt.Sprint(synced.Synced.Confirmed, synced.Synced.Remaining > 0), "3 true")
	view, err := c.Reader(d.Identity().Key).Account(ctx, account)
	w.check(err)
	w.equal("the balance, with the receipts that it kept", view.Balance, protocol.Amount(4_00+16-1_00-2_00-8_00))
	w.says(w.text("payments --device %s", filepath.Join(w.work, "device")), "confirmed", "saved")
}
