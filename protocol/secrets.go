package protocol

import (
	"bytes"
	"crypto/ecdh"
	"crypto/subtle"
	"maps"
	"slices"

	"ferrowmere.coop/tallyline/internal/platform/codec"
)

// A SealSecret opens the tails of receipts. Its X25519 key is a hash of it: many X25519 keys share one public
// half, so two nodes could otherwise be given the same secret in different bytes, and disagree about every card.
type SealSecret [32]byte

// NewSealSecret draws a secret at random.
func NewSealSecret() SealSecret { return SealSecret(NewBoxSecret()) }

func (s SealSecret) box() BoxSecret {
	return BoxSecret(HashOf(append([]byte("tallyline/1/seal"), s[:]...)))
}

// Public returns the SealKey that seals to s.
func (s SealSecret) Public() PublicKey { return s.box().Public() }

// Secrets open the tails of receipts. Each is filed under its public half, which is some epoch's SealKey.
// A node needs all that there have ever been, to settle late receipts.
type Secrets map[PublicKey]SealSecret

// SecretsOf files secrets under their keys.
func SecretsOf(list ...SealSecret) Secrets {
	secrets := Secrets{}
	for _, secret := range list {
		secrets[secret.Public()] = secret
	}
	return secrets
}

// A wrapped secret is its public half, then the secret under a mask. In the notation of docs/protocol.md, the mask is
// H(T("seal-secret", seal_key, box_key)), taken with the X25519 agreement of those keys in the place of the ledger's id.
const wrappedBytes = len(PublicKey{}) + len(SealSecret{})

