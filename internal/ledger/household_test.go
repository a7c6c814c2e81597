package ledger

import (
	"testing"

	"ferrowmere.coop/tallyline/protocol"
)

func TestAHouseholdsArithmeticAtItsEdges(t *testing.T) {
	const none = protocol.MaxAmount
	type demand = protocol.Demand
	whole, half := demand{AsMain: 1000, AsOther: 1000}, demand{AsMain: 500, AsOther: 500}
	idle := func(escrow protocol.Amount) member { return member{escrow: escrow, cap: none} }
	for name, c := range map[string]struct {
		household
		members      []member
		refill, keep protocol.Amount
	}{
		"in debt":                       {household{free: -500}, []member{{whole, 100, none, true}}, 0, 1},
		"in debt, with a sibling":       {household{free: -5000}, []member{{whole, 100, none, true}, idle(0)}, 0, 1},
		"nothing left for two":          {household{free: 1000}, []member{{whole, 0, none, true}, idle(0), {demand{Want: 5000}, 0, none, false}}, 1, 0},
		"its peak is not its sibling's": {household{free: 1000, peak: 5000}, []member{{whole, 0, none, true}, {whole, 0, none, false}, {demand{Need: 300}, 0, none, false}}, 425, 0},
		"a sibling wants it all":        {household{free: 1000}, []member{{whole, 0, none, true}, {demand{Want: 5000}, 0, none, false}}, 1, 0},
		"but is capped":                 {household{free: 1000, ordinary: 1000}, []member{{whole, 0, none, true}, {demand{Want: 5000}, 0, 50, false}}, 800, 0},
		"half of what wants leave":      {household{free: 1000, ordinary: 9000}, []member{{half, 0, none, true}, {demand{Want: 450}, 0, none, false}}, 200, 0},
		"half, with no wants":           {household{free: 1000, ordinary: 9000}, []member{{half, 0, none, true}}, 425, 0},
		"a peak within a share":         {household{free: 1000, peak: 5000}, []member{{half, 0, none, true}, {half, 0, none, false}}, 425, 0},
		"capped at nothing":             {household{free: 1000}, []member{{whole, 0, 0, true}, {demand{Need: 5000}, 0, none, false}}, 0, 0},
		"a little over its cap":         {household{free: 600, ordinary: 1000}, []member{{whole, 400, 390, true}}, 0, 390},
		"just within tolerance":         {household{free: 525, ordinary: 1000}, []member{{half, 475, none, true}}, 0, 475},
		"into what is kept free":        {household{free: 149, ordinary: 1000}, []member{{whole, 851, none, true}}, 0, 850},
		"wants more than it has":        {household{}, []member{{demand{Want: 500}, 100, none, true}}, 0, 100},
		"a main device takes over":      {household{free: 150, ordinary: 1000}, []member{{whole, 283, none, true}, idle(567)}, 150, 283},
		"but not from twice its own":    {household{free: 160, ordinary: 1000}, []member{{whole, 280, none, true}, idle(560)}, 10, 280},
		"nor from small ones":           {household{free: 160, ordinary: 1000}, []member{{whole, 40, none, true}, idle(300), idle(300), idle(200)}, 10, 40},
		"a quarter of a need":           {household{free: 150}, []member{{demand{Need: 400}, 0, none, false}, {demand{Need: 2000}, 850, none, true}}, 100, 0},
	} {
		h := c.household
		h.size = copy(h.members[:], c.members)
		if h.refill() != c.refill || h.keep() != c.keep {
			t.Errorf("%s: it gets %d more and keeps %d", name, h.refill(), h.keep())
		}
	}
}

func TestAMainDeviceBorrowsForItsPeakThoughTheAdvanceIsSmall(t *testing.T) {
	h := household{free: 100, peak: 50, size: 1}
	if h.members[0] = (member{Demand: firstDemand, cap: protocol.MaxAmount, main: true}); !h.borrows(10) {
		t.Error("it goes without")
	}
}
