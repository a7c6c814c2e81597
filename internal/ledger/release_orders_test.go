package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	p "ferrowmere.coop/tallyline/protocol"
)

// A givingBack is one device, whose backup syncs while its original, or a thief with its key, pays from any grant
// that it was ever shown. Beside the ledger it keeps every such grant, and the rule in the plainest form.
type givingBack struct {
	*world
	ada, shop *household
	d         *phone
	grants    []shownGrant
	paused    bool
	spends    []pastSpend
}

// A shownGrant is what is left of one that was given back. No order holds back that of a known copy.
type shownGrant struct {
	left   p.Amount
	byCopy bool
}

type pastSpend struct {
	amount p.Amount
	at     p.Time
}

func TestNoOrderOfBackupsThievesAndOrdersBreaksTheRuleOfGivingBack(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, dice := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			w.fund(1000)
			g := &givingBack{world: w, ada: w.open(1000, 2), shop: w.open(0, 0)}
			g.d = g.ada.phones[0]
			for range 30 {
				g.step(dice)
				g.wait(1)
				g.probe()
			}
		})
	}
}

func (g *givingBack) step(dice *rand.Rand) {
	amount, window := p.Amount(dice.IntN(1000)>>dice.IntN(4)), coop.Charter.ClaimWindow
	switch n, escrow := dice.IntN(24), g.view(g.ada.id).Devices[0].Escrow; {
	case n < 4:
		g.d.sync(amount + 1)
	case n < 10:
		keep := escrow * p.Amount(dice.IntN(4)) / 4
		byCopy := dice.IntN(4) == 0
		if keep < escrow {
			g.grants = append(g.grants, shownGrant{escrow, byCopy})
		}
		g.d.send(g.d.Log.Sync(g.d.Last()+1, g.d.Last(), p.Request{Release: p.Release{Through: max(1, g.d.requests), Keep: keep, Copy: byCopy}}))
	case n < 15:
		g.wait([]p.Period{hour, 30 * hour, window / 2, window, 3 * window}[dice.IntN(5)])
	case n < 17:
		g.orderOn(g.ada, p.CapDevice, amount/8, g.ada.recovery)
	case n < 18:
		g.paused = !g.paused
		g.orderOn(g.ada, map[bool]p.ActionKind{true: p.Pause, false: p.Resume}[g.paused], 0)
	case n < 19 && dice.IntN(2) == 0:
		g.orderOn(g.ada, p.ReportLost, 0)
	case n < 20:
		g.orderOn(g.ada, p.SetLimit, 2*amount)
	case n < 22:
		g.ada.phones[1].sync(amount + 1) // which may be advanced the other's hold
	default:
		g.spend(amount)
	}
}

// owed returns what payees must be paid, and the most that the rule allows. They differ only while a cap's slots may still count a spend.
func (g *givingBack) owed() (must, may p.Amount) {
	view := g.view(g.ada.id).Devices[0]
	least, most := view.Cap, view.Cap
	for _, s := range g.spends {
		if g.now <= s.at.Add(28*hour+2) {
			least -= s.amount
		}
		if g.now < s.at.Add(24*hour) {
			most -= s.amount
		}
	}
	must, may = view.Escrow, view.Escrow
	for _, grant := range g.grants {
		if grant.byCopy {
			must, may = max(must, grant.left), max(may, grant.left)
		} else if !g.paused && !view.Lost {
			must, may = max(must, min(grant.left, least)), max(may, min(grant.left, most))
		}
	}
	return must, may
}

// bounds returns the most that must be confirmed now, the most that may be, and the most that is no offence.
func (g *givingBack) bounds() (must, may, granted p.Amount) {
	must, may = g.owed()
	for _, grant := range g.grants {
		granted = max(granted, grant.left)
	}
	view := g.view(g.ada.id)
	room := view.Free + view.Devices[0].Escrow
	return min(must, room), min(may, room), max(granted, view.Devices[0].Escrow)
}

func (g *givingBack) spend(amount p.Amount) {
	must, _, _ := g.bounds()
	if amount = min(amount, must); amount == 0 {
		return
	}
	g.d.pay(g.shop, amount)
	equal(g, g.d.send(g.d.Sync(g.d.Last(), g.d.Last(), p.Request{})), p.OK)
	g.spends = append(g.spends, pastSpend{amount, g.now})
	for i := range g.grants {
		g.grants[i].left -= amount
	}
}

// probe tries a spend at each edge, on a copy of the ledger.
func (g *givingBack) probe() {
	must, may, granted := g.bounds()
	try := func(amount p.Amount) p.Code {
		copy := g.d.backup()
		copy.pay(g.shop, amount)
		raw := copy.Sync(copy.Last(), copy.Last(), p.Request{Basis: p.Basis{Allowance: granted}})
		return g.Clone().Apply(g.Height()+1, g.now, verify(g, [][]byte{raw})).Results[0].Code
	}
	if must > 0 && try(must) != p.OK {
		g.Fatalf("a payee is not paid %d: %+v", must, g.grants)
	}
	if try(may+1) == p.OK {
		g.Fatalf("a thief takes more than %d: %+v", may, g.grants)
	}
	if granted > 0 && try(granted) == p.OverGrant {
		g.Fatalf("a spend of %d is within a grant, and bars its device", granted)
	}
}
