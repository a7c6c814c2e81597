package ledger_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

const oneDay = p.Period(24 * 60 * 60 * 1000)

func batchOf(o *p.Order) p.ShortHash { return p.BatchOf(coop.Ledger, []*p.Order{o}) }

func signed(o *p.Order, keys ...ed25519.PrivateKey) []byte {
	o = o.Without(nil)
	for _, key := range keys {
		o.Sign(coop.Ledger, key)
	}
	return p.Command{Order: o}.Encode(coop.Ledger)
}

func (w *world) propose(o *p.Order, batch p.ShortHash, key ed25519.PrivateKey) p.Code {
	w.Helper()
	w.now++ // so that no two of these orders are the same
	return w.order(p.Action{Kind: p.Propose, Key: p.PublicKeyOf(key), Batch: batch, Proposed: signed(o, key)}, key).Code
}

func (w *world) withdraw(o *p.Order, whose, key ed25519.PrivateKey) p.Code {
	w.Helper()
	w.now++
	return w.order(p.Action{Kind: p.Withdraw, Key: p.PublicKeyOf(whose), Orders: []p.Hash{o.ID(coop.Ledger)}}, key).Code
}

func (w *world) inboxAt(height uint64, key ed25519.PrivateKey) *p.Inbox {
	return fixture.Must(w.Inbox(&p.Query{Height: height, Key: p.PublicKeyOf(key)}))
}

func (w *world) notes() []p.Note { return w.inboxAt(w.Height(), coop.Stewards[1]).Notes }

// gathered returns the one order that is in the inbox, with all its signatures.
func (w *world) gathered() []byte {
	o := fixture.Must(p.DecodeProposed(coop.Ledger, w.notes()[0].Order))
	for _, n := range w.notes() {
		o.Signatures = append(o.Signatures, n.Signatures...)
	}
	return signed(o)
}

func openings(n int, limit p.Amount) p.Action {
	a := p.Action{Kind: p.OpenAccounts}
	for range n {
		a.Openings = append(a.Openings, p.Opening{Name: strings.Repeat("m", p.MaxNameBytes), Limit: limit})
	}
	return a
}

func TestTheInboxGathersSignaturesAndTellsTheResultAtEveryHeight(t *testing.T) {
	w, ada, ben := newWorld(t), coop.Stewards[0], coop.Stewards[1]
	o := p.NewOrder(openings(p.MaxOpenings, 1), w.now.Add(oneDay))
	equal(t, w.propose(o, batchOf(o), fixture.Key("stranger")), p.NotAllowed)
	equal(t, w.propose(o, batchOf(o), ada), p.OK)
	w.restart()
	first, then := w.Height(), w.notes()
	equal(t, w.apply(w.gathered()).Code, p.NotAllowed)
	equal(t, w.propose(o, p.ShortHash{}, ben), p.OK)
	equal(t, w.apply(w.gathered()).Account, 1)
	require.Equal(t, then, w.inboxAt(first, ben).Notes)

	w.restart()
	require.Equal(t, []p.Note{{Number: 4, ID: o.ID(coop.Ledger), Decided: w.now, Account: 1}}, w.notes()[3:])
	equal(t, w.withdraw(o, ada, ada), p.NotWaiting)
	w.wait(31 * oneDay)
	require.Empty(t, w.notes())
}

func TestAForgedSignatureNeverEntersTheInbox(t *testing.T) {
	o := p.NewOrder(p.Action{Kind: p.DismissClerk}, fixture.Founded+1000)
	o.Signatures = []p.Endorsement{{Key: p.PublicKeyOf(coop.Stewards[1])}}
	_, err := coop.Verifier.Verify(coop.Order(p.Action{Kind: p.Propose, Proposed: signed(o)}, o.Expires))
	fixture.WantCode(t, err, p.BadSignature)
}

func TestAWithdrawnSignatureCountsInNoCopyButIsNoVeto(t *testing.T) {
	w, ada, ben, cy := newWorld(t), coop.Stewards[0], coop.Stewards[1], coop.Stewards[2]
	o := p.NewOrder(openings(1, 1), w.now.Add(oneDay))
	equal(t, w.propose(o, p.ShortHash{1}, cy), p.OK) // first, and under a false batch
	equal(t, w.propose(o, batchOf(o), ada), p.OK)
	equal(t, w.withdraw(o, ada, ben), p.NotAllowed)
	equal(t, w.withdraw(o, ada, ada), p.OK)
	w.restart()
	equal(t, w.propose(o, batchOf(o), ben), p.OK)
	equal(t, w.apply(signed(o, ada, ben)).Code, p.NotAllowed)
	equal(t, w.apply(signed(o, ben, cy)).Code, p.OK)
}

