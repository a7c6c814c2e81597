package ledger_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func TestWhoMayDoWhat(t *testing.T) {
	const device, recovery, stewards = 1, 2, 3
	for kind, least := range map[p.ActionKind]int{
		p.Pause:     device,
		p.AddDevice: recovery, p.CapDevice: recovery, p.ReportLost: recovery, p.Resume: recovery, p.ReplaceRecovery: recovery,
		p.OpenAccounts: stewards, p.Suspend: stewards, p.Reinstate: stewards, p.SetLimit: stewards,
		p.Invite: stewards, p.SetAdvanceCap: stewards, p.ChangeCommittee: stewards,
	} {
		for rank := range 4 {
			w, ada, d, shop := market(t)
			keys := [][]ed25519.PrivateKey{
				{coop.Stewards[0], shop.recovery, shop.phones[0].Key}, {d.Key}, {ada.recovery}, coop.Stewards[1:],
			}[rank]
			action := p.Action{
				Kind: kind, Account: ada.id, Device: ada.phones[1].Device, Amount: 5, Key: fixture.Public("new"),
				Openings: []p.Opening{{Name: "Bo"}}, Committee: fixture.Committee(1, 4),
			}
			want := p.OK
			if rank < least {
				want = p.NotAllowed
			}
			raw := coop.OrderAfter(w.Point(), action, w.now, keys...)
			admitted := p.CodeOf(w.Admit(verify(t, [][]byte{raw})[0]))
			if got := w.apply(raw).Code; got != want || admitted != want {
				t.Errorf("%s by rank %d: admitted %q, applied %q, want %q", kind, rank, admitted, got, want)
			}
		}
	}
}

func TestAnOrderTakesEffectOnceAndARefusedOneNever(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 5)
	later := w.now.Add(fixture.Lifetime)
	pause := coop.Order(p.Action{Kind: p.Pause, Account: ada.id}, later, ada.phones[0].Key)
	sixth := coop.Order(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("sixth")}, later, ada.recovery)
	open := coop.Order(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Bo"}}}, later)
	equal(t, w.apply(pause).Code, p.OK)
	equal(t, w.apply(sixth).Code, p.TooManyDevices)
	opened := w.apply(open)

	w.order(p.Action{Kind: p.Resume, Account: ada.id}, ada.recovery)
	w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: ada.phones[4].Device}, ada.recovery)
	w.wait(fixture.Lifetime / 2)
	equal(t, w.apply(open), opened)
	for range 2 {
		w.apply(pause, sixth, open)
		equal(t, len(w.last.Block.Commands), 0)
		w.wait(fixture.Lifetime)
	}
	equal(t, w.apply(open).Code, p.OrderExpired)
	equal(t, w.order(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("sixth")}, ada.recovery).Code, p.OK)
}

func TestAStoppedDeviceKeepsItsGrantAndGetsNoRefillOrRenewal(t *testing.T) {
	for kind, want := range map[p.ActionKind]p.Code{p.Pause: p.Paused, p.Suspend: p.Suspended, p.ReportLost: p.Lost} {
		w := newWorld(t)
		ada, shop := w.open(1000, 2), w.open(0, 0)
		d := ada.phones[0]
		d.sync(0)
		w.wait(1000)
		before := w.view(ada.id).Devices[0]
		w.order(p.Action{Kind: kind, Account: ada.id, Device: d.Device})
		d.pay(shop, 10)
		equal(t, d.sync(1000), want)
		equal(t, d.grant.Allowance, before.Escrow-10)
		equal(t, d.grant.Expires, before.Expires)
		equal(t, w.view(shop.id).Balance, 10)
	}
}

func TestAReplacedRecoveryKeyDoesNotInheritTheThiefsQuotas(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 0)
	key, keys := ada.recovery, 0
	newKey := func() ed25519.PrivateKey { keys++; return fixture.Key(fmt.Sprint("key ", keys)) }
	order := func(a p.Action, by ...ed25519.PrivateKey) p.Result {
		a.Account, w.now = ada.id, w.now+1
		return w.apply(coop.OrderAfter(w.Point(), a, w.now.Add(p.MaxOrderLife), by...))
	}
	add := func() p.Result { return order(p.Action{Kind: p.AddDevice, Key: p.PublicKeyOf(newKey())}, key) }
	replace := func(by ...ed25519.PrivateKey) p.Code {
		next := newKey()
		code := order(p.Action{Kind: p.ReplaceRecovery, Key: p.PublicKeyOf(next)}, by...).Code
		if w.restart(); code == p.OK {
			key = next
		}
		return code
	}
	useUp := func() (devices int) {
		for added := add(); added.Code == p.OK; added = add() {
			order(p.Action{Kind: p.ReportLost, Device: added.Device}, key)
			devices++
		}
		for order(p.Action{Kind: p.Resume}, key).Code == p.OK {
		}
		return devices
	}
	equal(t, useUp(), 64)
	equal(t, replace(key), p.OK)
	equal(t, useUp(), 64)
	equal(t, replace(key), p.TooManyOrders) // or a member could fill the ledger's memory
	equal(t, replace(), p.OK)               // by the stewards
	equal(t, replace(key), p.OK)
	equal(t, add().Code, p.OK)
	equal(t, replace(key), p.OK)
	equal(t, useUp(), 63)
}

