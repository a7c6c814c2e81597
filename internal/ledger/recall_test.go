package ledger_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/ledger"
	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	p "ferrowmere.coop/tallyline/protocol"
)

// chargeOf charges dues at once, as the founding rules do it. Under version 1 that also sets the rates, so even a repeat decides something.
func chargeOf(amount p.Amount, ref string) p.Action {
	if coop.Charter.Rules == 1 {
		return p.Action{Kind: p.SetLevy, Levy: p.Levy{Monthly: amount}, AtOnce: true, Ref: ref}
	}
	return p.Action{Kind: p.ChargeDues, Amount: amount, Ref: ref}
}

// A liar may put any recall into a block at any time. Each that a sender would believe must say what the sender's own
// copy gets, and whenever that copy changes nothing, an honest node must have a recall for it.
func TestARecallGetsTheAnswerThatItsOrderWould(t *testing.T) {
	underEachVersion(t, recallGetsItsOrdersAnswer)
}

func recallGetsItsOrdersAnswer(t *testing.T) {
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
		give(chargeOf(p.Amount(ref[0]), ref), false, coop.Stewards)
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

// copyOf is a draft as some keys would send it.
func copyOf(draft *p.Order, keys ...ed25519.PrivateKey) []byte {
	order := draft.Unsigned()
	for _, key := range keys {
		order.Sign(coop.Ledger, key)
	}
	return p.Command{Order: order}.Encode(coop.Ledger)
}

// follow returns the roster of a client that has seen the last block.
func (w *world) follow(r *p.Roster) *p.Roster {
	if w.last.Committee == nil {
		return r
	}
	return fixture.Must(r.Follow(*w.last.Handover(coop.Certify(w.last.Outcome, 3, r.HandoversSince(0)...))))
}

// A thief who has the recovery key signs the stewards' draft first, which resets nothing. The stewards change before they give it.
func TestNewStewardsDoNotTakeAMembersReplacementOfAKeyForTheirOwn(t *testing.T) {
	w, dara, thief := newWorld(t), fixture.Key("dara"), fixture.Key("thief")
	ada := w.open(1000, 0)
	equal(t, w.order(p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: p.PublicKeyOf(thief)}, ada.recovery).Code, p.OK)
	draft := p.NewOrder(p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: fixture.Public("new sheet")}, w.now+1000)
	draft.Seen = w.Point()
	equal(t, w.apply(copyOf(draft, thief)).Code, p.OK)
	kept := &p.Confirmation{Result: w.apply(p.Command{Recall: &p.Recall{Order: draft.ID(coop.Ledger), Kind: p.ReplaceRecovery}}.Encode(coop.Ledger))}
	kept.Outcome = w.last.Outcome

	w.amend(func(m *p.Committee) { m.Stewards[0] = fixture.Steward("dara") }, coop.Stewards[1], coop.Stewards[2], dara)
	roster, byStewards := w.follow(coop.Roster), copyOf(draft, dara, coop.Stewards[1])
	equal(t, w.apply(byStewards).Code, p.Superseded)
	require.False(t, roster.Answers(kept, byStewards), "they were told that it was done, and so would not give it again")
	require.True(t, roster.Answers(kept, copyOf(draft, thief)))
}

// Orders are signed by all kinds of key, in any order, while the stewards change, losses are accepted and the ledger forgets.
// After every step a liar has each recall answered, and keeps the answers, and each copy's own, for any sender who will believe them.
func TestNoRecallThatALiarHasKeptMisleadsASender(t *testing.T) {
	underEachVersion(t, noKeptRecallMisleads)
}

func noKeptRecallMisleads(t *testing.T) {
	met := map[p.Code]bool{}
	for seed := range uint64(32) {
		recallHistory(t, seed, met)
	}
	recallHistory(t, 74, met) // A member's refusal of a postdated order, whose other signer is then enough.
	for _, code := range []p.Code{p.OK, p.Superseded, p.OrderExpired, p.Repeated, p.AlreadyEnrolled} {
		require.True(t, met[code], "no sender was told %q", code)
	}
}

