package ledger_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

var coop = fixture.New("Test Exchange", 4)

// A world is a ledger with a clock. It applies real signed commands, and holds
// every block to the rules that do not depend on what was in it.
type world struct {
	testing.TB
	*ledger.Ledger
	now     p.Time
	replica *ledger.Ledger // sees only what the archive keeps
	last    *ledger.Applied
}

// underVersion1 founds the test's worlds under the first rules. The test must not be parallel.
func underVersion1(t *testing.T) { underVersion(t, 1) }

func underVersion(t *testing.T, rules int) {
	newest := coop
	coop = fixture.NewUnder(rules, fmt.Sprint("version ", rules), 4)
	t.Cleanup(func() { coop = newest })
}

// underEachVersion runs a test under the first rules and under the newest. It must not be parallel.
func underEachVersion(t *testing.T, test func(*testing.T)) {
	t.Run("version 1", func(t *testing.T) { underVersion1(t); test(t) })
	t.Run("the newest version", test)
}

// nextCommittee is that of epoch 1, with the founding rules.
func nextCommittee() *p.Committee {
	next := fixture.Committee(1, 4)
	next.Rules = coop.Charter.Rules
	return next
}

func newWorld(t testing.TB) *world {
	return &world{TB: t, Ledger: ledger.New(coop.Charter), replica: ledger.New(coop.Charter), now: fixture.Founded}
}

func verify(t testing.TB, commands [][]byte) (verified []*p.Verified) {
	t.Helper()
	for _, raw := range commands {
		v, err := coop.Verifier.Verify(raw)
		if err != nil {
			t.Fatal(err)
		}
		verified = append(verified, v)
	}
	return verified
}

// apply makes a block of the commands, and returns the first result.
func (w *world) apply(commands ...[]byte) (first p.Result) {
	w.Helper()
	verified := verify(w, commands)
	alone := len(verified) == 1 && verified[0].Order == nil
	foreseen := alone && w.EffectOf(verified[0]) <= ledger.Bars
	w.last = w.Apply(w.Height()+1, w.now, verified)
	if alone && foreseen != (len(w.last.Block.Commands) == 1) {
		w.Fatalf("admission was wrong about whether a command changes the ledger: %+v", w.last.Results[0])
	}
	for i, result := range w.last.Results {
		if w.last.Confirmation(i, p.Certificate{}).Path.Root(result.Leaf()) != w.last.Outcome.Results {
			w.Fatalf("result %d has no path to the root", i)
		}
	}
	previous := w.replica.OutcomeHash()
	again, err := w.replica.Replay(&w.last.Block, verify(w, w.last.Block.Commands))
	if err != nil || again.Outcome != w.last.Outcome || w.last.Block.Outcome(coop.Ledger, previous) != w.last.Outcome {
		w.Fatalf("the archived block gives another outcome (%v)", err)
	}
	if err := w.Check(); err != nil {
		w.Fatal(err)
	}
	if len(commands) > 0 {
		first = w.last.Results[0]
	}
	return first
}

// wait lets time pass, with a heartbeat at each end.
func (w *world) wait(period p.Period) {
	w.now++
	w.apply()
	w.now = w.now.Add(period)
	w.apply()
}

// restart goes on from a checkpoint.
func (w *world) restart() {
	w.Helper()
	var checkpoint bytes.Buffer
	_, err := w.Snapshot().WriteTo(&checkpoint)
	equal(w, err, nil)
	w.Ledger, err = ledger.Restore(coop.Charter, &checkpoint)
	equal(w, err, nil)
}

func (w *world) order(action p.Action, keys ...ed25519.PrivateKey) p.Result {
	w.Helper()
	return w.apply(coop.OrderAfter(w.Point(), action, w.now+1000, keys...))
}

func (w *world) view(id p.AccountID) *p.AccountView {
	w.Helper()
	v, err := w.Account(w.Height(), id)
	if err != nil {
		w.Fatal(err)
	}
	return v
}

type household struct {
	id       p.AccountID
	recovery ed25519.PrivateKey
	phones   []*phone
}

func (w *world) open(limit p.Amount, devices int) *household {
	w.Helper()
	name := fmt.Sprint("member ", w.Height())
	h := &household{recovery: fixture.Key(name)}
	opening := p.Opening{Name: name, Limit: limit, Recovery: fixture.Public(name)}
	for i := range devices {
		key := fixture.Key(fmt.Sprint(name, "'s phone ", i))
		h.phones = append(h.phones, &phone{Log: &fixture.Log{Coop: coop, Key: key}, w: w, demand: usualDemand})
		opening.Devices = append(opening.Devices, p.Enrolment{Key: p.PublicKeyOf(key)})
	}
	result := w.order(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{opening}})
	equal(w, result.Code, p.OK)
	h.id = result.Account
	for i, d := range h.phones {
		d.Device = result.Device + p.DeviceID(i)
	}
	return h
}

var usualDemand = p.Demand{AsMain: 9000, AsOther: 1000}

// A phone keeps a log, and does with it whatever a test says.
type phone struct {
	*fixture.Log
	grant    p.Standing // the last that it was told
	w        *world
	requests uint64
	// Of the grants up to request released, its spends may add up to upTo.
	released uint64
	upTo     p.Amount
	demand   p.Demand
	peak     p.Amount
}

func (d *phone) pay(to *household, amount p.Amount) { d.Add(fixture.Spend(to.id, amount)) }

func (d *phone) spent(last uint64) (sum p.Amount) {
	for _, e := range d.Entries[:last] {
		sum += e.Amount
	}
	return sum
}

// remaining is what an honest device may still use.
func (d *phone) remaining() p.Amount {
	upTo := d.spent(d.grant.Tip) + d.grant.Allowance
	if d.grant.Granted <= d.released {
		upTo = min(upTo, d.upTo)
	}
	return upTo - d.spent(d.Last())
}

func (d *phone) surrender() { d.released, d.upTo = d.requests, d.spent(d.Last()) }

func (d *phone) giveBack(amount p.Amount) {
	d.released, d.upTo = d.grant.Granted, d.spent(d.Last())+d.remaining()-amount
}

// Sync adds the phone's release to a request.
func (d *phone) Sync(first, last uint64, request p.Request) []byte {
	if d.released > 0 && d.grant.Granted <= d.released {
		request.Release = p.Release{Through: d.released, Keep: max(0, d.upTo-d.spent(last))}
	}
	return d.Log.Sync(first, last, request)
}

func (d *phone) request(want p.Amount) []byte {
	d.requests++
	demand := d.demand
	demand.Want = want
	return d.Sync(d.grant.Tip+1, d.Last(), p.Request{Number: d.requests, Demand: demand, Peak: d.peak})
}

func (d *phone) send(raw []byte) p.Code {
	d.w.Helper()
	result := d.w.apply(raw)
	d.grant = *result.Standing
	return result.Code
}

func (d *phone) sync(want p.Amount) p.Code { return d.send(d.request(want)) }

func (d *phone) backup() *phone {
	twin := *d
	twin.Log = d.Backup()
	return &twin
}

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}
