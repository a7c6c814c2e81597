// Package ledgertest runs the real ledger inside a test, with the keys of a
// whole committee and a clock that the test moves, for those who test what
// talks to it.
package ledgertest

import (
	"crypto/ed25519"
	"sync"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/fixture"
	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/protocol"
)

// Lifetime is the charter's grant lifetime, and its claim window.
const Lifetime = protocol.DefaultGrantLifetime

// A Committee orders each command in a block of its own. It is safe for concurrent use.
type Committee struct {
	Founding *protocol.Roster // the charter's, with no handover
	Stewards []ed25519.PrivateKey

	t    testing.TB
	coop *fixture.Coop

	mu       sync.Mutex
	roster   *protocol.Roster
	ledger   *ledger.Ledger
	now      time.Time
	latest   protocol.Certificate
	postings []protocol.Posting
}

// NewKey draws a key at random.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand does not fail
	return key
}

const nodes = 7

// New founds a ledger with seven nodes.
func New(t testing.TB) *Committee {
	coop := fixture.New("Test", nodes)
	c := &Committee{
		Founding: coop.Roster, Stewards: coop.Stewards, t: t, coop: coop,
		roster: coop.Roster, ledger: ledger.New(coop.Charter), now: fixture.Founded.Std(),
	}
	c.apply()
	return c
}

func (c *Committee) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Now returns the committee's time.
func (c *Committee) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.now
}

// Pass lets time go by, with a heartbeat block at either end.
func (c *Committee) Pass(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.apply()
	c.now = c.now.Add(d)
	c.apply()
}

// Roster returns the roster with every handover.
func (c *Committee) Roster() *protocol.Roster {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roster
}

// Latest returns the newest certificate.
func (c *Committee) Latest() protocol.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest
}

// Key returns the private key of a node of the present committee.
func (c *Committee) Key(node protocol.Node) ed25519.PrivateKey {
	committee := c.Roster().Committee()
	return fixture.NodeKey(committee.Epoch, committee.Index(node.Key))
}

func (c *Committee) apply(commands ...*protocol.Verified) *ledger.Applied {
	c.now = c.now.Add(time.Millisecond)
	applied := c.ledger.Apply(c.ledger.Height()+1, protocol.TimeOf(c.now), commands)
	c.postings = append(c.postings, applied.Postings...)
	c.latest = c.coop.Certify(applied.Outcome, c.roster.Committee().Quorum())
	if applied.Committee != nil {
		var err error
		c.roster, err = c.roster.Follow(*applied.Handover(c.latest))
		c.must(err)
	}
	return applied
}

// Submit admits, applies and confirms a command, as a node would.
func (c *Committee) Submit(command []byte) (*protocol.Confirmation, error) {
	v, err := c.coop.Verifier.Verify(command)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.ledger.Admit(v); err != nil {
		return nil, err
	}
	applied := c.apply(v)
	return applied.Confirmation(0, c.latest), nil
}

// Confirm is Submit for a command that must be admitted.
func (c *Committee) Confirm(command []byte) *protocol.Confirmation {
	c.t.Helper()
	f, err := c.Submit(command)
	c.must(err)
	return f
}

// Order has the stewards give an order that must succeed.
func (c *Committee) Order(action protocol.Action) protocol.Result {
	c.t.Helper()
	// The fixture's orders have no nonce, so each needs an expiry of its own.
	result := c.Confirm(c.coop.Order(action, protocol.TimeOf(c.Now().Add(time.Hour)))).Result
	c.must(result.Code.Err())
	return result
}

// Open opens an account with a device for each key, and returns the first device.
func (c *Committee) Open(limit protocol.Amount, keys ...ed25519.PrivateKey) (protocol.AccountID, protocol.DeviceID) {
	c.t.Helper()
	opening := protocol.Opening{Name: "Member", Limit: limit, Recovery: protocol.PublicKeyOf(NewKey())}
	for _, key := range keys {
		opening.Devices = append(opening.Devices, protocol.Enrolment{Key: protocol.PublicKeyOf(key)})
	}
	result := c.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}})
	return result.Account, result.Device
}

// HandOver replaces every node.
func (c *Committee) HandOver() {
	c.t.Helper()
	c.Order(protocol.Action{Kind: protocol.ChangeCommittee, Committee: fixture.Committee(c.Roster().Epoch()+1, nodes)})
	c.Pass(0)
}

// Account returns an account as it is now.
func (c *Committee) Account(id protocol.AccountID) *protocol.AccountView {
	c.t.Helper()
	view, err := c.View(&protocol.Query{Kind: protocol.QueryAccount, Height: c.Latest().Outcome.Height, Account: id, Key: c.Founding.Charter.Stewards[0].Key})
	c.must(err)
	return view.Account
}