func recallHistory(t *testing.T, seed uint64, met map[p.Code]bool) {
	type draft struct {
		copies  []*p.Verified
		recalls []*p.Verified
		kept    []*p.Confirmation
	}
	w, rng, roster, dara := newWorld(t), rand.New(rand.NewPCG(seed, 0)), coop.Roster, fixture.Key("dara")
	ada, old := w.open(1000, 1), coop.Stewards
	equal(t, w.order(p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Name: "Dara", Key: p.PublicKeyOf(dara), Accounts: 5}}).Code, p.OK)
	signers := [][]ed25519.PrivateKey{{ada.recovery}, {old[1]}, {dara}, {old[0], old[1]}, {dara, old[1]}, {ada.recovery, old[1]}}
	actions := []p.Action{
		{Kind: p.Pause, Account: ada.id},
		{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("tablet")},
		{Kind: p.ReplaceRecovery, Account: ada.id, Key: p.PublicKeyOf(ada.recovery)},
		{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Bo", Recovery: fixture.Public("Bo")}}},
		chargeOf(3, "dues"),
		{Kind: p.SetLevy, Levy: p.Levy{Monthly: 5}},
	}
	var drafts []*draft
	rosters := map[uint32]*p.Roster{0: roster} // by their newest epoch
	give := func(d *draft, signer int) {
		block := w.Apply(w.Height()+1, w.now, d.copies[signer:][:1])
		d.kept = append(d.kept, &p.Confirmation{Certificate: p.Certificate{Outcome: block.Outcome}, Result: block.Results[0]})
	}
	for step := range 40 {
		w.now++
		switch choice := rng.IntN(12); {
		case choice < 3 || drafts == nil:
			o := &p.Order{Nonce: p.ShortHash{byte(step)}, Action: actions[rng.IntN(len(actions))], Seen: w.Point()}
			o.Expires = w.now.Add([]p.Period{5, day, day, p.MaxOrderLife + day}[rng.IntN(4)])
			ahead := []int{0, 0, 2, 4}[rng.IntN(4)] // steps
			o.Seen.Height, o.Seen.Time = o.Seen.Height+uint64(3*ahead), o.Seen.Time+p.Time(ahead)
			d := new(draft)
			for _, keys := range signers {
				d.copies = append(d.copies, verify(t, [][]byte{copyOf(o, keys...)})...)
			}
			for _, stewards := range []bool{false, true} {
				for r := range o.Recalls(o.ID(coop.Ledger), &coop.Charter.Bylaws) {
					lie := *r
					lie.Stewards = stewards
					d.recalls = append(d.recalls, verify(t, [][]byte{p.Command{Recall: &lie}.Encode(coop.Ledger)})...)
				}
			}
			drafts = append(drafts[max(0, len(drafts)-2):], d)
			give(d, []int{0, 1, 2, 4, 5}[rng.IntN(5)])
		case choice < 8:
			give(drafts[rng.IntN(len(drafts))], rng.IntN(len(signers)))
		case choice < 11:
			action := w.amendment(func(m *p.Committee) {
				m.Bylaws = roster.Committee().Bylaws
				if choice < 10 {
					m.Threshold, m.Stewards = 1+rng.IntN(2), slices.Clone(coop.Charter.Stewards)
					if rng.IntN(2) == 0 {
						m.Stewards[0] = fixture.Steward("dara")
					}
				}
			})
			if choice == 10 {
				action.Kind, action.Archives = p.Recover, []int{0, 1, 2}
			}
			w.last = w.Apply(w.Height()+1, w.now, verify(t, [][]byte{coop.OrderAfter(w.Point(), action, w.now+1000, append(slices.Clone(old), dara)...)}))
			equal(t, w.last.Results[0].Code, p.OK)
			roster = w.follow(roster)
			rosters[roster.Epoch()] = roster
		default:
			w.now = w.now.Add(2 * day)
		}
		for _, d := range drafts {
			block := w.Apply(w.Height()+1, w.now, d.recalls)
			for _, result := range block.Results {
				d.kept = append(d.kept, &p.Confirmation{Certificate: p.Certificate{Outcome: block.Outcome}, Result: result})
			}
			for i, v := range d.copies {
				own := w.Clone().Apply(w.Height()+1, w.now, []*p.Verified{v})
				gets, judged := own.Results[0], len(own.Block.Commands) > 0
				for _, f := range d.kept {
					knows := roster
					if f.Result.Code.Err() != nil { // A refusal must hold even if the liar hides the handovers since.
						knows = rosters[f.Outcome.Epoch]
					}
					// Only a copy that is still to be judged can belie an old answer.
					if fresh := f.Outcome == block.Outcome; !judged && !fresh || !knows.Answers(f, v.Raw) {
						continue
					}
					told := f.Result
					told.Command, met[told.Code] = gets.Command, true
					acts := gets.Code == p.OK || gets.Code == p.Repeated && v.Order.Action.Kind == p.SetLevy // Other repeats do nothing.
					if by, _ := w.SignerOf(v.Order); told.Code == p.NotAllowed && gets.Code == p.Repeated && by != (ledger.Signer{}) {
						acts = false // One steward is only told that another order has done it.
					}
					if judged && (told.Code.Err() == nil || acts) || !judged && gets.Code != p.NotAllowed && told != gets {
						t.Fatalf("seed %d, step %d: copy %d of a %s is told %q from block %d, and gets %q in block %d",
							seed, step, i, v.Order.Action.Kind, told.Code, f.Outcome.Height, gets.Code, own.Outcome.Height)
					}
				}
			}
		}
	}
}

