package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

func TestACharterThatCouldNotWorkIsRefused(t *testing.T) {
	century := PeriodOf(100 * 365 * 24 * time.Hour)
	require.Equal(t, 100*365*24*time.Hour, century.Std())
	for name, c := range map[string]struct {
		change func(*Charter)
		want   Code
	}{
		"every upper bound": {func(h *Charter) {
			h.GrantLifetime, h.ClaimWindow, h.AdvancePercent, h.Threshold = century, century, 100, 3
		}, OK},
		"every lower bound": {func(h *Charter) { h.GrantLifetime, h.ClaimWindow, h.AdvancePercent, h.Threshold = 1, 0, 0, 1 }, OK},
		"a newer version":   {func(h *Charter) { h.Version++ }, NewerVersion},
		"no lifetime":       {func(h *Charter) { h.GrantLifetime = 0 }, BadCharter},
		"a long lifetime":   {func(h *Charter) { h.GrantLifetime = century + 1 }, BadCharter},
		"a long window":     {func(h *Charter) { h.ClaimWindow = century + 1 }, BadCharter},
		"large advances":    {func(h *Charter) { h.AdvancePercent = 101 }, BadCharter},
		"no threshold":      {func(h *Charter) { h.Threshold = 0 }, BadCharter},
		"a high threshold":  {func(h *Charter) { h.Threshold = 4 }, BadCharter},
		"a steward twice":   {func(h *Charter) { h.Stewards[0] = h.Stewards[1] }, BadCharter},
		"a keyless steward": {func(h *Charter) { h.Stewards[0].Key = PublicKey{} }, BadCharter},
		"no sealing key":    {func(h *Charter) { h.SealKey = PublicKey{} }, BadCharter},
		"a node twice":      {func(h *Charter) { h.Nodes[0] = h.Nodes[1] }, BadCharter},
	} {
		charter := *coop.Charter
		charter.Stewards, charter.Nodes, charter.Signatures = slices.Clone(charter.Stewards), slices.Clone(charter.Nodes), nil
		c.change(&charter)
		require.Equal(t, c.want, CodeOf(charter.CheckDraft()), name)
	}
}

func TestACharterNeedsItsStewardsSignatures(t *testing.T) {
	charter := *coop.Charter
	parse := func() error {
		_, err := ParseCharter(fixture.Must(json.Marshal(charter)))
		return err
	}
	charter.Signatures = nil
	charter.Sign(coop.Stewards[0])
	charter.Sign(coop.Stewards[0])
	charter.Sign(fixture.Key("stranger"))
	fixture.WantCode(t, charter.CheckDraft(), OK)
	fixture.WantCode(t, parse(), BadCharter)
	charter.Sign(coop.Stewards[1])
	fixture.WantCode(t, parse(), OK)
	charter.GrantLifetime++
	fixture.WantCode(t, parse(), BadSignature)
	_, err := ParseCharter([]byte("rubbish"))
	fixture.WantCode(t, err, BadCharter)
}

func TestAWrappedSecretOpensOnlyForItsKey(t *testing.T) {
	node, other, seal := BoxSecret{1: 1}, BoxSecret{1: 2}, BoxSecret{1: 3}
	wrapped := fixture.Must(seal.Wrap(node.Public()))
	require.Equal(t, seal, fixture.Must(node.Unwrap(wrapped, seal.Public())))
	_, err := other.Unwrap(wrapped, seal.Public())
	fixture.WantCode(t, err, BadProof)
	_, err = node.Unwrap(wrapped, other.Public())
	fixture.WantCode(t, err, BadProof)
}

func TestOnlyASignedHandoverToTheNextCommitteeIsFollowed(t *testing.T) {
	handover := func(from uint32, to *Committee, earlier ...Confirmation) Confirmation {
		return *confirm(Result{Committee: to}, Outcome{Epoch: from, Height: 9 + uint64(from)}, 2, earlier...)
	}
	first := handover(0, fixture.Committee(1, 7))
	second := handover(1, fixture.Committee(2, 4), first)
	unsigned := first
	unsigned.Votes = first.Votes[1:]
	for _, bad := range []Confirmation{unsigned, handover(0, fixture.Committee(2, 7)), handover(0, fixture.Committee(1, 5))} {
		_, err := coop.Follow(bad)
		fixture.WantCode(t, err, BadProof)
	}

	newest := fixture.Must(coop.Follow(first, second))
	require.Equal(t, 3, newest.Committee().Index(fixture.Public("node 2.3")))
	require.Equal(t, []Confirmation{second}, newest.HandoversSince(1))
	require.Empty(t, newest.HandoversSince(3))
	text := newest.HandoversText()
	require.Equal(t, fixture.Committee(2, 4), coop.FollowText(text).Committee())
	require.Equal(t, uint32(1), coop.FollowText(text[:len(text)-9]).Epoch(), "cut short")
	require.Equal(t, uint32(0), coop.FollowText(text[slices.Index(text, '\n'):]).Epoch(), "with a gap")
}

func TestNothingSignedInALostEpochCountsInTheOneThatTookItsNumberAndKeys(t *testing.T) {
	began := func(lossAccepted bool) Confirmation {
		return *confirm(Result{Committee: fixture.Committee(1, 7), LossAccepted: lossAccepted}, firstOutcome, 1)
	}
	lost := fixture.Must(coop.Follow(began(false)))
	next := confirm(Result{Committee: fixture.Committee(2, 7)}, Outcome{Epoch: 1, Height: 20}, 1, began(false))
	motion := &Motion{Order: *plannedOrder(1), Handover: *next}
	motion.Endorse(lost.EpochID(1), fixture.NodeKey(1, 0))
	for roster, want := range map[*Roster]Code{lost: OK, fixture.Must(coop.Follow(began(true))): BadSignature} {
		_, err := roster.Follow(*next)
		fixture.WantCode(t, err, want)
		err = roster.VerifyMotion(motion)
		fixture.WantCode(t, err, want)
	}
	require.Zero(t, lost.EpochID(2))
}

func TestEvidenceIsNeverTakenForACommandNorACommandForEvidence(t *testing.T) {
	certificate := coop.Certify(firstOutcome, 5)
	evidence := certificate.Evidence(coop.Ledger)
	require.Equal(t, &certificate, DecodeEvidence(coop.Ledger, evidence))
	_, err := coop.Verifier.Verify(evidence)
	fixture.WantCode(t, err, Malformed)
	require.Nil(t, DecodeEvidence(Hash{1}, evidence))
	require.Nil(t, DecodeEvidence(coop.Ledger, evidence[:5]))
	evidence[5] = 1
	require.Nil(t, DecodeEvidence(coop.Ledger, evidence))
}

// TLS checks a peer's key with the standard library, under which anybody can sign for a key of small order.
// No vote on an outcome can ever be signed for it.
func TestACommitteeHasNoNodeWhoseKeyHasSmallOrder(t *testing.T) {
	identity := PublicKey{1}
	require.True(t, ed25519.Verify(identity[:], []byte("any message"), append([]byte{1}, make([]byte, 63)...)))
	orderTwo := PublicKey(append(append([]byte{0xec}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f))
	uncanonicalIdentity := orderTwo
	uncanonicalIdentity[0] = 0xee
	for _, key := range []PublicKey{identity, orderTwo, uncanonicalIdentity, {2}} { // The last is no point at all.
		committee := fixture.Committee(1, 7)
		committee.Nodes[6].Key = key
		fixture.WantCode(t, committee.Check(), BadCharter)
	}
}
