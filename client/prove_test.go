package client_test

import (
	"context"
	"encoding/base64"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/client/clienttest"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	"ferrowmere.coop/tallyline/protocol"
)

// confirmed makes a payment, and has it confirmed.
func (c counter) confirmed(to protocol.AccountID, amount protocol.Amount, ref string) protocol.SpendID {
	paid := fixture.Must(c.Spend(device.Bill{To: to, Amount: amount, Ref: ref}))
	c.visit()
	return protocol.SpendID{Device: c.Identity().Device, Seq: paid.Seq}
}

func (c counter) prove(id protocol.SpendID) (string, error) {
	return c.n.client().ReaderOf(c.Device).Prove(c.n.soon(), c.Identity().Account, id)
}

func bytesOfProof(proof string) []byte {
	return fixture.Must(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(proof, "tallyproof1:")))
}

func (n *network) acceptLossKeepingTheKeys() {
	n.Order(protocol.Action{Kind: protocol.Recover, Committee: n.Roster().Committee().Next(), Archives: []int{0, 1, 2, 3, 4}})
	n.Pass(time.Second)
}

func TestThePayerAndThePayeeProveAnOldPaymentAndNothingElse(t *testing.T) {
	n := newNetwork(t)
	ada, shop, other := n.openCounters(100_00, 1)[0], n.openCounters(0, 1)[0], n.openCounters(0, 1)[0]
	ada.confirmed(other.account(), 7_77, "a secret")
	id := ada.confirmed(shop.account(), 12_50, "rent")
	confirmed := protocol.TimeOf(n.Now())
	n.Pass(3 * 365 * 24 * time.Hour)
	n.HandOver()
	n.HandOver()

	for _, party := range []counter{ada, shop} {
		proof := fixture.Must(party.prove(id))
		p := fixture.Must(n.Founding.CheckProof(proof))
		require.Equal(t, []any{ada.account(), shop.account(), protocol.Amount(12_50), "rent", id.Device, id.Seq, uint32(2), false, false},
			[]any{p.From, p.To, p.Amount, p.Ref, p.Device, p.Seq, p.Epoch, p.SignersLeft, p.LossSince})
		require.InDelta(t, int64(confirmed), int64(p.Confirmed), 1000)
		require.WithinDuration(t, n.Now(), p.Made.Std(), protocol.QueryLifetime.Std())
		require.Equal(t, p, fixture.Must(n.Roster().CheckProof("\ufeff "+proof[:30]+"\r\n"+proof[30:]+"\n")))

		_, body, _ := strings.Cut(string(bytesOfProof(proof)), `{"spends":`)
		require.Regexp(t, `^\[\{"device":\d+,"seq":2,"confirmed":true,"line":\{[^{}]*\}\}\]\}`, body)
	}
	fixture.WantCode(t, errOf(other.prove(id)), protocol.NotProvable)
}

func TestOnlyAConfirmedPaymentThatReachedItsPayeeIsProved(t *testing.T) {
	n := newNetwork(t)
	ada, shop := n.openCounters(100_00, 1)[0], n.openCounters(0, 1)[0]
	_, err := ada.prove(ada.confirmed(shop.account()+50, 1_00, ""))
	fixture.WantCode(t, err, protocol.NotProvable)
	require.ErrorContains(t, err, "came back")

	saved := protocol.SpendID{Device: ada.Identity().Device, Seq: fixture.Must(ada.Spend(device.Bill{To: shop.account(), Amount: 1})).Seq}
	for _, id := range []protocol.SpendID{saved, {Device: 99, Seq: 1}} {
		fixture.WantCode(t, errOf(ada.prove(id)), protocol.NotProvable)
	}
}

