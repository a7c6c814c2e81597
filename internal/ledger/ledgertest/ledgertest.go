// Package ledgertest runs the real ledger inside a test, with the keys of a
// whole committee and a clock that the test moves, for those who test what
// talks to it.
package ledgertest

import (
	"cmp"
	"crypto/ed25519"
	"log"
	"sync"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// Lifetime is the charter's grant lifetime, and its claim window.
const Lifetime = protocol.DefaultGrantLifetime

// Options found a Committee. The zero value is the one that New uses.
type Options struct {
	Nodes   int           // 0 means seven
	Rules   int           // 0 means the newest
	Founded protocol.Time // 0 means fixture.Founded
	// Now, if set, dates each block, and should start at Founded. Without
	// it, each block takes a millisecond and Pass moves the clock.
	Now func() time.Time
	// Unchecked takes commands' signatures on trust, for speed.
	// It is off so that tests meet the real checks. Set it for long replays of honest devices.
	Unchecked bool
}

// A Committee orders each command in a block of its own. It is safe for concurrent use.
type Committee struct {
	Founding *protocol.Roster // the charter's, with no handover
	Stewards []ed25519.PrivateKey

	fail      func(...any)
	coop      *fixture.Coop
	unchecked bool
	clock     func() time.Time

	mu       sync.Mutex
	roster   *protocol.Roster
	secrets  protocol.Secrets
	verifier protocol.Verifier
	keys     []ed25519.PrivateKey // of the present committee
	ledger   *ledger.Ledger
	now      time.Time
	latest   protocol.Certificate // with no votes until someone asks for it
	history  history
	company  []*protocol.Verified
}

// NewKey draws a key at random.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand does not fail
	return key
}

// New founds a ledger with seven nodes. What must succeed and does not ends the test.
func New(t testing.TB) *Committee {
	c := Found(Options{})
	c.fail = t.Fatal
	return c
}

// Found founds a ledger. What must succeed and does not panics.
func Found(o Options) *Committee {
	coop := fixture.NewAt(cmp.Or(o.Founded, fixture.Founded), cmp.Or(o.Rules, protocol.NewestRules), "Test", cmp.Or(o.Nodes, 7))
	c := &Committee{
		Founding: coop.Roster, Stewards: coop.Stewards, fail: log.Panic, coop: coop, unchecked: o.Unchecked, secrets: protocol.SecretsOf(fixture.Seal), clock: o.Now,
		ledger: ledger.New(coop.Charter), now: coop.Charter.Founded.Std(), history: newHistory(),
	}
	c.follow(coop.Roster)
	c.apply()
	return c
}

func (c *Committee) must(err error) {
	if err != nil {
		c.fail(err)
	}
}

func (c *Committee) follow(roster *protocol.Roster) {
	before := c.keys
	c.roster, c.keys = roster, nil
	if c.verifier = fixture.Must(roster.Verifiers(c.secrets)(roster.Epoch())); c.unchecked {
		c.verifier = c.verifier.ForArchive()
	}
	for i, node := range roster.Committee().Nodes {
		key := fixture.NodeKey(roster.Epoch(), i)
		if i < len(before) && protocol.PublicKeyOf(before[i]) == node.Key {
			key = before[i]
		}
		c.keys = append(c.keys, key)
	}
}

// Now returns the committee's time.
func (c *Committee) Now() time.Time {
	if c.clock != nil {
		return c.clock()
	}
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

// Heartbeat makes one empty block.
func (c *Committee) Heartbeat() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.apply()
}

// Roster returns the roster with every handover.
func (c *Committee) Roster() *protocol.Roster {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roster
}

// Height is the newest block's.
func (c *Committee) Height() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ledger.Height()
}

// Rush reports whether there is one.
func (c *Committee) Rush() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ledger.Rush()
}

// Latest returns the newest certificate.
func (c *Committee) Latest() protocol.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.certify()
}

func (c *Committee) certify() protocol.Certificate {
	t := &c.latest
	for i := len(t.Votes); i < c.roster.CommitteeOf(t.Outcome.Epoch).Quorum(); i++ {
		t.Votes = append(t.Votes, protocol.Vote{Node: i, Signature: t.Outcome.Sign(c.roster.EpochID(t.Outcome.Epoch), c.keys[i])})
	}
	return *t
}

// Key returns the private key of a node of the present committee, or nil for any other.
func (c *Committee) Key(node protocol.Node) ed25519.PrivateKey {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.roster.Committee().Index(node.Key); i >= 0 {
		return c.keys[i]
	}
	return nil
}

func (c *Committee) apply(commands ...*protocol.Verified) *ledger.Applied {
	if c.now = c.now.Add(time.Millisecond); c.clock != nil {
		c.now = c.clock()
	}
	applied := c.ledger.Apply(c.ledger.Height()+1, protocol.TimeOf(c.now), commands)
	c.history.add(applied)
	c.latest = protocol.Certificate{Outcome: applied.Outcome}
	if applied.Committee != nil {
		roster, err := c.roster.Follow(*applied.Handover(c.certify()))
		c.must(err)
		c.follow(roster)
	}
	return applied
}

// Submit admits, applies and confirms a command, as a node would that accuses nobody. So it cuts a sync at the tip.
func (c *Committee) Submit(command []byte) (*protocol.Confirmation, error) {
	return c.submit(command, false)
}