func TestAWithdrawalOutlastsTheSweepOfTheInbox(t *testing.T) {
	w, ada, ben := newWorld(t), coop.Stewards[0], coop.Stewards[1]
	o := p.NewOrder(openings(1, 1), w.now.Add(2*oneDay))
	equal(t, w.propose(o, batchOf(o), ada), p.OK)
	equal(t, w.withdraw(o, ada, ada), p.OK)
	w.wait(oneDay)
	equal(t, w.apply(signed(o, ada, ben)).Code, p.NotAllowed)
}

func TestOnlyTheSignaturesOfStewardsAreKeptAndEachOnce(t *testing.T) {
	w, ada := newWorld(t), coop.Stewards[0]
	o := p.NewOrder(openings(1, 1), w.now.Add(oneDay))
	equal(t, w.propose(o, p.ShortHash{}, ada), p.OK)
	require.Empty(t, w.notes())
	o.Sign(coop.Ledger, fixture.Key("stranger"))
	for range 3 {
		equal(t, w.propose(o, batchOf(o), ada), p.OK)
		equal(t, w.withdraw(o, ada, ada), p.OK)
	}
	require.Len(t, w.notes(), 3)
	require.Len(t, w.notes()[1].Signatures, 1)
}

func TestNoStewardCanAddToAnothersBatchOrDropIt(t *testing.T) {
	w, ada, ben, eve := newWorld(t), coop.Stewards[0], coop.Stewards[1], coop.Stewards[2]
	brief, lasting := p.NewOrder(openings(1, 1), w.now.Add(oneDay)), p.NewOrder(openings(1, 1), w.now.Add(30*oneDay))
	equal(t, w.propose(brief, batchOf(brief), ada), p.OK)
	equal(t, w.propose(lasting, batchOf(lasting), ada), p.OK)
	equal(t, w.propose(lasting, batchOf(brief), eve), p.OK)
	equal(t, w.withdraw(brief, ada, ada), p.OK)
	w.wait(29 * oneDay)
	equal(t, w.apply(signed(lasting, ada, ben)).Code, p.OK)
	w.wait(3 * oneDay)
	require.Len(t, w.notes(), 6)
	for _, n := range w.notes() {
		equal(t, n.ID, lasting.ID(coop.Ledger))
	}
}

func TestOneStewardFillsOnlyTheirOwnRoomInTheInbox(t *testing.T) {
	for _, size := range []int{1, p.MaxOpenings} {
		w, code, count := newWorld(t), p.OK, 0
		propose := func(steward int) p.Code {
			o := p.NewOrder(openings(size, 1), w.now.Add(oneDay))
			return w.propose(o, batchOf(o), coop.Stewards[steward])
		}
		for ; code == p.OK && count <= min(1024, 220*p.MaxOpenings/size); count++ {
			code = propose(0)
		}
		equal(t, code, p.InboxFull)
		equal(t, w.inboxAt(w.Height(), coop.Stewards[0]).More, size > 1)
		equal(t, propose(1), p.OK)
		w.wait(3 * oneDay / 2)
		equal(t, propose(0), p.InboxFull)
		w.wait(oneDay)
		equal(t, propose(0), p.OK)
		require.Len(t, w.notes(), 4) // two orders, and their signatures
	}
}

func TestTheClerkOpensAccountsWithinItsTermsUntilItIsDismissed(t *testing.T) {
	w, clerk := newWorld(t), fixture.Key("clerk")
	appoint := p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Key: p.PublicKeyOf(clerk), Limit: 100, Accounts: 4}}
	equal(t, w.order(appoint, coop.Stewards[0]).Code, p.NotAllowed)
	equal(t, w.order(appoint).Code, p.OK)
	equal(t, w.order(openings(1, 101), clerk).Code, p.NotAllowed)
	equal(t, w.order(openings(2, 100), clerk).Code, p.OK)
	equal(t, w.order(openings(5, 100)).Code, p.OK)
	w.restart()
	equal(t, w.order(openings(3, 100), clerk).Code, p.NotAllowed)
	equal(t, w.order(openings(1, 100), clerk).Code, p.OK)
	equal(t, w.order(p.Action{Kind: p.SetLimit, Account: 1, Amount: 1}, clerk).Code, p.NotAllowed)

	o := p.NewOrder(openings(1, 1), w.now.Add(oneDay))
	equal(t, w.propose(o, batchOf(o), clerk), p.NotAllowed)
	equal(t, w.propose(o, batchOf(o), coop.Stewards[0]), p.OK)
	require.Empty(t, w.inboxAt(w.Height(), clerk).Notes)
	equal(t, w.inboxAt(w.Height(), clerk).Clerk.Accounts, 1)
	mayRead := func(kind p.QueryKind) p.Code {
		_, err := w.MayRead(&p.Query{Kind: kind, Time: w.now, Key: p.PublicKeyOf(clerk)})
		return p.CodeOf(err)
	}
	equal(t, mayRead(p.QueryInbox), p.OK)
	equal(t, mayRead(p.QueryAccounts), p.NotAllowed)

	equal(t, w.order(p.Action{Kind: p.DismissClerk}).Code, p.OK)
	equal(t, w.order(openings(1, 1), clerk).Code, p.NotAllowed)
	equal(t, mayRead(p.QueryInbox), p.NotAllowed)
	_, err := w.MayRead(&p.Query{Kind: p.QueryInbox, Time: w.now}) // anyone can sign with the zero key
	fixture.WantCode(t, err, p.NotAllowed)
}

