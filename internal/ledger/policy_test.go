package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// carries syncs as a client would, giving back what it is asked to, and returns the allowance.
func (d *phone) carries(want p.Amount) p.Amount {
	if d.sync(want); d.grant.Keep < d.grant.Allowance {
		d.giveBack(d.grant.Allowance - d.grant.Keep)
		d.send(d.Sync(d.grant.Tip+1, d.Last(), p.Request{}))
	}
	return d.grant.Allowance
}

// add enrols another device, in the place of any old ones.
func (w *world) add(h *household, replaces ...p.DeviceID) (*phone, p.Code) {
	d := &phone{Log: &fixture.Log{Coop: coop, Key: fixture.Key(string(rune(w.Height())))}, w: w, demand: h.phones[0].demand}
	result := w.order(p.Action{Kind: p.AddDevice, Account: h.id, Key: p.PublicKeyOf(d.Key), Replaces: replaces}, h.recovery)
	d.Device = result.Device
	return d, result.Code
}

func TestEverySiblingGetsSomethingEvenOfAFewUnits(t *testing.T) {
	for _, limit := range []p.Amount{5, 6, 9, 23, 1000, p.MaxAmount} {
		for _, d := range newWorld(t).open(limit, 5).phones {
			equal(t, d.sync(0), p.OK)
		}
	}
}