func TestAPageOfAccountsAlwaysFitsAnAnswer(t *testing.T) {
	w := newWorld(t)
	name := strings.Repeat("<", p.MaxNameBytes) // JSON takes six bytes for each
	opening := p.Opening{Name: name, Limit: p.MaxAmount / 1000}
	for i := range p.MaxDevices {
		opening.Devices = append(opening.Devices, p.Enrolment{Key: fixture.Public(fmt.Sprint(i)), Name: name})
	}
	for range p.MaxPage / 250 {
		w.now++
		equal(t, w.order(p.Action{Kind: p.OpenAccounts, Openings: slices.Repeat([]p.Opening{opening}, 250)}).Code, p.OK)
	}
	for next := p.AccountID(1); next <= p.MaxPage; {
		page := fixture.Must(w.Accounts(&p.Query{Height: w.Height(), Account: next}))
		equal(t, page.Accounts[0].Account, next)
		next += p.AccountID(len(page.Accounts))
		equal(t, page.Next, next%(p.MaxPage+1))
		if size := len(fixture.Must(json.Marshal(p.View{Accounts: page}))); size > p.MaxAnswerBytes*3/4 {
			t.Fatalf("a page takes %d bytes, which leaves no room for larger figures", size)
		}
	}
}

func TestOnlyAnAccountsKeysAndTheStewardsMayReadIt(t *testing.T) {
	w, ada, d, shop := market(t)
	lost := ada.phones[1]
	w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: lost.Device}, lost.Key)
	mayRead := func(kind p.QueryKind, key ed25519.PrivateKey) bool {
		return codeOf(w.MayRead(&p.Query{Time: w.now, Kind: kind, Account: ada.id, Key: p.PublicKeyOf(key)})) == p.OK
	}
	for i, key := range []ed25519.PrivateKey{coop.Stewards[2], ada.recovery, d.Key, lost.Key, shop.recovery} {
		equal(t, mayRead(p.QueryStatement, key), i < 3)
		equal(t, mayRead(p.QueryAccounts, key), i < 1)
	}
	equal(t, codeOf(w.MayRead(&p.Query{Time: w.now, Kind: p.QueryAccount, Account: p.Reserve})), p.NotAllowed) // the zero key
}

func TestLimitsCannotAddUpToAnOverflow(t *testing.T) {
	w := newWorld(t)
	huge := p.Action{Kind: p.OpenAccounts, Openings: slices.Repeat([]p.Opening{{Limit: p.MaxAmount}}, p.MaxOpenings)}
	for range 10 {
		equal(t, w.order(huge).Code, p.OK)
	}
	equal(t, w.order(huge).Code, p.LedgerFull)
	equal(t, w.order(p.Action{Kind: p.SetLimit, Account: p.Reserve, Amount: 1}).Code, p.LedgerFull)
	equal(t, w.order(p.Action{Kind: p.SetLimit, Account: 1, Amount: p.MaxAmount - 1}).Code, p.OK)
	equal(t, w.order(p.Action{Kind: p.SetLimit, Account: p.Reserve, Amount: 2}).Code, p.LedgerFull)
	equal(t, w.order(p.Action{Kind: p.SetLimit, Account: p.Reserve, Amount: 1}).Code, p.OK)
}

func TestTheOldCommitteeSignsOneHandover(t *testing.T) {
	w := newWorld(t)
	change := func(epoch uint32, n int) []byte {
		return coop.OrderAfter(w.Point(), p.Action{Kind: p.ChangeCommittee, Committee: fixture.Committee(epoch, n)}, w.now)
	}
	w.apply(change(2, 4), change(1, 7), change(1, 10))
	roster, err := coop.Follow(*w.last.Handover(coop.Certify(w.last.Outcome, 3)))
	equal(t, err, nil)
	equal(t, len(roster.Committee().Nodes), 7)
	w.apply()
	equal(t, w.last.Outcome.Epoch, 1)
}

