package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// A trial lets honest devices trade over a network that loses, delays, repeats
// and reorders. Its naive model keeps every entry and adds them all up afresh
// after each block; it takes from the ledger only the transfers, which it bounds.
type trial struct {
	*world
	rng      *rand.Rand
	accounts []*household
	network  []message

	tips     map[*phone]uint64
	advanced map[p.AccountID]p.Amount
	views    map[uint64][]p.AccountView

	// With dues, stewards also set a levy, close accounts and pay out.
	dues  bool
	levy  p.Levy
	month p.Time // when monthly dues were last worked out
	books map[p.AccountID]*book
}

// A book is the naive model's account of one member's dues.
type book struct {
	closed         bool
	monthly, share p.Amount // owed; the share is in ten-thousandths
	transfers      p.Amount // all but loans
}

type message struct {
	raw         []byte
	from        *phone
	first, last uint64
}

const trialLimit, trialReserve = 200, 150

func TestTheLedgerAgreesWithANaiveModel(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := &trial{
				world: newWorld(t), rng: rand.New(rand.NewPCG(seed, 0)),
				tips: map[*phone]uint64{}, advanced: map[p.AccountID]p.Amount{}, views: map[uint64][]p.AccountView{},
				dues: seed >= 16, month: fixture.Founded, books: map[p.AccountID]*book{0: {}, 1: {}, 2: {}, 3: {}},
			}
			r.fund(trialReserve)
			for devices := range 3 {
				r.accounts = append(r.accounts, r.open(trialLimit, 1+2*devices))
			}
			for range 600 {
				r.step()
				if r.dues && r.rng.IntN(12) == 0 {
					r.administer()
				}
			}
			for _, a := range r.accounts {
				for _, d := range a.phones {
					r.network = []message{{d.Sync(1, d.Last(), p.Request{}), d, 1, d.Last()}}
					r.deliver(1)
					equal(t, r.tips[d], d.Last())
				}
			}
		})
	}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func (r *trial) step() {
	a := pick(r.rng, r.accounts)
	d := pick(r.rng, a.phones)
	switch n := r.rng.IntN(100); {
	case n < 35 && d.remaining() > 0:
		d.Add(fixture.Spend(p.AccountID(1+r.rng.IntN(4)), 1+p.Amount(r.rng.Int64N(int64(d.remaining())))))
		if n < 8 {
			r.network = append(r.network, message{d.HandIn(d.grant.Tip, d.Last()), d, d.grant.Tip + 1, d.Last()})
		}
	case n < 39 && d.remaining() > 0:
		d.giveBack(1)
	case n < 43:
		d.surrender()
	case n < 65:
		d.requests++
		first := 1 + r.rng.Uint64N(min(d.grant.Tip+2, d.Last()+1)) // overlaps, and sometimes a gap
		some := func() p.Amount { return p.Amount(r.rng.IntN(2) * r.rng.IntN(trialLimit)) }
		request := p.Request{Number: d.requests, Peak: some(), Demand: p.Demand{Want: some(), Need: some(), AsMain: r.rng.Uint32N(p.MaxShare), AsOther: r.rng.Uint32N(p.WholeShare)}}
		r.network = append(r.network, message{d.Sync(first, d.Last(), request), d, first, d.Last()})
	case n < 67:
		r.now = r.now.Add(fixture.Lifetime)
	case n < 68:
		r.order(p.Action{Kind: p.SetLimit, Account: a.id, Amount: p.Amount(r.rng.IntN(trialLimit))})
		r.tally()
	case n < 70:
		r.restart()
	case len(r.network) > 0:
		r.deliver(1 + r.rng.IntN(4))
	}
}

// deliver makes a block of n messages, mostly recent ones.
func (r *trial) deliver(n int) {
	var block [][]byte
	senders := map[p.ShortHash]*phone{}
	for range n {
		m := pick(r.rng, r.network[max(0, len(r.network)-pick(r.rng, []int{2, 4, 1000})):])
		block, senders[p.CommandID(m.raw)] = append(block, m.raw), m.from
		if m.first <= r.tips[m.from]+1 {
			r.tips[m.from] = max(r.tips[m.from], m.last)
		}
	}
	r.now++
	r.apply(block...)
	for _, result := range r.last.Results {
		if d, s := senders[result.Command], result.Standing; s != nil && r.rng.IntN(4) > 0 && s.Granted >= d.grant.Granted && s.Tip >= d.grant.Tip {
			before := d.remaining()
			if d.grant = *s; d.remaining() < before {
				r.Fatalf("a newer grant allows %s where an older one allowed %s", d.remaining(), before)
			}
		}
	}
	r.tally()
	r.compare()
}

// administer gives one of the orders about the cooperative's money, and works out the answer that it should get.
func (r *trial) administer() {
	for range 2 { // a round may be due, and so may a month
		r.apply()
		r.tally()
	}
	id, amount, funds := pick(r.rng, r.accounts).id, p.Amount(1+r.rng.IntN(40)), r.books[p.Reserve].transfers
	b, v, want := r.books[id], r.view(id), p.OK
	action := p.Action{Kind: pick(r.rng, []p.ActionKind{p.SetLevy, p.CloseAccount, p.Reinstate, p.Reinstate, p.WriteOff, p.PayOut}), Account: id, To: id, Amount: amount}
	switch {
	case action.Kind == p.SetLevy:
		action.Levy = p.Levy{Monthly: amount, Share: p.BasisPoints(r.rng.IntN(1500))}
		r.levy = action.Levy
	case action.Kind == p.CloseAccount, action.Kind == p.Reinstate:
		b.closed = action.Kind == p.CloseAccount
	case action.Kind == p.WriteOff && !b.closed:
		want = p.NotClosed
	case action.Kind == p.WriteOff && amount > max(0, r.advanced[id]-v.Balance):
		want = p.NotOwed
	case amount > funds:
		want = p.NoFunds
	case action.Kind == p.WriteOff:
		b.monthly, b.share = 0, 0
	}
	if action.Kind == p.PayOut {
		action.Account = p.Reserve
	}
	equal(r, r.order(action).Code, want)
	r.tally()
	r.compare()
}

