package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/internal/testkit/timing"
)

// patience bounds what should take a moment. It is long, for busy machines.
const patience = 2 * time.Minute

// committees bounds how many tests run nodes of their own at once. All share one disk, and each node syncs it for every vote.
var committees = make(chan struct{}, 12)

// shared is the committee of the tests that do not disturb one.
var shared struct {
	sync.Once
	dir       string
	committee *local.Committee
	err       error
}

func TestMain(m *testing.M) {
	var err error
	if shared.dir, err = os.MkdirTemp("", "tallyline-e2e-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(shared.dir)
	testbin.Main(m)
	if shared.committee != nil {
		shared.committee.Close()
	}
}

// A world is one test's view of a committee, and a folder to work in.
type world struct {
	*testing.T
	*local.Committee
	work  string
	cli   string       // another build of tallyline to run, if any
	heard atomic.Value // the latest command and what it printed, for a wait that fails
}

// sharedWorld is for tests that only add accounts of their own.
func sharedWorld(t *testing.T) *world {
	t.Parallel()
	spec := local.Spec{Dir: shared.dir, Binary: testbin.Path(t, "tallyline-node")}
	shared.Do(func() { shared.committee, shared.err = start(spec) })
	if shared.err != nil {
		t.Fatal(shared.err)
	}
	t.Cleanup(func() { reportPanics(t, shared.committee) })
	return &world{T: t, Committee: shared.committee, work: t.TempDir()}
}

// ownWorld is for tests that stop nodes, or need another charter.
func ownWorld(t *testing.T, spec local.Spec) *world {
	t.Parallel()
	return worldOf(t, spec, testbin.Path(t, "tallyline-node"))
}

// worldOf starts a committee of some build of tallyline-node.
func worldOf(t *testing.T, spec local.Spec, binary string) *world {
	timing.TakeTurn(t, committees)
	timing.AvoidMonthsEnd()
	spec.Dir, spec.Binary = t.TempDir(), binary
	committee, err := start(spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		committee.Close()
		if reportPanics(t, committee); t.Failed() {
			logNodes(t, committee)
		}
	})
	return &world{T: t, Committee: committee, work: t.TempDir()}
}

// emptyWorld has no committee yet, only a block of ports for one.
func emptyWorld(t *testing.T) (w *world, port int) {
	t.Parallel()
	timing.TakeTurn(t, committees)
	w = &world{T: t, work: t.TempDir()}
	port, release, err := local.ReservePorts()
	w.check(err)
	t.Cleanup(release)
	return w, port
}

func reportPanics(t *testing.T, committee *local.Committee) {
	for i, node := range committee.Nodes {
		if line := node.Panicked(); line != "" {
			t.Errorf("node %d logged %s", i, line)
		}
	}
}

// logNodes shows how each node's log ends, since its folder is about to go.
func logNodes(t *testing.T, committee *local.Committee) {
	for i, node := range committee.Nodes {
		t.Logf("node %d:\n%s", i, logEnd(node))
	}
}

func logEnd(node *local.Node) []byte {
	text, _ := os.ReadFile(node.LogFile())
	return text[max(0, len(text)-4000):]
}

func start(spec local.Spec) (*local.Committee, error) {
	committee, err := local.Create(spec)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if err := committee.Start(ctx); err != nil {
		committee.Close()
		return nil, err
	}
	return committee, nil
}

// restart starts whichever nodes are down.
func (w *world) restart() {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	w.check(w.Start(ctx))
}

// startUnseated starts a node that is in no committee yet, and waits until its ports are open, as its operator must
// before the stewards order the change. It fetches nothing until then: that is left for the order to wait for.
func (w *world) startUnseated(node *local.Node) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	w.check(node.Start())
	w.check(node.WaitStarted(ctx))
}

// sub gives a subtest a world of its own on the same committee.
func (w *world) sub(name string, test func(w *world)) {
	w.Run(name, func(t *testing.T) {
		t.Parallel()
		test(&world{T: t, Committee: w.Committee, work: t.TempDir()})
	})
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) path(name string) string { return filepath.Join(w.work, name) }

func (w *world) write(name, text string) {
	w.Helper()
	w.check(os.WriteFile(w.path(name), []byte(text), 0o600))
}

func (w *world) read(name string) string {
	w.Helper()
	text, err := os.ReadFile(w.path(name))
	w.check(err)
	return string(text)
}

// command splits a command line at spaces. CHARTER stands for the charter's
// flag, STEWARD for that and the steward's key, and FIGURES for those of its file of members.
func (w *world) command(line string) *exec.Cmd {
	line = w.withFigures(line)
	line = strings.ReplaceAll(line, "STEWARD", "CHARTER --key "+w.StewardFile())
	line = strings.ReplaceAll(line, "CHARTER", "--charter "+w.CharterFile())
	cmd := exec.CommandContext(w.Context(), cmp.Or(w.cli, testbin.Path(w, "tallyline")), strings.Fields(line)...)
	cmd.Dir = w.work
	return cmd
}

