package node_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/app/local"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/dial"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/api"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/internal/testkit/timing"
	"ferrowmere.coop/tallyline/lab/check"
	"ferrowmere.coop/tallyline/lab/record"
	"ferrowmere.coop/tallyline/protocol"
)

const creditLimit = 1_000_000_00

// machine lets one committee run for every eight cores.
var machine = make(chan struct{}, max(runtime.GOMAXPROCS(0)/8, 1))

// A committee is real node processes, and the devices that trade through them.
type committee struct {
	*local.Committee
	t         *testing.T
	ctx       context.Context
	watchdog  watchdog
	transport *dial.Transport
	client    *client.Client
	recorder  *record.Recorder
	members   []*member
	syncs     atomic.Int64
	stopTrade func()
}

type member struct {
	device.Identity
	device *device.Device
	trace  *record.Device
	client *client.Client
}

// startCommittee starts nodes, each with the quirk at its index, if any.
func startCommittee(t *testing.T, nodes int, quirks map[int]string) *committee {
	t.Helper()
	return startCommitteeOf(t, local.Spec{Nodes: nodes}, quirks)
}

func startCommitteeOf(t *testing.T, spec local.Spec, quirks map[int]string) *committee {
	t.Helper()
	t.Parallel()
	timing.TakeTurn(t, machine)
	return launch(t, spec, quirks)
}

// launch starts a committee in a test that already has its turn on the machine.
func launch(t *testing.T, spec local.Spec, quirks map[int]string) *committee {
	t.Helper()
	spec.Dir, spec.Binary = t.TempDir(), os.Args[0]
	folders, err := local.Create(spec)
	require.NoError(t, err)
	c := &committee{Committee: folders, t: t, transport: dial.New(dial.Options{}), stopTrade: func() {}}
	c.client = client.New(c.Roster, c.transport, client.Options{})
	c.recorder = record.New(record.Terms{GrantLifetime: c.Roster.Charter.GrantLifetime.Std()})
	stopWatching := c.watch()
	t.Cleanup(func() {
		stopWatching()
		c.stopTrade()
		c.Close()
		c.transport.Close()
		c.reviewLogs()
	})
	for i, quirk := range quirks {
		c.Nodes[i].Env = []string{quirkVariable + "=" + quirk}
	}
	require.NoError(t, c.Start(c.ctx))
	c.step("the nodes had started")
	return c
}

func (c *committee) log(i int) string {
	text, _ := os.ReadFile(c.Nodes[i].LogFile())
	return string(text)
}

func (c *committee) reviewLogs() {
	for i := range c.Nodes {
		if log := c.log(i); strings.Contains(log, "DATA RACE") || strings.Contains(log, "panic:") || c.Nodes[i].Panicked() != "" {
			c.t.Errorf("node %d has a bug", i)
		}
	}
	for i := range c.Nodes {
		if log := c.log(i); c.t.Failed() {
			c.t.Logf("node %d:\n%s", i, log[max(len(log)-4000, 0):])
		}
	}
}

// enrol opens an account with one device.
func (c *committee) enrol() *member {
	c.t.Helper()
	name := fmt.Sprint("member ", len(c.members))
	key := fixture.Key(name)
	opened, err := c.client.Order(c.ctx, protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{{
		Name: name, Limit: creditLimit, Recovery: fixture.Public(name + "'s paper"),
		Devices: []protocol.Enrolment{{Key: protocol.PublicKeyOf(key)}},
	}}}, c.Steward)
	require.NoError(c.t, err)
	m := &member{Identity: device.Identity{Key: key, Account: opened.Account, Device: opened.Device}}
	m.device, err = device.Create(new(device.Memory), device.Config{Roster: c.Roster, Light: true}, m.Identity)
	require.NoError(c.t, err)
	c.recorder.Account(uint64(m.Account), creditLimit)
	m.trace = c.recorder.Device(uint64(m.Device), uint64(m.Account))
	m.client = client.New(c.Roster, m.trace.Tap(c.Roster, c.transport), client.Options{})
	c.members = append(c.members, m)
	c.step("enrolling " + name)
	return m
}

func (m *member) sync(ctx context.Context) error {
	m.trace.Syncing()
	synced, err := m.client.Sync(ctx, m.device, 0)
	if err == nil {
		m.trace.Done(synced.Confirmed)
	}
	return err
}