func TestAProofDoesNotTellThatADeviceIsBarred(t *testing.T) {
	n := newNetwork(t)
	own, shop := n.openCounters(100_00, 2), n.openCounters(0, 1)[0]
	cheat := own[0]
	id := cheat.confirmed(shop.account(), 1_00, "")
	twin := cheat.backup()
	fixture.Must(shop.Receive(cheat.pay(shop.member, 2_00)))
	_, _ = shop.Receive(twin.pay(shop.member, 3_00))
	for range 3 {
		shop.settle(true)
	}
	require.Equal(t, protocol.Forked, cheat.barred())

	for _, party := range []counter{own[1], shop} {
		proof := fixture.Must(party.prove(id))
		require.NotContains(t, string(bytesOfProof(proof)), "barred")
		require.EqualValues(t, 1_00, fixture.Must(n.Founding.CheckProof(proof)).Amount)
	}
	require.ErrorContains(t, errOf(cheat.prove(id)), "another of the account's devices")
}

func TestNoChangeToAProofPasses(t *testing.T) {
	n := newNetwork(t)
	ada, shop := n.openCounters(100_00, 1)[0], n.openCounters(0, 1)[0]
	id := ada.confirmed(shop.account(), 12_50, "rent")
	n.HandOver()
	raw := bytesOfProof(fixture.Must(ada.prove(id)))
	check := func(raw []byte) error {
		return errOf(n.Founding.CheckProof("tallyproof1:" + base64.RawURLEncoding.EncodeToString(raw)))
	}
	require.NoError(t, check(raw))
	for i := range raw {
		changed := slices.Clone(raw)
		changed[i] ^= 1 << (i % 8)
		require.Error(t, check(changed), "byte %d changed", i)
		require.Error(t, check(raw[:i]), "cut at byte %d", i)
	}
	fixture.WantCode(t, check(append(raw, 0)), protocol.BadProof)
	for _, text := range []string{"", "tally1:AAAA", strings.Repeat("tallyproof1:", protocol.MaxProofBytes/12+1)} {
		fixture.WantCode(t, errOf(n.Founding.CheckProof(text)), protocol.NotAProof)
	}
	fixture.WantCode(t, errOf(ledgertest.Found(ledgertest.Options{Nodes: 4}).Founding.CheckProof(fixture.Must(ada.prove(id)))), protocol.WrongLedger)
}

func TestTwoLiarsCannotPutAnotherAmountInAProof(t *testing.T) {
	n := newNetwork(t)
	ada, shop := n.openCounters(100_00, 1)[0], n.openCounters(0, 1)[0]
	id := ada.confirmed(shop.account(), 12_50, "")
	n.set(manner{view: func(v *protocol.View) {
		line := *v.Spends[0].Line
		line.Amount, v.Spends[0].Line = 99_00, &line
	}}, 0, 1)
	for range 20 {
		require.EqualValues(t, 12_50, fixture.Must(n.Founding.CheckProof(fixture.Must(ada.prove(id)))).Amount)
	}
	signers := n.signers()
	line := protocol.Line{Kind: protocol.MovedBySpend, Device: id.Device, Seq: id.Seq, Amount: 99_00}
	q := n.Roster().ProofQuery(ada.account(), id)
	fixture.WantCode(t, errOf(n.Founding.CheckProof(signers.forge(q, line, 2))), protocol.BadProof)
}

// signers are a committee's keys, in the hands of whoever has found them.
type signers struct {
	roster *protocol.Roster
	sign   []func(protocol.AnswerMessage) protocol.Signature
}

func (n *network) signers() signers {
	s := signers{roster: n.Roster()}
	for _, node := range s.roster.Committee().Nodes {
		key := n.Key(node)
		s.sign = append(s.sign, func(m protocol.AnswerMessage) protocol.Signature { return m.Sign(key) })
	}
	return s
}

func (s signers) answer(q protocol.Query, line protocol.Line, votes int) *protocol.Answer {
	a := &protocol.Answer{Body: q.Body(&protocol.View{Spends: []protocol.SpendView{{SpendID: q.Spends[0], Confirmed: true, Line: &line}}})}
	for i, sign := range s.sign[:votes] {
		a.Votes = append(a.Votes, protocol.Vote{Node: i, Signature: sign(s.roster.AnswerMessage(&q, a.Body))})
	}
	return a
}

