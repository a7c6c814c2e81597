package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// claims returns what the device would ask for after a restart.
func (p *phone) claims() protocol.Request {
	p.restart()
	return fixture.Must(protocol.DecodeCommand(p.committee.Founding.Ledger, fixture.Must(p.Ask(0)).Command)).Sync.Request
}

func newMember(t *testing.T) (c *ledgertest.Committee, p *phone) {
	c = ledgertest.New(t)
	p = newAccount(t, c, 100_000, 2)[0]
	p.sync()
	return c, p
}

func TestANeedGrowsWithPaymentsOutlastsFailedSyncsAndFades(t *testing.T) {
	c, p := newMember(t)
	expect := func(need, peak protocol.Amount) {
		t.Helper()
		if r := p.claims(); r.Need < need*99/100 || r.Need > need || r.Peak < peak*99/100 || r.Peak > peak {
			t.Fatalf("it needs %d, with a peak of %d; want %d and %d", r.Need, r.Peak, need, peak)
		}
	}
	expect(0, 0)
	for range 20 {
		fixture.Must(p.Spend(Bill{To: 1, Amount: 50}))
	}
	expect(2785, 1000)
	expect(2785, 1000) // that request reached nobody
	p.sync()
	expect(2785, 1000)
	c.Pass(3 * lifetime / 2)
	expect(792, 500)
	p.expectRefusal(5000, GrantExpired)
	expect(792, 500) // a payment that was not made counts for nothing
}

func TestAMainDeviceDemandsMostOnceItIsEstablishedAndUntilItsPaymentsAreMany(t *testing.T) {
	c, p := newMember(t)
	fresh := p.claims()
	c.Pass(lifetime / 2)
	p.sync()
	settled := p.claims()
	for range 300 {
		fixture.Must(p.Spend(Bill{To: 1, Amount: 1}))
	}
	busy := p.claims()
	if fresh.AsMain >= protocol.WholeShare || fresh.AsMain <= fresh.AsOther || settled.AsMain < 20*settled.AsOther || busy.AsMain > 2*busy.AsOther {
		t.Fatalf("new: %+v; settled: %+v; busy: %+v", fresh.Demand, settled.Demand, busy.Demand)
	}
}

func TestADeviceThatIsOftenOpenedDemandsMoreThanASpare(t *testing.T) {
	c, often := newMember(t)
	spare := newAccount(t, c, 0, 2)[0]
	for range 10 {
		c.Pass(day)
		often.sync()
	}
	for range 10 { // one visit
		spare.sync()
	}
	if a, b := often.claims().AsOther, spare.claims().AsOther; a < 2*b {
		t.Fatalf("it claims %d, and the spare %d", a, b)
	}
}

func TestADeviceThatNearlyAlwaysHasSignalCarriesLittleAndAsksOnceForAPayment(t *testing.T) {
	c := ledgertest.New(t)
	p := newAccount(t, c, 100_000, 2)[0]
	fixture.WantCode(t, p.SetOnline(true), protocol.OK)
	p.restart()
	if status := p.sync(); status.Remaining != 17_000 || !status.Online {
		t.Fatalf("%+v", status)
	}
	fetch := fixture.Must(p.AskToPay(99_000))
	fixture.Must(p.AdoptFor(fetch, c.Confirm(fetch.Command)))
	p.expectRemaining(99_000)
	if r := p.claims(); r.Want != 0 || r.Fetch != 0 || r.Peak != 0 {
		t.Fatalf("it goes on asking for %+v", r)
	}
	_, err := p.AskToPay(-1)
	fixture.WantCode(t, err, protocol.BadAmount)
}

func TestNoHistoryMakesADemandThatNodesWouldNotRead(t *testing.T) {
	_, p := newMember(t)
	p.Habits.Visits, p.Habits.Brisk, p.Habits.Peak = 1e6, 1e6, 1e18
	require.NoError(t, p.SetOnline(false)) // which saves them
	if r := p.claims(); r.Need != protocol.MaxAmount || r.AsOther != protocol.MaxShare {
		t.Fatalf("it claims %+v", r)
	}
}
