package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// A gap is a lock that runs a function whenever it is let go.
type gap func()

func (g gap) Lock()   {}
func (g gap) Unlock() { g() }

const walked = p.MaxPage

// walks are the queries that visit many accounts. Each visits at least walked.
func walks(w *world, height uint64) map[string]func() (any, error) {
	var all []p.AccountID
	for id := range p.AccountID(walked) {
		all = append(all, id)
	}
	return map[string]func() (any, error){
		"overview": func() (any, error) { return w.Overview(height) },
		"balances": func() (any, error) { return w.Balances(&p.Query{Height: height}) },
		"accounts": func() (any, error) { return w.Accounts(&p.Query{Height: height}) },
		"search":   func() (any, error) { return w.Accounts(&p.Query{Height: height, Search: "member"}) },
		"report":   func() (any, error) { return w.Report(&p.Query{Height: height, Report: p.NearLimit, Sort: "name"}) },
		"chosen":   func() (any, error) { return w.Report(&p.Query{Height: height, Report: p.Chosen, Accounts: all}) },
	}
}

// busyWorld returns a world, and a way to change accounts that every walk comes to late.
func busyWorld(t *testing.T) (w *world, trade func()) {
	w = newWorld(t)
	w.openMany(walked-p.MaxOpenings, 0)
	payer, shop := w.open(1000, 1), w.open(0, 1)
	w.openMany(p.MaxOpenings, 0)
	d := payer.phones[0]
	d.sync(1000)
	d.pay(shop, 900)
	d.sync(1000)
	return w, func() {
		d.pay(shop, 1)
		d.sync(1000)
		w.open(5, 1)
		w.Snapshot() // after which the ledger writes to new pages
	}
}

func TestAWalkLetsBlocksInAndStillAnswersAsOfItsHeight(t *testing.T) {
	w, trade := busyWorld(t)
	for name := range walks(w, 0) {
		walk, gaps := walks(w, w.Height())[name], 0
		w.ReadUnder(nil)
		undisturbed := fixture.Must(walk())
		w.ReadUnder(gap(func() { gaps++; trade() }))
		require.Equal(t, undisturbed, fixture.Must(walk()), name)
		require.GreaterOrEqual(t, gaps, walked/256, name)
	}
}

func TestAWalkThatTheLedgerOutrunsGivesNoAnswer(t *testing.T) {
	w, trade := busyWorld(t)
	w.KeepBalances(4)
	w.ReadUnder(gap(trade))
	for name := range walks(w, 0) {
		_, err := walks(w, w.Height())[name]()
		require.Equal(t, p.StaleHeight, p.CodeOf(err), name)
	}
}