func TestAClerksOpeningDoesNotOutliveAStewardWhoMayHaveSeenItsInvitations(t *testing.T) {
	w, clerk := newWorld(t), fixture.Key("clerk")
	w.order(p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Key: p.PublicKeyOf(clerk), Limit: 100, Accounts: 4}})
	early := coop.OrderAfter(w.Point(), openings(1, 100), w.now+1000, clerk)
	w.amend(func(m *p.Committee) { m.Stewards, m.Threshold = m.Stewards[1:], 1 })
	equal(t, w.apply(early).Code, p.Superseded)
	equal(t, w.order(openings(1, 100), clerk).Code, p.OK)
}

func TestTheStewardsOpeningDoesNotOutliveAClerkWhoMayHaveSeenItsKeys(t *testing.T) {
	w := newWorld(t)
	appoint := func(name string) p.Action {
		return p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Key: fixture.Public(name), Limit: 100, Accounts: 4}}
	}
	for _, c := range []struct {
		then p.Action
		want p.Code
	}{{appoint("clerk"), p.OK}, {appoint("clerk"), p.OK}, {appoint("another"), p.Superseded}, {p.Action{Kind: p.DismissClerk}, p.Superseded}} {
		early := coop.OrderAfter(w.Point(), openings(1, 100), w.now+1000, coop.Stewards[:2]...)
		equal(t, w.order(c.then).Code, p.OK)
		equal(t, w.apply(early).Code, c.want)
		equal(t, w.order(openings(1, 100)).Code, p.OK)
	}
}

func TestAStewardsKeyIsNeverTheClerks(t *testing.T) {
	w, dara := newWorld(t), fixture.Key("dara")
	appoint := p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Key: p.PublicKeyOf(dara), Limit: 100, Accounts: 4}}
	handOver := func(newcomers ...p.Steward) {
		w.amend(func(next *p.Committee) { next.Stewards = slices.Concat(next.Stewards, newcomers) }, coop.Stewards[0], coop.Stewards[1], dara)
	}
	equal(t, w.order(appoint).Code, p.OK)
	handOver()
	equal(t, w.order(openings(1, 1), dara).Code, p.OK)
	handOver(fixture.Steward("dara"))
	equal(t, w.order(openings(2, 1), dara).Code, p.NotAllowed)
	for _, limit := range []p.Amount{101, 102} { // while she is a steward, and afterwards
		appoint.Clerk.Limit = limit
		equal(t, w.order(appoint).Code, p.StewardsKey)
		handOver()
	}
	equal(t, w.order(openings(3, 1), dara).Code, p.NotAllowed)
}

func TestAClerkWhoLeavesCannotTakeAnAccount(t *testing.T) {
	clerk := fixture.Key("clerk")
	appoint := func(name string) p.Action {
		return p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Key: fixture.Public(name), Limit: 100, Accounts: 4}}
	}
	for _, c := range []struct {
		then p.Action
		want p.Code
	}{{appoint("clerk"), p.OK}, {appoint("another"), p.NotAllowed}, {p.Action{Kind: p.DismissClerk}, p.NotAllowed}} {
		w := newWorld(t)
		equal(t, w.order(appoint("clerk")).Code, p.OK)
		invite := func(letter string) p.Action {
			return p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: letter, Recovery: fixture.Public(letter), Invited: true}}}
		}
		accept := func(account p.AccountID, letter string) p.Code {
			return w.order(p.Action{Kind: p.AcceptInvitation, Account: account, Key: fixture.Public("phone"), Recovery: fixture.Public("sheet")}, fixture.Key(letter)).Code
		}
		clerks, stewards := w.order(invite("clerk's"), clerk).Account, w.order(invite("stewards'")).Account
		equal(t, w.order(c.then).Code, p.OK)
		equal(t, accept(clerks, "clerk's"), c.want)
		equal(t, accept(stewards, "stewards'"), p.OK)
	}
}
