package trade

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// The figures in this file were fitted to the statistics of 55,564 transfers of the Sarafu community
// currency, and not to its refusals; journal/real-trade.md compares the two. Times are in days.

const (
	regionSize = 150
	tenMinutes = 10. / (24 * 60)
)

// busyHours weighs the hours from 06 to 23.
var busyHours = runningTotal([]float64{4, 43, 57, 90, 117, 182, 79, 99, 134, 134, 113, 127, 91, 55, 22, 13, 4, 7})

type trader struct {
	usual, balance float64
	payees         []int
}

// An errand is a payment that is still to be made.
type errand struct {
	at       float64
	payer    int
	received float64 // what it passes on, or 0
	giver    int
}

type generator struct {
	*rand.Rand
	traders []trader
	appeal  [][]float64 // of each region's members as payees, as running totals
	errands []errand    // latest first
}

// Generate makes up a trace, as CSV.
func Generate(members, days int, seed uint64) (text []byte, payments int) {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	var appeal []float64
	for n := range members {
		busy := g.NormFloat64()
		g.traders = append(g.traders, trader{usual: g.logNormal(85, 1)})
		appeal = append(appeal, math.Exp(2.4*(0.4*busy+math.Sqrt(1-0.4*0.4)*g.NormFloat64())))
		gap := 1 / (0.014 * math.Exp(0.8*busy))
		for at := gap * g.ExpFloat64(); at < float64(days); at += gap * g.ExpFloat64() {
			g.plan(errand{at: g.someHour(at), payer: n})
		}
	}
	for ; len(appeal) > regionSize+1; appeal = appeal[regionSize:] { // nobody is alone in the last
		g.appeal = append(g.appeal, runningTotal(appeal[:regionSize]))
	}
	g.appeal = append(g.appeal, runningTotal(appeal))

	text = []byte("time,payer,payee,amount\n")
	for last := len(g.errands) - 1; last >= 0 && g.errands[last].at < float64(days); last = len(g.errands) - 1 {
		e := g.errands[last]
		g.errands = g.errands[:last]
		payee, amount := g.run(e)
		text, payments = fmt.Appendf(text, "%d,%d,%d,%.0f\n", int(e.at*day.Seconds()), e.payer, payee, amount), payments+1
	}
	return text, payments
}

func (g *generator) plan(e errand) {
	i := sort.Search(len(g.errands), func(i int) bool { return g.errands[i].at < e.at })
	g.errands = slices.Insert(g.errands, i, e)
}

// run makes a payment, and plans those that follow from it.
func (g *generator) run(e errand) (payee int, amount float64) {
	payer := &g.traders[e.payer]
	switch {
	case e.received == 0:
		if amount = g.logNormal(payer.usual, 1.1); g.chance(0.3) {
			g.plan(errand{at: e.at + tenMinutes*g.ExpFloat64(), payer: e.payer})
		}
	case g.chance(0.45):
		amount = e.received
	default:
		amount = g.Float64() * max(payer.balance, e.received)
	}
	payee, amount = g.choosePayee(e), max(1, math.Round(amount))
	payer.payees, payer.balance = append(payer.payees, payee), payer.balance-amount
	if g.traders[payee].balance += amount; g.chance(0.53) {
		at := e.at + tenMinutes*g.ExpFloat64()
		if !g.chance(0.45) {
			at = max(at, g.someHour(e.at+g.logNormal(1.5, 1.5)))
		}
		g.plan(errand{at, payee, amount, e.payer})
	}
	return payee, amount
}

func (g *generator) choosePayee(e errand) int {
	if e.received > 0 && g.chance(0.25) {
		return e.giver
	}
	if before := g.traders[e.payer].payees; len(before) > 0 && g.chance(0.35) {
		return before[g.IntN(len(before))]
	}
	region := min(e.payer/regionSize, len(g.appeal)-1)
	for {
		if payee := region*regionSize + g.pick(g.appeal[region]); payee != e.payer {
			return payee
		}
	}
}

func (g *generator) someHour(on float64) float64 {
	return math.Floor(on) + (6+float64(g.pick(busyHours))+g.Float64())/24
}

func (g *generator) chance(p float64) bool { return g.Float64() < p }

func (g *generator) logNormal(median, deviation float64) float64 {
	return median * math.Exp(deviation*g.NormFloat64())
}

func (g *generator) pick(totals []float64) int {
	return sort.SearchFloat64s(totals, g.Float64()*totals[len(totals)-1])
}

func runningTotal(weights []float64) []float64 {
	totals := slices.Clone(weights)
	for i := 1; i < len(totals); i++ {
		totals[i] += totals[i-1]
	}
	return totals
}
