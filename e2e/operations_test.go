package e2e

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client/wire"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// program prepares a command line of any built command, to be run in the world's folder.
func (w *world) program(format string, args ...any) *exec.Cmd {
	words := strings.Fields(fmt.Sprintf(format, args...))
	cmd := exec.CommandContext(w.Context(), testbin.Path(w, words[0]), append(words[1:], "--json")...)
	cmd.Dir = w.work
	return cmd
}

// An operatorReply is the object that tallyline-node or the lab printed.
type operatorReply struct {
	OK             bool
	Error, Message string
	Height         int
	Spends         any // a count, or the lab's counts
	Voting, Spare  int
	Syncs          struct{ Done, Cut, Unfinished int }
	Broken         []string `json:"broken_promises"`

	Receipt, Progress, Warning string
}

// operate runs such a command line, and checks its exit status.
func (w *world) operate(status int, format string, args ...any) (r operatorReply) {
	w.Helper()
	cmd := w.program(format, args...)
	out, _ := cmd.Output()
	if err := json.Unmarshal(out, &r); err != nil || cmd.ProcessState.ExitCode() != status {
		w.Fatalf("%s: %v, want %d: %.2000s", cmd, cmd.ProcessState, status, out)
	}
	return r
}

// foundedWorld has no dealer: four operators and three stewards each make their own keys.
func foundedWorld(t *testing.T) *world {
	w, port := emptyWorld(t)
	w.issueCertificate()
	cards := ""
	for i := range 4 {
		w.operate(0, "tallyline-node init --dir nodes/%d --name n%[1]d --host 127.0.0.1 --port %d --web-port %d --cert cert.pem --cert-key key.pem", i, port+4*i+2, port+4*i+1)
		cards += w.read(fmt.Sprintf("nodes/%d/card.json", i))
	}
	for _, name := range []string{"steward", "ben", "cy"} {
		w.operate(0, "tallyline charter keygen --name %s --key %[1]s.key --card %[1]s.json", name)
		cards += w.read(name + ".json")
	}
	draft := w.program("tallyline charter draft --name Test --threshold 2 --grant-lifetime 1d charter.json")
	draft.Stdin = strings.NewReader(cards)
	w.check(draft.Run())
	for _, name := range []string{"steward", "ben"} {
		w.equal("a charter with too few signatures", w.operate(1, "tallyline-node status --charter charter.json").Error, "bad_charter")
		w.operate(0, "tallyline charter sign --key %s.key charter.json", name)
	}
	for i := range 4 {
		w.write(fmt.Sprintf("nodes/%d/charter.json", i), w.read("charter.json"))
	}
	committee, err := local.Open(w.work, testbin.Path(w, "tallyline-node"))
	w.check(err)
	w.Committee = committee
	t.Cleanup(func() {
		if w.Close(); t.Failed() {
			logNodes(t, w.Committee)
		}
	})
	w.restart()
	return w
}

func (w *world) issueCertificate() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	w.check(err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	secret, keyErr := x509.MarshalPKCS8PrivateKey(key)
	w.check(errors.Join(certErr, keyErr))
	w.write("cert.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	w.write("key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})))
}

// awaitAllVoting is the runbook's step between one node's restart and the next's.
func (w *world) awaitAllVoting() {
	w.Helper()
	w.eventually("all nodes to vote", func() bool {
		var r operatorReply
		out, _ := w.program("tallyline-node status --charter %s", w.CharterFile()).Output()
		return json.Unmarshal(out, &r) == nil && r.Voting == len(w.Nodes)
	})
}

func TestAFoundedCommitteeServesBrowsersAndSaysWhenItLacksAQuorum(t *testing.T) {
	w := foundedWorld(t)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(w.read("cert.pem")))
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	response, err := browser.Post(w.Roster.Charter.Nodes[0].Web+wire.Path, "", bytes.NewReader(wire.Request{Method: wire.Status}.Encode()))
	w.check(err)
	w.check(response.Body.Close())
	w.equal("the web port's answer", response.StatusCode, http.StatusOK)

	for _, secret := range []string{"ben.key", "nodes/0/node.key"} {
		info, err := os.Stat(w.path(secret))
		w.check(err)
		w.equal("the mode of "+secret, info.Mode().Perm(), os.FileMode(0o600))
	}
	w.awaitAllVoting()
	w.Nodes[0].Stop()
	w.equal("nodes to spare", w.operate(0, "tallyline-node status --dir nodes/0").Spare, 0)
	w.Nodes[1].Stop()
	w.equal("nodes to spare", w.operate(1, "tallyline-node status --dir nodes/0").Spare, -1)
}