func (s signers) forge(q protocol.Query, line protocol.Line, votes int) string {
	return s.roster.NewProof(&q, s.answer(q, line, votes))
}

func TestAProofOutlastsItsCommitteeWhoseKeysProveNoLaterPayment(t *testing.T) {
	n := newNetwork(t)
	ada, shop := n.openCounters(100_00, 1)[0], n.openCounters(0, 1)[0]
	id := ada.confirmed(shop.account(), 12_50, "")
	proof, old := fixture.Must(ada.prove(id)), n.signers()
	n.Order(protocol.Action{Kind: protocol.Recover, Committee: n.Roster().Committee().Next()})
	require.False(t, fixture.Must(n.Roster().CheckProof(proof)).SignersLeft, "the same nodes serve")
	n.HandOver()
	p := fixture.Must(n.Roster().CheckProof(proof))
	require.Equal(t, []bool{true, false}, []bool{p.SignersLeft, p.LossSince})

	higher, later := p.Line, p.Line
	higher.Height, later.Confirmed = n.Height(), protocol.TimeOf(n.Now())
	for _, line := range []protocol.Line{higher, later} {
		require.ErrorContains(t, errOf(n.Roster().CheckProof(old.forge(old.roster.ProofQuery(ada.account(), id), line, 3))), "had retired")
	}
}

func TestACheckerThatKnowsOfALossSinceAProofSaysSo(t *testing.T) {
	n := newNetwork(t)
	ada, shop := n.openCounters(100_00, 1)[0], n.openCounters(0, 1)[0]
	id := ada.confirmed(shop.account(), 12_50, "")
	before, old := fixture.Must(ada.prove(id)), n.signers()
	n.acceptLossKeepingTheKeys()
	require.False(t, fixture.Must(n.Founding.CheckProof(before)).LossSince, "this checker cannot know")
	p := fixture.Must(n.Roster().CheckProof(before))
	require.True(t, p.LossSince)
	require.False(t, fixture.Must(n.Roster().CheckProof(fixture.Must(ada.prove(id)))).LossSince)

	// The same keys still serve, so the old signatures would verify behind the new handover.
	q := old.roster.ProofQuery(ada.account(), id)
	fixture.WantCode(t, errOf(n.Roster().CheckProof(n.Roster().NewProof(&q, old.answer(q, p.Line, 3)))), protocol.BadProof)
}

func TestAProofFromAnotherLineOfHandoversIsInDoubtOrRefused(t *testing.T) {
	n := newNetwork(t)
	ada, shop := n.openCounters(100_00, 1)[0], n.openCounters(0, 1)[0]
	id := ada.confirmed(shop.account(), 12_50, "")
	n.HandOver()
	proof := fixture.Must(ada.prove(id))

	rolledBack, rival := newNetwork(t), newNetwork(t)
	rolledBack.acceptLossKeepingTheKeys()
	require.True(t, fixture.Must(rolledBack.Roster().CheckProof(proof)).LossSince)
	rival.HandOver()
	require.ErrorContains(t, errOf(rival.Roster().CheckProof(proof)), "another change of committee")
}

func TestAProofIsAskedForAgainIfTheCommitteeChangesMeanwhile(t *testing.T) {
	n := newNetwork(t)
	ada, shop := n.openCounters(100_00, 1)[0], n.openCounters(0, 1)[0]
	id := ada.confirmed(shop.account(), 12_50, "")
	var once sync.Once
	nodes := clienttest.Nodes{Committee: n.Committee, Link: func(_ context.Context, _ protocol.Node, query []byte, deliver func()) error {
		if query != nil {
			once.Do(n.HandOver)
		}
		deliver()
		return nil
	}}
	proof := fixture.Must(New(n.Founding, nodes, Options{}).ReaderOf(ada.Device).Prove(n.soon(), ada.account(), id))
	require.EqualValues(t, 1, fixture.Must(n.Founding.CheckProof(proof)).Epoch)
}