// A drafter names a block that is still to come, and a key that has no right yet signs. A liar puts the order in
// a block, though no honest node would admit it, and so has a certified refusal.
func TestNobodyBelievesNotAllowedFromBeforeTheBlockThatTheOrderNames(t *testing.T) {
	dara, sheet := fixture.Key("dara"), fixture.Key("new sheet")
	for _, name := range []string{"future stewards", "a future recovery key", "a key that comes in the same block"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			ada := w.open(1000, 0)
			draft := p.NewOrder(p.Action{Kind: p.Pause, Account: ada.id}, w.now+1000)
			draft.Seen = w.Point()
			keys := []ed25519.PrivateKey{sheet}
			allow := coop.OrderAfter(w.Point(), p.Action{Kind: p.ReplaceRecovery, Account: ada.id, Key: p.PublicKeyOf(sheet)}, w.now+1000, ada.recovery)
			draft.Seen.Height += 2
			sameBlock := name == "a key that comes in the same block"
			if sameBlock {
				draft.Seen.Height--
			} else if name == "future stewards" {
				keys = []ed25519.PrivateKey{dara, coop.Stewards[1]}
				change := w.amendment(func(m *p.Committee) { m.Stewards[0] = fixture.Steward("dara") })
				allow = coop.OrderAfter(w.Point(), change, w.now+1000, coop.Stewards[1], coop.Stewards[2], dara)
			}
			early := copyOf(draft, keys...)
			block := [][]byte{early}
			if sameBlock {
				block = append(block, allow)
			}
			first := w.Apply(w.Height()+1, w.now, verify(t, block))
			kept := &p.Confirmation{Certificate: p.Certificate{Outcome: first.Outcome}, Result: first.Results[len(block)-1]}
			equal(t, kept.Result.Code, p.NotAllowed)
			equal(t, w.Apply(w.Height()+1, w.now, verify(t, [][]byte{allow})).Results[0].Code, p.OK)
			equal(t, w.Apply(w.Height()+1, w.now, verify(t, [][]byte{early})).Results[0].Code, p.OK)
			require.False(t, coop.Answers(kept, early), "they were told that it was refused, and then it took effect")

			draft.Seen = w.Point()
			stranger := copyOf(draft, fixture.Key("stranger"))
			last := w.Apply(w.Height()+1, w.now, verify(t, [][]byte{stranger}))
			equal(t, last.Results[0].Code, p.NotAllowed)
			if last.Outcome.Epoch == 0 {
				require.True(t, coop.Answers(&p.Confirmation{Certificate: p.Certificate{Outcome: last.Outcome}, Result: last.Results[0]}, stranger))
			}
		})
	}
}

