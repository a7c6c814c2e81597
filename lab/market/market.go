// Package market tries what workloads cannot: members pay by receipt, hand in,
// refund, cheat, lose devices, give orders and read their accounts, and all
// that they were told is then held against the honest nodes' history.
//
// Like package check it knows only the public formats, and does its own sums.
package market

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/throttle"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// patience is how long the committee has for what must succeed.
	patience = 120 * time.Second
	// devicesEach is how many devices an account starts with. The first is
	// always honest and never lost.
	devicesEach = 3
)

// Options describe a market.
type Options struct {
	Seed      int64
	Accounts  int // from 2 to protocol.MaxOpenings
	Roster    *protocol.Roster
	Transport client.Transport
	Steward   ed25519.PrivateKey
}

// A Market is a population, and the record of what it did and was told.
type Market struct {
	Options
	began    time.Time
	members  []*member
	tills    []*trader // the devices that the accounts started with
	newest   atomic.Uint64
	unopened atomic.Uint32 // the account that is to be opened next
	record
}

// Open enrols a market on a ledger that has no accounts, and gets each device a grant.
func Open(ctx context.Context, o Options) (*Market, error) {
	m := &Market{Options: o, began: time.Now(), record: newRecord()}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var openings []protocol.Opening
	for i := range o.Accounts {
		member := m.newMember(i)
		m.members, openings = append(m.members, member), append(openings, member.opening())
	}
	if err := m.fundReserve(ctx); err != nil {
		return nil, err
	}
	first, err := m.client(nil).Order(ctx, protocol.Action{Kind: protocol.OpenAccounts, Openings: openings}, o.Steward)
	if err != nil {
		return nil, err
	}
	if first.Account != 1 {
		return nil, fmt.Errorf("the ledger already has %d accounts, and a market needs it to itself", first.Account-1)
	}
	for i, member := range m.members {
		if err := member.enrolled(first.Account+protocol.AccountID(i), first.Device+protocol.DeviceID(i*devicesEach)); err != nil {
			return nil, err
		}
		m.tills = append(m.tills, member.traders...)
	}
	m.unopened.Store(uint32(o.Accounts) + 1)
	each(m.tills, func(t *trader) { t.insist(t.sync(ctx)) })
	return m, ctx.Err()
}

func (m *Market) fundReserve(ctx context.Context) error {
	_, err := m.client(nil).Order(ctx, protocol.Action{Kind: protocol.SetLimit, Account: protocol.Reserve, Amount: protocol.Amount(m.Accounts) * highestLimit / 10}, m.Steward)
	return err
}

// Trade has everyone act at random until end.
func (m *Market) Trade(ctx context.Context, end time.Time) {
	ctx, cancel := context.WithDeadline(ctx, end.Add(patience))
	defer cancel()
	var all sync.WaitGroup
	for _, member := range m.members {
		for _, t := range member.traders {
			all.Go(func() { t.trade(ctx, end) })
		}
		all.Go(func() { member.govern(ctx, end, &all) })
	}
	all.Go(func() { m.administer(ctx, end) })
	newcomers := m.admit(ctx, end)
	all.Wait()
	m.members = append(m.members, newcomers...)
}

// close settles everything. Receipts go first, so that they are what delivers the payers' logs.
func (m *Market) close(ctx context.Context) {
	var present []*trader
	for _, member := range m.members {
		for _, t := range member.traders {
			if t.fate != drowns {
				present = append(present, t)
			}
		}
	}
	each(present, func(t *trader) { t.insist(t.settle(ctx, true)) })
	each(present, func(t *trader) { t.insist(t.sync(ctx)) })
	each(present, func(t *trader) { t.insist(t.settle(ctx, true)) })
	var helped atomic.Bool
	each(m.members, func(b *member) {
		if b.letThrough(ctx) {
			helped.Store(true)
		}
	})
	if helped.Load() {
		each(present, func(t *trader) { t.insist(t.settle(ctx, true)) })
	}
}

// client returns a client that notes the heights it sees, and tells confirmed, if set, of each.
func (m *Market) client(confirmed func([]byte, *protocol.Confirmation)) *client.Client {
	return client.New(m.Roster, m.Transport, client.Options{
		Lied: func(protocol.Node) { m.count("lies_rejected") },
		Confirmed: func(command []byte, f *protocol.Confirmation) {
			raise(&m.newest, f.Outcome.Height)
			if confirmed != nil {
				confirmed(command, f)
			}
		},
	})
}

// random gives each account, and each of its devices, draws of its own.
func (m *Market) random(account, slot int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(m.Seed), uint64(account)<<8|uint64(slot)))
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func raise(height *atomic.Uint64, to uint64) {
	for old := height.Load(); old < to && !height.CompareAndSwap(old, to); {
		old = height.Load()
	}
}

func each[T any](list []T, do func(T)) {
	var group sync.WaitGroup
	for _, item := range list {
		group.Go(func() { do(item) })
	}
	group.Wait()
}

// rest waits for up to longest, and reports whether it is still before end.
func rest(ctx context.Context, random *rand.Rand, longest time.Duration, end time.Time) bool {
	return throttle.Sleep(ctx, time.Duration(random.Int64N(int64(longest)))) == nil && time.Now().Before(end)
}
