package device

import (
	"crypto/ed25519"
	"testing"
	"time"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	day      = 24 * time.Hour
	lifetime = ledgertest.Lifetime
)

// A phone is a device under test, with a clock that runs with the committee's
// but can be set. Its helpers fail the test on any error that they do not expect.
type phone struct {
	*Device
	t         testing.TB
	committee *ledgertest.Committee
	memory    *Memory
	offset    time.Duration
	boot      uint64 // unless it is 0, the phone has an uptime
	recent    int
	window    int
}

// newAccount opens an account, and returns its devices, which have not synced.
// One that is alone asks to carry everything.
func newAccount(t testing.TB, c *ledgertest.Committee, limit protocol.Amount, devices int) (phones []*phone) {
	keys := make([]ed25519.PrivateKey, devices)
	for i := range keys {
		keys[i] = ledgertest.NewKey()
	}
	account, first := c.Open(limit, keys...)
	for i, key := range keys {
		p := &phone{t: t, committee: c, memory: new(Memory)}
		p.Device = fixture.Must(Create(p.memory, p.config(), Identity{key, account, first + protocol.DeviceID(i)}))
		if devices == 1 {
			fixture.WantCode(t, p.SetWant(protocol.MaxAmount), protocol.OK)
		}
		phones = append(phones, p)
	}
	return phones
}

// newPair returns a payer with a grant of 1000, and the device of a shop.
func newPair(t testing.TB) (c *ledgertest.Committee, payer, shop *phone) {
	c = ledgertest.New(t)
	payer, shop = newAccount(t, c, 1000, 1)[0], newAccount(t, c, 0, 1)[0]
	payer.sync()
	shop.sync()
	return c, payer, shop
}

func (p *phone) config() Config {
	return Config{
		Roster: p.committee.Founding, Recent: p.recent, Window: p.window, Light: true,
		Uptime: func() Uptime {
			return Uptime{p.boot, protocol.Period(min(p.boot, 1)) * protocol.Period(p.committee.Now().UnixMilli())}
		},
		Now: func() time.Time { return p.committee.Now().Add(p.offset) },
	}
}

// restart forgets all that the device has not written.
func (p *phone) restart() {
	p.memory = p.memory.Clone()
	p.Device = fixture.Must(Open(p.memory, p.config()))
}

func (p *phone) backup() *phone {
	twin := *p
	twin.restart()
	return &twin
}

// ask has a request confirmed, and does not yet show the device the answer.
func (p *phone) ask() *protocol.Confirmation {
	return p.committee.Confirm(fixture.Must(p.Ask(0)).Command)
}

func (p *phone) sync() Status { return fixture.Must(p.Adopt(p.ask())) }

// syncLater lets the log drop what was confirmed before.
func (p *phone) syncLater() {
	p.committee.Pass(ripeAfter)
	p.sync()
}

func (p *phone) pay(to *phone, amount protocol.Amount) Paid {
	return fixture.Must(p.Pay(Bill{To: to.Account, Amount: amount}))
}

// giveBack has the phone keep only so much of its grant, and returns what it gave back.
func (p *phone) giveBack(keep protocol.Amount) protocol.Amount {
	before := fixture.Must(p.Status())
	fixture.WantCode(p.t, p.Obey(Bound{Stamp: protocol.Stamp{Epoch: p.Epoch, Height: p.Newest}, Tip: before.Saved, Most: keep, Through: p.Grant.Request}), protocol.OK)
	fixture.Must(p.Report())
	return before.Remaining - fixture.Must(p.Status()).Remaining
}

func (p *phone) expectRemaining(want protocol.Amount) {
	p.t.Helper()
	if got := fixture.Must(p.Status()).Remaining; got != want {
		p.t.Fatalf("%d remains; want %d", got, want)
	}
}

func (p *phone) expectRefusal(amount protocol.Amount, want protocol.Code) {
	p.t.Helper()
	_, err := p.Pay(Bill{To: 1, Amount: amount})
	fixture.WantCode(p.t, err, want)
}

func (p *phone) expectReceive(receipt string, want protocol.Code) {
	p.t.Helper()
	r, err := p.Receive(receipt)
	if fixture.WantCode(p.t, err, want); r.Progress != Saved {
		p.t.Fatalf("kept it as %v: %s", r.Progress, r.Why)
	}
}

func (p *phone) expectPending(receipt string, why protocol.Code) {
	p.t.Helper()
	r, err := p.Receive(receipt)
	fixture.WantCode(p.t, err, protocol.OK)
	fixture.WantCode(p.t, r.Doubt(), why)
}

func (p *phone) expectBalance(want protocol.Amount) {
	p.t.Helper()
	if got := p.committee.Account(p.Account).Balance; got != want {
		p.t.Fatalf("the balance is %d; want %d", got, want)
	}
}
