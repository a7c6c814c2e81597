package ledger_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// A liar may put any recall into a block at any time. Each that a sender would believe must say what the sender's own
// copy gets, and whenever that copy changes nothing, an honest node must have a recall for it.
func TestARecallGetsTheAnswerThatItsOrderWould(t *testing.T) {
	w := newWorld(t)
	ada := w.open(1000, 5)
	expires := w.now.Add(2 * fixture.Lifetime)
	var copies [][]byte
	// give drafts an order, and makes a copy of it for each list of signers. The first is sent, unless it is withheld.
	give := func(action p.Action, withheld bool, signers ...[]ed25519.PrivateKey) {
		draft := p.NewOrder(action, expires)
		draft.Seen = w.Point()
		for i, keys := range signers {
			order := draft.Unsigned()
			for _, key := range keys {
				order.Sign(coop.Ledger, key)
			}
			raw := p.Command{Order: order}.Encode(coop.Ledger)
			if copies = append(copies, raw); i == 0 && !withheld {
				w.apply(raw)
			}
		}
	}
	member, padded := []ed25519.PrivateKey{ada.recovery}, append(slices.Clone(coop.Stewards), fixture.Key("stranger"))
	open := p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Bo", Recovery: fixture.Public("Bo")}}}
	give(open, false, coop.Stewards, padded)
	give(open, true, coop.Stewards)
	give(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Not Bo", Recovery: fixture.Public("Bo")}}}, true, coop.Stewards)
	give(p.Action{Kind: p.Suspend, Account: 99}, false, coop.Stewards)
	give(p.Action{Kind: p.Suspend, Account: ada.id}, true, coop.Stewards)
	give(p.Action{Kind: p.Pause, Account: ada.id}, false, member, coop.Stewards)
	give(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("sixth")}, false, member, coop.Stewards) // refused
	for _, ref := range []string{"old dues", "new dues"} {
		give(p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: p.Amount(ref[0])}, AtOnce: true, Ref: ref}, false, coop.Stewards)
	}

	seen := map[p.Code]bool{}
	for _, wait := range []p.Period{0, 2 * fixture.Lifetime, p.MaxOrderLife} {
		w.wait(wait)
		for _, v := range verify(t, copies) {
			apply := func(v *p.Verified) (results []p.Result, changed bool) {
				applied := w.Clone().Apply(w.Height()+1, w.now, []*p.Verified{v})
				return applied.Results, len(applied.Block.Commands) > 0
			}
			own, changed := apply(v)
			require.Equal(t, changed, w.RecallOf(v) == nil)
			for recall := range v.Order.Recalls(v.OrderID, &coop.Charter.Bylaws) {
				standIn := verify(t, [][]byte{p.Command{Recall: recall}.Encode(coop.Ledger)})[0]
				fixture.WantCode(t, w.Admit(standIn), p.Malformed)
				results, kept := apply(standIn)
				require.False(t, kept)
				for _, result := range results {
					require.False(t, changed, "an order that has yet to be judged was answered")
					require.True(t, coop.Answers(&p.Confirmation{Certificate: p.Certificate{Outcome: w.last.Outcome}, Result: result}, v.Raw))
					result.Command, seen[result.Code] = own[0].Command, true
					require.Equal(t, own[0], result)
				}
			}
		}
	}
	require.Equal(t, map[p.Code]bool{p.OK: true, p.UnknownAccount: true, p.TooManyDevices: true, p.Repeated: true, p.OrderExpired: true}, seen)
}

// The ledger would judge the stewards' copy afresh, so a liar must not be able to give them the member's refusal.
func TestTheStewardsDoNotBelieveTheRecallOfAMembersCopyOrOfAnotherOrder(t *testing.T) {
	action := p.Action{Kind: p.Pause, Account: 1}
	byStewards := verify(t, [][]byte{coop.Order(action, 1), coop.Order(action, 1)})
	for _, order := range []*p.Order{byStewards[0].Order.Unsigned(), byStewards[1].Order} {
		for recall := range order.Recalls(order.ID(coop.Ledger), &coop.Charter.Bylaws) {
			f := &p.Confirmation{Result: p.Result{Command: p.CommandID(p.Command{Recall: recall}.Encode(coop.Ledger))}}
			require.False(t, coop.Answers(f, byStewards[0].Raw))
		}
	}
}

// A member drafts an order that names a block still to come, and has it refused. A liar keeps the recall of that
// refusal, for when stewards who have yet to take office give the same order.
func TestNewStewardsDoNotBelieveARefusalFromBeforeTheBlockThatTheirOrderNames(t *testing.T) {
	w, dara := newWorld(t), fixture.Key("dara")
	ada := w.open(1000, 0)
	draft := p.NewOrder(p.Action{Kind: p.Pause, Account: ada.id}, w.now+1000)
	draft.Seen = w.Point()
	draft.Seen.Height += 3 // the handover
	signed := func(keys ...ed25519.PrivateKey) []byte {
		order := draft.Unsigned()
		for _, key := range keys {
			order.Sign(coop.Ledger, key)
		}
		return p.Command{Order: order}.Encode(coop.Ledger)
	}
	equal(t, w.apply(signed(ada.recovery)).Code, p.Superseded)
	honest := w.RecallOf(verify(t, [][]byte{signed(ada.recovery)})[0])
	kept := &p.Confirmation{Result: w.apply(p.Command{Recall: &p.Recall{Order: draft.ID(coop.Ledger), Kind: p.Pause}}.Encode(coop.Ledger))}
	kept.Outcome = w.last.Outcome
	equal(t, kept.Result.Code, p.Superseded)

	w.amend(func(m *p.Committee) { m.Stewards[0] = p.Steward{Name: "dara", Key: p.PublicKeyOf(dara)} }, coop.Stewards[1], coop.Stewards[2], dara)
	byStewards := signed(dara, coop.Stewards[1])
	equal(t, w.apply(byStewards).Code, p.OK)
	require.False(t, coop.Answers(kept, byStewards), "they were told that it was refused, and then it took effect")
	require.Nil(t, honest, "an honest node gives no answer that its caller would take for a lie")
}
