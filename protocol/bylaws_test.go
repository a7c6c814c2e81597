package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// followed returns the roster after a handover to each of some committees, at a second apart.
func followed(committees ...*Committee) *Roster {
	var handovers []Confirmation
	for i, next := range committees {
		outcome := Outcome{Epoch: uint32(i), Height: uint64(i + 1), Time: fixture.Founded + Time(1000*(i+1))}
		handovers = append(handovers, *confirm(Result{Committee: next}, outcome, 1, handovers...))
	}
	return fixture.Must(coop.Follow(handovers...))
}

func TestOnlyItsOwnNodeUnwrapsASecret(t *testing.T) {
	node, other, secrets := BoxSecret{1: 1}, BoxSecret{1: 2}, SecretsOf(fixture.Seal, SealSecret{1: 3})
	wrapped := fixture.Must(secrets.WrapFor(node.Public()))
	unwrap := func(own BoxSecret, wrapped []byte) Secrets {
		found := Secrets{}
		found.Unwrap(own, wrapped)
		return found
	}
	require.Equal(t, secrets, unwrap(node, wrapped))
	require.Empty(t, unwrap(other, wrapped))
	require.Len(t, unwrap(node, wrapped[:len(wrapped)-1]), 1)
	for bit := range 256 { // even those that X25519 ignores
		twin := slices.Clone(wrapped)
		twin[32+bit/8] ^= 1 << (bit % 8)
		require.Len(t, unwrap(node, twin), 1)
	}
	require.NotContains(t, string(wrapped), string(fixture.Seal[:8]))
	_, err := secrets.WrapFor(PublicKey{}) // anyone could unwrap it
	fixture.WantCode(t, err, BadCharter)
}

func TestANodeCanTellWhoWouldLackASecret(t *testing.T) {
	box := func(i int) BoxSecret { return BoxSecret{1: byte(i + 1)} }
	give := func(m *Committee, i int, secrets ...SealSecret) {
		m.Nodes[i].BoxKey = box(i).Public()
		m.Nodes[i].SealSecret = fixture.Must(SecretsOf(secrets...).WrapFor(m.Nodes[i].BoxKey))
	}
	first, second := fixture.Committee(1, 4), SealSecret{1: 99}
	for i := range first.Nodes {
		give(first, i, fixture.Seal)
	}
	roster := followed(first)
	require.Empty(t, roster.LackingSecrets(first.Next(), box(0)), "nodes keep what they were given")

	next := first.Next()
	next.SealKey, next.Nodes = second.Public(), append(next.Nodes, fixture.Committee(2, 3).Nodes...)
	give(next, 0, second)
	give(next, 1, second)
	give(next, 2, SealSecret{1: 98})
	give(next, 4, fixture.Seal, second)
	give(next, 5, second)
	give(next, 6, fixture.Seal, second)
	next.Nodes[6].SealSecret[40] ^= 1
	require.Equal(t, []Node{next.Nodes[2], next.Nodes[3], next.Nodes[5], next.Nodes[6]}, roster.LackingSecrets(next, box(0)))
	require.Equal(t, next.Nodes, roster.LackingSecrets(next, box(3)), "a node that lacks the secret vouches for nobody")

	padded := first.Next()
	card := first.Nodes[1].SealSecret
	padded.Nodes[0].SealSecret = first.Nodes[0].SealSecret // which it has had, but may be given again
	padded.Nodes[1].SealSecret = slices.Concat(card, card)
	padded.Nodes[2].SealSecret = card // which is another node's
	padded.Nodes[3].SealSecret = []byte{0}
	require.Equal(t, padded.Nodes[1:], roster.LackingSecrets(padded, box(0)), "receipts and recoveries must carry whatever is on a card")

	unopenable := first.Next()
	unopenable.SealKey = second.Public()
	for i, node := range unopenable.Nodes { // with a secret that anyone can wrap, and that does not fit the key
		unopenable.Nodes[i].SealSecret = fixture.Must(Secrets{unopenable.SealKey: {}}.WrapFor(node.BoxKey))
	}
	require.Equal(t, unopenable.Nodes, roster.LackingSecrets(unopenable, box(0)))
}

