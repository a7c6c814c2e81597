package ledger_test

import (
	"crypto/ed25519"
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
	return w.order(p.Action{Kind: p.Withdraw, Key: p.PublicKeyOf(whose), Batch: batchOf(o)}, key).Code
}

func (w *world) inboxAt(height uint64, key ed25519.PrivateKey) *p.Inbox {
	return fixture.Must(w.Inbox(&p.Query{Height: height, Key: p.PublicKeyOf(key)}))
}

func (w *world) proposals() []p.Proposal { return w.inboxAt(w.Height(), coop.Stewards[1]).Proposals }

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
	first, then := w.Height(), w.proposals()
	equal(t, w.apply(then[0].Order).Code, p.NotAllowed)
	equal(t, w.propose(o, p.ShortHash{}, ben), p.OK)
	equal(t, w.apply(w.proposals()[0].Order).Account, 1)
	require.Equal(t, then, w.inboxAt(first, ben).Proposals)

	w.restart()
	now := w.proposals()
	require.Len(t, now, 1)
	equal(t, now[0].Decided, w.now)
	equal(t, now[0].Account, 1)
	equal(t, w.withdraw(o, ada, ada), p.NotWaiting)
	w.wait(31 * oneDay)
	require.Empty(t, w.proposals())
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
	for _, proposal := range w.proposals() {
		equal(t, proposal.Decided, w.now)
	}
}

func TestOneStewardFillsOnlyTheirOwnRoomInTheInbox(t *testing.T) {
	for _, size := range []int{1, p.MaxOpenings} {
		w, code, count := newWorld(t), p.OK, 0
		propose := func(steward int) p.Code {
			o := p.NewOrder(openings(size, 1), w.now.Add(oneDay))
			return w.propose(o, batchOf(o), coop.Stewards[steward])
		}
		for ; code == p.OK && count <= min(512, 110*p.MaxOpenings/size); count++ {
			code = propose(0)
		}
		equal(t, code, p.InboxFull)
		equal(t, w.inboxAt(w.Height(), coop.Stewards[0]).More, size > 1)
		equal(t, propose(1), p.OK)
		w.wait(3 * oneDay / 2)
		equal(t, propose(0), p.InboxFull)
		w.wait(oneDay)
		equal(t, propose(0), p.OK)
		require.Len(t, w.proposals(), 2)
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
	require.Empty(t, w.inboxAt(w.Height(), clerk).Proposals)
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
}