func TestOneKeysOrdersCannotFillTheLedgersMemoryOrShutOutAnother(t *testing.T) {
	for _, life := range []p.Period{p.MaxOrderLife, 1000 * p.MaxOrderLife} {
		w := newWorld(t)
		ada := w.open(1000, 1)
		stolen := ada.phones[0]
		var flood [][]byte
		for range 1000 {
			flood = append(flood, coop.OrderAfter(w.Point(), p.Action{Kind: p.Pause, Account: ada.id}, w.now.Add(life), stolen.Key))
		}
		w.apply(flood...)
		if kept := len(w.last.Block.Commands); kept > 256 {
			t.Fatalf("the ledger remembers %d orders of one device", kept)
		}
		equal(t, w.apply(flood[999]).Code, "too_many_orders")
		w.restart()
		equal(t, w.apply(flood[999]).Code, "too_many_orders")
		equal(t, w.order(p.Action{Kind: p.Resume, Account: ada.id}, ada.recovery).Code, p.OK)
		w.wait(p.MaxOrderLife)
		equal(t, w.order(p.Action{Kind: p.Pause, Account: ada.id}, stolen.Key).Code, p.OK)
	}
}

func TestAnOrderThatCannotBeCarriedOutIsRefusedByNameEveryTime(t *testing.T) {
	w, ada, d, shop := market(t)
	twice := []p.Enrolment{{Key: fixture.Public("a")}, {Key: fixture.Public("a")}}
	for _, c := range []struct {
		action p.Action
		ahead  p.Period
		want   p.Code
	}{
		{p.Action{Kind: p.SetLimit, Account: shop.id + 1}, 0, p.UnknownAccount},
		{p.Action{Kind: p.AddDevice, Account: p.Reserve}, 0, p.NotAllowed},
		{p.Action{Kind: p.AddDevice, Account: ada.id, Key: p.PublicKeyOf(d.Key)}, 0, p.AlreadyEnrolled},
		{p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Devices: twice}}}, 0, p.AlreadyEnrolled},
		{p.Action{Kind: p.ReportLost, Account: ada.id, Device: 1000}, 0, p.UnknownDevice},
		{p.Action{Kind: p.SetLimit, Account: ada.id, Amount: 5000}, p.MaxOrderLife + 1, p.OrderExpired},
	} {
		raw := coop.OrderAfter(w.Point(), c.action, w.now.Add(c.ahead))
		equal(t, w.apply(raw).Code, c.want)
		w.refuses(raw, c.want)
	}
}

func TestAnOrderIsRememberedToItsLastMillisecondThoughItsKeyIsLost(t *testing.T) {
	w, ada, d, _ := market(t)
	retire := coop.OrderAfter(w.Point(), p.Action{Kind: p.ReportLost, Account: ada.id, Device: d.Device}, w.now.Add(day), d.Key)
	equal(t, w.apply(retire).Code, p.OK)
	w.now = w.now.Add(day)
	w.refuses(retire, p.OK)
	equal(t, w.Admit(verify(t, [][]byte{retire})[0]), nil)
}

func TestTheStewardsOrdersHaveNoQuota(t *testing.T) {
	w := newWorld(t)
	ada := w.open(0, 0)
	for i := range 130 {
		added := w.order(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public(fmt.Sprint(i))})
		equal(t, w.order(p.Action{Kind: p.ReportLost, Account: ada.id, Device: added.Device}).Code, p.OK)
	}
}

func TestARetriedOrderToRecoverIsToldThatItWorked(t *testing.T) {
	w := newWorld(t)
	order := coop.Order(p.Action{Kind: p.Recover, Committee: fixture.Committee(1, 7)}, 0)
	equal(t, w.apply(order).Code, p.OK)
	equal(t, w.apply(order).Code, p.OK)
	equal(t, w.last.Committee, nil)
	equal(t, w.apply(coop.Order(p.Action{Kind: p.Recover, Committee: fixture.Committee(1, 7)}, 1)).Code, p.BadCommittee)
}

func TestAnUnusedOrderToRecoverIsAReplayOnceItsEpochHasEnded(t *testing.T) {
	w := newWorld(t)
	unused := fixture.Must(coop.Verifier.Verify(coop.OrderAfter(w.Point(), p.Action{Kind: p.Recover, Committee: fixture.Committee(1, 4)}, w.now.Add(p.MaxOrderLife))))
	equal(t, w.EffectOf(unused), ledger.Changes)
	equal(t, w.apply(coop.Order(p.Action{Kind: p.Recover, Committee: fixture.Committee(1, 7)}, 0)).Code, p.OK)
	equal(t, w.EffectOf(unused), ledger.Repeats)
}
