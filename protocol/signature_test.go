package protocol

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

// crookedSync is signed as its key's owner could sign it to split a committee:
// the key and the signature's R each have a point of small order added.
func crookedSync(secret uint64, inKey, inR *curve.EdwardsPoint) []byte {
	times := func(n *scalar.Scalar, torsion *curve.EdwardsPoint) []byte {
		p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, n)
		encoded, _ := p.Add(p, torsion).MarshalBinary()
		return encoded
	}
	a, r := scalar.NewFromUint64(secret), scalar.NewFromUint64(12345)
	s := &Sync{Key: PublicKey(times(a, inKey)), Segment: Segment{Device: 1, First: 1}}
	copy(s.Signature[:], times(r, inR))
	digest := sha512.Sum512(slices.Concat(s.Signature[:32], s.Key[:], s.message(Hash{}, Hash{})))
	k, _ := scalar.NewFromBytesModOrderWide(digest[:])
	_ = k.Add(k.Mul(k, a), r).ToBytes(s.Signature[32:])
	return Command{Sync: s}.Encode(Hash{})
}

func TestASignatureGetsOneVerdictAloneAndInAnyBatch(t *testing.T) {
	honest := SignSync(Hash{}, ed25519.NewKeyFromSeed(make([]byte, 32)), Segment{Device: 1, First: 1}, Hash{}, Request{})
	forged := slices.Clone(honest)
	forged[len(forged)-32] ^= 1
	good, bad := [][]byte{honest}, [][]byte{forged, []byte("rubbish")}
	for _, inKey := range curve.EIGHT_TORSION {
		for _, inR := range curve.EIGHT_TORSION {
			good = append(good, crookedSync(7, inKey, inR))
			bad = append(bad, crookedSync(0, inKey, inR)) // anybody could sign for this key
		}
	}

	check := func(commands [][]byte) {
		t.Helper()
		for i, batched := range (Verifier{}).VerifyAll(commands) {
			_, err := Verifier{}.Verify(commands[i])
			want := slices.ContainsFunc(good, func(raw []byte) bool { return slices.Equal(raw, commands[i]) })
			if (err == nil) != want || (batched != nil) != want {
				t.Fatalf("command %d of %d: alone %v, in a batch %v; want valid to be %v", i, len(commands), err, batched != nil, want)
			}
		}
	}
	check(nil)
	check(good)
	check(slices.Concat(good, good, good)) // large batches take another algorithm
	check(slices.Concat(good, [][]byte{forged}, good))
	check(slices.Concat(bad, good))
	for _, raw := range slices.Concat(good, bad) {
		check([][]byte{honest, raw})
	}
}

func TestAFamiliarKeyGivesTheSameVerdicts(t *testing.T) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	for _, secret := range []uint64{0, 7} {
		for i, inKey := range curve.EIGHT_TORSION {
			for j, inR := range curve.EIGHT_TORSION {
				m, _ := DecodeCommand(Hash{}, crookedSync(secret, inKey, inR))
				key, message, sig := m.Sync.Key, m.Sync.message(Hash{}, Hash{}), m.Sync.Signature
				for n := 0; j == 0 && n < 2*familiarAfter; n++ {
					key.signedAsNode(message, sig)
				}
				if secret != 0 && i+j == 0 {
					require.True(t, key.signedPlainly(familiarKeys.all[key].multiples, message, sig), "an honest signature takes the quick way")
				}
				otherR, otherS, unreduced := sig, sig, sig
				otherR[0], otherS[32] = sig[0]^1, sig[32]^1
				s := unreduced[32:]
				slices.Reverse(s)
				slices.Reverse(new(big.Int).Add(new(big.Int).SetBytes(s), order).FillBytes(s))
				for _, tried := range []Signature{sig, otherR, otherS, unreduced} {
					require.Equal(t, secret != 0 && tried == sig, key.signedAsNode(message, tried))
				}
				require.False(t, key.signedAsNode(message[1:], sig))
			}
		}
	}
}

func BenchmarkSignature(b *testing.B) {
	private, message := ed25519.NewKeyFromSeed(make([]byte, 32)), make([]byte, 120)
	key, sig := PublicKeyOf(private), sign(private, message)
	for name, check := range map[string]func([]byte, Signature) bool{"a device's": key.signed, "a node's": key.signedAsNode} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				check(message, sig)
			}
		})
	}
	for _, size := range []int{16, 64, 256} {
		b.Run(fmt.Sprint("a batch of ", size), func(b *testing.B) {
			syncs := slices.Repeat([][]byte{SignSync(Hash{}, private, Segment{Device: 1, First: 1}, Hash{}, Request{})}, size)
			for b.Loop() {
				Verifier{}.VerifyAll(syncs)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/signature")
		})
	}
}
