package protocol_test

import (
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"ferrowmere.coop/tallyline/internal/testkit/fixture"
	. "ferrowmere.coop/tallyline/protocol"
)

// shown returns what a payee makes of a receipt with this grant, folded. The payee has seen a good one before.
func shown(t *testing.T, spoil func(*Confirmation)) error {
	log, payee := sampleLog(), coop.Remembering()
	grant := *confirm(grantOf(log, 3, 500), firstOutcome, 6)
	verify := func() error {
		receipt := Receipt{Grant: coop.Fold(grant), Payment: *log.Payment(3, 4)}
		_, _, err := payee.VerifyReceipt(fixture.Must(DecodeReceipt(receipt.Encode())))
		return err
	}
	require.NoError(t, verify())
	grant.Votes = slices.Clone(grant.Votes)
	spoil(&grant)
	return verify()
}

func TestFoldedVotesAreGoodOnlyIfEveryVoteWas(t *testing.T) {
	for vote := range 5 {
		for _, at := range []int{0, 31, 32, 60} {
			require.Equal(t, BadSignature, CodeOf(shown(t, func(f *Confirmation) { f.Votes[vote].Signature[at] ^= 1 })), "vote %d, byte %d", vote, at)
		}
	}
	for name, spoil := range map[string]func(*Confirmation){
		"another outcome":     func(f *Confirmation) { f.Outcome.Time++ },
		"another node's name": func(f *Confirmation) { f.Votes[4].Node++ },
		"one vote twice":      func(f *Confirmation) { f.Votes[1] = f.Votes[0] },
		"too few votes":       func(f *Confirmation) { f.Votes = f.Votes[:4] },
		"two errors that cancel in a plain sum": func(f *Confirmation) {
			for i, change := range []*scalar.Scalar{scalar.One(), scalar.New().Neg(scalar.One())} {
				s := f.Votes[i].Signature[32:]
				require.NoError(t, change.Add(change, fixture.Must(scalar.NewFromBytesModOrder(s))).ToBytes(s))
			}
		},
	} {
		require.Error(t, shown(t, spoil), name)
	}
}

func TestAFoldedGrantCannotBeAlteredInAnyByte(t *testing.T) {
	log := sampleLog()
	grant := *confirm(grantOf(log, 3, 500), firstOutcome, 6)
	folded := (&Receipt{Grant: coop.Fold(grant), Payment: *log.Payment(3, 4)}).Encode()
	require.Len(t, (&Receipt{Grant: grant, Payment: *log.Payment(3, 4)}).Encode(), len(folded)+4*32)
	for i := range folded {
		altered := slices.Clone(folded)
		altered[i] ^= 0x10
		receipt, err := DecodeReceipt(altered)
		if err == nil {
			_, _, err = coop.VerifyReceipt(receipt)
		}
		require.Error(t, err, "byte %d", i)
	}
}