func (m *member) pay(to *member, amount protocol.Amount) error {
	return m.trace.Spend(uint64(to.Account), int64(amount), false, func() (uint64, error) {
		paid, err := m.device.Spend(device.Bill{To: to.Account, Amount: amount})
		return paid.Seq, err
	})
}

// trade has devices pay each other and sync, over and over, until the test is judged.
func (c *committee) trade() {
	for range 8 {
		c.enrol()
	}
	var stopped atomic.Bool
	var group sync.WaitGroup
	traders := c.members[len(c.members)-8:]
	for i, m := range traders {
		group.Go(func() {
			for !stopped.Load() && m.sync(c.ctx) == nil {
				c.syncs.Add(1)
				for range rand.N(20) {
					_ = m.pay(traders[(i+1)%len(traders)], 1+rand.N(protocol.Amount(100))) // the checker judges refusals
				}
				time.Sleep(rand.N(30 * time.Millisecond))
			}
		})
	}
	c.stopTrade = func() {
		stopped.Store(true)
		group.Wait()
	}
	c.awaitSyncs(50)
}

func (c *committee) admin(i int, path string) []byte {
	response, err := http.Get(c.Nodes[i].AdminURL() + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func (c *committee) health(i int) (health api.Health) {
	_ = json.Unmarshal(c.admin(i, "/healthz"), &health) // a node that is down has none
	return health
}

func (c *committee) metric(i int, name string) (value int) {
	if _, rest, found := strings.Cut(string(c.admin(i, "/metrics")), "\n"+name+" "); found {
		fmt.Sscan(rest, &value)
	}
	return value
}

// revive starts a node, and waits until it votes and answers.
func (c *committee) revive(i int) {
	c.t.Helper()
	require.NoError(c.t, c.Nodes[i].Start())
	c.awaitReady(i)
}

func (c *committee) awaitReady(i int) {
	c.t.Helper()
	c.step(fmt.Sprintf("it began to wait for node %d to be ready", i))
	require.NoError(c.t, c.Nodes[i].WaitReady(c.ctx))
	c.step(fmt.Sprintf("node %d was ready", i))
}

// dependOn kills other nodes, so that syncs can go on only if all the rest vote.
func (c *committee) dependOn(killed ...int) {
	c.t.Helper()
	for _, i := range killed {
		c.Nodes[i].Kill()
	}
	c.awaitSyncs(50)
}

// judge has every device sync once more, and then has the checker hold all that
// they saw against the word of each running node of the newest committee.
func (c *committee) judge() {
	c.t.Helper()
	c.step("the last syncs began")
	c.stopTrade()
	for _, m := range c.members {
		require.NoError(c.t, m.sync(c.ctx))
	}
	_, err := c.client.Recent(c.ctx)
	require.NoError(c.t, err)
	roster := c.client.Roster()
	judged := check.Committee{Roster: roster, Transport: c.transport, Steward: c.Steward}
	for _, n := range c.Nodes {
		if place := roster.Committee().Index(n.PublicKey()); place >= 0 && n.PID() != 0 {
			judged.Honest = append(judged.Honest, roster.Committee().Nodes[place])
		}
	}
	c.step("the check began")
	report, err := judged.Check(c.ctx, c.recorder.Record())
	require.NoError(c.t, err)
	c.step("the check")
	for _, breach := range report.Broken {
		c.t.Error(breach)
	}
}

// submit hands a command to one node, with no retry.
func (c *committee) submit(i int, command []byte) (*protocol.Confirmation, error) {
	reply, err := c.transport.Submit(c.ctx, c.Roster.Charter.Nodes[i], command, 0)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeConfirmation(reply.Confirmation)
}

// signSync signs a sync of whatever entries it is given, as the start of a log.
func (c *committee) signSync(key ed25519.PrivateKey, id protocol.DeviceID, request uint64, entries ...protocol.Entry) []byte {
	segment := protocol.NewSegment(id, 1, protocol.Hash{}, entries)
	return protocol.SignSync(c.Roster.Ledger, key, segment, segment.HeadAt(segment.Last()), protocol.Request{Number: request, Demand: protocol.Demand{Need: 1}})
}