// tally takes in the last block's months, sales and transfers.
func (r *trial) tally() {
	for _, a := range r.accounts {
		if b := r.books[a.id]; !b.closed && r.month.Std().Format("2006-01") != r.Time().Std().Format("2006-01") {
			b.monthly += r.levy.Monthly
		}
	}
	r.month = r.Time()
	for _, posting := range r.last.Postings {
		for line := range posting.Lines() {
			from, to := r.books[line.From], r.books[line.To]
			switch line.Kind {
			case p.MovedBySpend, p.MovedByBounce:
				if from != nil && to != nil && from != to {
					to.share += line.Amount * p.Amount(r.levy.Share)
				}
				continue
			case p.MovedByAdvance:
				r.advanced[line.To] += line.Amount
				continue
			case p.MovedByRepayment:
				r.advanced[line.From] -= line.Amount
				continue
			case p.MovedByDues:
				from.monthly -= line.Amount
			case p.MovedBySalesDues:
				from.share -= 10_000 * line.Amount
			}
			from.transfers, to.transfers = from.transfers-line.Amount, to.transfers+line.Amount
			equal(r, min(from.monthly, from.share, r.books[p.Reserve].transfers) >= 0, true)
		}
	}
}

func (r *trial) compare() {
	balances, exposed := map[p.AccountID]p.Amount{}, map[p.AccountID]p.Amount{}
	for _, a := range r.accounts {
		balances[a.id] += r.advanced[a.id] + r.books[a.id].transfers
		balances[p.Reserve] -= r.advanced[a.id] + r.books[a.id].transfers
		for _, d := range a.phones {
			exposed[a.id] += d.remaining()
			for i, e := range d.Entries {
				if uint64(i) >= r.tips[d] {
					exposed[a.id] += e.Amount
				} else if int(e.To) <= len(r.accounts) {
					balances[a.id] -= e.Amount
					balances[e.To] += e.Amount
				}
			}
		}
	}
	views := r.allViews(r.Height())
	equal(r, views[p.Reserve].Balance, balances[p.Reserve])
	equal(r, balances[p.Reserve] >= -trialReserve, true)
	for _, a := range r.accounts {
		v := views[a.id]
		equal(r, v.Balance, balances[a.id])
		equal(r, v.DuesOwed, r.books[a.id].monthly+r.books[a.id].share/10_000)
		if exposed[a.id] > balances[a.id]+min(v.Limit, trialLimit) || r.advanced[a.id] > trialLimit/2 {
			r.Fatalf("account %s can spend %s with a balance of %s", a.id, exposed[a.id], balances[a.id])
		}
		for i, d := range a.phones {
			equal(r, v.Devices[i].Tip, r.tips[d])
			equal(r, v.Devices[i].Barred, p.OK)
		}
	}

	r.views[r.Height()] = views
	height := r.Height() - r.rng.Uint64N(min(r.Height(), 20))
	if then := r.views[height]; then != nil && !reflect.DeepEqual(r.allViews(height), then) {
		r.Fatalf("at height %d, height %d looks different", r.Height(), height)
	}
}

func (r *trial) allViews(height uint64) []p.AccountView {
	page, err := r.Accounts(&p.Query{Height: height})
	equal(r, err, nil)
	return page.Accounts
}

// restart replaces the ledger with its checkpoint, which must be the same as
// that of the replica, and must not change as the original moves on.
func (r *trial) restart() {
	var mine, replicas bytes.Buffer
	snapshot := r.Snapshot()
	r.Apply(r.Height()+1, r.now+1, verify(r, [][]byte{r.accounts[0].phones[0].backup().request(trialLimit)}))
	_, err := snapshot.WriteTo(&mine)
	equal(r, err, nil)
	_, err = r.replica.Snapshot().WriteTo(&replicas)
	equal(r, err, nil)
	equal(r, slices.Equal(mine.Bytes(), replicas.Bytes()), true)
	r.Ledger, err = ledger.Restore(coop.Charter, &mine)
	equal(r, err, nil)
	clear(r.views)
}

func TestAHeightOutOfReachIsRefusedByName(t *testing.T) {
	r := &trial{world: newWorld(t)}
	r.accounts = append(r.accounts, r.open(1, 1))
	r.restart()
	for height, want := range []p.Code{p.StaleHeight, p.OK, p.Unavailable} {
		_, err := r.Overview(uint64(height))
		equal(t, p.CodeOf(err), want)
	}
}

func FuzzRestore(f *testing.F) {
	w := newWorld(f)
	w.open(100, 2).phones[0].sync(0)
	var checkpoint bytes.Buffer
	_, err := w.Snapshot().WriteTo(&checkpoint)
	equal(f, err, nil)
	f.Add(checkpoint.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if l, err := ledger.Restore(coop.Charter, bytes.NewReader(b)); err == nil {
			_, _ = l.Overview(l.Height())
		}
	})
}
