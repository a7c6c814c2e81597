package ledger_test

import (
	"testing"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

func TestABookkeeperReadsOneAccountAndDoesNothingElseUntilWithdrawn(t *testing.T) {
	w, key := newWorld(t), fixture.Key("bookkeeper")
	shop, other := w.open(100, p.MaxDevices), w.open(100, 0)
	reads := func(kind p.QueryKind, account p.AccountID) bool {
		_, err := w.MayRead(&p.Query{Kind: kind, Account: account, Key: p.PublicKeyOf(key), Time: w.now})
		return err == nil
	}
	appoint := p.Action{Kind: p.AppointBookkeeper, Account: shop.id, Key: p.PublicKeyOf(key)}
	equal(t, w.order(appoint, shop.phones[0].Key).Code, p.NotAllowed)
	equal(t, w.order(appoint, shop.recovery).Code, p.OK)
	w.restart()
	equal(t, reads(p.QueryAccount, shop.id) && reads(p.QueryStatement, shop.id) && w.view(shop.id).Bookkeeper, true)
	equal(t, reads(p.QueryStatement, other.id), false)
	for _, kind := range []p.QueryKind{p.QueryUpdate, p.QuerySpends, p.QueryName, p.QueryMatch, p.QueryAccounts, p.QueryBalances, p.QueryJournal, p.QueryInbox} {
		equal(t, reads(kind, shop.id), false)
	}
	for _, spec := range p.ActionSpecs {
		order := p.NewOrder(p.Action{Kind: spec.Kind, Account: shop.id, Key: appoint.Key, Committee: nextCommittee()}, w.now)
		order.Sign(coop.Ledger, key)
		_, allowed := w.SignerOf(order)
		equal(t, allowed, false)
	}

	for _, end := range []func() p.Result{
		func() p.Result {
			return w.order(p.Action{Kind: p.DismissBookkeeper, Account: shop.id}, shop.phones[0].Key)
		},
		func() p.Result {
			return w.order(p.Action{Kind: p.AppointBookkeeper, Account: shop.id, Key: fixture.Public("successor")}, shop.recovery)
		},
		func() p.Result {
			return w.order(p.Action{Kind: p.Invite, Account: shop.id, Key: fixture.Public("invitation")})
		},
	} {
		equal(t, w.order(appoint).Code, p.OK)
		held := coop.OrderAfter(w.Point(), appoint, w.now+1000)
		equal(t, end().Code, p.OK)
		equal(t, w.apply(held).Code, p.Superseded)
		equal(t, reads(p.QueryStatement, shop.id), false)
	}
}

// The ledger that goes on cannot tell which of these keys the lost blocks had withdrawn, or used up.
func TestAnAcceptedLossRevivesNoBookkeeperClerkOrInvitation(t *testing.T) {
	for _, loss := range []bool{false, true} {
		w, bookkeeper, clerk := newWorld(t), fixture.Public("bookkeeper"), fixture.Public("clerk")
		shop := w.open(100, 1)
		ada, letter := w.invited()
		appoint := func() {
			equal(t, w.order(p.Action{Kind: p.AppointBookkeeper, Account: shop.id, Key: bookkeeper}, shop.recovery).Code, p.OK)
			equal(t, w.order(p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Name: "Cy", Key: clerk, Accounts: 1}}).Code, p.OK)
		}
		wantReaders := func(want bool) {
			t.Helper()
			equal(t, codeOf(w.MayRead(&p.Query{Kind: p.QueryStatement, Account: shop.id, Key: bookkeeper, Time: w.now})) == p.OK, want)
			equal(t, codeOf(w.MayRead(&p.Query{Kind: p.QueryInbox, Key: clerk, Time: w.now})) == p.OK, want)
			equal(t, w.view(shop.id).Bookkeeper, want)
		}
		appoint()
		recovery := lossOf(nextCommittee())
		if !loss {
			recovery.Archives = nil
		}
		equal(t, w.order(recovery).Code, p.OK)
		wantReaders(!loss)
		w.wait(1000)
		w.restart()
		wantReaders(!loss)
		equal(t, w.accept(ada, "finder", letter) == p.OK, !loss)

		appoint()
		wantReaders(true)
		equal(t, w.order(p.Action{Kind: p.Invite, Account: ada, Key: fixture.Public("second letter")}).Code, p.OK)
		equal(t, w.accept(ada, "ada", fixture.Key("second letter")), p.OK)
	}
}