// Accompany puts a command in the block of the next that is submitted.
func (c *Committee) Accompany(command []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.company = append(c.company, fixture.Must(c.verifier.Verify(command)))
}

// HandIn takes a hand-in that came with a query. It relays one that would simply confirm.
func (c *Committee) HandIn(command []byte) { _, _ = c.submit(command, true) }

func (c *Committee) submit(command []byte, withQuery bool) (*protocol.Confirmation, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	v, err := c.verifier.Verify(command)
	if err != nil {
		return nil, err
	}
	if err := c.ledger.Admit(v); err != nil {
		return nil, err
	}
	if (v.Sync != nil || withQuery && v.HandIn != nil && c.ledger.Confirms(v)) && c.ledger.EffectOf(v) == ledger.Changes {
		tip, head := c.ledger.EndOf(v.Device)
		v = cmp.Or(c.verifier.After(v, tip, head), v)
	}
	block := append([]*protocol.Verified{v}, c.company...)
	c.company = nil
	return c.apply(block...).Confirmation(0, c.certify()), nil
}

// Replay makes one block of some commands that a ledger has applied before.
func (c *Committee) Replay(commands ...[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var verified []*protocol.Verified
	for _, command := range commands {
		verified = append(verified, fixture.Must(c.verifier.ForArchive().Verify(command)))
	}
	c.apply(verified...)
}

// Recall confirms a recall, as a node may at any time. It must have an answer.
func (c *Committee) Recall(r *protocol.Recall) *protocol.Confirmation {
	c.mu.Lock()
	defer c.mu.Unlock()
	applied := c.apply(fixture.Must(c.verifier.Verify(protocol.Command{Recall: r}.Encode(c.roster.Ledger))))
	return applied.Confirmation(0, c.certify())
}

// Accuse does what an honest node does after Submit: it has a device barred if
// the command forks from its log below the tip.
func (c *Committee) Accuse(command []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	archive := c.verifier.ForArchive()
	suspect, err := archive.Verify(command)
	if err != nil || suspect.Segment == nil || !c.ledger.Outran(suspect.Segment) {
		return
	}
	brought := c.history.run(c.ledger.Height(), protocol.SpendID{Device: suspect.Device, Seq: suspect.Segment.Last()})
	accusation := protocol.Command{Accusation: &protocol.Accusation{A: brought.command, B: command}}
	if proof, err := archive.Verify(accusation.Encode(c.roster.Ledger)); err == nil {
		c.apply(proof)
	}
}

// Confirm is Submit for a command that must be admitted.
func (c *Committee) Confirm(command []byte) *protocol.Confirmation {
	f, err := c.Submit(command)
	c.must(err)
	return f
}

// Order has the stewards give an order that must succeed.
func (c *Committee) Order(action protocol.Action) protocol.Result {
	result := c.Try(action)
	c.must(result.Code.Err())
	return result
}

// Try is Order for one that the ledger may refuse.
func (c *Committee) Try(action protocol.Action) protocol.Result {
	// The fixture's orders have no nonce, so each needs an expiry of its own.
	expires := protocol.TimeOf(c.Now().Add(time.Hour)) + protocol.Time(c.Height())
	c.mu.Lock()
	seen := c.ledger.Point()
	c.mu.Unlock()
	return c.Confirm(c.coop.OrderAfter(seen, action, expires)).Result
}

// Open opens an account with a device for each key, and returns the first device.
func (c *Committee) Open(limit protocol.Amount, keys ...ed25519.PrivateKey) (protocol.AccountID, protocol.DeviceID) {
	opening := protocol.Opening{Name: "Member", Limit: limit, Recovery: protocol.PublicKeyOf(NewKey())}
	if len(keys) > 0 { // so that the same call opens the same account in another history
		opening.Recovery = fixture.Public("recovery for " + protocol.PublicKeyOf(keys[0]).String())
	}
	for _, key := range keys {
		opening.Devices = append(opening.Devices, protocol.Enrolment{Key: protocol.PublicKeyOf(key)})
	}
	result := c.Order(protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}})
	return result.Account, result.Device
}

// HandOver replaces every node, and the secret that opens receipts.
func (c *Committee) HandOver() { c.Amend(func(*protocol.Bylaws) {}) }

// Amend is HandOver, with a change to the other bylaws as well.
func (c *Committee) Amend(change func(*protocol.Bylaws)) {
	present := c.Roster().Committee()
	next := present.Next()
	secret := protocol.SealSecret(protocol.HashOf(present.SealKey[:]))
	next.Nodes, next.SealKey = fixture.Committee(next.Epoch, len(c.Founding.Charter.Nodes)).Nodes, secret.Public()
	change(&next.Bylaws)
	c.mu.Lock()
	c.secrets[secret.Public()] = secret
	c.mu.Unlock()
	c.Order(protocol.Action{Kind: protocol.ChangeCommittee, Committee: next})
	c.Pass(0)
}

// Account returns an account as it is now.
func (c *Committee) Account(id protocol.AccountID) *protocol.AccountView {
	view, err := c.View(&protocol.Query{Kind: protocol.QueryAccount, Height: c.Height(), Account: id, Key: c.Founding.Charter.Stewards[0].Key})
	c.must(err)
	return view.Account
}