// A reply is the one object that a command printed. Its keys are spelled out
// here, apart from the commands' own types, because scripts rely on them.
type reply struct {
	status int

	Error, Message  string
	Proposal, State string

	Account   string
	Device    int
	Seq       int
	Confirmed int
	Remaining int
	Expires   any
	Receipt   string
	Progress  string
	From      string
	Amount    int

	Balance, Limit, Escrow, Free, Held, Advanced int
	Entries                                      []entry

	Request   string
	QRFiles   []string `json:"qr_files"`
	PublicKey string   `json:"public_key"`
	NoRefill  string   `json:"refill_refused"`
	Waiting   int      `json:"receipts_waiting"`
	Refused   []struct {
		Amount int
		Why    string
	} `json:"receipts_refused"`
	Missing           int `json:"signatures_missing"`
	Accounts, Devices any // a count or a list
	Epoch             int
	Outdated          bool
}

type entry struct {
	Kind, From, To, Ref string
	Amount, Device, Seq int
	Refund              struct{ Device, Seq int }
}

// try runs tallyline with --json, however it ends. It is safe in any goroutine.
func (w *world) try(format string, args ...any) (r reply) {
	w.Helper()
	line := fmt.Sprintf(format, args...)
	out, err := w.command(line + " --json").Output()
	w.heard.Store(fmt.Sprintf("%.200s: %.2000s", line, out))
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		r.status = exit.ExitCode()
	}
	if notJSON := json.Unmarshal(out, &r); notJSON != nil {
		w.Errorf("tallyline %.200s: not one object (%v, %v): %s", line, err, notJSON, out)
	}
	if (r.status != 0) != (r.Error != "") || (r.Error != "") != (r.Message != "") {
		w.Errorf("tallyline %.200s: exit status %d with %s", line, r.status, out)
	}
	return r
}

// do runs a command that must succeed.
func (w *world) do(format string, args ...any) reply {
	w.Helper()
	r := w.try(format, args...)
	if r.status != 0 {
		w.Fatalf("tallyline %.200s: %s: %s", fmt.Sprintf(format, args...), r.Error, r.Message)
	}
	return r
}

// refused runs a command that must fail with code.
func (w *world) refused(code, format string, args ...any) reply {
	w.Helper()
	status := 1
	if code == "usage" {
		status = 2
	}
	r := w.try(format, args...)
	if r.Error != code || r.status != status {
		w.Errorf("tallyline %.200s: got status %d, %q (%s); want %d, %q", fmt.Sprintf(format, args...), r.status, r.Error, r.Message, status, code)
	}
	return r
}

// text runs a command as a person would, and returns what it printed.
func (w *world) text(format string, args ...any) string {
	w.Helper()
	out, err := w.command(fmt.Sprintf(format, args...)).CombinedOutput()
	w.heard.Store(fmt.Sprintf("%.200s: %.2000s", fmt.Sprintf(format, args...), out))
	if err != nil {
		w.Fatalf("tallyline %.200s: %v: %s", fmt.Sprintf(format, args...), err, out)
	}
	return string(out)
}

// member opens an account with the recovery key NAME.key, and returns its
// number. Each device is added, and then each is synced.
func (w *world) member(name, limit string, devices ...string) string {
	w.Helper()
	account := w.do("account open STEWARD --name %s --limit %s --recovery %[1]s.key", name, limit).Account
	for _, dir := range devices {
		w.do("device add CHARTER --recovery %s.key --device %s", name, dir)
	}
	for _, dir := range devices {
		w.do("sync --device %s", dir)
	}
	return account
}

// balance reads an account with its recovery key, and checks the invariant.
func (w *world) balance(name string) reply {
	w.Helper()
	b := w.do("balance CHARTER --recovery %s.key", name)
	if b.Free != b.Balance+b.Limit-b.Escrow || b.Free < 0 {
		w.Errorf("%s: free is %d, with balance %d, limit %d and escrow %d", name, b.Free, b.Balance, b.Limit, b.Escrow)
	}
	return b
}

func (w *world) eventually(what string, done func() bool) {
	w.Helper()
	defer timing.Wait(w, what, patience)()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatalf("waited %v for %s; the last command was %v", patience, what, w.heard.Load())
		}
	}
}

// clone copies a device's folder, as a backup or a cheat would.
func (w *world) clone(from, to string) {
	w.Helper()
	w.check(os.CopyFS(w.path(to), os.DirFS(w.path(from))))
}

// image copies a device so that it cannot tell, as an image of its whole disk would.
func (w *world) image(from, to string) {
	w.Helper()
	w.clone(from, to)
	w.check(os.Remove(w.path(to + "/stamp")))
	w.check(os.Link(w.path(from+"/stamp"), w.path(to+"/stamp")))
}

func (w *world) equal(what string, got, want any) {
	w.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		w.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (w *world) says(text string, phrases ...string) {
	w.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			w.Errorf("%q is missing from:\n%s", phrase, text)
		}
	}
}
