package ledger_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// troubled returns a ledger in which Ada has paid the shop 100, has a hold of 900 with an advance
// of 300 against it, and has a second phone that is barred and carries the advance.
func troubled(t *testing.T) (w *world, ada, shop *household) {
	w, ada, d, shop := market(t)
	d.pay(shop, 100)
	d.sync(1000)
	w.fund(300)
	w.wait(2 * fixture.Lifetime)
	cheat := ada.phones[1]
	cheat.sync(1000)
	w.fund(350)
	w.apply(cheat.rubbish())
	return w, ada, shop
}

// rubbish returns a hand-in whose tail does not open.
func (d *phone) rubbish() []byte {
	payment := &p.Payment{Key: p.PublicKeyOf(d.Key), Device: d.Device, Seq: 1, Entry: fixture.Spend(1, 1)}
	payment.Sign(coop.Ledger, d.Key)
	return p.Command{HandIn: payment}.Encode(coop.Ledger)
}

func TestTheOverviewAddsUpTheWholeLedger(t *testing.T) {
	w, _, _ := troubled(t)
	require.Equal(t, &p.Overview{
		Height: w.Height(), Time: w.now, Accounts: 2, Devices: 3, Spends: 1,
		Credit: 300, Limits: 1000, Escrow: 1200, Held: 900, Holds: 1, Advanced: 300, Barred: 1, ReserveLimit: 350, ReserveFree: 50,
	}, fixture.Must(w.Overview(w.Height())))
	equal(t, w.DeviceCount(), 3)
}

func TestAnAccountIsShownAsItStands(t *testing.T) {
	w, ada, shop := troubled(t)
	barredAt, held, cheat := w.Height(), ada.phones[0], ada.phones[1]
	for _, a := range []p.Action{{Kind: p.Pause}, {Kind: p.Suspend}, {Kind: p.SetLimit, Amount: 800}, {Kind: p.ReportLost, Device: held.Device}} {
		a.Account = ada.id
		equal(t, w.order(a).Code, p.OK)
	}
	w.order(p.Action{Kind: p.AddDevice, Account: shop.id, Key: fixture.Public("till"), Name: "till"})
	w.restart()

	v := *w.view(ada.id)
	first, second := v.Devices[0], v.Devices[1]
	require.Equal(t, p.AccountView{
		Opened:  fixture.Founded,
		Account: ada.id, Name: "member 0", Height: w.Height(), Time: w.now, Recovery: p.PublicKeyOf(ada.recovery), Devices: v.Devices,
		Origin:  p.OriginOf(coop.Ledger, "member 0", p.PublicKeyOf(ada.recovery)),
		Balance: 200, Limit: 1000, SetLimit: 800, Escrow: 1200, Held: 900, Advanced: 300, AdvanceCap: 400, Lendable: 50, Paused: true, Suspended: true,
	}, v)
	require.Equal(t, []any{held.Device, p.PublicKeyOf(held.Key), p.MaxAmount, true}, []any{first.Device, first.Key, first.Cap, first.Lost})
	equal(t, second.BarredAt, barredAt)
	till := w.view(shop.id).Devices[1]
	require.Equal(t, []any{"till", p.Time(0)}, []any{till.Name, till.Expires})
	require.NotNil(t, w.view(p.Reserve).Devices, "JSON must have a list")
	require.Equal(t, &p.Proof{Device: cheat.Device, Account: ada.id, Reason: p.BadTail, Height: barredAt}, fixture.Must(w.Proof(w.Height(), cheat.Device)))
}

func TestWhatTheReserveCanLendIsShownAsOfTheHeightAsked(t *testing.T) {
	w, ada, _ := troubled(t)
	before := w.Height()
	w.fund(1000)
	ada.phones[0].surrender()
	ada.phones[0].sync(0)
	equal(t, w.view(ada.id).Advanced, 0)
	equal(t, w.view(ada.id).Lendable, 500)
	equal(t, fixture.Must(w.Account(before, ada.id)).Lendable, 50)
}

func TestASpendIsConfirmedFromTheHeightOfItsBlockAndNoEarlier(t *testing.T) {
	w, _, d, shop := market(t)
	d.pay(shop, 600)
	d.pay(shop, 600)
	d.sync(0)
	ids := []p.SpendID{{Device: d.Device, Seq: 1}, {Device: d.Device, Seq: 2}, {Device: 1000, Seq: 1}}
	require.Equal(t, []p.SpendView{{SpendID: ids[0], Confirmed: true, Barred: p.OverGrant}, {SpendID: ids[1], Barred: p.OverGrant}, {SpendID: ids[2]}},
		fixture.Must(w.Spends(w.Height(), ids)))
	require.Equal(t, []p.SpendView{{SpendID: ids[0]}}, fixture.Must(w.Spends(w.Height()-1, ids[:1])))
	for id, balance := range map[p.AccountID]p.Amount{1: -600, shop.id: 600} {
		equal(t, w.view(id).Balance, balance)
		equal(t, fixture.Must(w.Account(w.Height()-1, id)).Balance, 0)
	}
}