func TestANewOperatorIsVouchedForAndTakesOver(t *testing.T) {
	w := foundedWorld(t)
	w.operate(0, "tallyline-node init --dir nodes/4 --name new --host 127.0.0.1 --port %d", w.Port+20)
	w.write("nodes/4/charter.json", w.read("charter.json"))
	w.operate(2, "tallyline-node init --dir nodes/5 --name bad --host https://x/")

	const change = "committee change STEWARD --key ben.key --remove n3 --add nodes/4/card.json --timeout 2m"
	w.refused("bad_committee", change)
	w.operate(0, "tallyline-node vouch --dir nodes/0 nodes/4/card.json")
	w.refused("node_not_ready", change)

	folder, err := home.Open(w.path("nodes/4"))
	w.check(err)
	joiner := &local.Node{Home: folder, Command: []string{testbin.Path(w, "tallyline-node"), "run", "--json"}}
	t.Cleanup(func() {
		if joiner.Kill(); t.Failed() {
			t.Logf("the new node:\n%s", logEnd(joiner))
		}
	})
	w.startUnseated(joiner)
	w.do(change)
	w.awaitAllVoting() // The retired node is not counted, so the new one is.

	w.Nodes[0].Stop()
	w.do("account open STEWARD --key ben.key --name after --limit 1 --recovery after.key --timeout 2m")
	w.operate(0, "tallyline-node backup --dir nodes/4 --to backup")
	w.operate(0, "tallyline-node audit --dir backup")
	w.operate(0, "tallyline-node restore --from backup --dir restored")
	w.equal("the restored card", w.read("restored/card.json"), w.read("nodes/4/card.json"))
}

const steadyTrade = `{"groups": {"all": {"accounts": 50, "devices": 2, "credit_limit": 1000000}}, "events": [
	{"do": ["sync"]},
	{"do": ["spend", "sync"], "at": [0, 1], "times": 10, "every": 1, "spends": [1, 20], "amount": [1, 20]}]}`

func TestLong_NodesAreRestartedBackedUpAndRestoredUnderLoadWithNoFailedSync(t *testing.T) {
	w := foundedWorld(t)
	w.write("trade.json", steadyTrade)
	w.operate(0, "tallyline-lab enrol trade.json --charter charter.json --key steward.key --key ben.key --out enrolment.json")
	start := time.Now().Add(3 * time.Second).Truncate(time.Second)
	devices := w.program("tallyline-lab shard enrolment.json --index 0 --of 1 --start %d --out trade.record", start.Unix())
	w.check(devices.Start())
	time.Sleep(time.Until(start.Add(time.Second)))

	first := w.operate(0, "tallyline-node backup --dir nodes/0 --to backup")
	for _, node := range w.Nodes {
		node.Stop()
		w.restart()
		w.awaitAllVoting()
	}
	second := w.operate(0, "tallyline-node backup --dir nodes/0 --to backup")
	if audited := w.operate(0, "tallyline-node audit --dir backup"); audited.Height != second.Height || second.Height <= first.Height {
		t.Errorf("backups reached %d and %d, and the audit %d", first.Height, second.Height, audited.Height)
	}
	w.equal("a restore over a live node", w.operate(1, "tallyline-node restore --from backup --dir nodes/0").Error, "file_exists")
	w.Nodes[0].Kill()
	w.check(os.RemoveAll(w.Nodes[0].Dir))
	w.operate(0, "tallyline-node restore --from backup --dir nodes/0")
	w.restart()
	t.Logf("the operations took %v of the load's 10 s", time.Since(start))

	w.check(devices.Wait())
	report := w.operate(0, "tallyline-lab check enrolment.json trade.record --key steward.key")
	w.equal("syncs done, cut and unfinished", report.Syncs, "{1100 0 0}")
	w.equal("auditing a running node", w.operate(1, "tallyline-node audit --dir nodes/0").Error, "in_use")
	w.Stop()
	w.equal("spends on the restored node", w.operate(0, "tallyline-node audit --dir nodes/0").Spends, report.Spends.(map[string]any)["saved"])

	const volume = "backup/data/store/archive/000000000001.blocks"
	blocks := []byte(w.read(volume))
	blocks[len(blocks)/2] ^= 4
	w.write(volume, string(blocks))
	w.equal("auditing a damaged backup", w.operate(1, "tallyline-node audit --dir backup").Error, "audit_failed")
}
