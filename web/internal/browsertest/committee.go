package browsertest

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/testkit/testbin"
	"ferrowmere.coop/tallyline/internal/testkit/timing"
	"ferrowmere.coop/tallyline/protocol"
)

// turns keeps a large machine from running a committee and its browsers for every test at once.
// A test that has a turn must have no parallel subtests: they would queue behind the tests that wait for its turn.
var turns = make(chan struct{}, max(4, runtime.GOMAXPROCS(0)/5))

// A Committee is a running `tallyline-node up`, with its steward.
type Committee struct {
	*local.Committee
	Client *client.Client
	// Link is the one that `up` printed for a newcomer, and Origin is where it serves the apps.
	Link, Origin string

	t     testing.TB
	pids  []int
	flags []string // for its browsers, if they reach it without a Network
}

// Up starts seven nodes for one test, which it skips if there is no browser.
// The package's TestMain must call testbin.Main.
func Up(t testing.TB, flags ...string) *Committee {
	t.Helper()
	return UpAmended(t, nil, flags...)
}

// UpAmended is Up with a charter that amend has changed, unless it is nil.
func UpAmended(t testing.TB, amend func(*protocol.Charter), flags ...string) *Committee {
	t.Helper()
	return up(t, amend, func(*home.Config) {}, flags)
}

func up(t testing.TB, amend func(*protocol.Charter), configure func(*home.Config), flags []string) *Committee {
	t.Helper()
	chromium(t)
	timing.TakeTurn(t, turns)
	timing.AvoidMonthsEnd()
	binary := testbin.Path(t, "tallyline-node")
	dir := filepath.Join(t.TempDir(), "committee")
	if amend != nil {
		founded, err := local.Create(local.Spec{Dir: dir, Amend: amend})
		require.NoError(t, err)
		t.Cleanup(founded.Close)
		for _, node := range founded.Nodes {
			configure(&node.Config)
			require.NoError(t, node.SaveConfig())
		}
	}
	up := exec.Command(binary, append([]string{"up", "--dir", dir, "--port", "0", "--json"}, flags...)...)
	output, err := up.StdoutPipe()
	require.NoError(t, err)
	up.Stderr = t.Output()
	require.NoError(t, up.Start())
	t.Cleanup(func() {
		up.Process.Signal(syscall.SIGTERM)
		up.Wait()
	})
	var ready struct {
		Wallet string
		PIDs   []int
	}
	require.NoError(t, json.NewDecoder(output).Decode(&ready))
	require.NotEmpty(t, ready.Wallet, "`up` serves no wallet")
	c := &Committee{t: t, Link: ready.Wallet, pids: ready.PIDs}
	c.Origin = strings.Join(strings.Split(c.Link, "/")[:3], "/")
	c.Committee, err = local.Open(dir, binary)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, node := range c.Nodes {
			require.Empty(t, node.Panicked())
		}
	})
	transport := dial.New(dial.Options{})
	t.Cleanup(transport.Close)
	c.Client = client.New(c.Roster, transport, client.Options{})
	return c
}

// KillNode ends a node as a crash would, and waits until its port refuses callers.
// The nodes are the children of `up`, so the signals of Nodes do not reach them.
func (c *Committee) KillNode(i int) {
	c.t.Helper()
	gone := func() bool {
		conn, err := net.Dial("tcp", c.Nodes[i].Config.Listen.Admin)
		if err == nil {
			conn.Close()
		}
		return err != nil
	}
	require.False(c.t, gone(), "node %d is not running", i)
	process, err := os.FindProcess(c.pids[i])
	require.NoError(c.t, err)
	require.NoError(c.t, process.Kill())
	require.Eventually(c.t, gone, patience, 10*time.Millisecond, "node %d still runs", i)
}

func (c *Committee) context() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	return ctx
}

// Order has the steward give an order.
func (c *Committee) Order(action protocol.Action) protocol.Result {
	c.t.Helper()
	result, err := c.Client.Order(c.context(), action, c.Steward)
	require.NoError(c.t, err)
	return result
}

// OpenAccount opens an account with no devices.
func (c *Committee) OpenAccount(name string, limit protocol.Amount) protocol.RecoveryKey {
	c.t.Helper()
	key := protocol.NewRecoveryKey(protocol.Reserve)
	opening := protocol.Opening{Name: name, Limit: limit, Recovery: key.Public()}
	key.Account = c.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}).Account
	return key
}

// Invite turns an account's recovery key into an invitation, and returns its link.
func (c *Committee) Invite(key protocol.RecoveryKey) string {
	c.t.Helper()
	c.Order(protocol.Action{Kind: protocol.Invite, Account: key.Account, Key: key.Public()})
	return c.Origin + "/#invited/" + key.Text()
}

// AddDevice enrols a device outside the browser, with a grant of as much as it may carry.
func (c *Committee) AddDevice(account protocol.AccountID, name string, carry protocol.Amount) *device.Device {
	c.t.Helper()
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(c.t, err)
	d, err := device.Create(new(device.Memory), device.Config{Roster: c.Roster, Light: true}, device.Identity{Key: key})
	require.NoError(c.t, err)
	require.NoError(c.t, c.Client.Enrol(c.context(), d, account, client.NewDevice{Name: name}, c.Steward))
	c.Order(protocol.Action{Kind: protocol.CapDevice, Account: account, Device: d.Identity().Device, Amount: carry})
	c.Sync(d)
	return d
}

// Sync syncs a device outside the browser.
func (c *Committee) Sync(d *device.Device) {
	c.t.Helper()
	_, err := c.Client.Sync(c.context(), d, 0)
	require.NoError(c.t, err)
}

// Account reads an account as the steward.
func (c *Committee) Account(account protocol.AccountID) *protocol.AccountView {
	c.t.Helper()
	view, err := c.Client.Reader(c.Steward).Account(c.context(), account)
	require.NoError(c.t, err)
	return view
}

// Statement returns an account's history, on which every node must agree.
func (c *Committee) Statement(account protocol.AccountID) (agreed []protocol.Line) {
	c.t.Helper()
	for node := range c.Nodes {
		var lines []protocol.Line
		for line, err := range c.Client.Reader(c.Steward).From(node).Statement(c.context(), protocol.Query{Account: account}) {
			require.NoError(c.t, err)
			lines = append(lines, line)
		}
		if node > 0 && !slices.Equal(lines, agreed) {
			c.t.Fatalf("node %d has %v, and the others %v", node, lines, agreed)
		}
		agreed = lines
	}
	return agreed
}