func codeOf[T any](_ T, err error) p.Code { return p.CodeOf(err) }

func TestABarredDeviceIsNotDeniedFromAnOlderHeight(t *testing.T) {
	w, _, d, shop := market(t)
	before := w.Height()
	d.pay(shop, 1200)
	d.sync(0)
	equal(t, codeOf(w.Proof(before, d.Device)), p.StaleHeight)
	equal(t, codeOf(w.Proof(w.Height(), d.Device)), p.OK)
}

func TestWhatTheLedgerDoesNotHaveIsRefusedByName(t *testing.T) {
	w, ada, d, shop := market(t)
	now, soon := w.Height(), w.Height()+1
	equal(t, codeOf(w.Account(now, shop.id+1)), p.UnknownAccount)
	equal(t, codeOf(w.Proof(now, d.Device)), p.UnknownDevice)
	equal(t, codeOf(w.Proof(now, 1000)), p.UnknownDevice)
	equal(t, codeOf(w.Account(soon, ada.id)), p.Unavailable)
	equal(t, codeOf(w.Accounts(&p.Query{Height: soon})), p.Unavailable)
	equal(t, codeOf(w.Spends(soon, nil)), p.Unavailable)
	equal(t, codeOf(w.Proof(soon, d.Device)), p.Unavailable)
}

func TestStewardsFindAccountsByNameAndByTrouble(t *testing.T) {
	w, ada, shop := troubled(t)
	away := w.open(10, 1)
	away.phones[0].sync(10)
	ada.phones[1].surrender()
	ada.phones[1].sync(0)
	w.wait(fixture.Lifetime)
	for name, c := range map[string]struct {
		query p.Query
		want  []p.AccountID
		next  p.AccountID
	}{
		"a page":         {p.Query{Account: ada.id, Limit: 2}, []p.AccountID{ada.id, shop.id}, away.id},
		"by name":        {p.Query{Search: "MEMBER 1", Limit: 1}, []p.AccountID{shop.id}, away.id},
		"with a hold":    {p.Query{Only: p.OnlyHeld, Limit: 2}, []p.AccountID{ada.id, away.id}, 0},
		"barred devices": {p.Query{Only: p.OnlyBarred}, []p.AccountID{ada.id}, 0},
	} {
		c.query.Height = w.Height()
		page := fixture.Must(w.Accounts(&c.query))
		var got []p.AccountID
		for _, v := range page.Accounts {
			got = append(got, v.Account)
		}
		require.Equal(t, []any{c.want, c.next}, []any{got, page.Next}, name)
	}
}

func TestALostDeviceMayAskOnlyAboutSpendsThatItAlreadyKnows(t *testing.T) {
	w, ada, d, _ := market(t)
	w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: d.Device})
	for i, change := range []func(*p.Query){
		func(*p.Query) {},
		func(q *p.Query) { q.ShortHashes = nil },
		func(q *p.Query) { q.Kind = p.QueryStatement },
		func(q *p.Query) { q.Key = fixture.Public("stranger") },
		func(q *p.Query) { q.Account = 1000 },
	} {
		q := &p.Query{Kind: p.QuerySpends, Account: ada.id, ShortHashes: []p.ShortHash{{1}}, Key: p.PublicKeyOf(d.Key), Time: w.now}
		change(q)
		equal(t, codeOf(w.MayRead(q)) == p.OK, i == 0)
	}
}

func TestAQueryExpiresByTheLedgersClock(t *testing.T) {
	w, ada, d, _ := market(t)
	q := &p.Query{Kind: p.QueryUpdate, Account: ada.id, Key: p.PublicKeyOf(d.Key), Time: w.Time().Add(-p.QueryLifetime)}
	equal(t, codeOf(w.MayRead(q)), p.OK)
	q.Time--
	equal(t, codeOf(w.MayRead(q)), p.StaleHeight)
}

func TestAnAccountsDevicesShareOneAllowanceWhichNoLostDeviceCanUseUp(t *testing.T) {
	w, ada, d, _ := market(t)
	holder := func(key ed25519.PrivateKey) ledger.Holder {
		return fixture.Must(w.MayRead(&p.Query{Kind: p.QuerySpends, Account: ada.id, ShortHashes: []p.ShortHash{{1}}, Key: p.PublicKeyOf(key), Time: w.now}))
	}
	sibling := holder(ada.phones[1].Key)
	equal(t, holder(d.Key), sibling)
	w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: d.Device})
	require.Len(t, map[ledger.Holder]bool{{}: true, sibling: true, holder(d.Key): true, holder(ada.recovery): true}, 4)
}

