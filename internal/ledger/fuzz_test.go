package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// FuzzNoSignedCommandBreaksTheInvariant takes every signature for good, so the
// fuzzer holds the keys of all members and stewards.
func FuzzNoSignedCommandBreaksTheInvariant(f *testing.F) {
	w := newWorld(f)
	w.fund(500)
	ada, shop := w.open(1000, 2), w.open(0, 1)
	d, sibling := ada.phones[0], ada.phones[1]
	d.sync(0)
	d.pay(shop, 10)
	d.surrender()
	expires := w.now.Add(p.MaxOrderLife)
	f.Add(d.request(0), sibling.request(1000), d.HandIn(0, 1), uint8(0))
	f.Add(sibling.request(p.MaxAmount), d.request(7), sibling.request(0), uint8(40))
	for _, kind := range []p.ActionKind{p.SetLimit, p.SetAdvanceCap, p.CapDevice, p.AddDevice, p.ReportLost, p.Pause} {
		order := coop.Order(p.Action{Kind: kind, Account: ada.id, Device: d.Device, Amount: p.MaxAmount}, expires)
		f.Add(order, sibling.request(900), d.request(0), uint8(33))
	}
	f.Fuzz(func(t *testing.T, a, b, c []byte, wait uint8) {
		l, replica := w.Clone(), w.Clone()
		for _, raw := range [][]byte{a, b, c, a} {
			v, _ := coop.Verifier.ForArchive().Verify(raw)
			applied := l.Apply(l.Height()+1, l.Time().Add(p.Period(wait)*fixture.Lifetime/32), []*p.Verified{v})
			equal(t, l.Check(), nil)
			_, err := replica.Replay(&applied.Block, []*p.Verified{v}[:len(applied.Block.Commands)])
			equal(t, err, nil)
			for i := range applied.Results {
				_, err = p.DecodeConfirmation(applied.Confirmation(i, p.Certificate{}).Encode())
				equal(t, err, nil)
			}
		}
		equal(t, replica.Fingerprint(), l.Fingerprint())
	})
}

func FuzzNoQueryCrashesTheLedger(f *testing.F) {
	w := newWorld(f)
	w.open(1000, 2).phones[0].sync(0)
	w.open(0, 1)
	f.Add(uint64(2), uint32(1), uint16(1), "member")
	f.Fuzz(func(_ *testing.T, height uint64, id uint32, limit uint16, search string) {
		q := &p.Query{Kind: p.QueryAccount, Height: height, Account: p.AccountID(id), Limit: int(limit) % p.MaxPage, Search: search}
		_, _ = w.MayRead(q)
		_, _ = w.Account(height, q.Account)
		_, _ = w.Accounts(q)
		_, _ = w.Spends(height, []p.SpendID{{Device: p.DeviceID(id), Seq: height}})
		_, _ = w.Proof(height, p.DeviceID(id))
	})
}