func TestAVerifierKnowsOnlyItsOwnEpochsRulesAndSecrets(t *testing.T) {
	second, rotated, newer := SealSecret{1: 99}, fixture.Committee(1, 7), fixture.Committee(2, 7)
	rotated.SealKey, newer.Rules = second.Public(), NewestRules+1
	roster, log := followed(rotated, newer), sampleLog()
	verifiers := roster.Verifiers(SecretsOf(fixture.Seal, second))
	opens := func(sealedIn, verifiedIn uint32) bool {
		p := fixture.Must(SignPayment(roster.Until(sealedIn), log.Key, log.Segment(1, 2), log.Entries[2], 0, 1319))
		return fixture.Must(fixture.Must(verifiers(verifiedIn)).Verify(Command{HandIn: p}.Encode(coop.Ledger))).Segment != nil
	}
	require.True(t, opens(0, 0) && opens(0, 1) && opens(1, 1))
	require.False(t, opens(1, 0), "the order shows the next key before its epoch, when no node could open this")

	for epoch, want := range map[uint32]Code{2: NewerVersion, 3: UnknownCommittee} {
		_, err := verifiers(epoch)
		fixture.WantCode(t, err, want)
	}
	_, err := roster.Verifiers(SecretsOf(second))(1)
	require.ErrorIs(t, err, ErrLacksSecret)
}

func TestAPayeeCannotChangeTheSecretThatAPaymentNames(t *testing.T) {
	p := sampleLog().Payment(0, 3)
	p.Epoch++
	_, err := coop.Verifier.Verify(Command{HandIn: p}.Encode(coop.Ledger))
	fixture.WantCode(t, err, BadSignature)
}

func TestAShorterLifetimeDoesNotCutShortTheReceiptsOfEarlierGrants(t *testing.T) {
	brief := func(epoch uint32) *Committee {
		m := fixture.Committee(epoch, 7)
		m.GrantLifetime = 10
		return m
	}
	roster, log := followed(brief(1), brief(2)), sampleLog()
	require.Equal(t, fixture.Founded.Add(1000+fixture.Lifetime), roster.LastExpiry(fixture.Founded+5000))

	payment, grant := log.Payment(3, 4), grantOf(log, 3, 500)
	payment.Epoch = 1 // which restated the grant
	payment.Sign(coop.Ledger, log.Key)
	_, expires, err := roster.VerifyReceipt(&Receipt{Grant: *confirm(grant, Outcome{Epoch: 1, Height: 2}, 1, roster.HandoversSince(0)...), Payment: *payment})
	require.NoError(t, err)
	require.Equal(t, grant.Standing.Expires, expires)
}

func TestARecoveryThatWouldChangeTheBylawsIsPassedOver(t *testing.T) {
	next := coop.Committee().Next()
	next.Threshold = 1
	require.False(t, NewOrder(Action{Kind: Recover, Committee: next}, 0).Passes(coop.Committee(), 0))
}

func TestEveryChangeToTheBylawsIsPutInWords(t *testing.T) {
	for want, change := range map[string]func(*Committee){
		"hand over to the same nodes (change number 1)":  func(*Committee) {},
		"a new committee of 7 nodes":                     func(m *Committee) { m.Nodes[3].API = "elsewhere:1" },
		`remove the steward "steward 2"`:                 func(m *Committee) { m.Stewards = m.Stewards[:2] },
		`make "steward 0" a steward, with the key`:       func(m *Committee) { m.Stewards[0].Key = fixture.Public("thief") },
		"let any 1 of the 3 stewards":                    func(m *Committee) { m.Threshold = 1 },
		"let a device pay for 28 days after each top-up": func(m *Committee) { m.GrantLifetime *= 2 },
		"hold be advanced after 1s":                      func(m *Committee) { m.ClaimWindow = 1000 },
		"cap advances at 0%":                             func(m *Committee) { m.AdvancePercent = 0 },
		"have receipts opened by":                        func(m *Committee) { m.SealKey[0]++ },
		"version 2 of the rules":                         func(m *Committee) { m.Rules++ },
	} {
		next := coop.Committee().Next()
		change(next)
		text := coop.Describe(Action{Kind: ChangeCommittee, Committee: next}).String()
		require.Contains(t, text, want)
	}
	unknown := coop.Describe(Action{Kind: ChangeCommittee, Committee: fixture.Committee(5, 7)}).String()
	require.Contains(t, unknown, `make "steward 2" a steward`, "with nothing to compare it with, all of it is said")
}