func TestANodeIsToldWhichCommandsAreReplaysAndWhichMayHideAFork(t *testing.T) {
	w, ada, d, shop := market(t)
	d.pay(shop, 1)
	d.pay(shop, 1)
	sync, pause := d.request(0), coop.OrderAfter(w.Point(), p.Action{Kind: p.Pause, Account: ada.id}, w.now)
	w.apply(sync, pause)
	d.pay(shop, 1)
	stranger := d.backup()
	stranger.Device = 1000
	twin := d.backup()
	twin.Entries = slices.Clone(twin.Entries[:1])
	twin.pay(shop, 2)
	for name, c := range map[string]struct {
		raw    []byte
		effect ledger.Effect
		outran bool
	}{
		"the same sync":     {sync, ledger.Retries, false},
		"an older sync":     {d.Sync(1, 2, p.Request{Number: d.requests - 1}), ledger.Repeats, false},
		"a new request":     {d.Sync(1, 2, p.Request{Number: d.requests + 1}), ledger.Changes, false},
		"an outrun request": {d.Sync(1, 1, p.Request{Number: d.requests + 1}), ledger.Retries, true},
		"after a gap":       {d.Sync(4, 3, p.Request{Number: d.requests + 1}), ledger.Retries, false},
		"on a lost answer":  {d.Sync(1, 3, p.Request{Basis: p.Basis{Request: d.requests + 1}}), ledger.Retries, false},
		"a new entry":       {d.Sync(1, 3, p.Request{}), ledger.Changes, false},
		"a release":         {d.Log.Sync(1, 2, p.Request{Release: p.Release{Through: d.requests}}), ledger.Changes, false},
		"an old receipt":    {d.HandIn(0, 1), ledger.Repeats, true},
		"a fork at the tip": {twin.HandIn(0, 2), ledger.Bars, false},
		"no entry":          {d.Sync(1, 0, p.Request{}), ledger.Repeats, false},
		"a stranger's":      {stranger.HandIn(0, 1), ledger.Repeats, false},
		"rubbish":           {d.rubbish(), ledger.Bars, false},
		"the same order":    {pause, ledger.Repeats, false},
		"a new order":       {coop.OrderAfter(w.Point(), p.Action{Kind: p.Pause}, w.now), ledger.Changes, false},
		"an expired order":  {coop.OrderAfter(w.Point(), p.Action{Kind: p.Pause}, w.now-1), ledger.Repeats, false},
	} {
		v := verify(t, [][]byte{c.raw})[0]
		require.Equal(t, c.effect, w.EffectOf(v), name)
		require.Equal(t, c.outran, v.Segment != nil && w.Outran(v.Segment), name)
		require.False(t, w.Futile(v), name)
	}
	equal(t, w.Futile(verify(t, [][]byte{stranger.request(0)})[0]), false)
	w.apply(d.rubbish())
	equal(t, w.Futile(verify(t, [][]byte{d.HandIn(0, 1)})[0]), false) // a payee's, not the cheat's
	equal(t, w.EffectOf(verify(t, [][]byte{d.rubbish()})[0]), ledger.Repeats)
	equal(t, w.Outran(new(d.Segment(1, 1))), false) // it is barred already
}

func TestAStoppedDevicesSyncIsFutileOnlyIfItCanMoveNoMoney(t *testing.T) {
	for _, kind := range []p.ActionKind{p.ReportLost, p.Suspend, "barred"} {
		w, ada, d, shop := market(t)
		if kind == "barred" {
			w.apply(d.rubbish())
		} else {
			w.order(p.Action{Kind: kind, Account: ada.id, Device: d.Device})
		}
		futile := func() bool { return w.Futile(verify(t, [][]byte{d.request(0)})[0]) }
		equal(t, futile(), true)
		padded := d.backup()
		for _, amount := range []p.Amount{1, 2000, 2000} { // it claims a grant that would cover them, and gives it back
			padded.pay(shop, amount)
			request := p.Request{Number: 99, Basis: p.Basis{Allowance: p.MaxAmount}, Release: p.Release{Through: 99}}
			equal(t, w.Futile(verify(t, [][]byte{padded.Sync(1, padded.Last(), request)})[0]), padded.Last() == 3)
		}
		d.pay(shop, 1000)
		equal(t, futile(), false)
		d.sync(0)
		d.surrender()
		equal(t, futile(), true)
	}
}

func TestASuspendedAccountsHandInIsFutileIfItOnlyWaits(t *testing.T) {
	w, ada, _, shop := market(t)
	grantless := ada.phones[1]
	grantless.pay(shop, 800)
	v := verify(t, [][]byte{grantless.HandIn(0, 1)})[0]
	equal(t, w.Futile(v), false)
	w.order(p.Action{Kind: p.Suspend, Account: ada.id})
	equal(t, w.Futile(v), true)
}

func TestThePastIsForgottenOnceItsRowsHaveBeenWrittenOver(t *testing.T) {
	w, ada, d, shop := market(t)
	w.KeepBalances(8)
	for range 20 { // each block changes two balances, however often
		d.pay(shop, 1)
		d.pay(shop, 1)
		d.sync(0)
	}
	for behind := range uint64(5) {
		equal(t, fixture.Must(w.Account(w.Height()-behind, shop.id)).Balance, p.Amount(40-2*behind))
		equal(t, fixture.Must(w.Account(w.Height()-behind, ada.id)).Devices[0].Tip, 40-2*behind)
	}
	equal(t, codeOf(w.Overview(w.Height()-5)), p.StaleHeight)
	w.restart()
	equal(t, codeOf(w.Overview(w.Height()-1)), p.StaleHeight)
}
