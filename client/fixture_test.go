package client_test

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/sales"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// A manner is how one node behaves. The zero manner is honest.
type manner struct {
	delay   time.Duration
	err     error                        // what it says to everything
	confirm func(*protocol.Confirmation) // alters what it confirms
	view    func(*protocol.View)         // alters what it then signs
	status  *protocol.Certificate        // what it shows as its newest
	idle    bool                         // it passes over the hand-ins that come with a query
	crowded bool                         // it says that refills are waiting
	room    *Room                        // what it says of its room
	alone   bool                         // it gets no honest node's signature on an update
}

var (
	dead   = manner{err: errors.New("connection refused")}
	full   = manner{room: &Room{ComeBack: time.Hour}}
	roomy  = manner{room: &Room{Take: protocol.MaxHandIns}}
	silent = manner{delay: 1000 * time.Hour}
)

func refusing(code protocol.Code) manner {
	return manner{err: &protocol.Error{Code: code, Message: "so I say"}}
}

// A network is a Transport to nodes that share one real ledger.
type network struct {
	*ledgertest.Committee
	t         *testing.T
	simulated bool

	mu      sync.Mutex
	manners map[int]manner // by place in the committee
	rng     *rand.Rand
	calls   int
	submits int
}

func newNetwork(t *testing.T) *network {
	return &network{Committee: ledgertest.New(t), t: t, manners: map[int]manner{}, rng: newRandom()}
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func (n *network) set(m manner, nodes ...int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, i := range nodes {
		n.manners[i] = m
	}
}

// count returns the calls and submits since it was last called.
func (n *network) count() (calls, submits int) {
	if n.simulated {
		synctest.Wait() // for calls that were begun, and abandoned before they got here
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	calls, submits, n.calls, n.submits = n.calls, n.submits, 0, 0
	return calls, submits
}

// client returns a fresh client, as a device that has just found signal has.
func (n *network) client() *Client {
	return New(n.Founding, n, Options{Random: n.random, Patience: n.patience()})
}

// patience keeps a client on the real clock from taking a busy machine for a slow node, and sending copies that a test would count.
func (n *network) patience() time.Duration {
	if n.simulated {
		return DefaultPatience
	}
	return time.Hour
}

func (n *network) random(below int64) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.rng.Int64N(below)
}

func (n *network) reach(ctx context.Context, node protocol.Node, submits int) clienttest.Nodes {
	n.mu.Lock()
	m := n.manners[n.Roster().Committee().Index(node.Key)]
	n.calls, n.submits = n.calls+1, n.submits+submits
	n.mu.Unlock()
	// Not time.After: under synctest, timer channels that are due in several
	// goroutines at once can crash the race detector itself (Go issue 78156
	// has the same symptom).
	delay, cancel := context.WithTimeout(ctx, m.delay)
	defer cancel()
	<-delay.Done()
	fault := clienttest.Fault{Down: cmp.Or(ctx.Err(), m.err), Lenient: true, Confirm: m.confirm, Answer: m.view, Show: m.status}
	fault.Idle, fault.Alone, fault.Crowded, fault.Room = m.idle, m.alone, m.crowded, m.room
	accomplice := func(other protocol.Node) bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return other.Key == node.Key || n.manners[n.Roster().Committee().Index(other.Key)].view != nil
	}
	return clienttest.Nodes{Committee: n.Committee, Fault: fault, Faulty: accomplice}
}

func (n *network) Connect(ctx context.Context, node protocol.Node) (time.Duration, error) {
	return clienttest.Nodes{}.Connect(ctx, node)
}

func (n *network) Submit(ctx context.Context, node protocol.Node, command []byte, epoch uint32) (Reply, error) {
	return n.reach(ctx, node, 1).Submit(ctx, node, command, epoch)
}

func (n *network) Read(ctx context.Context, node protocol.Node, query []byte) ([]byte, error) {
	return n.reach(ctx, node, 0).Read(ctx, node, query)
}

func (n *network) Status(ctx context.Context, node protocol.Node, epoch uint32) (Status, error) {
	return n.reach(ctx, node, 0).Status(ctx, node, epoch)
}

func (n *network) Wait(ctx context.Context, node protocol.Node, wait Wait) (Advice, error) {
	for ends := time.Now().Add(min(wait.For, LongestCall)); ; { // a second at a time, since the node's manner may change
		wait.For = min(time.Until(ends), time.Second)
		if advice, err := n.reach(ctx, node, 0).Wait(ctx, node, wait); err != nil || advice.Word != NotYet || !time.Now().Before(ends) {
			return advice, err
		}
	}
}

// A member is a device under test, with its storage.
type member struct {
	*device.Device
	memory *device.Memory
	n      *network
}

func (n *network) config() device.Config {
	return device.Config{Roster: n.Founding, Now: n.Now, Light: true}
}

func (n *network) newDevice(id device.Identity) member {
	m := member{memory: new(device.Memory), n: n}
	m.Device = fixture.Must(device.Create(m.memory, n.config(), id))
	fixture.WantCode(n.t, m.SetWant(protocol.MaxAmount), protocol.OK)
	return m
}

// newMember opens an account with one device, and syncs it.
func (n *network) newMember(limit protocol.Amount) member {
	key := ledgertest.NewKey()
	account, id := n.Open(limit, key)
	m := n.newDevice(device.Identity{Key: key, Account: account, Device: id})
	m.sync()
	n.count()
	return m
}

// rush has payers sync in such numbers that the ledger calls it a rush.
func (n *network) rush() {
	var payers [10]member
	for i := range payers {
		payers[i] = n.newMember(1000)
	}
	n.Pass(2 * time.Second)
	for _, payer := range payers {
		for range 500 {
			fixture.Must(payer.Spend(device.Bill{To: payer.account(), Amount: 1}))
		}
		payer.sync()
	}
	n.count()
}

// crowd has so many new syncs confirmed in the block of the next command.
func (n *network) crowd(syncs int) {
	m := n.newMember(1000)
	for range syncs {
		n.Accompany(fixture.Must(m.Ask(0)).Command)
	}
}

func (m member) account() protocol.AccountID { return m.Identity().Account }

func (m member) backup() member {
	m.memory = m.memory.Clone()
	m.Device = fixture.Must(device.Open(m.memory, m.n.config()))
	return m
}

func (m member) sync() Synced { return fixture.Must(m.n.client().Sync(m.n.soon(), m.Device, 0)) }

func (m member) pay(to member, amount protocol.Amount) string {
	return fixture.Must(m.Pay(device.Bill{To: to.account(), Amount: amount})).Receipt
}

func (m member) settle(now bool) Settled {
	return fixture.Must(m.n.client().Exchange(m.n.soon(), m.Device, Plan{Why: map[bool]Reason{true: Urgent}[now], ReceiptsOnly: true})).Settled
}

// namesIn returns the names that the device has kept of the accounts in some lines.
func (m member) namesIn(lines []protocol.Line) protocol.Names {
	return fixture.Must(device.FromTable(m.Device, func(t *sales.Table) protocol.Names {
		names := protocol.Names{}
		for _, l := range lines {
			for _, account := range []protocol.AccountID{l.From, l.To} {
				if name := t.NameOf(account); name != "" {
					names[account] = name
				}
			}
		}
		return names
	}))
}

func (m member) expectBalance(want protocol.Amount) {
	m.n.t.Helper()
	if got := m.n.Account(m.account()).Balance; got != want {
		m.n.t.Fatalf("the balance is %d; want %d", got, want)
	}
}

// soon is a context that ends in a minute.
func (n *network) soon() context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	n.t.Cleanup(cancel)
	return ctx
}
