package ledger_test

import (
	"runtime"
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// market returns a payer with a limit of 1000, all of it granted to its first
// phone, and a shop.
func market(t *testing.T) (w *world, ada *household, d *phone, shop *household) {
	w = newWorld(t)
	ada, shop = w.open(1000, 2), w.open(0, 1)
	d = ada.phones[0]
	equal(t, d.sync(1000), p.OK)
	equal(t, d.grant.Allowance, 1000)
	return w, ada, d, shop
}

func TestASpendCountsOnceHoweverItIsReplayed(t *testing.T) {
	w, ada, d, shop := market(t)
	for range 4 {
		d.pay(shop, 10)
	}
	early, whole := d.Sync(1, 2, p.Request{}), d.request(0)
	w.apply(early, early, whole, whole, d.HandIn(0, 3), d.HandIn(0, 4), d.Sync(2, 4, p.Request{}))
	equal(t, len(w.last.Block.Commands), 2)
	equal(t, w.view(shop.id).Balance, 40)
	equal(t, w.view(ada.id).Balance, -40)
}

func TestASegmentPastTheTipIsToldWhereToResume(t *testing.T) {
	w, _, d, shop := market(t)
	d.pay(shop, 10)
	d.pay(shop, 10)
	equal(t, d.send(d.Sync(2, 2, p.Request{Number: 9})), p.Gap)
	equal(t, d.grant.Tip, 0)
	equal(t, len(w.last.Block.Commands), 0)
}

func TestACopyOfARequestRestatesItsGrantAndAnOlderOneWinsNothing(t *testing.T) {
	w := newWorld(t)
	d := w.open(1000, 2).phones[0]
	old, raw := d.request(1000), d.request(0)
	equal(t, d.send(raw), p.OK)
	first := d.grant
	equal(t, d.send(raw), p.OK)
	equal(t, d.grant, first)
	equal(t, d.send(old), p.StaleRequest)
	equal(t, d.grant.Allowance, first.Allowance)
}

func TestAForkIsBarredAndItsSiblingGoesOn(t *testing.T) {
	for name, expose := range map[string]func(honest, twin *phone) []byte{
		"by its sync":     func(_, twin *phone) []byte { twin.Add(twin.Entries[0]); return twin.request(0) },
		"by its receipts": func(_, twin *phone) []byte { twin.Add(twin.Entries[0]); return twin.HandIn(0, 2) },
		"below the tip": func(honest, twin *phone) []byte {
			return p.Command{Accusation: &p.Accusation{A: honest.HandIn(0, 2), B: twin.HandIn(0, 1)}}.Encode(coop.Ledger)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			ada, shop, cheated := w.open(1000, 2), w.open(0, 1), w.open(0, 1)
			d := ada.phones[0]
			d.sync(0)
			twin := d.backup()
			d.pay(shop, 10)
			d.pay(shop, 10)
			d.sync(0)
			twin.pay(cheated, 10)
			equal(t, w.apply(twin.HandIn(0, 1)).Code, p.AlreadyConfirmed)

			equal(t, w.apply(expose(d, twin)).Code, p.Forked)
			proof, err := w.Proof(w.Height(), d.Device)
			equal(t, err, nil)
			equal(t, proof.Height, w.Height())
			equal(t, w.view(cheated.id).Balance, 0)

			d.pay(shop, 1)
			equal(t, d.sync(0), p.Barred)
			equal(t, w.view(shop.id).Balance, 21)
			equal(t, ada.phones[1].sync(0), p.OK)
		})
	}
}

func TestOnlyTheDevicesOwnSignatureOnRubbishBarsIt(t *testing.T) {
	w, ada, d, shop := market(t)
	d.pay(shop, 10)
	payment := d.Payment(0, 1)
	payment.Sealed[40]++
	encode := func() []byte { return p.Command{HandIn: payment}.Encode(coop.Ledger) }

	_, err := coop.Verifier.Verify(encode())
	equal(t, p.CodeOf(err), p.BadSignature)

	payee := shop.phones[0].Key
	payment.Key = p.PublicKeyOf(payee)
	payment.Sign(coop.Ledger, payee)
	equal(t, w.apply(encode()).Code, p.UnknownDevice)
	equal(t, w.view(ada.id).Devices[0].Barred, p.OK)

	payment.Key = p.PublicKeyOf(d.Key)
	payment.Sign(coop.Ledger, d.Key)
	equal(t, w.apply(encode()).Code, p.BadTail)
	equal(t, w.view(ada.id).Devices[0].Barred, p.BadTail)
}