// WrapFor returns the secrets so that only one node can read them, for its Node.SealSecret. It draws nothing
// at random, so whoever knows a secret can tell that a node was given it, even while that node is down.
func (s Secrets) WrapFor(boxKey PublicKey) (wrapped []byte, err error) {
	for _, key := range slices.SortedFunc(maps.Keys(s), func(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		masked, err := s[key].box().mask(s[key], boxKey, key, boxKey)
		if err != nil {
			return nil, Errorf(BadCharter, "%s is not a node's box key", boxKey)
		}
		wrapped = slices.Concat(wrapped, key[:], masked[:])
	}
	return wrapped, nil
}

// Unwrap adds those of the wrapped secrets that a node's own secret opens.
func (s Secrets) Unwrap(own BoxSecret, wrapped []byte) {
	for ; len(wrapped) >= wrappedBytes; wrapped = wrapped[wrappedBytes:] {
		key := PublicKey(wrapped)
		if _, known := s[key]; known {
			continue
		}
		if secret, err := own.mask(SealSecret(wrapped[len(key):]), key, key, own.Public()); err == nil && secret.Public() == key {
			s[key] = secret
		}
	}
}

// mask hides a secret, or reveals it again, by the X25519 agreement between its seal key and a node's box key.
// The receiver is the private half of one of the two, and other is the other one.
func (s BoxSecret) mask(secret SealSecret, other, sealKey, boxKey PublicKey) (SealSecret, error) {
	public, _ := ecdh.X25519().NewPublicKey(other[:]) // any 32 bytes are accepted here
	shared, err := s.private().ECDH(public)
	if err != nil {
		return secret, err
	}
	mask := HashOf(purpose("seal-secret").tagged(Hash(shared), func(c *codec.Codec) {
		c.Fixed(sealKey[:])
		c.Fixed(boxKey[:])
	}))
	subtle.XORBytes(secret[:], secret[:], mask[:])
	return secret, nil
}

// committees returns those of all the known epochs, in order.
func (r *Roster) committees() (all []*Committee) {
	for epoch := range r.Epoch() + 1 {
		all = append(all, r.CommitteeOf(epoch))
	}
	return all
}

// Secrets returns those that the known committees have given to the node whose own secret is own.
func (r *Roster) Secrets(own BoxSecret) Secrets { return secretsIn(r.committees(), own) }

func secretsIn(committees []*Committee, own BoxSecret) Secrets {
	secrets := Secrets{}
	for _, wrapped := range wrappedFor(committees, own.Public()) {
		secrets.Unwrap(own, wrapped)
	}
	return secrets
}

// wrappedFor lists the wrapped secrets on all the cards that have a box key.
func wrappedFor(committees []*Committee, boxKey PublicKey) (list [][]byte) {
	for _, m := range committees {
		for _, node := range m.Nodes {
			if node.BoxKey == boxKey {
				list = append(list, split(node.SealSecret)...)
			}
		}
	}
	return list
}

// LackingSecrets returns the nodes of a next committee that would not have the secret of every epoch, or whose cards have anything
// else in that place: receipts and recoveries carry the handover, so it must not be padded. It takes the own secret of a node
// that has them all. One that does not can vouch for nobody.
func (r *Roster) LackingSecrets(next *Committee, own BoxSecret) (lacking []Node) {
	committees := append(r.committees(), next)
	known, needed := secretsIn(committees, own), Secrets{}
	for _, m := range committees {
		secret, ok := known[m.SealKey]
		if !ok {
			return next.Nodes
		}
		needed[m.SealKey] = secret
	}
	for _, node := range next.Nodes {
		wrapped, err := needed.WrapFor(node.BoxKey)
		all := split(wrapped)
		if err != nil || !allIn(wrappedFor(committees, node.BoxKey), all) || !allIn(all, split(node.SealSecret)) {
			lacking = append(lacking, node)
		}
	}
	return lacking
}

func split(wrapped []byte) [][]byte { return slices.Collect(slices.Chunk(wrapped, wrappedBytes)) }

// allIn reports whether a list has each of some items, as many times as they have it.
func allIn(list, items [][]byte) bool {
	count := map[string]int{}
	for _, item := range list {
		count[string(item)]++
	}
	for _, item := range items {
		if count[string(item)]--; count[string(item)] < 0 {
			return false
		}
	}
	return true
}

// ErrLacksSecret says that a node cannot verify an epoch's commands.
var ErrLacksSecret = Errorf(BadCharter, "this node was not given the secret that opens receipts; the stewards must name it, with a card that a present operator has vouched for")

// Verifiers returns the verifier for an epoch's blocks, or says why there is none.
type Verifiers func(epoch uint32) (Verifier, error)

// BlockVerifier returns a verifier for an epoch that has no secret, and so is good only for VerifyBlock. It knows only
// that epoch's rules, and the seal keys up to then, so that it gives every command the verdict that it had at the time.
func (r *Roster) BlockVerifier(epoch uint32) (Verifier, error) {
	if epoch > r.Epoch() {
		return Verifier{}, Errorf(UnknownCommittee, "the handover that began epoch %d is not known here; a running node gets it from its peers", epoch)
	}
	verifier := Verifier{Ledger: r.Ledger, Rules: r.CommitteeOf(epoch).Rules, tailKeys: new([]TailKey), roster: r.Until(epoch)}
	for _, m := range r.Until(epoch).committees() {
		verifier.sealKeys = append(verifier.sealKeys, m.SealKey)
	}
	return verifier, r.CommitteeOf(epoch).Supported()
}

// Verifiers returns those of a node that has some secrets, which can check new commands too.
func (r *Roster) Verifiers(secrets Secrets) Verifiers {
	return func(epoch uint32) (Verifier, error) {
		verifier, err := r.BlockVerifier(epoch)
		if err != nil {
			return Verifier{}, err
		}
		verifier.tailKeys = nil
		for _, key := range verifier.sealKeys {
			secret, known := secrets[key]
			if !known {
				return Verifier{}, ErrLacksSecret
			}
			verifier.seals = append(verifier.seals, secret.box().private())
		}
		return verifier, nil
	}
}

// ForArchive returns the same verifiers, for commands that have passed them before.
func (verifiers Verifiers) ForArchive() Verifiers {
	return func(epoch uint32) (Verifier, error) {
		verifier, err := verifiers(epoch)
		return verifier.ForArchive(), err
	}
}
