package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/testkit/testbin"
)

// A test has no right to make users or services, so these take the place of the programs that do.
// The service is the unit's own command, and lives in the test's process group.
const withoutRoot = `useradd() { :; }; chown() { :; }; sysctl() { :; }
runuser() { shift 3; "$@"; }
systemctl() { $(sed -n 's/^ExecStart=//p' /etc/systemd/system/tallyline-node.service) >/var/lib/tallyline/log 2>&1 & }
`

// A founding is the runbook's first section, typed by seven operators and three stewards.
type founding struct {
	*world
	port, group             int
	cards, ledger, proposal string
}

func TestTheRunbookFoundsACommitteeAsPrinted(t *testing.T) {
	f := newFounding(t)
	page, err := os.ReadFile("../docs/operations.md")
	f.check(err)
	_, section, _ := strings.Cut(string(page), "\n## Found the ledger\n")
	section, _, _ = strings.Cut(section, "\n#")
	typed := 0
	for _, step := range regexp.MustCompile(`\n\*\*\d\. `).Split(section, -1)[1:] {
		people := []string{"Ada"}
		if strings.HasPrefix(step, "Each operator") {
			people = []string{"n0", "n1", "n2", "n3", "n4", "n5", "n6"}
		} else if strings.HasPrefix(step, "Each steward") {
			people = []string{"Ada", "Ben", "Cy"}
		}
		for _, command := range regexp.MustCompile(`(?m)^    (.+)`).FindAllStringSubmatch(step, -1) {
			for i, name := range people {
				f.typeAs(i, name, command[1])
				typed++
			}
		}
	}
	f.equal("the commands typed", typed, 33)

	f.eventually("seven nodes to vote", func() bool {
		out, _ := f.shell("tallyline-node status --charter charter.json")
		return strings.Contains(out, "7 of 7 nodes are voting")
	})
	status, _ := f.shell("tallyline-node status --charter charter.json; tallyline order list --charter charter.json --key cy.key")
	f.says(status, "Ledger "+f.ledger+",", "by Ada: done")
	f.operate(0, "tallyline account open --charter charter.json --key ben.key --key cy.key --name farm --limit 10 --recovery farm.key --timeout 2m")
	f.operate(0, "tallyline device add --charter charter.json --recovery farm.key --device phone --timeout 2m")
	f.operate(0, "tallyline sync --device phone --timeout 2m")
}

func newFounding(t *testing.T) *founding {
	w, port := emptyWorld(t)
	leader := exec.Command("sleep", "3600")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	w.check(leader.Start())
	t.Cleanup(func() {
		syscall.Kill(-leader.Process.Pid, syscall.SIGKILL)
		leader.Wait()
		w.eventually("the nodes to stop writing", func() bool { return os.RemoveAll(w.work) == nil })
	})
	w.check(os.Mkdir(w.path("bin"), 0o700))
	w.check(os.Symlink(testbin.Path(t, "tallyline-node"), w.path("bin/tallyline-node")))
	return &founding{world: w, port: port, group: leader.Process.Pid}
}

// typeAs changes only what differs from person to person: names, addresses, and the machine's root folder.
func (f *founding) typeAs(i int, name, command string) {
	machine := strings.NewReplacer(
		"/usr/local/", f.path(name)+"/usr/", "/etc/", f.path(name)+"/etc/", "/var/", f.path(name)+"/var/",
		"deploy/setup", "sh "+name+".deploy/setup", "sudo -u tallyline ", "", "set -eu\n", "set -eu\n. "+name+".deploy/without-root\n")
	if _, err := os.Stat(f.path(name + ".deploy")); err != nil {
		f.check(os.CopyFS(f.path(name+".deploy"), os.DirFS("../deploy")))
		f.write(name+".deploy/without-root", withoutRoot)
		for _, file := range []string{"setup", "tallyline-node.service", "without-root"} {
			file = name + ".deploy/" + file
			f.write(file, machine.Replace(f.read(file)))
		}
	}
	command = machine.Replace(strings.NewReplacer("Ada", name, "ada.key", strings.ToLower(name)+".key", " ID ", " "+f.ledger+" ", "PROPOSAL", f.proposal,
		"mill --host mill.example.org --acme", fmt.Sprintf("%s --host 127.0.0.1 --port %d", name, f.port+1+3*i)).Replace(command))

	out, err := f.shell(command)
	for deadline := time.Now().Add(patience); err != nil && strings.Contains(command, " status ") && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond) // The nodes are still starting.
		out, err = f.shell(command)
	}
	if err != nil {
		f.Fatalf("$ %s\n%s%v", command, out, err)
	}
	f.cards += regexp.MustCompile(`(?ms)^Made .*^\}\n`).FindString(out)
	if id := regexp.MustCompile(`Proposal (\w+)`).FindStringSubmatch(out); id != nil {
		f.proposal = id[1]
	}
	if id := regexp.MustCompile(`Ledger id: (\w+)`).FindStringSubmatch(out); id != nil {
		f.ledger = id[1]
	}
}

// shell runs a command line, with the cards that have been printed so far pasted into it.
func (f *founding) shell(command string) (string, error) {
	cmd := exec.Command("sh", "-c", command)
	cmd.Dir, cmd.Stdin = f.work, strings.NewReader(f.cards)
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(testbin.Path(f, "tallyline"))+":"+os.Getenv("PATH"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: f.group}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func TestBadCardsAndWrongChartersAreRefused(t *testing.T) {
	f := newFounding(t)
	for i := range 4 {
		f.typeAs(i, "Ada", fmt.Sprintf("tallyline-node init --dir n%d --name n%[1]d --host 192.0.2.1%[1]d", i))
	}
	f.typeAs(0, "Ada", "tallyline charter keygen --name Ada --key ada.key")
	refused := func(command, why string) {
		out, _ := f.shell(command)
		f.says(out, why)
	}
	const draft = " | tallyline charter draft --name Test --threshold 1 charter.json"
	refused("head -c -20"+draft, "card 5 is damaged")
	refused("grep -v '^{'"+draft, "card 1 is damaged")
	refused("grep -v box_key"+draft, "card 1 is incomplete")
	refused("(cat; cat n?/card.json n0/card.json n1/card.json)"+draft, "has another node's")

	const join = "tallyline-node join --dir n0 --ledger "
	f.typeAs(0, "Ada", "cat"+draft)
	refused(join+f.ledger+" < charter.json", "0 stewards have signed")
	f.typeAs(0, "Ada", "tallyline charter sign --key ada.key charter.json")
	refused(join+"'' < charter.json", "does not have the id")
	refused("ls n0/charter.json || echo nothing was written", "nothing was written")
	for range 2 {
		f.typeAs(0, "Ada", join+f.ledger+" < charter.json")
	}
	f.typeAs(0, "Ada", "rm charter.json; cat"+draft+" && tallyline charter sign --key ada.key charter.json")
	refused(join+f.ledger+" < charter.json", "charter_differs")
}