func TestAHandInSettlesWithNoGapAndRenewsNothing(t *testing.T) {
	w, ada, d, shop := market(t)
	other := w.open(0, 0)
	d.pay(other, 7)
	d.pay(shop, 10)
	w.wait(fixture.Lifetime / 2)
	expires := w.view(ada.id).Devices[0].Expires
	equal(t, w.apply(d.HandIn(0, 2)).Code, p.OK)
	equal(t, w.view(other.id).Balance, 7)
	equal(t, w.view(shop.id).Balance, 10)
	equal(t, w.view(ada.id).Devices[0].Expires, expires)
}

func TestAReceiptMadeSoThatItCanNeverSettleBarsItsDevice(t *testing.T) {
	w, ada, d, shop := market(t)
	d.pay(shop, 1)
	d.pay(shop, 10)
	short := d.Payment(1, 2) // It leaves out entry 1, which it need never hand over.
	short.Since = 0          // A payee takes it only with the tip of a real grant.
	short.Sign(coop.Ledger, d.Key)
	equal(t, w.apply(p.Command{HandIn: short}.Encode(coop.Ledger)).Code, p.BadTail)
	equal(t, w.view(ada.id).Devices[0].Barred, p.BadTail)
}

func TestOverlappingSegmentsCannotPinMemoryThatIsNotCounted(t *testing.T) {
	w := newWorld(t)
	d, shop := w.open(2000, 1).phones[0], w.open(0, 0)
	d.sync(2000)
	for range p.MaxSegmentEntries {
		d.pay(shop, 1)
	}
	w.apply(d.Sync(1, d.Last(), p.Request{}))
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	const syncs = 300
	before := inUse()
	for range syncs {
		d.pay(shop, 1)
		w.apply(d.Sync(d.Last()+1-p.MaxSegmentEntries, d.Last(), p.Request{}))
	}
	if each := (inUse() - before) / syncs; each > 8<<10 {
		t.Errorf("a sync with one new entry keeps %d bytes in use", each)
	}
	runtime.KeepAlive(w)
}

func TestAStandingSaysWhereItsDeviceStands(t *testing.T) {
	w, ada, d, shop := market(t)
	d.pay(shop, 10)
	w.order(p.Action{Kind: p.Pause, Account: ada.id})
	equal(t, d.sync(1), p.Paused)
	equal(t, d.grant, p.Standing{
		Meter:  d.grant.Meter, // which only the ledger can read
		Device: d.Device, Account: ada.id, Key: p.PublicKeyOf(d.Key), Name: "member 0", Tip: 1, TipHead: p.ShortHead(d.Head(1)),
		Allowance: 990, Granted: 1, Expires: w.now.Add(fixture.Lifetime), Lifetime: fixture.Lifetime, Request: 2, Accounts: 3, Origin: w.view(ada.id).Origin,
		Keep: 990, // it could not win back what it gave
	})
}

func TestWhatChangesNothingTakesNoRoomInTheArchive(t *testing.T) {
	w, _, d, shop := market(t)
	first := d.Sync(1, 0, p.Request{Number: 1})
	d.pay(shop, 10)
	d.pay(shop, 1000)
	equal(t, w.apply(d.Sync(1, 1, p.Request{Number: 1})).Code, p.OK) // an old request, but a new entry
	w.refuses(first, p.StaleRequest)
	w.refuses(d.Sync(2, 1, p.Request{}), p.OK)
	w.refuses(d.Sync(2, 1, p.Request{Number: 9, Basis: p.Basis{Request: 8}}), p.Ahead)
	equal(t, w.last.Results[0].Standing.Request, 1)
	over := d.Sync(2, 2, p.Request{})
	equal(t, w.apply(over).Code, p.OverGrant)
	equal(t, len(w.last.Postings), 0)
	equal(t, len(w.last.Block.Commands), 1) // or a replay would not bar it
	w.refuses(over, p.OverGrant)
}

func TestAFullTailMayLeaveAGapButAShorterOneMayNot(t *testing.T) {
	for tail, want := range map[uint64]p.Code{p.MaxTailEntries: p.Gap, p.MaxTailEntries - 1: p.BadTail} {
		w, _, d, shop := market(t)
		for range tail + 2 {
			d.pay(shop, 1)
		}
		payment := d.Payment(1, d.Last())
		payment.Since = 0
		payment.Sign(coop.Ledger, d.Key)
		equal(t, w.apply(p.Command{HandIn: payment}.Encode(coop.Ledger)).Code, want)
	}
}