// The invitation's holder gives the stewards' draft first. Whoever is told that the stewards have shut out every other device must be right.
func TestTheStewardsAreNotGivenAHoldersAcceptanceForTheirOwn(t *testing.T) {
	w, invitation := newWorld(t), fixture.Key("invitation")
	ada := w.open(1000, 1)
	equal(t, w.order(p.Action{Kind: p.Invite, Account: ada.id, Key: p.PublicKeyOf(invitation)}).Code, p.OK)
	mistake := w.held(p.Action{Kind: p.AddDevice, Account: ada.id, Key: fixture.Public("thief's phone")})
	accept := p.Action{Kind: p.AcceptInvitation, Account: ada.id, Key: fixture.Public("phone"), Recovery: fixture.Public("sheet")}
	draft := p.NewOrder(accept, w.now+1000)
	draft.Seen = w.Point()
	equal(t, w.apply(copyOf(draft, invitation)).Code, p.OK)
	equal(t, w.apply(copyOf(draft, invitation)).Code, p.OK)
	told := w.apply(copyOf(draft, coop.Stewards...)).Code
	if told == p.Superseded { // so they give it again
		equal(t, w.order(accept).Code, p.AlreadyEnrolled)
	}
	require.Equal(t, p.Superseded, w.apply(mistake).Code, "they were told %q, and then an earlier order added a device", told)
}

// The clerk gives the stewards' draft first. The accounts are opened once, and all that can go wrong is that an invitation ends early.
func TestAnOpeningThatTheClerkGaveFirstIsTheClerks(t *testing.T) {
	w, clerk, invitation, again := newWorld(t), fixture.Key("clerk"), fixture.Key("invitation"), fixture.Key("second invitation")
	equal(t, w.order(p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Name: "Cy", Key: p.PublicKeyOf(clerk), Limit: 10, Accounts: 5}}).Code, p.OK)
	draft := p.NewOrder(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Bo", Limit: 10, Recovery: p.PublicKeyOf(invitation), Invited: true}}}, w.now+1000)
	draft.Seen = w.Point()
	first, second := w.apply(copyOf(draft, clerk)), w.apply(copyOf(draft, coop.Stewards...))
	equal(t, first.Code, p.OK)
	second.Command = first.Command
	require.Equal(t, first, second)
	equal(t, w.order(p.Action{Kind: p.DismissClerk}).Code, p.OK)
	accept := p.Action{Kind: p.AcceptInvitation, Account: first.Account, Key: fixture.Public("phone"), Recovery: fixture.Public("sheet")}
	equal(t, w.order(accept, invitation).Code, p.NotAllowed)
	equal(t, w.order(p.Action{Kind: p.Invite, Account: first.Account, Key: p.PublicKeyOf(again)}).Code, p.OK)
	equal(t, w.order(accept, again).Code, p.OK)
	equal(t, w.view(first.Account).Limit, 10)
}

// A liar puts in the very bytes that stewards who have yet to take office have signed, after a member's copy, and keeps the answer.
func TestNewStewardsDoNotBelieveWhatTheirOwnCopyGotBeforeTheyTookOffice(t *testing.T) {
	for _, kind := range []p.ActionKind{p.ReplaceRecovery, p.Pause} {
		t.Run(string(kind), func(t *testing.T) {
			w, dara := newWorld(t), fixture.Key("dara")
			ada := w.open(1000, 0)
			draft := p.NewOrder(p.Action{Kind: kind, Account: ada.id, Key: fixture.Public("sheet")}, w.now+1000)
			draft.Seen = w.Point()
			gets := p.Superseded
			if kind == p.Pause { // The member is refused, for it names the handover.
				draft.Seen.Height, gets = draft.Seen.Height+3, p.OK
			}
			w.apply(copyOf(draft, ada.recovery))
			theirs := copyOf(draft, dara, coop.Stewards[1])
			admitted := w.Admit(verify(t, [][]byte{theirs})[0]) == nil
			kept := &p.Confirmation{Result: w.apply(theirs)}
			kept.Outcome = w.last.Outcome
			require.Equal(t, admitted, coop.Answers(kept, theirs), "an honest node is believed, and no other")

			w.amend(func(m *p.Committee) { m.Stewards[0] = fixture.Steward("dara") }, coop.Stewards[1], coop.Stewards[2], dara)
			knows := w.follow(coop.Roster)
			if kind == p.Pause { // A refusal must hold even if the liar hides the handover.
				knows = coop.Roster
			}
			equal(t, w.apply(theirs).Code, gets)
			require.False(t, knows.Answers(kept, theirs), "they believe %q, and get %q", kept.Result.Code, gets)
		})
	}
}

// The clerk, who is about to become a steward, signs an order that names the handover to come.
func TestTheRefusalOfAPostdatedOrderHoldsThoughItsSignerBecomesASteward(t *testing.T) {
	w, dara := newWorld(t), fixture.Key("dara")
	equal(t, w.order(p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Name: "Dara", Key: p.PublicKeyOf(dara), Accounts: 5}}).Code, p.OK)
	draft := p.NewOrder(p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Bo", Recovery: fixture.Public("Bo")}}}, w.now+1000)
	draft.Seen = w.Point()
	draft.Seen.Height += 2
	theirs := copyOf(draft, dara, coop.Stewards[1])
	kept := &p.Confirmation{Result: w.apply(theirs)}
	kept.Outcome = w.last.Outcome
	equal(t, kept.Result.Code, p.Superseded)
	w.amend(func(m *p.Committee) { m.Stewards[0] = fixture.Steward("dara") }, coop.Stewards[1], coop.Stewards[2], dara)
	if coop.Answers(kept, theirs) && w.apply(theirs).Code == p.OK {
		t.Fatal("they were told that it was refused, and then it took effect")
	}
}

// Only a postdated order waits. No time passes here, so the heights and epochs alone must do.
func TestAnHonestSingleKeysOrderIsAdmittedAndBelievedAtOnce(t *testing.T) {
	for _, kind := range []p.ActionKind{p.ChangeCommittee, p.Recover} {
		for _, names := range []string{"nothing", "the block before", "the handover", "the handover in its new epoch"} {
			w, dara := newWorld(t), fixture.Key("dara")
			ada := w.open(1000, 1)
			equal(t, w.order(p.Action{Kind: p.AppointClerk, Clerk: p.Clerk{Name: "Dara", Key: p.PublicKeyOf(dara), Accounts: 5}}).Code, p.OK)
			before, change := w.Point(), w.amendment(func(*p.Committee) {})
			if kind == p.Recover {
				change.Kind, change.Archives = kind, []int{0, 1, 2}
			}
			equal(t, w.order(change).Code, p.OK)
			roster := w.follow(coop.Roster)
			seen := map[string]p.Point{"the block before": before, "the handover": roster.PointOf(w.last.Outcome), "the handover in its new epoch": w.Point()}[names]
			for _, raw := range [][]byte{
				coop.OrderAfter(seen, p.Action{Kind: p.Pause, Account: ada.id}, w.now+1000, ada.recovery),
				coop.OrderAfter(seen, p.Action{Kind: p.OpenAccounts, Openings: []p.Opening{{Name: "Bo", Recovery: fixture.Public("Bo")}}}, w.now+1000, dara),
			} {
				l, v := w.Clone(), verify(t, [][]byte{raw})[0]
				believed := func(sent *p.Verified) bool {
					block := l.Apply(l.Height()+1, w.now, []*p.Verified{sent})
					return roster.Answers(&p.Confirmation{Certificate: p.Certificate{Outcome: block.Outcome}, Result: block.Results[0]}, raw)
				}
				for range 2 { // and again, once it is remembered
					require.NoError(t, l.Admit(v), "%s, %s", kind, names)
					require.True(t, believed(v), "%s, %s", kind, names)
				}
				recall := l.RecallOf(v)
				require.NotNil(t, recall, "%s, %s", kind, names)
				require.True(t, believed(verify(t, [][]byte{p.Command{Recall: recall}.Encode(coop.Ledger)})[0]), "%s, %s", kind, names)
			}
		}
	}
}
